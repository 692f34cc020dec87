// How long etcd has recently taken to answer, from which the timeouts of its requests follow.
//
// Only an answer raises a timeout, so an etcd that is down or cut off still fails requests quickly.
// See journal/bug-331-slow-etcd-counts-as-down.md.
#pragma once

#include <algorithm>
#include <mutex>

#include "base/units.h"

namespace pinkv {

inline constexpr Duration kMaxEtcdTimeout = 16s;

// Thread-safe.
class EtcdLatency {
 public:
  void AddSample(MonotonicTime now, Duration latency) {
    const std::lock_guard lock(mutex_);
    if (now >= expiry_time_) peak_ = {};
    if (2 * latency < peak_) return;
    peak_ = std::max(peak_, latency);
    expiry_time_ = now + kSampleLifetime;
  }

  // `minimum`, or twice the recent peak if that is longer.
  Duration ExtendTimeout(MonotonicTime now, Duration minimum) const {
    const std::lock_guard lock(mutex_);
    return now < expiry_time_ ? std::max(minimum, std::min(2 * peak_, kMaxEtcdTimeout)) : minimum;
  }

 private:
  static constexpr Duration kSampleLifetime = 60s;

  mutable std::mutex mutex_;
  Duration peak_{};
  MonotonicTime expiry_time_;
};

// A slow disk delays only the transactions.
struct EtcdLatencies {
  EtcdLatency reads;
  EtcdLatency transactions;
};

}  // namespace pinkv
