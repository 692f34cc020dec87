// Connections beyond a port's limit, and idle connections that never identify themselves.
#include "unit/node/client_fixture.h"

namespace pinkv {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

class ConnectionLimitTest : public ClientTest {
 protected:
  void OpenIdleConnections(const Endpoint& endpoint, size_t count) {
    for (size_t index = 0; index < count; ++index) {
      idle_sockets_.push_back(
          simulation_.RunTask(machine_, machine_.network().Connect(endpoint)).value());
    }
  }

  bool IsMarkedAsDown(const std::string& node) {
    ClusterView view;
    view.ApplyChanges(etcd_.List(std::string(kKeyPrefix<NodeRecord>)).entries);
    return view.HasNodeFlag(node, &NodeRecord::is_down);
  }

  std::vector<std::unique_ptr<Socket>> idle_sockets_;
};

TEST_F(ConnectionLimitTest, FullSeedPortAnswersProbesAndReportsRefusals) {
  const Endpoint seed{"n1", 7000};
  OpenIdleConnections(seed, 10'500);
  simulation_.RunFor(15s);
  EXPECT_FALSE(IsMarkedAsDown("n1"));
  EXPECT_THAT(Connect(seed).Call("PINKV STATUS"), HasSubstr(R"("healthy":true)"));
  EXPECT_THAT(Connect({"n2", 7000}).Call("PINKV PROBE n2 n1"), testing::StartsWith("["));

  EXPECT_THAT(Connect(seed).CallPipeline({2, "PING"}),
              ElementsAre("ERR max number of clients reached", kClosed));
  simulation_.RunFor(100ms);
  EXPECT_THAT(Connect(seed).Call("PINKV STATUS"), HasSubstr("port 7000 refuses new clients"));
  EXPECT_EQ(Connect(seed).Receive(), "ERR max number of clients reached");

  idle_sockets_.clear();
  simulation_.RunFor(5s);
  EXPECT_EQ(Connect(seed).Call("PING"), "PONG");
  EXPECT_THAT(Connect(seed).Call("PINKV STATUS"), Not(HasSubstr("connections_refused")));
}

TEST_F(ConnectionLimitTest, IdleConnectionsDoNotBlockTheMonitoringPort) {
  const Endpoint endpoint{"n1", 7000 + kMonitoringPortOffset};
  OpenIdleConnections(endpoint, 1000);
  TestClient client = Connect(endpoint);
  client.socket().Send("GET /ready HTTP/1.1\r\n\r\n");
  ASSERT_TRUE(simulation_.RunTask(machine_, WithTimeout(machine_, 2s, client.socket().Receive())));
  EXPECT_THAT(std::string(client.socket().input()), HasSubstr("200 OK"));
}

}  // namespace
}  // namespace pinkv
