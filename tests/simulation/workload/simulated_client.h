// A cluster client with a cached slot map and one pipeline at a time. It never repeats a request.
#pragma once

#include <map>
#include <set>

#include "server/resp/reply_parser.h"
#include "simulation/checks/key_history.h"
#include "simulation/workload/traffic.h"

namespace pinkv {

// One command, or several that execute atomically: as a MULTI block, or in a script.
struct ClientRequest {
  // `reply` is present exactly if the outcome is kExecuted.
  using Completion = std::function<void(CommandOutcome outcome, std::optional<ReplyView> reply)>;

  std::vector<std::vector<std::string>> commands;
  std::vector<Completion> completions;  // One for each command.
  bool is_script = false;
  bool follows_watch = false;  // A null reply to EXEC then counts as a rejection.
};

class SimulatedClient {
 public:
  // With `uses_replicas`, every connection is in READONLY mode.
  SimulatedClient(Traffic& traffic, bool uses_replicas);

  // Waits until the next pipeline is due. Returns the hash tag that was redirected, or else a
  // random one, or null once the traffic is stopped.
  Task<const HashTag*> WaitForNextHashTag();
  // Selects the connection for Exchange. Returns false if there is none.
  Task<bool> Connect(const HashTag& tag, bool is_read_only);
  // Replaces the selected connection if etcd names another primary for its slot, as a stock client
  // does when another request is redirected. Returns false if there is no connection.
  Task<bool> FollowPrimary();
  // A random hash tag that the slot map assigns to the shard of the connected one. Rarely another.
  const HashTag& DrawColocatedHashTag();
  // Sends `requests` as one pipeline, and calls each completion when its outcome is determined.
  // Returns true if all were executed.
  Task<bool> Exchange(std::vector<ClientRequest> requests);
  // Of the selected connection.
  const Endpoint& endpoint() const { return endpoint_; }
  // For a whole pipeline. The default is random, and may be too short for many cold reads.
  void set_timeout(Duration timeout) { timeout_ = timeout; }
  void Disconnect() { connections_.erase(endpoint_); }

 private:
  struct Connection {
    std::string watched_key;  // From WATCH until EXEC.
    std::unique_ptr<Socket> socket;
    ReplyParser parser;
  };

  // The primary comes first. Empty if the slot map lacks the slot.
  std::span<const Endpoint> FindEndpoints(SlotId slot) const;
  Task<Status> SelectConnection(const HashTag& tag, bool is_read_only);
  Task<Status> OpenConnection(Endpoint endpoint);
  Task<Status> RefreshSlotMap();
  void EncodeRequest(const ClientRequest& request, std::string& output);
  Task<Result<ReplyView>> ReceiveNextReply();
  Task<Status> CompleteRequests(std::span<const ClientRequest>& remaining);
  // Aborts if `request` was executed although an earlier one of its slot got a retryable error.
  void CheckReplyOrder(const ClientRequest& request, ReplyView reply);
  // Whether `request` writes a key that another connection has watched, and its own has not.
  bool WritesWatchedKey(const ClientRequest& request, const std::string& own_watched_key) const;
  void HandleErrorReply(std::string_view text);
  void HandleConnectionError(const Error& error);
  void ReportError(std::string_view message);

  Traffic& traffic_;
  SimulatedMachine& machine_;
  SeededRandom& random_;
  bool uses_replicas_;
  Duration timeout_;
  std::vector<std::pair<SlotRange, std::vector<Endpoint>>> slot_map_;
  MonotonicTime refresh_time_;
  std::map<Endpoint, Connection> connections_;

  // Of the current pipeline.
  const HashTag* tag_ = nullptr;
  Endpoint endpoint_;
  bool is_read_only_ = false;
  bool is_on_replica_ = false;
  bool has_rejection_ = false;
  std::set<SlotId> refused_slots_;
  std::optional<Endpoint> redirect_;
  size_t redirect_count_ = 0;
};

}  // namespace pinkv
