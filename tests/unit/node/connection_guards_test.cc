// HTTP on client ports, clients that leave, and large requests.
#include "server/connection/connection_guards.h"

#include "client_fixture.h"
#include "node/admin/operation_requests.h"

namespace pinkv {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

using ConnectionGuardsTest = ClientTest;

// Adds `count` distinct keys of the slot of "b", each followed by `suffix`.
std::string AppendKeys(std::string command, int count, std::string_view suffix = "") {
  for (int index = 0; index < count; ++index) command += fmt::format(" {{b}}{}{}", index, suffix);
  return command;
}

TEST_F(ConnectionGuardsTest, DropsHttpHoweverItIsSplit) {
  for (const Endpoint& endpoint : {GetPrimary(), Endpoint{"n1", 7000}}) {
    for (const char* head :
         {"POST / HTTP/1.1\r\nHost: n1", "PUT /a?b='c HTTP/1.0", "GET / HTTP/1.1",
          "SET /b HTTP/1.1", "\r\nOPTIONS * HTTP/1.1", "PRI * HTTP/2.0", "CONNECT n1:7000 HTTP/1.1",
          "PATCH http://n1/ HTTP/1.1", "post", "host:n1"}) {
      const std::string request = fmt::format("{}\r\n\r\nPING\r\nSET b changed\r\n", head);
      for (const size_t part_size : {size_t{1}, request.size()}) {
        TestClient client = Connect(endpoint);
        for (size_t offset = 0; offset < request.size(); offset += part_size) {
          client.socket().Send(request.substr(offset, part_size));
          simulation_.RunFor(2ms);
        }
        EXPECT_EQ(client.Receive(), kClosed) << head;
      }
    }
  }
  EXPECT_EQ(Connect(GetPrimary()).Call("GET b"), "nil");
}

TEST_F(ConnectionGuardsTest, RunsCommandsThatOnlyMentionHttp) {
  TestClient client = Connect(GetPrimary());
  client.socket().Send("SET b HTTP/1.1\r\nSET /{b} \"HTTP/1.1\"\r\nECHO Host:\r\n");
  for (const char* expected : {"OK", "OK", "Host:"}) EXPECT_EQ(client.Receive(), expected);
  EXPECT_EQ(client.Call("SET /{b} HTTP/1.1"), "OK");
}

TEST_F(ConnectionGuardsTest, CancelsTheReadOfAClientThatHasLeft) {
  TestClient observer = Connect(GetPrimary());
  {
    TestClient client = Connect(GetPrimary());
    client.Send("SET b 1");
    client.Send("WAIT 9 0");
    simulation_.RunFor(2 * kAbandonedRequestTimeout);
    EXPECT_THAT(observer.Call("CLIENT LIST"), HasSubstr("cmd=wait"));
  }
  simulation_.RunFor(2 * kAbandonedRequestTimeout);
  EXPECT_THAT(observer.Call("CLIENT LIST"), testing::Not(HasSubstr("cmd=wait")));
  EXPECT_EQ(observer.Call("GET b"), "1");
}

TEST_F(ConnectionGuardsTest, LargeRequestsKeepTheirOrderAndLimits) {
  constexpr int kKeyCount = 3 * kMaxLockedKeyCount;
  TestClient client = Connect(GetPrimary());
  std::string options;
  for (int index = 0; index < 17'000; ++index) options += " NX";
  const std::string count = std::to_string(kKeyCount);
  EXPECT_THAT(
      client.CallPipeline(
          {AppendKeys("MSET", kKeyCount, " 1"), "DEL {b}0", AppendKeys("EXISTS {b}1", kKeyCount),
           AppendKeys("EXISTS", kKeyCount) + " c", "SET b 1" + options, "ZADD b" + options + " 1 x",
           "KEYS " + std::string(2 * kMiB, '*'), "MULTI", AppendKeys("DEL {b}1", kKeyCount),
           "SET {b}1 1", "EXEC", "DBSIZE"}),
      ElementsAre("OK", "1", count, HasSubstr("CROSSSLOT"),
                  HasSubstr("options of a command exceed"),
                  HasSubstr("options of a command exceed"), HasSubstr("arguments of 'keys' exceed"),
                  "OK", "QUEUED", "QUEUED", fmt::format("[{} OK]", kKeyCount - 1), "1"));
}

TEST(SlotListTest, UnitesAnyNumberOfRangesUpToTheLimit) {
  std::string text = "3";
  for (int slot = kSlotCount - 1; slot > 4; --slot) text += fmt::format(",{}", slot);
  EXPECT_EQ(ParseSlots(text + ",0-1").value().ToString(), "0-1,3,5-16383");
  EXPECT_THAT(ParseSlots(text + "," + text).error().message, HasSubstr("more than 16384 ranges"));
}

TEST_F(ConnectionGuardsTest, WatchedKeysAreCountedOnceAndCharged) {
  TestClient client = Connect(GetPrimary());
  EXPECT_THAT(client.CallPipeline({"WATCH b b", "WATCH b", "CLIENT INFO"})[2],
              HasSubstr(" watch=1 "));
  EXPECT_EQ(client.Call(AppendKeys("WATCH", 20'000)), "OK");
  EXPECT_THAT(client.Call("INFO memory"), testing::ContainsRegex("mem_clients_normal:1[0-9]{6}\r"));
  EXPECT_EQ(client.Call("UNWATCH"), "OK");
  simulation_.RunFor(1s);
  EXPECT_THAT(client.Call("INFO memory"), HasSubstr("mem_clients_normal:0\r"));
}

TEST_F(ConnectionGuardsTest, FlushModifiesOnlyTheWatchedKeysThatExist) {
  TestClient writer = Connect(GetPrimary());
  TestClient client = Connect(GetPrimary());
  for (const auto& [keys, expected] : {std::pair("{b}absent", "[PONG]"), {"{b}absent b", "nil"}}) {
    EXPECT_EQ(writer.Call("SET b 1"), "OK");
    EXPECT_EQ(client.Call(fmt::format("WATCH {}", keys)), "OK");
    EXPECT_EQ(writer.Call("FLUSHALL"), "OK");
    EXPECT_EQ(client.CallPipeline({"MULTI", "PING", "EXEC"})[2], expected);
  }
}

}  // namespace
}  // namespace pinkv
