// Limits the rate at which one client address can guess passwords, and logs its failed logins.
//
// The limit is per address and never per user, so nobody can lock another host out. It delays right
// passwords too: otherwise a client would take the absence of an immediate reply for a failure.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "base/units.h"

namespace pinkv {

// An address gets this many wrong guesses without a delay, and regains one in each interval.
inline constexpr int kLoginFailureBurst = 10;
inline constexpr Duration kLoginFailureInterval = 500ms;
inline constexpr Duration kMaxLoginDelay = 5s;
inline constexpr size_t kMaxThrottledAddressCount = 1024;

struct LoginAttempt {
  std::string_view host;
  std::string_view user_name;  // It is logged, so it must not be arbitrary input.
  // Set if the attempt fails: a hash of its user name and password.
  std::optional<uint64_t> failure_hash;
};

// Thread-safe.
class LoginThrottle {
 public:
  // Returns how long the caller must wait before it reveals or applies the outcome of `attempt`.
  // Fails, with an error reply, if that exceeds `max_delay`; the outcome must then stay hidden.
  Result<Duration> AdmitAttempt(const LoginAttempt& attempt, MonotonicTime now, Duration max_delay);
  // For a failed proof of the cluster secret. It delays nothing, because nodes probe each other.
  void LogNodeFailure(std::string_view host, MonotonicTime now);

  size_t CountAddresses() const;

 private:
  struct AddressState {
    // When the address will have its whole burst again.
    MonotonicTime refill_time;
    // A repeated failure is no new guess. So applications with outdated passwords do not delay the
    // other clients behind their address.
    std::array<uint64_t, 64> recent_failure_hashes{};
    uint64_t guess_count = 0;
    uint64_t failure_count = 0;
    MonotonicTime next_log_time = MonotonicTime::min();
  };

  AddressState& GetOrCreateState(const std::string& address, MonotonicTime now);
  void LogFailure(AddressState& state, const LoginAttempt& attempt, MonotonicTime now);

  mutable std::mutex mutex_;
  std::map<std::string, AddressState> states_;  // Only of addresses that have failed.
  MonotonicTime next_log_time_ = MonotonicTime::min();
};

}  // namespace pinkv
