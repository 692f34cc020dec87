#include "server/connection/port_observer.h"

#include <absl/cleanup/cleanup.h>

#include <tuple>
#include <vector>

#include "server/commands/handler_support.h"
#include "server/connection/client_session.h"
#include "server/pubsub/key_events.h"

namespace pinkv {
namespace {

constexpr size_t kEffectOverheadBytes = 128;

bool MayCacheReads(const TrackingClient& client, const ClientSession& session) {
  using enum TrackingOptions::Selection;
  if (client.options.selection == kAllReads) return true;
  const bool is_named =
      client.caching_request_number == (session.exec_transaction != nullptr
                                            ? client.multi_request_number
                                            : session.replies.GetRunningRequestNumber());
  return is_named == (client.options.selection == kOptIn);
}

}  // namespace

KeyEventClasses GetKeyEventClasses(const ClientContext& context) {
  const std::optional<ClusterRecord>& cluster = context.cluster.view()->cluster;
  const bool is_set = cluster && cluster->keyspace_events;
  return KeyEventClasses::Parse(is_set ? *cluster->keyspace_events : context.node.keyspace_events)
      .value_or(KeyEventClasses());
}

PortObserver::PortObserver(ClientPort& port)
    : port_(port),
      tracking_(port.sessions, port.context.counters.client_memory),
      scope_(port.context.runtime) {
  if (port.context.copy == nullptr) return;
  UpdateEventClasses();
  scope_.Spawn(FollowChanges());
}

PortObserver::~PortObserver() {
  if (Store* store = port_.FindStore()) store->SetKeyObserver(nullptr);
}

void PortObserver::EnableTracking(uint64_t client_id, TrackingOptions options) {
  tracking_.EnableClient(client_id, std::move(options));
  UpdateObservation();
}

void PortObserver::DisableTracking(uint64_t client_id) {
  tracking_.DisableClient(client_id);
  UpdateObservation();
}

void PortObserver::UpdateEventClasses() {
  event_classes_ = GetKeyEventClasses(port_.context);
  UpdateObservation();
}

void PortObserver::UpdateObservation() {
  ServedCopy* copy = port_.context.copy;
  if (copy == nullptr) return;
  copy->is_observed = event_classes_.IsEnabled() || tracking_.client_count() > 0;
  copy->store.SetKeyObserver(copy->is_observed ? this : nullptr);
}

// Only a primary learns of writes by their keys, and only until it loses that role.
Task<> PortObserver::FollowChanges() {
  const ServedCopy& copy = *port_.context.copy;
  const auto get_state = [&] {
    return std::tuple(copy.store.is_writing(), copy.replicator.role(),
                      copy.replicator.generation());
  };
  for (auto state = get_state();;) {
    UpdateEventClasses();
    co_await port_.router.changed().Wait();
    if (std::exchange(state, get_state()) != get_state()) tracking_.InvalidateAllKeys();
  }
}

bool PortObserver::PublishesEvents() const {
  return event_classes_.IsEnabled() && port_.context.counters.message_broker.HasKeyEventTopics();
}

bool PortObserver::NeedsExpiredKeyNames() const {
  return tracking_.has_prefixes() || (event_classes_.HasClass('x') && PublishesEvents());
}

void PortObserver::HandleExpiredKey(SlotId slot, const KeyDigest& digest, const KeyInfo& info,
                                    std::optional<std::string_view> name, LogAddress address) {
  std::vector<CommitEffect> effects;
  if (const ObjectId id = ObjectId::ForKey(slot, digest); tracking_.IsTracked(id)) {
    effects.emplace_back(
        [this, id, name = std::optional<std::string>(name)] { tracking_.InvalidateKey(id, name); });
  }
  const auto add_event = [&](char event_class, std::string_view event) {
    if (!name || !event_classes_.HasClass(event_class) || !PublishesEvents()) return;
    effects.push_back(CreateEventEffect(event, *name));
  };
  const bool is_last_field = !info.field_deadlines.empty() &&
                             info.field_deadlines.key_deadline != GetDeadline(info.expiry);
  add_event('x', is_last_field ? "hexpired" : "expired");
  if (is_last_field) add_event('g', "del");
  if (effects.empty()) return;
  port_.executor.effects().AddEffects(
      std::move(effects),
      port_.context.copy->replicator.CreateBarrier(address, /*has_writes=*/true));
}

Task<Status> PortObserver::ExecuteCommand(ClientSession& session, const Command& command,
                                          CommandContext& context) {
  if (!port_.context.copy->is_observed) return command.handler(context);
  if (command.HasFlag(CommandFlag::kReadOnly)) return ExecuteRead(session, command, context);
  if (!PublishesEvents() && tracking_.client_count() == 0) return command.handler(context);
  return ExecuteWrite(session.id, command, context);
}

Task<Status> PortObserver::ExecuteRead(ClientSession& session, const Command& command,
                                       CommandContext& context) {
  Transaction& transaction = context.transaction;
  ObservedWrites writes;
  transaction.RecordWritesIn(&writes);
  const absl::Cleanup stop_recording = [&] { transaction.RecordWritesIn(nullptr); };
  const Status status = co_await command.handler(context);
  // A user error is a reply like any other, and its transaction commits.
  if (!status && !IsUserError(status.error())) co_return status;
  AddFieldExpiries(writes, context);
  const bool reports_misses = status && event_classes_.HasClass('m') && PublishesEvents();
  // Only this client's own requests can end its tracking.
  const TrackingClient* client = tracking_.FindClient(session.id);
  const bool may_cache = client != nullptr && MayCacheReads(*client, session);
  if (!reports_misses && !may_cache) co_return status;
  for (size_t index = 0; index < context.keys.size(); ++index) {
    const Key& key = context.keys[index];
    if (reports_misses && transaction.InspectKey(key).presence != KeyPresence::kAlive) {
      AddEvent({'m', "keymiss", index}, context);
    }
    if (may_cache && !port_.FindStore()->is_writing()) {
      // A replica would not learn of the next write.
      tracking_.SendInvalidation(session.id, key.name);
    } else if (may_cache && !client->options.is_broadcast) {
      tracking_.RecordRead(session.id, ObjectId::ForKey(transaction.slot(), key.digest), key.name);
    }
    CO_RETURN_IF_ERROR(co_await PaceLoop(context));
  }
  co_return status;
}

// A read that follows the write in the overlay needs no invalidation for it, so only the keys that
// are tracked by now get one.
Task<Status> PortObserver::ExecuteWrite(uint64_t client_id, const Command& command,
                                        CommandContext& context) {
  Transaction& transaction = context.transaction;
  const SlotId slot = transaction.slot();
  std::vector<KeyChange> changes;
  changes.reserve(context.keys.size());
  for (const Key& key : context.keys) {
    changes.push_back({.before = transaction.InspectKey(key).presence});
    CO_RETURN_IF_ERROR(co_await PaceLoop(context));
  }
  std::vector<size_t> side_effect_keys;
  context.side_effect_keys = &side_effect_keys;
  ObservedWrites writes;
  const size_t reply_offset = context.reply.size();
  transaction.RecordWritesIn(&writes);
  const absl::Cleanup stop_recording = [&] { transaction.RecordWritesIn(nullptr); };
  const Status status = co_await command.handler(context);
  // After a user error the transaction still commits the removal of expired fields.
  AddFieldExpiries(writes, context);
  CO_RETURN_IF_ERROR(status);
  ObjectSet visited_keys;
  for (size_t index = 0; index < changes.size(); ++index) {
    const Key& key = context.keys[index];
    const ObjectId id = ObjectId::ForKey(slot, key.digest);
    const auto [presence, collection] = transaction.InspectKey(key);
    KeyChange& change = changes[index];
    change.exists = presence == KeyPresence::kAlive;
    change.is_written = writes.objects.contains(id) ||
                        writes.objects.contains(ObjectId::ForCollection(slot, collection));
    change.is_repeated = changes.size() > 1 && !visited_keys.insert(id).second;
    if (change.is_written && !change.is_repeated) AddInvalidation(client_id, key, transaction);
    CO_RETURN_IF_ERROR(co_await PaceLoop(context));
  }
  if (!PublishesEvents()) co_return {};
  const bool has_error = context.reply.GetBytesFrom(reply_offset).starts_with('-');
  for (const KeyspaceEvent& event : DeriveKeyspaceEvents(command, context, changes, has_error)) {
    AddEvent(event, context);
    CO_RETURN_IF_ERROR(co_await PaceLoop(context));
  }
  co_return {};
}

void PortObserver::AddFieldExpiries(const ObservedWrites& writes, CommandContext& context) {
  if (!writes.has_expired_fields) return;
  // Every command that opens a hash has it as its first key.
  AddInvalidation(/*client_id=*/0, context.keys.front(), context.transaction);
  if (PublishesEvents()) AddEvent({'x', "hexpired"}, context);
}

void PortObserver::AddInvalidation(uint64_t client_id, const Key& key, Transaction& transaction) {
  const ObjectId id = ObjectId::ForKey(transaction.slot(), key.digest);
  if (!tracking_.IsTracked(id)) return;
  tracking_.InvalidateForWriter(id, key.name, client_id);
  transaction.AddEffect(
      [this, id, client_id, name = std::string(key.name)] {
        tracking_.InvalidateKey(id, name, client_id);
      },
      kEffectOverheadBytes + key.name.size());
}

void PortObserver::AddEvent(const KeyspaceEvent& event, CommandContext& context) const {
  if (!event_classes_.HasClass(event.event_class)) return;
  const std::string_view key = context.keys[event.key_index].name;
  context.transaction.AddEffect(CreateEventEffect(event.name, key),
                                kEffectOverheadBytes + key.size());
}

CommitEffect PortObserver::CreateEventEffect(std::string_view event, std::string_view key) const {
  return [this, event, key = std::string(key)] {
    const auto publish = [&](std::string_view prefix, std::string_view subject,
                             std::string_view payload) {
      port_.context.counters.message_broker.Publish(
          {MessageKind::kKeyEvent, port_.context.copy->shard, std::string(prefix).append(subject),
           std::string(payload)});
    };
    if (event_classes_.HasClass('K')) publish("__keyspace@0__:", key, event);
    if (event_classes_.HasClass('E')) publish("__keyevent@0__:", event, key);
  };
}

}  // namespace pinkv
