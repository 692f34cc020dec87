#include "tools/import/key_comparison.h"

#include <algorithm>
#include <optional>

#include "server/resp/numbers.h"
#include "tools/import/source_scope.h"

namespace pinkv {
namespace {

using Request = KeyReader::Request;
using Reply = KeyReader::Reply;

constexpr size_t kMaxComparedMemberCount = 16;
// Redis 6 has only TTLs. A deadline is later by as long as its command waited for a stopped
// importer.
constexpr int64_t kMaxEarlierDeadlineMillis = 2000;
constexpr int64_t kMaxLaterDeadlineMillis = 60'000;

// What the source reports before the contents are compared.
struct KeyOutline {
  std::string type;
  bool has_absolute_deadline = false;
  std::vector<std::string> member_names;  // Some, of a hash or a set.
  bool is_hyper_log_log = false;
};

std::optional<Request> MakeOutlineRequest(const std::string& key, const std::string& type) {
  const std::string count = fmt::to_string(kMaxComparedMemberCount);
  if (type == "hash") return Request{"HSCAN", key, "0", "COUNT", count};
  if (type == "set") return Request{"SSCAN", key, "0", "COUNT", count};
  if (type == "string") return Request{"GETRANGE", key, "0", "3"};
  return std::nullopt;
}

Task<Result<std::vector<KeyOutline>>> ReadOutlines(KeyReader& source,
                                                   const std::vector<std::string>& keys) {
  std::vector<Request> requests;
  for (const std::string& key : keys) {
    requests.insert(requests.end(), {{"TYPE", key}, {"PEXPIRETIME", key}});
  }
  CO_ASSIGN_OR_RETURN(std::vector<Reply> replies, co_await source.ExecuteReads(requests));
  std::vector<KeyOutline> outlines;
  std::vector<size_t> key_indexes;
  requests.clear();
  for (size_t index = 0; index < keys.size(); ++index) {
    outlines.push_back({.type = fmt::to_string(fmt::join(replies[2 * index].texts, "")),
                        .has_absolute_deadline = !replies[2 * index + 1].is_error});
    if (std::optional<Request> request = MakeOutlineRequest(keys[index], outlines.back().type)) {
      requests.push_back(std::move(*request));
      key_indexes.push_back(index);
    }
  }
  CO_ASSIGN_OR_RETURN(replies, co_await source.ExecuteReads(requests));
  for (size_t index = 0; index < replies.size(); ++index) {
    KeyOutline& outline = outlines[key_indexes[index]];
    const std::vector<std::string>& texts = replies[index].texts;
    outline.is_hyper_log_log = texts == std::vector<std::string>{"HYLL"};
    // The first is the cursor.
    for (size_t position = 1;
         position < texts.size() && outline.member_names.size() < kMaxComparedMemberCount;
         position += outline.type == "hash" ? 2 : 1) {
      outline.member_names.push_back(texts[position]);
    }
  }
  co_return outlines;
}

std::vector<Request> ListComparedReads(const std::string& key, const KeyOutline& outline) {
  const std::string count = fmt::to_string(kMaxComparedMemberCount);
  std::vector<Request> reads = {{outline.has_absolute_deadline ? "PEXPIRETIME" : "PTTL", key},
                                {"TYPE", key}};
  const auto add_reads = [&](std::initializer_list<Request> requests) {
    reads.insert(reads.end(), requests);
  };
  if (outline.is_hyper_log_log) {
    // Equal registers have several encodings.
    add_reads({{"PFCOUNT", key}});
  } else if (outline.type == "string") {
    add_reads({{"STRLEN", key}, {"GETRANGE", key, "0", "4095"}, {"GETRANGE", key, "-256", "-1"}});
  } else if (outline.type == "list") {
    add_reads({{"LLEN", key}, {"LRANGE", key, "0", count}, {"LRANGE", key, "-" + count, "-1"}});
  } else if (outline.type == "zset") {
    add_reads({{"ZCARD", key},
               {"ZRANGE", key, "0", count, "WITHSCORES"},
               {"ZRANGE", key, "-" + count, "-1", "WITHSCORES"}});
  } else if (outline.type == "stream") {
    add_reads({{"XLEN", key},
               {"XRANGE", key, "-", "+", "COUNT", count},
               {"XREVRANGE", key, "+", "-", "COUNT", count}});
  } else {
    add_reads({{outline.type == "hash" ? "HLEN" : "SCARD", key}});
  }
  for (const std::string& name : outline.member_names) {
    add_reads({{outline.type == "hash" ? "HGET" : "SISMEMBER", key, name}});
    if (outline.type == "hash") add_reads({{"HPEXPIRETIME", key, "FIELDS", "1", name}});
  }
  return reads;
}

// `delay_millis` is the time between the two reads.
bool AreRepliesEqual(const Request& request, const Reply& source, const Reply& target,
                     int64_t delay_millis, bool keeps_expired_fields) {
  if (source.is_error) return request[0] == "HPEXPIRETIME" || target.is_error;
  if (source.texts.size() != target.texts.size() || target.is_error) return false;
  for (size_t index = 0; index < source.texts.size(); ++index) {
    const std::string& expected = source.texts[index];
    const std::string& actual = target.texts[index];
    if (expected == actual) continue;
    if (request[0] == "ZRANGE" && index % 2 == 1) {
      if (ParseSaturatingDouble(expected) == ParseSaturatingDouble(actual)) continue;
    } else if (request[0] == "HLEN") {
      if (keeps_expired_fields && ParseInteger(actual) > ParseInteger(expected)) continue;
    } else if (request[0] == "PTTL") {
      const int64_t expected_ttl = ParseInteger(expected).value_or(-1);
      const int64_t ttl = ParseInteger(actual).value_or(-1);
      if (expected_ttl >= 0 && ttl >= 0 && ttl - expected_ttl <= kMaxLaterDeadlineMillis &&
          expected_ttl - ttl <= kMaxEarlierDeadlineMillis + delay_millis) {
        continue;
      }
    }
    return false;
  }
  return true;
}

std::string FormatReply(const Reply& reply) {
  return QuoteKey(fmt::to_string(fmt::join(reply.texts, " ")));
}

}  // namespace

Task<Result<std::vector<KeyDifference>>> CompareKeys(Runtime& runtime, KeyReader& source,
                                                     KeyReader& target,
                                                     std::vector<std::string> keys,
                                                     bool keeps_expired_fields) {
  CO_ASSIGN_OR_RETURN(const std::vector<KeyOutline> outlines, co_await ReadOutlines(source, keys));
  std::vector<Request> reads;
  for (size_t index = 0; index < keys.size(); ++index) {
    if (outlines[index].type == "none") continue;
    std::ranges::move(ListComparedReads(keys[index], outlines[index]), std::back_inserter(reads));
  }
  const MonotonicTime start_time = runtime.Now();
  CO_ASSIGN_OR_RETURN(const std::vector<Reply> expected, co_await source.ExecuteReads(reads));
  CO_ASSIGN_OR_RETURN(const std::vector<Reply> actual, co_await target.ExecuteReads(reads));
  const int64_t delay_millis = (runtime.Now() - start_time) / 1ms;
  std::vector<KeyDifference> differences;
  for (size_t index = 0; index < reads.size(); ++index) {
    const Request& read = reads[index];
    if (AreRepliesEqual(read, expected[index], actual[index], delay_millis, keeps_expired_fields))
      continue;
    if (!differences.empty() && differences.back().key == read[1]) continue;
    differences.push_back(
        {read[1], fmt::format("{} returns {} on the source, and {} on pinkv", read[0],
                              FormatReply(expected[index]), FormatReply(actual[index]))});
  }
  co_return differences;
}

}  // namespace pinkv
