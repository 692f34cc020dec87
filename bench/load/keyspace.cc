#include "load/keyspace.h"

#include <fast_float/fast_float.h>

#include <cmath>
#include <utility>

#include "base/checksum.h"
#include "load/random.h"

namespace pinkv::bench {
namespace {

void AppendDecimal(std::string& output, uint32_t value) {
  const fmt::format_int digits(value);
  output.append(digits.data(), digits.size());
}

}  // namespace

std::string_view GetActionName(Action action) {
  static constexpr std::string_view kNames[] = {
      "GET",       "TTL",      "HGETALL", "ZSCORE",  "ZREVRANK", "ZREVRANGE", "ZCARD",
      "ZREVRANGE", "ZREVRANK", "SET",     "DEL",     "EXPIRE",   "INCR",      "HSET",
      "HINCRBY",   "HDEL",     "ZINCRBY", "preload", "DEL"};
  static_assert(std::size(kNames) == std::to_underlying(Action::kClear) + 1);
  return kNames[std::to_underlying(action)];
}

NumberedKeyspace::NumberedKeyspace(const DatasetOptions& options, std::string_view family,
                                   uint32_t key_count)
    : prefix_(fmt::format("{}:{}:{{", options.key_prefix, family)),
      seed_(ComputeChecksum(prefix_, options.random_seed)),
      key_count_(key_count),
      slots_(options.slots),
      hash_tags_(FindHashTags()) {}

SlotId NumberedKeyspace::GetSlot(uint32_t index) const {
  const uint64_t offset =
      Random(seed_ + index).DrawBelow(slots_.last.value - slots_.first.value + 1);
  return {static_cast<uint16_t>(slots_.first.value + offset)};
}

std::string_view NumberedKeyspace::FormatKey(uint32_t index, std::string& buffer) const {
  buffer = prefix_;
  AppendDecimal(buffer, hash_tags_[GetSlot(index).value]);
  buffer += "}:";
  AppendDecimal(buffer, index);
  return buffer;
}

std::vector<uint32_t> FindHashTags() {
  std::vector<uint32_t> tags(kSlotCount);
  for (uint32_t candidate = 1, found_count = 0; found_count < kSlotCount; ++candidate) {
    uint32_t& tag = tags[ComputeSlot(fmt::to_string(candidate)).value];
    if (tag != 0) continue;
    tag = candidate;
    ++found_count;
  }
  return tags;
}

int64_t ParseCount(ReplyView reply) {
  // Some servers write large scores with an exponent.
  const std::string_view text = reply.text();
  double value = -1;
  const bool is_number = fast_float::from_chars(text.begin(), text.end(), value).ptr == text.end();
  const bool is_count = is_number && value >= 0 && value < 0x1p53 && value == std::floor(value);
  return is_count ? static_cast<int64_t>(value) : -1;
}

Verdict CheckOkReply(const Response& response) {
  if (!response.reply || response.reply->text() == "OK") return {};
  return MakeWrongAnswer("expected OK");
}

Verdict CheckIntegerReply(const Response& response, int64_t min_value, int64_t max_value) {
  if (!response.reply) return {};
  const int64_t value = response.reply->integer();
  if (response.reply->type() == ReplyType::kInteger && value >= min_value && value <= max_value) {
    return {};
  }
  return MakeWrongAnswer("expected an integer from {} to {}", min_value, max_value);
}

}  // namespace pinkv::bench
