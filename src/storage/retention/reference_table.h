// A state file that keeps data files alive, and that therefore must be able to change on a full
// disk. It keeps a reserve file for that. Its owner can recover from its absence.
#pragma once

#include <optional>
#include <string>

#include "base/serialization.h"
#include "runtime/async/state_file.h"
#include "storage/files/file_registry.h"

namespace pinkv {

class ReferenceTable {
 public:
  enum class Outcome { kWritten, kRemoved };

  ReferenceTable(FileRegistry& files, const std::string& name, uint32_t format_version)
      : files_(files),
        path_(files.directory() + "/" + name),
        format_version_(format_version),
        state_file_(files.runtime(), files.directory(), name, format_version) {}

  // An absent table yields a default `Content`.
  template <typename Content>
  Task<Result<Content>> Read() {
    CO_ASSIGN_OR_RETURN(const auto encoded, co_await ReadEncoded());
    Result<Content> content = encoded ? Decode<Content>(*encoded) : Content{};
    if (!content) co_return MakeError(ErrorCode::kCorruption, "{}: {}", path_, content.error());
    co_return content;
  }

  // Durably discards the previous content: replaces it or, if neither the disk nor the reserve has
  // room, removes the table. It keeps room for content that is larger by `growth_bytes`.
  // An error leaves the table uncertain and stops the copy. One call at a time.
  Task<Result<Outcome>> Replace(std::string content, uint64_t growth_bytes = 0);

 private:
  std::string GetReservePath() const { return path_ + ".reserve"; }
  std::string GetPreviousPath() const { return path_ + ".previous"; }
  Task<Result<std::optional<std::string>>> ReadEncoded();
  Task<Status> ExtendReserve(uint64_t file_bytes);
  Task<Status> SwapWithReserve(std::string_view content);
  Task<Status> RemoveTable();

  FileRegistry& files_;
  std::string path_;
  uint32_t format_version_;
  StateFile state_file_;
  uint64_t reserve_bytes_ = 0;  // A lower bound of the reserve file's size.
};

}  // namespace pinkv
