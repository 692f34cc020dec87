// Applies the compaction policy to the listed segments of a key index.
#pragma once

#include <vector>

#include "storage/keys/key_space.h"

namespace pinkv {

class CompactionPlanner {
 public:
  struct Choice {
    std::vector<SegmentHandle> inputs;  // In sequence order. Empty if nothing needs compaction.
    size_t worker_count = 1;
    bool needs_polling = false;  // The end of a lease or more free space can change the choice.
  };

  explicit CompactionPlanner(KeySpace& space) : space_(space) {}

  // No listed segment may be closed meanwhile. An empty choice reflects every earlier change.
  // Updates DataFile::deferred_bytes.
  Task<Choice> ChooseInputs(uint64_t max_section_count);

 private:
  KeySpace& space_;
  // SegmentSet::freeze_count at the last compaction of a leased file.
  uint64_t leased_freeze_count_ = 0;
};

}  // namespace pinkv
