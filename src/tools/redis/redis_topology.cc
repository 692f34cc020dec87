#include "tools/redis/redis_topology.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "runtime/async/combinators.h"

namespace pinkv {
namespace {

// A paused node delays the next one by this much.
constexpr Duration kTopologyTimeout = 2s;
constexpr size_t kMaxConcurrentSeedCount = 64;

bool IsClusterDisabled(ReplyView reply) {
  return reply.type() == ReplyType::kError &&
         (reply.text().contains("cluster support disabled") ||
          reply.text().contains("Cluster mode is not enabled") ||
          reply.text().contains("unknown command"));
}

// [first slot, last slot, [host, port, id, ...], ...]
bool IsSlotRangeEntry(ReplyView entry) {
  if (entry.size() < 3) return false;
  for (size_t index = 2; index < entry.size(); ++index) {
    if (entry[index].size() < 3 || !std::in_range<uint16_t>(entry[index][1].integer()))
      return false;
  }
  return entry[0].integer() >= 0 && entry[0].integer() <= entry[1].integer() &&
         entry[1].integer() < kSlotCount;
}

Endpoint ParseNodeEndpoint(ReplyView node, const Endpoint& source) {
  return {node[0].text().empty() ? source.host : std::string(node[0].text()),
          static_cast<uint16_t>(node[1].integer())};
}

}  // namespace

const RedisShard* RedisTopology::FindShard(SlotId slot) const {
  const auto shard = std::ranges::find_if(
      shards, [slot](const RedisShard& candidate) { return candidate.slots.Contains(slot); });
  return shard != shards.end() ? &*shard : nullptr;
}

SlotSet RedisTopology::GetAssignedSlots() const {
  SlotSet slots;
  for (const RedisShard& shard : shards) slots = slots | shard.slots;
  return slots;
}

Result<RedisTopology> ParseRedisTopology(ReplyView reply, const Endpoint& source) {
  if (IsClusterDisabled(reply)) {
    return RedisTopology{.shards = {{SlotSet::All(), source, {}, {source.ToString()}}}};
  }
  const auto reject = [&](ReplyView part) {
    return MakeError(ErrorCode::kUnavailable, "CLUSTER SLOTS returned {}", part.ToString());
  };
  if (reply.type() != ReplyType::kArray) return reject(reply);
  std::vector<RedisShard> shards;
  std::map<std::string_view, size_t> indexes_by_primary;
  for (const ReplyView entry : reply) {
    if (!IsSlotRangeEntry(entry)) return reject(entry);
    const auto [position, is_new] = indexes_by_primary.emplace(entry[2][2].text(), shards.size());
    if (is_new) {
      RedisShard& shard = shards.emplace_back();
      shard.primary = ParseNodeEndpoint(entry[2], source);
      for (size_t index = 2; index < entry.size(); ++index) {
        if (index > 2) shard.replicas.push_back(ParseNodeEndpoint(entry[index], source));
        shard.node_ids.emplace_back(entry[index][2].text());
      }
    }
    SlotSet& slots = shards[position->second].slots;
    slots = slots | SlotSet({static_cast<uint16_t>(entry[0].integer())},
                            {static_cast<uint16_t>(entry[1].integer())});
  }
  std::ranges::sort(shards, {},
                    [](const RedisShard& shard) { return shard.slots.ranges().front().first; });
  return RedisTopology{.is_cluster = true, .shards = std::move(shards)};
}

Task<Result<RedisConnection>> RedisCluster::Connect(Endpoint endpoint) const {
  CO_ASSIGN_OR_RETURN(
      RedisConnection connection,
      co_await RedisConnection::Open(runtime_, std::move(endpoint), location_.credentials));
  if (const uint32_t database = location_.database.value_or(0); database != 0) {
    CO_RETURN_IF_ERROR(co_await connection.Call({"SELECT", fmt::to_string(database)}));
  }
  co_return connection;
}

Task<Result<RedisCluster::NodeView>> RedisCluster::FetchView(Endpoint endpoint) const {
  CO_ASSIGN_OR_RETURN(RedisConnection connection, co_await Connect(endpoint));
  connection.Send({"CLUSTER", "SLOTS"});
  CO_ASSIGN_OR_RETURN(const ReplyView reply, co_await connection.ReceiveReply());
  if (!IsClusterDisabled(reply)) CO_RETURN_IF_ERROR(CheckReply(reply));
  NodeView view;
  CO_ASSIGN_OR_RETURN(view.topology, ParseRedisTopology(reply, endpoint));
  if (view.topology.is_cluster) co_return view;
  CO_ASSIGN_OR_RETURN(const ReplyView info, co_await connection.Call({"INFO"}));
  view.is_single_replica = FindInfoField(info.text(), "role") == "slave";
  view.replication_id = FindInfoField(info.text(), "master_replid").value_or("");
  // A primary that restarts from a snapshot reports that snapshot's history too.
  if (FindInfoField(info.text(), "total_net_repl_input_bytes") != "0") {
    view.inherited_id = FindInfoField(info.text(), "master_replid2");
  }
  co_return view;
}

void RedisCluster::SetFollowedServer(FollowedServer server) {
  std::erase(nodes_, server.endpoint);
  nodes_.insert(nodes_.begin(), server.endpoint);
  followed_server_ = std::move(server);
}

RedisTopology RedisCluster::FollowServer(NodeView view) {
  SetFollowedServer({view.topology.shards.front().primary, std::move(view.replication_id)});
  return std::move(view.topology);
}

Status RedisCluster::CheckContinuity(const Endpoint& node, const NodeView& view) const {
  if (!cluster_node_ids_.empty()) {
    const auto has_known_node = [&](const RedisShard& shard) {
      return std::ranges::any_of(
          shard.node_ids, [&](const std::string& id) { return cluster_node_ids_.contains(id); });
    };
    if (std::ranges::any_of(view.topology.shards, has_known_node)) return {};
    return MakeError(ErrorCode::kUnavailable, "{} is not a node of the same cluster",
                     node.ToString());
  }
  if (view.topology.is_cluster || !followed_server_ || followed_server_->endpoint == node ||
      view.HasHistory(followed_server_->replication_id)) {
    return {};
  }
  return MakeError(ErrorCode::kUnavailable,
                   "{0} is not a successor of {1}, so it may have outdated data. If {0} is the "
                   "right server, run this command with a URL that omits {1}",
                   node.ToString(), followed_server_->endpoint.ToString());
}

void RedisCluster::AddNodes(const RedisTopology& topology) {
  const auto add_node = [&](const Endpoint& node) {
    if (std::ranges::count(nodes_, node) == 0) nodes_.push_back(node);
  };
  for (const RedisShard& shard : topology.shards) {
    add_node(shard.primary);
    std::ranges::for_each(shard.replicas, add_node);
    if (topology.is_cluster) cluster_node_ids_.insert(shard.node_ids.begin(), shard.node_ids.end());
  }
}

Task<Result<RedisTopology>> RedisCluster::FetchTopology() {
  const std::vector<Endpoint> nodes = nodes_;
  std::optional<NodeView> fallback;  // Unless a later node is a primary with the followed history.
  std::optional<Error> first_error;
  std::optional<Error> continuity_error;
  for (const Endpoint& node : nodes) {
    Result<NodeView> view = co_await WithTimeout(runtime_, kTopologyTimeout, FetchView(node));
    if (view) {
      if (const Status status = CheckContinuity(node, *view); !status) {
        continuity_error = status.error();
        continue;
      }
      if (view->topology.is_cluster) {
        AddNodes(view->topology);
        // A node that is cut off keeps an old view, so no node of a cluster is always the first.
        std::ranges::rotate(nodes_, nodes_.begin() + 1);
        co_return std::move(view->topology);
      }
      if (view->is_single_replica) {
        // A followed server that has become a replica leads to its new primary.
        if (followed_server_ && followed_server_->endpoint == node) {
          followed_server_->replication_id = view->replication_id;
        }
      } else if (!followed_server_ || view->HasHistory(followed_server_->replication_id)) {
        co_return FollowServer(std::move(*view));
      }
      if (!fallback) fallback = std::move(*view);
      continue;
    }
    Error error = view.error();
    if (!error.message.contains(node.ToString())) {
      error.message = fmt::format("{}: {}", node.ToString(), error.message);
    }
    if (!IsTransientError(error)) co_return std::unexpected(std::move(error));
    if (!first_error) first_error = std::move(error);
  }
  if (fallback) {
    // A concurrent call may have found a successor meanwhile.
    CO_RETURN_IF_ERROR(CheckContinuity(fallback->topology.shards.front().primary, *fallback));
    co_return FollowServer(std::move(*fallback));
  }
  if (first_error && continuity_error) first_error->message += "; " + continuity_error->message;
  co_return std::unexpected(first_error.value_or(continuity_error.value_or(Error{})));
}

bool RedisCluster::NodeView::SharesDataWith(const NodeView& other) const {
  // One server can have several addresses.
  if (!topology.is_cluster) return replication_id == other.replication_id;
  std::set<std::string_view> ids;
  for (const RedisShard& shard : topology.shards) {
    ids.insert(shard.node_ids.begin(), shard.node_ids.end());
  }
  return std::ranges::any_of(other.topology.shards, [&](const RedisShard& shard) {
    return ids.contains(shard.node_ids.front());
  });
}

Task<Status> RedisCluster::CheckSeedsShareData() const {
  const std::vector<Endpoint>& seeds = location_.seeds;
  std::optional<std::pair<Endpoint, NodeView>> first;
  const auto check_seed = [&](size_t index) -> Task<Status> {
    const auto view = co_await WithTimeout(runtime_, kTopologyTimeout, FetchView(seeds[index]));
    if (!view || view->is_single_replica || view->topology.shards.empty()) co_return {};
    if (!first) first.emplace(seeds[index], *view);
    if (view->SharesDataWith(first->second)) co_return {};
    co_return MakeError(ErrorCode::kConflict,
                        "{} and {} have separate data: both are primaries, and not of one cluster. "
                        "The URL must list one cluster, or one primary and its replicas",
                        first->first.ToString(), seeds[index].ToString());
  };
  co_return co_await RunConcurrently(runtime_, seeds.size(), kMaxConcurrentSeedCount, check_seed);
}

}  // namespace pinkv
