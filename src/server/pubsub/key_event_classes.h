// The setting notify-keyspace-events, which selects events by one letter for each class.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace pinkv {

class KeyEventClasses {
 public:
  // The error names the valid letters.
  static Result<KeyEventClasses> Parse(std::string_view letters);

  // In Valkey's order, with "A" where it applies.
  std::string ToString() const;
  bool HasClass(char letter) const;
  // Whether any event is published.
  bool IsEnabled() const;

  bool operator==(const KeyEventClasses&) const = default;

 private:
  uint32_t bits_ = 0;
};

}  // namespace pinkv
