// The form of the refusals of a client that may be phpredis.
#include "client_fixture.h"

namespace pinkv {
namespace {

using testing::ElementsAre;
using testing::StartsWith;

class PhpredisRefusalTest : public ClientTest {
 protected:
  // Returns the first bytes that the server sends, since ReplyParser removes the prefix.
  std::string ReceiveRawReply(TestClient& client) {
    EXPECT_TRUE(simulation_.RunTask(machine_, client.socket().Receive(), 1min));
    return std::string(client.socket().input());
  }

  TestClient ConnectToPausedSlot() {
    simulation_.network().options().fragmentation_probability = 0;
    TestClient observer = Connect(GetPrimary());
    EXPECT_EQ(observer.Call("PING"), "PONG");
    Store& store = *GetNewestSession(GetPrimary()).port.FindStore();
    if (store.GetSlotAccess(ComputeSlot("b")) == SlotAccess::kOwned) {
      store.PauseSlots(SlotSet(ComputeSlot("b")));
    }
    return Connect(GetPrimary());
  }
};

TEST_F(PhpredisRefusalTest, OnlyAnUnidentifiedSerialClientGetsThePrefix) {
  const std::pair<std::vector<std::string>, bool> cases[] = {
      {{"PING"}, true},
      {{"CLIENT SETINFO lib-name phpredis"}, true},
      {{"CLIENT SETINFO lib-name redis-py"}, false},
      {{"CLIENT SETNAME shop"}, false},
      {{"HELLO 3"}, false},
      {{"ping"}, false},
      {{"PING", "PING"}, false},
      {{"AUTH secret", "ECHO phpredis:6b43a14170cf0:359fba72"}, true},
      {{"AUTH secret", "ECHO other"}, false},
  };
  for (const auto& [first_pipeline, has_prefix] : cases) {
    TestClient client = ConnectToPausedSlot();
    client.CallPipeline(first_pipeline);
    client.Send("WATCH b");
    EXPECT_THAT(ReceiveRawReply(client),
                StartsWith(has_prefix ? "-CLUSTERDOWN-TRYAGAIN Slot" : "-TRYAGAIN Slot"))
        << first_pipeline.front();
  }
}

// A client repeats a pipeline in order only if all its refusals are alike.
TEST_F(PhpredisRefusalTest, PipelineThatArrivesInPartsGetsNoPrefix) {
  TestClient client = ConnectToPausedSlot();
  client.Send("GET b");
  simulation_.RunFor(kRoutingTimeout + 100ms);
  client.Send("GET b");
  EXPECT_THAT(ReceiveRawReply(client), StartsWith("-TRYAGAIN"));
}

// After an exception within its block, phpredis leaves the connection inside MULTI.
TEST_F(PhpredisRefusalTest, BlockIsRefusedAtItsEnd) {
  for (const Endpoint& endpoint : {GetReplica(), GetPrimary(1), Endpoint{"n1", 7000}}) {
    TestClient client = Connect(endpoint);
    EXPECT_THAT((Replies{client.Call("MULTI"), client.Call("INCR b"), client.Call("EXEC")}),
                ElementsAre("OK", "QUEUED", "MOVED 3300 " + GetPrimary().ToString()));
    EXPECT_EQ(client.Call("DISCARD"), "OK");
    EXPECT_EQ(client.Call("DISCARD"), "ERR DISCARD without MULTI");
  }
  TestClient client = Connect(GetPrimary(1));
  EXPECT_THAT((Replies{client.Call("WATCH a"), client.Call("MULTI"), client.Call("INCR b"),
                       client.Call("EXEC")}),
              ElementsAre("OK", "OK", "QUEUED", StartsWith("MOVED")));
  EXPECT_EQ(Connect(GetPrimary()).Call("GET b"), "nil");
}

}  // namespace
}  // namespace pinkv
