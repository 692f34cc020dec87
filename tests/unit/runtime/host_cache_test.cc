#include "runtime/posix/host_cache.h"

#include <gtest/gtest.h>

#include <atomic>
#include <semaphore>
#include <thread>

#include "runtime/async/combinators.h"
#include "runtime/poll/poll_runtime.h"

namespace pinkv {
namespace {

using Addresses = HostCache::Addresses;

// Each lookup blocks until the test answers it.
struct NameServer {
  std::counting_semaphore<> answers{0};
  Result<Addresses> answer;
  std::atomic<int> lookup_count = 0;
};

class HostCacheTest : public testing::Test {
 protected:
  ~HostCacheTest() override { server_->answers.release(); }

  void AnswerLookup(Result<Addresses> answer) {
    server_->answer = std::move(answer);
    server_->answers.release();
  }

  Result<Addresses> ResolveHost(Duration timeout = 60s) {
    return runtime_->RunTask(WithTimeout(*runtime_, timeout, cache_.ResolveHost(*runtime_, "a")));
  }

  // Until then every call returns `expected`.
  void ResolveUntilLookupCount(int lookup_count, const Addresses& expected) {
    while (server_->lookup_count < lookup_count) {
      ASSERT_EQ(ResolveHost(), expected);
      std::this_thread::sleep_for(10ms);
    }
  }

  const Addresses first_addresses_ = {"127.0.0.2"};
  std::unique_ptr<PollRuntime> runtime_ = PollRuntime::Create().value();
  std::shared_ptr<NameServer> server_ = std::make_shared<NameServer>();
  HostCache cache_{[server = server_](const std::string& /*host*/) {
    ++server->lookup_count;
    server->answers.acquire();
    return server->answer;
  }};
};

TEST_F(HostCacheTest, KeepsAnAnswerThatArrivesAfterTheTimeouts) {
  for (int attempt = 0; attempt < 3; ++attempt) {
    EXPECT_EQ(ResolveHost(10ms).error().code, ErrorCode::kTimeout);
  }
  AnswerLookup(first_addresses_);
  EXPECT_EQ(ResolveHost(), first_addresses_);
}

TEST_F(HostCacheTest, UsesTheLastAddressesUntilANameServerReplacesThem) {
  AnswerLookup(first_addresses_);
  ResolveUntilLookupCount(2, first_addresses_);
  AnswerLookup(MakeError(ErrorCode::kUnavailable, "no answer"));
  ResolveUntilLookupCount(3, first_addresses_);
  AnswerLookup(Addresses{"127.0.0.3"});
  while (ResolveHost() == first_addresses_) std::this_thread::sleep_for(10ms);
  ResolveUntilLookupCount(4, {"127.0.0.3"});
  AnswerLookup(MakeError(ErrorCode::kNotFound, "no such name"));
  while (ResolveHost(100ms)) std::this_thread::sleep_for(10ms);
}

TEST_F(HostCacheTest, DestructionDoesNotWaitForALookup) {
  const auto is_finished = std::make_shared<std::atomic<bool>>(false);
  HostCache([server = server_, is_finished](const std::string& /*host*/) {
    server->answers.acquire();
    *is_finished = true;
    return server->answer;
  }).PrefetchHost("a");
  EXPECT_FALSE(*is_finished);
}

}  // namespace
}  // namespace pinkv
