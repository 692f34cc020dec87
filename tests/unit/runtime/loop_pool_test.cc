#include "runtime/uring/loop_pool.h"

#include <gtest/gtest.h>

#include <atomic>
#include <future>
#include <random>
#include <set>
#include <thread>

#include "runtime/async/combinators.h"
#include "runtime/async/task_scope.h"
#include "unit/result_support.h"
#include "unit/temporary_directory.h"

namespace pinkv {
namespace {

constexpr size_t kLoopCount = 3;
constexpr size_t kThreadCount = 3;

// The result is an opaque call, which the compiler does not reuse across a suspension.
[[gnu::noinline]] pid_t GetThreadId() { return gettid(); }

char GetPatternByte(size_t offset) { return static_cast<char>(offset * 7 + offset / 251); }

std::string MakePattern(size_t offset, size_t size) {
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = GetPatternByte(offset++);
  return bytes;
}

class LoopPoolTest : public testing::Test {
 protected:
  explicit LoopPoolTest(const EventLoopOptions& options = {.tick_interval = 2ms})
      : pool_(Unwrap(LoopPool::Create(kLoopCount, kThreadCount, options))) {
    for (size_t index = 0; index < kLoopCount; ++index) {
      scopes_.push_back(std::make_unique<TaskScope>(GetLoop(index)));
    }
    for (size_t index = 0; index < kThreadCount; ++index) {
      threads_.emplace_back([this, index] { pool_->RunThread(index); });
    }
  }
  ~LoopPoolTest() override {
    pool_->Stop([this](size_t index) { scopes_[index].reset(); });
  }

  Runtime& GetLoop(size_t index) { return *pool_->runtimes()[index]; }

  std::future<void> StartTask(size_t loop_index, const std::function<Task<>(Runtime&)>& function) {
    std::promise<void> promise;
    std::future<void> future = promise.get_future();
    GetLoop(loop_index).Post([=, this, promise = std::move(promise)]() mutable {
      scopes_[loop_index]->Spawn(RunAndSignal(GetLoop(loop_index), function, std::move(promise)));
    });
    return future;
  }

  // Moves random loops to random threads until the result is destroyed.
  std::jthread StartRandomMoves() {
    return std::jthread([this](const std::stop_token& stop) {
      std::mt19937 random(1);
      while (!stop.stop_requested()) {
        pool_->RequestMove(random() % kLoopCount, random() % kThreadCount);
        std::this_thread::sleep_for(100us);
      }
    });
  }

  // Returns once the calling task's loop runs on another thread.
  Task<> LeaveThread(size_t loop_index) {
    const pid_t old_thread_id = GetThreadId();
    for (size_t attempt = 0; GetThreadId() == old_thread_id; ++attempt) {
      pool_->RequestMove(loop_index, attempt % kThreadCount);
      co_await GetLoop(loop_index).Sleep(1ms);
    }
  }

 private:
  static Task<> RunAndSignal(Runtime& runtime, std::function<Task<>(Runtime&)> function,
                             std::promise<void> promise) {
    co_await function(runtime);
    promise.set_value();
  }

  std::unique_ptr<LoopPool> pool_;
  std::vector<std::unique_ptr<TaskScope>> scopes_;
  std::vector<std::jthread> threads_;
};

struct SocketPair {
  std::unique_ptr<Socket> client;
  std::unique_ptr<Socket> server;
};

Task<SocketPair> ConnectSockets(Runtime& runtime) {
  const auto listener = Unwrap(runtime.network().Listen({"127.0.0.1", 0}));
  auto client = Unwrap(co_await runtime.network().Connect({"127.0.0.1", listener->port()}));
  co_return SocketPair{std::move(client), Unwrap(co_await listener->Accept())};
}

Task<> EchoInput(Socket& socket) {
  while (co_await socket.Receive()) {
    socket.Send(socket.input());
    socket.Consume(socket.input().size());
  }
}

// Continues until it has resumed on another thread many times.
Task<> CheckEchoes(Runtime& runtime, bool is_input_deferred) {
  const SocketPair sockets = co_await ConnectSockets(runtime);
  if (is_input_deferred) sockets.server->DeferInputToTick();
  TaskScope scope(runtime);
  scope.Spawn(EchoInput(*sockets.server));
  size_t sent_size = 0;
  size_t received_size = 0;
  pid_t thread_id = GetThreadId();
  for (int move_count = 0; move_count < 100;) {
    const size_t size = 1 + sent_size * 31 % (200 * kKiB);
    sockets.client->Send(MakePattern(sent_size, size));
    for (sent_size += size; received_size < sent_size;) {
      Unwrap(co_await sockets.client->Receive());
      const std::string_view input = sockets.client->input();
      EXPECT_TRUE(input == MakePattern(received_size, input.size())) << received_size;
      received_size += input.size();
      sockets.client->Consume(input.size());
    }
    move_count += std::exchange(thread_id, GetThreadId()) != GetThreadId();
  }
}

Task<> CheckFileOperations(Runtime& runtime, std::string path) {
  const auto file = Unwrap(co_await runtime.file_system().OpenFile(path, OpenMode::kCreateNew));
  pid_t thread_id = GetThreadId();
  for (size_t round = 0, move_count = 0; move_count < 50; ++round) {
    const std::string bytes = MakePattern(round, 4 * kBlockSize);
    const Buffer buffer = Buffer::Allocate(bytes.size());
    std::ranges::copy(bytes, buffer.data());
    Unwrap(co_await file->Write(0, buffer, WriteMode::kDurable));
    EXPECT_TRUE(Unwrap(co_await file->Read(0, bytes.size())).view() == bytes) << round;
    move_count += std::exchange(thread_id, GetThreadId()) != GetThreadId();
  }
}

TEST_F(LoopPoolTest, StreamsAndFilesStayIntactThroughMoves) {
  const TemporaryDirectory directory;
  const std::jthread moves = StartRandomMoves();
  std::vector<std::future<void>> results;
  for (size_t index = 0; index < kLoopCount; ++index) {
    for (const bool is_input_deferred : {false, true}) {
      results.push_back(StartTask(
          index, [=](Runtime& runtime) { return CheckEchoes(runtime, is_input_deferred); }));
    }
    results.push_back(StartTask(index, [&directory, index](Runtime& runtime) {
      return CheckFileOperations(runtime, fmt::format("{}/{}", directory.path(), index));
    }));
  }
  for (std::future<void>& result : results) result.get();
}

TEST_F(LoopPoolTest, PostedFunctionsKeepTheirOrderAndTimeNeverDecreases) {
  const std::jthread moves = StartRandomMoves();
  size_t next_index = 0;
  MonotonicTime last_time;
  pid_t thread_id = 0;
  std::atomic<int> move_count = 0;
  for (size_t index = 0; move_count < 200; ++index) {
    GetLoop(0).Post([&, index] {
      EXPECT_EQ(index, next_index++);
      EXPECT_LE(std::exchange(last_time, GetLoop(0).Now()), GetLoop(0).Now());
      move_count += std::exchange(thread_id, GetThreadId()) != GetThreadId();
    });
    if (index % 16 == 0) std::this_thread::sleep_for(50us);
  }
  StartTask(0, [](Runtime&) -> Task<> { co_return; }).get();
}

// A turn polls a second time if a timer is due. No later timer hides a wakeup that it loses.
TEST_F(LoopPoolTest, PostAroundTheLastTimerIsNotLost) {
  for (int round = 0; round < 2000; ++round) {
    const MonotonicTime deadline = MonotonicTime::clock::now() + 200us;
    std::future<void> timer = StartTask(0, [=](Runtime& runtime) -> Task<> {
      while (MonotonicTime::clock::now() < deadline) continue;
      co_await runtime.Sleep(1ns);
    });
    while (MonotonicTime::clock::now() < deadline + (round % 100 - 50) * 100ns) continue;
    GetLoop(0).Post([] {});
    timer.get();
  }
}

TEST_F(LoopPoolTest, ClosingCancelsTheOperationsOnAnEarlierThread) {
  StartTask(1, [this](Runtime& runtime) -> Task<> {
    SocketPair sockets = co_await ConnectSockets(runtime);
    TaskScope scope(runtime);
    scope.Spawn(EchoInput(*sockets.server));
    // The client never reads this, so that the send stays pending like the receive.
    sockets.server->Send(std::string(64 * kMiB, 'x'));
    co_await runtime.Sleep(1ms);
    co_await LeaveThread(1);
    scope.CancelAll();
    sockets.server.reset();
    size_t received_size = 0;
    co_await runtime.Sleep(1ms);
    while (co_await sockets.client->Receive()) {
      received_size += sockets.client->input().size();
      sockets.client->Consume(sockets.client->input().size());
    }
    EXPECT_LT(received_size, 64 * kMiB);
  }).get();
}

TEST_F(LoopPoolTest, StopsWhileOperationsArePendingOnOtherThreads) {
  std::promise<void> moved;
  StartTask(2, [&](Runtime& runtime) -> Task<> {
    const SocketPair sockets = co_await ConnectSockets(runtime);
    TaskScope scope(runtime);
    scope.Spawn(EchoInput(*sockets.server));
    co_await runtime.Sleep(1ms);
    co_await LeaveThread(2);
    moved.set_value();
    co_await runtime.Sleep(24h);
  });
  moved.get_future().get();
}

TEST_F(LoopPoolTest, BusyLoopsSpreadAndIdleLoopsPack) {
  std::array<std::atomic<pid_t>, kLoopCount> thread_ids{};
  const auto run_until_thread_count = [&](size_t thread_count, bool is_busy) {
    std::atomic<bool> is_reached = false;
    std::vector<std::future<void>> results;
    results.reserve(kLoopCount);
    for (size_t index = 0; index < kLoopCount; ++index) {
      results.push_back(StartTask(index, [&, index](Runtime& runtime) -> Task<> {
        while (!is_reached) {
          while (is_busy && !runtime.IsTimeSliceOver()) continue;
          co_await (is_busy ? runtime.Yield() : runtime.Sleep(10ms));
          thread_ids[index] = GetThreadId();
          const std::set<pid_t> ids(thread_ids.begin(), thread_ids.end());
          if (!ids.contains(0) && ids.size() == thread_count) is_reached = true;
        }
      }));
    }
    for (std::future<void>& result : results) result.get();
  };
  run_until_thread_count(kThreadCount, /*is_busy=*/true);
  run_until_thread_count(1, /*is_busy=*/false);
}

class OffloadingLoopPoolTest : public LoopPoolTest {
 protected:
  OffloadingLoopPoolTest() : LoopPoolTest({.send_thread_count = 1, .min_offload_load = 0}) {}
};

TEST_F(OffloadingLoopPoolTest, BurstsOfReadsSurviveMovesAndCancellation) {
  constexpr size_t kReadBytes = 1000;
  constexpr size_t kReadCount = 32;
  const TemporaryDirectory directory;
  const std::jthread moves = StartRandomMoves();
  StartTask(0, [&](Runtime& runtime) -> Task<> {
    const std::unique_ptr<File> file = Unwrap(
        co_await runtime.file_system().OpenFile(directory.path() + "/file", OpenMode::kCreateNew));
    const Buffer content = Buffer::CopyPadded(MakePattern(0, kReadCount * kReadBytes));
    EXPECT_TRUE(co_await file->Write(0, content, WriteMode::kUnsynced));
    const auto check_read = [&](size_t index) -> Task<Status> {
      CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await file->Read(index * kReadBytes, kReadBytes));
      EXPECT_EQ(bytes.view(), MakePattern(index * kReadBytes, kReadBytes));
      co_return {};
    };
    const auto read_burst = [&] {
      return RunConcurrently(runtime, kReadCount, kReadCount, check_read);
    };
    for (int round = 0; round < 200; ++round) {
      EXPECT_TRUE(co_await read_burst());
      // The reads of the last round are still pending when the pool stops.
      std::ignore = co_await WithTimeout(runtime, 1us, read_burst());
    }
  }).get();
}

}  // namespace
}  // namespace pinkv
