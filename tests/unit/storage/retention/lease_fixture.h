// Two copies that share one node's disk and lease budget.
#pragma once

#include <gmock/gmock.h>

#include <array>

#include "base/logging.h"
#include "simulation/environment/simulation.h"
#include "unit/storage/retention/test_copy.h"

namespace pinkv {

class LeaseFixture : public testing::Test {
 protected:
  static constexpr uint64_t kCapBytes = 6 * kTestFileBytes;
  static constexpr size_t kFileCount = 8;

  LeaseFixture() {
    SetLogLevel(LogLevel::kError);
    CreateCopies();
  }

  template <typename T>
  T RunTask(Task<T> task) {
    return simulation_.RunTask(machine_, std::move(task));
  }

  void CreateCopies() {
    copies_ = {};
    disk_.Wipe();
    LosePowerAndRestart();
    for (const auto& copy : copies_) RunTask(copy->ReplaceFiles(0, kFileCount));
  }

  void LosePowerAndRestart() {
    copies_ = {};
    machine_.LosePower();
    for (size_t index = 0; index < copies_.size(); ++index) {
      copies_[index] = Unwrap(
          RunTask(TestCopy::Open(machine_, scheduler_, budget_, fmt::format("/copy{}", index))));
    }
  }

  TestCopy& copy(size_t index = 0) { return *copies_[index]; }
  LeaseRegistry& leases(size_t index = 0) { return copy(index).leases(); }

  static CheckpointLeaseRequest MakeRequest(uint64_t id, bool pins_log = false) {
    return {.id = {id}, .holder = "holder", .slots = SlotSet::All(), .pins_log = pins_log};
  }

  Result<CheckpointLease> Acquire(const CheckpointLeaseRequest& request, size_t copy_index = 0) {
    simulation_.RunFor(1ms);  // Start times differ.
    return RunTask(leases(copy_index).AcquireCheckpointLease(request));
  }

  void ReplaceFiles(ptrdiff_t file_count, size_t copy_index = 0) {
    RunTask(copy(copy_index).ReplaceFiles(file_count, file_count));
  }

  // The section files on disk beyond those of the two checkpoints.
  size_t CountExtraFiles() const {
    return std::ranges::count_if(disk_.ListFiles(),
                                 [](const auto& file) {
                                   return file.first.ends_with(".values") ||
                                          file.first.ends_with(".range");
                                 }) -
           copies_.size() * kFileCount;
  }

  size_t CountExtraFilesAfterCollection() {
    simulation_.RunFor(2s);
    return CountExtraFiles();
  }

  Simulation simulation_{1};
  SimulatedMachine& machine_ = simulation_.AddMachine("node");
  SimulatedDisk& disk_ = machine_.disk();
  BackgroundScheduler scheduler_;
  LeaseBudget budget_{kCapBytes};
  std::array<std::unique_ptr<TestCopy>, 2> copies_;
};

}  // namespace pinkv
