#include "storage/store/key_name_cache.h"

#include <algorithm>

#include "storage/store/key_name_window.h"

namespace pinkv {
namespace {

// Further scans read each name by itself.
constexpr size_t kMaxStreamCount = 8;
// The scan consumes one window while the next one is read.
constexpr size_t kWindowsPerStream = 2;
// A scan that ends before this many disk reads causes no others.
constexpr uint64_t kMinReadCount = 256;
// A window has at most this many keys per key scanned, which bounds the cost of an abandoned scan.
constexpr uint64_t kGrowthFactor = 16;
constexpr uint64_t kInitialMeanNameBytes = 32;
// A window of a large slot takes seconds. Meanwhile the scan advances by one key per timeout.
constexpr Duration kLoadTimeout = 20ms;
constexpr Duration kIdleTimeout = 10s;

}  // namespace

struct KeyNameCache::Stream {
  Stream(Runtime& runtime, uint64_t first_cursor) : cursor(first_cursor), advanced(runtime) {}

  uint64_t GetBeginCursor() const {
    return windows.empty() ? cursor : std::min(cursor, windows.front().begin());
  }
  uint64_t GetEndCursor() const {
    return windows.empty() ? cursor : std::max(cursor, windows.back().end());
  }
  bool IsActive(MonotonicTime now) const {
    return cursor != KeyNameWindow::kEndCursor && now < idle_deadline;
  }

  Task<> ReleaseFirstWindow() {
    std::list<KeyNameWindow> released;
    released.splice(released.end(), windows, windows.begin());
    co_await released.front().Release();
  }

  uint64_t cursor;  // The highest that a page has returned, or kEndCursor after the last page.
  uint64_t key_count = 0;
  uint64_t read_count = 0;
  uint64_t mean_name_bytes = kInitialMeanNameBytes;
  MonotonicTime idle_deadline;
  Notifier advanced;
  std::list<KeyNameWindow> windows;  // In cursor order.
};

KeyNameCache::KeyNameCache(Runtime& runtime, MemoryQuota& quota, uint64_t limit_bytes)
    : runtime_(runtime),
      quota_(quota),
      limit_bytes_(limit_bytes),
      window_loaded_(runtime),
      scope_(runtime) {}

KeyNameCache::~KeyNameCache() = default;

std::optional<std::string_view> KeyNameCache::FindName(const KeyHasher& hasher, SlotId slot,
                                                       const KeyDigest& digest) const {
  for (const Stream& stream : streams_) {
    for (const KeyNameWindow& window : stream.windows) {
      if (const auto name = window.FindName(hasher, slot, digest)) return name;
    }
  }
  return std::nullopt;
}

Task<bool> KeyNameCache::WaitForNames(uint64_t cursor) {
  const MonotonicTime deadline = runtime_.Now() + kLoadTimeout;
  while (const Stream* stream = FindStream(cursor)) {
    if (stream->windows.empty()) break;
    const KeyNameWindow& window = stream->windows.back();
    if (!window.is_loading() || cursor < window.begin()) break;
    if (!co_await window_loaded_.Wait(deadline)) co_return false;
  }
  co_return true;
}

bool KeyNameCache::IsReadingAhead(uint64_t cursor) {
  const Stream* stream = FindStream(cursor);
  return stream != nullptr && !stream->windows.empty();
}

void KeyNameCache::RecordPage(StoreCore& core, uint64_t cursor, uint64_t next_cursor,
                              size_t key_count, size_t read_count) {
  Stream* stream = FindStream(cursor);
  if (stream == nullptr) {
    if (read_count == 0 || next_cursor == 0 || streams_.size() == kMaxStreamCount) return;
    stream = &streams_.emplace_back(runtime_, next_cursor);
    scope_.Spawn(RunStream(core, *stream));
  }
  stream->cursor =
      next_cursor == 0 ? KeyNameWindow::kEndCursor : std::max(stream->cursor, next_cursor);
  stream->key_count += key_count;
  stream->read_count += read_count;
  stream->idle_deadline = runtime_.Now() + kIdleTimeout;
  stream->advanced.NotifyAll();
}

KeyNameCache::Stream* KeyNameCache::FindStream(uint64_t cursor) {
  const auto stream = std::ranges::find_if(streams_, [&](const Stream& candidate) {
    return candidate.IsActive(runtime_.Now()) && candidate.GetBeginCursor() <= cursor &&
           cursor <= candidate.GetEndCursor();
  });
  return stream != streams_.end() ? &*stream : nullptr;
}

Task<> KeyNameCache::RunStream(StoreCore& core, Stream& stream) {
  while (stream.IsActive(runtime_.Now())) {
    if (!stream.windows.empty() && stream.windows.front().end() <= stream.cursor) {
      co_await stream.ReleaseFirstWindow();
    } else if (const uint64_t window_bytes = ComputeWindowBytes(stream); window_bytes > 0) {
      KeyNameWindow& window =
          stream.windows.emplace_back(core, quota_, stream.GetEndCursor(), window_bytes);
      co_await window.Load(stream.mean_name_bytes, [&] {
        return stream.IsActive(runtime_.Now()) && stream.cursor < window.end();
      });
      stream.mean_name_bytes = window.GetMeanNameBytes().value_or(stream.mean_name_bytes);
      window_loaded_.NotifyAll();
    } else {
      co_await stream.advanced.Wait(stream.idle_deadline);
    }
  }
  while (!stream.windows.empty()) co_await stream.ReleaseFirstWindow();
  streams_.remove_if([&](const Stream& other) { return &other == &stream; });
}

uint64_t KeyNameCache::ComputeWindowBytes(const Stream& stream) const {
  if (stream.read_count < kMinReadCount || stream.windows.size() == kWindowsPerStream ||
      stream.GetEndCursor() == KeyNameWindow::kEndCursor) {
    return 0;
  }
  uint64_t charged_bytes = 0;
  uint64_t reading_stream_count = 0;
  for (const Stream& other : streams_) {
    reading_stream_count += other.read_count >= kMinReadCount ? 1 : 0;
    for (const KeyNameWindow& window : other.windows) charged_bytes += window.charged_bytes();
  }
  const uint64_t half_quota_bytes = quota_.limit_bytes() / 2;
  const uint64_t useful_bytes =
      stream.key_count * kGrowthFactor * (KeyNameWindow::kBytesPerKey + stream.mean_name_bytes);
  const uint64_t share_bytes =
      std::min(limit_bytes_ / (kWindowsPerStream * std::max<uint64_t>(reading_stream_count, 1)),
               KeyNameWindow::kMaxBytes);
  // Once the scan has consumed this window, the next one may be much larger.
  if (!stream.windows.empty() && useful_bytes < share_bytes) return 0;
  const uint64_t window_bytes =
      std::min({std::max(useful_bytes, KeyNameWindow::kMinBytes), share_bytes,
                limit_bytes_ - std::min(limit_bytes_, charged_bytes),
                half_quota_bytes - std::min(half_quota_bytes, quota_.used_bytes())});
  return window_bytes >= KeyNameWindow::kMinBytes ? window_bytes : 0;
}

}  // namespace pinkv
