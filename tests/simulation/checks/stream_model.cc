#include "simulation/checks/stream_model.h"

#include <ranges>
#include <span>
#include <utility>

namespace pinkv {
namespace {

constexpr Word kFieldName = 7;
// Between two lists of a reply, which ParseWords flattens.
constexpr Word kSeparator = -1;

constexpr const char* kReadGroupScript =
    "redis.pcall('XGROUP', 'CREATE', KEYS[1], 'g', 0, 'MKSTREAM') "
    "local reply = redis.call('XREADGROUP', 'GROUP', 'g', ARGV[1], 'COUNT', ARGV[2], "
    "'STREAMS', KEYS[1], '>') return reply and reply[1][2]";
constexpr const char* kAutoClaimScript =
    "redis.pcall('XGROUP', 'CREATE', KEYS[1], 'g', 0, 'MKSTREAM') "
    "local reply = redis.call('XAUTOCLAIM', KEYS[1], 'g', ARGV[1], 0, 0, 'COUNT', ARGV[2]) "
    "return {reply[1], reply[2], -1, reply[3]}";
// The third element of a pending entry is its idle time.
constexpr const char* kReadAllScript =
    "if redis.call('EXISTS', KEYS[1]) == 0 then return false end "
    "local pending = redis.pcall('XPENDING', KEYS[1], 'g', '-', '+', 1000000) "
    "for _, entry in ipairs(pending) do table.remove(entry, 3) end "
    "return {redis.call('XINFO', 'STREAM', KEYS[1])[8], redis.call('XRANGE', KEYS[1], '-', '+'), "
    "-1, pending.err and {} or pending}";

std::string FormatId(Word id) { return "0-" + FormatWord(id); }

void AppendEntries(Words& reply, auto&& entries, Word max_count) {
  for (const auto& [id, token] : entries | std::views::take(max_count)) {
    reply.insert(reply.end(), {id, kFieldName, token});
  }
}

Words ReadGroup(StreamModel& stream, Word consumer, Word max_count) {
  Words reply;
  for (auto entry = stream.entries.upper_bound(stream.last_delivered_id);
       entry != stream.entries.end() && max_count-- > 0; ++entry) {
    reply.insert(reply.end(), {entry->first, kFieldName, entry->second});
    stream.last_delivered_id = entry->first;
    stream.pending[entry->first] = {consumer, 1};
  }
  return reply.empty() ? Words{kNullWord} : reply;
}

Words ClaimEntries(StreamModel& stream, Word consumer, Word max_count) {
  Words claimed;
  Words deleted;
  auto next = stream.pending.begin();
  while (next != stream.pending.end() && max_count-- > 0) {
    const Word id = next->first;
    if (stream.entries.contains(id)) {
      claimed.insert(claimed.end(), {id, kFieldName, stream.entries.at(id)});
      next->second = {consumer, next->second.count + 1};
      ++next;
    } else {
      deleted.push_back(id);
      next = stream.pending.erase(next);
    }
  }
  claimed.insert(claimed.begin(), next != stream.pending.end() ? next->first : 0);
  claimed.push_back(kSeparator);
  claimed.insert(claimed.end(), deleted.begin(), deleted.end());
  return claimed;
}

Word EraseIds(auto& map, std::span<const Word> ids) {
  Word erased_count = 0;
  for (const Word id : ids) erased_count += static_cast<Word>(map.erase(id));
  return erased_count;
}

}  // namespace

std::vector<std::string> FormatStreamCommand(const std::string& key, const Words& words) {
  const auto append_ids = [&](std::vector<std::string> request) {
    for (const Word id : std::span(words).subspan(1)) request.push_back(FormatId(id));
    return request;
  };
  switch (static_cast<StreamOpcode>(words[0])) {
    case StreamOpcode::kAdd:
      return {"XADD",
              key,
              "MAXLEN",
              FormatWord(words[1]),
              "0-*",
              FormatWord(kFieldName),
              FormatWord(words[2])};
    case StreamOpcode::kTrim:
      return append_ids({"XTRIM", key, "MINID"});
    case StreamOpcode::kDelete:
      return append_ids({"XDEL", key});
    case StreamOpcode::kReadGroup:
      return {"EVAL", kReadGroupScript, "1", key, FormatWord(words[1]), FormatWord(words[2])};
    case StreamOpcode::kAcknowledge:
      return append_ids({"XACK", key, "g"});
    case StreamOpcode::kAutoClaim:
      return {"EVAL", kAutoClaimScript, "1", key, FormatWord(words[1]), FormatWord(words[2])};
    case StreamOpcode::kLength:
      return {"XLEN", key};
    case StreamOpcode::kRange:
      return {"XRANGE", key, FormatId(words[1]), "+", "COUNT", FormatWord(words[2])};
    case StreamOpcode::kReverseRange:
      return {"XREVRANGE", key, FormatId(words[1]), "-", "COUNT", FormatWord(words[2])};
    case StreamOpcode::kReadAll:
      return {"EVAL_RO", kReadAllScript, "1", key};
  }
  std::unreachable();
}

Words StreamModel::Execute(const Words& words) {
  const std::span<const Word> arguments = std::span(words).subspan(1);
  Words reply;
  switch (static_cast<StreamOpcode>(words[0])) {
    case StreamOpcode::kAdd:
      exists = true;
      entries[++last_id] = arguments[1];
      while (std::ssize(entries) > arguments[0]) entries.erase(entries.begin());
      return {last_id};
    case StreamOpcode::kTrim:
      return {static_cast<Word>(
          std::erase_if(entries, [&](const auto& entry) { return entry.first < arguments[0]; }))};
    case StreamOpcode::kDelete:
      return {EraseIds(entries, arguments)};
    case StreamOpcode::kReadGroup:
      exists = true;
      return ReadGroup(*this, arguments[0], arguments[1]);
    case StreamOpcode::kAcknowledge:
      return {EraseIds(pending, arguments)};
    case StreamOpcode::kAutoClaim:
      exists = true;
      return ClaimEntries(*this, arguments[0], arguments[1]);
    case StreamOpcode::kLength:
      return {std::ssize(entries)};
    case StreamOpcode::kRange:
      AppendEntries(reply, std::ranges::subrange(entries.lower_bound(arguments[0]), entries.end()),
                    arguments[1]);
      return reply;
    case StreamOpcode::kReverseRange:
      AppendEntries(reply,
                    std::ranges::subrange(std::reverse_iterator(entries.upper_bound(arguments[0])),
                                          entries.rend()),
                    arguments[1]);
      return reply;
    case StreamOpcode::kReadAll:
      return ReadAll();
  }
  std::unreachable();
}

Words StreamModel::ReadAll() const {
  if (!exists) return {kNullWord};
  Words reply = {last_id};
  AppendEntries(reply, entries, std::ssize(entries));
  reply.push_back(kSeparator);
  for (const auto& [id, delivery] : pending) {
    reply.insert(reply.end(), {id, delivery.consumer, delivery.count});
  }
  return reply;
}

}  // namespace pinkv
