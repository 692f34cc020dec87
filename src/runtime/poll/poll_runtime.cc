#include "runtime/poll/poll_runtime.h"

#include <sys/eventfd.h>
#include <unistd.h>

#include <algorithm>

#include "base/check.h"

namespace pinkv {

constexpr size_t kMaxComputeThreadCount = 8;

Result<std::unique_ptr<PollRuntime>> PollRuntime::Create() {
  FileDescriptor event(eventfd(0, EFD_CLOEXEC));
  if (!event.is_valid()) return MakeSystemError(ErrorCode::kIo, errno, "create", "an eventfd");
  return std::unique_ptr<PollRuntime>(new PollRuntime(std::move(event)));
}

PollRuntime::PollRuntime(FileDescriptor event)
    : event_(std::move(event)), compute_workers_(*this, kMaxComputeThreadCount) {}

PollRuntime::~PollRuntime() {
  while (file_system_.has_pending_operations()) PollAndRunTurn();
}

UnixMillis PollRuntime::GetUnixTime() const {
  return std::chrono::system_clock::now().time_since_epoch() / 1ms;
}

uint64_t PollRuntime::GetRandom() {
  uint64_t value = 0;
  const int result = getentropy(&value, sizeof(value));
  PINKV_CHECK(result == 0, "getentropy failed with errno {}", errno);
  return value;
}

void PollRuntime::Post(std::move_only_function<void()> function) {
  const std::lock_guard lock(mutex_);
  posted_.push_back(std::move(function));
  if (posted_.size() == 1) eventfd_write(event_.get(), 1);
}

void PollRuntime::PollAndRunTurn() {
  const MonotonicTime now = Now();
  network_.Poll(event_.get(), HasReadyTasks() ? 0s : std::max(GetNextDeadline(), now) - now);
  std::vector<std::move_only_function<void()>> functions;
  if (const std::lock_guard lock(mutex_); !posted_.empty()) {
    functions.swap(posted_);
    eventfd_t count = 0;
    eventfd_read(event_.get(), &count);
  }
  for (auto& function : functions) function();
  RunTurn();
}

}  // namespace pinkv
