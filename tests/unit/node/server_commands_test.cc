#include <set>

#include "client_fixture.h"

namespace pinkv {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

class ServerCommandsTest : public ClientTest {
 protected:
  // Each step is a command and a regular expression for its whole reply.
  void ExpectReplies(const Endpoint& endpoint,
                     const std::vector<std::pair<std::string, std::string>>& steps) {
    TestClient client = Connect(endpoint);
    for (const auto& [command, pattern] : steps) client.Send(command);
    for (const auto& [command, pattern] : steps) {
      EXPECT_THAT(client.Receive(), testing::MatchesRegex(pattern)) << command;
    }
  }
};

TEST_F(ServerCommandsTest, ExecutesAMultiBlockDespiteRuntimeErrors) {
  ExpectReplies(GetPrimary(), {{"MULTI", "OK"},
                               {"SET b 1", "QUEUED"},
                               {"HGET b field", "QUEUED"},
                               {"PING", "QUEUED"},
                               {"INCR b", "QUEUED"},
                               {"EXEC", R"(\[OK WRONGTYPE .* PONG 2\])"},
                               {"EXEC", "ERR EXEC without MULTI"},
                               {"MULTI", "OK"},
                               {"INCR b", "QUEUED"},
                               {"DISCARD", "OK"},
                               {"GET b", "2"}});
}

TEST_F(ServerCommandsTest, DiscardsAnInvalidMultiBlock) {
  for (const char* command : {"GET", "UNKNOWN", "GET a", "FLUSHALL", "MULTI", "GET c"}) {
    ExpectReplies(GetPrimary(), {{"MULTI", "OK"},
                                 {"SET b 1", "QUEUED"},
                                 {command, "(ERR .*|MOVED .*|QUEUED)"},
                                 {"EXEC", "(EXECABORT|CROSSSLOT) .*"},
                                 {"GET b", "nil"}});
  }
}

TEST_F(ServerCommandsTest, AbortsAfterAWatchedKeyChanges) {
  TestClient client = Connect(GetPrimary());
  const auto increment = [&] { return client.CallPipeline({"MULTI", "INCR {b}n", "EXEC"}).back(); };
  for (const std::string key : {"b", "c"}) {
    ASSERT_EQ(client.Call("WATCH " + key), "OK");
    ASSERT_EQ(Connect(GetPrimary()).Call("INCR " + key), "1");
    EXPECT_EQ(increment(), "nil");
  }
  ASSERT_EQ(client.Call("WATCH b {b}n"), "OK");
  EXPECT_EQ(increment(), "[1]");
  EXPECT_THAT(client.CallPipeline({"WATCH b", "INCR b", "UNWATCH"}), ElementsAre("OK", "2", "OK"));
  EXPECT_EQ(increment(), "[2]");
}

TEST_F(ServerCommandsTest, AnswersTheHandshake) {
  ExpectReplies(GetReplica(),
                {{"HELLO 4", "NOPROTO .*"},
                 {"HELLO 3 AUTH other secret", "WRONGPASS .*"},
                 {"HELLO", ".* proto 2 .*"},
                 {"HELLO 3 AUTH default x SETNAME shop", ".* proto 3 .* cluster role replica .*"},
                 {"CLIENT SETINFO LIB-NAME test", "OK"},
                 {"CLIENT INFO", ".* name=shop .* resp=3 lib-name=test .*"},
                 {"INFO replication cluster", "# Replication.*role:slave.*cluster_enabled:1.*"},
                 {"CONFIG GET APPENDO*", R"(\[appendonly yes\])"},
                 {"COMMAND GETKEYS WATCH x", R"(\[x\])"},
                 {"SELECT 1", "ERR .*"},
                 {"RESET", "RESET"},
                 {"CLIENT GETNAME", "nil"}});
}

TEST_F(ServerCommandsTest, KillsAnotherConnection) {
  TestClient client = Connect(GetPrimary());
  EXPECT_EQ(Connect(GetPrimary()).Call("CLIENT KILL ID " + client.Call("CLIENT ID")), "1");
  EXPECT_EQ(client.Receive(), kClosed);
}

TEST_F(ServerCommandsTest, RandomKeyReachesEveryKeyOfLargeAndSmallSlots) {
  TestClient client = Connect(GetPrimary());
  std::set<std::string> keys = {"b", "c"};
  for (int index = 0; index < 40; ++index) keys.insert(fmt::format("{{b}}{}", index));
  for (const std::string& key : keys) ASSERT_EQ(client.Call("SET " + key + " 1"), "OK");
  std::set<std::string> returned_keys;
  for (int count = 0; count < 20'000 && returned_keys.size() < keys.size(); ++count) {
    returned_keys.insert(client.Call("RANDOMKEY"));
  }
  EXPECT_EQ(returned_keys, keys);
}

TEST_F(ServerCommandsTest, KeylessReadsSeePipelinedWrites) {
  ExpectReplies(GetPrimary(), {{"SET b 1", "OK"},
                               {"RANDOMKEY", "b"},
                               {"HSET c field 1", "1"},
                               {"DBSIZE", "2"},
                               {"KEYS *", R"(\[b c\])"},
                               {"SCAN 0 TYPE hash", R"(\[0 \[c\]\])"},
                               {"CLUSTER COUNTKEYSINSLOT 3300", "1"},
                               {"CLUSTER GETKEYSINSLOT 3300 5", R"(\[b\])"},
                               {"CLUSTER COUNTKEYSINSLOT 16384", "ERR Invalid slot"},
                               {"FLUSHALL", "OK"},
                               {"GET b", "nil"},
                               {"RANDOMKEY", "nil"}});
  EXPECT_THAT(Connect(GetReplica()).Call("FLUSHALL"), StartsWith("READONLY"));
}

TEST_F(ServerCommandsTest, SeedPortRefusesCommandsOnAllKeys) {
  ExpectReplies(GetPrimary(), {{"SET b 1", "OK"}});
  TestClient seed = Connect({"n1", 7000});
  EXPECT_THAT(seed.CallPipeline({"FLUSHALL", "FLUSHDB", "FLUSHALL ASYNC"}),
              testing::Each(testing::MatchesRegex("ERR .*pinkv flush --yes.*")));
  EXPECT_THAT(seed.CallPipeline({"DBSIZE", "KEYS *", "SCAN 0", "RANDOMKEY",
                                 "CLUSTER COUNTKEYSINSLOT 3300", "CLUSTER GETKEYSINSLOT 3300 1"}),
              testing::Each(testing::MatchesRegex("ERR .*seed port.*CLUSTER SLOTS.*")));
  ExpectReplies(GetPrimary(), {{"GET b", "1"}});
}

TEST_F(ServerCommandsTest, CountsOnlyReplicasThatHaveTheWrite) {
  ExpectReplies(GetPrimary(), {{"SET b 1", "OK"}, {"WAIT 2 0", "2"}, {"WAIT 3 10", "2"}});
  simulation_.network().BlockLink(GetPrimary().host, GetReplica().host);
  ExpectReplies(GetPrimary(),
                {{"SET b 2", "OK"}, {"WAIT 2 10", "1"}, {"WAITAOF 1 2 10", R"(\[1 1\])"}});
}

TEST_F(ServerCommandsTest, ReportsOneTopologyFromEveryPort) {
  std::vector<Endpoint> endpoints = {{"n1", 7000}, {"n2", 7000}, {"n3", 7000}};
  const std::string slots = Connect(endpoints[0]).Call("CLUSTER SLOTS");
  for (const ShardRecord& shard : {GetShard(0), GetShard(1)}) {
    for (const Member& member : shard.members) {
      endpoints.push_back(member.GetClientEndpoint());
      const std::string id = Connect(endpoints.back()).Call("CLUSTER MYID");
      EXPECT_THAT(slots,
                  HasSubstr(fmt::format("[{} {} {} []]", member.host, member.client_port, id)));
    }
  }
  std::set<std::string> ids;
  for (const Endpoint& endpoint : endpoints) {
    TestClient client = Connect(endpoint);
    const std::string id = client.Call("CLUSTER MYID");
    EXPECT_THAT(id, testing::MatchesRegex("[0-9a-f]{40}"));
    EXPECT_TRUE(ids.insert(id).second);
    EXPECT_EQ(client.Call("CLUSTER SLOTS"), slots);
    EXPECT_THAT(client.Call("CLUSTER SHARDS"), StartsWith("[[slots [0 8191] nodes [[id "));
    const std::string nodes = client.Call("CLUSTER NODES");
    EXPECT_EQ(std::ranges::count(nodes, '@'), 6);
    EXPECT_THAT(nodes, testing::ContainsRegex(
                           endpoint.port == 7000
                               ? fmt::format(" {}:[0-9]+@[0-9]+ myself,slave", endpoint.host)
                               : fmt::format("{} {}@[0-9]+ myself,", id, endpoint.ToString())));
  }
}

TEST_F(ClientTest, CommandListsNamesAndExtractsKeys) {
  TestClient client = Connect(GetPrimary());
  EXPECT_THAT(client.Call("COMMAND"), testing::HasSubstr("[zunionstore -4 [write denyoom movable"));
  for (const auto& [request, expected] : std::map<std::string, std::string>{
           {"INFO absent", "[nil]"},
           {"LIST FILTERBY PATTERN COMM*[DT]", "[command command|list command|count]"},
           {"LIST FILTERBY ACLCAT transaction", "[multi exec discard watch unwatch]"},
           {"LIST FILTERBY MODULE any", "[]"},
           {"LIST FILTERBY other any", "ERR syntax error"},
           {"GETKEYS mset a 1 b 2", "[a b]"},
           {"GETKEYS msetex 2 a 1 b 2 ex 5", "[a b]"},
           {"GETKEYS zunionstore d 2 a b weights 1 2", "[d a b]"},
           {"GETKEYS object encoding a", "[a]"},
           {"GETKEYS eval source 0", "[]"},
           {"GETKEYS zunion 2 a", "ERR Invalid arguments specified for command"},
           {"GETKEYS command count", "ERR The command has no key arguments"}}) {
    EXPECT_EQ(client.Call("COMMAND " + request), expected);
  }
}

}  // namespace
}  // namespace pinkv
