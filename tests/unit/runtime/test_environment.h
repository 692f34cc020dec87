// The fixture of the contract tests, which run on both the real and the simulated Runtime.
#pragma once

#include <gtest/gtest.h>

#include "runtime/poll/poll_runtime.h"
#include "runtime/uring/uring_runtime.h"
#include "simulation/environment/simulation.h"
#include "unit/result_support.h"

namespace pinkv {

enum class RuntimeKind { kUring, kSimulated, kSendThreads, kPoll };

inline void PrintTo(RuntimeKind kind, std::ostream* output) {
  *output << std::array{"Uring", "Simulated", "SendThreads", "Poll"}.at(static_cast<size_t>(kind));
}

class RuntimeContractTest : public testing::TestWithParam<RuntimeKind> {
 protected:
  Runtime& runtime() {
    if (poll_) return *poll_;
    return uring_ ? static_cast<Runtime&>(*uring_) : machine_;
  }

  template <typename T>
  T RunTask(Task<T> task) {
    if (poll_) return poll_->RunTask(std::move(task));
    if (uring_) return uring_->RunTask(std::move(task));
    return simulation_.RunTask(machine_, std::move(task));
  }

  void RunFor(Duration duration) {
    RunTask([&]() -> Task<> { co_await runtime().Sleep(duration); }());
  }

  // Runs `task` up to its first suspension and destroys it.
  template <typename T>
  void StartAndCancel(Task<T> task) {
    const SpawnedTask spawned(runtime(), std::move(task));
    RunTask([]() -> Task<> { co_return; }());
    ASSERT_FALSE(spawned.is_finished());
  }

  std::string MakeRandomBytes(size_t size) {
    std::vector<uint64_t> words(size / sizeof(uint64_t) + 1);
    for (uint64_t& word : words) word = simulation_.random().DrawBits();
    return {reinterpret_cast<const char*>(words.data()), size};
  }

 private:
  Simulation simulation_{1};
  SimulatedMachine& machine_ = simulation_.AddMachine("127.0.0.1");
  std::unique_ptr<PollRuntime> poll_ =
      GetParam() == RuntimeKind::kPoll ? PollRuntime::Create().value() : nullptr;
  std::unique_ptr<UringRuntime> uring_ =
      poll_ || GetParam() == RuntimeKind::kSimulated
          ? nullptr
          : UringRuntime::Create(
                {.send_thread_count = GetParam() == RuntimeKind::kSendThreads ? 2U : 0U,
                 .min_offload_load = 0})
                .value();
};

inline const auto kAllRuntimes =
    testing::Values(RuntimeKind::kUring, RuntimeKind::kSimulated, RuntimeKind::kPoll);

// Returns nullopt on success.
}  // namespace pinkv
