#include "server/connection/login_throttle.h"

#include <gtest/gtest.h>

#include "base/logging.h"

namespace pinkv {
namespace {

class LoginThrottleTest : public testing::Test {
 protected:
  LoginThrottleTest() { SetLogLevel(LogLevel::kOff); }

  Result<Duration> Admit(std::string_view host, std::optional<uint64_t> failure_hash) {
    return throttle_.AdmitAttempt({host, "default", failure_hash}, now_, kMaxLoginDelay);
  }
  Result<Duration> Guess(std::string_view host) { return Admit(host, ++guess_count_); }
  Result<Duration> LogIn(std::string_view host) { return Admit(host, std::nullopt); }
  void UseBurst(std::string_view host) {
    for (int index = 0; index < kLoginFailureBurst; ++index) ASSERT_EQ(Guess(host), 0s);
  }

  LoginThrottle throttle_;
  MonotonicTime now_;
  uint64_t guess_count_ = 0;
};

TEST_F(LoginThrottleTest, ConcurrentGuessesQueueUpToTheMaximumDelay) {
  UseBurst("10.0.0.1");
  for (Duration delay = kLoginFailureInterval; delay <= kMaxLoginDelay;
       delay += kLoginFailureInterval) {
    EXPECT_EQ(LogIn("10.0.0.1"), delay);
    EXPECT_EQ(Guess("10.0.0.1"), delay);
  }
  EXPECT_EQ(Guess("10.0.0.1").error().message, LogIn("10.0.0.1").error().message);
  EXPECT_EQ(LogIn("10.0.0.2"), 0s);
  now_ += kMaxLoginDelay + kLoginFailureBurst * kLoginFailureInterval;
  UseBurst("10.0.0.1");
}

TEST_F(LoginThrottleTest, OutdatedPasswordDelaysNobody) {
  for (int index = 0; index < 1000; ++index) ASSERT_EQ(Admit("10.0.0.1", 1 + index % 2), 0s);
  for (int index = 0; index < 1000; ++index) throttle_.LogNodeFailure("10.0.0.1", now_);
  EXPECT_EQ(LogIn("10.0.0.1"), 0s);
}

TEST_F(LoginThrottleTest, ManyOutdatedPasswordsBehindOneAddressDelayNobodyForLong) {
  for (int index = 0; index < 3000; ++index) {
    (void)Admit("10.0.0.1", 1 + index % 30);
    now_ += 10ms;
  }
  EXPECT_EQ(LogIn("10.0.0.1"), 0s);
}

TEST_F(LoginThrottleTest, Ipv6AddressesShareTheLimitOfTheirPrefix) {
  UseBurst("2001:db8:0:1::1");
  EXPECT_EQ(LogIn("2001:db8:0:1:ffff::2"), kLoginFailureInterval);
  EXPECT_EQ(LogIn("2001:db8:0:2::1"), 0s);
  UseBurst("::ffff:10.0.0.1");
  EXPECT_EQ(LogIn("::ffff:10.0.0.2"), 0s);
}

TEST_F(LoginThrottleTest, FullTableKeepsTheMostThrottledAddress) {
  UseBurst("10.0.0.1");
  for (size_t index = 0; index < 3 * kMaxThrottledAddressCount; ++index) {
    ASSERT_EQ(Guess(fmt::format("10.1.{}.{}", index / 256, index % 256)), 0s);
  }
  EXPECT_EQ(throttle_.CountAddresses(), kMaxThrottledAddressCount);
  EXPECT_EQ(LogIn("10.0.0.1"), kLoginFailureInterval);
}

}  // namespace
}  // namespace pinkv
