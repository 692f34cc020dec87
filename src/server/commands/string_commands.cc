// Commands that read or replace whole strings.
#include "server/commands/expiry.h"
#include "server/commands/families.h"
#include "server/commands/handler_support.h"

namespace pinkv {
namespace {

enum class SetCondition { kAlways, kIfAbsent, kIfPresent, kIfEqual };
enum class ExpiryAction { kDefault, kKeep, kRemove, kSet };
// The command whose options are parsed.
enum class OptionSyntax { kSet, kMultiSet, kGet };

struct StringOptions {
  SetCondition condition = SetCondition::kAlways;
  std::string_view expected_value;
  bool returns_old_value = false;
  ExpiryAction expiry_action = ExpiryAction::kDefault;
  UnixMillis expiry = kNoExpiry;
};

// Options of one group exclude each other, but each may be repeated. Returns false on a conflict.
template <typename Group>
bool SelectOption(Group& selected, Group option) {
  const Group previous = std::exchange(selected, option);
  return previous == Group{} || previous == option;
}

Result<StringOptions> ParseStringOptions(const CommandContext& context, size_t first_index,
                                         OptionSyntax syntax) {
  const Arguments arguments = context.arguments;
  StringOptions options;
  std::optional<ExpiryFormat> expiry_format;
  std::string_view expiry_argument;
  for (size_t index = first_index; index < arguments.size(); ++index) {
    const std::string_view option = arguments[index];
    const bool has_operand = index + 1 < arguments.size();
    bool is_valid = false;
    if (const auto format = FindExpiryFormat(option); format && has_operand) {
      is_valid = SelectOption(options.expiry_action, ExpiryAction::kSet) &&
                 SelectOption(expiry_format, format);
      expiry_argument = arguments[++index];
    } else if (syntax == OptionSyntax::kGet) {
      is_valid = IsKeyword(option, "persist") &&
                 SelectOption(options.expiry_action, ExpiryAction::kRemove);
    } else if (IsKeyword(option, "keepttl")) {
      is_valid = SelectOption(options.expiry_action, ExpiryAction::kKeep);
    } else if (IsKeyword(option, "nx")) {
      is_valid = SelectOption(options.condition, SetCondition::kIfAbsent);
    } else if (IsKeyword(option, "xx")) {
      is_valid = SelectOption(options.condition, SetCondition::kIfPresent);
    } else if (syntax == OptionSyntax::kSet && IsKeyword(option, "ifeq") && has_operand) {
      is_valid = std::exchange(options.condition, SetCondition::kIfEqual) == SetCondition::kAlways;
      options.expected_value = arguments[++index];
    } else if (syntax == OptionSyntax::kSet && IsKeyword(option, "get")) {
      is_valid = options.returns_old_value = true;
    }
    if (!is_valid) return MakeUserError(kSyntaxError);
  }
  if (expiry_format) {
    ASSIGN_OR_RETURN(options.expiry, ParseExpiry(context, expiry_argument, *expiry_format, 1));
  }
  return options;
}

bool MeetsExistenceCondition(Transaction& transaction, const Key& key, SetCondition condition) {
  return condition == SetCondition::kAlways ||
         transaction.Find(key).has_value() != (condition == SetCondition::kIfAbsent);
}

void PutString(Transaction& transaction, const Key& key, std::string_view value,
               const StringOptions& options) {
  KeyInfo info{.expiry = options.expiry};
  if (options.expiry_action == ExpiryAction::kKeep) {
    info.expiry = transaction.Find(key).value_or(KeyInfo{}).GetKeyDeadline();
  } else if (info.expiry != kNoExpiry && info.expiry <= transaction.GetExpiryTime()) {
    DeleteIfPresent(transaction, key);
    return;
  }
  transaction.Put(key, info, value);
}

Task<Status> HandleGet(CommandContext& context) {
  CO_ASSIGN_OR_RETURN(const auto stored, co_await ReadString(context.transaction, context.keys[0]));
  co_return co_await WriteValue(context, context.keys[0], stored.value);
}

Task<Status> HandleGetDelete(CommandContext& context) {
  CO_RETURN_IF_ERROR(co_await HandleGet(context));
  DeleteIfPresent(context.transaction, context.keys[0]);
  co_return {};
}

Task<Status> HandleGetSet(CommandContext& context) {
  CO_RETURN_IF_ERROR(co_await HandleGet(context));
  context.transaction.Put(context.keys[0], {}, context.arguments[2]);
  co_return {};
}

Task<Status> HandleGetWithExpiry(CommandContext& context) {
  const Key& key = context.keys[0];
  CO_ASSIGN_OR_RETURN(const auto options, ParseStringOptions(context, 2, OptionSyntax::kGet));
  CO_ASSIGN_OR_RETURN(const auto stored, co_await ReadString(context.transaction, key));
  CO_RETURN_IF_ERROR(co_await WriteValue(context, key, stored.value));
  if (options.expiry_action == ExpiryAction::kSet && stored.value) {
    CO_RETURN_IF_ERROR(co_await ExpireKeyAt(context.transaction, key, {}, options.expiry));
  } else if (options.expiry_action == ExpiryAction::kRemove && stored.expiry != kNoExpiry) {
    context.transaction.SetExpiry(key, kNoExpiry);
  }
  co_return {};
}

Task<Status> HandleMultiGet(CommandContext& context) {
  context.reply.WriteArrayHeader(context.keys.size());
  for (const Key& key : context.keys) {
    const std::optional<KeyInfo> info = context.transaction.Find(key);
    std::optional<std::string_view> value;
    if (info && info->type == ValueType::kString) {
      CO_ASSIGN_OR_RETURN(value, co_await ReadValue(context.transaction, key));
    }
    CO_RETURN_IF_ERROR(co_await WriteValue(context, key, value));
    CO_RETURN_IF_ERROR(co_await PaceLoop(context));
  }
  co_return {};
}

Task<Status> HandleSet(CommandContext& context) {
  const Key& key = context.keys[0];
  CO_ASSIGN_OR_RETURN(const auto options, ParseStringOptions(context, 3, OptionSyntax::kSet));
  bool is_allowed = MeetsExistenceCondition(context.transaction, key, options.condition);
  const bool compares_value = options.condition == SetCondition::kIfEqual;
  if (options.returns_old_value || compares_value) {
    CO_ASSIGN_OR_RETURN(const auto stored, co_await ReadString(context.transaction, key));
    if (compares_value) is_allowed = stored.value == options.expected_value;
    if (options.returns_old_value) {
      CO_RETURN_IF_ERROR(co_await WriteValue(context, key, stored.value));
    }
  }
  if (is_allowed) PutString(context.transaction, key, context.arguments[2], options);
  if (!options.returns_old_value) is_allowed ? context.reply.WriteOk() : context.reply.WriteNull();
  // The commit copies a long value once more.
  if (context.arguments[2].size() <= kBytesPerStep) co_return {};
  co_return co_await PaceLoop(context, kIterationsPerYield);
}

Task<Status> HandleSetWithExpiry(CommandContext& context, ExpiryFormat format) {
  CO_ASSIGN_OR_RETURN(const auto expiry, ParseExpiry(context, context.arguments[2], format, 1));
  context.transaction.Put(context.keys[0], {.expiry = expiry}, context.arguments[3]);
  context.reply.WriteOk();
  co_return {};
}

// Sets all keys or none, and returns which. Keys and values alternate from `first_index`.
Task<Result<bool>> SetAllKeys(CommandContext& context, size_t first_index, StringOptions options) {
  if (options.condition != SetCondition::kAlways) {
    for (const Key& key : context.keys) {
      if (!MeetsExistenceCondition(context.transaction, key, options.condition)) co_return false;
      CO_RETURN_IF_ERROR(co_await PaceLoop(context));
    }
  }
  for (size_t index = 0; index < context.keys.size(); ++index) {
    const std::string_view value = context.arguments[first_index + 2 * index + 1];
    PutString(context.transaction, context.keys[index], value, options);
    CO_RETURN_IF_ERROR(co_await PaceLoop(context, CountIterations(value)));
  }
  co_return true;
}

Task<Status> HandleMultiSet(CommandContext& context) {
  if (context.arguments.size() % 2 == 0) co_return MakeArityError("mset");
  CO_RETURN_IF_ERROR(co_await SetAllKeys(context, 1, {}));
  context.reply.WriteOk();
  co_return {};
}

Task<Status> HandleSetIfAbsent(CommandContext& context) {
  if (context.arguments.size() % 2 == 0) co_return MakeArityError("msetnx");
  CO_ASSIGN_OR_RETURN(const bool is_set,
                      co_await SetAllKeys(context, 1, {.condition = SetCondition::kIfAbsent}));
  context.reply.WriteInteger(is_set);
  co_return {};
}

Task<Status> HandleMultiSetWithExpiry(CommandContext& context) {
  const size_t options_index = 2 + 2 * context.keys.size();
  CO_ASSIGN_OR_RETURN(const auto options,
                      ParseStringOptions(context, options_index, OptionSyntax::kMultiSet));
  CO_ASSIGN_OR_RETURN(const bool is_set, co_await SetAllKeys(context, 2, options));
  context.reply.WriteInteger(is_set);
  co_return {};
}

Task<Status> HandleDeleteIfEqual(CommandContext& context) {
  CO_ASSIGN_OR_RETURN(const auto stored, co_await ReadString(context.transaction, context.keys[0]));
  const bool is_equal = stored.value == context.arguments[2];
  if (is_equal) context.transaction.Delete(context.keys[0]);
  context.reply.WriteInteger(is_equal);
  co_return {};
}

constexpr std::string_view kInvalidPairCountError = "ERR invalid numkeys value or out of range";
constexpr KeyCountErrors kPairCountErrors{kInvalidPairCountError, kInvalidPairCountError};
constexpr KeyPositions kPairKeys{1, -1, 2};
constexpr KeyPositions kCountedPairKeys{
    .step = 2, .count_index = 1, .count_errors = &kPairCountErrors};

constexpr Command kCommands[] = {
    {"get", 2, kFastRead, kOneKey, 0, HandleGet},
    {"getdel", 2, kFastWrite, kOneKey, 0, HandleGetDelete},
    {"getset", 3, kFastInsert, kOneKey, 0, HandleGetSet},
    {"getex", -2, kFastWrite | CommandTrait::kUsesTime, kOneKey, 0, HandleGetWithExpiry},
    {"mget", -2, kFastRead, kAllKeys, 0, HandleMultiGet},
    {"set", -3, kSlowInsert | CommandTrait::kUsesTimeWithOptions | CommandTrait::kBlindWrite,
     kOneKey, 0, HandleSet},
    {"setex", 4, kSlowInsert | CommandTrait::kUsesTime | CommandTrait::kBlindWrite, kOneKey, 0,
     Bind<HandleSetWithExpiry, kRelativeSeconds>},
    {"psetex", 4, kSlowInsert | CommandTrait::kUsesTime | CommandTrait::kBlindWrite, kOneKey, 0,
     Bind<HandleSetWithExpiry, kRelativeMillis>},
    {"setnx", 3, kFastInsert | CommandTrait::kBlindWrite, kOneKey, 0, HandleSetIfAbsent},
    {"mset", -3, kSlowInsert | CommandTrait::kIndependentKeys | CommandTrait::kBlindWrite,
     kPairKeys, 0, HandleMultiSet},
    {"msetnx", -3, kSlowInsert | CommandTrait::kBlindWrite, kPairKeys, 0, HandleSetIfAbsent},
    {"msetex", -4, kSlowInsert | CommandTrait::kUsesTime | CommandTrait::kBlindWrite,
     kCountedPairKeys, 0, HandleMultiSetWithExpiry},
    {"delifeq", 3, kFastWrite, kOneKey, 0, HandleDeleteIfEqual},
};

}  // namespace

std::span<const Command> GetStringCommands() { return kCommands; }

}  // namespace pinkv
