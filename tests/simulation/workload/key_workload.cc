#include "simulation/workload/key_workload.h"

#include "base/logging.h"

namespace pinkv {
namespace {

// How far a replica's view of expiry may lag its primary's clock.
constexpr UnixMillis kMaxExpiryLagMillis = 10;
// Each unknown write doubles the cost of checking a key, so such a key is replaced.
constexpr size_t kMaxUnknownWriteCount = 2;
constexpr Duration kRetryDelay = 50ms;

}  // namespace

KeyWorkload::KeyWorkload(Traffic& traffic, const FaultInjector& faults, KeyWorkloadOptions options)
    : traffic_(traffic),
      faults_(faults),
      options_(std::move(options)),
      random_(traffic.cluster().random()),
      generator_(random_),
      durability_(traffic.cluster()) {
  for (const HashTag& tag : traffic.hash_tags()) {
    for (size_t index = 0; index < options_.keys_per_hash_tag; ++index) {
      keys_by_tag_[tag.text].push_back(CreateKey(tag));
    }
  }
}

void KeyWorkload::SpawnClients(TaskScope& scope) {
  for (size_t index = 0; index < options_.client_count; ++index) {
    scope.Spawn(RunClient(/*uses_replicas=*/index % 3 != 1));
  }
}

Task<> KeyWorkload::ReadAllKeys() {
  SimulatedClient client(traffic_, /*uses_replicas=*/true);
  for (WorkloadKey& key : keys_) {
    while (true) {
      if (co_await client.Connect(*key.tag, /*is_read_only=*/true)) {
        std::vector<ClientRequest> requests(2);
        AddCommand(requests[0], key, MakeFullRead(key.shape.kind), ++pipeline_count_);
        AddCommand(requests[1], key, {.opcode = Opcode::kPExpireTime}, pipeline_count_);
        if (co_await client.Exchange(std::move(requests))) break;
      }
      co_await traffic_.cluster().client_machine().Sleep(kRetryDelay);
    }
  }
}

Task<> KeyWorkload::RunClient(bool uses_replicas) {
  SimulatedClient client(traffic_, uses_replicas);
  while (const HashTag* tag = co_await client.WaitForNextHashTag()) {
    const bool is_read_only = random_.DrawBool(options_.read_only_pipeline_probability);
    if (!co_await client.Connect(*tag, is_read_only)) continue;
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
  return request;
}

KeyWorkload::WorkloadKey& KeyWorkload::DrawKey(const HashTag& tag, bool is_write) {
  std::vector<WorkloadKey*>& keys = keys_by_tag_.at(tag.text);
  if (!is_write && random_.DrawBool(0.1)) return *random_.DrawElement(keys);
  // Low indexes are hot.
  const size_t index = random_.DrawBelow(random_.DrawBetween(1, options_.keys_per_hash_tag));
  if (is_write && keys[index]->history.CountUnknownWrites() > kMaxUnknownWriteCount) {
    keys.push_back(std::exchange(keys[index], CreateKey(tag)));
  }
  return *keys[index];
}

KeyWorkload::WorkloadKey* KeyWorkload::CreateKey(const HashTag& tag) {
  const KeyKind kind = random_.DrawElement(options_.kinds);
  const bool uses_expiry = random_.DrawBool(options_.expiring_key_probability);
  return &keys_.emplace_back(&tag, fmt::format("{}key{}", tag.text, keys_.size()),
                             generator_.DrawShape(kind, options_.max_value_bytes, uses_expiry));
}

void KeyWorkload::AddCommand(ClientRequest& request, WorkloadKey& key, KeyCommand command,
                             uint64_t pipeline_id) {
  command.AppendTo(request.encoded_commands, key.name);
  const size_t index =
      key.history.Begin(command, pipeline_id, traffic_.cluster().client_machine().GetUnixTime());
  request.completions.emplace_back([this, &key, index, command = std::move(command)](
                                       CommandOutcome outcome, std::optional<ReplyView> reply) {
    Result<Words> words = reply ? command.ParseReply(*reply) : Words();
    PINKV_CHECK(words, "P1: key {}: {}: {}", key.name, command.ToString(), words.error());
    if (reply) CheckDurability(key, command);
    const ClockBounds bounds{.min_offset = faults_.min_clock_offset() / 1ms - kMaxExpiryLagMillis,
                             .max_time = traffic_.cluster().client_machine().GetUnixTime() +
                                         faults_.max_clock_offset() / 1ms};
    const Status status = key.history.Finish(index, outcome, std::move(*words), bounds);
    PINKV_CHECK(status, "P1: key {} in slot {}: {}", key.name, key.tag->slot, status.error());
  });
}

void KeyWorkload::CheckDurability(const WorkloadKey& key, const KeyCommand& command) {
  // A SET whose expiry has passed logs no value.
  const bool logs_new_token = command.opcode == Opcode::kHSet ||
                              (command.opcode == Opcode::kSet && command.arguments.size() == 1);
  PINKV_CHECK(!logs_new_token || durability_.IsOnTwoDisks(command.arguments.back()),
              "P1: key {}: {} was acknowledged before it was durable on two disks", key.name,
              command.ToString());
}

}  // namespace pinkv
