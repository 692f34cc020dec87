// The pushes, pops and moves of lists, and their blocking forms.
#include <algorithm>

#include "server/commands/blocking.h"
#include "server/commands/families.h"
#include "server/commands/handler_support.h"
#include "server/commands/list.h"
#include "server/commands/multi_key_pop.h"

namespace pinkv {
namespace {

constexpr Direction kLeft = Direction::kAscending;
constexpr Direction kRight = Direction::kDescending;
constexpr EndNames kEndNames{"left", "right"};
constexpr ValueType kList = ValueType::kList;

Task<Status> HandlePush(CommandContext& context, Direction end, bool requires_key) {
  List list(context, context.keys[0]);
  CO_RETURN_IF_ERROR(co_await list.Open());
  if (!requires_key || !list.empty()) {
    for (const std::string_view element : context.arguments.subspan(2)) {
      CO_RETURN_IF_ERROR(co_await list.Push(end, element));
      CO_RETURN_IF_ERROR(co_await PaceLoop(context, CountIterations(element)));
    }
    list.Save();
  }
  context.reply.WriteInteger(list.size());
  co_return {};
}

// Writes an array of up to `count` elements, or without a count, one element.
Task<Status> PopElements(CommandContext& context, const Key& key, Direction end,
                         std::optional<uint64_t> count) {
  List list(context, key);
  CO_RETURN_IF_ERROR(co_await list.Open());
  if (list.empty()) {
    count ? context.reply.WriteNullArray() : context.reply.WriteNull();
    co_return {};
  }
  const uint64_t popped_count = std::min(count.value_or(1), list.size());
  if (count) context.reply.WriteArrayHeader(popped_count);
  CO_RETURN_IF_ERROR(co_await list.Pop(end, popped_count, ElementWriter{context.reply}));
  list.Save();
  co_return {};
}

Task<Status> HandlePop(CommandContext& context, Direction end) {
  const Arguments arguments = context.arguments;
  if (arguments.size() > 3) co_return MakeArityError(end == kLeft ? "lpop" : "rpop");
  std::optional<uint64_t> count;
  if (arguments.size() == 3) {
    CO_ASSIGN_OR_RETURN(count, ParseCountArgument(arguments[2]));
  }
  co_return co_await PopElements(context, context.keys[0], end, count);
}

// Writes the key and the result of PopElements.
Task<Status> PopFromFirstKey(CommandContext& context, Direction end, std::optional<uint64_t> count,
                             std::optional<Duration> timeout) {
  CO_ASSIGN_OR_RETURN(const Key* key,
                      co_await SelectPoppedKey(context, context.keys.size(), kList, timeout));
  if (key == nullptr) co_return {};
  context.reply.WriteArrayHeader(2);
  context.reply.WriteBulkString(key->name);
  co_return co_await PopElements(context, *key, end, count);
}

Task<Status> HandleBlockingPop(CommandContext& context, Direction end) {
  CO_ASSIGN_OR_RETURN(const Duration timeout, ParseTimeoutSeconds(context.arguments.back()));
  co_return co_await PopFromFirstKey(context, end, std::nullopt, timeout);
}

Task<Status> HandleMultiPop(CommandContext& context, bool is_blocking) {
  CO_ASSIGN_OR_RETURN(const auto options, ParseMultiPopOptions(context, kEndNames, is_blocking));
  co_return co_await PopFromFirstKey(context, options.direction, options.count, options.timeout);
}

Task<Status> MoveElement(CommandContext& context, Direction source_end, Direction destination_end,
                         bool is_blocking) {
  ReplyWriter& reply = context.reply;
  if (is_blocking) {
    CO_ASSIGN_OR_RETURN(const Duration timeout, ParseTimeoutSeconds(context.arguments.back()));
    // Within MULTI or a script, the null reply is that of LMOVE.
    if (context.blocking != nullptr) {
      CO_ASSIGN_OR_RETURN(const Key* key, co_await SelectPoppedKey(context, 1, kList, timeout));
      if (key == nullptr) co_return {};
    }
  }
  List source(context, context.keys[0]);
  CO_RETURN_IF_ERROR(co_await source.Open());
  if (source.empty()) {
    reply.WriteNull();
    co_return {};
  }
  std::optional<List> other;
  if (context.keys[1].name != context.keys[0].name) {
    CO_RETURN_IF_ERROR(co_await other.emplace(context, context.keys[1]).Open());
  }
  size_t element_bytes = 0;
  const auto write_element = [&](std::string_view element) {
    element_bytes = element.size();
    return ElementWriter{reply}(element);
  };
  CO_RETURN_IF_ERROR(co_await source.Pop(source_end, 1, write_element));
  // The reply ends with the element and CR LF, and is charged to the client memory, unlike a copy.
  const std::string_view element =
      reply.GetBytesFrom(reply.size() - 2 - element_bytes).substr(0, element_bytes);
  CO_RETURN_IF_ERROR(co_await (other ? *other : source).Push(destination_end, element));
  if (other) other->Save();
  source.Save();
  co_return {};
}

Task<Status> HandleMove(CommandContext& context, bool is_blocking) {
  CO_ASSIGN_OR_RETURN(const Direction source_end, ParseEnd(context.arguments[3], kEndNames));
  CO_ASSIGN_OR_RETURN(const Direction destination_end, ParseEnd(context.arguments[4], kEndNames));
  co_return co_await MoveElement(context, source_end, destination_end, is_blocking);
}

constexpr uint32_t kPushFlags = kFastInsert | CommandTrait::kVariadic;
constexpr uint32_t kBlockingPopFlags = kSlowWrite | CommandFlag::kBlocking;
constexpr uint32_t kBlockingMoveFlags = kSlowInsert | CommandFlag::kBlocking;

constexpr Command kCommands[] = {
    {"lpush", -3, kPushFlags, kOneKey, 0, Bind<HandlePush, kLeft, /*requires_key=*/false>},
    {"rpush", -3, kPushFlags, kOneKey, 0, Bind<HandlePush, kRight, /*requires_key=*/false>},
    {"lpushx", -3, kPushFlags, kOneKey, 0, Bind<HandlePush, kLeft, /*requires_key=*/true>},
    {"rpushx", -3, kPushFlags, kOneKey, 0, Bind<HandlePush, kRight, /*requires_key=*/true>},
    {"lpop", -2, kFastWrite, kOneKey, 0, Bind<HandlePop, kLeft>},
    {"rpop", -2, kFastWrite, kOneKey, 0, Bind<HandlePop, kRight>},
    {"blpop", -3, kBlockingPopFlags, kKeysBeforeTimeout, 0, Bind<HandleBlockingPop, kLeft>},
    {"brpop", -3, kBlockingPopFlags, kKeysBeforeTimeout, 0, Bind<HandleBlockingPop, kRight>},
    {"lmpop", -4, kSlowWrite, kMultiPopKeys, 0, Bind<HandleMultiPop, /*is_blocking=*/false>},
    {"blmpop", -5, kBlockingPopFlags, kBlockingMultiPopKeys, 0,
     Bind<HandleMultiPop, /*is_blocking=*/true>},
    {"lmove", 5, kSlowInsert, kTwoKeys, 0, Bind<HandleMove, /*is_blocking=*/false>},
    {"blmove", 6, kBlockingMoveFlags, kTwoKeys, 0, Bind<HandleMove, /*is_blocking=*/true>},
    {"rpoplpush", 3, kSlowInsert, kTwoKeys, 0,
     Bind<MoveElement, kRight, kLeft, /*is_blocking=*/false>},
    {"brpoplpush", 4, kBlockingMoveFlags, kTwoKeys, 0,
     Bind<MoveElement, kRight, kLeft, /*is_blocking=*/true>},
};

}  // namespace

std::span<const Command> GetListEndCommands() { return kCommands; }

}  // namespace pinkv
