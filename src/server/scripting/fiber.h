// A function on a stack of its own, which can suspend below C frames. See journal/lua-scripts.md.
#pragma once

#include <boost/context/detail/fcontext.hpp>
#include <boost/context/stack_context.hpp>

#include <functional>

namespace pinkv {

// Destruction frees the stack without unwinding it, so no object with a destructor may be alive on
// it across Suspend.
class Fiber {
 public:
  // `body` starts at the first Resume, and again at each Resume that follows its return.
  explicit Fiber(std::function<void()> body);
  Fiber(const Fiber&) = delete;
  Fiber& operator=(const Fiber&) = delete;
  ~Fiber();

  // Runs the fiber until it calls Suspend or `body` returns.
  void Resume();
  // Called on the fiber.
  void Suspend();

 private:
  [[noreturn]] static void RunBody(boost::context::detail::transfer_t transfer);

  std::function<void()> body_;
  boost::context::stack_context stack_;
  boost::context::detail::fcontext_t inactive_context_;  // Of the side that is not running.
  // For the sanitizers.
  [[maybe_unused]] const void* caller_stack_ = nullptr;
  [[maybe_unused]] size_t caller_stack_size_ = 0;
  [[maybe_unused]] void* inactive_sanitizer_fiber_ = nullptr;
};

}  // namespace pinkv
