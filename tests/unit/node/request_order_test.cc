// No request of a pipeline executes after an earlier one of its slot got a retryable error.
#include "client_fixture.h"
#include "server/execution/request_router.h"

namespace pinkv {
namespace {

using testing::_;
using testing::Each;
using testing::ElementsAre;
using testing::StartsWith;

class RequestOrderTest : public ClientTest {
 protected:
  void SetUp() override {
    ClientTest::SetUp();
    primary_ = GetPrimary();
  }

  void BeginOutage() {
    for (const auto& [host, machine] : node_machines_) IsolateNode(host);
    simulation_.RunFor(3s);
  }

  Endpoint primary_;
};

TEST_F(RequestOrderTest, CommittedWriteConfirmsTheEarlierReadsOfAFormerPrimary) {
  TestClient client = Connect(primary_);
  ASSERT_EQ(client.Call("SET c 1"), "OK");
  simulation_.RunFor(1s);
  BlockAcknowledgements(primary_.host);
  client.socket().Send("DEL b\r\nGET c\r\nHSET b sku 1\r\nHLEN b\r\n");
  simulation_.RunFor(3s);
  ASSERT_NE(GetPrimary(), primary_);
  ASSERT_EQ(Connect(GetPrimary()).Call("HLEN b"), "1");
  simulation_.network().HealLinks();
  EXPECT_THAT(ReceiveReplies(client, 4), ElementsAre("0", "1", "1", StartsWith("MOVED")));
}

TEST_F(RequestOrderTest, ReadIsNotRefusedBeforeAWriteWithAnUnknownOutcome) {
  TestClient client = Connect(primary_);
  BlockAcknowledgements(primary_.host);
  EXPECT_THAT(client.CallPipeline({"DEL b", "HSET b sku 1"}), Each(kClosed));
  EXPECT_EQ(Connect(GetPrimary()).Call("HLEN b"), "1");
}

TEST_F(RequestOrderTest, WritesThatTheSuccessorDiscardedAreRedirected) {
  TestClient client = Connect(primary_);
  TestClient flushing_client = Connect(primary_);
  IsolateNode(primary_.host);
  client.socket().Send("GET b\r\nINCR b\r\nPING\r\nINCR b\r\n");
  simulation_.RunFor(10ms);
  flushing_client.Send("FLUSHALL");
  simulation_.RunFor(3s);
  simulation_.network().HealLinks();
  const std::string redirect = "MOVED 3300 " + GetPrimary().ToString();
  EXPECT_THAT(ReceiveReplies(client, 4), ElementsAre(redirect, redirect, "PONG", redirect));
  EXPECT_EQ(flushing_client.Receive(), kClosed);
  EXPECT_EQ(Connect(GetPrimary()).Call("INCR b"), "1");
}

// After the clock check of the first request, only a result that has used the time needs a round.
// A fragment that is read after WAIT would need a round in any case.
TEST_F(RequestOrderTest, UnconfirmedReadIsRefusedWithTheLaterReadsOfItsSlot) {
  simulation_.network().options().fragmentation_probability = 0;
  TestClient client = Connect(primary_);
  ASSERT_THAT(client.CallPipeline({"SET b other EX 600", "SET c 1"}), Each("OK"));
  client.socket().Send(
      "SET {c}check 1 EX 600\r\nWAIT 3 200\r\n"
      "SET b mine NX EX 600\r\nDELIFEQ b mine\r\nGET c\r\nGET b\r\n");
  simulation_.RunFor(100ms);
  IsolateNode(primary_.host);
  simulation_.RunFor(3s);
  simulation_.network().HealLinks();
  const std::string redirect = "MOVED 3300 " + GetPrimary().ToString();
  EXPECT_THAT(ReceiveReplies(client, 6), ElementsAre("OK", _, redirect, redirect, "1", redirect));
}

TEST_F(RequestOrderTest, ReadOfADiscardedWriteIsRefusedWithTheLaterReadsOfItsSlot) {
  TestClient writing_client = Connect(primary_);
  TestClient reading_client = Connect(primary_);
  writing_client.socket().Send("SET {c}first 1 EX 600\r\nWAIT 3 150\r\nSET b 1\r\n");
  reading_client.socket().Send("SET {c}second 1 EX 600\r\nWAIT 3 200\r\nGET b\r\nGET {b}2\r\n");
  simulation_.RunFor(100ms);
  IsolateNode(primary_.host);
  simulation_.RunFor(3s);
  simulation_.network().HealLinks();
  const std::string redirect = "MOVED 3300 " + GetPrimary().ToString();
  EXPECT_THAT(ReceiveReplies(writing_client, 3), ElementsAre("OK", _, redirect));
  EXPECT_THAT(ReceiveReplies(reading_client, 4), ElementsAre("OK", _, redirect, redirect));
}

// ioredis and GLIDE repeat a refused block on the new primary, without its WATCH.
TEST_F(RequestOrderTest, WatchedBlockIsAbortedInsteadOfRedirected) {
  TestClient queuing_client = Connect(primary_);
  TestClient executing_client = Connect(primary_);
  TestClient other_slot_client = Connect(primary_);
  ASSERT_EQ(queuing_client.Call("WATCH b"), "OK");
  ASSERT_EQ(other_slot_client.Call("WATCH c"), "OK");
  ASSERT_THAT(executing_client.CallPipeline({"WATCH b", "MULTI", "SET b 1"}),
              ElementsAre("OK", "OK", "QUEUED"));
  MovePrimary(GetReplica());
  EXPECT_THAT(queuing_client.CallPipeline({"MULTI", "SET b 1", "GET b", "EXEC"}),
              ElementsAre("OK", "QUEUED", "QUEUED", "nil"));
  EXPECT_EQ(executing_client.Call("EXEC"), "nil");
  EXPECT_THAT(other_slot_client.CallPipeline({"MULTI", "SET b 1", "EXEC"}),
              ElementsAre("OK", "QUEUED", "nil"));
  EXPECT_THAT(queuing_client.Call("WATCH b"), StartsWith("MOVED"));
  EXPECT_EQ(Connect(GetPrimary()).Call("GET b"), "nil");
}

// A client repeats it on the same connection, whose watch the first EXEC has ended.
TEST_F(RequestOrderTest, WatchedBlockOnAnotherSlotGetsNullInsteadOfTryAgain) {
  TestClient queuing_client = Connect(primary_);
  TestClient executing_client = Connect(primary_);
  ASSERT_THAT(queuing_client.CallPipeline({"WATCH b", "WATCH c"}), Each("OK"));
  ASSERT_THAT(executing_client.CallPipeline({"WATCH b", "WATCH c", "MULTI", "SET b 1"}),
              ElementsAre("OK", "OK", "OK", "QUEUED"));
  GetNewestSession(primary_).port.FindStore()->PauseSlots(SlotSet(ComputeSlot("b")));
  EXPECT_THAT(queuing_client.CallPipeline({"MULTI", "SET b 1", "EXEC"}),
              ElementsAre("OK", "QUEUED", "nil"));
  EXPECT_EQ(executing_client.Call("EXEC"), "nil");
}

TEST_F(RequestOrderTest, WatchedBlockForAnotherShardIsRedirectedUnlessItsWatchIsModified) {
  TestClient client = Connect(primary_);
  ASSERT_THAT(client.CallPipeline({"WATCH b", "SET b 1"}), Each("OK"));
  EXPECT_THAT(client.CallPipeline({"MULTI", "SET a 1", "EXEC"}),
              ElementsAre("OK", "QUEUED", "nil"));
  EXPECT_THAT(client.CallPipeline({"WATCH b", "MULTI", "SET a 1", "EXEC"}),
              ElementsAre("OK", "OK", StartsWith("MOVED"), StartsWith("EXECABORT")));
}

TEST_F(RequestOrderTest, WatchedBlockOnADeposedPrimaryIsAborted) {
  TestClient writing_client = Connect(primary_);
  TestClient reading_client = Connect(primary_);
  ASSERT_EQ(writing_client.Call("WATCH b"), "OK");
  ASSERT_EQ(reading_client.Call("WATCH b"), "OK");
  IsolateNode(primary_.host);
  reading_client.socket().Send("MULTI\r\nGET b\r\nEXEC\r\n");
  simulation_.RunFor(10ms);
  writing_client.socket().Send("MULTI\r\nSET b 1\r\nEXEC\r\n");
  simulation_.RunFor(3s);
  simulation_.network().HealLinks();
  EXPECT_THAT(ReceiveReplies(reading_client, 3), ElementsAre("OK", "QUEUED", "nil"));
  EXPECT_THAT(ReceiveReplies(writing_client, 3), ElementsAre("OK", "QUEUED", "nil"));
  EXPECT_EQ(Connect(GetPrimary()).Call("GET b"), "nil");
}

// A replica cannot log a watch.
TEST_F(RequestOrderTest, WatchOnAReplicaIsRedirected) {
  TestClient client = Connect(GetReplica());
  EXPECT_THAT(client.CallPipeline({"READONLY", "WATCH b"}), ElementsAre("OK", StartsWith("MOVED")));
  simulation_.RunFor(1s);
  EXPECT_THAT(client.CallPipeline({"MULTI", "GET b", "EXEC"}),
              ElementsAre("OK", "QUEUED", "[nil]"));
}

TEST_F(RequestOrderTest, WaitDoesNotCountADiscardedWrite) {
  TestClient client = Connect(primary_);
  IsolateNode(primary_.host);
  client.socket().Send("INCR b\r\nWAIT 1 100\r\nWAITAOF 1 1 100\r\n");
  simulation_.RunFor(3s);
  simulation_.network().HealLinks();
  EXPECT_THAT(ReceiveReplies(client, 3),
              ElementsAre(StartsWith("MOVED"), StartsWith("ERR"), StartsWith("ERR")));
}

TEST_F(RequestOrderTest, RoutingTimeoutRefusesTheWholePipelineButNotItsRetry) {
  // Exceeds the socket buffers and the reply queue.
  constexpr size_t kRequestCount = 50'000;
  TestClient client = Connect(primary_);
  BeginOutage();
  for (size_t index = 0; index < kRequestCount; ++index) client.Send("INCR b");
  simulation_.RunFor(kRoutingTimeout + 1s);
  simulation_.network().HealLinks();
  const Replies replies = ReceiveReplies(client, kRequestCount);
  // On CLUSTERDOWN, redis-py repeats the parts of a pipeline that other shards have executed.
  EXPECT_THAT(replies.front(), StartsWith("TRYAGAIN"));
  EXPECT_EQ(std::ranges::count(replies, replies.front()), kRequestCount);
  simulation_.RunFor(10s);
  MovePrimary(primary_);
  EXPECT_EQ(client.Call("INCR b"), "1");
}

TEST_F(RequestOrderTest, RedirectCoversThePipelineAfterTheCopyBecomesPrimary) {
  const Endpoint replica = GetReplica();
  TestClient client = Connect(replica);
  client.socket().Send("DEL b\r\nSET b");
  simulation_.RunFor(1s);
  MovePrimary(replica);
  client.socket().Send(" 1\r\nFLUSHALL\r\n");
  const std::string redirect = "MOVED 3300 " + primary_.ToString();
  EXPECT_THAT(ReceiveReplies(client, 3), ElementsAre(redirect, redirect, StartsWith("TRYAGAIN")));
  EXPECT_EQ(client.Call("INCR b"), "1");
}

TEST_F(RequestOrderTest, StalledPipelineIsClosedWhenItsCopyBecomesPrimary) {
  const Endpoint replica = GetReplica();
  TestClient writing_client = Connect(replica);
  TestClient reading_client = Connect(replica);
  TestClient replica_client = Connect(replica);
  writing_client.Send("APPEND b first");
  reading_client.Send("GET b");
  ASSERT_EQ(replica_client.Call("READONLY"), "OK");
  replica_client.Send("APPEND b first");
  simulation_.RunFor(kExpiredRefusalRetention + 2s);
  MovePrimary(replica);
  simulation_.RunFor(1s);
  for (TestClient* client : {&writing_client, &reading_client, &replica_client}) {
    EXPECT_THAT(client->Receive(), StartsWith("MOVED"));
    EXPECT_EQ(client->Call("APPEND b second"), kClosed);
  }
  EXPECT_EQ(Connect(replica).Call("GET b"), "nil");
}

// A close could cross a request of a client with a stale slot map.
TEST_F(RequestOrderTest, RecentlyRedirectedConnectionIsRedirectedOnceMoreAfterAPromotion) {
  const Endpoint replica = GetReplica();
  TestClient client = Connect(replica);
  client.Send("APPEND b first");
  simulation_.RunFor(1s);
  MovePrimary(replica);
  simulation_.RunFor(2 * kExpiredRefusalRetention);
  client.Send("APPEND b second");
  // The former primary may be gone by now.
  EXPECT_THAT(ReceiveReplies(client, 2),
              ElementsAre(StartsWith("MOVED"),
                          fmt::format("MOVED {} {}", ComputeSlot("b"), replica.ToString())));
  EXPECT_THAT(client.CallPipeline({"APPEND b first", "APPEND b second"}), ElementsAre("5", "11"));
}

TEST_F(RequestOrderTest, PlannedFailoverWaitsUntilTheRedirectsOfAMultiplexingClientExpire) {
  const Endpoint replica = GetReplica();
  TestClient client = Connect(replica);
  ASSERT_EQ(client.Call("CLIENT SETINFO lib-name ioredis"), "OK");
  ASSERT_THAT(client.Call("APPEND b first"), StartsWith("MOVED"));
  MovePrimary(replica);
  simulation_.RunFor(1s);
  EXPECT_EQ(client.Call("APPEND b second"), kClosed);
}

// The hold of a renewed redirect is nearly its recommended timeout, after which it repeats writes.
TEST_F(RequestOrderTest, PlannedFailoverWaitsUntilTheRedirectsOfRedisPyExpire) {
  const Endpoint replica = GetReplica();
  TestClient client = Connect(replica);
  ASSERT_EQ(client.Call("CLIENT SETINFO lib-name redis-py"), "OK");
  ASSERT_THAT(client.Call("APPEND b first"), StartsWith("MOVED"));
  MovePrimary(replica);
  simulation_.RunFor(1s);
  EXPECT_EQ(client.Call("APPEND b second"), kClosed);
}

TEST_F(RequestOrderTest, RenewedRedirectCoversOneShardMessageButNotItsRetry) {
  for (const Duration delay : {Duration(0s), Duration(1s)}) {
    const Endpoint replica = GetReplica();
    TestClient client = Connect(replica);
    ASSERT_THAT(client.Call("APPEND b first"), StartsWith("MOVED"));
    simulation_.RunFor(delay);
    MovePrimary(replica);
    simulation_.RunFor(2s);
    EXPECT_THAT(client.Call("SPUBLISH b appended"), StartsWith("MOVED"));
    EXPECT_EQ(client.Call("SPUBLISH b appended"), "0");
  }
}

TEST_F(RequestOrderTest, PromotionClosesNoOtherConnection) {
  const Endpoint replica = GetReplica();
  TestClient unused_client = Connect(replica);
  TestClient other_shard_client = Connect(replica);
  TestClient queuing_client = Connect(replica);
  TestClient busy_client = Connect(replica);
  ASSERT_THAT(other_shard_client.Call("INCR a"), StartsWith("MOVED"));
  ASSERT_THAT(queuing_client.CallPipeline({"INCR b", "MULTI"}),
              ElementsAre(StartsWith("MOVED"), "OK"));
  ASSERT_THAT(busy_client.Call("INCR b"), StartsWith("MOVED"));
  simulation_.RunFor(kExpiredRefusalRetention + 2s);
  ASSERT_EQ(busy_client.Call("PING"), "PONG");
  MovePrimary(replica);
  simulation_.RunFor(1s);
  ASSERT_EQ(queuing_client.Call("DISCARD"), "OK");
  for (TestClient* client : {&unused_client, &other_shard_client, &queuing_client, &busy_client}) {
    EXPECT_EQ(client->Call("SET b 1"), "OK");
  }
}

TEST_F(RequestOrderTest, RedirectIsSentAtOnceAndExpiresOnABusyConnection) {
  const Endpoint replica = GetReplica();
  TestClient client = Connect(replica);
  const MonotonicTime start_time = machine_.Now();
  EXPECT_THAT(client.Call("INCR b"), StartsWith("MOVED"));
  EXPECT_LT(machine_.Now() - start_time, 5ms);
  while (machine_.Now() < start_time + 1s) ASSERT_EQ(client.Call("PING"), "PONG");
  MovePrimary(replica);
  EXPECT_EQ(client.Call("INCR b"), "1");
}

TEST_F(RequestOrderTest, RepeatedRedirectEndsOnAConnectionThatNeverPauses) {
  constexpr size_t kRoundCount = 3000;
  const Endpoint replica = GetReplica();
  TestClient client = Connect(replica);
  client.socket().Send("INCR b\r\nPING");
  ASSERT_THAT(client.Receive(), StartsWith("MOVED"));
  MovePrimary(replica);
  for (const auto& [host, machine] : node_machines_) {
    if (host != replica.host) simulation_.network().SetLinkDelay(host, replica.host, 10ms);
  }
  client.socket().Send("\r\n");
  for (size_t round = 0; round < kRoundCount; ++round) {
    client.socket().Send("INCR c\r\nINCR b\r\n");
    simulation_.RunFor(1ms);
  }
  ASSERT_EQ(client.Receive(), "PONG");
  size_t refusal_count = 0;
  for (size_t round = 0; round < kRoundCount; ++round) {
    ASSERT_EQ(client.Receive(), std::to_string(round + 1));
    if (client.Receive().starts_with("MOVED")) {
      ASSERT_EQ(refusal_count++, round);
    }
  }
  EXPECT_GT(refusal_count, 250);
  EXPECT_LT(refusal_count, 1500);
}

TEST_F(RequestOrderTest, ReplicaReadDoesNotOvertakeARedirectedWrite) {
  TestClient client = Connect(GetReplica());
  ASSERT_EQ(client.Call("READONLY"), "OK");
  simulation_.network().options().fragmentation_probability = 0;
  EXPECT_THAT(client.CallPipeline({"SET b 1", "GET b", "GET c"}),
              ElementsAre(StartsWith("MOVED"), StartsWith("MOVED"), "nil"));
  // It may be the rest of that pipeline.
  EXPECT_THAT(client.Call("GET b"), StartsWith("MOVED"));
  simulation_.RunFor(kPipelineEndGap);
  EXPECT_EQ(client.Call("GET b"), "nil");
}

// redis-py ignores the target of that redirect, and at once sends the read to a replica again.
TEST_F(RequestOrderTest, ReplicaServesTheRetryOfARedirectedRead) {
  TestClient client = Connect(GetReplica());
  ASSERT_EQ(client.Call("READONLY"), "OK");
  // A replica redirects the read that blocks its log.
  client.Send("EVAL_RO repeat\tuntil\tfalse 1 b");
  simulation_.RunFor(20ms);
  ASSERT_EQ(Connect(GetPrimary()).Call("SET b 1"), "OK");
  ASSERT_THAT(client.Receive(), StartsWith("MOVED"));
  EXPECT_EQ(client.Call("GET b"), "1");
}

TEST_F(RequestOrderTest, ReplicaReadDoesNotOvertakeARedirectedScriptOrBlock) {
  for (const Replies& commands :
       {Replies{"EVAL redis.call('SET','b',1) 1 b"}, Replies{"MULTI", "SET b 1", "EXEC"}}) {
    TestClient client = Connect(GetReplica());
    ASSERT_EQ(client.Call("READONLY"), "OK");
    Replies replies;
    for (const std::string& command : commands) replies.push_back(client.Call(command));
    ASSERT_THAT(replies, testing::Contains(StartsWith("MOVED")));
    EXPECT_THAT(client.Call("GET b"), StartsWith("MOVED")) << commands.front();
  }
}

TEST_F(RequestOrderTest, ReplicaServesABusySlotAgainAfterARedirectedWrite) {
  TestClient client = Connect(GetReplica());
  ASSERT_THAT(client.Call("GET b"), StartsWith("MOVED"));
  ASSERT_EQ(client.Call("READONLY"), "OK");
  EXPECT_EQ(client.Call("GET b"), "nil");
  ASSERT_THAT(client.Call("SET b 1"), StartsWith("MOVED"));
  const MonotonicTime start_time = machine_.Now();
  while (client.Call("GET b") != "nil") ASSERT_LT(machine_.Now() - start_time, 1s);
}

}  // namespace
}  // namespace pinkv
