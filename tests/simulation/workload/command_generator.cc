#include "simulation/workload/command_generator.h"

#include "server/commands/inline_collection.h"

namespace pinkv {
namespace {

Word GetElementBytes(const KeyShape& shape) {
  return Word{kTokenHeaderBytes} + shape.member_padding_bytes;
}

bool IsHash(KeyKind kind) { return kind == KeyKind::kHash || kind == KeyKind::kExpiringHash; }

// A key is deleted after about 30 writes, so few entries have a higher ID.
constexpr Word kMaxDrawnStreamId = 20;

KeyCommand MakeStreamCommand(Opcode opcode, StreamOpcode stream_opcode, Words arguments = {}) {
  arguments.insert(arguments.begin(), std::to_underlying(stream_opcode));
  return {opcode, std::move(arguments)};
}

}  // namespace

KeyCommand MakeFullRead(KeyKind kind) {
  if (kind == KeyKind::kStream)
    return MakeStreamCommand(Opcode::kStreamRead, StreamOpcode::kReadAll);
  if (kind == KeyKind::kSet) return {.opcode = Opcode::kSMembers};
  if (kind == KeyKind::kTokenArray) return {.opcode = Opcode::kGetTokens};
  if (kind == KeyKind::kList) return {Opcode::kLRange, {0, -1}};
  if (kind == KeyKind::kSortedSet) return {Opcode::kZRange, {0, INT32_MAX}};
  return {.opcode = IsHash(kind) ? Opcode::kHGetAll : Opcode::kGet};
}

KeyShape CommandGenerator::DrawShape(KeyKind kind, uint16_t max_value_bytes, bool uses_expiry) {
  if (kind == KeyKind::kTokenArray) {
    return {kind, random_.DrawOneOf({4U, 40U}), random_.DrawOneOf<uint16_t>({0, 200, 2000}),
            max_value_bytes, uses_expiry};
  }
  const auto [member_count, member_padding_bytes] =
      random_.DrawOneOf<std::pair<uint32_t, uint16_t>>(
          {{5, 0},
           {12, kMaxInlineBytes / 6},
           {kMaxInlineMembers + 20, 0},
           {2 * kMaxInlineMembers, random_.DrawBool(0.1) ? 200 : 20}});
  return {kind, member_count, member_padding_bytes, max_value_bytes, uses_expiry};
}

KeyCommand CommandGenerator::DrawRead(const KeyShape& shape) {
  if (shape.uses_expiry && random_.DrawBool(0.2)) return {.opcode = Opcode::kPExpireTime};
  if (shape.kind == KeyKind::kString || shape.kind == KeyKind::kCounter || random_.DrawBool(0.1)) {
    return MakeFullRead(shape.kind);
  }
  if (shape.kind == KeyKind::kStream) return DrawStreamRead();
  if (shape.kind == KeyKind::kTokenArray) return DrawTokenArrayRead(shape);
  if (shape.kind == KeyKind::kList) return DrawListRead(shape);
  if (shape.kind == KeyKind::kSet) {
    if (random_.DrawBool(0.3)) return {.opcode = Opcode::kSCard};
    return {Opcode::kSIsMember, {DrawMember(shape)}};
  }
  if (shape.kind == KeyKind::kExpiringHash && random_.DrawBool(0.3)) {
    return {Opcode::kHPExpireTime, DrawMembers(shape)};
  }
  const bool is_hash = IsHash(shape.kind);
  if (random_.DrawBool(0.2)) return {.opcode = is_hash ? Opcode::kHLen : Opcode::kZCard};
  if (is_hash) return {Opcode::kHGet, {DrawMember(shape)}};
  if (random_.DrawBool(0.6)) {
    return {random_.DrawOneOf({Opcode::kZScore, Opcode::kZRank}), {DrawMember(shape)}};
  }
  const Word first_rank = DrawInteger(0, shape.member_count / 2);
  return {Opcode::kZRange, {first_rank, first_rank + DrawInteger(0, 5)}};
}

KeyCommand CommandGenerator::DrawWrite(const KeyShape& shape, UnixMillis now) {
  if (random_.DrawBool(shape.kind == KeyKind::kString ? 0.15 : 0.03)) {
    return {.opcode = Opcode::kDel};
  }
  if (shape.uses_expiry && random_.DrawBool(0.2)) {
    if (random_.DrawBool(0.25)) return {.opcode = Opcode::kPersist};
    return {Opcode::kPExpireAt, {DrawExpiry(now)}};
  }
  if (random_.DrawBool(0.03))
    return {.opcode = random_.DrawOneOf({Opcode::kCopyAndRename, Opcode::kRenameTwice})};
  if (shape.kind == KeyKind::kStream) return DrawStreamWrite(shape);
  if (shape.kind == KeyKind::kTokenArray) return DrawTokenArrayWrite(shape);
  if (shape.kind == KeyKind::kSet)
    return {random_.DrawBool(0.3) ? Opcode::kSRem : Opcode::kSAdd, DrawMembers(shape)};
  if (shape.kind == KeyKind::kList) return DrawListWrite(shape);
  if (shape.kind == KeyKind::kCounter) return {Opcode::kIncrBy, {DrawInteger(1, 1'000'000)}};
  if (shape.kind == KeyKind::kExpiringHash && random_.DrawBool(0.6)) {
    return DrawFieldExpiryWrite(shape, now);
  }
  if (shape.kind != KeyKind::kString) return DrawCollectionWrite(shape);
  KeyCommand command{Opcode::kSet, {DrawValue(shape.max_value_bytes)}};
  if (shape.uses_expiry && random_.DrawBool(0.5)) command.arguments.push_back(DrawExpiry(now));
  return command;
}

KeyCommand CommandGenerator::DrawListRead(const KeyShape& shape) {
  if (random_.DrawBool(0.2)) return {.opcode = Opcode::kLLen};
  const Word index = DrawInteger(-5, shape.member_count / 2);
  if (random_.DrawBool(0.5)) return {Opcode::kLIndex, {index}};
  return {Opcode::kLRange, {index, index + DrawInteger(0, 5)}};
}

// Pops outweigh pushes, so that blocking pops find empty lists.
KeyCommand CommandGenerator::DrawListWrite(const KeyShape& shape) {
  if (random_.DrawBool(0.35)) {
    return {random_.DrawOneOf({Opcode::kLPush, Opcode::kRPush}), DrawMembers(shape)};
  }
  const Word count = DrawInteger(1, random_.DrawBool(0.3) ? shape.member_count : 3);
  switch (random_.DrawBelow(8)) {
    case 0:
      return {Opcode::kLTrim, {count, -DrawInteger(1, 20)}};
    case 1:
      return {Opcode::kLRem, {DrawInteger(0, 2), DrawMember(shape)}};
    case 2:
      return {Opcode::kLInsert, {DrawMember(shape), DrawValue(shape.member_padding_bytes)}};
    case 3:
      return {.opcode = Opcode::kRPopLPush};
    case 4:
    case 5:
      return {.opcode = Opcode::kBLPop};
    default:
      return {random_.DrawOneOf({Opcode::kLPop, Opcode::kRPop}), {count}};
  }
}

KeyCommand CommandGenerator::DrawCollectionWrite(const KeyShape& shape) {
  const bool is_hash = IsHash(shape.kind);
  if (random_.DrawBool(0.15)) return {is_hash ? Opcode::kHDel : Opcode::kZRem, DrawMembers(shape)};
  if (!is_hash && random_.DrawBool(0.4)) {
    if (random_.DrawBool(0.2)) return {Opcode::kZPopMin, {DrawInteger(1, 3)}};
    if (random_.DrawBool(0.25)) {
      // Large enough for a range tombstone, if the set has that many members.
      const Word first_rank = random_.DrawBool(0.5) ? 0 : DrawInteger(0, shape.member_count / 4);
      return {Opcode::kZRemRangeByRank, {first_rank, first_rank + DrawInteger(63, 80)}};
    }
    return {Opcode::kZIncrBy, {DrawInteger(-50, 50), DrawMember(shape)}};
  }
  KeyCommand command{.opcode = is_hash ? Opcode::kHSet : Opcode::kZAdd};
  for (const Word member : DrawMembers(shape)) {
    command.arguments.push_back(is_hash ? member : DrawInteger(-100, 100));
    command.arguments.push_back(is_hash ? DrawValue(shape.member_padding_bytes) : member);
  }
  return command;
}

KeyCommand CommandGenerator::DrawFieldExpiryWrite(const KeyShape& shape, UnixMillis now) {
  if (random_.DrawBool(0.2)) return {Opcode::kHPersist, DrawMembers(shape)};
  KeyCommand command{random_.DrawOneOf({Opcode::kHPExpireAt, Opcode::kHSetEx}), {DrawExpiry(now)}};
  for (const Word field : DrawMembers(shape)) {
    command.arguments.push_back(field);
    if (command.opcode != Opcode::kHSetEx) continue;
    command.arguments.push_back(DrawValue(shape.member_padding_bytes));
  }
  return command;
}

KeyCommand CommandGenerator::DrawTokenArrayRead(const KeyShape& shape) {
  if (random_.DrawBool(0.5))
    return {.opcode = random_.DrawOneOf({Opcode::kGetTokens, Opcode::kStrLen})};
  const Word offset = DrawInteger(0, shape.member_count) * GetElementBytes(shape);
  return {Opcode::kGetRange, {offset, offset + DrawInteger(1, 4) * GetElementBytes(shape) - 1}};
}

KeyCommand CommandGenerator::DrawTokenArrayWrite(const KeyShape& shape) {
  const Word token = MakeToken(++last_serial_, shape.member_padding_bytes);
  if (random_.DrawBool(0.5))
    return {random_.DrawBool(0.05) ? Opcode::kSetTokens : Opcode::kAppend, {token}};
  return {Opcode::kSetRange, {DrawInteger(0, shape.member_count) * GetElementBytes(shape), token}};
}

KeyCommand CommandGenerator::DrawStreamRead() {
  using enum StreamOpcode;
  if (random_.DrawBool(0.5))
    return MakeStreamCommand(Opcode::kStreamRead, random_.DrawOneOf({kLength, kReadAll}));
  return MakeStreamCommand(Opcode::kStreamRead, random_.DrawOneOf({kRange, kReverseRange}),
                           {DrawInteger(0, kMaxDrawnStreamId), DrawInteger(1, 5)});
}

KeyCommand CommandGenerator::DrawStreamWrite(const KeyShape& shape) {
  using enum StreamOpcode;
  const StreamOpcode opcode =
      random_.DrawBool(0.5)
          ? kAdd
          : random_.DrawOneOf({kTrim, kDelete, kReadGroup, kReadGroup, kAcknowledge, kAutoClaim});
  Words arguments;
  if (opcode == kAdd) {
    arguments = {random_.DrawBool(0.8) ? shape.member_count : DrawInteger(0, 8),
                 DrawValue(shape.member_padding_bytes)};
  } else if (opcode == kReadGroup || opcode == kAutoClaim) {
    arguments = {DrawInteger(1, 3), DrawInteger(1, 4)};
  } else {
    arguments.resize(opcode == kTrim ? 1 : random_.DrawBetween(1, 4));
    for (Word& id : arguments) id = DrawInteger(1, kMaxDrawnStreamId / 2);
  }
  return MakeStreamCommand(Opcode::kStreamWrite, opcode, std::move(arguments));
}

Word CommandGenerator::DrawInteger(Word min, Word max) {
  return min + static_cast<Word>(random_.DrawBelow(max - min + 1));
}

Word CommandGenerator::DrawValue(uint16_t max_bytes) {
  return MakeToken(++last_serial_, random_.DrawBetween(0, max_bytes));
}

Words CommandGenerator::DrawMembers(const KeyShape& shape) {
  Words members(random_.DrawBool(0.15)
                    ? random_.DrawBetween(shape.member_count / 2, shape.member_count)
                    : random_.DrawBetween(1, 3));
  uint64_t index = random_.DrawBelow(shape.member_count);
  for (Word& member : members) {
    member = MakeToken(index++ % shape.member_count, shape.member_padding_bytes);
  }
  return members;
}

Word CommandGenerator::DrawMember(const KeyShape& shape) {
  return MakeToken(random_.DrawBelow(shape.member_count), shape.member_padding_bytes);
}

UnixMillis CommandGenerator::DrawExpiry(UnixMillis now) {
  return now + DrawInteger(1, random_.DrawOneOf({50, 500, 4000, 100'000'000}));
}

}  // namespace pinkv
