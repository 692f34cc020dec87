// A scenario with a 30-day key, and the steps and expectations of the tests of wrong clocks.
#pragma once

#include <gmock/gmock.h>

#include "simulation/scenarios/scenario.h"

namespace pinkv {

inline constexpr Duration kJump = 90 * 24h;
// After this time a shard has followed any step of most clocks.
inline constexpr Duration kStepAcceptanceDelay = 60'300ms;
inline constexpr int64_t kCartMillis = 30 * 24h / 1ms;

class ClockScenario : public Scenario {
 public:
  explicit ClockScenario(std::string_view name, ClusterOptions options = {})
      : Scenario(name, std::move(options)) {
    RunFor(1s);
    CallPrimary({"SET", cart_, "items", "PX", std::to_string(kCartMillis)});
  }

  UnixMillis GetTime() { return client_machine().GetUnixTime(); }
  SimulatedNode& GetPrimary() { return GetPrimaryNode(GetOwner()); }
  bool HasCart() { return Call({"EXISTS", cart_}) == "1"; }
  std::vector<SimulatedNode*> FindReplicaNodes() {
    std::vector<SimulatedNode*> replicas;
    const ShardRecord& shard = GetShard(GetOwner());
    for (const Member& member : shard.members) {
      if (member.copy != shard.primary) replicas.push_back(&GetNode(member.node));
    }
    return replicas;
  }
  void JumpAllClocks(Duration change) {
    for (SimulatedNode& node : nodes()) node.machine().JumpWallClock(change);
  }
  static void JumpBothClocks(SimulatedNode& node, Duration change) {
    node.machine().JumpWallClock(change);
    node.machine().JumpMonotonicClock(change);
  }
  // Follows the redirects of a handover.
  std::string Call(const std::vector<std::string>& command) {
    std::string reply;
    for (int attempt = 0; attempt < 100; ++attempt, RunFor(10ms)) {
      reply = CallPrimary(command);
      if (!reply.contains("MOVED")) break;
    }
    return reply;
  }
  void WaitUntilServing() {
    WaitUntil("the shard has a primary", [&] {
      const ServedCopy* copy = GetPrimary().FindCopy(GetOwner());
      return copy != nullptr && copy->replicator.role() == ServingRole::kPrimary;
    });
  }
  void RestartNodes(const std::vector<SimulatedNode*>& restarted) {
    for (SimulatedNode* node : restarted) node->Crash();
    for (SimulatedNode* node : restarted) node->Start();
    WaitUntilServing();
  }

  // An absolute and a relative deadline, each of which must be kept and must end.
  void ExpectWorkingDeadlines() {
    const std::string absolute = MakeKey("absolute");
    const std::string lock = MakeKey("lock");
    const UnixMillis start_time = GetTime();
    Call({"SET", lock, "1", "PX", "1500"});
    EXPECT_THAT(
        std::stoll(Call({"PEXPIRETIME", lock})),
        testing::AllOf(testing::Ge(start_time + 1500 - 400), testing::Le(GetTime() + 1900)));
    Call({"SET", absolute, "1", "PXAT", std::to_string(GetTime() + 1500)});
    EXPECT_EQ(Call({"EXISTS", absolute, lock}), "2");
    RunFor(2s);
    EXPECT_EQ(Call({"EXISTS", absolute, lock}), "0");
  }
  void ExpectCartAndWorkingDeadlines() {
    EXPECT_TRUE(HasCart());
    ExpectWorkingDeadlines();
    EXPECT_TRUE(HasCart());
  }
  // Leaves the shards with a future time, by which the cart has been reported as expired.
  void ExpireCartByJump() {
    // Without the hold the primary would delete the cart, and nothing would be left to revive.
    GetPrimary().FindCopy(GetOwner())->store.PauseSlots(SlotSet(slot()));
    JumpAllClocks(kJump);
    RunFor(kStepAcceptanceDelay);
    ASSERT_EQ(CallCopy(*FindReplicaNodes().front(), GetOwner(), {"EXISTS", cart_}), "0");
  }

 private:
  const std::string cart_ = MakeKey("cart");
};

}  // namespace pinkv
