// What a shard refuses and drops when it is offered more than it can serve or hold.
#include "unit/node/client_fixture.h"

namespace pinkv {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;

const std::string& GetRefusalText() { return GetOverloadRefusal().message; }

// A client that never blocks the test.
class PollingClient final : private InputListener {
 public:
  struct Answer {
    std::string command;
    std::string reply;
    Duration latency;
  };

  PollingClient(TestClient client, Executor& executor)
      : client_(std::move(client)), executor_(executor) {}

  bool is_idle() const { return requests_.empty(); }
  void Send(const std::string& command) {
    client_.Send(command);
    requests_.emplace_back(command, executor_.Now());
  }
  std::optional<Answer> TakeAnswer() {
    if (is_idle()) return std::nullopt;
    Socket& socket = client_.socket();
    socket.TryReceive(*this);
    const std::optional<ReplyView> reply = parser_.Parse(socket.input()).value();
    if (!reply) return std::nullopt;
    Answer answer{requests_.front().first, FormatReply(*reply),
                  executor_.Now() - requests_.front().second};
    socket.Consume(parser_.encoded_size());
    requests_.pop_front();
    return answer;
  }

 private:
  void HandleReadableSocket() override {}

  TestClient client_;
  Executor& executor_;
  ReplyParser parser_;
  std::deque<std::pair<std::string, MonotonicTime>> requests_;
};

class OverloadTest : public ClientTest {
 protected:
  static constexpr int kDiskIops = 200;

  struct Counts {
    int read_count = 0;  // Answered within a second.
    int late_count = 0;
    int refusal_count = 0;
    int retryable_count = 0;
  };

  // Most of `keys_` are then read from a disk.
  void WriteColdValues() {
    for (int index = 0; keys_.size() < 20'000; ++index) {
      const std::string key = fmt::format("k{}", index);
      if (ComputeSlot(key).value < kSlotCount / 2) keys_.push_back(key);
    }
    TestClient client = Connect(GetPrimary());
    for (const std::string& key : keys_) client.Send("SET " + key + " " + std::string(4000, 'v'));
    ASSERT_THAT(ReceiveReplies(client, keys_.size()), Each("OK"));
    simulation_.RunFor(20s);
    for (const auto& [host, machine] : node_machines_) {
      machine->disk().options().reads_per_second = kDiskIops;
    }
  }

  void ConnectClients(size_t count) {
    while (clients_.size() < count) clients_.emplace_back(Connect(GetPrimary()), machine_);
  }

  std::string DrawRead() { return "GET " + keys_[random_.DrawBelow(keys_.size())]; }

  // Every 10 ms, `pipeline_count` clients send `depth` requests. One in 200 is an increment.
  Counts RunLoad(Duration duration, int pipeline_count, int depth, bool is_multiplexing) {
    Counts counts;
    Counts earlier_counts;  // Of the requests that were sent before this call.
    for (Duration elapsed = 0s; elapsed < duration; elapsed += 10ms) {
      for (int count = 0; count < pipeline_count; ++count) {
        PollingClient& client = clients_[next_client_index_++ % clients_.size()];
        if (!is_multiplexing && !client.is_idle()) continue;
        for (int index = 0; index < depth; ++index) {
          client.Send(random_.DrawBelow(200) == 0 ? "INCR c" : DrawRead());
        }
      }
      simulation_.RunFor(10ms);
      for (PollingClient& client : clients_) {
        while (const auto answer = client.TakeAnswer()) {
          CountAnswer(*answer, answer->latency > elapsed + 10ms ? earlier_counts : counts);
        }
      }
    }
    return counts;
  }

  void CountAnswer(const PollingClient::Answer& answer, Counts& counts) {
    counts.late_count += answer.latency > 1s;
    if (answer.reply == GetRefusalText() || answer.reply == GetLastingOverloadRefusal().message) {
      ++counts.refusal_count;
      counts.retryable_count += answer.reply == GetRefusalText();
    } else if (answer.command == "INCR c") {
      ++increment_count_;
    } else {
      EXPECT_EQ(answer.reply.size(), 4000) << answer.reply;
      counts.read_count += answer.latency <= 1s;
    }
  }

  // The load is about three times what the three disks and the cache serve. At first only the
  // primary's disk is read, whose queue then takes seconds to drain.
  void ExpectLevelGoodput(size_t client_count, int depth, bool is_multiplexing) {
    WriteColdValues();
    ConnectClients(client_count);
    EXPECT_GT(RunLoad(5s, 24 / depth, depth, is_multiplexing).retryable_count, 0);
    const Counts surge = RunLoad(3s, 24 / depth, depth, is_multiplexing);
    EXPECT_GT(surge.read_count, 3 * kDiskIops);
    if (is_multiplexing) {
      // Its cache hits are answered too, so about half of its 7,200 requests are.
      EXPECT_GT(surge.read_count, 3000);
      EXPECT_GT(surge.refusal_count, 3 * 3 * kDiskIops);
      EXPECT_GT(surge.read_count + surge.refusal_count, 6500);
    } else {
      EXPECT_GT(surge.refusal_count, surge.read_count);
    }
    // The wait is predicted for all disks together, and a pipeline waits for the slowest.
    EXPECT_LE(surge.late_count, depth > 1 ? surge.read_count / 5 : 0);
    EXPECT_EQ(surge.retryable_count, 0);
    RunLoad(2s, 1, 1, is_multiplexing);
    const Counts normal = RunLoad(1s, 1, 1, is_multiplexing);
    EXPECT_EQ(normal.refusal_count + normal.late_count, 0);
    RunLoad(1s, 0, 0, is_multiplexing);
    EXPECT_EQ(Connect(GetPrimary()).Call("INCRBY c 0"), std::to_string(increment_count_));
  }

  // Until ReleaseKey, for at most the time limit of a script.
  void HoldKey() {
    holder_.emplace(Connect(GetPrimary())).Send("EVAL_RO repeat\tuntil\tfalse 1 b");
    simulation_.RunFor(10ms);
  }

  void ReleaseKey() {
    EXPECT_EQ(Connect(GetPrimary()).Call("SCRIPT KILL"), "OK");
    simulation_.RunFor(10ms);
  }

  // Holds "b", and queues so many increments that further requests on it are refused.
  void OverloadKey() {
    for (int count = 0; count < 300; ++count) waiters_.push_back(Connect(GetPrimary()));
    HoldKey();
    for (TestClient& waiter : waiters_) waiter.Send("INCR b");
    simulation_.RunFor(300ms);
  }

  SeededRandom random_{1};
  std::vector<std::string> keys_;
  std::deque<PollingClient> clients_;
  size_t next_client_index_ = 0;
  int increment_count_ = 0;
  std::optional<TestClient> holder_;
  std::deque<TestClient> waiters_;
};

TEST_F(OverloadTest, SerialClientsKeepTheirGoodput) { ExpectLevelGoodput(2400, 1, false); }
TEST_F(OverloadTest, PipeliningClientsKeepTheirGoodput) { ExpectLevelGoodput(1000, 4, false); }
TEST_F(OverloadTest, MultiplexingClientsKeepTheirGoodput) { ExpectLevelGoodput(8, 1, true); }

TEST_F(OverloadTest, OverloadedDiskRefusesOnlyTheRequestsThatWouldReadIt) {
  WriteColdValues();
  ConnectClients(2400);
  TestClient client = Connect(GetPrimary());
  RunLoad(2s, 24, 1, /*is_multiplexing=*/false);
  for (int round = 0; round < 5; ++round) {
    ASSERT_GT(RunLoad(400ms, 24, 1, /*is_multiplexing=*/false).refusal_count, 0);
    ASSERT_EQ(client.Call("SET b cached"), "OK");
    ASSERT_EQ(client.Call("GET b"), "cached");
  }
}

// Bug 486. A connection's input gets old while its batch waits for the disk.
TEST_F(OverloadTest, OverloadedDiskAnswersTheCachedKeysOfMultiplexers) {
  WriteColdValues();
  ConnectClients(8);
  ASSERT_EQ(Connect(GetPrimary()).Call("SET b cached"), "OK");
  int cached_count = 0;
  int cold_count = 0;
  int refusal_count = 0;
  // In each second, 6,400 requests are for the cached key, and 1,600 for the others.
  for (Duration elapsed = 0s; elapsed < 7s; elapsed += 1ms) {
    for (PollingClient& client : clients_) {
      client.Send(random_.DrawBelow(5) == 0 ? DrawRead() : "GET b");
      while (const auto answer = client.TakeAnswer()) {
        if (elapsed < 5s || answer->latency > 1s) continue;
        cached_count += answer->reply == "cached";
        cold_count += answer->reply.size() == 4000;
        refusal_count += answer->reply.starts_with("TRYAGAIN");
      }
    }
    simulation_.RunFor(1ms);
  }
  EXPECT_GT(cached_count, 2 * 6400 * 9 / 10);
  EXPECT_GT(cold_count, 2 * kDiskIops);
  EXPECT_GT(refusal_count, 500);
}

// Their first requests wait for a key, so that the port has started as many as it may.
TEST_F(OverloadTest, PausedConnectionsKeepTheOrderOfTheirRequests) {
  constexpr int kRequestCount = 40;
  ConnectClients(250);
  TestClient late_client = Connect(GetPrimary());
  ASSERT_EQ(late_client.Call("PING"), "PONG");
  const RequestScheduler& scheduler = GetNewestSession(GetPrimary()).port.scheduler;
  HoldKey();
  for (size_t index = 0; index < clients_.size(); ++index) {
    clients_[index].Send("DEL b");
    for (int count = 0; count < kRequestCount; ++count) {
      clients_[index].Send(fmt::format("INCR {{c}}{}", index));
    }
    simulation_.RunFor(100us);
  }
  EXPECT_GT(scheduler.CountPausedPipelines(), 100);
  // The requests that wait for the key delay the others only briefly.
  const MonotonicTime start_time = machine_.Now();
  EXPECT_EQ(late_client.Call("INCR c"), "1");
  EXPECT_LT(machine_.Now() - start_time, kMaxInputDelay);
  ReleaseKey();
  simulation_.RunFor(2s);
  for (PollingClient& client : clients_) {
    ASSERT_EQ(client.TakeAnswer().value().reply, "0");
    for (int count = 1; count <= kRequestCount; ++count) {
      ASSERT_EQ(client.TakeAnswer().value().reply, std::to_string(count));
    }
  }
  EXPECT_FALSE(scheduler.IsCongested());
}

// On a congested port its next input is always there already, so it never seems to pause.
TEST_F(OverloadTest, CongestedPortReleasesTheHeldRepliesOfAMultiplexer) {
  constexpr size_t kHeldKeyCount = 16;
  constexpr size_t kStepsPerScript = 800;
  ConnectClients(1400);
  TestClient connection = Connect(GetPrimary());
  ASSERT_EQ(connection.Call("PING"), "PONG");
  ClientSession& session = GetNewestSession(GetPrimary());
  PollingClient multiplexer(std::move(connection), machine_);
  session.RecordRefusal(ComputeSlot("b"), Refusal::ForCause("a test"), /*starts_draining=*/true);
  int congested_step_count = 0;
  int answer_count = 0;
  for (size_t step = 0; step < clients_.size(); ++step) {
    const auto get_key = [&](size_t index) {
      return fmt::format(" {{b}}{}:{}", step / kStepsPerScript, index % kHeldKeyCount);
    };
    if (step % kStepsPerScript == 0) {
      std::string script = fmt::format("EVAL_RO repeat\tuntil\tfalse {}", kHeldKeyCount);
      for (size_t index = 0; index < kHeldKeyCount; ++index) script += get_key(index);
      waiters_.emplace_back(Connect(GetPrimary())).Send(script);
      simulation_.RunFor(5ms);
    }
    for (int count = 0; count < 32; ++count) clients_[step].Send("DEL" + get_key(step));
    multiplexer.Send("PING");
    simulation_.RunFor(1ms);
    congested_step_count += session.port.scheduler.IsCongested();
    while (multiplexer.TakeAnswer()) ++answer_count;
  }
  EXPECT_GT(congested_step_count, 1000);
  EXPECT_GT(answer_count, 900);
}

// Bug 173. Each of these reads has been admitted before the first one adds its reply.
TEST_F(OverloadTest, RunningReadsAreRefusedOnceSmallBuffersAreFull) {
  simulation_.network().options().socket_buffer_bytes = 16 * kKiB;
  TestClient writer = Connect(GetPrimary());
  ASSERT_EQ(writer.Call("SET b " + std::string(60'000, 'v')), "OK");
  const MemoryQuota& quota =
      GetNewestSession(GetPrimary()).port.context.counters.small_buffer_memory;
  ConnectClients(1000);
  writer.Send("EVAL repeat\tuntil\tfalse 1 b");
  simulation_.RunFor(10ms);
  for (PollingClient& client : clients_) client.Send("GET b");
  simulation_.RunFor(100ms);
  TestClient administrator = Connect(GetPrimary());
  administrator.Send("SCRIPT KILL");
  uint64_t peak_bytes = 0;
  for (int step = 0; step < 100; ++step) {
    simulation_.RunFor(1ms);
    peak_bytes = std::max(peak_bytes, quota.used_bytes());
  }
  EXPECT_GT(peak_bytes, kMiB);
  EXPECT_LT(peak_bytes, quota.limit_bytes() * 3 / 2);
}

TEST_F(OverloadTest, LongPipelinesAreNotRefused) {
  WriteColdValues();
  ConnectClients(6);
  for (PollingClient& client : clients_) {
    for (int index = 0; index < 500; ++index) client.Send(DrawRead());
  }
  const Counts counts = RunLoad(20s, 0, 0, /*is_multiplexing=*/false);
  EXPECT_EQ(counts.refusal_count, 0);
  EXPECT_GT(counts.late_count, 1000);
  EXPECT_EQ(counts.read_count + counts.late_count, 3000);
}

TEST_F(OverloadTest, LongQueueOnAKeyRefusesOnlyItsNewRequests) {
  OverloadKey();
  TestClient client = Connect(GetPrimary());
  EXPECT_THAT(client.CallPipeline({"INCR b", "INCR c", "SET {b}1 x", "DBSIZE", "PING"}),
              ElementsAre(GetRefusalText(), "1", GetRefusalText(), GetRefusalText(), "PONG"));
  EXPECT_THAT(client.CallPipeline({"INCR b", "MULTI", "SET {b}1 x", "EXEC"}),
              ElementsAre(GetRefusalText(), "OK", GetRefusalText(), HasSubstr("EXECABORT")));
  // An immediate retry is a new pipeline.
  EXPECT_EQ(client.Call("EXISTS {b}1"), "0");
  ReleaseKey();
  EXPECT_EQ(client.Call("GET b"), "300");
}

TEST_F(OverloadTest, RefusalCoversThePipelineOfASenderThatStalls) {
  OverloadKey();
  TestClient client = Connect(GetPrimary());
  client.Send("APPEND b 1");
  simulation_.RunFor(10ms);
  ReleaseKey();
  for (const char* command : {"INCR c", "INCR c", "APPEND b 2"}) {
    simulation_.RunFor(120ms);
    client.Send(command);
  }
  EXPECT_THAT(ReceiveReplies(client, 4), ElementsAre(GetRefusalText(), "1", "2", GetRefusalText()));
  EXPECT_EQ(client.Call("GET b"), "300");
}

TEST_F(OverloadTest, ImmediateRetryExecutesAfterAPipelineThatArrivedInParts) {
  OverloadKey();
  TestClient client = Connect(GetPrimary());
  client.Send("INCR b");
  simulation_.RunFor(10ms);
  ReleaseKey();
  client.Send("INCR c");
  EXPECT_THAT(ReceiveReplies(client, 2), ElementsAre(GetRefusalText(), "1"));
  EXPECT_EQ(client.Call("INCR b"), "301");
}

TEST_F(OverloadTest, RefusalDoesNotHoldTheRepliesOfAMultiplexer) {
  OverloadKey();
  ConnectClients(1);
  PollingClient& client = clients_.front();
  std::string last_reply;
  for (int step = 0; step < 400; ++step) {
    if (step == 10) ReleaseKey();
    client.Send(step % 2 == 0 ? "GET b" : "INCR c");
    simulation_.RunFor(5ms);
    while (const auto answer = client.TakeAnswer()) {
      EXPECT_LT(answer->latency, 50ms) << step;
      if (answer->command == "GET b") last_reply = answer->reply;
      if (step < 10 || answer->command != "GET b") {
        EXPECT_EQ(answer->reply == GetRefusalText(), answer->command == "GET b") << step;
      }
    }
  }
  EXPECT_EQ(last_reply, "300");
}

// After 900 ms, its last reply is held until its next request. That must not stop its input.
TEST_F(OverloadTest, RefusedMultiplexerIsNotStalledByItsHeldReply) {
  for (const auto& [host, machine] : node_machines_) {
    if (host != GetPrimary().host) simulation_.network().SetLinkDelay(host, GetPrimary().host, 3ms);
  }
  ConnectClients(1);
  PollingClient& client = clients_.front();
  for (const auto& [depth, value_bytes] : {std::pair(64, 100), {64, 100'000}, {8, 100'000}}) {
    ASSERT_EQ(Connect(GetPrimary()).Call("SET c " + std::string(value_bytes, 'v')), "OK");
    OverloadKey();
    int request_count = 0;
    int pending_count = 0;
    int refusal_count = 0;
    Duration max_latency{};
    for (Duration elapsed = 0s; elapsed < 2500ms; elapsed += 1ms) {
      for (int count = 0; count < 8 && pending_count < depth; ++count, ++pending_count) {
        ++request_count;
        client.Send(request_count % 50 == 0 ? "GET b" : request_count % 2 ? "GET c" : "INCR {c}1");
      }
      simulation_.RunFor(1ms);
      while (const auto answer = client.TakeAnswer()) {
        --pending_count;
        if (elapsed < 1500ms) continue;
        refusal_count += answer->reply.starts_with("TRYAGAIN");
        max_latency = std::max(max_latency, answer->latency);
      }
    }
    EXPECT_GT(refusal_count, 0);
    EXPECT_LT(max_latency, 50ms) << "depth=" << depth << " value_bytes=" << value_bytes;
    ReleaseKey();
    simulation_.RunFor(1s);
    while (client.TakeAnswer()) {
    }
  }
}

TEST_F(OverloadTest, WritesThatWaitForALockAreDroppedWithTheirConnection) {
  HoldKey();
  TestClient remaining_client = Connect(GetPrimary());
  remaining_client.Send("INCR b");
  {
    TestClient client = Connect(GetPrimary());
    for (const char* command : {"INCR b", "INCR c"}) client.Send(command);
    simulation_.RunFor(10ms);
  }
  simulation_.RunFor(1200ms);
  ReleaseKey();
  EXPECT_EQ(remaining_client.Receive(), "1");
  EXPECT_THAT(remaining_client.CallPipeline({"GET b", "GET c"}), ElementsAre("1", "nil"));
}

// Bug 210.
TEST_F(OverloadTest, ScriptThatStopsMemberWritesIsRolledBack) {
  TestClient script_client = Connect(GetPrimary());
  script_client.Send(
      "EVAL for\ti=1,15000\tdo\tredis.call('ZADD',KEYS[1],0,string.rep('m',4096)..i)\tend\t"
      "repeat\tuntil\tfalse 1 b");
  TestClient client = Connect(GetPrimary());
  const MonotonicTime end_time = machine_.Now() + 4s;
  for (int round = 0; machine_.Now() < end_time; ++round) {
    std::string command = "ZADD c";
    for (int index = 0; index < 2000; ++index) command += fmt::format(" 0 {}:{}", round, index);
    const MonotonicTime start_time = machine_.Now();
    ASSERT_EQ(client.Call(command), "2000");
    ASSERT_LT(machine_.Now() - start_time, 1500ms);
    simulation_.RunFor(20ms);
  }
  EXPECT_THAT(script_client.Receive(), HasSubstr("stopped the shard's other writes"));
  EXPECT_EQ(client.Call("EXISTS b"), "0");
}

TEST_F(OverloadTest, ConnectionsBeyondTheMemoryAreRefusedExceptAnAdministrator) {
  ConnectClients(3000);
  EXPECT_EQ(Connect(GetPrimary()).Call("PING"), "ERR max number of clients reached");
  EXPECT_THAT(Connect(GetPrimary()).Call("PINKV STATUS"), HasSubstr(R"("shards")"));
  clients_.clear();
  simulation_.RunFor(2s);
  EXPECT_EQ(Connect(GetPrimary()).Call("PING"), "PONG");
}

TEST_F(OverloadTest, ClientsThatDoNotReadAreDroppedOnceSmallBuffersAreFull) {
  simulation_.network().options().socket_buffer_bytes = 16 * kKiB;
  TestClient reader = Connect(GetPrimary());
  ASSERT_EQ(reader.Call("SET b " + std::string(60'000, 'v')), "OK");
  const MemoryQuota& quota =
      GetNewestSession(GetPrimary()).port.context.counters.small_buffer_memory;
  ConnectClients(1000);
  for (PollingClient& client : clients_) {
    client.Send("GET b");
    simulation_.RunFor(1ms);
    ASSERT_LT(quota.used_bytes(), quota.limit_bytes() * 3 / 2);
  }
  simulation_.RunFor(1s);
  EXPECT_THAT(reader.Call("INFO stats"), testing::ContainsRegex("evicted_clients:[1-9]"));
  EXPECT_EQ(reader.Call("GET b").size(), 60'000);
}

}  // namespace
}  // namespace pinkv
