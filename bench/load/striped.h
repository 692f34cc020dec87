// Lock striping for the models, which all worker threads share.
#pragma once

#include <cstdint>
#include <mutex>
#include <variant>
#include <vector>

namespace pinkv::bench {

// Equal ids select the same mutex and the same instance of State.
template <typename State = std::monostate>
class Striped {
 public:
  static constexpr size_t kStripeCount = 1024;

  struct Guard {
    std::lock_guard<std::mutex> lock;
    State& state;
  };

  [[nodiscard]] Guard Lock(uint64_t id) const {
    Stripe& stripe = stripes_[id % kStripeCount];
    return {std::lock_guard(stripe.mutex), stripe.state};
  }

 private:
  struct alignas(64) Stripe {
    std::mutex mutex;
    State state;
  };

  mutable std::vector<Stripe> stripes_{kStripeCount};
};

}  // namespace pinkv::bench
