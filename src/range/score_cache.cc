#include "range/score_cache.h"

#include <algorithm>

namespace pinkv::range {

// Bounds the time of Clear.
constexpr uint64_t kMaxCapacityBytes = 64 * kMiB;

std::optional<double> ScoreCache::FindScore(CollectionKey collection, std::string_view member) {
  if (is_empty_) return std::nullopt;
  const KeyDigest digest = ComputeDigest(collection, member);
  const std::span<CachedScore> entries = GetEntries(digest);
  const auto found = std::ranges::find(entries, digest, &CachedScore::digest);
  if (found == entries.end()) return std::nullopt;
  const double score = found->score;
  // One step, because a prefetch and its command look up even a member that is used once twice.
  if (found != entries.begin()) std::iter_swap(found, found - 1);
  return score;
}

void ScoreCache::InsertScore(CollectionKey collection, std::string_view member, double score) {
  if (pages_.empty()) return;
  const KeyDigest digest = ComputeDigest(collection, member);
  if (std::unique_ptr<Page>& page = GetPage(digest); !page) page = std::make_unique<Page>();
  is_empty_ = false;
  const std::span<CachedScore> entries = GetEntries(digest);
  *std::ranges::find(entries.first(entries.size() - 1), KeyDigest{}, &CachedScore::digest) = {
      digest, score};
}

void ScoreCache::ApplyRecord(const ScoreRecord& record) {
  if (is_empty_) return;
  const KeyDigest digest = ComputeDigest({record.slot, record.collection}, record.member);
  const std::span<CachedScore> entries = GetEntries(digest);
  const auto found = std::ranges::find(entries, digest, &CachedScore::digest);
  if (found == entries.end()) return;
  if (record.new_score) {
    found->score = *record.new_score;
  } else {
    *std::shift_left(found, entries.end(), 1) = {};
  }
}

void ScoreCache::Clear() {
  for (std::unique_ptr<Page>& page : pages_) page.reset();
  is_empty_ = true;
}

void ScoreCache::SetTargetCapacity(uint64_t target_bytes) {
  const size_t page_count = std::min(target_bytes, kMaxCapacityBytes) / sizeof(Page);
  if (3 * page_count >= 2 * pages_.size() && 2 * page_count <= 3 * pages_.size()) return;
  Clear();
  pages_.resize(page_count);
}

KeyDigest ScoreCache::ComputeDigest(CollectionKey collection, std::string_view member) const {
  KeyDigest digest = hasher_.ComputeDigest(member);
  digest.words[0] ^= static_cast<uint32_t>(collection.id.value);
  digest.words[1] ^= static_cast<uint32_t>(collection.id.value >> 32);
  digest.words[2] ^= collection.slot.value;
  return digest;
}

std::unique_ptr<ScoreCache::Page>& ScoreCache::GetPage(const KeyDigest& digest) {
  return pages_[digest.words[0] * pages_.size() >> 32];
}

std::span<ScoreCache::CachedScore> ScoreCache::GetEntries(const KeyDigest& digest) {
  Page* page = GetPage(digest).get();
  if (page == nullptr) return {};
  return (*page)[digest.words[1] % page->size()].entries;
}

}  // namespace pinkv::range
