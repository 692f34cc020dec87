// A Network on nonblocking calls and poll(2). Each poll costs time linear in the waiting sockets.
#pragma once

#include "runtime/posix/posix_network.h"

namespace pinkv {

class PollNetwork final : public PosixNetwork {
 public:
  using PosixNetwork::PosixNetwork;

  // Waits until a socket is ready, `wakeup_descriptor` is readable or `timeout` has passed, and
  // wakes the tasks of the ready sockets.
  void Poll(int wakeup_descriptor, Duration timeout);

 private:
  friend class PollSocket;

  struct Subscription : IntrusiveListHook {
    int descriptor;
    unsigned events;
    Notifier ready;
  };

  Task<> WaitForEvents(int descriptor, unsigned events) override;
  std::unique_ptr<Socket> MakeSocket(FileDescriptor descriptor, Endpoint peer) override;

  IntrusiveList<Subscription> subscriptions_;
  std::vector<char> receive_buffer_ = std::vector<char>(256 * kKiB);
};

}  // namespace pinkv
