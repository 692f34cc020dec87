// Compares keys of a source with their copies in pinkv.
#pragma once

#include <string>
#include <vector>

#include "tools/import/key_reader.h"

namespace pinkv {

struct KeyDifference {
  std::string key;
  std::string description;
};

// Compares each key's type, deadline and size, and a bounded part of its content. It skips a key
// that the source no longer has. An expiry during the call may yield a difference.
// `keeps_expired_fields` says that pinkv is not told when the source removes a field.
Task<Result<std::vector<KeyDifference>>> CompareKeys(Runtime& runtime, KeyReader& source,
                                                     KeyReader& target,
                                                     std::vector<std::string> keys,
                                                     bool keeps_expired_fields);

}  // namespace pinkv
