// Hands the verified frames of a running download to one upload, which forwards them without
// reading the disk. An upload that misses a frame reads the rest of that file once it is complete.
#pragma once

#include <deque>
#include <optional>

#include "cluster/transfer/messages.h"
#include "runtime/async/buffer.h"
#include "runtime/async/synchronization.h"

namespace pinkv::transfer {

// The start of a frame in a download.
struct FramePosition {
  uint64_t file_index = 0;
  std::optional<uint64_t> first_chunk = std::nullopt;  // nullopt for the file's header.

  auto operator<=>(const FramePosition&) const = default;
};

struct RelayedFrame {
  FramePosition position;
  FramePosition next_position;
  SourceMessage message;
  Buffer payload;
  uint64_t data_bytes = 0;  // Uncompressed.
};

class RelayQueue {
 public:
  explicit RelayQueue(Executor& executor) : executor_(executor), changed_(executor) {}

  // Waits while the queue is full of frames that the reader will take. A reader that is kMaxDelay
  // behind the download's own pace is no longer waited for, and the oldest frames are dropped.
  Task<> Push(RelayedFrame frame);
  // No frame before `position` will be pushed.
  void SkipTo(FramePosition position);
  void Close() { SkipTo({.file_index = UINT64_MAX}); }

  // Returns false if the queue already has a reader.
  bool AttachReader();
  void DetachReader();
  // Returns false if the frame at `position` may still be pushed after `timeout`.
  Task<bool> WaitForFrame(FramePosition position, Duration timeout);
  // Returns nullopt if that frame was dropped or skipped. The reader then gets no more of its file.
  std::optional<RelayedFrame> TakeFrame(FramePosition position);

 private:
  static constexpr Duration kMaxDelay = 1500ms;

  bool MustWait() const;
  // The time that `byte_count` bytes take at the download's own pace, with a margin.
  Duration EstimateDuration(uint64_t byte_count) const;
  void MoveReader(FramePosition position);
  RelayedFrame PopFrame();

  Executor& executor_;
  std::deque<RelayedFrame> frames_;
  uint64_t queued_bytes_ = 0;
  FramePosition writer_position_;
  std::optional<FramePosition> reader_position_;  // nullopt without a reader.
  // The reader has used up `delay_budget_`, and has not taken a frame since.
  bool is_reader_late_ = false;
  Duration delay_budget_ = kMaxDelay;
  // The download's own pace: the totals of the frames that found room at once.
  uint64_t undelayed_bytes_ = 0;
  Duration undelayed_duration_{};
  std::optional<MonotonicTime> last_push_time_;
  Notifier changed_;
};

}  // namespace pinkv::transfer
