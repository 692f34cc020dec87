// Where the live keys of recently scanned opaque key spaces begin and end. See journal/lists.md.
//
// A queue leaves cancelled entries before its head. With a bound, a scan passes none of them, and a
// push finds the last key without a scan.
//
// Invariant: in a scan from a bound's end, no live key precedes the bound's key.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "storage/log/record.h"
#include "storage/range/entry.h"

namespace pinkv::range {

class EndCache {
 public:
  struct Bound {
    std::string key;
    bool is_live = false;
  };

  // The bound at which a scan in `direction` starts, or null. Valid until the next change.
  const Bound* Find(const KeySpace& space, Direction direction) const;
  // `key` is the first live one in `direction`. May evict the bounds of another key space.
  void Add(const KeySpace& space, Direction direction, std::string_view key);
  // Called when queries start to see `record`.
  void Write(const MemberRecord& record);
  void Erase(CollectionKey collection);
  void Clear();
  // Differs after each of the last three calls. The content may change under the scan of an aborted
  // transaction, so a scan adds its result only at the version of its start.
  uint64_t version() const { return version_; }

 private:
  struct Line {
    KeySpace space;
    std::array<std::optional<Bound>, 2> bounds;  // By Direction.
  };

  std::vector<Line> lines_;  // Direct-mapped. Empty until the first Add.
  uint64_t version_ = 0;
};

}  // namespace pinkv::range
