// The executor of a live copy, used without a connection, and the effects of its transactions.
#include "server/execution/request_executor.h"

#include <functional>

#include "client_fixture.h"

namespace pinkv {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::StartsWith;

// A client whose replies are never held.
struct DetachedClient final : ClientState {
  bool TryRefuseBatch() override { return false; }
  const Refusal* FindRefusal(std::optional<SlotId>, ServingRole) const override {
    return refusal ? &*refusal : nullptr;
  }
  void RecordRefusal(std::optional<SlotId>, const Refusal& recorded, bool) override {
    refusal = recorded;
  }
  bool HasBarrierBefore(WriterGeneration) const override { return false; }
  Task<> WaitForEarlierReplies() override { co_return; }
  Task<Status> ExecuteObserved(const Command& command, CommandContext& context) override {
    return command.handler(context);
  }

  std::optional<Refusal> refusal;
};

class RequestExecutorTest : public ClientTest {
 protected:
  using Body = std::function<Status(CommandContext&)>;

  void SetUp() override {
    ClientTest::SetUp();
    primary_ = GetPrimary();
  }

  ClientPort& GetPort(const Endpoint& endpoint) {
    TestClient client = Connect(endpoint);
    client.Call("PING");
    return GetNewestSession(endpoint).port;
  }

  // Runs `body` as a procedure on key "b". Each attempt first adds an effect that appends `name`
  // and the attempt's number to `released_`.
  ReplyCondition Execute(ClientPort& port, bool is_write, const std::string& name, Body body) {
    const SlotId slot = ComputeSlot("b");
    const Key key = PrepareKey(*port.FindStore(), slot, "b");
    int attempt = 0;
    const auto run = [&](CommandContext& context) -> Task<Status> {
      context.transaction.AddEffect(
          [this, text = fmt::format("{} {}", name, ++attempt)] { released_.push_back(text); });
      co_return body(context);
    };
    const Procedure procedure{.is_write = is_write, .run = run};
    const Request request{.keys = {&key, 1}, .slot = slot};
    output_.clear();
    ReplyWriter reply(output_, Protocol::kResp2);
    return simulation_.RunTask(*node_machines_.at(port.context.endpoint.host),
                               port.executor.Execute(client_, request, reply, &procedure));
  }

  static Status WriteKey(CommandContext& context) {
    context.transaction.Put(context.keys[0], {}, "value");
    return {};
  }
  static Status DoNothing(CommandContext& /*context*/) { return {}; }

  // The clock check lasts until the client's next input, so later writes need no replica to run.
  void PassClockCheck(ClientPort& port) {
    Execute(port, /*is_write=*/true, "check", DoNothing);
    simulation_.RunFor(100ms);
    released_.clear();
  }

  Endpoint primary_;
  DetachedClient client_;
  std::string output_;
  Replies released_;
};

TEST_F(RequestExecutorTest, AdmissionRunsWaitsOrRefuses) {
  const AdmissionRequest read{.slot = ComputeSlot("b"), .starts_transaction = true};
  AdmissionRequest write = read;
  write.is_write = write.needs_clock_check = true;
  AdmissionControl& primary = GetPort(primary_).executor.admission();
  AdmissionControl& replica = GetPort(GetReplica()).executor.admission();
  EXPECT_EQ(std::get<ServingRole>(primary.Admit(client_, read)), ServingRole::kPrimary);
  // Its batch waits for the clock check instead.
  EXPECT_EQ(std::get<ServingRole>(primary.Admit(client_, write)), ServingRole::kPrimary);

  client_.allows_replica_reads = true;
  EXPECT_EQ(std::get<AdmissionEvent>(replica.Admit(client_, read)), AdmissionEvent::kReadIndex);
  const Refusal refusal = std::get<Refusal>(replica.Admit(client_, write));
  EXPECT_TRUE(refusal.is_redirect);
  EXPECT_EQ(std::get<Refusal>(primary.Admit(client_, read)).message, refusal.message);
}

TEST_F(RequestExecutorTest, EffectsWaitForTheCommitAndKeepItsOrder) {
  ClientPort& port = GetPort(primary_);
  PassClockCheck(port);
  // Rounds are still confirmed, so only the order holds back the effect of the read.
  for (const auto& [host, machine] : node_machines_) machine->disk().Stall(200ms);
  Execute(port, /*is_write=*/true, "first write", WriteKey);
  EXPECT_EQ(Execute(port, /*is_write=*/false, "read", DoNothing).kind, ReplyCondition::kWrite);
  Execute(port, /*is_write=*/true, "second write", WriteKey);
  simulation_.RunFor(100ms);
  EXPECT_THAT(released_, IsEmpty());
  simulation_.RunFor(1s);
  EXPECT_THAT(released_, ElementsAre("first write 1", "read 1", "second write 1"));
}

TEST_F(RequestExecutorTest, OnlyTheAttemptThatCommitsHasEffects) {
  ClientPort& port = GetPort(primary_);
  int attempt_count = 0;
  Execute(port, /*is_write=*/true, "restarted", [&](CommandContext& context) {
    if (++attempt_count < 3) port.FindStore()->AbortTransactions(SlotSet::All());
    return WriteKey(context);
  });
  const ReplyCondition condition =
      Execute(port, /*is_write=*/true, "failed", [](CommandContext& /*context*/) -> Status {
        return MakeError(ErrorCode::kLimitExceeded, "too large");
      });
  EXPECT_EQ(condition.outcome, ReplyCondition::kFailure);
  EXPECT_EQ(output_, "-ERR too large\r\n");
  simulation_.RunFor(1s);
  EXPECT_THAT(released_, ElementsAre("restarted 3"));
}

TEST_F(RequestExecutorTest, DiscardedTransactionsHaveNoEffects) {
  ClientPort& port = GetPort(primary_);
  PassClockCheck(port);
  IsolateNode(primary_.host);
  Execute(port, /*is_write=*/false, "read", DoNothing);
  Execute(port, /*is_write=*/true, "write", WriteKey);
  simulation_.RunFor(3s);
  simulation_.network().HealLinks();
  simulation_.RunFor(5s);
  ASSERT_EQ(Connect(GetPrimary()).Call("GET b"), "nil");
  MovePrimary(primary_);
  Execute(port, /*is_write=*/false, "later", DoNothing);
  simulation_.RunFor(1s);
  EXPECT_THAT(released_, ElementsAre("later 1"));
}

TEST_F(RequestExecutorTest, WriteThatTheSuccessorCommitsHasItsEffectsAfterAnyDelay) {
  ClientPort& port = GetPort(primary_);
  PassClockCheck(port);
  BlockAcknowledgements(primary_.host);
  Execute(port, /*is_write=*/true, "write", WriteKey);
  simulation_.RunFor(30s);
  ASSERT_EQ(Connect(GetPrimary()).Call("GET b"), "value");
  EXPECT_THAT(released_, IsEmpty());
  simulation_.network().HealLinks();
  simulation_.RunFor(10s);
  EXPECT_THAT(released_, ElementsAre("write 1"));
}

TEST_F(RequestExecutorTest, ReplicaReleasesTheEffectsOfAReadAndRefusesAWrite) {
  ClientPort& port = GetPort(GetReplica());
  client_.allows_replica_reads = true;
  EXPECT_EQ(Execute(port, /*is_write=*/false, "read", DoNothing).kind, ReplyCondition::kNone);
  EXPECT_EQ(Execute(port, /*is_write=*/true, "write", WriteKey).outcome, ReplyCondition::kRefusal);
  EXPECT_THAT(output_, StartsWith("-MOVED"));
  simulation_.RunFor(1s);
  EXPECT_THAT(released_, ElementsAre("read 1"));
}

TEST_F(RequestExecutorTest, WriteThatReadsTheTimeWithoutTheTraitIsABug) {
  ClientPort& port = GetPort(primary_);
  Command command = port.commands.Find("expire")->command;
  command.flags &= ~CommandTrait::kUsesTime;
  const std::string_view arguments[] = {"EXPIRE", "b", "1"};
  const Key key = PrepareKey(*port.FindStore(), ComputeSlot("b"), "b");
  const Request request{&command, arguments, {&key, 1}, ComputeSlot("b")};
  ReplyWriter reply(output_, Protocol::kResp2);
  EXPECT_DEATH(simulation_.RunTask(*node_machines_.at(primary_.host),
                                   port.executor.Execute(client_, request, reply)),
               "kUsesTime");
}

}  // namespace
}  // namespace pinkv
