// A value that one thread replaces while others use it.
#pragma once

#include <memory>
#include <mutex>
#include <utility>

namespace pinkv {

// Thread-safe. Each call takes a lock, so read it per connection or per operation, not per request.
template <typename T>
class Reloadable {
 public:
  explicit Reloadable(T value) : value_(std::make_shared<const T>(std::move(value))) {}

  // The result is immutable, and stays valid after a later Replace.
  std::shared_ptr<const T> Get() const {
    const std::scoped_lock lock(mutex_);
    return value_;
  }

  void Replace(std::shared_ptr<const T> value) {
    const std::scoped_lock lock(mutex_);
    value_.swap(value);  // The old value is destroyed after the unlock.
  }

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<const T> value_;
};

}  // namespace pinkv
