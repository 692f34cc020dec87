#include "io/uring_runtime.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <thread>

#include "io/combinators.h"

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
