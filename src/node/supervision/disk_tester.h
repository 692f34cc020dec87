// Tells a failed disk from a failed file, and sets NodeState::is_disk_failed, which makes the
// planner move the node's copies. Runs on the control loop, and uses the disk only after an error
// or a stall.
#pragma once

#include <map>

#include "node/loops/node_loop.h"
#include "runtime/async/state_file.h"

namespace pinkv {

class DiskTester {
 public:
  explicit DiskTester(NodeLoop& loop);

  // Writes and reads a small file. After a failure that is repeated until it keeps succeeding,
  // and the disk counts as failed from its first failure after the repair delay on.
  Task<bool> TestDisk();

  // The copy of `shard` is rebuilt because of I/O errors.
  void RecordRebuild(ShardId shard) { rebuild_times_[shard] = loop_.runtime.Now(); }
  bool WasRebuiltRecently(ShardId shard) const;
  // The disk counts as failed for a day, although it passes the test.
  void QuarantineDisk(const Error& cause);

 private:
  Task<Status> WriteAndReadFile();
  Task<> MonitorStalls();
  Task<> RepeatTest();
  Task<> EndQuarantine();
  void PublishState();

  NodeLoop& loop_;
  StateFile file_;
  std::map<ShardId, MonotonicTime> rebuild_times_;
  Status stall_;  // An error while an operation of any event loop is older than kDiskStallTimeout.
  Condition failed_test_;
  Condition quarantine_;
  TaskScope test_scope_;
  TaskScope quarantine_scope_;
  TaskScope monitor_scope_;
};

}  // namespace pinkv
