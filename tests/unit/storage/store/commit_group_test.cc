#include "storage/store/commit_group.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <tuple>
#include <vector>

#include "runtime/pacing/input_tick.h"
#include "simulation/environment/simulation.h"

namespace pinkv {
namespace {

using testing::ElementsAre;

class CommitGroupTest : public testing::Test {
 protected:
  static constexpr size_t kClientCount = 8;

  // At `time`, one request arrives from each of the clients [first_client, first_client + count).
  void AddArrivals(Duration time, size_t first_client, size_t count = 1) {
    for (size_t index = first_client; index < first_client + count; ++index) {
      scope.Spawn(SendRequest(time, clients.at(index)));
    }
  }

  Task<> SendRequest(Duration time, CommitGroup::Client& client) {
    co_await machine.SleepUntil(start_time + time);
    group->RecordArrival(client);
    co_await WaitForGroup();
  }

  Task<> WaitForGroup() {
    co_await group->WaitForEnd();
    // The rounding removes the simulated scheduling delay.
    const int64_t end_micros = (machine.Now() - start_time) / 100us * 100;
    if (end_times.empty() || end_times.back() != end_micros) end_times.push_back(end_micros);
  }

  // Returns the microseconds at which groups ended.
  std::vector<int64_t> RunGroups(GroupCommitOptions options = {}) {
    group.emplace(machine, options);
    simulation.RunFor(1s);
    return end_times;
  }

  Simulation simulation{1};
  SimulatedMachine& machine = simulation.AddMachine("a");
  const MonotonicTime start_time = machine.Now() + 1ms;
  std::optional<CommitGroup> group;
  std::array<CommitGroup::Client, 2 * kClientCount> clients;
  std::vector<int64_t> end_times;
  TaskScope scope{machine};
};

// Ticks of 2 ms begin at `start_time`.
class TickedCommitGroupTest : public CommitGroupTest {
 protected:
  TickedCommitGroupTest() {
    for (MonotonicTime time = start_time - 200ms; time < start_time; time += 2ms) {
      tick_.StartTurn(time, time - start_time + 1s);
      tick_.RecordRequests(1000);
    }
    scope.Spawn(RunTicks());
    group.emplace(machine, GroupCommitOptions{}, &tick_);
  }

  // The request of `client` arrives with the tick at `time`, and executes after `read_latency`.
  void AddRequest(Duration time, size_t client, Duration read_latency) {
    scope.Spawn(ExecuteRequest(time, clients.at(client), read_latency));
  }

  // The same for a value that another copy reads.
  void AddPeerRead(Duration time, size_t client, Duration read_latency) {
    scope.Spawn(ExecuteRequest(time, clients.at(client), read_latency, /*is_peer_read=*/true));
  }

  std::vector<int64_t> RunGroups() {
    simulation.RunFor(8ms);
    EXPECT_TRUE(tick_.is_active());
    return end_times;
  }

 private:
  Task<> RunTicks() {
    for (MonotonicTime time = start_time;; time += 2ms) {
      co_await machine.SleepUntil(time);
      tick_.StartTurn(time, time - start_time + 1s);
      tick_.RecordRequests(1000);
    }
  }

  Task<> ExecuteRequest(Duration time, CommitGroup::Client& client, Duration read_latency,
                        bool is_peer_read = false) {
    co_await machine.SleepUntil(start_time + time);
    co_await machine.WaitForWokenTasks();
    group->RecordArrival(client);
    if (is_peer_read) group->RecordPeerRead(read_latency);
    if (read_latency > 0s) co_await machine.SleepUntil(start_time + time + read_latency);
    group->RecordCompletion(client);
    co_await WaitForGroup();
  }

  InputTick tick_{2ms};
};

TEST_F(TickedCommitGroupTest, GroupEndsWhenTheRequestsOfItsTickHaveExecuted) {
  AddRequest(0ms, 0, 0us);
  AddRequest(0ms, 1, 300us);
  AddRequest(0ms, 2, 500us);
  AddRequest(2ms, 0, 0us);
  EXPECT_THAT(RunGroups(), ElementsAre(500, 2000));
}

TEST_F(TickedCommitGroupTest, SlowReadDelaysOnlyItsOwnTickAndJoinsALaterGroup) {
  AddRequest(0ms, 0, 0us);
  AddRequest(0ms, 1, 3ms);
  AddRequest(2ms, 0, 0us);
  EXPECT_THAT(RunGroups(), ElementsAre(1200, 2000, 4000));
}

TEST_F(TickedCommitGroupTest, GroupWaitsForLocalReadsButNotForASlowPeerRead) {
  AddRequest(0ms, 0, 0us);
  AddRequest(0ms, 1, 300us);
  AddPeerRead(0ms, 2, 1500us);
  AddRequest(2ms, 0, 0us);
  AddRequest(2ms, 1, 500us);
  EXPECT_THAT(RunGroups(), ElementsAre(300, 2500));
}

TEST_F(TickedCommitGroupTest, GroupWaitsForAFastPeerRead) {
  AddRequest(0ms, 0, 0us);
  AddPeerRead(0ms, 1, 600us);
  EXPECT_THAT(RunGroups(), ElementsAre(600));
}

TEST_F(TickedCommitGroupTest, GroupWaitsLongerWhileReadsKeepCompleting) {
  for (size_t client = 0; client < 7; ++client) AddRequest(0ms, client, client * 300us);
  EXPECT_THAT(RunGroups(), ElementsAre(1800));
}

TEST_F(TickedCommitGroupTest, GroupWaitsForItsLastTenthOnlyDuringHalfOfTheInterval) {
  for (const auto& [time, read_latency, last_latency] :
       {std::tuple(0ms, 500us, 900us), {2ms, 500us, 1100us}, {4ms, 1100us, 1300us}}) {
    for (size_t client = 0; client < 9; ++client)
      AddRequest(time, client, client > 4 ? read_latency : 0us);
    AddRequest(time, 9, last_latency);
  }
  EXPECT_THAT(RunGroups(), ElementsAre(900, 3000, 5100, 6000));
}

TEST_F(CommitGroupTest, SerialClientNeverWaits) {
  for (const Duration time : {0us, 100us, 200us}) AddArrivals(time, 0);
  EXPECT_THAT(RunGroups(), ElementsAre(0, 100, 200));
}

TEST_F(CommitGroupTest, FixedPolicyEndsOneGroupPerInterval) {
  for (Duration time = 0us; time < 2900us; time += 70us) AddArrivals(time, 0, kClientCount);
  EXPECT_THAT(RunGroups({.is_adaptive = false}), ElementsAre(0, 1000, 2000, 3000));
}

TEST_F(CommitGroupTest, FixedPolicyDoesNotDelayRequestAfterPause) {
  AddArrivals(0us, 0);
  AddArrivals(1500us, 0);
  EXPECT_THAT(RunGroups({.is_adaptive = false}), ElementsAre(0, 1500));
}

TEST_F(CommitGroupTest, ZeroIntervalEndsGroupInEveryTurn) {
  AddArrivals(0us, 0, kClientCount);
  AddArrivals(100us, 0);
  EXPECT_THAT(RunGroups({.interval = 0ms, .is_adaptive = false}), ElementsAre(0, 100));
}

TEST_F(CommitGroupTest, GroupEndsWithHalfOfActiveClients) {
  AddArrivals(0us, 0, kClientCount);
  AddArrivals(100us, 0, kClientCount / 2 - 1);
  AddArrivals(300us, kClientCount / 2);
  EXPECT_THAT(RunGroups(), ElementsAre(0, 300));
}

TEST_F(CommitGroupTest, PipelinedClientCountsOnce) {
  AddArrivals(0us, 0, kClientCount);
  for (Duration time = 100us; time < 2ms; time += 100us) AddArrivals(time, 0);
  EXPECT_THAT(RunGroups(), ElementsAre(0, 1000, 2000));
}

TEST_F(CommitGroupTest, WaitWithoutArrivalsDisablesWaitingForSixteenIntervals) {
  AddArrivals(0us, 0, kClientCount);
  AddArrivals(100us, 0);
  AddArrivals(1100us, 1);
  AddArrivals(16800us, 0, kClientCount);
  AddArrivals(16900us, 0);
  AddArrivals(17100us, 0);
  EXPECT_THAT(RunGroups(), ElementsAre(0, 1000, 1100, 16800, 16900, 17900));
}

TEST_F(CommitGroupTest, IdleClientsStopCountingAfterTwoWindows) {
  AddArrivals(0us, 0, kClientCount);
  for (const Duration time : {9000us, 18000us, 18100us}) AddArrivals(time, 0);
  EXPECT_THAT(RunGroups(), ElementsAre(0, 9000, 18000, 18100));
}

}  // namespace
}  // namespace pinkv
