// What one copy tells about the members of the collections in one slot.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "storage/log/repair_source.h"
#include "storage/range/page_block.h"
#include "storage/range/run.h"
#include "tools/salvage/merged_log.h"

namespace pinkv::salvage {

// The field keys [begin, end). An absent end is above every key.
struct FieldInterval {
  std::string begin;
  std::optional<std::string> end;

  bool Contains(std::string_view key) const { return key >= begin && (!end || key < *end); }
  void Enclose(const FieldInterval& other) {
    begin = std::min(begin, other.begin);
    end = end && other.end ? std::max(end, other.end) : std::nullopt;
  }
};

// One interval of one collection. Layers are the files and then the log, numbered from 1.
struct MemberVersions {
  struct Version {
    std::optional<std::string> value;  // Absent after a removal. A score has 8 bytes.
    size_t layer = 0;
  };
  struct Gap {
    FieldInterval interval;
    size_t layer = 0;
  };

  // False if something unreadable in a layer above `layer` may have changed `key`.
  bool IsFinal(std::string_view key, size_t layer) const;

  std::map<std::string, Version, std::less<>> versions;  // By range::FieldKey.
  std::vector<Gap> gaps;
  // The keys and values that are readable in damaged blocks. Any of the values may be wrong.
  std::vector<std::pair<std::string, std::optional<std::string>>> unverified_versions;
};

// Reads the range runs of one copy.
class MemberReader {
 public:
  MemberReader(Runtime& runtime, SalvageReport& report) : runtime_(runtime), report_(report) {}

  // Replaces the loaded slot.
  Task<> LoadSlot(const SlotHistory& history);
  // The size of the collection's blocks in field order, roughly.
  uint64_t EstimateBytes(CollectionId collection) const;
  // From the weights in the block indexes, so damaged blocks do not matter. Nullopt if an index or
  // a part of the log is missing.
  std::optional<int64_t> CountMembers(CollectionId collection) const;
  // Tries to rebuild each damaged block from `candidates`, which are other copies' versions.
  Task<MemberVersions> ReadMembers(CollectionId collection, const FieldInterval& interval,
                                   ChunkPolicy policy,
                                   const MemberCandidates* candidates = nullptr);

 private:
  range::RunSlice FindSlice(const range::Run& run, CollectionId collection) const;
  Task<> ReadBlocks(range::RunSlice slice, const FieldInterval& interval, size_t layer,
                    ChunkPolicy policy, const MemberCandidates* candidates,
                    MemberVersions& members);
  // Adds the entries of a damaged block that their own checksums prove, and the gaps between them.
  Task<> ReadIntactEntries(range::PageBlock block, const FieldInterval& covered, size_t layer,
                           MemberVersions& members);
  // Returns the rebuilt block. Otherwise it adds to members.unverified_versions, and returns "".
  Task<std::string> ReadDamagedBlock(range::BlockPosition position, const FieldInterval& covered,
                                     const MemberCandidates* candidates, MemberVersions& members);
  Task<Result<range::Block>> ReadBlock(range::BlockPosition position, ChunkPolicy policy);

  Runtime& runtime_;
  SalvageReport& report_;
  SlotHistory history_;
  std::vector<range::RunRef> runs_;  // One per file; null if its indexes are unreadable.
  std::set<const range::Run*> unverified_runs_;  // Their indexes may be those of a lost write.
  std::map<CollectionId, std::vector<size_t>> record_indexes_;  // In history_.records.
  std::vector<MemberInterval> lost_intervals_;
  ReadAheadBuffer buffer_;
  ChunkVerifier verifier_;
};

}  // namespace pinkv::salvage
