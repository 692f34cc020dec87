// A small file that is replaced atomically: a manifest, a lease table, a copy's promise.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "runtime/async/runtime.h"
#include "runtime/async/synchronization.h"
#include "runtime/async/task_scope.h"

namespace pinkv {

// The bytes of a state file, padded with zeros to whole blocks and to at least `min_file_bytes`.
Buffer EncodeStateFile(uint32_t format_version, std::string_view content, uint64_t min_file_bytes);

// The content is stored with a format version and a checksum. Temporary files are `name` + ".tmp".
class StateFile {
 public:
  // It reads the versions from `format_version` to `max_format_version`, if that is higher.
  StateFile(Runtime& runtime, std::string directory, std::string name, uint32_t format_version,
            uint32_t max_format_version = 0);

  // The version that Write stores: at least the highest one that was read.
  uint32_t format_version() const { return format_version_; }
  void UseMaxFormatVersion() { format_version_ = max_format_version_; }

  // Returns nullopt if the file does not exist. What it returns is durable. Fails with kCorruption
  // on damage, and with kUnsupportedVersion if the stored version is none of the above.
  Task<Result<std::optional<std::string>>> Read();

  // Returns once `content`, or that of a later call, is durable. Calls may overlap and take effect
  // in call order. Cancelling the caller does not cancel the write. After an error the file holds
  // either the old or the new content; kNoSpace means the old.
  Task<Status> Write(std::string content, uint64_t min_file_bytes = 0);

  // What was last read or written. Absent while that is unknown.
  const std::optional<std::string>& durable_content() const { return durable_content_; }
  // If the file is missing or damaged, writes the value that `content` has by then, if any.
  Task<> RewriteIfDamaged(const std::optional<std::string>& content);
  // After Read has failed with kCorruption: returns the content of `duplicate`, a file that may be
  // outdated, if the checksum or the content of this file proves that it is the same.
  Task<std::optional<std::string>> RecoverContent(StateFile& duplicate);

 private:
  // One replacement of the file, shared by the calls that it satisfies.
  struct Update {
    std::string content;
    uint64_t min_file_bytes = 0;
    std::optional<Status> status;
  };

  Task<Result<std::optional<std::string>>> ReadContent();
  Task<Result<std::optional<Buffer>>> ReadBytes();
  Task<> WriteUpdates();
  Task<Status> ReplaceFile(Buffer bytes);

  FileSystem& file_system_;
  std::string directory_;
  std::string path_;
  uint32_t min_format_version_;
  uint32_t max_format_version_;
  uint32_t format_version_;
  std::optional<std::string> durable_content_;  // Absent while it is unknown.
  uint64_t update_count_ = 0;
  std::shared_ptr<Update> next_update_;
  Notifier update_finished_;
  TaskScope writer_;
};

}  // namespace pinkv
