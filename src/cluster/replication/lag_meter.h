// Measures in time how far a durable address trails a growing log.
#pragma once

#include "base/identifiers.h"
#include "base/units.h"

namespace pinkv {

class LagMeter {
 public:
  // Called once per `interval`. Counting calls instead of reading the clock keeps a pause of this
  // process from appearing as lag. `durable` is null while it is unknown.
  void Sample(const LogAddress* durable, LogAddress end, Duration interval) {
    lag_ += interval;
    target_age_ += interval;
    if (durable == nullptr || *durable < target_) return;
    lag_ = *durable == end ? Duration{} : target_age_;
    has_reached_target_ = target_ != LogAddress{} || *durable == end;
    target_ = end;
    target_age_ = {};
  }

  // The age of the newest sampled end that the durable address has reached.
  Duration lag() const { return lag_; }
  bool has_reached_target() const { return has_reached_target_; }

 private:
  LogAddress target_;
  Duration target_age_{};
  Duration lag_{};
  bool has_reached_target_ = false;
};

}  // namespace pinkv
