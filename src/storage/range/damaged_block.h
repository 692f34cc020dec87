// Rebuilds a block from its surviving entries and other copies' versions of its keys. No I/O.
//
// No version is trusted: the result must have the 64-bit checksum that the damaged block stores.
// This proves entries that no copy can prove by itself, such as those of a closed copy, of a
// damaged block of version 1, or of a large value whose instances are damaged in different bytes.
#pragma once

#include "storage/range/page_reader.h"

namespace pinkv::range {

// The entries with an intact key in the damaged block `bytes`, which is in key space 0, in key
// order. Their values and weights may be wrong.
std::vector<Entry> ListSurvivingEntries(std::string_view bytes,
                                        RunVersion version = RunVersion::kVersion1);

inline std::optional<std::string> GetVersion(const Entry& entry) {
  return entry.IsRemoval() ? std::nullopt : std::optional<std::string>(entry.value);
}

class DamagedBlock {
 public:
  using Version = std::optional<std::string>;  // A removal is nullopt.

  // `stored` has the damaged bytes of `block`.
  DamagedBlock(PageBlock block, uint32_t salt, std::string stored);

  // `versions` are those of other copies. `older` is this copy's below the block's layer.
  void AddVersions(const std::string& key, std::span<const Version> versions, const Version& older);
  // The bytes that have the checksum which the block stores, or an empty string. In an unsalted
  // file they may be those of a lost write.
  Task<std::string> Rebuild(Executor& executor) const;
  // The likeliest bytes, for a block whose checksum is damaged too, or an empty string.
  std::string MakeGuess() const;

 private:
  struct Option {
    std::string value;
    int weight = 0;
    bool is_present = true;
    bool marks_absence = false;

    bool operator==(const Option&) const = default;
  };
  struct Choice {
    std::vector<Option> options;  // The likeliest is the first.
    FileRange stored_range{};     // Of the surviving key and value in `stored_`, if any.
    bool is_framed = false;       // The block's directory gives the end of that value.
    bool is_confirmed = false;    // Another copy has that value.
    bool is_proven = false;       // By the entry's own checksum.
  };
  // Selects `option` for one key, or only the bytes `range` of its value.
  struct Edit {
    size_t choice_index = 0;
    const Option* option = nullptr;
    FileRange range{};
  };

  std::vector<Edit> ListEdits() const;
  // Returns an empty string unless the result has the size and weight that the index gives.
  std::string BuildBlock(std::span<const Edit> edits) const;
  Task<std::string> SearchEdits(Executor& executor) const;
  Task<std::string> CorrectUnconfirmedByte(Executor& executor) const;

  PageBlock block_;
  std::string stored_;
  uint64_t checksum_seed_;
  std::map<std::string, Choice> choices_;  // By key.
  size_t added_bytes_ = 0;
};

// Adds each key of page.interval. `older_layers` are ordered from newest to oldest.
void AddVersions(DamagedBlock& block, const MemberCandidates& page,
                 std::span<const LayerPage> older_layers);

}  // namespace pinkv::range
