// Lets an aggregate gain optional fields that older versions, which reject unknown fields, never
// see while they are unset.
#pragma once

#include "base/serialization.h"

namespace pinkv {

// For an aggregate's EncodeTo. Its fields from `kRequiredFieldCount` on are optionals, and those
// after the last one with a value are omitted. DecodeValue reads the result.
template <size_t kRequiredFieldCount, typename T>
void EncodeTrimmed(std::string& output, const T& value) {
  size_t field_count = kRequiredFieldCount;
  boost::pfr::for_each_field(value, [&](const auto& field, auto index) {
    if constexpr (index >= kRequiredFieldCount) {
      if (field.has_value()) field_count = index + 1;
    }
  });
  AppendVarint(output, field_count);
  boost::pfr::for_each_field(value, [&](const auto& field, size_t index) {
    if (index < field_count) EncodeValue(output, field);
  });
}

}  // namespace pinkv
