#include "runtime/pacing/background_scheduler.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>

#include "runtime/pacing/bandwidth_quota.h"
#include "runtime/pacing/rate_allocator.h"
#include "runtime/pacing/repair_floor.h"
#include "simulation/environment/simulation.h"

namespace pinkv {
namespace {

struct Measurement {
  double total_mib_per_second = 0;
  std::map<WorkClass, double> mib_per_second;
  Duration commit_p99 = 0s;
};

class BackgroundSchedulerTest : public testing::Test {
 protected:
  // At 1,000 commits per second.
  static constexpr double kCommitMibPerSecond = 31.25;

  void ThrottleDisk(uint64_t mib_per_second) {
    disk_options.bytes_per_second = mib_per_second * kMiB;
    disk_options.burst_duration = 20ms;
  }

  void StartWorkers(WorkClass work_class) {
    for (int index = 0; index < 8; ++index) scope.Spawn(RunWorker(work_class));
  }

  Task<> RunWorker(WorkClass work_class) {
    while (true) {
      co_await scheduler->Acquire(machine, work_class, step_bytes);
      EXPECT_TRUE(co_await file->Write(0, zeros.Slice(0, step_bytes), WriteMode::kDurable));
      written_bytes[work_class] += step_bytes;
    }
  }

  Task<> Commit() {
    const MonotonicTime start = machine.Now();
    EXPECT_TRUE(co_await file->Write(0, zeros.Slice(0, 32 * kKiB), WriteMode::kDurable));
    latencies.push_back(machine.Now() - start);
    scheduler->ReportCommitLatency(machine, latencies.back());
  }

  Task<> CommitOpenLoop() {
    for (MonotonicTime time = machine.Now();; time += 1ms) {
      co_await machine.SleepUntil(time);
      scope.Spawn(Commit());
    }
  }

  Measurement Measure(Duration warmup, Duration duration) {
    simulation.RunFor(warmup);
    latencies.clear();
    written_bytes.clear();
    simulation.RunFor(duration);
    Measurement result;
    for (const auto& [work_class, byte_count] : written_bytes) {
      const double rate = static_cast<double>(byte_count) / kMiB / ToFractionalSeconds(duration);
      result.mib_per_second[work_class] = rate;
      result.total_mib_per_second += rate;
    }
    std::ranges::sort(latencies);
    if (!latencies.empty()) result.commit_p99 = latencies[latencies.size() * 99 / 100];
    fmt::print("background {:.1f} MiB/s, commit p99 {} us\n", result.total_mib_per_second,
               result.commit_p99 / 1us);
    return result;
  }

  void ExpectSpareBandwidthIsUsed(uint64_t disk_mib_per_second, Duration warmup) {
    ThrottleDisk(disk_mib_per_second);
    const Measurement result = Measure(warmup, 20s);
    EXPECT_GE(result.total_mib_per_second,
              0.8 * (static_cast<double>(disk_mib_per_second) - kCommitMibPerSecond));
    EXPECT_LE(result.commit_p99, disk_options.max_latency * 5 / 4);
  }

  Simulation simulation{1};
  SimulatedMachine& machine = simulation.AddMachine("a");
  DiskOptions& disk_options = machine.disk().options();
  std::optional<BackgroundScheduler> scheduler{std::in_place};
  std::unique_ptr<File> file =
      simulation.RunTask(machine, machine.disk().OpenFile("/file", OpenMode::kCreateNew)).value();
  const Buffer zeros = Buffer::CopyPadded(std::string(kBackgroundStepBytes, '\0'));
  uint64_t step_bytes = kBackgroundStepBytes;
  std::map<WorkClass, uint64_t> written_bytes;
  std::vector<Duration> latencies;
  TaskScope scope{machine};
};

TEST_F(BackgroundSchedulerTest, DoesNotPaceWithoutCommits) {
  ThrottleDisk(1000);
  StartWorkers(WorkClass::kRebalance);
  EXPECT_GT(Measure(0s, 200ms).total_mib_per_second, 950);
}

TEST_F(BackgroundSchedulerTest, RelayGetsTheTransferRateAgain) {
  ThrottleDisk(150);
  double relayed_mib = 0;
  const auto relay_steps = [&]() -> Task<> {
    while (true) {
      co_await scheduler->AcquireForRelay(machine, step_bytes);
      relayed_mib += static_cast<double>(step_bytes) / kMiB;
    }
  };
  scope.Spawn(CommitOpenLoop());
  StartWorkers(WorkClass::kRebalance);
  simulation.RunFor(2s);
  const SpawnedTask relay(machine, relay_steps());
  const double download_rate = Measure(0s, 10s).total_mib_per_second;
  EXPECT_NEAR(relayed_mib / 10, download_rate, download_rate / 10);
  EXPECT_GE(download_rate, 0.8 * (150 - kCommitMibPerSecond));
}

// The result is in bytes per second. The relay's event loop has one turn per `turn_duration`.
double MeasureRelayRate(Duration turn_duration) {
  constexpr uint64_t kFrameBytes = 64 * kKiB;
  RateAllocator allocator;
  allocator.SetTransferRates(50'000'000, 0);
  uint64_t byte_count = 0;
  for (MonotonicTime now{1h}; now < MonotonicTime{1h + 10s}; now += turn_duration) {
    allocator.ServeUntil(now);
    while (!allocator.TryStartRelayStep(now, kFrameBytes)) byte_count += kFrameBytes;
  }
  return static_cast<double>(byte_count) / 10;
}

TEST(RateAllocatorTest, RelayThatWakesLateKeepsItsRate) {
  for (const Duration turn_duration : {1ms, 4ms, 8ms}) {
    EXPECT_NEAR(MeasureRelayRate(turn_duration), 50e6, 1e6) << turn_duration / 1ms;
  }
}

TEST(RateAllocatorTest, IdleRelaySavesUpOnlyAShortBurst) {
  RateAllocator allocator;
  allocator.SetTransferRates(50'000'000, 0);
  for (const MonotonicTime now : {MonotonicTime{1h}, MonotonicTime{1h + 1s}}) {
    allocator.ServeUntil(now);
    EXPECT_EQ(allocator.TryStartRelayStep(now, 90'000), std::nullopt);
    EXPECT_EQ(allocator.TryStartRelayStep(now, 90'000), std::nullopt);
    EXPECT_NE(allocator.TryStartRelayStep(now, 90'000), std::nullopt);
    EXPECT_EQ(allocator.TryStartRelayStep(now + 2ms, 1), std::nullopt);
  }
}

TEST_F(BackgroundSchedulerTest, AcceleratesOnFastDisk) {
  ThrottleDisk(2000);
  scope.Spawn(CommitOpenLoop());
  StartWorkers(WorkClass::kRebalance);
  EXPECT_GT(Measure(0s, 1s).total_mib_per_second, 500);
}

TEST_F(BackgroundSchedulerTest, FollowsChangingThrottle) {
  scope.Spawn(CommitOpenLoop());
  StartWorkers(WorkClass::kRebalance);
  ExpectSpareBandwidthIsUsed(150, 2s);
  ExpectSpareBandwidthIsUsed(60, 2s);
  ExpectSpareBandwidthIsUsed(200, 60s);
}

TEST_F(BackgroundSchedulerTest, RepairKeepsItsRateHoweverMuchItDelaysCommits) {
  // Each background byte since the previous commit delays it, on the disk and on the link.
  const auto report_latencies = [&]() -> Task<> {
    for (uint64_t previous_bytes = 0;; co_await machine.Sleep(10ms)) {
      uint64_t byte_count = 0;
      for (const auto& [work_class, class_bytes] : written_bytes) byte_count += class_bytes;
      const uint64_t new_bytes = byte_count - std::min(byte_count, previous_bytes);
      previous_bytes = byte_count;
      const Duration latency = 1ms + static_cast<int64_t>(new_bytes / kBackgroundStepBytes) * 10ms;
      scheduler->ReportCommitLatency(machine, latency);
      scheduler->ReportRoundTrip(machine, latency);
    }
  };
  scope.Spawn(report_latencies());
  for (const WorkClass work_class :
       {WorkClass::kFlush, WorkClass::kRepair, WorkClass::kRebalance}) {
    StartWorkers(work_class);
  }
  auto rates = Measure(2s, 10s).mib_per_second;
  EXPECT_GE(rates[WorkClass::kRepair] * kMiB, 0.99 * RepairFloor::kMaxRate);
  EXPECT_LT(rates[WorkClass::kRebalance], 20);
  scheduler->SetTransferRates(10 * kMiB, 0);
  rates = Measure(1s, 5s).mib_per_second;
  EXPECT_NEAR(rates[WorkClass::kRepair] + rates[WorkClass::kRebalance], 10, 0.2);
}

TEST_F(BackgroundSchedulerTest, RepairLeavesNoStandingQueueOnASlowLink) {
  constexpr double kLinkRate = 25'000'000;
  Duration queue_delay{};
  std::vector<Duration> queue_delays;
  const auto drain_link = [&]() -> Task<> {
    for (uint64_t previous_bytes = 0;; co_await machine.Sleep(20ms)) {
      const uint64_t byte_count = written_bytes[WorkClass::kRepair];
      const auto new_bytes =
          static_cast<double>(byte_count - std::exchange(previous_bytes, byte_count));
      const auto send_time = static_cast<int64_t>(new_bytes / kLinkRate * 1e6) * 1us;
      // TCP's window limits the queue.
      queue_delay = std::clamp<Duration>(queue_delay + send_time - 20ms, 0ms, 200ms);
      queue_delays.push_back(queue_delay);
      scheduler->ReportQueueDelay(LinkDirection::kIncoming, queue_delay);
      scheduler->ReportRoundTrip(machine, 1ms + queue_delay);
    }
  };
  scope.Spawn(drain_link());
  StartWorkers(WorkClass::kRepair);
  simulation.RunFor(3s);
  queue_delays.clear();
  const uint64_t start_bytes = written_bytes[WorkClass::kRepair];
  simulation.RunFor(30s);
  EXPECT_GE(written_bytes[WorkClass::kRepair] - start_bytes, 30 * 0.7 * kLinkRate);
  EXPECT_LE(std::ranges::max(queue_delays), 100ms);
}

TEST_F(BackgroundSchedulerTest, RepairLeavesNoStandingQueueOnASlowDisk) {
  ThrottleDisk(60);
  scope.Spawn(CommitOpenLoop());
  StartWorkers(WorkClass::kRepair);
  StartWorkers(WorkClass::kRepair);
  const Measurement result = Measure(3s, 30s);
  EXPECT_GE(result.total_mib_per_second, 0.7 * (60 - kCommitMibPerSecond));
  EXPECT_LE(result.commit_p99, 100ms);
}

TEST_F(BackgroundSchedulerTest, RepairUsesTheSpareBandwidthOfADiskWithinTheLatencyGate) {
  ThrottleDisk(150);
  scope.Spawn(CommitOpenLoop());
  StartWorkers(WorkClass::kRepair);
  const Measurement result = Measure(2s, 20s);
  EXPECT_GE(result.total_mib_per_second, 0.9 * (150 - kCommitMibPerSecond));
  EXPECT_LE(result.commit_p99, 10ms);
}

TEST_F(BackgroundSchedulerTest, IgnoresLatencyThatBackgroundWorkDoesNotCause) {
  scheduler.emplace(200 * kMiB);
  scope.Spawn(CommitOpenLoop());
  StartWorkers(WorkClass::kRepair);
  simulation.RunFor(1s);
  disk_options.min_latency = 2ms;
  disk_options.max_latency = 6ms;
  EXPECT_GT(Measure(0s, 5s).total_mib_per_second, 180);
}

TEST_F(BackgroundSchedulerTest, IsolatedStallsDoNotCompound) {
  scheduler.emplace(200 * kMiB);
  scope.Spawn(CommitOpenLoop());
  StartWorkers(WorkClass::kRepair);
  for (Duration delay = 1s; delay < 20s; delay += 1s) {
    simulation.clock().ScheduleAfter(delay, [this] { machine.disk().Stall(50ms); });
  }
  EXPECT_GT(Measure(15s, 5s).total_mib_per_second, 150);
}

TEST_F(BackgroundSchedulerTest, SharesRateByPriorityWithoutStarvation) {
  ThrottleDisk(50);
  scope.Spawn(CommitOpenLoop());
  const std::map<WorkClass, double> weights = {
      {WorkClass::kFlush, 16}, {WorkClass::kCompaction, 4}, {WorkClass::kMaintenance, 1}};
  for (const auto& [work_class, weight] : weights) StartWorkers(work_class);
  const Measurement result = Measure(5s, 20s);
  EXPECT_GE(result.total_mib_per_second, 0.99 * BackgroundScheduler::kMinDiskRate / kMiB);
  ASSERT_EQ(result.mib_per_second.size(), weights.size());
  for (const auto& [work_class, rate] : result.mib_per_second) {
    const double expected_rate = result.total_mib_per_second * weights.at(work_class) / 21;
    EXPECT_NEAR(rate, expected_rate, expected_rate / 10);
  }
}

TEST_F(BackgroundSchedulerTest, LocalWorkSharesWhatAMoveLeavesWithoutStarvation) {
  ThrottleDisk(50);
  scope.Spawn(CommitOpenLoop());
  const std::map<WorkClass, double> weights = {{WorkClass::kFlush, 16},
                                               {WorkClass::kCompaction, 4},
                                               {WorkClass::kRebalance, 21},
                                               {WorkClass::kMaintenance, 1}};
  for (const auto& [work_class, weight] : weights) StartWorkers(work_class);
  const Measurement result = Measure(5s, 20s);
  EXPECT_GE(result.total_mib_per_second, 0.99 * BackgroundScheduler::kMinDiskRate / kMiB);
  ASSERT_EQ(result.mib_per_second.size(), weights.size());
  for (const auto& [work_class, rate] : result.mib_per_second) {
    const double expected_rate = result.total_mib_per_second * weights.at(work_class) / 42;
    EXPECT_NEAR(rate, expected_rate, expected_rate / 10);
  }
}

TEST_F(BackgroundSchedulerTest, MoveGetsHalfOfTheDiskUnlessRequiredWorkNeedsMore) {
  ThrottleDisk(150);
  scope.Spawn(CommitOpenLoop());
  simulation.RunFor(1s);
  for (const auto work_class : {WorkClass::kFlush, WorkClass::kCompaction, WorkClass::kRebalance}) {
    StartWorkers(work_class);
  }
  Measurement result = Measure(3s, 5s);
  EXPECT_NEAR(result.mib_per_second[WorkClass::kRebalance], result.total_mib_per_second / 2, 2);
  const auto require_work = [this]() -> Task<> {
    for (;; co_await machine.Sleep(10ms)) scheduler->ReportRequiredWork(machine, 900 * kKiB);
  };
  scope.Spawn(require_work());
  result = Measure(3s, 5s);
  EXPECT_NEAR(result.total_mib_per_second - result.mib_per_second[WorkClass::kRebalance], 88, 3);
  EXPECT_GT(result.mib_per_second[WorkClass::kRebalance], 15);
  EXPECT_LE(result.commit_p99, disk_options.max_latency * 5 / 4);
}

TEST_F(BackgroundSchedulerTest, VerificationOfStagedFilesGetsItsTransfersShareOfTheDisk) {
  const auto verify_files = [this](WorkClass work_class) -> Task<> {
    while (true) {
      co_await scheduler->AcquireForVerification(machine, work_class, step_bytes);
      written_bytes[work_class] += step_bytes;
    }
  };
  ThrottleDisk(100);
  scope.Spawn(CommitOpenLoop());
  StartWorkers(WorkClass::kCompaction);
  StartWorkers(WorkClass::kMaintenance);
  {
    const SpawnedTask move(machine, verify_files(WorkClass::kRebalance));
    Measurement result = Measure(3s, 5s);
    EXPECT_GT(result.mib_per_second[WorkClass::kRebalance], result.total_mib_per_second / 2);
  }
  ThrottleDisk(40);
  const SpawnedTask repair(machine, verify_files(WorkClass::kRepair));
  EXPECT_GT(Measure(3s, 5s).mib_per_second[WorkClass::kRepair] * kMiB, RepairFloor::kMinRate);
}

TEST_F(BackgroundSchedulerTest, MoveDoesNotTrustAnOldCongestedRate) {
  scope.Spawn(CommitOpenLoop());
  ThrottleDisk(100);
  {
    TaskScope flushes(machine);
    for (int index = 0; index < 8; ++index) flushes.Spawn(RunWorker(WorkClass::kFlush));
    simulation.RunFor(5s);
  }
  ThrottleDisk(400);
  simulation.RunFor(10s);
  StartWorkers(WorkClass::kRebalance);
  EXPECT_GT(Measure(3s, 1s).total_mib_per_second, 200);
}

TEST_F(BackgroundSchedulerTest, FloorHoldsUnderFrequentStalls) {
  scheduler.emplace(100 * kMiB, 100 * kMiB);
  scope.Spawn(CommitOpenLoop());
  StartWorkers(WorkClass::kRebalance);
  for (Duration delay = 150ms; delay < 10s; delay += 150ms) {
    simulation.clock().ScheduleAfter(delay, [this] { machine.disk().Stall(25ms); });
  }
  EXPECT_GT(Measure(5s, 5s).total_mib_per_second, 80);
}

TEST_F(BackgroundSchedulerTest, RebalancingYieldsToRepairThatIsLimitedElsewhere) {
  ThrottleDisk(200);
  const auto receive_repair = [this]() -> Task<> {
    for (int step = 0; step < 1000; ++step) {
      co_await scheduler->Acquire(machine, WorkClass::kRepair, kBackgroundStepBytes);
      co_await machine.Sleep(5ms);
    }
  };
  scope.Spawn(receive_repair());
  StartWorkers(WorkClass::kRebalance);
  // A quarter of the repair's 50 MiB/s, plus the floor.
  EXPECT_LT(Measure(1s, 3s).total_mib_per_second, 20);
  EXPECT_GT(Measure(3s, 1s).total_mib_per_second, 190);
}

TEST_F(BackgroundSchedulerTest, SmallStepsStayUnderAnOperationLimit) {
  disk_options.operations_per_second = 3000;
  disk_options.burst_duration = 20ms;
  step_bytes = 4 * kKiB;
  scope.Spawn(CommitOpenLoop());
  StartWorkers(WorkClass::kCompaction);
  const Measurement result = Measure(3s, 20s);
  // The commits leave 2,000 operations per second.
  EXPECT_GE(result.total_mib_per_second, 0.8 * 2000 * 4 / 1024);
  EXPECT_LE(result.commit_p99, disk_options.max_latency * 2);
}

// Reads have their own quota per 100 ms, so the latency of commits does not show it.
class ReadQuotaTest : public BackgroundSchedulerTest {
 protected:
  static constexpr Duration kPeriod = 100ms;

  ReadQuotaTest() {
    scope.Spawn(CommitOpenLoop());
    scope.Spawn(ReadColdValues());
  }

  Task<> Read(uint64_t byte_count) {
    while (true) {
      const MonotonicTime period_start =
          machine.Now() - (machine.Now() - MonotonicTime()) % kPeriod;
      if (std::exchange(current_period, period_start) != period_start) used_bytes = 0;
      if (used_bytes < quota_mib_per_second * kMiB / 10 &&
          machine.Now() < period_start + kPeriod - unrelated_stall) {
        break;
      }
      co_await machine.SleepUntil(period_start + kPeriod);
    }
    used_bytes += byte_count;
    co_await machine.Sleep(300us);
  }

  Task<> ReadColdValues() {
    while (true) {
      const MonotonicTime start = machine.Now();
      co_await Read(0);
      if (machine.Now() - start > 1ms) stalled_time += machine.Now() - start;
    }
  }

  Task<> ReadFiles(WorkClass work_class) {
    while (true) {
      co_await scheduler->Acquire(machine, work_class, step_bytes);
      const MonotonicTime start = machine.Now();
      co_await Read(step_bytes);
      scheduler->ReportReadLatency(machine, machine.Now() - start);
      written_bytes[work_class] += step_bytes;
    }
  }

  uint64_t quota_mib_per_second = 150;
  Duration unrelated_stall = 0s;
  Duration stalled_time = 0s;
  MonotonicTime current_period;
  uint64_t used_bytes = 0;
};

TEST_F(ReadQuotaTest, VerificationStaysBelowIt) {
  scope.Spawn(ReadFiles(WorkClass::kMaintenance));
  EXPECT_GT(Measure(0s, 60s).total_mib_per_second, 100);
  EXPECT_LT(stalled_time, 300ms);
}

TEST_F(ReadQuotaTest, VerificationBacksOffFromAnIopsCap) {
  scope.Spawn(ReadFiles(WorkClass::kMaintenance));
  simulation.RunFor(5s);
  EXPECT_EQ(scheduler->ChooseStepBytes(machine), kMiB);
  unrelated_stall = 20ms;
  EXPECT_LT(Measure(5s, 5s).total_mib_per_second, 64);
}

TEST_F(ReadQuotaTest, TransferUsesMostOfItAndFollowsAChange) {
  scope.Spawn(ReadFiles(WorkClass::kRepair));
  for (const uint64_t quota : {150, 80, 400}) {
    quota_mib_per_second = quota;
    simulation.RunFor(quota == 400 ? 60s : 0s);
    stalled_time = 0s;
    EXPECT_GT(Measure(0s, 70s).total_mib_per_second, 0.85 * static_cast<double>(quota));
    EXPECT_LT(stalled_time, 1s) << quota;
  }
}

TEST_F(ReadQuotaTest, StallsAtALowRateSetNoLimit) {
  scheduler.emplace(50 * kMiB);
  unrelated_stall = 25ms;
  scope.Spawn(ReadFiles(WorkClass::kRepair));
  simulation.RunFor(5300ms);
  unrelated_stall = 0s;
  EXPECT_GT(Measure(1s, 5s).total_mib_per_second, 48);
}

TEST_F(ReadQuotaTest, UnrelatedPeriodicStallsDoNotRatchetATransferDown) {
  scheduler.emplace(200 * kMiB);
  quota_mib_per_second = 1000;
  unrelated_stall = 25ms;
  scope.Spawn(ReadFiles(WorkClass::kRepair));
  EXPECT_GT(Measure(10s, 10s).total_mib_per_second, 0.8 * 150);
}

TEST(BandwidthQuotaTest, UniformlySlowDiskHasNoQuota) {
  BandwidthQuota quota;
  MonotonicTime now = MonotonicTime{} + 1h;
  for (int index = 0; index < 100; ++index) {
    quota.RecordBackgroundBytes(1.5 * kMiB);
    quota.RecordLatency(now += 15ms, 15ms);
  }
  EXPECT_EQ(quota.GetLocalLimit(now), std::nullopt);
}

TEST_F(BackgroundSchedulerTest, CongestedUploadsDoNotSlowDownloads) {
  ThrottleDisk(200);
  double uploaded_mib = 0;
  const auto upload_steps = [&]() -> Task<> {
    while (true) {
      co_await scheduler->AcquireForUpload(machine, WorkClass::kRebalance, 64 * kKiB);
      uploaded_mib += 1.0 / 16;
    }
  };
  // The outgoing link carries 20 MiB/s.
  const auto report_link = [&]() -> Task<> {
    for (double delivered_mib = 0;; delivered_mib = std::min(delivered_mib + 0.02, uploaded_mib)) {
      const Duration delay = 50us * static_cast<int64_t>(1000 * (uploaded_mib - delivered_mib));
      scheduler->ReportQueueDelay(LinkDirection::kOutgoing, delay);
      scheduler->ReportQueueDelay(LinkDirection::kIncoming, 0s);
      scheduler->ReportRoundTrip(machine, 5ms + delay);
      co_await machine.Sleep(1ms);
    }
  };
  const SpawnedTask link(machine, report_link());
  simulation.RunFor(1s);
  const SpawnedTask upload(machine, upload_steps());
  StartWorkers(WorkClass::kRebalance);
  EXPECT_GT(Measure(5s, 10s).total_mib_per_second, 170);
  EXPECT_LT(uploaded_mib / 15, 21);
}

TEST_F(BackgroundSchedulerTest, PauseStopsOnlyTransfers) {
  ThrottleDisk(200);
  StartWorkers(WorkClass::kRepair);
  StartWorkers(WorkClass::kFlush);
  simulation.RunFor(100ms);
  scheduler->PauseTransfers(machine, 500ms);
  auto rates = Measure(100ms, 400ms).mib_per_second;
  EXPECT_EQ(rates[WorkClass::kRepair], 0);
  EXPECT_GT(rates[WorkClass::kFlush], 190);
  EXPECT_GT(Measure(50ms, 200ms).mib_per_second[WorkClass::kRepair], 80);
}

TEST_F(BackgroundSchedulerTest, CeilingLimitsOnlyTransfers) {
  scheduler.emplace(10 * kMiB);
  ThrottleDisk(200);
  for (const auto work_class :
       {WorkClass::kRepair, WorkClass::kRebalance, WorkClass::kCompaction}) {
    StartWorkers(work_class);
  }
  auto rates = Measure(0s, 5s).mib_per_second;
  EXPECT_NEAR(rates[WorkClass::kRepair], 8, 0.1);
  EXPECT_NEAR(rates[WorkClass::kRebalance], 2, 0.1);
  EXPECT_GT(rates[WorkClass::kCompaction], 180);
}

TEST_F(BackgroundSchedulerTest, CancelledStepsDoNotDelayLaterOnes) {
  BackgroundScheduler limited(kMiB);
  {
    TaskScope steps(machine);
    for (int index = 0; index < 100; ++index)
      steps.Spawn(limited.Acquire(machine, WorkClass::kRebalance, kMiB));
    simulation.RunFor(10ms);
  }
  const MonotonicTime start = machine.Now();
  simulation.RunTask(machine, limited.Acquire(machine, WorkClass::kRebalance, kMiB));
  // Only the first step had started.
  EXPECT_NEAR(ToFractionalSeconds(machine.Now() - start), 1, 0.1);
}

}  // namespace
}  // namespace pinkv
