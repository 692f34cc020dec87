// EtcdClient against a scripted gateway, for faults that a real etcd does not produce on demand.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cluster/metadata/etcd_client.h"
#include "simulation/environment/simulation.h"

namespace pinkv {
namespace {

using testing::HasSubstr;

constexpr std::string_view kStreamHeader = "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n";

std::string MakeResponse(std::string_view body) {
  return fmt::format("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{}", body.size(), body);
}

// One response of a watch, with an event at each of `revisions`.
std::string MakeEventChunk(std::initializer_list<Revision> revisions) {
  std::vector<std::string> events;
  for (const Revision revision : revisions) {
    events.push_back(fmt::format(R"({{"kv":{{"key":"YQ==","mod_revision":"{}"}}}})", revision));
  }
  const std::string line = fmt::format(R"({{"result":{{"events":[{}]}}}})", fmt::join(events, ","));
  return fmt::format("{:x}\r\n{}\n\r\n", line.size() + 1, line);
}

class EtcdFaultsTest : public testing::Test {
 protected:
  EtcdFaultsTest() {
    for (const uint16_t port : {1, 2}) scope_.Spawn(AcceptConnections(port));
  }

  Task<> AcceptConnections(uint16_t port) {
    const auto listener = server_.network().Listen({"etcd", port}).value();
    while (true) scope_.Spawn(ServeConnection((co_await listener->Accept()).value()));
  }

  // Sends each response one byte at a time. An empty response closes the connection.
  Task<> ServeConnection(std::unique_ptr<Socket> socket) {
    while (co_await socket->Receive()) {
      if (!socket->input().ends_with('}') ||
          std::ranges::count(socket->input(), '{') != std::ranges::count(socket->input(), '}')) {
        continue;
      }
      const std::string response = respond_(requests_.emplace_back(socket->input()));
      socket->Consume(socket->input().size());
      if (response.empty()) co_return;
      co_await server_.Sleep(delay_);
      for (const char& byte : response) {
        socket->Send({&byte, 1});
        co_await server_.Sleep(1ms);
      }
    }
  }

  Simulation simulation_{1};
  SimulatedMachine& server_ = simulation_.AddMachine("etcd");
  SimulatedMachine& machine_ = simulation_.AddMachine("node");
  EtcdClient client_{machine_, {{"etcd", 1}, {"etcd", 2}}};
  std::function<std::string(const std::string&)> respond_;
  Duration delay_{};  // Of each response.
  std::vector<std::string> requests_;
  TaskScope scope_{server_};
};

TEST_F(EtcdFaultsTest, AnUnclearResponseIsNeitherAConflictNorRetried) {
  for (const std::string& response :
       {std::string(), std::string("HTTP/1.1 200 OK\r\n"), std::string("-ERR not HTTP\r\n\r\n"),
        std::string("HTTP/1.1 200 OK\r\nContent-Length: 999999999999999\r\n\r\n{"),
        MakeResponse("{}"), MakeResponse("[1]"), MakeResponse(R"({"header":{"revision":"x"}})")}) {
    requests_.clear();
    respond_ = [&](const std::string& /*request*/) { return response; };
    const auto revision = simulation_.RunTask(machine_, client_.Commit({{}, {{"key", "value"}}}));
    ASSERT_FALSE(revision) << response;
    EXPECT_THAT(revision.error().code,
                testing::AnyOf(ErrorCode::kUnavailable, ErrorCode::kTimeout));
    EXPECT_EQ(requests_.size(), 1) << response;
  }
}

TEST_F(EtcdFaultsTest, AReadIsRepeatedOnTheNextEndpoint) {
  respond_ = [](const std::string& request) {
    return request.contains("etcd:1") ? "" : MakeResponse(R"({"header":{"revision":"7"}})");
  };
  EXPECT_EQ(simulation_.RunTask(machine_, client_.List("a"))->revision, 7);
  EXPECT_EQ(simulation_.RunTask(machine_, client_.List("a"))->revision, 7);
  EXPECT_EQ(requests_.size(), 3);
}

TEST_F(EtcdFaultsTest, ATransactionAvoidsAMemberThatBecameSilentWhileTheClientWasIdle) {
  bool is_first_member_silent = false;
  respond_ = [&](const std::string& request) {
    if (is_first_member_silent && request.contains("etcd:1")) return std::string(kStreamHeader);
    return MakeResponse(R"({"header":{"revision":"7"},"succeeded":true})");
  };
  ASSERT_TRUE(simulation_.RunTask(machine_, client_.Get("key")));
  is_first_member_silent = true;
  simulation_.RunFor(400ms);
  SpawnedTask<Result<Revision>> commit(machine_, client_.Commit({{}, {{"key", "value"}}}));
  ASSERT_TRUE(simulation_.RunUntil([&] { return commit.is_finished(); }, 600ms));
  EXPECT_EQ(commit.TakeResult().value_or(0), 7);
}

// Bug 331.
TEST_F(EtcdFaultsTest, TimeoutsGrowUntilASlowEtcdAnswersInTimeAndShrinkAfterwards) {
  respond_ = [](const std::string& /*request*/) {
    return MakeResponse(R"({"header":{"revision":"7"},"succeeded":true})");
  };
  const auto count_attempts = [&](const auto& call) {
    int count = 1;
    while (count < 10 && !simulation_.RunTask(machine_, call(), 5min)) ++count;
    return count;
  };
  const auto commit = [&] { return client_.Commit({{}, {{"key", "value"}}}); };
  const auto read = [&] { return client_.Get("key"); };
  delay_ = 5s;
  EXPECT_LE(count_attempts(read), 4);
  EXPECT_EQ(count_attempts(commit), 1);
  EXPECT_EQ(count_attempts(read), 1);

  delay_ = {};
  simulation_.RunFor(61s);
  delay_ = 1h;
  const MonotonicTime start_time = machine_.Now();
  for (int count = 0; count < 10; ++count) EXPECT_FALSE(simulation_.RunTask(machine_, read()));
  // Each read tries both members, and silence raises no timeout.
  EXPECT_LT(machine_.Now() - start_time, 10 * 2 * 2100ms);
}

TEST_F(EtcdFaultsTest, SlowTransactionsRaiseOnlyTheirOwnTimeout) {
  respond_ = [&](const std::string& request) {
    delay_ = request.contains("/v3/kv/txn") ? 3s : 0s;
    return MakeResponse(R"({"header":{"revision":"7"},"succeeded":true})");
  };
  EXPECT_FALSE(simulation_.RunTask(machine_, client_.Commit({{}, {{"key", "value"}}})));
  simulation_.RunFor(2s);
  EXPECT_TRUE(simulation_.RunTask(machine_, client_.Commit({{}, {{"key", "value"}}})));

  respond_ = [](const std::string& /*request*/) { return std::string(kStreamHeader); };
  const MonotonicTime start_time = machine_.Now();
  EXPECT_FALSE(simulation_.RunTask(machine_, client_.Get("key")));
  EXPECT_LT(machine_.Now() - start_time, 2 * 2100ms);
}

TEST_F(EtcdFaultsTest, AWatchLeavesASilentMemberAfterOneProbe) {
  respond_ = [](const std::string& request) {
    return request.contains("etcd:1") || request.contains("/v3/watch")
               ? std::string(kStreamHeader)
               : MakeResponse(R"({"header":{"revision":"6"}})");
  };
  const SpawnedTask<Error> watch(machine_, client_.Watch("a", 5, [](const auto& /*entries*/) {}));
  simulation_.RunFor(2500ms);
  EXPECT_THAT(requests_.back(), testing::AllOf(HasSubstr("/v3/watch"), HasSubstr("etcd:2")));
}

TEST_F(EtcdFaultsTest, ASilentWatchIsReopenedOnlyAfterItMissedARevision) {
  Revision revision = 5;
  int watch_count = 0;
  respond_ = [&](const std::string& request) {
    if (!request.contains("/v3/watch"))
      return MakeResponse(fmt::format(R"({{"header":{{"revision":"{}"}}}})", revision));
    EXPECT_THAT(request, HasSubstr(R"("start_revision":"5")"));
    if (++watch_count == 1) return std::string(kStreamHeader);
    const std::string line = R"({"result":{"events":[{"kv":{"key":"YQ==","mod_revision":"6"}}]}})";
    return fmt::format("{}{:x}\r\n{}\n\r\n", kStreamHeader, line.size() + 1, line);
  };
  std::vector<MetadataEntry> delivered;
  SpawnedTask<Error> watch(
      machine_, client_.Watch("a", 5, [&](auto entries) { delivered = std::move(entries); }));
  simulation_.RunFor(60s);
  EXPECT_EQ(watch_count, 1);

  revision = 6;
  ASSERT_TRUE(simulation_.RunUntil([&] { return !delivered.empty(); }, 6s));
  EXPECT_EQ(delivered[0].key, "a");

  revision = 2;
  ASSERT_TRUE(simulation_.RunUntil([&] { return watch.is_finished(); }, 6s));
  EXPECT_THAT(watch.TakeResult().message, HasSubstr("fell from 6 to 2"));
}

TEST_F(EtcdFaultsTest, AWatchReplaysAResponseThatMayLackEvents) {
  const std::vector<std::string> streams = {
      MakeEventChunk({6}) + MakeEventChunk({8}),         // Lacks revision 7.
      MakeEventChunk({7, 8}) + MakeEventChunk({9, 10}),  // Lacks one of the events of revision 9.
      MakeEventChunk({9, 9, 10}) + MakeEventChunk({12}),
      MakeEventChunk({12}) + MakeEventChunk({13})};  // Revision 11 is outside the prefix.
  size_t watch_count = 0;
  respond_ = [&](const std::string& request) {
    if (!request.contains("/v3/watch")) return MakeResponse(R"({"header":{"revision":"13"}})");
    return std::string(kStreamHeader) + streams.at(watch_count++);
  };
  std::vector<Revision> revisions;
  const SpawnedTask<Error> watch(machine_, client_.Watch("a", 5, [&](const auto& entries) {
    for (const MetadataEntry& entry : entries) revisions.push_back(entry.revision);
  }));
  simulation_.RunFor(60s);
  EXPECT_THAT(revisions, testing::ElementsAre(6, 7, 8, 9, 9, 10, 12, 13));
  EXPECT_EQ(watch_count, streams.size());
}

TEST_F(EtcdFaultsTest, ResendsATransactionOnlyAfterItsTokenWasRejected) {
  EtcdClient client(machine_, {{"etcd", 1}}, {},
                    {.user = "pinkv", .password = Secret::Parse("password").value()});
  size_t token_count = 0;
  std::string valid_token = "token2";
  std::string response = MakeResponse(R"({"header":{"revision":"7"},"succeeded":true})");
  respond_ = [&](std::string_view request) -> std::string {
    if (request.contains("/v3/auth/authenticate")) {
      return MakeResponse(fmt::format(R"({{"token":"token{}"}})", ++token_count));
    }
    if (request.contains("Authorization: " + valid_token)) return response;
    return "HTTP/1.1 401 Unauthorized\r\nContent-Length: 18\r\n\r\ninvalid auth token";
  };
  const auto commit = [&] {
    requests_.clear();
    return simulation_.RunTask(machine_, client.Commit({}));
  };
  EXPECT_EQ(commit(), 7);
  EXPECT_EQ(token_count, 2);

  response.clear();
  EXPECT_FALSE(commit());
  EXPECT_EQ(requests_.size(), 1);

  valid_token = "none";
  EXPECT_THAT(commit().error().message, HasSubstr("invalid auth token"));
  EXPECT_EQ(token_count, 3);
}

TEST(ParseEtcdUrlsTest, AcceptsOnlyHttpUrlsWithAPort) {
  EXPECT_EQ(ParseEtcdUrls("http://a:1/, b:2"), (std::vector<Endpoint>{{"a", 1}, {"b", 2}}));
  EXPECT_EQ(ParseEtcdUrls("https://a:1"), (std::vector<Endpoint>{{"a", 1}}));
  for (const char* urls : {"", "http://a", "https://a:1,http://b:2", "http://user:password@a:1",
                           "http://a:1/v3", "a:1,", "a:99999"}) {
    EXPECT_FALSE(ParseEtcdUrls(urls)) << urls;
  }
}

}  // namespace
}  // namespace pinkv
