#include "runtime/uring/uring_runtime.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <map>
#include <optional>
#include <thread>

#include "runtime/async/combinators.h"
#include "runtime/async/input_timer.h"
#include "runtime/pacing/input_tick.h"

namespace pinkv {
namespace {

TEST(UringRuntimeTest, RunsPostedFunctionsInOrderBeforeStopping) {
  constexpr int kPostCount = 10'000;
  const auto runtime = UringRuntime::Create().value();
  std::jthread loop([&] {
    runtime->Run();
    runtime->Shutdown();
  });
  std::array<int, 4> counts{};
  std::vector<std::jthread> posters;
  posters.reserve(counts.size());
  for (int& count : counts) {
    posters.emplace_back([&] {
      for (int index = 0; index < kPostCount; ++index) {
        // The buffer is freed on another thread than the one that allocated it.
        runtime->Post(
            [&count, index, buffer = Buffer::Allocate(index)] { EXPECT_EQ(count++, index); });
      }
    });
  }
  posters.clear();
  runtime->Stop();
  loop.join();
  for (const int count : counts) EXPECT_EQ(count, kPostCount);
}

TEST(UringRuntimeTest, DeferredInputIsBoundedPerTurnAndInMemory) {
  constexpr size_t kSocketCount = 256;
  const Buffer message = Buffer::CopyPadded(std::string(512 * kKiB, 'x'));
  const auto runtime = UringRuntime::Create().value();
  const auto listener = runtime->network().Listen({"127.0.0.1", 0}).value();
  std::vector<std::unique_ptr<Socket>> senders;
  std::vector<std::unique_ptr<Socket>> receivers;
  for (size_t index = 0; index < kSocketCount; ++index) {
    senders.push_back(
        runtime->RunTask(runtime->network().Connect({"127.0.0.1", listener->port()})).value());
    senders.back()->SendBuffer(message);
    receivers.push_back(runtime->RunTask(listener->Accept()).value());
  }
  std::map<MonotonicTime, size_t> bytes_by_turn;
  size_t first_input_bytes = 0;
  const auto receive_once = [&](size_t index) -> Task<Status> {
    receivers[index]->DeferInputToTick();
    CO_RETURN_IF_ERROR(co_await receivers[index]->Receive());
    bytes_by_turn[runtime->Now()] += receivers[index]->input().size();
    first_input_bytes += receivers[index]->input().size();
    co_return {};
  };
  ASSERT_TRUE(
      runtime->RunTask(RunConcurrently(*runtime, kSocketCount, kSocketCount, receive_once)));
  for (const auto& [time, byte_count] : bytes_by_turn) EXPECT_LE(byte_count, 9 * kMiB);
  EXPECT_LE(first_input_bytes, 18 * kMiB);

  const auto receive_rest = [&](size_t index) -> Task<Status> {
    Socket& socket = *receivers[index];
    for (size_t size = socket.input().size(); size < message.size();) {
      socket.Consume(socket.input().size());
      CO_RETURN_IF_ERROR(co_await socket.Receive());
      size += socket.input().size();
    }
    co_return {};
  };
  EXPECT_TRUE(runtime->RunTask(WithTimeout(
      *runtime, 120s, RunConcurrently(*runtime, kSocketCount, kSocketCount, receive_rest))));
}

// A lost wakeup of the InputPoller would stop the echo until the timeout.
TEST(UringRuntimeTest, DeferredInputArrivesWithAndWithoutTheTick) {
  constexpr int kMinRoundCount = 200;
  const auto server = UringRuntime::Create({.tick_interval = 1ms}).value();
  const auto listener = server->network().Listen({"127.0.0.1", 0}).value();
  InputTick& tick = *server->FindInputTick();
  std::jthread client_thread([&] {
    const auto runtime = UringRuntime::Create().value();
    const auto socket =
        runtime->RunTask(runtime->network().Connect({"127.0.0.1", listener->port()})).value();
    for (socket->Send("x"); runtime->RunTask(socket->Receive()); socket->Send("x")) {
      socket->Consume(1);
    }
  });
  auto socket = server->RunTask(listener->Accept()).value();
  socket->DeferInputToTick();
  const auto echo = [&]() -> Task<Status> {
    for (std::array<int, 2> counts{}; std::ranges::min(counts) < kMinRoundCount;) {
      CO_RETURN_IF_ERROR(co_await socket->Receive());
      EXPECT_EQ(socket->input(), "x");
      EXPECT_EQ(server->Now(), tick.last_time());
      ++counts[tick.is_active() ? 1 : 0];
      // Makes the tick look harmless, so that it stays active.
      tick.RecordRequests(tick.is_active() ? 1'000'000 : 1'000);
      socket->Consume(1);
      socket->Send("x");
    }
    co_return {};
  };
  EXPECT_TRUE(server->RunTask(WithTimeout(*server, 60s, echo())));
  socket.reset();
  server->RunTask([&]() -> Task<> { co_await server->Sleep(10ms); }());
}

TEST(UringRuntimeTest, PolledSocketsSendInTheOrderOfTheirInput) {
  struct Peer final : InputListener {
    void HandleReadableSocket() override { input_order->push_back(index); }
    std::unique_ptr<Socket> socket;
    size_t index = 0;
    std::vector<size_t>* input_order = nullptr;
  };
  constexpr size_t kSocketCount = 41;
  const auto runtime = UringRuntime::Create().value();
  const auto listener = runtime->network().Listen({"127.0.0.1", 0}).value();
  std::vector<size_t> request_order;
  std::vector<size_t> reply_order;
  std::array<Peer, kSocketCount> clients;
  std::array<Peer, kSocketCount> servers;
  const auto start_peer = [](Peer& peer, size_t index, std::vector<size_t>& input_order) {
    peer.index = index;
    peer.input_order = &input_order;
    peer.socket->DeferInputToTick();
    EXPECT_EQ(peer.socket->TryReceive(peer), ReceiveOutcome::kPending);
  };
  for (size_t index = 0; index < kSocketCount; ++index) {
    clients[index].socket =
        runtime->RunTask(runtime->network().Connect({"127.0.0.1", listener->port()})).value();
    servers[index].socket = runtime->RunTask(listener->Accept()).value();
    start_peer(clients[index], index, reply_order);
    start_peer(servers[index], index, request_order);
  }
  // The stride is coprime to the count, so the requests arrive in another order than the replies'.
  for (size_t count = 1; count <= kSocketCount; ++count) {
    clients[7 * count % kSocketCount].socket->Send("request");
    runtime->RunUntil([&] { return request_order.size() == count; });
  }
  for (const Peer& server : servers) server.socket->Send("reply");
  runtime->RunUntil([&] { return reply_order.size() == kSocketCount; });
  EXPECT_EQ(reply_order, request_order);
}

// Such a silence would end a refused pipeline whose sender has not stopped.
TEST(UringRuntimeTest, PauseBeforeAReadIsNoSilenceOfTheSender) {
  struct PausingListener final : InputListener {
    void HandleReadableSocket() override {
      std::this_thread::sleep_for(150ms);
      pause_end_time = MonotonicTime::clock::now();
    }
    std::optional<MonotonicTime> pause_end_time;
  };
  const auto runtime = UringRuntime::Create().value();
  const auto listener = runtime->network().Listen({"127.0.0.1", 0}).value();
  std::array<PausingListener, 2> listeners;
  std::array<std::unique_ptr<Socket>, 2> senders;
  std::array<std::unique_ptr<Socket>, 2> receivers;
  for (size_t index = 0; index < senders.size(); ++index) {
    senders[index] =
        runtime->RunTask(runtime->network().Connect({"127.0.0.1", listener->port()})).value();
    receivers[index] = runtime->RunTask(listener->Accept()).value();
    receivers[index]->DeferInputToTick();
    ASSERT_EQ(receivers[index]->TryReceive(listeners[index]), ReceiveOutcome::kPending);
  }
  const auto exchange_input = [&]() -> Task<Status> {
    // One turn reads both sockets, with a pause after each.
    for (const auto& sender : senders) sender->Send("x");
    while (!listeners[0].pause_end_time || !listeners[1].pause_end_time) {
      co_await runtime->Sleep(1ms);
    }
    const size_t last_index = listeners[0].pause_end_time < listeners[1].pause_end_time ? 1 : 0;
    Socket& receiver = *receivers[last_index];
    CO_RETURN_IF_ERROR(co_await receiver.Receive());
    for (int turn = 0; turn < 3; ++turn) co_await runtime->Sleep(2ms);
    senders[last_index]->Send("y");
    CO_RETURN_IF_ERROR(co_await receiver.Receive());
    EXPECT_LE(receiver.FindInputTimer()->published().silence,
              runtime->ReadPreciseTime() - listeners[1 - last_index].pause_end_time.value());
    co_return {};
  };
  EXPECT_TRUE(runtime->RunTask(exchange_input()));
}

TEST(UringRuntimeTest, PausedSocketReturnsAllItsInputAfterThePauseAndNoticesItsEnd) {
  struct CountingListener final : InputListener {
    void HandleReadableSocket() override { ++call_count; }
    int call_count = 0;
  } input_listener;
  const auto runtime = UringRuntime::Create().value();
  const auto listener = runtime->network().Listen({"127.0.0.1", 0}).value();
  auto sender =
      runtime->RunTask(runtime->network().Connect({"127.0.0.1", listener->port()})).value();
  const auto receiver = runtime->RunTask(listener->Accept()).value();
  receiver->DeferInputToTick();
  const auto run_for = [&](Duration duration) {
    runtime->RunTask([&]() -> Task<> { co_await runtime->Sleep(duration); }());
  };
  for (int round = 1; round <= 2; ++round) {
    receiver->SetInputPaused(true);
    ASSERT_EQ(receiver->TryReceive(input_listener), ReceiveOutcome::kPending);
    for (const char* bytes : {"a", "b", "c", "d"}) {
      sender->Send(bytes);
      ASSERT_TRUE(runtime->RunTask(sender->WaitForOutput(0)));
      run_for(40ms);
    }
    EXPECT_EQ(input_listener.call_count, round);
    EXPECT_EQ(receiver->TryReceive(input_listener), ReceiveOutcome::kPaused);
    const MonotonicTime pause_end_time = runtime->ReadPreciseTime();
    receiver->SetInputPaused(false);
    run_for(1us);
    ASSERT_EQ(receiver->TryReceive(input_listener), ReceiveOutcome::kReceived);
    EXPECT_EQ(receiver->input(), "abcd");
    receiver->Consume(4);
    const InputTimes& times = receiver->FindInputTimer()->published();
    EXPECT_GE(times.read_time, pause_end_time);
    EXPECT_GT(times.last_arrival_time, times.first_arrival_time + 50ms);
  }
  receiver->SetInputPaused(true);
  sender->Send("last");
  ASSERT_TRUE(runtime->RunTask(sender->WaitForOutput(0)));
  sender.reset();
  runtime->RunTask(receiver->WaitForPeerClose());
  ASSERT_TRUE(runtime->RunTask(receiver->Receive()));
  EXPECT_EQ(receiver->input(), "last");
}

// The age of such a part was once the machine's uptime, which made its requests look late.
TEST(InputTimerTest, LaterPartOfAReadKeepsItsArrivalTime) {
  const MonotonicTime arrival_time(1h);
  InputTimer timer;
  timer.RecordArrival(arrival_time, arrival_time - 1ms);
  timer.RecordRead(arrival_time + 1ms);
  timer.PublishInput();
  timer.PublishInput();
  EXPECT_EQ(timer.published().first_arrival_time, arrival_time);
  EXPECT_EQ(timer.published().silence, 0s);
}

TEST(UringRuntimeTest, MessagesThatArrivedDuringPausePrecedeTheirTimeouts) {
  constexpr size_t kConnectionCount = 300;
  const auto receiver = UringRuntime::Create().value();
  const auto sender = UringRuntime::Create().value();
  const auto listener = receiver->network().Listen({"127.0.0.1", 0}).value();
  std::vector<std::unique_ptr<Socket>> clients;
  std::vector<std::unique_ptr<Socket>> servers;
  for (size_t index = 0; index < kConnectionCount; ++index) {
    clients.push_back(
        sender->RunTask(sender->network().Connect({"127.0.0.1", listener->port()})).value());
    servers.push_back(receiver->RunTask(listener->Accept()).value());
  }

  const auto receive = [&](size_t index) {
    return WithTimeout(*receiver, 50ms, servers[index]->Receive());
  };
  const auto send_and_pause = [&]() -> Task<> {
    co_await receiver->WaitForEndOfTurn();
    for (const auto& client : clients) {
      client->Send("heartbeat");
      EXPECT_TRUE(sender->RunTask(client->WaitForOutput(0)));
    }
    std::this_thread::sleep_for(100ms);
  };
  const SpawnedTask pause(*receiver, send_and_pause());
  EXPECT_TRUE(
      receiver->RunTask(RunConcurrently(*receiver, kConnectionCount, kConnectionCount, receive)));
}

// Otherwise the timer that ends a refused pipeline would precede the rest of that pipeline.
void ExpectPolledInputToPrecedeTimeoutsAfterAPause(size_t connection_count, size_t byte_count,
                                                   bool is_staggered) {
  const auto receiver = UringRuntime::Create({.tick_interval = is_staggered ? 2ms : 0ms,
                                              .send_thread_count = 1,
                                              .min_offload_load = 0})
                            .value();
  const auto sender = UringRuntime::Create().value();
  const auto listener = receiver->network().Listen({"127.0.0.1", 0}).value();
  std::vector<std::unique_ptr<Socket>> clients;
  std::vector<std::unique_ptr<Socket>> servers;
  for (size_t index = 0; index < connection_count; ++index) {
    clients.push_back(
        sender->RunTask(sender->network().Connect({"127.0.0.1", listener->port()})).value());
    servers.push_back(receiver->RunTask(listener->Accept()).value());
    servers.back()->DeferInputToTick();
  }
  const auto send_to_all = [&](size_t size) {
    for (const auto& client : clients) {
      client->Send(std::string(size, 'x'));
      EXPECT_TRUE(sender->RunTask(client->WaitForOutput(0)));
    }
  };
  Duration timeout = 10s;
  const auto receive = [&](size_t index) {
    return WithTimeout(*receiver, timeout, servers[index]->Receive());
  };
  const auto receive_from_all = [&] {
    return RunConcurrently(*receiver, connection_count, connection_count, receive);
  };
  const auto send_and_pause = [&]() -> Task<> {
    co_await receiver->WaitForEndOfTurn();
    send_to_all(byte_count);
    std::this_thread::sleep_for(100ms);
  };
  const auto exchange_input = [&]() -> Task<Status> {
    InputTick& tick = *receiver->FindInputTick();
    while (tick.is_staggered() != is_staggered) {
      send_to_all(1);
      CO_RETURN_IF_ERROR(co_await receive_from_all());
      tick.RecordRequests(connection_count);
    }
    timeout = 50ms;
    const SpawnedTask pause(*receiver, send_and_pause());
    co_return co_await receive_from_all();
  };
  EXPECT_TRUE(receiver->RunTask(exchange_input()));
}

TEST(UringRuntimeTest, StaggeredInputThatArrivedDuringAPausePrecedesItsTimeout) {
  ExpectPolledInputToPrecedeTimeoutsAfterAPause(64, 1, /*is_staggered=*/true);
}

TEST(UringRuntimeTest, InputBeyondATurnsBudgetThatArrivedDuringAPausePrecedesItsTimeout) {
  ExpectPolledInputToPrecedeTimeoutsAfterAPause(300, 24 * kKiB, /*is_staggered=*/false);
}

TEST(UringRuntimeTest, DestructionClosesEveryDescriptor) {
  const auto count_descriptors = [] {
    return std::ranges::distance(std::filesystem::directory_iterator("/proc/self/fd"));
  };
  const auto initial_count = count_descriptors();
  {
    const auto runtime = UringRuntime::Create().value();
    const auto listener = runtime->network().Listen({"127.0.0.1", 0}).value();
    const auto socket =
        runtime->RunTask(runtime->network().Connect({"127.0.0.1", listener->port()})).value();
    EXPECT_FALSE(runtime->RunTask(WithTimeout(*runtime, 1ms, socket->Receive())));
    const std::string path =
        fmt::format("{}pinkv-io-test-{}", testing::TempDir(), runtime->GetRandom());
    const auto file = runtime->RunTask(runtime->file_system().OpenFile(path, OpenMode::kCreateNew));
    EXPECT_TRUE(runtime->RunTask(runtime->file_system().Remove(path)));
  }
  EXPECT_EQ(count_descriptors(), initial_count);
}

}  // namespace
}  // namespace pinkv
