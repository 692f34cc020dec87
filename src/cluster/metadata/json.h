// JSON conversions of the base types, and the boundary at which JSON exceptions become errors.
#pragma once

#include <nlohmann/json.hpp>

#include <optional>
#include <string>
#include <string_view>

#include "base/identifiers.h"
#include "base/result.h"
#include "base/slots.h"
#include "runtime/async/network.h"

template <typename T>
struct nlohmann::adl_serializer<std::optional<T>> {
  static void to_json(json& output, const std::optional<T>& value) {
    if (value) output = *value;
  }
  static void from_json(const json& input, std::optional<T>& value) {
    if (!input.is_null()) value = input.get<T>();
  }
};

namespace pinkv {

using Json = nlohmann::json;

template <typename Tag, typename Integer>
void to_json(Json& output, Identifier<Tag, Integer> id) {
  output = id.value;
}
template <typename Tag, typename Integer>
void from_json(const Json& input, Identifier<Tag, Integer>& id) {
  input.get_to(id.value);
}

// An array of inclusive [first, last] pairs.
void to_json(Json& output, const SlotSet& slots);
void from_json(const Json& input, SlotSet& slots);

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Endpoint, host, port)

// Replaces bytes that are not UTF-8. A negative `indent` yields one line.
std::string FormatJson(const Json& json, int indent = -1);

// Returns convert(parsed `text`). Fails with kMalformed if parsing or `convert` throws.
template <typename T, typename Convert>
Result<T> ParseJson(std::string_view text, Convert convert,
                    const Json::parser_callback_t& callback = nullptr) {
  try {
    return convert(Json::parse(text, callback));
  } catch (const std::exception& exception) {
    return MakeError(ErrorCode::kMalformed, "unexpected JSON: {}", exception.what());
  }
}

template <typename T>
Result<T> ParseJson(std::string_view text) {
  return ParseJson<T>(text,
                      [](const Json& json) { return Result<T>(std::in_place, json.get<T>()); });
}

// An object with an additional "version" field, on one line.
std::string FormatVersionedJson(Json object, int format_version);

// Fails with kUnsupportedVersion unless the "version" field is `format_version`.
template <typename T>
Result<T> ParseVersionedJson(std::string_view text, int format_version) {
  // These formats hold only integers, and casting a large float to one is undefined behavior.
  const auto replace_float = [](int /*depth*/, Json::parse_event_t /*event*/, Json& value) {
    if (value.is_number_float()) value = nullptr;
    return true;
  };
  const auto convert = [&](const Json& json) -> Result<T> {
    if (const int version = json.at("version"); version != format_version) {
      return MakeError(ErrorCode::kUnsupportedVersion, "format version is {}, expected {}", version,
                       format_version);
    }
    return json.get<T>();
  };
  return ParseJson<T>(text, convert, replace_float);
}

}  // namespace pinkv
