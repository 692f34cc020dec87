// The automatic relief of a shard whose primary's link is saturated by reads.
#include <gmock/gmock.h>

#include <algorithm>

#include "cluster/metadata/json.h"
#include "simulation/scenarios/scenario.h"

namespace pinkv {
namespace {

using testing::HasSubstr;

constexpr uint32_t kShardCount = 4;
constexpr size_t kKeysPerShard = 200;
constexpr size_t kValueBytes = 8 * kKiB;
constexpr uint64_t kLinkBytesPerSecond = 6 * kMiB;
// Together the readers of a hot spot ask for 1.6 times what one link carries.
constexpr size_t kHotReaderCount = 48;
constexpr Duration kReadInterval = 40ms;

class HotShardCluster : public Scenario {
 public:
  explicit HotShardCluster(std::string_view name)
      : Scenario(name, {.node_count = 6, .shard_count = kShardCount, .zone_count = 3}) {
    for (size_t index = 0; all_keys.size() < kShardCount * kKeysPerShard; ++index) {
      const std::string key = fmt::format("key{}", index);
      std::vector<std::string>& keys = keys_by_shard[*GetView().FindSlotOwner(ComputeSlot(key))];
      if (keys.size() == kKeysPerShard) continue;
      keys.push_back(key);
      all_keys.push_back(key);
      CallPrimary({"SET", key, MakeValue(key)});
    }
    RunFor(2s);
    simulation().network().options().bytes_per_second = kLinkBytesPerSecond;
    StartReaders(all_keys, 2 * kShardCount);
  }

  // `keys` outlives the readers, and may change.
  void StartReaders(const std::vector<std::string>& keys, size_t count) {
    for (; count > 0; --count) readers_.Spawn(ReadKeys(keys));
  }

  std::vector<OperationRecord> ListReliefs() {
    std::vector<OperationRecord> reliefs;
    for (const auto& [id, operation] : GetView().operations) {
      if (operation.record.type == OperationType::kRelieveShard)
        reliefs.push_back(operation.record);
    }
    return reliefs;
  }

  Duration MeasureMedianLatency() {
    latencies_.clear();
    RunFor(2s);
    std::ranges::sort(latencies_);
    return latencies_.at(latencies_.size() / 2);
  }

  Json GetStatus() { return Json::parse(RunAdminCommand({"status"})); }

  void Finish() {
    readers_.CancelAll();
    simulation().network().options().bytes_per_second = 0;
    HealAndCheckConvergence();
  }

  std::map<ShardId, std::vector<std::string>> keys_by_shard;
  std::vector<std::string> all_keys;

 private:
  static std::string MakeValue(const std::string& key) {
    std::string value = key;
    value.resize(kValueBytes, 'v');
    return value;
  }

  using Connections = std::map<Endpoint, std::unique_ptr<Socket>>;

  Task<Status> ReadKey(Connections& connections, std::string key) {
    const ShardRecord& shard = GetShard(*GetView().FindSlotOwner(ComputeSlot(key)));
    const Endpoint endpoint = shard.FindMember(shard.primary)->GetClientEndpoint();
    std::unique_ptr<Socket>& socket = connections[endpoint];
    if (!socket) {
      CO_ASSIGN_OR_RETURN(socket, co_await client_machine().network().Connect(endpoint));
    }
    std::string request;
    AppendRequest(request, {"GET", key});
    socket->Send(request);
    ReplyParser parser;
    CO_ASSIGN_OR_RETURN(const ReplyView reply, co_await ReceiveReply(*socket, parser));
    const std::string text = reply.ToString();
    if (text.starts_with("error")) co_return MakeError(ErrorCode::kUnavailable, "{}", text);
    EXPECT_TRUE(text.contains(key + "v")) << text.substr(0, 100);
    co_return {};
  }

  Task<> ReadKeys(const std::vector<std::string>& keys) {
    Runtime& runtime = client_machine();
    Connections connections;
    co_await runtime.Sleep(random().DrawDuration(0s, kReadInterval));
    while (true) {
      const MonotonicTime start_time = runtime.Now();
      if (co_await WithTimeout(runtime, 2s, ReadKey(connections, random().DrawElement(keys)))) {
        latencies_.push_back(runtime.Now() - start_time);
      } else {
        connections.clear();
      }
      co_await runtime.SleepUntil(start_time + kReadInterval);
    }
  }

  std::vector<Duration> latencies_;
  TaskScope readers_{client_machine()};
};

TEST(HotShardScenario, SaturatedShardIsRelievedOnceWithinAMinute) {
  HotShardCluster cluster("hot shard over many slots");
  cluster.StartLoad();
  cluster.StartReaders(cluster.keys_by_shard[{1}], kHotReaderCount);
  cluster.RunFor(10s);
  EXPECT_GT(cluster.MeasureMedianLatency(), 20ms);
  const Json status = cluster.GetStatus();
  EXPECT_THAT(status["shards"][1]["saturation"].dump(), HasSubstr("median latency"));
  EXPECT_EQ(status["shards"][0]["saturation"], nullptr);
  EXPECT_THAT(status["conditions"].dump(), HasSubstr("shard_saturated"));
  cluster.RunFor(46s);
  EXPECT_LT(cluster.MeasureMedianLatency(), 10ms);
  cluster.RunFor(30s);
  const std::vector<OperationRecord> reliefs = cluster.ListReliefs();
  ASSERT_EQ(reliefs.size(), 1);
  EXPECT_EQ(reliefs.front().state, OperationState::kSucceeded);
  EXPECT_LT(reliefs.front().bytes_total, kKeysPerShard * kValueBytes * 9 / 10);
  EXPECT_THAT(cluster.GetStatus()["conditions"], testing::IsEmpty());
  EXPECT_EQ(cluster.GetView().placements.at({1}).record.saturated_epoch, Epoch{});
  cluster.Finish();
}

TEST(HotShardScenario, ReliefNeedsNeitherTheFirstNodeNorAllShards) {
  HotShardCluster cluster("hot shard and a dead node");
  cluster.StartLoad();
  ShardId hot_shard;
  while (cluster.GetShard(hot_shard).HasVoterOn("n0")) ++hot_shard.value;
  cluster.InjectFault(FaultKind::kPowerLoss, cluster.GetNode("n0"), 2min);
  cluster.StartReaders(cluster.keys_by_shard[hot_shard], kHotReaderCount);
  cluster.RunFor(60s);
  ASSERT_THAT(cluster.ListReliefs(), testing::Not(testing::IsEmpty()));
  EXPECT_EQ(cluster.ListReliefs().front().state, OperationState::kSucceeded);
  cluster.Finish();
}

TEST(HotShardScenario, EvenOverloadMovesNoSlot) {
  HotShardCluster cluster("even overload");
  for (const auto& [shard, keys] : cluster.keys_by_shard) {
    cluster.StartReaders(keys, shard == ShardId{0} ? kHotReaderCount : kHotReaderCount / 2);
  }
  cluster.RunFor(45s);
  EXPECT_NE(cluster.GetStatus()["shards"][0]["saturation"], nullptr);
  EXPECT_THAT(cluster.GetStatus()["conditions"].dump(), HasSubstr("relief_blocked"));
  EXPECT_THAT(cluster.GetView().operations, testing::IsEmpty());
  cluster.Finish();
}

TEST(HotShardScenario, HotSpotThatMovesEveryFifteenSecondsMovesNoSlot) {
  HotShardCluster cluster("moving hot spot");
  std::vector<std::string> keys;
  // Between the halves of shard 0, back again, and then between shards.
  for (const auto& [shard, half] : {std::pair(0, 0), {0, 1}, {0, 0}, {1, 0}, {2, 0}, {1, 0}}) {
    const bool is_first = keys.empty();
    keys = cluster.keys_by_shard[ShardId{static_cast<uint32_t>(shard)}];
    std::ranges::sort(keys, {}, ComputeSlot);
    if (half == 1) std::ranges::reverse(keys);
    keys.resize(kKeysPerShard / 2);
    if (is_first) cluster.StartReaders(keys, kHotReaderCount);
    cluster.RunFor(15s);
    EXPECT_NE(cluster.GetStatus()["shards"][shard]["saturation"], nullptr);
  }
  EXPECT_THAT(cluster.GetView().operations, testing::IsEmpty());
  cluster.Finish();
}

TEST(HotShardScenario, HotSlotStaysAndIsNamedWhileItsNeighborsMove) {
  HotShardCluster cluster("hot key");
  const std::vector<std::string> hot_keys = {cluster.keys_by_shard[{2}].front()};
  const SlotId hot_slot = ComputeSlot(hot_keys.front());
  cluster.StartReaders(hot_keys, kHotReaderCount);
  cluster.StartReaders(cluster.keys_by_shard[{2}], kHotReaderCount / 6);
  cluster.RunFor(80s);
  EXPECT_EQ(cluster.ListReliefs().size(), 1);
  EXPECT_EQ(cluster.GetView().FindSlotOwner(hot_slot), ShardId{2});
  const auto has_stayed = [&](const std::string& key) {
    return cluster.GetView().FindSlotOwner(ComputeSlot(key)) == ShardId{2};
  };
  EXPECT_LT(std::ranges::count_if(cluster.keys_by_shard[{2}], has_stayed), kKeysPerShard / 10);
  const Json status = cluster.GetStatus();
  EXPECT_EQ(status["shards"][2]["saturation"]["hot_slot"], hot_slot.value);
  EXPECT_EQ(status["shards"][2]["saturation"]["hot_key"], hot_keys.front());
  EXPECT_THAT(status["conditions"].dump(), HasSubstr(fmt::format("slot {} has", hot_slot)));
  EXPECT_THAT(status["conditions"].dump(), testing::Not(HasSubstr(hot_keys.front())));
  cluster.Finish();
}

TEST(HotShardScenario, PauseStopsAndPreventsReliefs) {
  HotShardCluster cluster("paused balancer");
  cluster.StartReaders(cluster.keys_by_shard[{0}], kHotReaderCount);
  cluster.RunAdminCommand({"balancer", "pause"});
  cluster.RunFor(35s);
  EXPECT_EQ(cluster.GetStatus()["balancer_paused"], true);
  EXPECT_THAT(cluster.ListReliefs(), testing::IsEmpty());
  cluster.RunAdminCommand({"balancer", "resume"});
  cluster.WaitUntil("a relief starts", [&] { return !cluster.ListReliefs().empty(); }, 5s);
  cluster.RunAdminCommand({"balancer", "pause"});
  cluster.WaitUntilSettled();
  EXPECT_EQ(cluster.ListReliefs().front().state, OperationState::kCancelled);
  cluster.Finish();
}

}  // namespace
}  // namespace pinkv
