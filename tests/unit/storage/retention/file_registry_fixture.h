// A FileRegistry on a simulated machine.
#pragma once

#include <gtest/gtest.h>

#include "simulation/environment/simulation.h"
#include "unit/storage/retention/test_copy.h"

namespace pinkv {

class FileRegistryFixture : public testing::Test {
 protected:
  FileRegistryFixture() { OpenFiles(); }

  template <typename T>
  T RunTask(Task<T> task) {
    return simulation_.RunTask(machine_, std::move(task));
  }

  void OpenFiles() {
    files_.reset();
    files_ = Unwrap(RunTask(FileRegistry::Open(machine_, scheduler_, "/data/copy")));
  }

  Simulation simulation_{1};
  SimulatedMachine& machine_ = simulation_.AddMachine("node");
  SimulatedDisk& disk_ = machine_.disk();
  BackgroundScheduler scheduler_;
  std::unique_ptr<FileRegistry> files_;
};

}  // namespace pinkv
