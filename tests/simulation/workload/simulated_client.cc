#include "simulation/workload/simulated_client.h"

#include "base/logging.h"
#include "server/connection/server_command.h"

namespace pinkv {
namespace {

constexpr Duration kRefreshInterval = 1s;
constexpr Duration kFaultFreeTimeout = 5s;
// The default of redis-py and ioredis.
constexpr size_t kMaxRedirectCount = 16;
constexpr auto kRejectionPrefixes = std::to_array<std::string_view>(
    {"TRYAGAIN ", "TRYAGAINLATER ", "CLUSTERDOWN ", "LOADING ", "OOM ", "ERR "});
constexpr auto kRetryablePrefixes =
    std::to_array<std::string_view>({"MOVED ", "TRYAGAIN ", "TRYAGAINLATER ", "CLUSTERDOWN "});
// ARGV has each command's argument count, followed by its arguments.
constexpr const char* kCommandListScript =
    "local replies, index = {}, 1 while index <= #ARGV do local last = index + ARGV[index] "
    "replies[#replies + 1] = redis.call(unpack(ARGV, index + 1, last)) index = last + 1 end "
    "return replies";

void EncodeCommand(const std::vector<std::string>& arguments, std::string& output) {
  AppendRequest(output, std::vector<std::string_view>(arguments.begin(), arguments.end()));
}

const Command& ResolveCommand(const std::vector<std::string>& arguments) {
  static const ServerCommandTable kCommands;
  const std::vector<std::string_view> views(arguments.begin(), arguments.end());
  return *kCommands.Resolve(views).value();
}

bool IsWriteCommand(const std::vector<std::string>& arguments) {
  return (ResolveCommand(arguments).flags & CommandFlag::kWrite) != 0;
}

// Returns nullopt for a command without keys.
std::optional<SlotId> FindCommandSlot(const std::vector<std::string>& arguments) {
  const std::vector<std::string_view> views(arguments.begin(), arguments.end());
  const KeyNames names = KeyNames::Find(ResolveCommand(arguments), views).value();
  return names.size() > 0 ? std::optional(ComputeSlot(names[0])) : std::nullopt;
}

}  // namespace

SimulatedClient::SimulatedClient(Traffic& traffic, bool uses_replicas)
    : traffic_(traffic),
      machine_(traffic.cluster().client_machine()),
      random_(traffic.cluster().random()),
      uses_replicas_(uses_replicas),
      timeout_(traffic.options().allows_errors ? random_.DrawOneOf<Duration>({300ms, 1s, 4s})
                                               : kFaultFreeTimeout) {}

Task<const HashTag*> SimulatedClient::WaitForNextHashTag() {
  if (!co_await traffic_.WaitForNextPipeline(redirect_.has_value())) co_return nullptr;
  co_return redirect_ ? tag_ : &random_.DrawElement(traffic_.hash_tags());
}

Task<bool> SimulatedClient::Connect(const HashTag& tag, bool is_read_only) {
  const Status status =
      co_await WithTimeout(machine_, timeout_, SelectConnection(tag, is_read_only));
  if (!status) HandleConnectionError(status.error());
  co_return status.has_value();
}

Task<bool> SimulatedClient::FollowPrimary() {
  const std::optional<ShardId> owner = traffic_.cluster().GetView().FindSlotOwner(tag_->slot);
  if (!owner) co_return true;
  const ShardRecord& shard = traffic_.cluster().GetShard(*owner);
  const Member* primary = shard.FindMember(shard.primary);
  if (primary == nullptr || primary->GetClientEndpoint() == endpoint_) co_return true;
  Disconnect();
  redirect_ = primary->GetClientEndpoint();
  co_return co_await Connect(*tag_, /*is_read_only=*/false);
}

const HashTag& SimulatedClient::DrawColocatedHashTag() {
  const HashTag& tag = random_.DrawElement(traffic_.hash_tags());
  const bool is_colocated = std::ranges::equal(FindEndpoints(tag.slot), FindEndpoints(tag_->slot));
  return is_colocated || random_.DrawBool(0.05) ? tag : *tag_;
}

Task<bool> SimulatedClient::Exchange(std::vector<ClientRequest> requests) {
  std::string output;
  for (const ClientRequest& request : requests) EncodeRequest(request, output);
  if (!requests.empty() && requests[0].commands[0][0] == "WATCH") {
    traffic_.watched_keys().insert(connections_.at(endpoint_).watched_key =
                                       requests[0].commands[0][1]);
  }
  connections_.at(endpoint_).socket->Send(output);
  has_rejection_ = false;
  refused_slots_.clear();
  std::span<const ClientRequest> remaining = requests;
  const Status status = co_await WithTimeout(machine_, timeout_, CompleteRequests(remaining));
  if (!status) HandleConnectionError(status.error());
  for (const ClientRequest& request : remaining) {
    traffic_.counters().unanswered_count += request.completions.size();
    traffic_.counters().unanswered_counts_by_host[endpoint_.host] += request.completions.size();
    for (const auto& complete : request.completions) complete(CommandOutcome::kUnknown, {});
  }
  redirect_count_ = redirect_ ? redirect_count_ + 1 : 0;
  if (redirect_count_ >= kMaxRedirectCount) {
    ReportError(fmt::format("slot {} was redirected {} times", tag_->slot, redirect_count_));
    redirect_.reset();
  }
  co_return status && !has_rejection_;
}

std::span<const Endpoint> SimulatedClient::FindEndpoints(SlotId slot) const {
  for (const auto& [range, endpoints] : slot_map_) {
    if (range.first <= slot && slot <= range.last) return endpoints;
  }
  return {};
}

Task<Status> SimulatedClient::SelectConnection(const HashTag& tag, bool is_read_only) {
  is_read_only_ = is_read_only;
  is_on_replica_ = false;
  const std::optional<Endpoint> redirect = std::exchange(redirect_, {});
  if (std::exchange(tag_, &tag) == &tag && redirect) co_return co_await OpenConnection(*redirect);
  if (machine_.Now() >= refresh_time_) CO_RETURN_IF_ERROR(co_await RefreshSlotMap());
  const std::span<const Endpoint> endpoints = FindEndpoints(tag.slot);
  if (endpoints.empty()) {
    co_return MakeError(ErrorCode::kNotFound, "CLUSTER SLOTS omits slot {}", tag.slot);
  }
  const bool may_use_replica = uses_replicas_ && is_read_only && traffic_.uses_replicas();
  const size_t index = may_use_replica ? random_.DrawBelow(endpoints.size()) : 0;
  is_on_replica_ = index > 0;
  co_return co_await OpenConnection(endpoints[index]);
}

Task<Status> SimulatedClient::OpenConnection(Endpoint endpoint) {
  endpoint_ = std::move(endpoint);
  Connection& connection = connections_[endpoint_];
  if (connection.socket) {
    // Like a connection pool, it notices that an idle connection was closed.
    const Status status = co_await WithTimeout(machine_, 0s, connection.socket->Receive());
    PINKV_CHECK(!status, "{} sent an unsolicited reply", endpoint_.ToString());
    if (status.error().code == ErrorCode::kTimeout) co_return {};
    connection = {};
  }
  CO_ASSIGN_OR_RETURN(connection.socket, co_await machine_.network().Connect(endpoint_));
  if (!uses_replicas_) co_return {};
  connection.socket->Send("*1\r\n$8\r\nREADONLY\r\n");
  CO_ASSIGN_OR_RETURN(const ReplyView reply, co_await ReceiveNextReply());
  PINKV_CHECK(reply.text() == "OK", "READONLY replied {}", reply.ToString());
  co_return {};
}

Task<Status> SimulatedClient::RefreshSlotMap() {
  refresh_time_ = machine_.Now() + kRefreshInterval;
  const bool asks_last_copy = connections_.contains(endpoint_) && random_.DrawBool(0.5);
  // Like stock clients, it asks a seed if that copy was removed while the client was idle.
  if (!asks_last_copy || !co_await OpenConnection(endpoint_)) {
    const SimulatedNode& seed = random_.DrawElement(traffic_.cluster().nodes());
    CO_RETURN_IF_ERROR(co_await OpenConnection(seed.GetSeedEndpoint()));
  }
  connections_.at(endpoint_).socket->Send("*2\r\n$7\r\nCLUSTER\r\n$5\r\nSLOTS\r\n");
  CO_ASSIGN_OR_RETURN(const ReplyView reply, co_await ReceiveNextReply());
  slot_map_.clear();
  for (const ReplyView entry : reply) {
    auto& [range, endpoints] = slot_map_.emplace_back();
    range = {SlotId{static_cast<uint16_t>(entry[0].integer())},
             SlotId{static_cast<uint16_t>(entry[1].integer())}};
    for (size_t index = 2; index < entry.size(); ++index) {
      endpoints.emplace_back(std::string(entry[index][0].text()), entry[index][1].integer());
    }
  }
  co_return {};
}

void SimulatedClient::EncodeRequest(const ClientRequest& request, std::string& output) {
  if (!request.is_script) {
    if (request.commands.size() > 1) EncodeCommand({"MULTI"}, output);
    for (const auto& command : request.commands) EncodeCommand(command, output);
    if (request.commands.size() > 1) EncodeCommand({"EXEC"}, output);
    return;
  }
  // The other keys are undeclared.
  const size_t key_count = random_.DrawBetween(1, request.commands.size());
  std::vector<std::string> arguments = {is_read_only_ ? "EVAL_RO" : "EVAL", kCommandListScript,
                                        std::to_string(key_count)};
  for (size_t index = 0; index < key_count; ++index)
    arguments.push_back(request.commands[index][1]);
  for (const auto& command : request.commands) {
    arguments.push_back(std::to_string(command.size()));
    arguments.insert(arguments.end(), command.begin(), command.end());
  }
  EncodeCommand(arguments, output);
}

Task<Result<ReplyView>> SimulatedClient::ReceiveNextReply() {
  Connection& connection = connections_.at(endpoint_);
  return ReceiveReply(*connection.socket, connection.parser);
}

Task<Status> SimulatedClient::CompleteRequests(std::span<const ClientRequest>& remaining) {
  TrafficCounters& counters = traffic_.counters();
  for (; !remaining.empty(); remaining = remaining.subspan(1)) {
    const ClientRequest& request = remaining.front();
    const auto& completions = request.completions;
    const bool is_multi = completions.size() > 1 && !request.is_script;
    const std::string watched_key =
        is_multi ? std::exchange(connections_.at(endpoint_).watched_key, {}) : "";
    bool has_rejected_command = false;
    for (size_t index = 0; is_multi && index <= completions.size(); ++index) {
      CO_ASSIGN_OR_RETURN(const ReplyView queued, co_await ReceiveNextReply());
      if (queued.type() != ReplyType::kError) continue;
      has_rejected_command = true;
      CheckReplyOrder(request, queued);
      HandleErrorReply(queued.text());
    }
    CO_ASSIGN_OR_RETURN(const ReplyView reply, co_await ReceiveNextReply());
    traffic_.cluster().AddToTrace(reply.text());
    CheckReplyOrder(request, reply);
    const bool is_error = reply.type() == ReplyType::kError;
    if (is_error && reply.text().starts_with("EXECABORT ")) {
      PINKV_CHECK(has_rejected_command || (is_multi && WritesWatchedKey(request, watched_key)),
                  "unexpected {:?}", reply.text());
      has_rejection_ = true;
    } else if (is_error) {
      HandleErrorReply(reply.text());
    }
    if (is_error || (request.follows_watch && reply.type() == ReplyType::kNull)) {
      counters.rejected_count += completions.size();
      for (const auto& complete : completions) complete(CommandOutcome::kRejected, {});
      continue;
    }
    const bool is_array = is_multi || request.is_script;
    PINKV_CHECK(!is_array || reply.size() == completions.size(), "{} commands replied {}",
                completions.size(), reply.ToString());
    // No reply waits for the record that ends a watch, so a fault can lose it.
    if (!watched_key.empty() && !traffic_.options().allows_errors) {
      traffic_.watched_keys().extract(watched_key);
    }
    counters.script_count += request.is_script;
    counters.executed_count += completions.size();
    if (is_on_replica_) counters.replica_read_count += completions.size();
    for (size_t index = 0; index < completions.size(); ++index) {
      completions[index](CommandOutcome::kExecuted, is_array ? reply[index] : reply);
    }
  }
  co_return {};
}

void SimulatedClient::CheckReplyOrder(const ClientRequest& request, ReplyView reply) {
  const std::vector<std::string>& command = request.commands.front();
  if (refused_slots_.empty() && reply.type() != ReplyType::kError) return;
  const std::optional<SlotId> slot = FindCommandSlot(command);
  if (!slot) return;
  if (reply.type() == ReplyType::kError) {
    const auto is_prefix = [&](std::string_view code) { return reply.text().starts_with(code); };
    if (std::ranges::any_of(kRetryablePrefixes, is_prefix)) refused_slots_.insert(*slot);
    return;
  }
  // A replica serves a read that arrives after it has sent the redirect.
  PINKV_CHECK(!refused_slots_.contains(*slot) ||
                  (uses_replicas_ && std::ranges::none_of(request.commands, IsWriteCommand)),
              "{} executed {} after it refused an earlier request of the pipeline on slot {}",
              endpoint_.ToString(), command.front(), *slot);
}

bool SimulatedClient::WritesWatchedKey(const ClientRequest& request,
                                       const std::string& own_watched_key) const {
  const auto is_watched = [&](const std::string& word) {
    return word != own_watched_key && traffic_.watched_keys().contains(word);
  };
  return std::ranges::any_of(request.commands, [&](const std::vector<std::string>& command) {
    return IsWriteCommand(command) && std::ranges::any_of(command, is_watched);
  });
}

void SimulatedClient::HandleErrorReply(std::string_view text) {
  has_rejection_ = true;
  // A command without a key has no redirect.
  if (text.starts_with("READONLY ")) return;
  if (!text.starts_with("MOVED ")) {
    const auto is_prefix = [&](std::string_view prefix) { return text.starts_with(prefix); };
    PINKV_CHECK(std::ranges::any_of(kRejectionPrefixes, is_prefix), "unexpected error {:?}", text);
    return ReportError(text);
  }
  LogDebug("client: {} replied {}", endpoint_.ToString(), text);
  // A client that keeps its stale slot map sends requests to former owners and primaries.
  if (random_.DrawBool(0.5)) refresh_time_ = {};
  if (text.starts_with(fmt::format("MOVED {} ", tag_->slot))) {
    redirect_ = ParseEndpoint(text.substr(text.rfind(' ') + 1)).value();
  }
}

void SimulatedClient::HandleConnectionError(const Error& error) {
  ReportError(error.message);
  Disconnect();
  refresh_time_ = {};
}

void SimulatedClient::ReportError(std::string_view message) {
  PINKV_CHECK(traffic_.options().allows_errors, "client error without a fault, from {}: {}",
              endpoint_.ToString(), message);
  LogDebug("client: error from {}: {}", endpoint_.ToString(), message);
}

}  // namespace pinkv
