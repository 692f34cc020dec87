// Authentication and health checks of EtcdClient, against a gateway whose logins are slow.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "cluster/metadata/etcd_client.h"
#include "simulation/environment/simulation.h"

namespace pinkv {
namespace {

using testing::HasSubstr;

std::string MakeResponse(int status, std::string_view body) {
  return fmt::format("HTTP/1.1 {} X\r\nContent-Length: {}\r\n\r\n{}", status, body.size(), body);
}

class EtcdLoginTest : public testing::Test {
 protected:
  // As in etcd, each member expires a token that it has not seen for this long.
  static constexpr Duration kTokenLifetime = 60s;

  EtcdLoginTest() {
    for (const uint16_t port : {1, 2}) scope_.Spawn(AcceptConnections(port));
  }

  Task<> AcceptConnections(uint16_t port) {
    const auto listener = server_.network().Listen({"etcd", port}).value();
    while (true) {
      auto socket = (co_await listener->Accept()).value();
      if (accepts_connections_) scope_.Spawn(ServeConnection(port, std::move(socket)));
    }
  }

  Task<> ServeConnection(uint16_t port, std::unique_ptr<Socket> socket) {
    while (co_await socket->Receive()) {
      const std::string request(socket->input());
      if (!request.ends_with(request.starts_with("GET") ? '\n' : '}')) continue;
      socket->Consume(request.size());
      if (!silent_ports_.contains(port)) socket->Send(co_await AnswerRequest(port, request));
    }
  }

  Task<std::string> AnswerRequest(uint16_t port, std::string request) {
    if (request.starts_with("GET /health")) co_return health_response_;
    if (request.contains("/v3/auth/authenticate")) {
      const std::string token = fmt::format("token{}.", ++login_count_);
      co_await server_.Sleep(login_duration_);
      if (!accepts_password_) co_return MakeResponse(400, "authentication failed");
      for (const uint16_t member_port : {1, 2}) use_times_[{member_port, token}] = server_.Now();
      co_return MakeResponse(200, fmt::format(R"({{"token":"{}"}})", token));
    }
    if (request.contains("/v3/maintenance/status"))
      co_return MakeResponse(403, "permission denied");
    for (auto& [key, time] : use_times_) {
      if (key.first == port && request.contains(key.second) &&
          server_.Now() - time < kTokenLifetime) {
        time = server_.Now();
        co_return MakeResponse(200, R"({"header":{"revision":"7"}})");
      }
    }
    co_return MakeResponse(401, "invalid auth token");
  }

  Result<MetadataEntry> ReadKey(EtcdClient& client) {
    return simulation_.RunTask(machine_, client.Get("key"));
  }

  Simulation simulation_{1};
  SimulatedMachine& server_ = simulation_.AddMachine("etcd");
  SimulatedMachine& machine_ = simulation_.AddMachine("node");
  EtcdCredentials credentials_{.user = "pinkv", .password = Secret::Parse("password").value()};
  EtcdClient first_client_{machine_, {{"etcd", 1}, {"etcd", 2}}, {}, credentials_};
  EtcdClient second_client_{machine_, {{"etcd", 2}, {"etcd", 1}}, {}, credentials_};
  Duration login_duration_ = 100ms;
  bool accepts_password_ = true;
  bool accepts_connections_ = true;
  std::set<uint16_t> silent_ports_;
  std::string health_response_ = MakeResponse(200, R"({"health":"true","reason":""})");
  size_t login_count_ = 0;
  std::map<std::pair<uint16_t, std::string>, MonotonicTime> use_times_;
  TaskScope scope_{server_};
};

TEST_F(EtcdLoginTest, TheClientsOfAProcessShareOneLogin) {
  SpawnedTask<Result<MetadataEntry>> read(machine_, first_client_.Get("key"));
  EXPECT_TRUE(ReadKey(second_client_));
  EXPECT_EQ(login_count_, 1);
}

TEST_F(EtcdLoginTest, TheTokenOfAnIdleProcessStaysValidOnEveryMember) {
  ASSERT_TRUE(ReadKey(first_client_));
  simulation_.RunFor(10 * kTokenLifetime);
  EXPECT_TRUE(ReadKey(second_client_));
  EXPECT_TRUE(ReadKey(first_client_));
  EXPECT_EQ(login_count_, 1);
}

TEST_F(EtcdLoginTest, ARevokedTokenIsReplacedBeforeARequestNeedsIt) {
  ASSERT_TRUE(ReadKey(first_client_));
  use_times_.clear();
  simulation_.RunFor(15s);
  EXPECT_EQ(login_count_, 2);
}

TEST_F(EtcdLoginTest, ASlowLoginOutlivesTheRequestThatStartedIt) {
  login_duration_ = 15s;
  const MonotonicTime deadline = machine_.Now() + login_duration_ + 1s;
  while (!ReadKey(first_client_)) ASSERT_LT(machine_.Now(), deadline);
  EXPECT_LE(login_count_, 2);
}

TEST_F(EtcdLoginTest, ASilentMemberDoesNotFailTheLogin) {
  silent_ports_ = {1};
  EXPECT_TRUE(ReadKey(first_client_));
}

TEST_F(EtcdLoginTest, AWrongPasswordIsRetriedWithBackoff) {
  accepts_password_ = false;
  for (const MonotonicTime end_time = machine_.Now() + 60s; machine_.Now() < end_time;) {
    EXPECT_THAT(ReadKey(first_client_).error().message, HasSubstr("authentication failed"));
    simulation_.RunFor(50ms);
  }
  EXPECT_LT(login_count_, 70);
  accepts_password_ = true;
  simulation_.RunFor(5s);
  EXPECT_TRUE(ReadKey(first_client_));
}

TEST_F(EtcdLoginTest, RegularReadsFailOnceNewConnectionsDo) {
  ASSERT_TRUE(ReadKey(first_client_));
  accepts_connections_ = false;
  const MonotonicTime deadline = machine_.Now() + 15s;
  while (ReadKey(first_client_)) {
    ASSERT_LT(machine_.Now(), deadline);
    simulation_.RunFor(4s);
  }
}

TEST_F(EtcdLoginTest, ListsAlarmsWithoutPermissionForTheMemberStatus) {
  const auto list_alarms = [&] {
    return simulation_.RunTask(machine_, first_client_.ListAlarms());
  };
  EXPECT_EQ(list_alarms(), std::vector<std::string>());
  health_response_ = MakeResponse(503, R"({"health":"false","reason":"ALARM NOSPACE"})");
  EXPECT_EQ(list_alarms(), std::vector<std::string>{"alarm:NOSPACE"});
  health_response_ = MakeResponse(503, R"({"health":"false","reason":"RAFT NO LEADER"})");
  EXPECT_FALSE(list_alarms());
}

}  // namespace
}  // namespace pinkv
