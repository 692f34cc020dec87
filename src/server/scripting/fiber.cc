#include "server/scripting/fiber.h"

#include <boost/context/protected_fixedsize_stack.hpp>

#include <utility>

#include "base/sanitizer_hooks.h"
#include "base/units.h"

namespace pinkv {
namespace {

namespace context = boost::context::detail;

// Lua nests at most 200 C calls, each with up to 8 KiB of buffer. Only touched pages are resident.
constexpr size_t kStackBytes = 8 * kMiB;

[[maybe_unused]] char* GetLowestAddress(const boost::context::stack_context& stack) {
  return static_cast<char*>(stack.sp) - stack.size;
}

}  // namespace

Fiber::Fiber(std::function<void()> body)
    : body_(std::move(body)),
      stack_(boost::context::protected_fixedsize_stack(kStackBytes).allocate()),
      inactive_context_(context::make_fcontext(stack_.sp, stack_.size, RunBody)) {
  IF_TSAN(inactive_sanitizer_fiber_ = __tsan_create_fiber(0));
}

Fiber::~Fiber() {
  IF_TSAN(__tsan_destroy_fiber(inactive_sanitizer_fiber_));
  IF_ASAN(__asan_unpoison_memory_region(GetLowestAddress(stack_), stack_.size));
  boost::context::protected_fixedsize_stack(kStackBytes).deallocate(stack_);
}

void Fiber::Resume() {
  IF_ASAN(void* fake_stack = nullptr);
  IF_ASAN(__sanitizer_start_switch_fiber(&fake_stack, GetLowestAddress(stack_), stack_.size));
  IF_TSAN(__tsan_switch_to_fiber(
      std::exchange(inactive_sanitizer_fiber_, __tsan_get_current_fiber()), 0));
  inactive_context_ = context::jump_fcontext(inactive_context_, this).fctx;
  IF_ASAN(__sanitizer_finish_switch_fiber(fake_stack, nullptr, nullptr));
}

void Fiber::Suspend() {
  IF_ASAN(void* fake_stack = nullptr);
  IF_ASAN(__sanitizer_start_switch_fiber(&fake_stack, caller_stack_, caller_stack_size_));
  IF_TSAN(__tsan_switch_to_fiber(
      std::exchange(inactive_sanitizer_fiber_, __tsan_get_current_fiber()), 0));
  inactive_context_ = context::jump_fcontext(inactive_context_, nullptr).fctx;
  IF_ASAN(__sanitizer_finish_switch_fiber(fake_stack, &caller_stack_, &caller_stack_size_));
}

void Fiber::RunBody(context::transfer_t transfer) {
  Fiber& fiber = *static_cast<Fiber*>(transfer.data);
  IF_ASAN(
      __sanitizer_finish_switch_fiber(nullptr, &fiber.caller_stack_, &fiber.caller_stack_size_));
  fiber.inactive_context_ = transfer.fctx;
  while (true) {
    fiber.body_();
    fiber.Suspend();
  }
}

}  // namespace pinkv
