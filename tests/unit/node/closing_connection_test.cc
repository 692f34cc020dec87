// The unread replies of a connection that executes no more requests.
#include "client_fixture.h"
#include "server/connection/client_memory.h"

namespace pinkv {
namespace {

class ClosingConnectionTest : public ClientTest {
 protected:
  static uint64_t GetChargedBytes(TestClient& client) {
    constexpr std::string_view kField = "mem_clients_normal:";
    const std::string info = client.Call("INFO memory");
    return std::stoull(info.substr(info.find(kField) + kField.size()));
  }
};

TEST_F(ClosingConnectionTest, UnreadRepliesStayChargedAfterQuit) {
  constexpr size_t kReplyCount = 20;
  TestClient observer = Connect(GetPrimary());
  ASSERT_EQ(observer.Call("SET b " + std::string(kMiB, 'v')), "OK");
  TestClient client = Connect(GetPrimary());
  for (size_t index = 0; index < kReplyCount; ++index) client.Send("GET b");
  client.Send("QUIT");
  simulation_.RunFor(1s);
  EXPECT_GT(GetChargedBytes(observer), (kReplyCount - 2) * kMiB);
  for (size_t index = 0; index < kReplyCount; ++index) ASSERT_EQ(client.Receive().size(), kMiB);
  EXPECT_EQ(client.Receive(), "OK");
  EXPECT_EQ(client.Receive(), kClosed);
  EXPECT_LT(GetChargedBytes(observer), kMiB);
}

TEST_F(ClosingConnectionTest, SmallUnreadRepliesStayWithinTheClientMemory) {
  TestClient observer = Connect(GetPrimary());
  ASSERT_EQ(observer.Call("SET b " + std::string(60'000, 'v')), "OK");
  std::deque<TestClient> clients;
  for (int count = 0; count < 200; ++count) {
    clients.push_back(Connect(GetPrimary()));
    for (int index = 0; index < 150; ++index) clients.back().Send("GET b");
    simulation_.RunFor(50ms);
  }
  EXPECT_LT(GetChargedBytes(observer), kMinClientMemoryBytes);
  for (int index = 0; index < 150; ++index) ASSERT_EQ(clients.back().Receive().size(), 60'000);
}

TEST_F(ClosingConnectionTest, ThousandsOfConnectionsLowerTheClientMemoryLimitOfASmallNode) {
  TestClient observer = Connect(GetPrimary());
  const auto format_limit = [](uint64_t size_bytes) {
    return testing::HasSubstr(fmt::format("maxmemory_clients:{}\r", size_bytes));
  };
  std::deque<TestClient> clients;
  for (int count = 1; count < 2500; ++count) clients.push_back(Connect(GetPrimary()));
  EXPECT_EQ(clients.back().Call("PING"), "PONG");
  EXPECT_THAT(observer.Call("INFO memory"),
              format_limit(kMinClientMemoryBytes - 1500 * (12 * kKiB)));
  EXPECT_EQ(ComputeClientMemoryLimit(64 * kMiB, 7500), kMinClientMemoryBytes / 2);
  clients.clear();
  simulation_.RunFor(2s);
  EXPECT_THAT(observer.Call("INFO memory"), format_limit(kMinClientMemoryBytes));
  EXPECT_EQ(ComputeClientMemoryLimit(512 * kMiB, 10'000), kMinClientMemoryBytes);
  EXPECT_EQ(ComputeClientMemoryLimit(2 * kGiB, 1'000'000), 256 * kMiB);
}

TEST_F(ClosingConnectionTest, FurtherUnreadPipelinesAddNothingToScarceClientMemory) {
  constexpr int kRequestCount = 3000;
  TestClient observer = Connect(GetPrimary());
  ASSERT_EQ(observer.Call("SET {b}large " + std::string(kMiB, 'v')), "OK");
  ASSERT_EQ(observer.Call("SET b " + std::string(3000, 'v')), "OK");
  std::deque<TestClient> clients;
  for (int count = 0; count < 2; ++count) {
    clients.push_back(Connect(GetPrimary()));
    for (int index = 0; index < 60; ++index) clients.back().Send("GET {b}large");
  }
  simulation_.RunFor(2s);
  const uint64_t initial_bytes = GetChargedBytes(observer);
  ASSERT_GE(initial_bytes, kMinClientMemoryBytes / 2);
  for (int count = 0; count < 4; ++count) {
    clients.push_back(Connect(GetPrimary()));
    for (int index = 0; index < kRequestCount; ++index) clients.back().Send("GET b");
  }
  simulation_.RunFor(10s);
  EXPECT_LE(GetChargedBytes(observer), initial_bytes);
  for (int index = 0; index < kRequestCount; ++index) {
    ASSERT_EQ(clients.back().Receive().size(), 3000);
  }
}

TEST_F(ClosingConnectionTest, PausedReadersDoNotSlowAClientThatReads) {
  TestClient client = Connect(GetPrimary());
  ASSERT_EQ(client.Call("SET {b}large " + std::string(kMiB, 'v')), "OK");
  ASSERT_EQ(client.Call("SET b " + std::string(5000, 'v')), "OK");
  const auto measure_pipeline_ms = [&](TestClient& sender) {
    constexpr int kPairCount = 4000;
    const UnixMillis start_time = machine_.GetUnixTime();
    for (int index = 0; index < kPairCount; ++index) {
      sender.Send("INCR {b}count");
      sender.Send("GET b");
    }
    for (int index = 0; index < kPairCount; ++index) {
      sender.Receive();
      EXPECT_EQ(sender.Receive().size(), 5000);
    }
    return machine_.GetUnixTime() - start_time;
  };
  const int64_t undisturbed_ms = measure_pipeline_ms(client);
  std::deque<TestClient> paused_readers;
  // A reader pauses at half of the limit, and its charge then falls by what the kernel accepts.
  for (int count = 0; count < 8 && GetChargedBytes(client) < kMinClientMemoryBytes / 2; ++count) {
    paused_readers.push_back(Connect(GetPrimary()));
    for (int index = 0; index < 60; ++index) paused_readers.back().Send("GET {b}large");
    simulation_.RunFor(2s);
  }
  ASSERT_GE(GetChargedBytes(client), kMinClientMemoryBytes / 2);
  EXPECT_LE(measure_pipeline_ms(client), 2 * undisturbed_ms);
}

TEST_F(ClosingConnectionTest, HelloQuotesOnlyTheStartOfAnInvalidOption) {
  EXPECT_LT(Connect(GetPrimary()).Call("HELLO 3 " + std::string(16'000, 'x')).size(), 200);
}

}  // namespace
}  // namespace pinkv
