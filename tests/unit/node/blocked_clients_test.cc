// The wait of a blocking command: its order, its end, and its redirects.
#include "client_fixture.h"

namespace pinkv {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

class BlockedClientsTest : public ClientTest {
 protected:
  void SetUp() override {
    ClientTest::SetUp();
    primary_ = GetPrimary();
    writer_.emplace(Connect(primary_));
    ASSERT_EQ(writer_->Call("PING"), "PONG");
    port_ = &GetNewestSession(primary_).port;
  }

  TestClient StartBlocked(const std::string& command) {
    TestClient client = Connect(primary_);
    const size_t blocked_count = port_->blocked_connection_count;
    client.Send(command);
    simulation_.RunFor(20ms);
    EXPECT_EQ(port_->blocked_connection_count, blocked_count + 1) << command;
    return client;
  }

  uint64_t GetNewestId() { return GetNewestSession(primary_).id; }

  // Requests on `name` wait until the result is destroyed.
  std::unique_ptr<Transaction> LockKey(std::string_view name) {
    Store& store = *port_->FindStore();
    const Key& key = locked_keys_.emplace_back(PrepareKey(store, ComputeSlot(name), name));
    auto holder = std::make_unique<Transaction>(store, ComputeSlot(name), std::span(&key, 1));
    EXPECT_TRUE(simulation_.RunTask(*node_machines_[primary_.host], holder->Begin()));
    return holder;
  }

  static void SendWrites(TestClient& client, size_t byte_count) {
    for (size_t size = 0; size < byte_count; size += kValueBytes) {
      client.Send("SET c " + std::string(kValueBytes, 'x'));
    }
  }

  static constexpr size_t kValueBytes = 64 * kKiB;

  std::deque<Key> locked_keys_;
  Endpoint primary_;
  std::optional<TestClient> writer_;
  ClientPort* port_ = nullptr;
};

TEST_F(BlockedClientsTest, WaitersAreServedInArrivalOrder) {
  std::deque<TestClient> clients;
  for (int index = 0; index < 4; ++index) clients.push_back(StartBlocked("BZPOPMIN b 0"));
  ASSERT_EQ(writer_->Call("ZADD b 1 x 2 y"), "2");
  EXPECT_EQ(clients[0].Receive(), "[b x 1]");
  EXPECT_EQ(clients[1].Receive(), "[b y 2]");
  EXPECT_EQ(port_->blocked_connection_count, 2);
  ASSERT_EQ(writer_->Call("ZADD b 3 z 4 w 5 v"), "3");
  EXPECT_EQ(clients[2].Receive(), "[b z 3]");
  EXPECT_EQ(clients[3].Receive(), "[b w 4]");
  EXPECT_EQ(writer_->Call("ZRANGE b 0 -1"), "[v]");
}

TEST_F(BlockedClientsTest, NewRequestDoesNotOvertakeAWokenClient) {
  TestClient first = StartBlocked("BZPOPMIN b 0");
  TestClient second = StartBlocked("BZPOPMIN b 0");
  EXPECT_THAT(writer_->CallPipeline({"ZADD b 1 x 2 y 3 z", "BZPOPMIN b 0"}),
              ElementsAre("3", "[b z 3]"));
  EXPECT_EQ(first.Receive(), "[b x 1]");
  EXPECT_EQ(second.Receive(), "[b y 2]");
}

TEST_F(BlockedClientsTest, RequestThatQueuedForTheLockDoesNotOvertakeAWokenClient) {
  TestClient earlier = StartBlocked("BLPOP b 3");
  TestClient later = Connect(primary_);
  auto holder = LockKey("b");
  writer_->Send("RPUSH b job");
  simulation_.RunFor(20ms);
  later.Send("BLPOP b 1");
  simulation_.RunFor(20ms);
  holder.reset();
  EXPECT_EQ(earlier.Receive(), "[b job]");
  EXPECT_EQ(later.Receive(), "nil");
}

TEST_F(BlockedClientsTest, LastAttemptDoesNotOvertakeAWokenClient) {
  TestClient earlier = StartBlocked("BLPOP b 3");
  TestClient later = StartBlocked("BLPOP b 0.1");
  auto holder = LockKey("b");
  writer_->Send("RPUSH b job");
  simulation_.RunFor(150ms);
  holder.reset();
  EXPECT_EQ(earlier.Receive(), "[b job]");
  EXPECT_EQ(later.Receive(), "nil");
}

TEST_F(BlockedClientsTest, PopSharesTheCommitOfTheWriteThatWokeIt) {
  TestClient client = StartBlocked("BZPOPMIN b 0");
  ASSERT_EQ(writer_->Call("ZADD b 1 x"), "1");
  const Store& store = *port_->FindStore();
  EXPECT_EQ(store.applied().address, store.GetPendingEnd());
  EXPECT_EQ(port_->blocked_connection_count, 0);
  EXPECT_EQ(client.Receive(), "[b x 1]");
}

TEST_F(BlockedClientsTest, ClientOfSeveralKeysPassesOnWhatItDoesNotTake) {
  TestClient first = StartBlocked("BZPOPMAX {b}1 {b}2 {b}1 0");
  TestClient second = StartBlocked("BZMPOP 0 1 {b}2 MIN COUNT 5");
  writer_->CallPipeline({"MULTI", "ZADD {b}2 1 x 2 y", "ZADD {b}1 3 z", "EXEC"});
  EXPECT_EQ(first.Receive(), "[{b}1 z 3]");
  EXPECT_EQ(second.Receive(), "[{b}2 [[x 1] [y 2]]]");
}

TEST_F(BlockedClientsTest, OnlyAKeyOfItsTypeEndsTheWait) {
  TestClient client = StartBlocked("BZPOPMIN b 0");
  writer_->CallPipeline({"MULTI", "ZADD b 1 x", "DEL b", "EXEC", "SET b text", "ZADD {b}2 2 y"});
  EXPECT_EQ(port_->blocked_connection_count, 1);
  EXPECT_THAT(writer_->Call("BZPOPMIN b 0"), StartsWith("WRONGTYPE"));
  ASSERT_EQ(writer_->Call("RENAME {b}2 b"), "OK");
  EXPECT_EQ(client.Receive(), "[b y 2]");
}

TEST_F(BlockedClientsTest, MoveWakesTheWaiterOfItsDestinationBehindOneOfAnotherType) {
  TestClient other_type = StartBlocked("BZPOPMIN {b}2 0");
  TestClient failing = StartBlocked("BRPOPLPUSH b {b}text 0");
  TestClient mover = StartBlocked("BLMOVE b {b}2 LEFT RIGHT 0");
  TestClient consumer = StartBlocked("BLPOP {b}2 0");
  writer_->CallPipeline({"SET {b}text x", "RPUSH b job"});
  EXPECT_THAT(failing.Receive(), StartsWith("WRONGTYPE"));
  EXPECT_EQ(mover.Receive(), "job");
  EXPECT_EQ(consumer.Receive(), "[{b}2 job]");
  EXPECT_EQ(port_->blocked_connection_count, 1);
}

TEST_F(BlockedClientsTest, UndeclaredKeyOfAScriptEndsTheWait) {
  TestClient client = StartBlocked("BZPOPMIN {b}2 0");
  ASSERT_EQ(writer_->Call("EVAL return(redis.call('zadd','{b}2',1,'x')) 1 b"), "1");
  EXPECT_EQ(client.Receive(), "[{b}2 x 1]");
}

TEST_F(BlockedClientsTest, MultiAndScriptsDoNotBlock) {
  EXPECT_EQ(writer_->CallPipeline({"MULTI", "BZPOPMIN b 0", "EXEC"}).back(), "[nil]");
  EXPECT_EQ(writer_->Call("EVAL return(redis.call('bzpopmin','b',0)) 1 b"), "nil");
}

TEST_F(BlockedClientsTest, TimeoutCountsFromTheStartAndKeepsThePipelineOrder) {
  TestClient first = Connect(primary_);
  const MonotonicTime start_time = machine_.Now();
  for (const char* command : {"SET c 1", "BZPOPMIN b 1.5", "GET c"}) first.Send(command);
  ASSERT_EQ(first.Receive(), "OK");
  TestClient second = StartBlocked("BZPOPMIN b 0");
  simulation_.RunFor(1s);
  writer_->CallPipeline({"SET b text", "DEL b", "SET c 2"});
  EXPECT_THAT(ReceiveReplies(first, 2), ElementsAre("nil", "2"));
  EXPECT_GE(machine_.Now() - start_time, 1500ms);
  EXPECT_LT(machine_.Now() - start_time, 1600ms);
  ASSERT_EQ(writer_->Call("ZADD b 1 x"), "1");
  EXPECT_EQ(second.Receive(), "[b x 1]");
}

TEST_F(BlockedClientsTest, ClientThatHasGoneConsumesNothing) {
  std::optional<TestClient> closed = StartBlocked("BZPOPMIN b 0");
  TestClient killed = StartBlocked("BZPOPMIN b 0");
  const uint64_t killed_id = GetNewestId();
  TestClient remaining = StartBlocked("BZPOPMIN b 0");
  closed.reset();
  simulation_.RunFor(5ms);
  EXPECT_THAT(
      writer_->CallPipeline({fmt::format("CLIENT KILL ID {}", killed_id), "ZADD b 1 x 2 y"}),
      ElementsAre("1", "2"));
  EXPECT_EQ(remaining.Receive(), "[b x 1]");
  EXPECT_EQ(writer_->Call("ZRANGE b 0 -1"), "[y]");
}

TEST_F(BlockedClientsTest, ClientThatClosesBehindMuchInputConsumesNothing) {
  std::optional<TestClient> client = StartBlocked("BLPOP b 0");
  SendWrites(*client, 8 * kMiB);
  simulation_.RunFor(1s);
  // A real client's kernel would keep the rest, and its FIN behind it.
  ASSERT_EQ(client->socket().queued_output_bytes(), 0);
  client.reset();
  simulation_.RunFor(20ms);
  ASSERT_EQ(writer_->Call("RPUSH b job"), "1");
  EXPECT_EQ(writer_->Call("LRANGE b 0 -1"), "[job]");
}

TEST_F(BlockedClientsTest, InputBehindAWaiterIsChargedUntilItRuns) {
  const MemoryQuota& quota = port_->context.counters.client_memory;
  TestClient client = StartBlocked("BLPOP b 0");
  SendWrites(client, 2 * kMiB);
  simulation_.RunFor(1s);
  EXPECT_GE(quota.used_bytes(), 2 * kMiB);
  ASSERT_EQ(writer_->Call("RPUSH b job"), "1");
  EXPECT_EQ(client.Receive(), "[b job]");
  EXPECT_THAT(ReceiveReplies(client, 2 * kMiB / kValueBytes), testing::Each("OK"));
  simulation_.RunFor(100ms);
  EXPECT_LT(quota.used_bytes(), kValueBytes);
}

TEST_F(BlockedClientsTest, SlowPopInALongPipelineBuffersNothing) {
  ASSERT_EQ(writer_->Call("RPUSH b job"), "1");
  auto holder = LockKey("b");
  TestClient client = Connect(primary_);
  client.Send("BLPOP b 0");
  SendWrites(client, 2 * kMaxLookaheadBytes);
  simulation_.RunFor(200ms);
  EXPECT_LT(port_->context.counters.client_memory.used_bytes(), kMiB);
  holder.reset();
  EXPECT_EQ(client.Receive(), "[b job]");
}

TEST_F(BlockedClientsTest, TooMuchInputEndsOnlyTheWaitOfAWrite) {
  for (const auto& [command, reply] :
       {std::pair{"BLPOP b 5", "ERR the input behind a blocking command exceeds the limit"},
        {"XREAD BLOCK 5000 STREAMS b $", "nil"}}) {
    TestClient client = StartBlocked(command);
    for (size_t size = 0; size < 2 * kMaxLookaheadBytes; size += kValueBytes) {
      client.Send("CLIENT GETNAME " + std::string(kValueBytes, 'x'));
    }
    EXPECT_THAT(client.Receive(), StartsWith(reply));
    EXPECT_THAT(client.Receive(), StartsWith("ERR wrong number of arguments"));
  }
}

TEST_F(BlockedClientsTest, TimeoutOnALaggingReplicaMissesNoAcknowledgedEntry) {
  TestClient reader = Connect(GetReplica());
  ASSERT_EQ(reader.Call("READONLY"), "OK");
  Store& store = *GetNewestSession(GetReplica()).port.FindStore();
  reader.Send("XREAD BLOCK 60 STREAMS b $");
  simulation_.RunFor(20ms);
  store.DeferApply();
  ASSERT_EQ(writer_->Call("XADD b 1-0 field value"), "1-0");
  EXPECT_EQ(reader.Receive(), "[[b [[1-0 [field value]]]]]");
}

TEST_F(BlockedClientsTest, ClientThatLeavesDuringItsAttemptConsumesNothing) {
  std::optional<TestClient> client = StartBlocked("BZPOPMIN b 0");
  Store& store = *port_->FindStore();
  const Key key = PrepareKey(store, ComputeSlot("b"), "b");
  // The write is read first, and the lock is taken before the woken client runs.
  std::optional<Transaction> holder;
  writer_->Send("ZADD b 1 x");
  Notifier written(*node_machines_[primary_.host]);
  const auto lock_key = [&]() -> Task<Status> {
    KeyWatch watch(store);
    watch.SetNotifier(written);
    CO_RETURN_IF_ERROR(watch.Add(ComputeSlot("b"), key));
    // A newer watch is notified later.
    CO_RETURN_IF_ERROR(GetNewestSession(primary_).blocked->WatchKeys());
    co_await written.Wait();
    co_return co_await holder.emplace(store, ComputeSlot("b"), std::span(&key, 1)).Begin();
  };
  ASSERT_TRUE(simulation_.RunTask(*node_machines_[primary_.host], lock_key()));
  ASSERT_EQ(writer_->Receive(), "1");
  ASSERT_EQ(port_->blocked_connection_count, 1);
  client.reset();
  simulation_.RunFor(20ms);
  holder.reset();
  EXPECT_EQ(writer_->Call("ZRANGE b 0 -1"), "[x]");
}

TEST_F(BlockedClientsTest, ClientCommandsSeeAndEndTheWait) {
  for (const auto& [command, timeout_reply] :
       {std::pair{"BZPOPMIN b 0", "nil"}, {"WAIT 3 0", "2"}}) {
    for (const std::string reason : {"TIMEOUT", "ERROR"}) {
      TestClient client = StartBlocked(command);
      const uint64_t id = GetNewestId();
      EXPECT_THAT(writer_->Call("CLIENT LIST FLAGS b"), StartsWith(fmt::format("id={} ", id)));
      EXPECT_THAT(writer_->Call("INFO clients"), HasSubstr("blocked_clients:1\r\n"));
      const std::string unblock = fmt::format("CLIENT UNBLOCK {} {}", id, reason);
      EXPECT_THAT(writer_->CallPipeline({unblock, unblock}), ElementsAre("1", "0"));
      EXPECT_EQ(client.Receive(), reason == "ERROR" ? kUnblockedError : timeout_reply);
      EXPECT_EQ(writer_->Call("CLIENT LIST FLAGS b"), "");
    }
  }
}

TEST_F(BlockedClientsTest, WaitingClientGetsPushesAndDelaysNoDrain) {
  TestClient client = StartBlocked("BZPOPMIN b 0");
  client.Send("PING");
  ClientSession& session = GetNewestSession(primary_);
  session.replies.AddPush("+push\r\n");
  EXPECT_EQ(client.Receive(), "push");
  EXPECT_FALSE(session.HasUnfinishedRequest());
  ASSERT_EQ(writer_->Call("ZADD b 1 x"), "1");
  EXPECT_THAT(ReceiveReplies(client, 2), ElementsAre("[b x 1]", "PONG"));
}

TEST_F(BlockedClientsTest, EarlierRefusalIsNotHeldByTheWait) {
  TestClient client = Connect(primary_);
  for (const char* command : {"SET a 1", "SET a 2", "BZPOPMIN b 0"}) client.Send(command);
  EXPECT_THAT(ReceiveReplies(client, 2), testing::Each(StartsWith("MOVED")));
}

TEST_F(BlockedClientsTest, TooManyKeysAreRefused) {
  std::string command = "BZPOPMIN";
  for (int index = 0; index <= 4096; ++index) command += fmt::format(" {{b}}{}", index);
  EXPECT_EQ(writer_->Call(command + " 0"),
            "ERR a command can wait for at most 4096 keys, not 4097");
  EXPECT_EQ(port_->blocked_connection_count, 0);
}

TEST_F(BlockedClientsTest, HandoverRedirectsEveryWaiter) {
  std::deque<TestClient> clients;
  for (int index = 0; index < 3; ++index) clients.push_back(StartBlocked("BZPOPMIN b 0"));
  const Endpoint target = GetReplica();
  MovePrimary(target);
  for (TestClient& client : clients) EXPECT_EQ(client.Receive(), "MOVED 3300 " + target.ToString());
}

TEST_F(BlockedClientsTest, MigrationRedirectsOnlyTheWaitersOfItsSlots) {
  TestClient moved = StartBlocked("BZPOPMIN b 0");
  TestClient staying = StartBlocked("BZPOPMIN c 0");
  Connect({"n1", 7000}).Call("PINKV MIGRATE 3300 1");
  EXPECT_EQ(moved.Receive(), "MOVED 3300 " + GetPrimary(1).ToString());
  ASSERT_EQ(writer_->Call("ZADD c 1 x"), "1");
  EXPECT_EQ(staying.Receive(), "[c x 1]");
}

TEST_F(BlockedClientsTest, ReplicaWithABacklogServesNoChannelOfADepartedSlot) {
  std::map<std::string, std::pair<TestClient, Store*>> replicas;  // By node.
  for (const Member& member : GetShard(0).members) {
    const Endpoint endpoint = member.GetClientEndpoint();
    if (endpoint == primary_) continue;
    TestClient client = Connect(endpoint);
    ASSERT_EQ(client.Call("SSUBSCRIBE b"), "[ssubscribe b 1]");
    Store* store = GetNewestSession(endpoint).port.FindStore();
    store->DeferApply();
    replicas.try_emplace(member.node, std::move(client), store);
  }
  Connect({"n1", 7000}).Call("PINKV MIGRATE 3300 1");
  simulation_.RunFor(5s);
  ASSERT_THAT(writer_->Call("GET b"), StartsWith("MOVED"));
  // Either replica may export the files, which ends its deferral.
  ClusterView view;
  view.ApplyChanges(etcd_.List(std::string(kKeyPrefix<OperationRecord>)).entries);
  for (const auto& [id, operation] : view.operations) {
    if (operation.record.type == OperationType::kMigration)
      replicas.erase(operation.record.source_node);
  }
  ASSERT_EQ(replicas.size(), 1);
  TestClient& subscriber = replicas.begin()->second.first;
  const Store& store = *replicas.begin()->second.second;
  ASSERT_EQ(store.GetSlotAccess(ComputeSlot("b")), SlotAccess::kOwned);
  EXPECT_EQ(subscriber.Receive(), "[sunsubscribe b 0]");
  EXPECT_THAT(subscriber.CallPipeline({"SSUBSCRIBE b", "SPUBLISH b text"}),
              testing::Each(StartsWith("MOVED")));
}

TEST_F(BlockedClientsTest, DeposedPrimaryNeitherPopsNorConfirmsATimeout) {
  TestClient unlimited = StartBlocked("BZPOPMIN b 0");
  TestClient limited = StartBlocked("BZPOPMIN c 0.2");
  IsolateNode(primary_.host);
  writer_->Send("ZADD b 1 uncommitted");
  simulation_.RunFor(5s);
  ASSERT_NE(GetPrimary(), primary_);
  TestClient successor = Connect(GetPrimary());
  ASSERT_EQ(successor.Call("ZADD b 1 x"), "1");
  simulation_.network().HealLinks();
  EXPECT_THAT(unlimited.Receive(), testing::AnyOf(StartsWith("MOVED"), kClosed));
  EXPECT_THAT(limited.Receive(), StartsWith("MOVED"));
  EXPECT_EQ(successor.Call("ZRANGE b 0 -1"), "[x]");
}

}  // namespace
}  // namespace pinkv
