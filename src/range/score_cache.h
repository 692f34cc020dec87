// The committed scores of frequently used sorted-set members.
//
// Members are ordered by hash, so a cached block of 4 KiB usually holds one hot member. An entry of
// this cache takes 21 bytes. See journal/score-cache.md.
//
// Invariant: an entry has the member's committed score. Like a key, a member is identified by a
// 96-bit digest under the secret seed.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/checksum.h"
#include "base/memory_block.h"
#include "log/record.h"
#include "range/entry.h"

namespace pinkv::range {

class ScoreCache {
 public:
  explicit ScoreCache(const KeyHasher& hasher) : hasher_(hasher) {}

  std::optional<double> FindScore(CollectionKey collection, std::string_view member);
  // Requires that FindScore has just missed.
  void InsertScore(CollectionKey collection, std::string_view member, double score);
  // Called for every committed record.
  void ApplyRecord(const ScoreRecord& record);
  void Clear();

  // Resizing clears the cache, so capacity_bytes() follows `target_bytes` only within a factor of
  // 1.5. Memory is allocated on first use.
  void SetTargetCapacity(uint64_t target_bytes);
  uint64_t capacity_bytes() const { return pages_.size() * sizeof(Page); }

 private:
#pragma pack(push, 4)
  struct CachedScore {
    KeyDigest digest;  // Zero in an empty entry.
    double score = 0;
  };
#pragma pack(pop)
  // A hit moves an entry toward the front. A new one takes the first empty entry, or the last.
  struct alignas(kCacheLineBytes) Bucket {
    std::array<CachedScore, 6> entries;
  };
  using Page = std::array<Bucket, 32>;

  KeyDigest ComputeDigest(CollectionKey collection, std::string_view member) const;
  std::unique_ptr<Page>& GetPage(const KeyDigest& digest);
  // The entries of the bucket for `digest`, or none if its page is not allocated.
  std::span<CachedScore> GetEntries(const KeyDigest& digest);

  const KeyHasher& hasher_;
  std::vector<std::unique_ptr<Page>> pages_;
  bool is_empty_ = true;  // No page is allocated.
};

}  // namespace pinkv::range
