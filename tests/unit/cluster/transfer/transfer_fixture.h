// Simulated hosts that transfer files to each other.
#pragma once

#include <gmock/gmock.h>

#include "base/logging.h"
#include "simulation/environment/simulation.h"
#include "unit/cluster/transfer/test_node.h"

namespace pinkv {

// A simulated machine that runs a TestNode and at most one download.
struct TestHost {
  TestHost(Simulation& owner, const std::string& name)
      : simulation(owner), machine(owner.AddMachine(name)), options{.endpoint = {name, 7000}} {
    Restart();
  }

  template <typename T>
  T RunTask(Task<T> task) {
    return simulation.RunTask(machine, std::move(task));
  }

  // Applies `options`.
  void Restart(bool loses_power = false) {
    download.reset();
    node.reset();
    loses_power ? machine.LosePower() : machine.CrashProcess();
    node = RunTask(TestNode::Start(machine, options));
  }

  void LimitTransferRate(uint64_t bytes_per_second) {
    options.max_transfer_bytes_per_second = bytes_per_second;
    Restart();
  }

  void StartDownload(const DownloadRequest& request) {
    download.reset();
    download.emplace(machine, node->transfers->DownloadCheckpoint(request, progress));
  }

  void RunDownloadUntil(uint64_t percent) {
    const auto is_reached = [&] {
      return progress.bytes_total > 0 &&
             progress.bytes_done * 100 >= progress.bytes_total * percent;
    };
    PINKV_CHECK(simulation.RunUntil(is_reached, 1h) && !download->is_finished());
  }

  Result<Checkpoint> FinishDownload() {
    PINKV_CHECK(simulation.RunUntil([&] { return download->is_finished(); }, 1h));
    return download->TakeResult();
  }

  Result<Checkpoint> Download(const DownloadRequest& request) {
    StartDownload(request);
    return FinishDownload();
  }

  uint64_t ComputeDigest(Result<Checkpoint> checkpoint) {
    return RunTask(ComputeContentDigest(Unwrap(std::move(checkpoint))));
  }

  TestCopy& copy() const { return *node->copy; }

  Simulation& simulation;
  SimulatedMachine& machine;
  TestNodeOptions options;
  std::unique_ptr<TestNode> node;
  TransferProgress progress;
  std::optional<SpawnedTask<Result<Checkpoint>>> download;
};

class TransferFixture : public testing::Test {
 protected:
  static constexpr FileShape kShape{.section_count = 10, .section_bytes = 100'001};
  static constexpr uint64_t kFileBytes = kShape.section_count * kShape.section_bytes;

  explicit TransferFixture(uint64_t seed = 1) : simulation_(seed) { SetLogLevel(LogLevel::kError); }

  void ReplaceSourceFiles(ptrdiff_t dropped_count, size_t added_count, FileShape shape = kShape) {
    source_.RunTask(source_.copy().ReplaceFiles(dropped_count, added_count, shape));
  }

  // Of the requested slots of the source's current checkpoint.
  uint64_t ComputeSourceDigest() {
    Checkpoint checkpoint = source_.copy().checkpoint();
    checkpoint.files = SelectSlots(checkpoint.files, request_.lease.slots);
    return source_.ComputeDigest(checkpoint);
  }

  void ExpectDownloadMatchesSource() {
    EXPECT_EQ(receiver_.ComputeDigest(receiver_.Download(request_)), ComputeSourceDigest());
  }

  Simulation simulation_;
  TestHost source_{simulation_, "source"};
  TestHost receiver_{simulation_, "receiver"};
  DownloadRequest request_{.source = source_.node->address,
                           .lease = {.id = {7}, .holder = "receiver", .slots = SlotSet::All()}};
};

}  // namespace pinkv
