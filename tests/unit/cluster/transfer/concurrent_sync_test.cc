// Many syncs from one source under a tight cap, judged from the source's file system (P5).
#include <set>

#include "unit/cluster/transfer/transfer_fixture.h"

namespace pinkv {
namespace {

constexpr FileShape kSmallShape{.section_count = 4, .section_bytes = 63 * kKiB};
constexpr uint64_t kDiskBytesPerFile = 256 * kKiB;
constexpr size_t kFileCount = 48;
constexpr uint64_t kCapBytes = 12 * kDiskBytesPerFile;
constexpr size_t kReceiverCount = 10;

class ConcurrentSyncs : public TransferFixture {
 public:
  explicit ConcurrentSyncs(uint64_t seed) : TransferFixture(seed) {}

  // Returns the received bytes, as a percentage of the checkpoints' size.
  uint64_t RunSyncsWithStalls();

 private:
  void TestBody() override {}

  // Replaces three random files in each checkpoint.
  Task<> PublishCheckpoints() {
    while (true) {
      Checkpoint next = co_await source_.copy().BuildCheckpoint(0, 3, kSmallShape);
      while (next.files.size() > kFileCount) {
        next.files.erase(next.files.begin() +
                         static_cast<ptrdiff_t>(simulation_.random().DrawBelow(kFileCount)));
      }
      digests_[next.cut_address] = co_await ComputeContentDigest(next);
      Unwrap(co_await WithTimeout(source_.machine, 100ms, source_.copy().Publish(std::move(next))));
      co_await source_.machine.Sleep(2s);
    }
  }

  // Tracks the files on disk that an earlier checkpoint had and the current one lacks.
  void SampleObsoleteBytes() {
    std::set<std::string> current_paths;
    for (const FileSetEntry& entry : source_.copy().checkpoint().files) {
      current_paths.insert(entry.file->data_file()->path());
    }
    uint64_t obsolete_bytes = 0;
    for (const auto& [path, size] : source_.machine.disk().ListFiles("/copy")) {
      // A file that the last publication dropped may simply await the collector.
      if (published_paths_.contains(path) && !current_paths.contains(path) &&
          !previous_paths_.contains(path)) {
        obsolete_bytes += size;
      }
    }
    max_obsolete_bytes_ = std::max(max_obsolete_bytes_, obsolete_bytes);
    published_paths_.insert(current_paths.begin(), current_paths.end());
    previous_paths_ = std::move(current_paths);
  }

  Task<> SyncWithRetries(TestHost& host, uint64_t id) {
    DownloadRequest request = request_;
    request.lease.id = LeaseId{id};
    while (true) {
      co_await host.machine.Sleep(simulation_.random().DrawDuration(100ms, 3s));
      const auto checkpoint =
          co_await host.node->transfers->DownloadCheckpoint(request, host.progress);
      if (!checkpoint) continue;
      const uint64_t digest = co_await ComputeContentDigest(*checkpoint);
      EXPECT_EQ(digest, digests_.at(checkpoint->cut_address));
      ++finished_count_;
      co_return;
    }
  }

  std::map<LogAddress, uint64_t> digests_;
  std::set<std::string> published_paths_;
  std::set<std::string> previous_paths_;
  uint64_t max_obsolete_bytes_ = 0;
  size_t finished_count_ = 0;
};

uint64_t ConcurrentSyncs::RunSyncsWithStalls() {
  source_.options.lease_cap_bytes = kCapBytes;
  source_.LimitTransferRate(kMiB);
  ReplaceSourceFiles(0, kFileCount, kSmallShape);
  digests_[source_.copy().checkpoint().cut_address] = ComputeSourceDigest();
  receiver_.StartDownload(request_);
  receiver_.RunDownloadUntil(1);
  receiver_.machine.Pause();  // The oldest sync stalls for good.

  const SpawnedTask publisher(source_.machine, PublishCheckpoints());
  std::deque<TestHost> hosts;
  std::deque<SpawnedTask<void>> syncs;
  for (size_t index = 0; index < kReceiverCount; ++index) {
    TestHost& host = hosts.emplace_back(simulation_, fmt::format("host{}", index));
    syncs.emplace_back(host.machine, SyncWithRetries(host, 100 + index));
  }
  bool was_queued = false;
  for (int step = 0; step < 10'000 && finished_count_ < kReceiverCount; ++step) {
    simulation_.RunFor(100ms);
    SampleObsoleteBytes();
    TestHost& host = hosts[step / 150 % kReceiverCount];
    was_queued |= host.progress.is_queued;
    if (step % 150 == 20) host.machine.Pause();
    if (step % 150 == 149) host.machine.Resume();
  }

  EXPECT_EQ(finished_count_, kReceiverCount);
  EXPECT_LE(max_obsolete_bytes_, kCapBytes);
  EXPECT_GT(max_obsolete_bytes_, kCapBytes / 2);
  EXPECT_GT(source_.node->budget.GetRevokedCount(), 1);
  EXPECT_TRUE(was_queued);
  uint64_t received_bytes = 0;
  for (const TestHost& host : hosts) received_bytes += host.progress.bytes_received;
  return received_bytes * 100 / (kReceiverCount * hosts[0].progress.bytes_total);
}

TEST(ConcurrentSyncTest, AllFinishWithinTheCapDespiteStalls) {
  constexpr uint64_t kSeedCount = 12;
  uint64_t percent_sum = 0;
  size_t outlier_count = 0;
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    const uint64_t percent = ConcurrentSyncs(seed).RunSyncsWithStalls();
    EXPECT_LE(percent, 130);
    percent_sum += percent;
    if (percent > 120) ++outlier_count;
  }
  // One seed has a mean of 109% and a standard deviation of 5%.
  EXPECT_LE(percent_sum, 114 * kSeedCount);
  EXPECT_LE(outlier_count, 1);
}

}  // namespace
}  // namespace pinkv
