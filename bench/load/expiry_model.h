// Checks that acknowledged TTL updates are kept.
//
// Every update sets the same TTL, so a deadline only moves forward, and any acknowledged update
// gives a lower bound. The TTL is long enough that no key expires during a run.
#pragma once

#include <atomic>
#include <string_view>
#include <vector>

#include "base/encoding.h"
#include "base/units.h"
#include "load/verdict.h"

namespace pinkv::bench {

inline constexpr int64_t kTtlSeconds = 2'592'000;
inline constexpr std::string_view kTtlArgument = "2592000";

// Thread-safe.
class ExpiryModel {
 public:
  // For rounding, and for clock differences between the servers.
  static constexpr int64_t kToleranceSeconds = 2;

  explicit ExpiryModel(size_t key_count) : update_seconds_(key_count) {}

  void RecordUpdate(uint32_t index, UnixMillis sent_at) {
    update_seconds_[index].store(sent_at / 1000, std::memory_order_relaxed);
  }

  bool HasUpdate(uint32_t index) const { return update_seconds_[index] != 0; }

  // Checks a reply to TTL, while no update is pending. A missing key passes: its value's check
  // decides whether it may be missing.
  Verdict CheckTtl(uint32_t index, int64_t ttl_seconds, UnixMillis now) const {
    constexpr int64_t kMissingKey = -2;
    const int64_t expected = kTtlSeconds - (now / 1000 - update_seconds_[index]);
    if (ttl_seconds > kTtlSeconds + kToleranceSeconds) {
      return MakeWrongAnswer("expected a TTL of at most {} s", kTtlSeconds);
    }
    if (ttl_seconds == kMissingKey || ttl_seconds >= expected - kToleranceSeconds) return {};
    return MakeStaleAnswer(1, "expected a TTL of at least {} s", expected);
  }

  void EncodeTo(std::string& output) const {
    for (const auto& seconds : update_seconds_) AppendVarint(output, seconds);
  }
  void DecodeFrom(ByteReader& reader) {
    for (auto& seconds : update_seconds_) seconds = reader.ReadVarint();
  }

 private:
  std::vector<std::atomic<uint32_t>> update_seconds_;  // Unix time.
};

}  // namespace pinkv::bench
