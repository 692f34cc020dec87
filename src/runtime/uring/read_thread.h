// Submits the disk reads of a saturated event loop on another thread, where the file system and the
// block layer then spend their time. The reads complete on a second ring, which the loop empties.
// See journal/saturated-loop.md.
#pragma once

#include <mutex>
#include <optional>
#include <vector>

#include "runtime/async/job_queue.h"
#include "runtime/uring/io_ring.h"

namespace pinkv {

class ReadThread final : private CompletionHandler {
 public:
  explicit ReadThread(IoRing& loop_ring) : loop_ring_(loop_ring) {}
  // Requires that no read is pending.
  ~ReadThread();

  // While it is not active, every read goes to the loop's ring.
  void set_active(bool is_active) { is_active_ = is_active; }
  // Like IoRing::PrepareDiskOperation, for a read that is never cancelled. ReleaseReads follows.
  io_uring_sqe* PrepareRead(CompletionHandler* handler);
  // Hands the prepared reads to the thread, or to the loop's ring if they are few. Returns how many
  // the thread has taken.
  size_t ReleaseReads();

 private:
  bool CreateRing();
  // Runs on the thread.
  void SubmitReads(const std::vector<io_uring_sqe>& reads);
  void WatchCompletions();
  void HandleCompletion(const io_uring_cqe& completion) override;

  IoRing& loop_ring_;
  bool is_active_ = false;
  bool is_watching_ = false;
  std::vector<io_uring_sqe> prepared_reads_;
  size_t pending_count_ = 0;

  // The thread uses only its submission queue, and the loop only its completion queue.
  std::optional<io_uring> ring_;
  std::mutex submission_mutex_;  // At the task limit, a JobQueue uses a second thread.
  std::optional<JobQueue> jobs_{1};
};

}  // namespace pinkv
