#include "simulation/workload/key_workload.h"

#include "base/logging.h"

namespace pinkv {
namespace {

// Each unknown write doubles the cost of checking a key, so such a key is replaced.
constexpr size_t kMaxUnknownWriteCount = 2;
constexpr Duration kRetryDelay = 50ms;
constexpr uint16_t kMaxBulkValueBytes = 4000;

// Sends a new pipeline from `make_requests` until one is executed.
Task<> RepeatRead(SimulatedClient& client, Runtime& runtime, const HashTag& tag,
                  std::function<std::vector<ClientRequest>()> make_requests) {
  while (!co_await client.Connect(tag, /*is_read_only=*/true) ||
         !co_await client.Exchange(make_requests())) {
    co_await runtime.Sleep(kRetryDelay);
  }
}

std::set<KeyModel> AddExpiredStates(const std::set<KeyModel>& models, const ClockBounds& bounds) {
  std::set<KeyModel> result = models;
  for (const KeyModel& model : models) {
    for (KeyModel& state : bounds.ListExpiredStates(model, bounds.now)) {
      result.insert(std::move(state));
    }
  }
  return result;
}

// Nullopt unless a member's copy is open on that port.
std::optional<ShardId> FindShardAt(SimulatedCluster& cluster, const Endpoint& endpoint) {
  for (const auto& [id, shard] : cluster.GetView().shards) {
    const ServedCopy* copy = cluster.GetNodeAt(endpoint).FindCopy(id);
    const Member* member = copy != nullptr ? shard.record.FindMember(copy->id) : nullptr;
    if (member != nullptr && member->GetClientEndpoint() == endpoint) return id;
  }
  return std::nullopt;
}

}  // namespace

KeyWorkload::KeyWorkload(Traffic& traffic, const FaultInjector& faults,
                         const StateMonitor& state_monitor, KeyWorkloadOptions options)
    : traffic_(traffic),
      faults_(faults),
      state_monitor_(state_monitor),
      options_(std::move(options)),
      random_(traffic.cluster().random()),
      generator_(random_),
      durability_(traffic.cluster()) {
  for (const HashTag& tag : traffic.hash_tags()) {
    for (size_t index = 0; index < options_.keys_per_hash_tag; ++index) {
      keys_by_tag_[tag.text].push_back(CreateKey(tag, options_.max_value_bytes));
    }
  }
  while (bulk_tags_.size() < options_.bulk_hash_tag_count) {
    const HashTag& tag = bulk_tags_.emplace_back(DrawHashTag(random_));
    for (size_t index = 0; index < options_.keys_per_bulk_hash_tag; ++index) {
      keys_by_tag_[tag.text].push_back(CreateKey(tag, kMaxBulkValueBytes));
    }
  }
}

void KeyWorkload::SpawnClients(TaskScope& scope) {
  for (size_t index = 0; index < options_.client_count; ++index) {
    scope.Spawn(RunClient(/*uses_replicas=*/index % 3 != 1));
  }
  if (!bulk_tags_.empty()) scope.Spawn(RunBulkClient());
  if (options_.sends_flushall) scope.Spawn(RunFlushClient());
}

Task<> KeyWorkload::ReadAllKeys() {
  SimulatedClient client(traffic_, /*uses_replicas=*/true);
  // The cold reads of a bulk hash tag can take longer than the shorter timeouts.
  if (!bulk_tags_.empty()) client.set_timeout(4s);
  for (const auto& [text, keys] : keys_by_tag_) {
    co_await RepeatRead(client, traffic_.cluster().client_machine(), *keys.front()->tag, [&] {
      std::vector<ClientRequest> requests;
      ++pipeline_count_;
      for (WorkloadKey* key : keys) {
        AddCommand(requests.emplace_back(), *key, MakeFullRead(key->shape.kind), pipeline_count_);
        AddCommand(requests.emplace_back(), *key, {.opcode = Opcode::kPExpireTime},
                   pipeline_count_);
      }
      return requests;
    });
  }
}

void KeyWorkload::BeginRecordingStates() {
  is_recording_ = true;
  for (WorkloadKey& key : keys_) key.history.BeginRecording();
}

KeyWorkload::PossibleStates KeyWorkload::EndRecordingStates() {
  is_recording_ = false;
  PossibleStates states;
  for (WorkloadKey& key : keys_) states.push_back(key.history.EndRecording(GetClockBounds()));
  return states;
}

Task<> KeyWorkload::CheckStates(Traffic& traffic, const PossibleStates& states) {
  SimulatedMachine& machine = traffic.cluster().client_machine();
  SimulatedClient client(traffic, /*uses_replicas=*/true);
  for (size_t index = 0; index < states.size(); ++index) {
    const WorkloadKey& key = keys_[index];
    std::set<KeyModel> models;
    ClientRequest request;
    for (const KeyCommand& read :
         {MakeFullRead(key.shape.kind), {.opcode = Opcode::kPExpireTime}}) {
      request.commands.push_back(read.FormatArguments(key.name));
      request.completions.emplace_back([&, read](auto /*outcome*/, std::optional<ReplyView> reply) {
        if (!reply) return;
        ClockBounds bounds = GetClockBounds();
        bounds.now = machine.GetUnixTime();
        if (models.empty()) models = AddExpiredStates(states[index], bounds);
        const Result<Words> words = read.ParseReply(*reply);
        std::erase_if(models,
                      [&](KeyModel model) { return !words || model.Execute(read) != *words; });
        PINKV_CHECK(!models.empty(),
                    "restored key {}: {} replied {}; the first of {} expected states is {}",
                    key.name, read.ToString(), reply->ToString(), states[index].size(),
                    states[index].begin()->ToString());
      });
    }
    co_await RepeatRead(client, machine, *key.tag, [&] { return std::vector{request}; });
  }
}

Task<> KeyWorkload::RunClient(bool uses_replicas) {
  SimulatedClient client(traffic_, uses_replicas);
  while (const HashTag* tag = co_await client.WaitForNextHashTag()) {
    const bool is_read_only = random_.DrawBool(options_.read_only_pipeline_probability);
    if (!co_await client.Connect(*tag, is_read_only)) continue;
    if (!is_read_only && random_.DrawBool(options_.watch_probability)) {
      co_await RunWatchedTransaction(client, DrawKey(*tag, /*is_write=*/true));
      continue;
    }
    const uint64_t pipeline_id = ++pipeline_count_;
    std::vector<ClientRequest> requests;
    for (size_t count = random_.DrawBetween(1, options_.max_pipeline_size); count > 0; --count) {
      ClientRequest request = DrawRequest(*tag, is_read_only, pipeline_id);
      if (!request.completions.empty()) requests.push_back(std::move(request));
      tag = &client.DrawColocatedHashTag();
    }
    co_await client.Exchange(std::move(requests));
  }
}

Task<> KeyWorkload::RunWatchedTransaction(SimulatedClient& client, WorkloadKey& key) {
  if (!key.history.CanBegin(/*is_write=*/false)) co_return;
  // Below format level 5 no WATCH is logged, so it protects only a block on its own connection.
  const bool is_logged = traffic_.cluster().GetView().IsFormatLevel5Enabled();
  std::optional<Words> watched_value;
  std::vector<ClientRequest> requests = {{{{"WATCH", key.name}}, {[](auto...) {}}}, {}};
  AddCommand(requests[1], key, MakeFullRead(key.shape.kind), ++pipeline_count_, &watched_value);
  if (!co_await client.Exchange(std::move(requests))) co_return client.Disconnect();
  co_await traffic_.WaitForProtocolStep(random_.DrawOneOf<Duration>({1ms, 50ms, 1s}));
  if (random_.DrawBool(0.5) && is_logged && !co_await client.FollowPrimary()) co_return;
  if (!key.history.CanBegin(/*is_write=*/true, /*command_count=*/2)) co_return client.Disconnect();

  std::optional<Words> value;
  ClientRequest request{.follows_watch = true};
  AddCommand(request, key, MakeFullRead(key.shape.kind), ++pipeline_count_, &value);
  const UnixMillis now = traffic_.cluster().client_machine().GetUnixTime();
  AddCommand(request, key, generator_.DrawWrite(key.shape, now), pipeline_count_);
  co_await client.Exchange(std::vector{std::move(request)});
  if (!value) co_return;
  ++traffic_.counters().watched_transaction_count;
  PINKV_CHECK(value == watched_value, "EXEC ran although the watched key {} changed from {} to {}",
              key.name, DescribeWords(*watched_value), DescribeWords(*value));
}

Task<> KeyWorkload::RunBulkClient() {
  SimulatedClient client(traffic_, /*uses_replicas=*/true);
  const size_t load_pipeline_count = options_.bulk_load_count * bulk_tags_.size();
  bool is_executed = true;
  for (size_t index = 0;
       co_await traffic_.WaitForNextPipeline(is_executed && index < load_pipeline_count);
       index += is_executed) {
    const HashTag& tag = bulk_tags_[index % bulk_tags_.size()];
    const bool is_write = index < load_pipeline_count || random_.DrawBool(0.6);
    is_executed = co_await client.Connect(tag, !is_write);
    if (!is_executed) continue;
    const UnixMillis now = traffic_.cluster().client_machine().GetUnixTime();
    std::vector<ClientRequest> requests;
    ++pipeline_count_;
    for (WorkloadKey* key : keys_by_tag_.at(tag.text)) {
      if (!key->history.CanBegin(is_write)) continue;
      AddCommand(requests.emplace_back(), *key,
                 is_write ? generator_.DrawWrite(key->shape, now) : generator_.DrawRead(key->shape),
                 pipeline_count_);
    }
    is_executed = co_await client.Exchange(std::move(requests));
  }
}

Task<> KeyWorkload::RunFlushClient() {
  const auto accepts_write = [](const WorkloadKey& key) {
    return key.history.CanBegin(/*is_write=*/true);
  };
  while (!has_unanswered_flush_ && co_await traffic_.WaitForProtocolStep(3s)) {
    // The pause can outlast the time for which a removed copy keeps its port open.
    SimulatedClient client(traffic_, /*uses_replicas=*/false);
    if (co_await client.Connect(random_.DrawElement(traffic_.hash_tags()),
                                /*is_read_only=*/false) &&
        std::ranges::all_of(keys_, accepts_write)) {
      co_await client.Exchange(std::vector{MakeFlushRequest(client.endpoint())});
    }
  }
}

// For a key of another shard it counts as rejected. If slots moved meanwhile, its effect is
// unknown.
ClientRequest KeyWorkload::MakeFlushRequest(const Endpoint& endpoint) {
  has_unanswered_flush_ = true;
  std::vector<size_t> entry_indexes;
  entry_indexes.reserve(keys_.size());
  for (WorkloadKey& key : keys_) {
    entry_indexes.push_back(key.history.Begin({.opcode = Opcode::kFlushAll}, ++pipeline_count_, 0));
  }
  const auto complete = [=, this, shard = FindShardAt(traffic_.cluster(), endpoint),
                         change_count = state_monitor_.ownership_change_count()](
                            CommandOutcome outcome, auto /*reply*/) {
    using enum CommandOutcome;
    has_unanswered_flush_ = outcome == kUnknown;
    if (outcome == kExecuted) {
      ++traffic_.counters().flush_count;
      if (!shard || change_count != state_monitor_.ownership_change_count()) outcome = kUnknown;
    }
    for (size_t index = 0; index < entry_indexes.size(); ++index) {
      WorkloadKey& key = keys_[index];
      const bool is_foreign =
          outcome == kExecuted && !state_monitor_.GetOwnedSlots(*shard).Contains(key.tag->slot);
      FinishCommand(key, entry_indexes[index], is_foreign ? kRejected : outcome, {kOkWord});
    }
  };
  return {.commands = {{"FLUSHALL"}}, .completions = {complete}};
}

ClientRequest KeyWorkload::DrawRequest(const HashTag& tag, bool is_read_only,
                                       uint64_t pipeline_id) {
  ClientRequest request;
  const bool is_multi = random_.DrawBool(options_.multi_probability);
  for (size_t count = is_multi ? random_.DrawBetween(2, 4) : 1; count > 0; --count) {
    const bool is_write = !is_read_only && random_.DrawBool(0.75);
    WorkloadKey& key = DrawKey(tag, is_write);
    if (!key.history.CanBegin(is_write)) continue;
    const UnixMillis now = traffic_.cluster().client_machine().GetUnixTime();
    AddCommand(request, key,
               is_write ? generator_.DrawWrite(key.shape, now) : generator_.DrawRead(key.shape),
               pipeline_id);
  }
  request.is_script = random_.DrawBool(options_.script_probability) &&
                      std::ranges::none_of(request.commands, [](const auto& command) {
                        return command[0].starts_with("EVAL");
                      });
  return request;
}

KeyWorkload::WorkloadKey& KeyWorkload::DrawKey(const HashTag& tag, bool is_write) {
  std::vector<WorkloadKey*>& keys = keys_by_tag_.at(tag.text);
  if (!is_write && random_.DrawBool(0.1)) return *random_.DrawElement(keys);
  // Low indexes are hot.
  const size_t index = random_.DrawBelow(random_.DrawBetween(1, options_.keys_per_hash_tag));
  if (is_write && keys[index]->history.CountUnknownWrites() > kMaxUnknownWriteCount) {
    keys.push_back(std::exchange(keys[index], CreateKey(tag, options_.max_value_bytes)));
  }
  return *keys[index];
}

KeyWorkload::WorkloadKey* KeyWorkload::CreateKey(const HashTag& tag, uint16_t max_value_bytes) {
  const KeyKind kind = random_.DrawElement(options_.kinds);
  const bool uses_expiry = random_.DrawBool(options_.expiring_key_probability);
  WorkloadKey& key = keys_.emplace_back(&tag, fmt::format("{}key{}", tag.text, keys_.size()),
                                        generator_.DrawShape(kind, max_value_bytes, uses_expiry));
  if (has_unanswered_flush_) {
    FinishCommand(key, key.history.Begin({.opcode = Opcode::kFlushAll}, 0, 0),
                  CommandOutcome::kUnknown, {});
  }
  if (is_recording_) key.history.BeginRecording();
  return &key;
}

void KeyWorkload::AddCommand(ClientRequest& request, WorkloadKey& key, KeyCommand command,
                             uint64_t pipeline_id, std::optional<Words>* reply_output) {
  request.commands.push_back(command.FormatArguments(key.name));
  const UnixMillis now = traffic_.cluster().client_machine().GetUnixTime();
  if (const auto expiry = command.FindExpiry()) issue_times_.emplace(*expiry, now);
  const size_t index = key.history.Begin(command, pipeline_id, now);
  request.completions.emplace_back([this, &key, index, reply_output, command = std::move(command)](
                                       CommandOutcome outcome, std::optional<ReplyView> reply) {
    Result<Words> words = reply ? command.ParseReply(*reply) : Words();
    PINKV_CHECK(words, "P1: key {}: {}: {}", key.name, command.ToString(), words.error());
    if (reply) CheckDurability(key, command);
    if (reply && reply_output != nullptr) *reply_output = *words;
    FinishCommand(key, index, outcome, std::move(*words));
  });
}

void KeyWorkload::FinishCommand(WorkloadKey& key, size_t index, CommandOutcome outcome,
                                Words reply) {
  const Status status = key.history.Finish(index, outcome, std::move(reply), GetClockBounds());
  PINKV_CHECK(status, "P1: key {} in slot {}: {}", key.name, key.tag->slot, status.error());
}

ClockBounds KeyWorkload::GetClockBounds() const {
  return {.now = traffic_.cluster().client_machine().GetUnixTime(),
          .get_min_time = std::bind_front(&ClockFaults::GetMinTime, &faults_.clocks()),
          .may_have_expired = [this](UnixMillis deadline, UnixMillis time) {
            return faults_.clocks().MayHaveExpired(deadline, issue_times_.at(deadline), time);
          }};
}

void KeyWorkload::CheckDurability(const WorkloadKey& key, const KeyCommand& command) {
  // A SET whose expiry has passed logs no value.
  const bool logs_new_token = command.opcode == Opcode::kHSet ||
                              (command.opcode == Opcode::kSet && command.arguments.size() == 1);
  PINKV_CHECK(!logs_new_token || durability_.IsOnTwoDisks(command.arguments.back()),
              "P1: key {}: {} was acknowledged before it was durable on two disks", key.name,
              command.ToString());
  PINKV_CHECK(
      !logs_new_token ||
          durability_.IsInEnoughDomains(command.arguments.back(), FailureDomain::kHost),
      "P1: key {}: {} was acknowledged while it was durable on only one of its shard's hosts",
      key.name, command.ToString());
  // After a fault, the voter in the other zone may be disconnected or catching up.
  constexpr Duration kCatchUpTime = 5s;
  PINKV_CHECK(
      !logs_new_token || faults_.HasRecentFault(kCatchUpTime) ||
          durability_.IsInEnoughDomains(command.arguments.back(), FailureDomain::kZone),
      "P1: key {}: {} was acknowledged while it was durable in only one of its shard's zones",
      key.name, command.ToString());
}

}  // namespace pinkv
