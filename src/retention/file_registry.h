// The data files of one shard copy, and the collector. No other code deletes or recycles one.
//
// Invariants:
//   - A file is deleted or recycled only after its last FileRef is gone. Whoever names a file in a
//     durable table holds a FileRef until a table that omits it is durable.
//   - Nothing is deleted before StartCollecting or after StopCollecting.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/identifiers.h"
#include "io/background_scheduler.h"
#include "io/runtime.h"

namespace pinkv {

enum class FileKind : uint8_t {
  kLogSegment,    // Part of the record log. Recycled.
  kValueSegment,  // Immutable SectionFile of keys and values.
  kRangeRun,      // Immutable SectionFile of the range index.
};

// An open data file.
class DataFile {
 public:
  FileId id() const;
  FileKind kind() const;
  const std::string& path() const;
  File& file() const;
};

// Keeps a file on disk. A reader holds one across each read.
using FileRef = std::shared_ptr<DataFile>;

class FileRegistry {
 public:
  // Opens the data files in `directory`, which it creates if necessary.
  static Task<Result<std::unique_ptr<FileRegistry>>> Open(Runtime& runtime,
                                                          BackgroundScheduler& scheduler,
                                                          std::string directory);

  // Fails with kCorruption if the file is missing.
  Result<FileRef> Find(FileId id) const;
  // The files of `kind` that Open found, in creation order. Valid before StartCollecting.
  std::vector<FileRef> List(FileKind kind) const;

  // Creates an empty file. Its name is durable after SyncDirectory.
  Task<Result<FileRef>> Create(FileKind kind);
  // Returns a log segment of `size` bytes under a new, durable name, with every block already
  // written: a recycled segment with its stale content, or else a new one filled with zeros.
  Task<Result<FileRef>> AcquireLogSegment(uint64_t size);
  Task<Status> SyncDirectory();

  // Ends recovery: from now on unreferenced files are collected in the background.
  void StartCollecting();
  // Final. Called before shutdown, and after an error that leaves a durable table uncertain.
  void StopCollecting();
};

// Deletes a closed copy's directory. A crash leaves it intact or under a name that ends in
// ".removed", never partly deleted under its own name. Accepts such a name too.
Task<Status> RemoveCopyDirectory(Runtime& runtime, BackgroundScheduler& scheduler,
                                 std::string directory);

}  // namespace pinkv
