// Costs of the runtime: the socket path, coroutine calls and buffer allocation.
#include <benchmark/benchmark.h>

#include <thread>

#include "runtime/uring/uring_runtime.h"

namespace pinkv {
namespace {

// Returns each complete message to its sender.
Task<> EchoMessages(std::unique_ptr<Socket> socket, size_t message_size, size_t& message_count) {
  while (co_await socket->Receive()) {
    const size_t size = AlignDown(socket->input().size(), message_size);
    socket->Send(socket->input().substr(0, size));
    socket->Consume(size);
    message_count += size / message_size;
  }
}

void RunEchoClient(UringRuntime& runtime, const Endpoint& server, size_t connection_count,
                   size_t message_size) {
  size_t message_count = 0;
  TaskScope scope(runtime);
  for (size_t index = 0; index < connection_count; ++index) {
    auto socket = runtime.RunTask(runtime.network().Connect(server)).value();
    socket->Send(std::string(message_size, 'x'));
    scope.Spawn(EchoMessages(std::move(socket), message_size, message_count));
  }
  runtime.Run();
  scope.CancelAll();
  runtime.Shutdown();
}

// One server loop, one message in flight per connection. The CPU column is the server's time for
// one message.
void MeasureEcho(benchmark::State& state) {
  const size_t connection_count = state.range(0);
  const size_t message_size = state.range(1);
  const size_t client_count = std::min<size_t>(connection_count, 4);
  const auto server = UringRuntime::Create().value();
  const auto listener = server->network().Listen({"127.0.0.1", 0}).value();
  std::vector<std::unique_ptr<UringRuntime>> clients(client_count);
  std::vector<std::jthread> threads;
  for (auto& client : clients) {
    client = UringRuntime::Create().value();
    threads.emplace_back(RunEchoClient, std::ref(*client), Endpoint{"127.0.0.1", listener->port()},
                         connection_count / client_count, message_size);
  }

  size_t message_count = 0;
  TaskScope scope(*server);
  for (size_t index = 0; index < connection_count; ++index) {
    scope.Spawn(
        EchoMessages(server->RunTask(listener->Accept()).value(), message_size, message_count));
  }
  while (state.KeepRunningBatch(state.max_iterations)) {
    const size_t final_count = message_count + state.max_iterations;
    server->RunUntil([&] { return message_count >= final_count; });
  }
  state.SetItemsProcessed(state.iterations());
  for (const auto& client : clients) client->Stop();
}
BENCHMARK(MeasureEcho)
    ->ArgNames({"connections", "bytes"})
    ->Args({1, 300})
    ->Args({512, 300})
    ->Args({4, 256 * kKiB})
    ->UseRealTime();

[[gnu::noinline]] Task<int> CountDepth(int depth) {
  co_return depth == 1 ? 1 : 1 + co_await CountDepth(depth - 1);
}

// Creates a batch of tasks before running them, as a turn with many requests does.
void MeasureTaskCalls(benchmark::State& state) {
  constexpr int kDepth = 4;
  constexpr int kBatchSize = 256;
  const auto run_batches = [&]() -> Task<> {
    std::vector<Task<int>> tasks;
    while (state.KeepRunningBatch(kDepth * kBatchSize)) {
      for (int index = 0; index < kBatchSize; ++index) tasks.push_back(CountDepth(kDepth));
      for (Task<int>& task : tasks) benchmark::DoNotOptimize(co_await task);
      tasks.clear();
    }
  };
  UringRuntime::Create().value()->RunTask(run_batches());
}
BENCHMARK(MeasureTaskCalls);

// Allocates eight buffers, writes to each page, and frees them.
void MeasureBufferAllocation(benchmark::State& state) {
  constexpr int kBatchSize = 8;
  while (state.KeepRunningBatch(kBatchSize)) {
    std::array<Buffer, kBatchSize> buffers;
    for (Buffer& buffer : buffers) {
      buffer = Buffer::Allocate(state.range(0));
      for (size_t offset = 0; offset < buffer.size(); offset += kBlockSize)
        buffer.data()[offset] = 1;
    }
    benchmark::DoNotOptimize(buffers);
  }
}
BENCHMARK(MeasureBufferAllocation)->Arg(4 * kKiB)->Arg(256 * kKiB);

}  // namespace
}  // namespace pinkv
