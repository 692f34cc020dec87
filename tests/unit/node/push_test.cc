// Messages that a connection gets without a request.
#include "client_fixture.h"

namespace pinkv {
namespace {

using testing::ElementsAre;
using testing::StartsWith;

class PushTest : public ClientTest {
 protected:
  void SetUp() override {
    ClientTest::SetUp();
    primary_ = GetPrimary();
    client_.emplace(Connect(primary_));
    ASSERT_EQ(client_->Call("SET b old"), "OK");
    replies_ = &GetNewestSession(primary_).replies;
  }

  void AddPush(std::string_view text) { replies_->AddPush(fmt::format("+{}\r\n", text)); }

  Endpoint primary_;
  std::optional<TestClient> client_;
  ReplyQueue* replies_ = nullptr;
};

TEST_F(PushTest, IdleConnectionGetsPushesInOrder) {
  AddPush("first");
  AddPush("second");
  EXPECT_THAT(ReceiveReplies(*client_, 2), ElementsAre("first", "second"));
  EXPECT_EQ(client_->Call("GET b"), "old");
}

TEST_F(PushTest, PushFollowsHeldRepliesAndPrecedesLaterOnes) {
  BlockAcknowledgements(primary_.host);
  for (const char* text : {"first", "second"}) {
    client_->Send("GET b");
    simulation_.RunFor(20ms);
    AddPush(text);
  }
  client_->Send("PING");
  simulation_.RunFor(20ms);
  ASSERT_EQ(replies_->reply_count(), 3);
  simulation_.network().HealLinks();
  EXPECT_THAT(ReceiveReplies(*client_, 5), ElementsAre("old", "first", "old", "second", "PONG"));
}

TEST_F(PushTest, PushFollowsTheReplyOfTheRunningRequest) {
  Store& store = *GetNewestSession(primary_).port.FindStore();
  const Key key = PrepareKey(store, ComputeSlot("b"), "b");
  std::optional<Transaction> lock_holder(std::in_place, store, ComputeSlot("b"),
                                         std::span(&key, 1));
  ASSERT_TRUE(simulation_.RunTask(*node_machines_[primary_.host], lock_holder->Begin()));
  client_->socket().Send("APPEND b x\r\nPING\r\n");
  simulation_.RunFor(50ms);
  ASSERT_TRUE(replies_->GetRunningRequestNumber());
  AddPush("push");
  simulation_.RunFor(50ms);
  lock_holder.reset();
  EXPECT_THAT(ReceiveReplies(*client_, 3), ElementsAre("4", "push", "PONG"));
}

TEST_F(PushTest, WaitForReplicasHoldsNoInvalidationAndDelaysADrain) {
  const ClientSession& session = GetNewestSession(primary_);
  client_->CallPipeline({"HELLO 3", "CLIENT TRACKING ON"});
  TestClient writer = Connect(primary_);
  for (const auto& [command, reply] :
       {std::pair{"WAIT 3 900", "2"}, {"WAITAOF 0 3 900", "[1 2]"}}) {
    client_->Call("GET b");
    client_->Send(command);
    simulation_.RunFor(100ms);
    ASSERT_EQ(writer.Call("SET b new"), "OK");
    EXPECT_EQ(client_->Receive(), "[invalidate [b]]");
    EXPECT_TRUE(session.HasUnfinishedRequest());
    EXPECT_EQ(client_->Receive(), reply);
  }
}

TEST_F(PushTest, PushKeepsItsPositionBetweenRefusedReads) {
  IsolateNode(primary_.host);
  client_->Send("GET b");
  simulation_.RunFor(20ms);
  AddPush("push");
  client_->Send("GET b");
  simulation_.RunFor(3s);
  simulation_.network().HealLinks();
  EXPECT_THAT(ReceiveReplies(*client_, 3),
              ElementsAre(StartsWith("MOVED"), "push", StartsWith("MOVED")));
}

TEST_F(PushTest, ClientThatDoesNotReadGetsAPrefixAndIsDisconnected) {
  const std::string padding(32 * kKiB, ' ');
  const MemoryQuota& quota = GetNewestSession(primary_).port.context.counters.client_memory;
  size_t push_count = 0;
  while (true) {
    AddPush(std::to_string(push_count) + padding);
    if (replies_->is_closed()) break;
    ASSERT_LT(++push_count * padding.size(), 2 * kMaxUnreadOutputBytes);
    simulation_.RunFor(1ms);
  }
  EXPECT_GT(quota.used_bytes(), kMaxUnreadOutputBytes / 2);
  for (size_t index = 0; index < push_count; ++index) {
    ASSERT_TRUE(client_->Receive() == std::to_string(index) + padding) << index;
  }
  EXPECT_EQ(client_->Receive(), kClosed);
}

}  // namespace
}  // namespace pinkv
