#include "node/disk_tester.h"

namespace pinkv {
namespace {

constexpr const char* kTestFileName = "disk-test";
constexpr uint32_t kTestFileFormatVersion = 1;
constexpr Duration kTestInterval = 500ms;
constexpr Duration kQuarantineDuration = 24h;

}  // namespace

DiskTester::DiskTester(NodeLoop& loop)
    : loop_(loop),
      file_(loop.runtime, loop.node.options.data_directory, kTestFileName, kTestFileFormatVersion),
      failed_test_(loop.node.conditions.GetNodeScope(), "disk_failed", Severity::kWarning),
      quarantine_(loop.node.conditions.GetNodeScope(), "disk_failed", Severity::kWarning),
      test_scope_(loop.runtime),
      quarantine_scope_(loop.runtime) {}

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

Task<> DiskTester::RepeatTest() {
  const MonotonicTime deadline = loop_.runtime.Now() + loop_.node.options.repair_delay;
  while (true) {
    co_await loop_.runtime.Sleep(kTestInterval);
    const Status status = co_await WriteAndReadFile();
    if (status) break;
    if (status.error().code == ErrorCode::kResourceExhausted) break;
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
