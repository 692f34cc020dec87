// A connected TCP socket on io_uring.
#pragma once

#include <cstdint>
#include <memory>

#include "io/input_poller.h"
#include "io/io_ring.h"
#include "io/network.h"

namespace pinkv {

class UringConnection;

// The sockets of one event loop. They prepare their operations together, at the end of a turn.
class UringSocketGroup {
 public:
  // `send_thread_count` kernel threads execute bursts of sends, unless they have a backlog.
  UringSocketGroup(Executor& executor, IoRing& ring, InputPoller& poller, size_t send_thread_count)
      : executor_(executor), ring_(ring), poller_(poller), send_thread_count_(send_thread_count) {}

  std::unique_ptr<Socket> MakeSocket(FileDescriptor descriptor, Endpoint peer);
  size_t socket_count() const { return socket_count_; }

  // Prepares the operations of up to `max_socket_count` sockets, latest request first: replication
  // batches are queued at the end of a turn, and should not wait for that turn's client replies.
  void PrepareOperations(size_t max_socket_count = SIZE_MAX);
  bool has_unprepared_operations() const { return !changed_.empty(); }

 private:
  friend class UringConnection;

  Executor& executor_;
  IoRing& ring_;
  InputPoller& poller_;
  const size_t send_thread_count_;
  size_t offloaded_send_count_ = 0;
  std::vector<UringConnection*> changed_;
  size_t socket_count_ = 0;
  std::vector<char> receive_buffer_ = std::vector<char>(64 * kKiB);  // For polled sockets.
};

}  // namespace pinkv
