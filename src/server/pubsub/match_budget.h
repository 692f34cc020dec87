// Bounds the steps of a SubscriptionTable that one hub spends on patterns: for one message, which
// bounds a turn of its loop, and on average. See journal/pub-sub.md.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/units.h"
#include "server/pubsub/message.h"

namespace pinkv {

class MatchBudget {
 public:
  // About 8 ms, beyond the free steps.
  static constexpr uint64_t kMaxStepsPerMessage = 2'000'000;

  // Every message has these, so that ordinary patterns are served at any rate of messages.
  static uint64_t CountFreeSteps(const Message& message) {
    return 8192 + 4 * message.channel.size();
  }

  uint64_t GetStepLimit(const Message& message, MonotonicTime now) {
    if (balance_ < kMaxBalance) {
      balance_ = std::min(kMaxBalance, balance_ + (now - update_time_) / kTimePerStep);
    }
    update_time_ = now;
    return CountFreeSteps(message) + std::min(balance_, kMaxStepsPerMessage);
  }

  void SpendSteps(const Message& message, uint64_t step_count) {
    balance_ -= std::min(balance_, step_count - std::min(step_count, CountFreeSteps(message)));
  }

  // After those who used up the balance are gone, the others need some for their bursts.
  void RestoreBalance() { balance_ = std::max(balance_, kMaxBalance / 5); }

 private:
  // A tenth of a core, and a burst of 0.4 s.
  static constexpr Duration kTimePerStep = 40ns;
  static constexpr uint64_t kMaxBalance = 100'000'000;

  uint64_t balance_ = kMaxBalance;
  MonotonicTime update_time_;
};

}  // namespace pinkv
