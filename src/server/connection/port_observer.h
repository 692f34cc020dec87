// Turns the changes to a copy's keys into keyspace events and invalidations, at their commit. While
// neither is in use, no request reaches it.
#pragma once

#include "runtime/async/task_scope.h"
#include "server/commands/command.h"
#include "server/connection/tracking_table.h"
#include "server/pubsub/key_event_classes.h"
#include "storage/store/key_observer.h"

namespace pinkv {

struct ClientContext;
struct ClientPort;
struct KeyspaceEvent;

// The cluster's setting, or else the node's.
KeyEventClasses GetKeyEventClasses(const ClientContext& context);

class PortObserver final : private KeyObserver {
 public:
  // `port` has constructed its `context` and `sessions`.
  explicit PortObserver(ClientPort& port);
  PortObserver(const PortObserver&) = delete;
  PortObserver& operator=(const PortObserver&) = delete;
  ~PortObserver();

  TrackingTable& tracking() { return tracking_; }
  const TrackingTable& tracking() const { return tracking_; }
  void EnableTracking(uint64_t client_id, TrackingOptions options);
  void DisableTracking(uint64_t client_id);
  // Takes the setting from the view. The observer does so itself shortly after each change.
  void UpdateEventClasses();

  // See CommandObserver.
  Task<Status> ExecuteCommand(ClientSession& session, const Command& command,
                              CommandContext& context);
  // `client_id` is 0 for a command of the server itself.
  Task<Status> ExecuteWrite(uint64_t client_id, const Command& command, CommandContext& context);

 private:
  bool NeedsExpiredKeyNames() const override;
  void HandleExpiredKey(SlotId slot, const KeyDigest& digest, const KeyInfo& info,
                        std::optional<std::string_view> name, LogAddress address) override;
  void HandleReplacedSlots() override { tracking_.InvalidateAllKeys(); }

  Task<Status> ExecuteRead(ClientSession& session, const Command& command, CommandContext& context);
  void AddFieldExpiries(const ObservedWrites& writes, CommandContext& context);
  void AddInvalidation(uint64_t client_id, const Key& key, Transaction& transaction);
  bool PublishesEvents() const;
  CommitEffect CreateEventEffect(std::string_view event, std::string_view key) const;
  void AddEvent(const KeyspaceEvent& event, CommandContext& context) const;
  void UpdateObservation();
  Task<> FollowChanges();

  ClientPort& port_;
  KeyEventClasses event_classes_;
  TrackingTable tracking_;
  TaskScope scope_;
};

}  // namespace pinkv
