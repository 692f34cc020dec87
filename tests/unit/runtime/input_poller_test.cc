#include "runtime/uring/input_poller.h"

#include <gtest/gtest.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <deque>

#include "runtime/posix/posix.h"
#include "runtime/uring/uring_runtime.h"

namespace pinkv {
namespace {

constexpr size_t kSocketCount = 2 * InputPoller::kMinStaggeredSocketCount;

std::array<int, 2> CreateSocketPair() {
  std::array<int, 2> descriptors{};
  EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, descriptors.data()), 0);
  return descriptors;
}

struct SocketPair final : InputHandler {
  explicit SocketPair(std::array<int, 2> descriptors = CreateSocketPair())
      : server(descriptors[0]), client(descriptors[1]) {}

  void SendByte() {
    EXPECT_EQ(write(client.get(), "x", 1), 1);
    ++unread_count;
  }

  void HandleInput(bool is_closing) override {
    std::array<char, 16> bytes{};
    unread_count -= recv(server.get(), bytes.data(), bytes.size(), MSG_DONTWAIT);
    ++call_count;
    has_closed |= is_closing;
  }

  FileDescriptor server;
  FileDescriptor client;
  ssize_t unread_count = 0;
  int call_count = 0;
  bool has_closed = false;
};

class InputPollerTest : public testing::Test {
 protected:
  InputPollerTest() {
    for (SocketPair& socket : sockets) EXPECT_TRUE(poller.AddSocket(socket.server.get(), socket));
  }

  // The first `sender_count` sockets get input before it.
  void RunTick(bool is_staggered, size_t sender_count = kSocketCount) {
    for (size_t index = 0; index < sender_count; ++index) sockets[index].SendByte();
    poller.DispatchInput(is_staggered);
  }

  size_t CountUnreadSockets() const {
    return kSocketCount - std::ranges::count(sockets, 0, &SocketPair::unread_count);
  }

  std::unique_ptr<UringRuntime> runtime = UringRuntime::Create().value();
  IoRing ring{*runtime};
  InputPoller poller{ring, FileDescriptor(epoll_create1(EPOLL_CLOEXEC))};
  std::deque<SocketPair> sockets{kSocketCount};
};

TEST_F(InputPollerTest, StaggeredTicksAlternateBetweenTwoHalvesOfTheBusySockets) {
  RunTick(/*is_staggered=*/true);
  EXPECT_EQ(CountUnreadSockets(), 0);
  for (int tick = 0; tick < 10; ++tick) {
    RunTick(/*is_staggered=*/true);
    EXPECT_EQ(CountUnreadSockets(), kSocketCount / 2);
  }
  for (const SocketPair& socket : sockets) {
    EXPECT_EQ(socket.call_count, 6);
    EXPECT_LE(socket.unread_count, 1);
  }
}

TEST_F(InputPollerTest, PostponedInputIsDispatchedWithoutAnotherEvent) {
  for (const bool is_staggered : {false, true}) {
    RunTick(/*is_staggered=*/false);
    RunTick(/*is_staggered=*/true);
    ASSERT_TRUE(poller.has_postponed_input());
    RunTick(is_staggered, /*sender_count=*/0);
    EXPECT_FALSE(poller.has_postponed_input());
    EXPECT_EQ(CountUnreadSockets(), 0);
  }
}

TEST_F(InputPollerTest, FewSocketsAreNotPostponed) {
  for (int tick = 0; tick < 4; ++tick) {
    RunTick(/*is_staggered=*/true, InputPoller::kMinStaggeredSocketCount - 1);
    EXPECT_EQ(CountUnreadSockets(), 0);
  }
}

TEST_F(InputPollerTest, SocketsWithRareInputAreNotPostponed) {
  for (int tick = 0; tick < 12; ++tick) {
    RunTick(/*is_staggered=*/true, tick % 3 == 0 ? kSocketCount : 0);
    EXPECT_EQ(CountUnreadSockets(), 0);
  }
}

TEST_F(InputPollerTest, EndOfInputIsNotPostponed) {
  RunTick(/*is_staggered=*/true);
  for (SocketPair& socket : sockets) shutdown(socket.client.get(), SHUT_WR);
  RunTick(/*is_staggered=*/true, /*sender_count=*/0);
  EXPECT_TRUE(std::ranges::all_of(sockets, &SocketPair::has_closed));
}

// The socket group dates the silence of every other socket with that dispatch.
TEST_F(InputPollerTest, OneDispatchServesThousandsOfReadySockets) {
  struct CountingHandler final : InputHandler {
    void HandleInput(bool /*is_closing*/) override { ++call_count; }
    size_t call_count = 0;
  } handler;
  ASSERT_TRUE(RaiseOpenFileLimit());
  std::deque<FileDescriptor> events;
  while (events.size() < 5000) {
    ASSERT_TRUE(poller.AddSocket(events.emplace_back(eventfd(1, EFD_CLOEXEC)).get(), handler));
  }
  poller.DispatchInput(/*is_staggered=*/false);
  EXPECT_EQ(handler.call_count, events.size());
}

TEST_F(InputPollerTest, RemovedSocketLosesItsPostponedInput) {
  RunTick(/*is_staggered=*/true);
  RunTick(/*is_staggered=*/true);
  for (SocketPair& socket : sockets) poller.RemoveSocket(socket.server.get(), socket);
  RunTick(/*is_staggered=*/true, /*sender_count=*/0);
  EXPECT_EQ(CountUnreadSockets(), kSocketCount / 2);
}

}  // namespace
}  // namespace pinkv
