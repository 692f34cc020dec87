// Decides which accepted connections a client port serves, and owns them.
//
// Beyond the port's limit, or the clients' share of the descriptors or the memory, it serves only
// other nodes and administrators. Otherwise clients could make a healthy node fail its probes.
#pragma once

#include <memory>

#include "runtime/async/pending_connections.h"
#include "server/connection/client_session.h"

namespace pinkv {

class ConnectionAdmission {
 public:
  explicit ConnectionAdmission(ClientPort& port);

  // Accepts and TLS handshakes share this part of a busy loop.
  SchedulingGroup& setup_group() { return setup_group_; }
  // Returns once the connection has a task. One call at a time.
  Task<> AddConnection(std::unique_ptr<Socket> socket);
  // Raises the condition `connections_refused`.
  void RecordRefusal(const Error& cause);

 private:
  Task<> WaitForFilesToClose();
  Task<> WaitForAcceptTurn();
  Task<> WaitForMemoryGrant();
  Status CheckCapacity() const;
  Task<> ServeClient(std::unique_ptr<Socket> socket, CountedDescriptor port_slot,
                     CountedDescriptor descriptor);
  Task<> ServeExcessConnection(std::unique_ptr<Socket> socket, Error cause,
                               PendingConnections::Predicate& is_identified);
  // Null if the TLS handshake fails.
  Task<std::unique_ptr<Socket>> PrepareSocket(std::unique_ptr<Socket> socket);
  Task<> ReportSeedRefusals();

  ClientPort& port_;
  Runtime& runtime_;
  DescriptorBudget& budget_;
  std::atomic<size_t> client_count_ = 0;  // Includes the tasks that have not started.
  Status seed_refusal_;                   // The latest one, until ReportSeedRefusals takes it.
  bool has_file_wait_timed_out_ = false;  // Until a client is admitted again.
  SchedulingGroup setup_group_;
  TaskScope refusal_scope_;
  PendingConnections excess_connections_;
  TaskScope client_scope_;
};

}  // namespace pinkv
