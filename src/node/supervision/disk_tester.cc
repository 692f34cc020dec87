#include "node/supervision/disk_tester.h"

#include <algorithm>

#include "base/debounced_condition.h"
#include "runtime/async/combinators.h"

namespace pinkv {
namespace {

constexpr const char* kTestFileName = "disk-test";
constexpr uint32_t kTestFileFormatVersion = 1;
constexpr Duration kTestInterval = 500ms;
constexpr Duration kQuarantineDuration = 24h;
constexpr Duration kStallSampleInterval = 1s;
// A disk has recovered after passing its tests for this long, or for a shorter repair delay.
constexpr Duration kRecoveryDuration = 30s;

Task<Duration> MeasureOldestOperation(NodeLoop& loop) {
  co_return loop.runtime.file_system().MeasureOldestOperation();
}

}  // namespace

DiskTester::DiskTester(NodeLoop& loop)
    : loop_(loop),
      file_(loop.runtime, loop.node.options.data_directory, kTestFileName, kTestFileFormatVersion),
      failed_test_(loop.node.conditions.GetNodeScope(), "disk_failed", Severity::kWarning),
      quarantine_(loop.node.conditions.GetNodeScope(), "disk_failed", Severity::kWarning),
      test_scope_(loop.runtime),
      quarantine_scope_(loop.runtime),
      monitor_scope_(loop.runtime) {
  monitor_scope_.Spawn(MonitorStalls());
}

Task<bool> DiskTester::TestDisk() {
  if (co_await WriteAndReadFile()) co_return true;
  if (test_scope_.empty()) test_scope_.Spawn(RepeatTest());
  co_return false;
}

bool DiskTester::WasRebuiltRecently(ShardId shard) const {
  const auto time = rebuild_times_.find(shard);
  return time != rebuild_times_.end() && loop_.runtime.Now() - time->second < kQuarantineDuration;
}

void DiskTester::QuarantineDisk(const Error& cause) {
  quarantine_.Raise(fmt::format("a rebuilt copy fails like its predecessor: {}", cause));
  PublishState();
  if (quarantine_scope_.empty()) quarantine_scope_.Spawn(EndQuarantine());
}

Task<Status> DiskTester::WriteAndReadFile() {
  const Status written = co_await file_.Write("");
  if (!written) co_return written.error().code == ErrorCode::kNoSpace ? Status{} : written;
  CO_RETURN_IF_ERROR(co_await file_.Read());
  (void)co_await loop_.runtime.file_system().Remove(
      fmt::format("{}/{}", loop_.node.options.data_directory, kTestFileName));
  co_return {};
}

Task<> DiskTester::MonitorStalls() {
  DebouncedCondition stalled(loop_.node.conditions.GetNodeScope(), "disk_stalled",
                             Severity::kUnhealthy, kStallSampleInterval / 2);
  while (true) {
    co_await loop_.runtime.Sleep(kStallSampleInterval);
    const Duration age =
        std::ranges::max(co_await loop_.CallOnAllLoops<Duration>(MeasureOldestOperation));
    stall_ = {};
    if (age >= kDiskStallTimeout) {
      stall_ = MakeError(ErrorCode::kTimeout, "a disk operation has not completed within {} s",
                         kDiskStallTimeout / 1s);
      if (test_scope_.empty()) test_scope_.Spawn(RepeatTest());
    }
    stalled.AddSample(loop_.runtime.Now(), stall_);
  }
}

Task<> DiskTester::RepeatTest() {
  const MonotonicTime deadline = loop_.runtime.Now() + loop_.node.options.repair_delay;
  const Duration recovery_duration = std::min(kRecoveryDuration, loop_.node.options.repair_delay);
  for (Duration passed_duration{}; passed_duration < std::max(recovery_duration, kTestInterval);) {
    co_await loop_.runtime.Sleep(kTestInterval);
    Status status = stall_;
    if (status) status = co_await WithTimeout(loop_.runtime, kDiskStallTimeout, WriteAndReadFile());
    if (status || status.error().code == ErrorCode::kResourceExhausted) {
      passed_duration += kTestInterval;
      continue;
    }
    passed_duration = {};
    if (loop_.runtime.Now() < deadline) continue;
    failed_test_.Raise(status.error().message);
    PublishState();
  }
  failed_test_.Clear();
  PublishState();
}

Task<> DiskTester::EndQuarantine() {
  co_await loop_.runtime.Sleep(kQuarantineDuration);
  quarantine_.Clear();
  PublishState();
}

void DiskTester::PublishState() {
  loop_.node.is_disk_failed = failed_test_.is_raised() || quarantine_.is_raised();
}

}  // namespace pinkv
