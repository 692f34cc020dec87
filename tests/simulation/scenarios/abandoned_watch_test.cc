// A client sends its block on another connection than its WATCH, as cluster clients do after a
// reconnect, a failover or a migration.
#include <gmock/gmock.h>

#include <functional>
#include <map>
#include <utility>

#include "simulation/scenarios/scenario.h"
#include "storage/store/watch_logger.h"
#include "unit/node/client_fixture.h"

namespace pinkv {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

class WatchScenario : public Scenario {
 public:
  explicit WatchScenario(std::string_view name, ClusterOptions options = {})
      : Scenario(name, std::move(options)) {}

  SimulatedNode& GetPrimary() { return GetPrimaryNode(GetOwner()); }
  Store& GetStore() { return GetPrimary().FindCopy(GetOwner())->store; }
  TestClient Connect(SimulatedMachine* machine = nullptr) {
    const ShardRecord& shard = GetShard(GetOwner());
    return {simulation(), machine != nullptr ? *machine : client_machine(),
            shard.FindMember(shard.primary)->GetClientEndpoint()};
  }
  TestClient Watch(const std::string& keys) {
    TestClient client = Connect();
    EXPECT_EQ(client.Call("WATCH " + keys), "OK");
    return client;
  }
  void WatchAndDisconnect(const std::string& keys) {
    Watch(keys);
    RunFor(10ms);
  }
  void Modify(const std::string& key) { EXPECT_EQ(Connect().Call("SET " + key + " newer"), "OK"); }
  // Of the shard that owns `key`.
  std::string FindKeyInAnotherSlot() {
    std::string name = "x";
    while (Connect().Call("GET " + name).starts_with("MOVED")) name += "x";
    return name;
  }
  // Returns the reply to EXEC, up to its first space.
  static std::string CallBlock(TestClient& client, const std::string& command) {
    const std::string reply = client.CallPipeline({"MULTI", command, "EXEC"}).back();
    return reply.substr(0, reply.find(' '));
  }
  std::string OverwriteInBlock(const std::string& key) {
    TestClient client = Connect();
    return CallBlock(client, "SET " + key + " outdated");
  }

  void FailOver() {
    const SimulatedNode& old_primary = GetPrimary();
    SubmitAdminCommand({"failover", std::to_string(GetOwner().value)});
    WaitUntilSettled();
    ASSERT_NE(&GetPrimary(), &old_primary);
  }
  void TakeCheckpoints() {
    const LogAddress end = GetStore().GetPendingEnd();
    for (SimulatedNode& node : nodes()) {
      if (const ServedCopy* copy = node.FindCopy(GetOwner())) {
        ASSERT_TRUE(simulation().RunTask(node.machine(), copy->store.WaitForCheckpoint(end)));
      }
    }
  }
  void LosePowerEverywhere() {
    for (SimulatedNode& node : nodes()) node.LosePower();
    for (SimulatedNode& node : nodes()) node.Start();
    WaitUntilSettled();
  }

  const std::string key = MakeKey("cart");
  const std::string other_key = MakeKey("other");
};

using Event = std::function<void(WatchScenario&)>;

// After each, the watching connection is not on the slot's primary.
std::map<std::string, Event> ListEvents() {
  return {
      {"reset",
       [](WatchScenario& scenario) {
         scenario.simulation().network().ResetConnections(scenario.client_machine().host(),
                                                          scenario.GetPrimary().name());
         scenario.RunFor(10ms);
       }},
      {"planned failover", [](WatchScenario& scenario) { scenario.FailOver(); }},
      {"crash",
       [](WatchScenario& scenario) {
         SimulatedNode& primary = scenario.GetPrimary();
         primary.Crash();
         scenario.WaitUntil("the role has moved",
                            [&] { return &scenario.GetPrimary() != &primary; });
       }},
      {"power loss", [](WatchScenario& scenario) { scenario.LosePowerEverywhere(); }},
      {"power loss after a checkpoint",
       [](WatchScenario& scenario) {
         scenario.TakeCheckpoints();
         scenario.LosePowerEverywhere();
       }},
      {"full sync",
       [](WatchScenario& scenario) {
         scenario.TakeCheckpoints();
         SimulatedNode& spare = scenario.FindSpareNode();
         scenario.SubmitAdminCommand({"replace-node", scenario.GetPrimary().name(), spare.name()});
         scenario.WaitUntilSettled();
         if (&scenario.GetPrimary() == &spare) return;
         scenario.SubmitAdminCommand(
             {"failover", std::to_string(scenario.GetOwner().value), spare.name()});
         scenario.WaitUntilSettled();
       }},
      {"migration after a checkpoint",
       [](WatchScenario& scenario) {
         scenario.TakeCheckpoints();
         scenario.RequestMigration();
         scenario.WaitUntilSettled();
       }},
  };
}

TEST(WatchScenario, BlockWithoutItsWatchRunsOnlyIfTheKeyIsUnmodified) {
  for (const auto& [name, event] : ListEvents()) {
    WatchScenario scenario("watch and " + name);
    const std::string early_key = scenario.MakeKey("early");
    const std::string board = scenario.MakeKey("board");
    scenario.CreateSortedSet(board, 1000);
    std::vector<TestClient> clients;
    for (const std::string& key : {early_key, scenario.key, scenario.other_key, board}) {
      clients.push_back(scenario.Watch(key));
    }
    scenario.Modify(early_key);
    event(scenario);
    scenario.Modify(scenario.key);
    ASSERT_EQ(scenario.Connect().Call("ZINCRBY " + board + " 1 7"), "8") << name;

    EXPECT_EQ(scenario.OverwriteInBlock(early_key), "EXECABORT") << name;
    EXPECT_EQ(scenario.OverwriteInBlock(scenario.key), "EXECABORT") << name;
    EXPECT_EQ(scenario.OverwriteInBlock(board), "EXECABORT") << name;
    EXPECT_EQ(scenario.OverwriteInBlock(scenario.other_key), "[OK]") << name;
    EXPECT_EQ(scenario.Connect().Call("GET " + scenario.key), "newer") << name;
  }
}

TEST(WatchScenario, WatchThatBeginsOrEndsDuringAMigrationReachesTheTarget) {
  WatchScenario scenario("watch in a migration's tail");
  TestClient ending_client = scenario.Watch(scenario.other_key);
  TestClient beginning_client = scenario.Connect();
  scenario.TakeCheckpoints();
  scenario.RequestMigration();
  scenario.RunUntilProbe("migration.catching_up", [&](SimulatedNode& /*node*/) {
    ending_client.Send("UNWATCH");
    beginning_client.Send("WATCH " + scenario.key);
  });
  ASSERT_EQ(ending_client.Receive(), "OK");
  ASSERT_EQ(beginning_client.Receive(), "OK");
  scenario.WaitUntilSettled();
  ASSERT_EQ(scenario.GetOwner(), scenario.target_shard());
  scenario.Modify(scenario.key);
  scenario.Modify(scenario.other_key);
  EXPECT_EQ(scenario.OverwriteInBlock(scenario.key), "EXECABORT");
  EXPECT_EQ(scenario.OverwriteInBlock(scenario.other_key), "[OK]");
}

TEST(WatchScenario, FormerPrimaryAnswersTheReadsOfAWatchingConnection) {
  for (const uint32_t format_level : {kVersion04FormatLevel, kFormatLevel}) {
    ClusterOptions options;
    options.node.format_level = format_level;
    WatchScenario scenario(fmt::format("read after a failover, level {}", format_level), options);
    const LogAddress initial_end = scenario.GetStore().GetPendingEnd();
    TestClient client = scenario.Watch(scenario.key);
    EXPECT_EQ(scenario.GetStore().GetPendingEnd() > initial_end, format_level == kFormatLevel);
    scenario.FailOver();
    scenario.Modify(scenario.key);
    EXPECT_EQ(client.Call("GET " + scenario.key), "newer");
    EXPECT_EQ(WatchScenario::CallBlock(client, "SET " + scenario.key + " outdated"), "nil");
    EXPECT_THAT(client.Call("GET " + scenario.key), StartsWith("MOVED"));
  }
}

TEST(WatchScenario, ReadOfAWatchingConnectionDoesNotOvertakeItsRedirectedWrite) {
  WatchScenario scenario("write and read after a failover");
  TestClient client = scenario.Watch(scenario.key);
  scenario.FailOver();
  EXPECT_THAT(client.Call("SET " + scenario.key + " 1"), StartsWith("MOVED"));
  EXPECT_THAT(client.Call("GET " + scenario.key), StartsWith("MOVED"));
}

TEST(WatchScenario, OnlyUnwatchedWritesOfTheSameHostAreAborted) {
  WatchScenario scenario("blocks beside an abandoned watch");
  scenario.WatchAndDisconnect(scenario.key);
  scenario.Modify(scenario.key);
  const std::string write = "SET " + scenario.key + " 1";
  TestClient other_host_client = scenario.Connect(&scenario.simulation().AddMachine("other"));
  EXPECT_EQ(WatchScenario::CallBlock(other_host_client, write), "[OK]");
  TestClient client = scenario.Watch(scenario.key);
  EXPECT_EQ(WatchScenario::CallBlock(client, write), "[OK]");
  EXPECT_EQ(WatchScenario::CallBlock(client, "GET " + scenario.key), "[1]");
  EXPECT_EQ(scenario.OverwriteInBlock(scenario.other_key), "[OK]");

  // The client has lost the first of two watches.
  ASSERT_EQ(client.Call("WATCH " + scenario.other_key), "OK");
  EXPECT_EQ(WatchScenario::CallBlock(client, write), "EXECABORT");
}

TEST(WatchScenario, UndeclaredKeyOfAScriptAbortsItsBlock) {
  WatchScenario scenario("undeclared key");
  const std::string board = scenario.MakeKey("board");
  scenario.CreateSortedSet(board, 1000);
  const std::string increment = "redis.call('ZINCRBY',ARGV[1],1,7)";
  const std::string script = fmt::format("EVAL redis.call('INCR',KEYS[1]){0}{0} 1 {1} {2}",
                                         increment, scenario.other_key, board);
  scenario.WatchAndDisconnect(board);
  TestClient client = scenario.Connect();
  // The first block modifies the watch, and that aborts only the second.
  EXPECT_EQ(WatchScenario::CallBlock(client, script), "[nil]");
  EXPECT_EQ(WatchScenario::CallBlock(client, script), "EXECABORT");
  EXPECT_THAT(client.CallPipeline({"GET " + scenario.other_key, "ZSCORE " + board + " 7"}),
              ElementsAre("1", "9"));
}

TEST(WatchScenario, ReadOnlyScriptDoesNotAbortItsBlock) {
  WatchScenario scenario("read-only script");
  scenario.WatchAndDisconnect(scenario.key);
  scenario.Modify(scenario.key);
  TestClient client = scenario.Connect();
  const std::string write = "SET " + scenario.other_key + " 1";
  const std::string keys = fmt::format(" 1 {} {}", scenario.other_key, scenario.key);
  const std::string declared_read =
      "EVAL_RO return(redis.call('EXISTS',KEYS[1])) 1 " + scenario.key;
  const std::string undeclared_read = "EVAL_RO return(redis.call('EXISTS',ARGV[1]))" + keys;
  EXPECT_EQ(client.CallPipeline({"MULTI", declared_read, write, undeclared_read, "EXEC"}).back(),
            "[1 OK 1]");
  // The read does not exempt the key from the check of a later script.
  const std::string undeclared_write = "EVAL redis.call('DEL',ARGV[1])" + keys;
  EXPECT_THAT(client.CallPipeline({"MULTI", undeclared_read, undeclared_write, "EXEC"}).back(),
              testing::StartsWith("EXECABORT"));
  EXPECT_EQ(client.Call("EXISTS " + scenario.key), "1");
}

TEST(WatchScenario, WatchThatIsOpenOrHasEndedAbortsNoOtherBlock) {
  WatchScenario scenario("ends of a watch");
  const std::string write = "SET " + scenario.key + " 1";
  const std::vector<std::string> endings[] = {
      {"UNWATCH"}, {"RESET"}, {"MULTI", "DISCARD"}, {"MULTI", write, "EXEC"}, {"MULTI", "EXEC"}};
  for (const std::vector<std::string>& ending : endings) {
    scenario.Watch(scenario.key).CallPipeline(ending);
    scenario.RunFor(10ms);
    scenario.Modify(scenario.key);
    ASSERT_EQ(scenario.OverwriteInBlock(scenario.key), "[OK]") << ending.back();
  }
  TestClient client = scenario.Watch(scenario.key);
  scenario.Modify(scenario.key);
  EXPECT_EQ(scenario.OverwriteInBlock(scenario.key), "[OK]");
  EXPECT_EQ(WatchScenario::CallBlock(client, write), "nil");
  ASSERT_EQ(client.Call("PING"), "PONG");
  scenario.FailOver();
  EXPECT_EQ(scenario.OverwriteInBlock(scenario.key), "[OK]");
}

// The primary cannot tell a silent connection from one that its client has given up.
TEST(WatchScenario, WatchOnASilentConnectionAbortsTheBlocksOfNewerConnections) {
  WatchScenario scenario("half-open connection");
  TestClient older_client = scenario.Connect();
  ASSERT_EQ(older_client.Call("PING"), "PONG");
  const TestClient client = scenario.Watch(scenario.key);
  scenario.RunFor(kMinHalfOpenWatchAge);
  scenario.Modify(scenario.key);
  EXPECT_EQ(scenario.OverwriteInBlock(scenario.key), "EXECABORT");
  EXPECT_EQ(WatchScenario::CallBlock(older_client, "SET " + scenario.key + " 1"), "[OK]");
  scenario.RunFor(kAbandonedWatchLifetime - 1s);
  EXPECT_EQ(scenario.OverwriteInBlock(scenario.key), "EXECABORT");
  scenario.RunFor(2s);
  EXPECT_EQ(scenario.OverwriteInBlock(scenario.key), "[OK]");
}

TEST(WatchScenario, WatchInSeveralSlotsIsModifiedByAKeyOfAnyOfThem) {
  for (const bool modifies_first_key : {true, false}) {
    WatchScenario scenario("watch in two slots");
    std::string keys[] = {scenario.key, ""};
    {
      TestClient client = scenario.Watch(keys[0]);
      do {
        keys[1] += "x";
      } while (client.Call("WATCH " + keys[1]) != "OK");
    }
    scenario.RunFor(10ms);
    ASSERT_NE(ComputeSlot(keys[0]), ComputeSlot(keys[1]));
    if (!modifies_first_key) std::swap(keys[0], keys[1]);
    scenario.Modify(keys[0]);
    EXPECT_EQ(scenario.OverwriteInBlock(keys[1]), "EXECABORT") << modifies_first_key;
  }
}

TEST(WatchScenario, WatchThatGrowsWhileItsFirstSlotIsPausedIncludesBothSlots) {
  WatchScenario scenario("watch in a paused slot");
  const std::string second_key = scenario.FindKeyInAnotherSlot();
  ASSERT_NE(ComputeSlot(scenario.key), ComputeSlot(second_key));
  {
    TestClient client = scenario.Watch(scenario.key);
    const SlotSet slots(ComputeSlot(scenario.key));
    scenario.GetStore().PauseSlots(slots);
    client.Send("WATCH " + second_key);
    scenario.RunFor(10ms);
    scenario.GetStore().ReleaseSlots(slots);
    ASSERT_EQ(client.Receive(), "OK");
  }
  scenario.RunFor(10ms);
  scenario.Modify(second_key);
  EXPECT_EQ(scenario.OverwriteInBlock(scenario.key), "EXECABORT");
}

TEST(WatchScenario, PipelineDoesNotOvertakeAWatchThatAPausedFirstSlotRefuses) {
  WatchScenario scenario("a pause that outlasts the routing timeout");
  const std::string second_key = scenario.FindKeyInAnotherSlot();
  TestClient client = scenario.Watch(scenario.key);
  scenario.GetStore().PauseSlots(SlotSet(ComputeSlot(scenario.key)));
  client.Send("WATCH " + second_key);
  client.Send("GET " + second_key);
  EXPECT_THAT(client.Receive(), StartsWith("TRYAGAIN"));
  EXPECT_THAT(client.Receive(), StartsWith("TRYAGAIN"));
}

// ioredis sends its unanswered commands again after a reconnect.
TEST(WatchScenario, BlockWhoseNullReplyWasLostIsAborted) {
  WatchScenario scenario("lost null reply");
  {
    TestClient client = scenario.Watch(scenario.key);
    scenario.Modify(scenario.key);
    client.socket().Send("MULTI\r\nSET " + scenario.key + " outdated\r\nEXEC\r\n");
    scenario.RunFor(100ms);
  }
  scenario.RunFor(10ms);
  EXPECT_EQ(scenario.OverwriteInBlock(scenario.key), "EXECABORT");
}

// A client with a connection for each request does so.
TEST(WatchScenario, OrderlyCloseAfterANullReplyEndsTheWatch) {
  WatchScenario scenario("close after a null reply");
  TestClient other_client = scenario.Connect();
  const std::string write = "SET " + scenario.key + " outdated";
  {
    TestClient client = scenario.Watch(scenario.key);
    scenario.Modify(scenario.key);
    ASSERT_EQ(WatchScenario::CallBlock(client, write), "nil");
    scenario.GetPrimary().disk().Stall(100ms);  // It delays the record that ends the watch.
  }
  scenario.RunFor(10ms);
  EXPECT_EQ(WatchScenario::CallBlock(other_client, write), "[OK]");
  scenario.FailOver();
  EXPECT_EQ(scenario.OverwriteInBlock(scenario.key), "[OK]");
}

TEST(WatchScenario, WatchAbortsOnlyItsOwnBlockOnceThatIsKnown) {
  WatchScenario scenario("blocks after a null reply");
  const std::string script = "redis.call('SET',KEYS[1],ARGV[1])";
  const std::string operands = " 1 " + scenario.key + " outdated";
  const auto check_blocks = [&] {
    EXPECT_EQ(scenario.OverwriteInBlock(scenario.key), "[OK]");
    TestClient client = scenario.Connect();
    EXPECT_EQ(WatchScenario::CallBlock(client, "EVAL " + script + operands), "EXECABORT");
  };
  TestClient idle_client = scenario.Watch(scenario.key);
  const std::string sha = idle_client.Call("SCRIPT LOAD " + script);
  scenario.Modify(scenario.key);
  ASSERT_EQ(WatchScenario::CallBlock(idle_client, "EVALSHA " + sha + operands), "nil");
  scenario.RunFor(2 * kMinHalfOpenWatchAge);
  check_blocks();
  scenario.simulation().network().ResetConnections(scenario.client_machine().host(),
                                                   scenario.GetPrimary().name());
  scenario.RunFor(10ms);
  check_blocks();
}

// A multiplexing client sends its other calls whether or not it has received the reply.
TEST(WatchScenario, LaterRequestsDoNotProveThatANullReplyArrived) {
  for (const std::string later_requests : {"PING\r\n", "MULTI\r\nPING\r\nEXEC\r\n"}) {
    WatchScenario scenario("null reply in flight");
    SimulatedNetwork& network = scenario.simulation().network();
    const std::string primary = scenario.GetPrimary().name();
    const std::string client_host(scenario.client_machine().host());
    TestClient client = scenario.Watch(scenario.key);
    scenario.Modify(scenario.key);
    network.SetLinkDelay(primary, client_host, 1s);
    client.socket().Send("MULTI\r\nSET " + scenario.key + " outdated\r\nEXEC\r\n");
    scenario.RunFor(50ms);
    client.socket().Send(later_requests);
    scenario.RunFor(50ms);
    network.ResetConnections(client_host, primary);
    network.HealLinks();
    scenario.RunFor(2s);
    EXPECT_EQ(scenario.OverwriteInBlock(scenario.key), "EXECABORT") << later_requests;
  }
}

TEST(WatchScenario, BlockThatIsRepeatedWhileItsFirstReplyIsHeldIsAborted) {
  WatchScenario scenario("held null reply");
  TestClient writer = scenario.Connect();
  {
    TestClient client = scenario.Watch(scenario.key);
    scenario.GetPrimary().disk().Stall(300ms);
    writer.Send("SET " + scenario.key + " newer");
    scenario.RunFor(10ms);
    client.socket().Send("MULTI\r\nSET " + scenario.key + " outdated\r\nEXEC\r\n");
    scenario.RunFor(50ms);
  }
  scenario.RunFor(10ms);
  EXPECT_EQ(scenario.OverwriteInBlock(scenario.key), "EXECABORT");
}

TEST(WatchScenario, UncommittedWriteModifiesAnAbandonedWatch) {
  WatchScenario scenario("uncommitted writes");
  const std::string board = scenario.MakeKey("board");
  scenario.CreateSortedSet(board, 1000);
  for (const auto& [key, write] : {std::pair(scenario.key, "SET " + scenario.key + " newer"),
                                   std::pair(board, "ZINCRBY " + board + " 1 7")}) {
    scenario.WatchAndDisconnect(key);
    TestClient writer = scenario.Connect();
    scenario.GetPrimary().disk().Stall(200ms);
    writer.Send(write);
    scenario.RunFor(10ms);
    EXPECT_EQ(scenario.OverwriteInBlock(key), "EXECABORT") << key;
  }
}

TEST(WatchScenario, ExpiryAndFlushModifyAnAbandonedWatch) {
  WatchScenario scenario("expiry and flush");
  scenario.Modify(scenario.other_key);
  scenario.WatchAndDisconnect(scenario.other_key);
  TestClient client = scenario.Connect();
  ASSERT_EQ(client.Call("SET " + scenario.key + " 1 PX 100"), "OK");
  scenario.WatchAndDisconnect(scenario.key);
  while (client.Call("EXISTS " + scenario.key) == "1") continue;
  EXPECT_EQ(WatchScenario::CallBlock(client, "SET " + scenario.key + " 2"), "EXECABORT");
  ASSERT_EQ(client.Call("FLUSHALL"), "OK");
  EXPECT_EQ(scenario.OverwriteInBlock(scenario.other_key), "EXECABORT");
}

TEST(WatchScenario, AnyKeyOfAWatchModifiesItAndALargeOneCoversItsSlot) {
  WatchScenario scenario("watches with several keys");
  scenario.WatchAndDisconnect(scenario.key + " " + scenario.other_key);
  scenario.Modify(scenario.other_key);
  EXPECT_EQ(scenario.OverwriteInBlock(scenario.key), "EXECABORT");

  std::string keys = scenario.MakeKey("last");
  for (size_t index = 0; index < kMaxLoggedWatchKeyCount; ++index) {
    keys.insert(0, scenario.MakeKey(std::to_string(index)) + " ");
  }
  ASSERT_EQ(scenario.OverwriteInBlock(scenario.MakeKey("last")), "[OK]");
  scenario.WatchAndDisconnect(keys);
  EXPECT_EQ(scenario.OverwriteInBlock(scenario.MakeKey("last")), "EXECABORT");
}

TEST(WatchScenario, LifetimeCountsFromTheLossOfTheConnectionOrThePrimary) {
  WatchScenario scenario("lifetime");
  const TestClient client = scenario.Watch(scenario.key);
  scenario.Modify(scenario.key);
  scenario.RunFor(2 * kAbandonedWatchLifetime);
  scenario.FailOver();
  scenario.RunFor(kAbandonedWatchLifetime - 5s);
  EXPECT_EQ(scenario.OverwriteInBlock(scenario.key), "EXECABORT");
  scenario.RunFor(7s);
  EXPECT_EQ(scenario.OverwriteInBlock(scenario.key), "[OK]");
}

TEST(WatchScenario, WatchFailsWhileTheShardHasTooMany) {
  WatchScenario scenario("too many watches");
  std::string keys = scenario.key;
  for (size_t index = 1; index < kMaxLoggedWatchKeyCount; ++index) {
    keys += " " + scenario.MakeKey(std::to_string(index));
  }
  std::string reply = "OK";
  for (int count = 0; reply == "OK" && count < 3000; ++count) {
    reply = scenario.Connect().Call("WATCH " + keys);
  }
  EXPECT_THAT(reply, HasSubstr("open watches exceed"));
  scenario.TakeCheckpoints();
  scenario.RunFor(kAbandonedWatchLifetime + 2s);
  scenario.Watch(keys);
}

TEST(WatchScenario, WatchesOfManySlotsLeaveRoomForSmallOnes) {
  WatchScenario scenario("watches in every slot");
  constexpr int kKeyCount = 40'000;
  constexpr int kClientCount = 20;
  std::vector<std::string> requests;
  requests.reserve(kKeyCount);
  for (int index = 0; index < kKeyCount; ++index)
    requests.push_back(fmt::format("WATCH {}", index));
  std::erase_if(requests, [&](const std::string& request) {
    return scenario.GetStore().GetSlotAccess(ComputeSlot(request.substr(6))) != SlotAccess::kOwned;
  });
  EXPECT_THAT(scenario.Connect().CallPipeline(requests), Each("OK"));
  // Together they exceed kMaxLoggedWatchBytes. Their records are not applied one by one.
  std::vector<TestClient> clients;
  clients.reserve(kClientCount);
  for (int count = 0; count < kClientCount; ++count) clients.push_back(scenario.Connect());
  for (TestClient& client : clients) {
    for (const std::string& request : requests) client.Send(request);
  }
  for (TestClient& client : clients) {
    for (size_t count = 0; count < requests.size(); ++count) client.Receive();
  }
  clients.clear();
  for (int count = 0; count < 100; ++count) scenario.Watch(scenario.key);
}

TEST(WatchScenario, OneHostCannotUseUpTheWatchesOfAnother) {
  WatchScenario scenario("a host that abandons its watches");
  TestClient other_host_client = scenario.Connect(&scenario.simulation().AddMachine("other"));
  std::string request;
  for (const int key_count : {64, 16, 4, 1}) {
    request = "WATCH";
    for (int index = 0; index < key_count; ++index) {
      request += " " + scenario.MakeKey(std::to_string(index));
    }
    for (int count = 0; scenario.Connect().Call(request) == "OK"; ++count) ASSERT_LT(count, 3000);
  }
  EXPECT_EQ(other_host_client.Call(request), "OK");

  // A refused WATCH leaves no watch that would turn the redirect of a plain block into null.
  TestClient client = scenario.Connect();
  ASSERT_THAT(client.Call(request), HasSubstr("this host's open watches exceed"));
  scenario.FailOver();
  EXPECT_EQ(WatchScenario::CallBlock(client, "SET " + scenario.key + " 1"), "EXECABORT");
}

// A refusal would leave a watch that the client does not know of.
TEST(WatchScenario, WatchThatIsNotCommittedClosesItsConnection) {
  WatchScenario scenario("watch on a deposed primary");
  TestClient client = scenario.Connect();
  const std::string host = scenario.GetPrimary().name();
  SimulatedNetwork& network = scenario.simulation().network();
  network.IsolateHost(host);
  network.UnblockLink(host, scenario.client_machine().host());
  network.UnblockLink(scenario.client_machine().host(), host);
  client.socket().Send("INCR " + scenario.other_key + "\r\nWATCH " + scenario.key + "\r\n");
  scenario.RunFor(3s);
  network.HealLinks();
  EXPECT_THAT((Replies{client.Receive(), client.Receive()}), Each(kClosed));
}

TEST(WatchScenario, WatchCostsOneSmallRecordAndItsEndSharesTheBatchOfTheBlock) {
  WatchScenario scenario("cost of a watch");
  TestClient client = scenario.Connect();
  const auto count_log_bytes = [&](const std::vector<std::string>& commands) {
    const LogAddress initial_end = scenario.GetStore().GetPendingEnd();
    client.CallPipeline(commands);
    return scenario.GetStore().GetPendingEnd() - initial_end;
  };
  const std::vector<std::string> block = {"MULTI", "SET " + scenario.key + " 1", "EXEC"};
  const uint64_t plain_bytes = count_log_bytes(block);
  const uint64_t watch_bytes = count_log_bytes({"WATCH " + scenario.key});
  const uint64_t end_bytes = count_log_bytes(block) - plain_bytes;
  EXPECT_THAT((std::array{watch_bytes - kBatchHeaderBytes, end_bytes}),
              ElementsAre(testing::Le(48), testing::Le(20)));
}

}  // namespace
}  // namespace pinkv
