#include "tools/cli/activity_summary.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace pinkv {
namespace {

constexpr size_t kMaxHotSpotCount = 100;

// 0 if the counter has restarted.
uint64_t ComputeIncrease(uint64_t previous, uint64_t current) {
  return current - std::min(previous, current);
}

Json RoundForOutput(double value) { return std::round(value * 1000) / 1000; }

// The rates of some copies.
class Load {
 public:
  void AddCopy(const CopyActivity& previous, const CopyActivity& current, double seconds) {
    const auto get_rate = [&](uint64_t CopyActivity::* counter) {
      return static_cast<double>(ComputeIncrease(previous.*counter, current.*counter)) / seconds;
    };
    requests_ += get_rate(&CopyActivity::request_count);
    writes_ += get_rate(&CopyActivity::write_count);
    errors_ += get_rate(&CopyActivity::error_count);
    lookups_ += get_rate(&CopyActivity::cache_lookup_count);
    misses_ += get_rate(&CopyActivity::cache_miss_count);
    disk_reads_ += get_rate(&CopyActivity::disk_read_count);
    for (size_t bucket = 0; bucket < RequestLatencies::kBucketCount; ++bucket) {
      latencies_.counts[bucket] +=
          ComputeIncrease(previous.latencies.counts[bucket], current.latencies.counts[bucket]);
    }
  }

  // A figure that is not known is null.
  Json ToJson(bool is_measured) const {
    const auto get_quantile = [&](double quantile) {
      const std::optional<Duration> latency = latencies_.EstimateQuantile(quantile);
      return latency ? RoundForOutput(std::chrono::duration<double, std::milli>(*latency).count())
                     : Json();
    };
    Json figures = {{"requests_per_second", RoundForOutput(requests_)},
                    {"writes_per_second", RoundForOutput(writes_)},
                    {"errors_per_second", RoundForOutput(errors_)},
                    {"p50_ms", get_quantile(0.5)},
                    {"p99_ms", get_quantile(0.99)},
                    {"cache_hit_ratio",
                     lookups_ > 0 ? RoundForOutput(std::max(1 - misses_ / lookups_, 0.0)) : Json()},
                    {"disk_reads_per_second", RoundForOutput(disk_reads_)}};
    if (!is_measured) std::fill(figures.begin(), figures.end(), Json());
    return figures;
  }

 private:
  double requests_ = 0;
  double writes_ = 0;
  double errors_ = 0;
  double lookups_ = 0;
  double misses_ = 0;
  double disk_reads_ = 0;
  RequestLatencies latencies_;
};

// Sums the rates of a key or a slot over the copies of a shard.
class HotSpotList {
 public:
  void AddSpots(ShardId shard, const std::vector<HotSpot>& spots) {
    for (const HotSpot& spot : spots) {
      auto& [requests, writes] = rates_[{shard, spot.slot, spot.key}];
      requests += spot.requests_per_second;
      writes += spot.writes_per_second;
    }
  }

  Json ToJson(bool has_keys) const {
    std::vector<std::pair<Id, Rates>> entries(rates_.begin(), rates_.end());
    std::ranges::sort(entries, std::greater{},
                      [](const auto& entry) { return std::tie(entry.second, entry.first); });
    entries.resize(std::min(entries.size(), kMaxHotSpotCount));
    Json rows = Json::array();
    for (const auto& [id, rates] : entries) {
      const auto& [shard, slot, key] = id;
      rows.push_back({{"shard", shard},
                      {"slot", slot},
                      {"requests_per_second", RoundForOutput(rates.first)},
                      {"writes_per_second", RoundForOutput(rates.second)}});
      if (has_keys) rows.back()["key"] = key;
    }
    return rows;
  }

 private:
  using Id = std::tuple<ShardId, SlotId, std::string>;
  using Rates = std::pair<double, double>;  // Requests and writes.

  std::map<Id, Rates> rates_;
};

class Summarizer {
 public:
  // `previous` is null if the node did not answer then.
  Json AddNode(const NodeActivity* previous, const NodeActivity& current) {
    const bool is_measured = previous != nullptr && previous->started_at == current.started_at &&
                             previous->monotonic_time_us < current.monotonic_time_us;
    const auto elapsed_us = static_cast<double>(
        is_measured ? current.monotonic_time_us - previous->monotonic_time_us : 0);
    Load node_load;
    for (const CopyActivity& copy : current.copies) {
      ShardLoad& shard = shards_[copy.shard];
      if (copy.is_primary) shard = {shard.load, current.name, is_measured, copy.saturation};
      hot_slots_.AddSpots(copy.shard, copy.hot_spots.slots);
      hot_keys_.AddSpots(copy.shard, copy.hot_spots.keys);
      if (!is_measured) continue;
      const auto earlier = std::ranges::find(previous->copies, copy.shard, &CopyActivity::shard);
      const bool is_new =
          earlier == previous->copies.end() || earlier->request_count > copy.request_count;
      for (Load* load : {&node_load, &shard.load, &total_}) {
        load->AddCopy(is_new ? CopyActivity{} : *earlier, copy, elapsed_us / 1e6);
      }
    }
    Json row = node_load.ToJson(is_measured);
    row["primaries"] = std::ranges::count_if(current.copies, &CopyActivity::is_primary);
    if (is_measured) {
      const int64_t cpu_time_us = current.cpu_time_per_core_us - previous->cpu_time_per_core_us;
      row["cpu_utilization"] = RoundForOutput(static_cast<double>(cpu_time_us) / elapsed_us);
    }
    row["detail"] = "";
    return row;
  }

  Json DescribeShard(ShardId id) {
    const ShardLoad& shard = shards_[id];
    Json row = shard.load.ToJson(shard.is_measured);
    row.update({{"id", id}, {"primary", shard.primary}, {"saturation", shard.saturation}});
    return row;
  }

  Json DescribeCluster() const {
    return {{"total", total_.ToJson(/*is_measured=*/true)},
            {"hot_slots", hot_slots_.ToJson(/*has_keys=*/false)},
            {"hot_keys", hot_keys_.ToJson(/*has_keys=*/true)}};
  }

 private:
  struct ShardLoad {
    Load load;
    // These describe the node of the primary, if that has answered.
    std::optional<std::string> primary;
    bool is_measured = false;
    std::optional<ShardSaturation> saturation{};
  };

  Load total_;
  std::map<ShardId, ShardLoad> shards_;
  HotSpotList hot_slots_;
  HotSpotList hot_keys_;
};

bool IsRunningMove(const Json& operation) {
  return operation.at("state") == "running" &&
         (operation.at("type") == "sync" || operation.at("type") == "migration");
}

// A migration counts for the shard that receives the slots, and for the node of its primary.
void AddMoves(const Json& operations, Json& summary) {
  Json& moves = summary["moves"] = Json::array();
  std::copy_if(operations.begin(), operations.end(), std::back_inserter(moves), IsRunningMove);
  std::map<Json, int> node_move_counts;
  for (Json& shard : summary.at("shards")) {
    int move_count = 0;
    for (const Json& move : moves) {
      if (move.at("shard") != shard.at("id")) continue;
      ++move_count;
      ++node_move_counts[move.at("type") == "sync" ? move.at("target_node") : shard.at("primary")];
      ++node_move_counts[move.at("source_node")];
    }
    shard["moves"] = move_count;
  }
  for (Json& node : summary.at("nodes")) node["moves"] = node_move_counts[node.at("name")];
}

}  // namespace

Json SummarizeActivity(const Json& overview, const ActivityRound& previous,
                       const ActivityRound& current) {
  Summarizer summarizer;
  Json nodes = Json::array();
  for (const auto& [name, activity] : current) {
    Json row = Load().ToJson(/*is_measured=*/false);
    row.update({{"name", name},
                {"up", activity.has_value()},
                {"primaries", nullptr},
                {"cpu_utilization", nullptr}});
    if (activity) {
      const auto earlier = previous.find(name);
      const bool has_earlier = earlier != previous.end() && earlier->second;
      row.update(summarizer.AddNode(has_earlier ? &*earlier->second : nullptr, *activity));
    } else {
      row["detail"] = activity.error().message;
    }
    nodes.push_back(std::move(row));
  }
  Json summary = summarizer.DescribeCluster();
  summary.update({{"nodes", std::move(nodes)}, {"shards", Json::array()}});
  for (const Json& shard : overview.at("shards")) {
    summary["shards"].push_back(summarizer.DescribeShard(shard.at("id").get<ShardId>()));
  }
  AddMoves(overview.at("operations"), summary);
  return summary;
}

}  // namespace pinkv
