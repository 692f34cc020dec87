#include "server/connection/login_throttle.h"

#include <arpa/inet.h>

#include <algorithm>

#include "base/logging.h"

namespace pinkv {
namespace {

constexpr Duration kAddressLogInterval = 1min;
constexpr Duration kNodeLogInterval = 100ms;
constexpr size_t kIpv6PrefixBytes = 8;

// One IPv6 host can use every address of its /64 prefix.
std::string GetThrottledAddress(std::string_view host) {
  std::string text(host.substr(0, host.find('%')));
  in6_addr address{};
  if (inet_pton(AF_INET6, text.c_str(), &address) != 1 || IN6_IS_ADDR_V4MAPPED(&address)) {
    return text;
  }
  return fmt::format("{:02x}/64",
                     fmt::join(address.s6_addr, address.s6_addr + kIpv6PrefixBytes, ""));
}

}  // namespace

Result<Duration> LoginThrottle::AdmitAttempt(const LoginAttempt& attempt, MonotonicTime now,
                                             Duration max_delay) {
  const std::string address = GetThrottledAddress(attempt.host);
  const std::scoped_lock lock(mutex_);
  if (!attempt.failure_hash && !states_.contains(address)) return Duration{};
  AddressState& state = GetOrCreateState(address, now);
  state.refill_time = std::max(state.refill_time, now);
  const Duration delay = std::max(
      Duration{}, state.refill_time - now - (kLoginFailureBurst - 1) * kLoginFailureInterval);
  if (delay > max_delay) {
    return MakeError(ErrorCode::kLimitExceeded,
                     "ERR too many failed logins from {}; try again later", attempt.host);
  }
  if (!attempt.failure_hash) return delay;
  auto& hashes = state.recent_failure_hashes;
  if (std::ranges::count(hashes, *attempt.failure_hash) == 0) {
    hashes.at(state.guess_count++ % hashes.size()) = *attempt.failure_hash;
    state.refill_time += kLoginFailureInterval;
  }
  LogFailure(state, attempt, now);
  return delay;
}

void LoginThrottle::LogNodeFailure(std::string_view host, MonotonicTime now) {
  const std::string address = GetThrottledAddress(host);
  const std::scoped_lock lock(mutex_);
  LogFailure(GetOrCreateState(address, now), {.host = host, .user_name = "node"}, now);
}

size_t LoginThrottle::CountAddresses() const {
  const std::scoped_lock lock(mutex_);
  return states_.size();
}

// A full table evicts the least throttled address.
LoginThrottle::AddressState& LoginThrottle::GetOrCreateState(const std::string& address,
                                                             MonotonicTime now) {
  if (states_.size() == kMaxThrottledAddressCount && !states_.contains(address)) {
    states_.erase(std::ranges::min_element(
        states_, {}, [](const auto& entry) { return entry.second.refill_time; }));
  }
  return states_.try_emplace(address, AddressState{.refill_time = now}).first->second;
}

void LoginThrottle::LogFailure(AddressState& state, const LoginAttempt& attempt,
                               MonotonicTime now) {
  ++state.failure_count;
  if (now < state.next_log_time || now < next_log_time_) return;
  state.next_log_time = now + kAddressLogInterval;
  next_log_time_ = now + kNodeLogInterval;
  LogWarning("a login as {} from {} failed ({} failed logins from that address so far)",
             attempt.user_name, attempt.host, state.failure_count);
}

}  // namespace pinkv
