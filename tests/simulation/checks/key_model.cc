#include "simulation/checks/key_model.h"

#include <algorithm>
#include <array>
#include <span>

namespace pinkv {
namespace {

using Pair = std::pair<Word, Word>;
using Pairs = std::vector<Pair>;

struct OpcodeTraits {
  std::string_view name;
  bool is_write;
};

// Indexed by Opcode.
constexpr auto kOpcodeTraits = std::to_array<OpcodeTraits>(
    {{"GET", false},          {"SET", true},          {"INCRBY", true},
     {"DEL", true},           {"PEXPIREAT", true},    {"PERSIST", true},
     {"PEXPIRETIME", false},  {"HSET", true},         {"HDEL", true},
     {"HGET", false},         {"HLEN", false},        {"HGETALL", false},
     {"HPEXPIREAT", true},    {"HSETEX", true},       {"HPERSIST", true},
     {"HPEXPIRETIME", false}, {"ZADD", true},         {"ZINCRBY", true},
     {"ZREM", true},          {"ZPOPMIN", true},      {"ZREMRANGEBYRANK", true},
     {"ZSCORE", false},       {"ZRANK", false},       {"ZCARD", false},
     {"ZRANGE", false},       {"SADD", true},         {"SREM", true},
     {"SISMEMBER", false},    {"SCARD", false},       {"SMEMBERS", false},
     {"LPUSH", true},         {"RPUSH", true},        {"LPOP", true},
     {"RPOP", true},          {"BLPOP", true},        {"RPOPLPUSH", true},
     {"LTRIM", true},         {"LREM", true},         {"LINSERT", true},
     {"LRANGE", false},       {"LINDEX", false},      {"LLEN", false},
     {"SET", true},           {"APPEND", true},       {"SETRANGE", true},
     {"GET", false},          {"GETRANGE", false},    {"STRLEN", false},
     {"stream read", false},  {"stream write", true}, {"COPY", true},
     {"RENAME", true},        {"FLUSHALL", true}});

constexpr const char* kMoveBackScript =
    "if redis.call('EXISTS', KEYS[1]) == 0 then return 0 end "
    "redis.call(ARGV[1], KEYS[1], KEYS[1] .. '.moved') "
    "redis.call('RENAME', KEYS[1] .. '.moved', KEYS[1]) return 1";

const OpcodeTraits& GetTraits(Opcode opcode) {
  return kOpcodeTraits.at(std::to_underlying(opcode));
}

Words Flatten(const Pairs& pairs) {
  Words words;
  words.reserve(2 * pairs.size());
  for (const auto& [first, second] : pairs) {
    words.push_back(first);
    words.push_back(second);
  }
  return words;
}

Word GetMember(const Pairs& members, Word member) {
  const auto entry = std::ranges::lower_bound(members, member, {}, &Pair::first);
  return entry != members.end() && entry->first == member ? entry->second : kNullWord;
}

// Adds the member with the value 0 if it is absent.
Word& EmplaceMember(Pairs& members, Word member) {
  const auto entry = std::ranges::lower_bound(members, member, {}, &Pair::first);
  if (entry != members.end() && entry->first == member) return entry->second;
  return members.emplace(entry, member, 0)->second;
}

void RemoveMember(Pairs& members, Word member) {
  const auto range = std::ranges::equal_range(members, member, {}, &Pair::first);
  members.erase(range.begin(), range.end());
}

Pair GetScoreOrder(const Pair& entry) { return {entry.second, entry.first}; }

Pairs SelectRanks(Pairs members, Word begin, Word end) {
  std::ranges::sort(members, {}, GetScoreOrder);
  return {members.begin() + std::min(begin, std::ssize(members)),
          members.begin() + std::min(end, std::ssize(members))};
}

Word ComputeRank(const Pairs& members, Word member) {
  const Pair order(GetMember(members, member), member);
  if (order.first == kNullWord) return kNullWord;
  return std::ranges::count_if(members,
                               [&](const Pair& entry) { return GetScoreOrder(entry) < order; });
}

Words ExecuteCollectionCommand(Pairs& members, Opcode opcode, const Words& arguments) {
  const Word old_size = std::ssize(members);
  switch (opcode) {
    case Opcode::kHSet:
    case Opcode::kZAdd:
      for (size_t index = opcode == Opcode::kZAdd ? 1 : 0; index < arguments.size(); index += 2) {
        EmplaceMember(members, arguments[index]) = arguments[index ^ 1];
      }
      return {std::ssize(members) - old_size};
    case Opcode::kZIncrBy:
      return {EmplaceMember(members, arguments[1]) += arguments[0]};
    case Opcode::kSAdd:
      for (const Word member : arguments) EmplaceMember(members, member);
      return {std::ssize(members) - old_size};
    case Opcode::kSIsMember:
      return {GetMember(members, arguments[0]) != kNullWord};
    case Opcode::kSMembers: {
      Words words(members.size());
      std::ranges::transform(members, words.begin(), &Pair::first);
      return words;
    }
    case Opcode::kSRem:
    case Opcode::kHDel:
    case Opcode::kZRem:
      for (const Word member : arguments) RemoveMember(members, member);
      return {old_size - std::ssize(members)};
    case Opcode::kZPopMin: {
      const Pairs popped = SelectRanks(members, 0, arguments[0]);
      for (const Pair& entry : popped) RemoveMember(members, entry.first);
      return Flatten(popped);
    }
    case Opcode::kZRemRangeByRank:
      for (const Pair& entry : SelectRanks(members, arguments[0], arguments[1] + 1)) {
        RemoveMember(members, entry.first);
      }
      return {old_size - std::ssize(members)};
    case Opcode::kHGet:
    case Opcode::kZScore:
      return {GetMember(members, arguments[0])};
    case Opcode::kHLen:
    case Opcode::kSCard:
    case Opcode::kZCard:
      return {old_size};
    case Opcode::kHGetAll:
      return Flatten(members);
    case Opcode::kZRank:
      return {ComputeRank(members, arguments[0])};
    case Opcode::kZRange:
      return Flatten(SelectRanks(members, arguments[0], arguments[1] + 1));
    default:
      std::unreachable();
  }
}

bool IsFieldExpiryOpcode(Opcode opcode) {
  return opcode >= Opcode::kHPExpireAt && opcode <= Opcode::kHPExpireTime;
}

Words ExecuteFieldExpiryCommand(KeyModel& hash, Opcode opcode, const Words& arguments) {
  if (opcode == Opcode::kHSetEx) {
    for (size_t index = 1; index < arguments.size(); index += 2) {
      EmplaceMember(hash.members, arguments[index]) = arguments[index + 1];
      hash.field_expiries[arguments[index]] = arguments[0];
    }
    return {1};
  }
  Words reply;
  for (const Word field : std::span(arguments).subspan(opcode == Opcode::kHPExpireAt ? 1 : 0)) {
    if (GetMember(hash.members, field) == kNullWord) {
      reply.push_back(-2);
    } else if (opcode == Opcode::kHPExpireAt) {
      hash.field_expiries[field] = arguments[0];
      reply.push_back(1);
    } else if (!hash.field_expiries.contains(field)) {
      reply.push_back(-1);
    } else if (opcode == Opcode::kHPersist) {
      hash.field_expiries.erase(field);
      reply.push_back(1);
    } else {
      reply.push_back(hash.field_expiries.at(field));
    }
  }
  return reply;
}

Words SelectIndexes(const Words& elements, Word first, Word last) {
  const Word size = std::ssize(elements);
  const Word begin = std::clamp<Word>(first < 0 ? first + size : first, 0, size);
  const Word end = std::clamp<Word>((last < 0 ? last + size : last) + 1, begin, size);
  return {elements.begin() + begin, elements.begin() + end};
}

Words PopElements(Words& elements, bool is_left, Word count) {
  if (elements.empty()) return {kNullWord};
  Words popped =
      is_left ? SelectIndexes(elements, 0, count - 1) : SelectIndexes(elements, -count, -1);
  elements = is_left ? SelectIndexes(elements, count, -1) : SelectIndexes(elements, 0, -count - 1);
  if (!is_left) std::ranges::reverse(popped);
  return popped;
}

Words ExecuteListCommand(Words& elements, Opcode opcode, const Words& arguments) {
  switch (opcode) {
    case Opcode::kLPush:
      elements.insert(elements.begin(), arguments.rbegin(), arguments.rend());
      break;
    case Opcode::kRPush:
      elements.insert(elements.end(), arguments.begin(), arguments.end());
      break;
    case Opcode::kLPop:
    case Opcode::kRPop:
      return PopElements(elements, opcode == Opcode::kLPop, arguments[0]);
    case Opcode::kBLPop:
      return PopElements(elements, /*is_left=*/true, 1);
    case Opcode::kRPopLPush:
      if (elements.empty()) return {kNullWord};
      std::ranges::rotate(elements, elements.end() - 1);
      return {elements.front()};
    case Opcode::kLTrim:
      elements = SelectIndexes(elements, arguments[0], arguments[1]);
      return {kOkWord};
    case Opcode::kLRem: {
      Word count = 0;
      std::erase_if(elements, [&](Word element) {
        if (element != arguments[1] || (arguments[0] != 0 && count == arguments[0])) return false;
        ++count;
        return true;
      });
      return {count};
    }
    case Opcode::kLInsert: {
      const auto pivot = std::ranges::find(elements, arguments[0]);
      if (pivot == elements.end()) return {elements.empty() ? 0 : -1};
      elements.insert(pivot + 1, arguments[1]);
      break;
    }
    case Opcode::kLRange:
      return SelectIndexes(elements, arguments[0], arguments[1]);
    case Opcode::kLIndex: {
      const Words selected = SelectIndexes(elements, arguments[0], arguments[0]);
      return selected.empty() ? Words{kNullWord} : selected;
    }
    default:
      break;
  }
  return {std::ssize(elements)};
}

Word GetLength(const Pairs& tokens) {
  return tokens.empty()
             ? 0
             : tokens.back().first + static_cast<Word>(GetTokenBytes(tokens.back().second));
}

// In the form of ParseTokenSequence.
Words SelectBytes(const Pairs& tokens, Word begin, Word end) {
  Words words;
  for (const auto& [offset, token] : tokens) {
    if (offset >= begin && offset < end) words.insert(words.end(), {offset - begin, token});
  }
  words.push_back(std::clamp(GetLength(tokens), begin, end) - begin);
  return words;
}

Words ExecuteTokenArrayCommand(Pairs& tokens, Opcode opcode, const Words& arguments) {
  const Word length = GetLength(tokens);
  if (opcode == Opcode::kGetTokens)
    return tokens.empty() ? Words{kNullWord} : SelectBytes(tokens, 0, length);
  if (opcode == Opcode::kGetRange) return SelectBytes(tokens, arguments[0], arguments[1] + 1);
  if (opcode != Opcode::kStrLen) {
    EmplaceMember(tokens, opcode == Opcode::kAppend ? length : arguments[0]) = arguments.back();
  }
  return {GetLength(tokens)};
}

}  // namespace

bool KeyCommand::IsWrite() const { return GetTraits(opcode).is_write; }

std::optional<UnixMillis> KeyCommand::FindExpiry() const {
  if (opcode == Opcode::kSet && arguments.size() == 2) return arguments[1];
  const bool has_expiry =
      opcode == Opcode::kPExpireAt || opcode == Opcode::kHPExpireAt || opcode == Opcode::kHSetEx;
  return has_expiry ? std::optional(arguments[0]) : std::nullopt;
}

std::vector<std::string> KeyCommand::FormatArguments(const std::string& key) const {
  const std::string name(GetTraits(opcode).name);
  if (opcode == Opcode::kCopyAndRename || opcode == Opcode::kRenameTwice) {
    return {"EVAL", kMoveBackScript, "1", key, name};
  }
  if (opcode == Opcode::kStreamRead || opcode == Opcode::kStreamWrite) {
    return FormatStreamCommand(key, arguments);
  }
  std::vector<std::string> request = {name, key};
  std::ranges::transform(arguments, std::back_inserter(request), FormatWord);
  if (opcode == Opcode::kSet && arguments.size() == 2) request.insert(request.end() - 1, "PXAT");
  if (IsFieldExpiryOpcode(opcode)) {
    const ptrdiff_t offset = FindExpiry() ? 1 : 0;
    const ptrdiff_t count = (std::ssize(arguments) - offset) / (opcode == Opcode::kHSetEx ? 2 : 1);
    request.insert(request.begin() + 2 + offset, {"FIELDS", std::to_string(count)});
  }
  if (opcode == Opcode::kHSetEx) request.insert(request.begin() + 2, "PXAT");
  if (opcode == Opcode::kBLPop) request.emplace_back("0.05");
  if (opcode == Opcode::kRPopLPush) request.push_back(key);
  if (opcode == Opcode::kLInsert) request.insert(request.begin() + 2, "AFTER");
  if (opcode == Opcode::kZRange) request.emplace_back("WITHSCORES");
  return request;
}

Result<Words> KeyCommand::ParseReply(ReplyView reply) const {
  if ((opcode == Opcode::kGetTokens || opcode == Opcode::kGetRange) &&
      reply.type() == ReplyType::kBulkString) {
    return ParseTokenSequence(reply.text());
  }
  if (opcode == Opcode::kBLPop && reply.type() == ReplyType::kArray)
    return ParseWords(*++reply.begin());
  ASSIGN_OR_RETURN(Words words, ParseWords(reply));
  if (opcode == Opcode::kSMembers) std::ranges::sort(words);
  if (opcode == Opcode::kHPExpireAt) std::ranges::replace(words, 2, 1);
  if (opcode != Opcode::kHGetAll || words.size() % 2 != 0) return words;
  Pairs fields;
  for (size_t index = 0; index < words.size(); index += 2) {
    fields.emplace_back(words[index], words[index + 1]);
  }
  std::ranges::sort(fields);
  return Flatten(fields);
}

std::string KeyCommand::ToString() const {
  return fmt::format("{} {}", GetTraits(opcode).name, DescribeWords(arguments));
}

Words KeyModel::Execute(const KeyCommand& command) {
  const Words& arguments = command.arguments;
  const bool exists = value != kNullWord || !members.empty() || !elements.empty() || stream.exists;
  if (command.opcode >= Opcode::kLPush && command.opcode <= Opcode::kLLen) {
    Words reply = ExecuteListCommand(elements, command.opcode, arguments);
    if (elements.empty()) expiry = 0;
    return reply;
  }
  if (IsFieldExpiryOpcode(command.opcode)) {
    return ExecuteFieldExpiryCommand(*this, command.opcode, arguments);
  }
  if (command.opcode == Opcode::kHSet || command.opcode == Opcode::kHDel) {
    const size_t stride = command.opcode == Opcode::kHSet ? 2 : 1;
    for (size_t index = 0; index < arguments.size(); index += stride) {
      field_expiries.erase(arguments[index]);
    }
  }
  switch (command.opcode) {
    case Opcode::kGet:
      return {value};
    case Opcode::kSet:
      *this = {.value = arguments[0], .expiry = arguments.size() == 2 ? arguments[1] : 0};
      return {kOkWord};
    case Opcode::kIncrBy:
      value = (exists ? value : 0) + arguments[0];
      return {value};
    case Opcode::kDel:
      *this = {};
      return {exists};
    case Opcode::kPExpireAt:
      if (exists) expiry = arguments[0];
      return {exists};
    case Opcode::kPersist:
      return {std::exchange(expiry, 0) != 0};
    case Opcode::kPExpireTime:
      if (!exists) return {-2};
      return {expiry == 0 ? -1 : expiry};
    case Opcode::kSetTokens:
      *this = {.members = {{0, arguments[0]}}};
      return {kOkWord};
    case Opcode::kAppend:
    case Opcode::kSetRange:
    case Opcode::kGetTokens:
    case Opcode::kGetRange:
    case Opcode::kStrLen:
      return ExecuteTokenArrayCommand(members, command.opcode, arguments);
    case Opcode::kStreamRead:
    case Opcode::kStreamWrite:
      return stream.Execute(arguments);
    case Opcode::kCopyAndRename:
    case Opcode::kRenameTwice:
      return {exists};
    case Opcode::kFlushAll:
      *this = {};
      return {kOkWord};
    default:
      Words reply = ExecuteCollectionCommand(members, command.opcode, arguments);
      if (members.empty()) expiry = 0;
      return reply;
  }
}

UnixMillis KeyModel::GetEndTime() const {
  if (field_expiries.empty() || field_expiries.size() < members.size()) return expiry;
  UnixMillis last = 0;
  for (const auto& [field, time] : field_expiries) last = std::max(last, time);
  return expiry == 0 ? last : std::min(expiry, last);
}

UnixMillis KeyModel::GetFirstFieldExpiry() const {
  UnixMillis first = 0;
  for (const auto& [field, time] : field_expiries)
    first = first == 0 ? time : std::min(first, time);
  return first;
}

void KeyModel::RemoveExpiredFields(UnixMillis time) {
  std::erase_if(field_expiries, [&](const auto& entry) {
    if (entry.second <= time) RemoveMember(members, entry.first);
    return entry.second <= time;
  });
  if (members.empty()) expiry = 0;
}

std::string KeyModel::ToString() const {
  if (!field_expiries.empty()) {
    return fmt::format("{} with expiry {} and field expiries {}", DescribeWords(Flatten(members)),
                       expiry,
                       DescribeWords(Flatten({field_expiries.begin(), field_expiries.end()})));
  }
  if (stream.exists)
    return fmt::format("stream {} with expiry {}", DescribeWords(stream.ReadAll()), expiry);
  if (!elements.empty())
    return fmt::format("list {} with expiry {}", DescribeWords(elements), expiry);
  return fmt::format("{} with expiry {}",
                     DescribeWords(members.empty() ? Words{value} : Flatten(members)), expiry);
}

}  // namespace pinkv
