// TCP connections. Objects belong to the event loop that created them.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "base/result.h"
#include "runtime/async/buffer.h"
#include "runtime/async/task.h"

namespace pinkv {

class InputTimer;

struct Endpoint {
  std::string host;  // A name or a numeric address.
  uint16_t port = 0;

  auto operator<=>(const Endpoint&) const = default;
  std::string ToString() const { return fmt::format("{}:{}", host, port); }
};

// Parses "HOST:PORT".
Result<Endpoint> ParseEndpoint(std::string_view text);

enum class ReceiveOutcome : uint8_t { kReceived, kPending, kPaused, kEnded };

class InputListener {
 public:
  // TryReceive may now have another outcome. It runs outside any task, and must not use the socket.
  virtual void HandleReadableSocket() = 0;

 protected:
  ~InputListener() = default;
};

// A buffered byte stream. Destruction closes it and discards output that is still queued; call
// WaitForOutput(0) first to deliver it. A closed or reset connection yields kUnavailable.
class Socket {
 public:
  virtual ~Socket() = default;

  // Waits until input() has grown. One task at a time; cancelling it loses no bytes. The socket
  // buffers a bounded amount beyond input(), so a caller that stops receiving slows the sender.
  virtual Task<Status> Receive() = 0;
  // Receive for a caller without a task. With kEnded, Receive would fail. After kPending `listener`
  // is called once, unless CancelReceive precedes that.
  virtual ReceiveOutcome TryReceive(InputListener& listener) = 0;
  virtual void CancelReceive() = 0;
  // Advises a socket with an InputTimer to leave its input in the kernel, where many packets cost
  // one system call. TryReceive then yields kPaused once there is some. After the pause, a
  // TryReceive in a later turn returns that input. Receive ends the pause too.
  virtual void SetInputPaused(bool /*is_paused*/) {}
  // Received bytes that are not consumed. Views stay valid, consumed or not, until the next
  // Receive or TryReceive.
  virtual std::string_view input() const = 0;
  virtual void Consume(size_t size) = 0;
  // Moves the next bytes of the stream, starting with input(), into `output`, and removes the
  // filled prefix from it until it is empty. It invalidates views. Filling may go on after a
  // cancellation, so `output` outlives the socket, and the next call to receive is this one again.
  virtual Task<Status> ReceiveInto(std::span<char>& output);
  // Advises the socket to leave input in the kernel until ReceiveInto asks for it, and then to copy
  // it once, when all of it has arrived. For large frames. Receive must not be called afterwards.
  virtual void DisableReadAhead() {}
  // Lets a busy loop take this socket's input only at its InputTick. Precedes the first Receive.
  virtual void DeferInputToTick() {}
  // Lives as long as the socket. Not null after DeferInputToTick, on a node's runtime.
  virtual const InputTimer* FindInputTimer() const { return nullptr; }
  // Returns once the peer has closed at least its sending side, or the connection is broken. It may
  // run beside Receive. A close behind input that no receive has returned may take BufferInput.
  virtual Task<> WaitForPeerClose() = 0;
  // After DeferInputToTick, and not beside Receive: takes input that has arrived, beyond the
  // socket's bound and despite a pause, until about `byte_count` bytes await the next receives.
  // Returns the number that do. input() and its views do not change.
  virtual size_t BufferInput(size_t /*byte_count*/) { return 0; }
  // Returns once BufferInput may yield more than `byte_count`.
  virtual Task<> WaitForMoreInput(size_t byte_count);
  // For the BufferInput of a socket that wraps this one: the two parts of a receive of such bytes.
  // The first extends input(), and the second updates the InputTimer.
  virtual void PublishBufferedInput() {}
  virtual void PublishInputTimes() {}
  // Advises the peer to keep at most `byte_count` bytes in the network. The kernel may raise the
  // limit again, so the caller repeats the call as it receives.
  virtual void LimitReceiveWindow(size_t /*byte_count*/) {}

  // Queues bytes. Everything queued in one turn of the loop is submitted together. After a
  // connection error the bytes are dropped, and Receive and WaitForOutput report the error.
  virtual void Send(std::string_view bytes) = 0;
  // The same without copying. The caller no longer modifies `bytes`.
  virtual void SendBuffer(Buffer bytes) = 0;
  // Bytes that the kernel has not accepted yet. Callers bound it with WaitForOutput.
  virtual size_t queued_output_bytes() const = 0;
  virtual Task<Status> WaitForOutput(size_t max_queued_bytes) = 0;
  // Whether some output may not have reached the peer's kernel. It may take a system call.
  virtual bool HasUnacknowledgedOutput() const = 0;
  // Advises the kernel to accept at most `byte_count` bytes that it cannot send yet.
  virtual void LimitUnsentBytes(size_t /*byte_count*/) {}

  virtual Endpoint GetPeerEndpoint() const = 0;
};

// Destruction releases the port at once.
class Listener {
 public:
  virtual ~Listener() = default;

  virtual Task<Result<std::unique_ptr<Socket>>> Accept() = 0;
  virtual uint16_t port() const = 0;
};

class Network {
 public:
  virtual ~Network() = default;

  // Port 0 selects a free port. Fails with kAlreadyExists if the port is in use.
  virtual Result<std::unique_ptr<Listener>> Listen(const Endpoint& endpoint) = 0;
  // Has no timeout of its own.
  virtual Task<Result<std::unique_ptr<Socket>>> Connect(Endpoint endpoint) = 0;
  // True only if it is certain that no process listens at `endpoint`. A refused connection is no
  // proof, because a firewall may have sent the refusal. Has no timeout of its own.
  virtual Task<bool> IsPortUnused(Endpoint endpoint) = 0;
};

}  // namespace pinkv
