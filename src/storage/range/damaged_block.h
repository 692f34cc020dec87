// Rebuilds a block from its surviving entries and those of other copies' blocks. No I/O.
//
// BlockCandidates replaces one range of a block by a sequence that is right throughout. This search
// allows for scattered damage, in the block and in the versions of the other copies.
#pragma once

#include "storage/range/page_reader.h"

namespace pinkv::range {

// Whether `key` begins with the hash of its field. A damaged key or a filler's does not.
bool IsFieldKey(std::string_view key);

// The entries with an intact key in the damaged block `bytes`, which is in the ordering by field,
// in key order. Their values and weights may be wrong.
std::vector<Entry> ListSurvivingEntries(std::string_view bytes);

inline std::optional<std::string> GetVersion(const Entry& entry) {
  return entry.weight < 0 ? std::nullopt : std::optional<std::string>(entry.value);
}

class DamagedBlock {
 public:
  using Version = std::optional<std::string>;  // A removal is nullopt.

  // `block` is in the ordering by field, and `stored` has its damaged bytes.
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

    bool operator==(const Option&) const = default;
  };
  struct Choice {
    std::vector<Option> options;  // The likeliest is the first.
    FileRange stored_range{};     // Of the surviving key and value in `stored_`, if any.
    bool is_framed = false;       // The block's directory gives the end of that value.
    bool is_confirmed = false;    // Another copy has that value.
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
