// What each common command costs, in counts that do not depend on the machine. A change that makes
// a command cheaper lowers its budget here; one that makes it more expensive needs a reason.
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <string>
#include <vector>

#include "simulation/scenarios/scenario.h"

namespace pinkv {
namespace {

constexpr ShardId kShard{0};
constexpr int kRequestCount = 32;
constexpr int kMemberCount = 60'000;
// Long enough that disk operations, loop turns and the client's link are negligible beside it.
constexpr Duration kTimeUnit = 4ms;

// Means per request, apart from the two medians. Disk reads are those of all copies.
struct Cost {
  int tick_count = 0;        // Commit intervals until the reply, for a client that never pauses.
  int round_trip_count = 0;  // Between copies, one after the other.
  double read_count = 0;
  double read_bytes = 0;
  double log_bytes = 0;
};

enum class KeyType { kAbsent, kSession, kCounter, kCart, kLeaderboard };

struct CommandBudget {
  std::string name;
  KeyType key_type;
  // KEY, VALUE, MEMBER and RANK are replaced for each request.
  std::vector<std::string> command;
  Cost cached;
  Cost cold;
  bool is_sent_to_replica = false;
  // Replaces `cold` for the seeds with which the command takes one more read in total.
  std::optional<Cost> cold_with_extra_read = std::nullopt;
};

void PrintTo(const CommandBudget& budget, std::ostream* output) { *output << budget.name; }

std::vector<CommandBudget> ListBudgets() {
  using enum KeyType;
  return {
      {"Get", kSession, {"GET", "KEY"}, {1, 1, 0, 0, 0}, {1, 1, 1, 332, 0}},
      {"GetOnReplica", kSession, {"GET", "KEY"}, {1, 2, 0, 0, 46}, {1, 2, 1, 332, 46}, true},
      {"GetAbsent", kAbsent, {"GET", "KEY"}, {1, 1, 0, 0, 0}, {1, 1, 0, 0, 0}},
      {"Exists", kSession, {"EXISTS", "KEY"}, {1, 1, 0, 0, 0}, {1, 1, 0, 0, 0}},
      {"Set", kSession, {"SET", "KEY", "VALUE"}, {1, 1, 0, 0, 164}, {1, 1, 0, 0, 164}},
      {"SetWithTtl",
       kSession,
       {"SET", "KEY", "VALUE", "EX", "3600"},
       {1, 1, 0, 0, 172},
       {1, 1, 0, 0, 172}},
      {"GetAndRenew",
       kSession,
       {"GETEX", "KEY", "EX", "3600"},
       {1, 1, 0, 0, 70},
       {1, 1, 1, 332, 70}},
      {"Expire", kSession, {"EXPIRE", "KEY", "3600"}, {1, 1, 0, 0, 70}, {1, 1, 0, 0, 70}},
      {"Delete", kSession, {"DEL", "KEY"}, {1, 1, 0, 0, 62}, {1, 1, 0, 0, 62}},
      {"Increment", kCounter, {"INCR", "KEY"}, {1, 1, 0, 0, 68}, {1, 1, 1, 26, 68}},
      {"CartRead", kCart, {"HGETALL", "KEY"}, {1, 1, 0, 0, 0}, {1, 1, 1, 248, 0}},
      {"CartSet", kCart, {"HSET", "KEY", "item3", "VALUE"}, {1, 1, 0, 0, 297}, {1, 1, 1, 248, 297}},
      {"CartIncrement",
       kCart,
       {"HINCRBY", "KEY", "item2", "1"},
       {1, 1, 0, 0, 297},
       {1, 1, 1, 248, 297}},
      {"CartDelete", kCart, {"HDEL", "KEY", "item1"}, {1, 1, 0, 0, 189}, {1, 1, 1, 248, 189}},
      {"Score", kLeaderboard, {"ZSCORE", "KEY", "MEMBER"}, {1, 1, 0, 0, 0}, {1, 1, 1, 4100, 0}},
      {"ScoreIncrement",
       kLeaderboard,
       {"ZINCRBY", "KEY", "1", "MEMBER"},
       {1, 1, 0, 0, 90},
       {1, 1, 1, 4100, 90}},
      {"Rank", kLeaderboard, {"ZREVRANK", "KEY", "MEMBER"}, {1, 1, 0, 0, 0}, {1, 1, 2.1, 8400, 0}},
      {"Top",
       kLeaderboard,
       {"ZREVRANGE", "KEY", "0", "9", "WITHSCORES"},
       {1, 1, 0, 0, 0},
       {1, 1, 0.094, 103, 0},
       false,
       Cost{1, 1, 0.125, 610, 0}},
      {"Page",
       kLeaderboard,
       {"ZRANGE", "KEY", "RANK", "RANK"},
       {1, 1, 0, 0, 0},
       {1, 1, 1.1, 4300, 0}},
      {"Script",
       kCounter,
       {"EVAL", "return redis.call('INCR', KEYS[1])", "1", "KEY"},
       {1, 1, 0, 0, 68},
       {1, 1, 1, 26, 68}},
  };
}

// What the latency of a request is a multiple of.
enum class LatencyUnit { kTick, kRoundTrip };

class CostScenario : public Scenario {
 public:
  CostScenario(const CommandBudget& budget, bool is_cold, LatencyUnit unit)
      : Scenario(budget.name, MakeOptions(unit)), budget_(budget) {
    Connect(GetPrimaryNode(kShard));
    CreateKeys();
    if (is_cold) WriteOtherKeys();
    for (SimulatedNode& node : nodes()) WaitForCheckpoint(node);
    if (is_cold) RestartNodes();
    Connect(budget.is_sent_to_replica ? FindReplicaNode() : GetPrimaryNode(kShard));
    if (!is_cold) ReadKeys();
    if (unit == LatencyUnit::kRoundTrip) DelayPeerLinks();
    RunFor(2s);
  }

  // Sets both medians to the latency in units.
  Cost MeasureRequests() {
    const DiskCounters initial_reads = SumDiskReads();
    const LogAddress initial_end = GetLogEnd();
    std::vector<Duration> latencies;
    for (int index = 0; index < kRequestCount; ++index) {
      const MonotonicTime start_time = client_machine().Now();
      Call(MakeRequest(index));
      latencies.push_back(client_machine().Now() - start_time);
    }
    std::ranges::sort(latencies);
    const int unit_count =
        static_cast<int>((latencies[kRequestCount / 2] + kTimeUnit / 2) / kTimeUnit);
    RunFor(100ms);  // The replicas apply the writes.
    const DiskCounters reads = SumDiskReads();
    const auto compute_mean = [](uint64_t sum) { return static_cast<double>(sum) / kRequestCount; };
    return {unit_count, unit_count, compute_mean(reads.read_count - initial_reads.read_count),
            compute_mean(reads.read_bytes - initial_reads.read_bytes),
            compute_mean(GetLogEnd().value - initial_end.value)};
  }

 private:
  static ClusterOptions MakeOptions(LatencyUnit unit) {
    ClusterOptions options{.node_count = 3, .shard_count = 1};
    options.node.checkpoint_interval = 1h;
    options.node.segment_size_bytes = 16 * kMiB;
    options.node.memory_bytes = 256 * kMiB;
    if (unit == LatencyUnit::kTick) {
      options.node.group_commit = {.interval = kTimeUnit, .is_adaptive = false};
    }
    options.disk.min_latency = options.disk.max_latency = 10us;
    options.network.min_latency = options.network.max_latency = 10us;
    options.network.fragmentation_probability = 0;
    return options;
  }

  static std::string MakeMember(int rank) { return fmt::format("player:{:08}", rank); }
  static int SelectRank(int index) { return (2 * index + 1) * kMemberCount / (2 * kRequestCount); }

  std::string MakeKeyName(int index) const {
    return budget_.key_type == KeyType::kLeaderboard ? "board"
                                                     : fmt::format("{{{:02}}}:shopper", index);
  }

  std::string DrawValue(size_t size) {
    std::string value(size, '\0');
    std::ranges::generate(value, [&] { return static_cast<char>(random().DrawBits()); });
    return value;
  }

  std::vector<std::string> MakeRequest(int index) {
    std::vector<std::string> request = budget_.command;
    for (std::string& argument : request) {
      if (argument == "KEY") argument = MakeKeyName(index);
      if (argument == "VALUE") argument = DrawValue(100);
      if (argument == "MEMBER") argument = MakeMember(SelectRank(index));
      if (argument == "RANK") argument = std::to_string(SelectRank(index));
    }
    return request;
  }

  void Connect(SimulatedNode& node) {
    const Endpoint endpoint =
        GetShard(kShard).FindMember(node.FindCopy(kShard)->id)->GetClientEndpoint();
    socket_ = simulation()
                  .RunTask(client_machine(), client_machine().network().Connect(endpoint))
                  .value();
    parser_ = {};
    if (&node != &GetPrimaryNode(kShard)) Call({"READONLY"});
  }

  void Call(const std::vector<std::string>& request) {
    std::string bytes;
    AppendRequest(bytes, std::vector<std::string_view>(request.begin(), request.end()));
    const auto exchange = [&]() -> Task<Result<ReplyView>> {
      socket_->Send(bytes);
      co_return co_await ReceiveReply(*socket_, parser_);
    };
    const ReplyView reply = simulation().RunTask(client_machine(), exchange()).value();
    PINKV_CHECK(reply.type() != ReplyType::kError, "{}: {}", request.front(), reply.text());
  }

  void CreateKeys() {
    for (int index = 0; index < kRequestCount; ++index) {
      const std::string key = MakeKeyName(index);
      if (budget_.key_type == KeyType::kSession) Call({"SET", key, DrawValue(300), "EX", "7200"});
      if (budget_.key_type == KeyType::kCounter) Call({"SET", key, "1000"});
      if (budget_.key_type == KeyType::kCart) {
        Call({"HSET", key, "item1", DrawValue(100), "item2", "1", "item3", DrawValue(100)});
        Call({"EXPIRE", key, "7200"});
      }
    }
    if (budget_.key_type != KeyType::kLeaderboard) return;
    for (int rank = 0; rank < kMemberCount;) {
      std::vector<std::string> request = {"ZADD", MakeKeyName(0)};
      for (const int end = rank + 2000; rank < end; ++rank) {
        request.insert(request.end(), {std::to_string(rank), MakeMember(rank)});
      }
      Call(request);
    }
  }

  // They share the slots and chunks of the measured keys, so that a read of too many bytes shows.
  void WriteOtherKeys() {
    for (int tag = 0; tag < kRequestCount; ++tag) {
      std::vector<std::string> request = {"MSET"};
      for (int index = 0; index < 128; ++index) {
        request.insert(request.end(), {fmt::format("{{{:02}}}:{}", tag, index), DrawValue(1000)});
      }
      Call(request);
    }
  }

  // Fills the caches without changing a key.
  void ReadKeys() {
    for (int index = 0; index < kRequestCount; ++index) {
      const std::string key = MakeKeyName(index);
      if (budget_.key_type == KeyType::kLeaderboard) {
        Call({"ZRANK", key, MakeMember(SelectRank(index))});
        Call({"ZREVRANGE", key, "0", "9"});
      } else {
        Call({budget_.key_type == KeyType::kCart ? "HGETALL" : "GET", key});
      }
    }
  }

  void WaitForCheckpoint(SimulatedNode& node) {
    Store& store = node.FindCopy(kShard)->store;
    PINKV_CHECK(simulation().RunTask(node.machine(), store.WaitForCheckpoint(GetLogEnd())));
  }

  // Empties the caches.
  void RestartNodes() {
    for (SimulatedNode& node : nodes()) node.Crash();
    for (SimulatedNode& node : nodes()) node.Start();
    WaitUntilSettled();
  }

  void DelayPeerLinks() {
    for (const SimulatedNode& from : nodes()) {
      for (const SimulatedNode& to : nodes()) {
        if (&from != &to)
          simulation().network().SetLinkDelay(from.name(), to.name(), kTimeUnit / 2);
      }
    }
  }

  LogAddress GetLogEnd() { return GetPrimaryNode(kShard).FindCopy(kShard)->store.GetPendingEnd(); }

  DiskCounters SumDiskReads() {
    DiskCounters sum;
    for (const SimulatedNode& node : nodes()) {
      sum.read_count += node.disk().counters().read_count;
      sum.read_bytes += node.disk().counters().read_bytes;
    }
    return sum;
  }

  const CommandBudget& budget_;
  std::unique_ptr<Socket> socket_;
  ReplyParser parser_;
};

Cost MeasureCost(const CommandBudget& budget, bool is_cold) {
  Cost cost = CostScenario(budget, is_cold, LatencyUnit::kRoundTrip).MeasureRequests();
  cost.tick_count = CostScenario(budget, is_cold, LatencyUnit::kTick).MeasureRequests().tick_count;
  fmt::print("cost: {{{}, {}, {:.2g}, {:.0f}, {:.0f}}}\n", cost.tick_count, cost.round_trip_count,
             cost.read_count, cost.read_bytes, cost.log_bytes);
  return cost;
}

// The lower limits keep the budgets current, and fail if a cold request finds its data cached.
void ExpectCost(const Cost& actual, const Cost& budget) {
  EXPECT_EQ(actual.tick_count, budget.tick_count);
  EXPECT_EQ(actual.round_trip_count, budget.round_trip_count);
  // The position of a record in its blocks depends on the cluster's hash seed.
  EXPECT_NEAR(actual.read_count, budget.read_count, 0.15 * budget.read_count);
  EXPECT_NEAR(actual.read_bytes, budget.read_bytes, 0.25 * budget.read_bytes);
  EXPECT_NEAR(actual.log_bytes, budget.log_bytes, 4);
}

using RequestCostTest = testing::TestWithParam<CommandBudget>;

TEST_P(RequestCostTest, Cached) { ExpectCost(MeasureCost(GetParam(), false), GetParam().cached); }

TEST_P(RequestCostTest, Cold) {
  const Cost cost = MeasureCost(GetParam(), true);
  const std::optional<Cost>& higher = GetParam().cold_with_extra_read;
  ExpectCost(cost, higher && cost.read_count >= higher->read_count ? *higher : GetParam().cold);
}

INSTANTIATE_TEST_SUITE_P(Commands, RequestCostTest, testing::ValuesIn(ListBudgets()),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace pinkv
