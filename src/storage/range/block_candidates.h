// Guesses the bytes of a damaged block from member versions that may be outdated. No I/O.
#pragma once

#include <array>

#include "storage/range/page_reader.h"

namespace pinkv::range {

struct BlockGuesses {
  // If set, `blocks` has one element, whose checksum is the one that the damaged block stores.
  bool is_verified = false;
  std::vector<std::string> blocks;  // Each has the size and weights that the index gives.
};

class BlockCandidates {
 public:
  explicit BlockCandidates(PageBlock block) : block_(std::move(block)) {}

  // Adds the keys of page.interval, which are above those of earlier calls. `layers` are this
  // copy's, from newest to oldest, and the block is in layers[layer_index].
  void AddPage(const MemberCandidates& page, std::span<const LayerPage> layers, size_t layer_index);
  // `stored` has the block's damaged bytes. Its entries before and after the damage are used too.
  Task<BlockGuesses> MakeGuesses(Executor& executor, std::string stored) const;

 private:
  struct Sequence {
    std::map<std::string, LayerSum> entries;
    size_t byte_count = 0;
  };

  PageBlock block_;
  std::array<Sequence, 6> sequences_;  // One for each policy for choosing a key's version.
};

}  // namespace pinkv::range
