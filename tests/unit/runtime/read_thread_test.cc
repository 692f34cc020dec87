#include "runtime/uring/read_thread.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <deque>
#include <fstream>

#include "runtime/uring/uring_runtime.h"
#include "unit/result_support.h"
#include "unit/temporary_directory.h"

namespace pinkv {
namespace {

constexpr uint64_t kWordCount = 1000;

struct WordRead final : CompletionHandler {
  void HandleCompletion(const io_uring_cqe& completion) override {
    results.push_back(completion.res);
  }

  uint64_t word = UINT64_MAX;
  std::vector<int> results;
};

// Each word of the file holds its index.
FileDescriptor CreateWordFile(const std::string& path) {
  std::ofstream file(path);
  for (uint64_t word = 0; word < kWordCount; ++word) {
    file.write(reinterpret_cast<const char*>(&word), sizeof(word));
  }
  return FileDescriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
}

class ReadThreadTest : public testing::Test {
 protected:
  ReadThreadTest() {
    kernel_ring_->Enable();
    ring_.Bind({.ring = kernel_ring_.get()});
    thread_.set_active(true);
  }

  // Reads the next `count` words, and returns how many of these reads the thread has taken.
  size_t StartReads(size_t count) {
    for (; count > 0; --count) {
      const uint64_t offset = reads_.size() * sizeof(uint64_t);
      WordRead& read = reads_.emplace_back();
      io_uring_prep_read(thread_.PrepareRead(&read), file_.get(), &read.word, sizeof(read.word),
                         offset);
    }
    return thread_.ReleaseReads();
  }

  void ExpectEachReadToCompleteOnce() {
    kernel_ring_->ReleaseDiskOperations();
    while (ring_.has_pending_operations()) kernel_ring_->Poll(Duration::max());
    for (uint64_t index = 0; const WordRead& read : reads_) {
      EXPECT_EQ(read.results, std::vector<int>{sizeof(read.word)});
      EXPECT_EQ(read.word, index++);
    }
  }

  TemporaryDirectory directory_;
  FileDescriptor file_ = CreateWordFile(directory_.path() + "/words");
  std::unique_ptr<UringRuntime> runtime_ = Unwrap(UringRuntime::Create());
  std::unique_ptr<KernelRing> kernel_ring_ = Unwrap(KernelRing::Create());
  IoRing ring_{*runtime_};
  std::deque<WordRead> reads_;
  ReadThread thread_{ring_};
};

TEST_F(ReadThreadTest, TakesOnlyBurstsWhileItIsActive) {
  EXPECT_EQ(StartReads(7), 0);
  EXPECT_EQ(StartReads(8), 8);
  thread_.set_active(false);
  EXPECT_EQ(StartReads(50), 0);
  ExpectEachReadToCompleteOnce();
}

TEST_F(ReadThreadTest, LeavesTheReadsBeyondItsQueueToTheLoop) {
  EXPECT_EQ(StartReads(200), 200);
  EXPECT_EQ(StartReads(57), 0);
  EXPECT_EQ(StartReads(56), 56);
  ExpectEachReadToCompleteOnce();
  EXPECT_EQ(StartReads(256), 256);
  ExpectEachReadToCompleteOnce();
}

}  // namespace
}  // namespace pinkv
