#include "runtime/uring/read_thread.h"

#include <poll.h>

#include <utility>

#include "base/check.h"

namespace pinkv {
namespace {

// Waking the thread costs the loop about as much as submitting two reads, and delays them.
constexpr size_t kMinReadCount = 8;
// The size of both queues, so neither can overflow.
constexpr size_t kMaxPendingCount = 256;

}  // namespace

ReadThread::~ReadThread() {
  jobs_.reset();
  if (ring_) io_uring_queue_exit(&*ring_);
}

io_uring_sqe* ReadThread::PrepareRead(CompletionHandler* handler) {
  if (!is_active_) return loop_ring_.PrepareDiskOperation(handler);
  io_uring_sqe* entry = &prepared_reads_.emplace_back();
  io_uring_sqe_set_data(entry, handler);
  return entry;
}

size_t ReadThread::ReleaseReads() {
  const size_t count = prepared_reads_.size();
  if (count < kMinReadCount || pending_count_ + count > kMaxPendingCount || !CreateRing()) {
    for (io_uring_sqe& read : prepared_reads_) {
      // NOLINTNEXTLINE(performance-no-int-to-ptr)
      auto* handler = reinterpret_cast<CompletionHandler*>(read.user_data);
      io_uring_sqe* entry = loop_ring_.PrepareDiskOperation(handler);
      read.user_data = entry->user_data;
      *entry = read;
    }
    prepared_reads_.clear();
    return 0;
  }
  pending_count_ += count;
  jobs_->Submit([this, reads = prepared_reads_] { SubmitReads(reads); });
  prepared_reads_.clear();
  WatchCompletions();
  return count;
}

// It fails if the process is out of descriptors or memory.
bool ReadThread::CreateRing() {
  if (io_uring ring{};
      !ring_ && io_uring_queue_init(kMaxPendingCount, &ring, IORING_SETUP_SUBMIT_ALL) == 0) {
    ring_ = ring;
  }
  return ring_.has_value();
}

void ReadThread::SubmitReads(const std::vector<io_uring_sqe>& reads) {
  const std::lock_guard lock(submission_mutex_);
  for (const io_uring_sqe& read : reads) *io_uring_get_sqe(&*ring_) = read;
  while (io_uring_sq_ready(&*ring_) > 0) {
    const int result = io_uring_submit(&*ring_);
    PINKV_CHECK(result >= 0 || result == -EINTR || result == -EAGAIN,
                "io_uring_submit failed with errno {}", -result);
  }
}

void ReadThread::WatchCompletions() {
  if (pending_count_ == 0 || std::exchange(is_watching_, true)) return;
  io_uring_prep_poll_add(loop_ring_.Prepare(this), ring_->ring_fd, POLLIN);
}

void ReadThread::HandleCompletion(const io_uring_cqe& /*completion*/) {
  is_watching_ = false;
  for (unsigned count = io_uring_cq_ready(&*ring_); count > 0; --count) {
    const io_uring_cqe& completion = ring_->cq.cqes[*ring_->cq.khead & ring_->cq.ring_mask];
    static_cast<CompletionHandler*>(io_uring_cqe_get_data(&completion))
        ->HandleCompletion(completion);
    io_uring_cq_advance(&*ring_, 1);
    --pending_count_;
  }
  WatchCompletions();
}

}  // namespace pinkv
