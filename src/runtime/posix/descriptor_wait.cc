#include "runtime/posix/descriptor_wait.h"

#include <atomic>
#include <cerrno>
#include <thread>

namespace pinkv {
namespace {

constexpr Duration kRetryDelay = 5ms;

std::atomic<Duration> descriptor_timeout{};

}  // namespace

void SetDescriptorTimeout(Duration timeout) { descriptor_timeout = timeout; }

int RetryWhileOutOfDescriptors(const std::function<int()>& attempt) {
  const auto deadline = std::chrono::steady_clock::now() + descriptor_timeout.load();
  while (true) {
    const int error_number = attempt();
    if ((error_number != EMFILE && error_number != ENFILE) ||
        std::chrono::steady_clock::now() >= deadline) {
      return error_number;
    }
    std::this_thread::sleep_for(kRetryDelay);
  }
}

}  // namespace pinkv
