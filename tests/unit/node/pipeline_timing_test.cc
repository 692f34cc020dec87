// The rule of pipeline order, for generated packet timings within the limits of pipeline_end.h.
#include "client_fixture.h"

namespace pinkv {
namespace {

using testing::Each;
using testing::ResultOf;

// A little below the limits, because the network adds to a pause.
constexpr Duration kMaxPause = 240ms;
constexpr Duration kMaxPauseSum = 850ms;

bool IsRefusal(const std::string& reply) {
  return reply.starts_with("MOVED") || reply.starts_with("TRYAGAIN");
}

class PipelineTimingTest : public ClientTest {
 protected:
  using Commands = std::vector<std::string>;

  // Returns the pause before each request but the first.
  std::vector<Duration> DrawPauses() {
    const Duration max_pause = random_.DrawOneOf<Duration>({2ms, 20ms, 100ms, kMaxPause});
    const double long_pause_probability = random_.DrawOneOf({0.0, 0.05});
    std::vector<Duration> pauses;
    for (Duration remaining = random_.DrawDuration(kMaxPause, kMaxPauseSum); pauses.size() < 400;) {
      Duration pause = random_.DrawBool(0.2) ? 0s : random_.DrawDuration(0s, max_pause);
      if (random_.DrawBool(long_pause_probability)) pause = kMaxPause;
      if (pause > remaining) break;
      remaining -= pauses.emplace_back(pause);
    }
    return pauses;
  }

  // Sends `first_command` and then random `commands`, one of which `trigger` replaces unless it is
  // empty. Returns the replies to those on the slot of "b".
  Replies ExecutePipeline(TestClient& client, const std::string& first_command,
                          const Commands& commands, const std::string& trigger = "") {
    const std::vector<Duration> pauses = DrawPauses();
    const size_t trigger_index = random_.DrawBelow(pauses.size() + 1);
    Commands sent_commands;
    for (size_t index = 0; index <= pauses.size(); ++index) {
      if (index > 0 && pauses[index - 1] > 0s) simulation_.RunFor(pauses[index - 1]);
      std::string command = index == 0 ? first_command : random_.DrawElement(commands);
      if (index == trigger_index && !trigger.empty()) command = trigger;
      client.Send(sent_commands.emplace_back(command));
    }
    Replies slot_replies;
    for (const std::string& command : sent_commands) {
      const std::string reply = client.Receive();
      if (command.ends_with(" c")) {
        EXPECT_FALSE(IsRefusal(reply)) << reply;
      } else {
        slot_replies.push_back(reply);
      }
    }
    return slot_replies;
  }

  // Holds "b" for the 5 s of a script, and queues so many requests that it refuses further ones.
  void OverloadKey() {
    while (waiters_.size() < 300) waiters_.push_back(Connect(GetPrimary()));
    holder_.emplace(Connect(GetPrimary())).Send("EVAL_RO repeat\tuntil\tfalse 1 b");
    simulation_.RunFor(10ms);
    for (TestClient& waiter : waiters_) waiter.Send("DEL b");
    simulation_.RunFor(300ms);
  }

  // Then a write is still unanswered when the next packet arrives.
  void DelayCommits(Duration link_delay) {
    for (const auto& [host, machine] : node_machines_) {
      if (host == GetPrimary().host) continue;
      simulation_.network().SetLinkDelay(host, GetPrimary().host, link_delay);
    }
  }

  void ReleaseKey() {
    Connect(GetPrimary()).Call("SCRIPT KILL");
    for (TestClient& waiter : waiters_) waiter.Receive();
  }

  SeededRandom random_{1};
  std::optional<TestClient> holder_;
  std::deque<TestClient> waiters_;
};

TEST_F(PipelineTimingTest, OverloadRefusesTheRestOfEachOfManyBackToBackPipelines) {
  DelayCommits(20ms);
  const Commands commands = {"INCR {b}1", "INCR c"};
  TestClient client = Connect(GetPrimary());
  const auto execute_unrefused_pipeline = [&] {
    EXPECT_THAT(ExecutePipeline(client, "INCR {b}1", commands), Each(ResultOf(IsRefusal, false)));
  };
  for (int round = 0; round < 12; ++round) {
    SCOPED_TRACE(round);
    OverloadKey();
    // They use up what the pause of OverloadKey has restored.
    for (uint64_t count = random_.DrawBetween(2, 3); count > 0; --count)
      execute_unrefused_pipeline();
    const Replies replies = ExecutePipeline(client, "INCR c", commands, /*trigger=*/"INCR b");
    EXPECT_TRUE(IsRefusal(replies.back()));
    EXPECT_TRUE(std::ranges::is_partitioned(replies, std::not_fn(IsRefusal)));
    execute_unrefused_pipeline();
    ReleaseKey();
  }
}

TEST_F(PipelineTimingTest, OverloadRefusesTheRestOfEachPipelineAfterALongOne) {
  DelayCommits(3ms);
  OverloadKey();
  TestClient client = Connect(GetPrimary());
  const auto execute_pipeline = [&](size_t request_count) {
    for (size_t index = 0; index < request_count; ++index) {
      if (index > 0) simulation_.RunFor(1ms);
      client.Send(index % 100 == 19 ? "INCR b" : "INCR {b}1");
    }
    return ReceiveReplies(client, request_count);
  };
  for (const size_t long_request_count : {900, 1200}) {
    execute_pipeline(long_request_count);
    for (int round = 0; round < 2; ++round) {
      const Replies replies = execute_pipeline(150);
      EXPECT_TRUE(IsRefusal(replies[19]));
      EXPECT_TRUE(std::ranges::is_partitioned(replies, std::not_fn(IsRefusal)));
    }
  }
}

TEST_F(PipelineTimingTest, TryAgainCoversItsPipelineButNotTheRetry) {
  TestClient client = Connect(GetPrimary());
  ASSERT_EQ(client.Call("PING"), "PONG");
  ClientSession& session = GetNewestSession(GetPrimary());
  for (int round = 0; round < 200; ++round) {
    SCOPED_TRACE(round);
    session.RecordRefusal(ComputeSlot("b"), Refusal::ForCause("a test"), /*starts_draining=*/false);
    const MonotonicTime start_time = machine_.Now();
    ASSERT_THAT(ExecutePipeline(client, "INCR b", {"INCR b", "GET b", "SPUBLISH b 1", "INCR c"}),
                Each(ResultOf(IsRefusal, true)));
    ASSERT_LT(machine_.Now() - start_time, 1s);
    ASSERT_EQ(client.Call("INCR b"), std::to_string(round + 1));
  }
}

TEST_F(PipelineTimingTest, ReplicaRedirectsTheRestOfAPipelineAfterItsWrite) {
  TestClient client = Connect(GetReplica());
  ASSERT_EQ(client.Call("READONLY"), "OK");
  for (int round = 0; round < 200; ++round) {
    SCOPED_TRACE(round);
    ASSERT_THAT(ExecutePipeline(client, "SET b 1", {"GET b", "SPUBLISH b 1", "GET c", "GET c"}),
                Each(ResultOf(IsRefusal, true)));
    if (random_.DrawBool(0.5)) continue;
    simulation_.RunFor(kPipelineEndGap);
    ASSERT_EQ(client.Call("GET b"), "nil");
  }
}

TEST_F(PipelineTimingTest, RedirectCoversThePipelineDuringWhichItsCopyIsPromoted) {
  for (int round = 0; round < 20; ++round) {
    SCOPED_TRACE(round);
    const Endpoint replica = GetReplica();
    TestClient administrator = Connect({replica.host, 7000});
    TestClient client = Connect(replica);
    client.Send("INCR b");
    // The requests on "b" are so rare that they hardly prolong the redirect.
    size_t request_count = 1;
    const std::vector<Duration> pauses = DrawPauses();
    const size_t promotion_index = random_.DrawBelow(pauses.size());
    for (size_t index = 0; index < pauses.size(); ++index, ++request_count) {
      if (index == promotion_index) administrator.Send("PINKV FAILOVER 0 " + replica.host);
      simulation_.RunFor(pauses[index]);
      client.Send("PING");
    }
    client.Send(random_.DrawBool(0.5) ? "INCR b" : "SPUBLISH b 1");
    ASSERT_THAT(ReceiveReplies(client, request_count + 1).back(), ResultOf(IsRefusal, true));
    simulation_.RunFor(10s);
    ASSERT_EQ(GetPrimary(), replica);
  }
}

// The simulator's sockets date each packet exactly, even while their machine is paused.
TEST(PipelineStallTest, StallOfTheServerIsNoPauseOfTheSender) {
  Simulation simulation(1);
  SimulatedMachine& machine = simulation.AddMachine("server");
  MemoryQuota quota(kMiB);
  for (const bool is_stall : {true, false}) {
    InputTimer timer;
    PipelineRefusals refusals(machine, quota, &timer);
    const auto receive_input = [&](MonotonicTime last_poll_time) {
      timer.RecordArrival(machine.Now(), last_poll_time);
      timer.RecordRead(machine.Now());
      timer.PublishInput();
    };
    receive_input(machine.Now());
    refusals.AddRefusal(SlotId{1}, Refusal::ForRedirect(SlotId{1}, "other", 1), /*reply_number=*/0,
                        /*starts_draining=*/false);
    refusals.RecordSentReplies(1);
    refusals.BeginReceive(/*has_partial_request=*/false);
    const MonotonicTime start_time = machine.Now();
    simulation.RunFor(2s);
    receive_input(is_stall ? start_time : machine.Now());
    refusals.EndReceive();
    EXPECT_EQ(refusals.FindRefusal(SlotId{1}, ServingRole::kPrimary) != nullptr, is_stall);
    EXPECT_EQ(timer.published().sender_pause_sum, is_stall ? kMaxPollInterval : 2s);
  }
}

}  // namespace
}  // namespace pinkv
