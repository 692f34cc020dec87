#include "server/connection/request_statistics.h"

#include <random>

#include "base/latency_histogram.h"
#include "client_fixture.h"

namespace pinkv {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;
using testing::Not;

TEST(RequestLatenciesTest, EachBucketEndsAtItsUpperBound) {
  for (size_t bucket = 0; bucket + 1 < RequestLatencies::kBucketCount; ++bucket) {
    RequestLatencies latencies;
    latencies.Add(RequestLatencies::GetUpperBound(bucket), 1);
    latencies.Add(RequestLatencies::GetUpperBound(bucket) + 1ns, 2);
    EXPECT_EQ(latencies.counts[bucket], 1) << bucket;
    EXPECT_EQ(latencies.counts[bucket + 1], 2) << bucket;
  }
  EXPECT_EQ(RequestLatencies::GetUpperBound(8 * RequestLatencies::kBucketsPerDoubling - 1),
            LatencyHistogram::GetUpperBound(7));
  RequestLatencies latencies;
  EXPECT_EQ(latencies.EstimateQuantile(0.5), std::nullopt);
  latencies.Add(-1s, 1);
  latencies.Add(24h, 1);
  EXPECT_EQ(latencies.counts.front() + latencies.counts.back(), 2);
}

class RequestSamplingTest : public testing::Test {
 protected:
  // Returns whether the request was sampled.
  bool AddRequest(std::string_view name, uint32_t key_number, Duration latency) {
    const Command& command = table_.Find(name)->command;
    const uint32_t weight = statistics_.CountRequest(command, now_);
    if (weight == 0) return false;
    const std::string key_name = std::to_string(key_number);
    const Key key{key_name, {{key_number}}};
    statistics_.AddKeys({.command = &command, .keys = {&key, 1}, .slot = ComputeSlot(key_name)},
                        weight, now_);
    statistics_.AddLatency({&command, weight, now_}, now_ + latency);
    return true;
  }

  const CommandTable table_;
  RequestStatistics statistics_{table_};
  MonotonicTime now_;
};

TEST_F(RequestSamplingTest, EstimatesABusyPortFromFewSamples) {
  constexpr int kRequestCount = 2'000'000;  // In 20 s.
  std::minstd_rand random(1);
  int sample_count = 0;
  // The period of the requests is a power of two, like that of the sampling.
  for (int index = 0; index < kRequestCount; ++index, now_ += 10us) {
    const bool is_hot = index % 8 == 0;
    sample_count +=
        AddRequest(is_hot ? "incr" : "get", is_hot ? 0 : random(), index % 32 == 1 ? 20ms : 1ms);
    if (index % 500'000 == 7) EXPECT_TRUE(AddRequest("del", 1, 3s));
  }
  EXPECT_LT(sample_count, 17'000);

  std::map<std::string_view, CommandStatistics> commands;
  for (const auto& entry : statistics_.ListCommands()) commands[entry.command->name] = entry;
  EXPECT_EQ(commands["incr"].call_count, kRequestCount / 8);
  EXPECT_NEAR(commands["incr"].latencies.GetCount(), kRequestCount / 8.0, kRequestCount / 80.0);
  EXPECT_NEAR(*commands["get"].latencies.EstimateQuantile(0.5) / 1.0ms, 1, 0.25);
  EXPECT_NEAR(*commands["get"].latencies.EstimateQuantile(0.99) / 1.0ms, 20, 5);
  EXPECT_EQ(commands["del"].latencies.sum_seconds, 12);

  const HotSpots spots = statistics_.key_samples().FindHotSpots(now_);
  ASSERT_EQ(spots.keys.size(), 1);
  EXPECT_EQ(spots.keys[0].key, "0");
  EXPECT_NEAR(spots.keys[0].writes_per_second, 12'500, 3'500);
  EXPECT_EQ(spots.slots.at(0).slot, ComputeSlot("0"));

  now_ += 1min;
  EXPECT_THAT(statistics_.key_samples().FindHotSpots(now_).keys, testing::IsEmpty());
  AddRequest("get", 0, 1ms);
  now_ += 2s;
  for (int index = 0; index < 100; ++index) EXPECT_TRUE(AddRequest("get", 0, 1ms));
}

TEST_F(ClientTest, InfoCountsCallsErrorsAndLookups) {
  TestClient client = Connect(GetPrimary());
  client.CallPipeline({"SET b 1", "GET b", "GET c", "GET a", "HGET b field", "UNKNOWN",
                       "SET {b}expiring 1 PX 10", "EVAL return{err='SECRET'} 0"});
  simulation_.RunFor(2s);
  EXPECT_THAT(client.Call("INFO"), Not(HasSubstr("cmdstat_")));
  const std::string info = client.Call("INFO all");
  for (const char* pattern :
       {"cmdstat_get:calls=2,[^\r]*,rejected_calls=1,failed_calls=0\r",
        "cmdstat_hget:calls=1,[^\r]*,rejected_calls=0,failed_calls=1\r",
        "errorstat_MOVED:count=1\r", "errorstat_WRONGTYPE:count=1\r", "errorstat_ERR:count=1\r",
        "errorstat_OTHER:count=1\r", "total_error_replies:4\r", "keyspace_hits:2\r",
        "keyspace_misses:1\r", "expired_keys:1\r", "blocked_clients:0\r"}) {
    EXPECT_THAT(info, ContainsRegex(pattern));
  }
  EXPECT_THAT(info, Not(HasSubstr("SECRET")));
  client.Send("WAIT 3 5000");
  simulation_.RunFor(1s);
  EXPECT_THAT(Connect(GetPrimary()).Call("INFO clients"), HasSubstr("blocked_clients:1\r"));
}

TEST_F(ClientTest, LatencyIncludesTheWaitForTheCommit) {
  const Endpoint primary = GetPrimary();
  TestClient client = Connect(primary);
  ASSERT_EQ(client.Call("SET b 0"), "OK");
  for (const auto& [host, machine] : node_machines_) {
    if (host != primary.host) simulation_.network().BlockLink(host, primary.host);
  }
  client.Send("INCR b");
  simulation_.RunFor(70ms);
  for (const auto& [host, machine] : node_machines_) {
    if (host != primary.host) simulation_.network().UnblockLink(host, primary.host);
  }
  ASSERT_EQ(client.Receive(), "1");
  EXPECT_THAT(client.Call("LATENCY HISTOGRAM incr absent"),
              testing::MatchesRegex(R"(\[incr \[calls 1 histogram_usec \[[0-9]{6} 1\]\]\])"));
  EXPECT_EQ(client.Call("SLOWLOG LEN"), "0");
}

TEST_F(ClientTest, SlotStatisticsOrderTheOwnedSlots) {
  TestClient client = Connect(GetPrimary());
  client.CallPipeline({"SET b 1", "SET {b}2 1", "SET c 123456789", "GET c", "GET a"});
  simulation_.RunFor(1s);
  const std::string slot_b =
      "[3300 [key-count 2 cpu-usec 0 network-bytes-in 57 network-bytes-out 10]]";
  const std::string slot_c =
      "[7365 [key-count 1 cpu-usec 0 network-bytes-in 55 network-bytes-out 20]]";
  EXPECT_EQ(client.Call("CLUSTER SLOT-STATS ORDERBY key-count LIMIT 2"),
            fmt::format("[{} {}]", slot_b, slot_c));
  EXPECT_EQ(client.Call("CLUSTER SLOT-STATS ORDERBY network-bytes-out DESC LIMIT 2"),
            fmt::format("[{} {}]", slot_c, slot_b));
  EXPECT_THAT(client.Call("CLUSTER SLOT-STATS ORDERBY key-count ASC"),
              testing::MatchesRegex(R"(\[\[0 .*\[15 [^[]*\[[^[]*)"));
  EXPECT_EQ(client.Call("CLUSTER SLOT-STATS SLOTSRANGE 3300 3300"), fmt::format("[{}]", slot_b));
  EXPECT_EQ(client.Call("CLUSTER SLOT-STATS SLOTSRANGE 8192 16383"), "[]");
  EXPECT_EQ(Connect({"n1", 7000}).Call("CLUSTER SLOT-STATS ORDERBY cpu-usec"), "[]");
}

}  // namespace
}  // namespace pinkv
