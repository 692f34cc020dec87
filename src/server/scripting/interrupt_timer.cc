#include "server/scripting/interrupt_timer.h"

#include <link.h>
#include <ucontext.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <ctime>
#include <lua.hpp>
#include <optional>
#include <span>

#include "base/check.h"

namespace pinkv {
namespace {

constexpr int kSignal = SIGVTALRM;
// The short interval repeats an interrupt that has arrived in uninterruptible code.
constexpr itimerspec kSchedule = {.it_interval = {.tv_nsec = 1'000'000},
                                  .it_value = {.tv_nsec = 10'000'000}};

class ThreadTimer {
 public:
  ThreadTimer() = default;
  ThreadTimer(const ThreadTimer&) = delete;
  ThreadTimer& operator=(const ThreadTimer&) = delete;
  ~ThreadTimer() {
    if (id_) timer_delete(*id_);
  }

  // Fails while the user has RLIMIT_SIGPENDING timers and signals.
  bool TryCreate() {
    if (id_) return true;
    sigevent event{};
    event.sigev_notify = SIGEV_THREAD_ID;
    event.sigev_signo = kSignal;
    event._sigev_un._tid = gettid();
    timer_t id{};
    if (timer_create(CLOCK_MONOTONIC, &event, &id) != 0) return false;
    id_ = id;
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, kSignal);
    pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
    return true;
  }

  // A zero `schedule` stops the timer.
  void SetSchedule(const itimerspec& schedule) { timer_settime(*id_, 0, &schedule, nullptr); }

 private:
  std::optional<timer_t> id_;
};

std::atomic<bool> are_timers_enabled = false;
thread_local ThreadTimer thread_timer;
thread_local std::atomic<const absl::FunctionRef<void()>*> interrupt_handler = nullptr;
thread_local std::atomic<uint64_t> finished_run_count = 0;

struct CodeRange {
  uintptr_t begin = 0;
  size_t size = 0;

  bool Contains(uintptr_t address) const { return address >= begin && address - begin < size; }
};

// The segment of the executable, or of the shared library, that has Lua's code.
CodeRange FindLuaCode() {
  const auto visit_object = [](dl_phdr_info* object, size_t /*size*/, void* result) {
    for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
      const CodeRange range{object->dlpi_addr + segment.p_vaddr, segment.p_memsz};
      if (segment.p_type == PT_LOAD && range.Contains(reinterpret_cast<uintptr_t>(&lua_gettop))) {
        *static_cast<CodeRange*>(result) = range;
      }
    }
    return 0;
  };
  CodeRange result;
  dl_iterate_phdr(visit_object, &result);
  return result;
}

const CodeRange kLuaCode = FindLuaCode();

uintptr_t GetProgramCounter(const ucontext_t& context) {
#ifdef __aarch64__
  return context.uc_mcontext.pc;
#else
  return context.uc_mcontext.gregs[REG_RIP];
#endif
}

void HandleSignal(int /*number*/, siginfo_t* /*info*/, void* context) {
  // The C library has state for each thread: sprintf, for example, links its frame into a list.
  if (!kLuaCode.Contains(GetProgramCounter(*static_cast<ucontext_t*>(context)))) return;
  // A nested signal must not switch fibers, because the handler lives only until that switch.
  const auto* handler = interrupt_handler.exchange(nullptr);
  if (handler == nullptr) return;
  const uint64_t run_count = finished_run_count;
  (*handler)();
  if (run_count == finished_run_count) interrupt_handler = handler;
}

}  // namespace

void SetInterruptTimersEnabled(bool is_enabled) {
  struct sigaction action{};
  action.sa_sigaction = HandleSignal;
  // Without SA_NODEFER, a handler that switches fibers would leave the signal blocked.
  action.sa_flags = SA_SIGINFO | SA_NODEFER | SA_RESTART;
  PINKV_CHECK(sigaction(kSignal, &action, nullptr) == 0);
  // ThreadSanitizer defers a signal, and calls its handler with all signals blocked.
  are_timers_enabled = is_enabled && __has_feature(thread_sanitizer) == 0;
}

void RunWithInterrupts(absl::FunctionRef<void()> body, absl::FunctionRef<void()> handle_interrupt) {
  if (!are_timers_enabled || !thread_timer.TryCreate()) return body();
  interrupt_handler = &handle_interrupt;
  thread_timer.SetSchedule(kSchedule);
  body();
  thread_timer.SetSchedule({});
  interrupt_handler = nullptr;
  ++finished_run_count;
}

}  // namespace pinkv
