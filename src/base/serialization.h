// Binary encoding of aggregates, for peer messages, manifests and state files.
//
// Fields are written in declaration order: integers, booleans and enums as varints; doubles as 8
// bytes; strings and containers after their length; optionals after a presence byte; variants
// after their index. A struct is prefixed by its field count, and fields missing at its end keep
// their defaults. Appending a field or a variant alternative therefore keeps old data readable;
// any other change needs a new format version.
//
// A class that is not an aggregate provides `void EncodeTo(std::string&) const` and
// `void DecodeFrom(ByteReader&)`. A decoded std::string_view points into the input. Decoded enums
// are not range-checked.
#pragma once

#include <boost/mp11/algorithm.hpp>
#include <boost/pfr/core.hpp>

#include <array>
#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/encoding.h"
#include "base/identifiers.h"
#include "base/result.h"

namespace pinkv {

template <typename T, template <typename...> typename Template>
inline constexpr bool kIsInstanceOf = false;
template <template <typename...> typename Template, typename... Args>
inline constexpr bool kIsInstanceOf<Template<Args...>, Template> = true;

template <typename T>
concept ByteString = std::is_same_v<T, std::string> || std::is_same_v<T, std::string_view>;
template <typename T>
concept TupleLike = requires { std::tuple_size<T>::value; };

template <typename T>
void EncodeValue(std::string& output, const T& value) {
  if constexpr (requires { value.EncodeTo(output); }) {
    value.EncodeTo(output);
  } else if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
    AppendVarint(output, static_cast<uint64_t>(value));
  } else if constexpr (std::is_same_v<T, double>) {
    AppendFixed(output, value);
  } else if constexpr (kIsInstanceOf<T, Identifier>) {
    AppendVarint(output, value.value);
  } else if constexpr (ByteString<T>) {
    AppendLengthPrefixed(output, value);
  } else if constexpr (kIsInstanceOf<T, std::optional>) {
    EncodeValue(output, value.has_value());
    if (value) EncodeValue(output, *value);
  } else if constexpr (kIsInstanceOf<T, std::variant>) {
    AppendVarint(output, value.index());
    std::visit([&](const auto& alternative) { EncodeValue(output, alternative); }, value);
  } else if constexpr (kIsInstanceOf<T, std::vector> || kIsInstanceOf<T, std::map>) {
    AppendVarint(output, value.size());
    for (const auto& element : value) EncodeValue(output, element);
  } else if constexpr (TupleLike<T>) {
    std::apply([&](const auto&... elements) { (EncodeValue(output, elements), ...); }, value);
  } else {
    AppendVarint(output, boost::pfr::tuple_size_v<T>);
    if constexpr (!std::is_empty_v<T>) EncodeValue(output, boost::pfr::structure_tie(value));
  }
}

// Decodes into a default-constructed `value`. Invalid input clears reader.ok().
template <typename T>
void DecodeValue(ByteReader& reader, T& value) {
  if constexpr (requires { value.DecodeFrom(reader); }) {
    value.DecodeFrom(reader);
  } else if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
    const uint64_t encoded = reader.ReadVarint();
    value = static_cast<T>(encoded);
    if (static_cast<uint64_t>(value) != encoded) reader.MarkInvalid();
  } else if constexpr (std::is_same_v<T, double>) {
    value = reader.ReadFixed<double>();
  } else if constexpr (kIsInstanceOf<T, Identifier>) {
    DecodeValue(reader, value.value);
  } else if constexpr (ByteString<T>) {
    value = reader.ReadLengthPrefixed();
  } else if constexpr (kIsInstanceOf<T, std::optional>) {
    if (reader.ReadVarint() != 0) DecodeValue(reader, value.emplace(typename T::value_type{}));
  } else if constexpr (kIsInstanceOf<T, std::variant>) {
    const uint64_t index = reader.ReadVarint();
    if (index >= std::variant_size_v<T>) return reader.MarkInvalid();
    boost::mp11::mp_with_index<std::variant_size_v<T>>(
        index, [&](auto constant) { DecodeValue(reader, value.template emplace<constant>()); });
  } else if constexpr (kIsInstanceOf<T, std::vector>) {
    for (uint64_t count = reader.ReadVarint(); count > 0 && reader.ok(); --count) {
      DecodeValue(reader, value.emplace_back());
    }
  } else if constexpr (kIsInstanceOf<T, std::map>) {
    for (uint64_t count = reader.ReadVarint(); count > 0 && reader.ok(); --count) {
      std::pair<typename T::key_type, typename T::mapped_type> element;
      DecodeValue(reader, element);
      value.insert(std::move(element));
    }
  } else if constexpr (TupleLike<T>) {
    std::apply([&](auto&... elements) { (DecodeValue(reader, elements), ...); }, value);
  } else {
    const uint64_t field_count = reader.ReadVarint();
    if (field_count > boost::pfr::tuple_size_v<T>) return reader.MarkInvalid();
    if constexpr (!std::is_empty_v<T>) {
      boost::pfr::for_each_field(value, [&](auto& field, size_t index) {
        if (index < field_count) DecodeValue(reader, field);
      });
    }
  }
}

template <typename T>
std::string Encode(const T& value) {
  std::string output;
  EncodeValue(output, value);
  return output;
}

// Fails with kMalformed unless `input` is exactly one encoded T.
template <typename T>
Result<T> Decode(std::string_view input) {
  ByteReader reader(input);
  T value{};
  DecodeValue(reader, value);
  if (!reader.ok() || !reader.empty()) {
    return MakeError(ErrorCode::kMalformed, "malformed encoding of {} bytes", input.size());
  }
  return value;
}

}  // namespace pinkv
