// Decides whether a thread hands its disk reads and client replies to other threads. They take more
// than a third of a saturated loop. Another thread needs more CPU time for them, so that happens
// only while the loop would otherwise be nearly saturated, and the process has cores to spare. The
// reads cost less to hand over, and go first. See journal/saturated-loop.md.
#pragma once

#include <atomic>
#include <cstddef>

#include "base/units.h"

namespace pinkv {

Duration ReadThreadCpuTime();

class IoOffload {
 public:
  // Sends are handed over once the thread's load without its reads, as a fraction of a core,
  // reaches `min_load`. Reads are handed over at a somewhat lower total load.
  IoOffload(double min_load, size_t core_count) : min_load_(min_load), core_count_(core_count) {}
  IoOffload(const IoOffload&) = delete;
  IoOffload& operator=(const IoOffload&) = delete;
  ~IoOffload() { Reset(); }

  bool offloads_sends() const { return is_saturated_ && offloads_reads(); }
  bool offloads_reads() const {
    return is_busy_ && 2 * busy_thread_count_.load(std::memory_order_relaxed) <= core_count_;
  }
  // A fraction of a core, including the sends and reads that were handed over.
  double average_load() const { return average_load_; }
  void RecordOffloadedSends(size_t count) { window_send_time_ += count * kSendDuration; }
  void RecordOffloadedReads(size_t count) { window_read_time_ += count * kReadDuration; }
  bool IsUpdateDue(MonotonicTime now) const { return now >= window_start_ + kWindow; }
  // `cpu_time` is the thread's total. `is_ticking` tells whether a loop's InputTick is active.
  void Update(MonotonicTime now, Duration cpu_time, bool is_ticking);
  // For a thread that may not run again soon.
  void Reset() { SetBusy(false); }

 private:
  static constexpr Duration kWindow = 8ms;
  // What each operation would have cost the thread itself.
  static constexpr Duration kSendDuration = 6us;
  static constexpr Duration kReadDuration = 5us;

  void SetBusy(bool is_busy);

  // NOLINTNEXTLINE(readability-identifier-naming)
  static inline std::atomic<size_t> busy_thread_count_ = 0;

  const double min_load_;
  const size_t core_count_;
  bool is_busy_ = false;
  bool is_saturated_ = false;
  double average_load_ = 0;
  double average_load_without_reads_ = 0;
  MonotonicTime window_start_;
  Duration window_start_cpu_time_{};
  Duration window_send_time_{};
  Duration window_read_time_{};
};

}  // namespace pinkv
