#include "cluster/transfer/relay_queue.h"

#include <algorithm>

namespace pinkv::transfer {
namespace {

constexpr uint64_t kCapacityBytes = 3 * kMiB;
constexpr double kPaceMargin = 1.25;

uint64_t CountFrameBytes(const RelayedFrame& frame) {
  const auto* header = std::get_if<FileHeader>(&frame.message);
  return sizeof(frame) + frame.payload.size() + (header != nullptr ? header->directory.size() : 0);
}

}  // namespace

Task<> RelayQueue::Push(RelayedFrame frame) {
  const MonotonicTime start_time = executor_.Now();
  if (!MustWait()) {
    undelayed_bytes_ += frame.data_bytes;
    undelayed_duration_ += start_time - last_push_time_.value_or(start_time);
  }
  const MonotonicTime deadline =
      start_time + std::min(kMaxDelay, delay_budget_ + EstimateDuration(frame.data_bytes));
  while (MustWait()) is_reader_late_ = !co_await changed_.Wait(deadline);
  last_push_time_ = executor_.Now();
  delay_budget_ = std::max(deadline - executor_.Now(), Duration{});

  while (queued_bytes_ >= kCapacityBytes) PopFrame();
  SkipTo(frame.next_position);
  if (frame.position < reader_position_) co_return;
  queued_bytes_ += CountFrameBytes(frame);
  frames_.push_back(std::move(frame));
}

bool RelayQueue::MustWait() const {
  return queued_bytes_ >= kCapacityBytes && reader_position_ && !is_reader_late_;
}

Duration RelayQueue::EstimateDuration(uint64_t byte_count) const {
  const double share =
      static_cast<double>(byte_count) / static_cast<double>(std::max(undelayed_bytes_, kMiB));
  return std::chrono::floor<Duration>(undelayed_duration_ * share * kPaceMargin);
}

void RelayQueue::SkipTo(FramePosition position) {
  writer_position_ = position;
  changed_.NotifyAll();
}

bool RelayQueue::AttachReader() {
  if (reader_position_) return false;
  reader_position_.emplace();
  return true;
}

void RelayQueue::DetachReader() {
  reader_position_.reset();
  changed_.NotifyAll();
}

Task<bool> RelayQueue::WaitForFrame(FramePosition position, Duration timeout) {
  MoveReader(position);
  const MonotonicTime deadline = executor_.Now() + timeout;
  while (writer_position_ <= position) {
    if (!co_await changed_.Wait(deadline)) co_return false;
  }
  co_return true;
}

std::optional<RelayedFrame> RelayQueue::TakeFrame(FramePosition position) {
  MoveReader(position);
  if (frames_.empty() || frames_.front().position != position) {
    MoveReader({.file_index = position.file_index + 1});
    return std::nullopt;
  }
  is_reader_late_ = false;
  return PopFrame();
}

void RelayQueue::MoveReader(FramePosition position) {
  reader_position_ = position;
  while (!frames_.empty() && frames_.front().position < position) PopFrame();
  changed_.NotifyAll();
}

RelayedFrame RelayQueue::PopFrame() {
  queued_bytes_ -= CountFrameBytes(frames_.front());
  RelayedFrame frame = std::move(frames_.front());
  frames_.pop_front();
  return frame;
}

}  // namespace pinkv::transfer
