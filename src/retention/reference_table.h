// A state file that keeps data files alive, and that therefore must be able to shrink on a full
// disk. Its owner can recover from its absence.
#pragma once

#include <optional>
#include <string>

#include "base/serialization.h"
#include "io/state_file.h"
#include "retention/file_registry.h"

namespace pinkv {

class ReferenceTable {
 public:
  enum class Outcome { kWritten, kRemoved };

  ReferenceTable(FileRegistry& files, const std::string& name, uint32_t format_version)
      : files_(files),
        path_(files.directory() + "/" + name),
        state_file_(files.runtime(), files.directory(), name, format_version) {}

  // An absent table yields a default `Content`.
  template <typename Content>
  Task<Result<Content>> Read() {
    CO_ASSIGN_OR_RETURN(const auto encoded, co_await state_file_.Read());
    Result<Content> content = encoded ? Decode<Content>(*encoded) : Content{};
    if (!content) co_return MakeError(ErrorCode::kCorruption, "{}: {}", path_, content.error());
    co_return content;
  }

  // Durably discards the previous content: replaces it or, if the disk is full, removes the table.
  // An error leaves the table uncertain and stops the copy. One call at a time.
  Task<Result<Outcome>> Replace(std::string content);

 private:
  FileRegistry& files_;
  std::string path_;
  StateFile state_file_;
};

}  // namespace pinkv
