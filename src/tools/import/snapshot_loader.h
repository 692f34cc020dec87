// Spools a snapshot, checks it and loads it, all at the same time.
//
// The check keeps up with the transfer, so it names the keys that pinkv cannot hold long before a
// slow load would reach them.
#pragma once

#include <cstdint>

#include "tools/import/shard_writer.h"
#include "tools/import/snapshot_reader.h"
#include "tools/import/spool.h"

namespace pinkv {

class SnapshotLoader {
 public:
  // `file` is empty and mapped. `scope` and `writer` outlive the calls.
  SnapshotLoader(Runtime& runtime, SpoolFile file, const SourceScope& scope, ShardWriter& writer);

  Status AppendBytes(std::string_view bytes);
  void MarkComplete();

  // Replaces the keys of the writer's slots, and commits them as the state at `stream_offset`.
  Task<Status> LoadSnapshot(uint64_t stream_offset);

 private:
  Task<Status> CheckKeys();
  Task<Status> LoadKeys();
  Result<SnapshotReader::Outcome> ReadSteps(SnapshotReader& reader, SnapshotReader::Sink sink);

  Runtime& runtime_;
  SpoolFile file_;
  ShardWriter& writer_;
  SnapshotReader checker_;
  SnapshotReader loader_;
  bool is_complete_ = false;
  bool is_checked_ = false;
  Notifier received_;
  Notifier checked_;
  uint64_t slice_count_ = 0;
};

}  // namespace pinkv
