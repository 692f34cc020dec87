#include "server/commands/field_expiry_commands.h"

#include <algorithm>

#include "server/commands/collection.h"
#include "server/commands/expiry.h"
#include "server/commands/families.h"
#include "server/commands/handler_support.h"

namespace pinkv {
namespace {

constexpr std::string_view kFieldCountError =
    "ERR numfields should be greater than 0 and match the provided number of fields";

// The replies for one field.
constexpr int kAbsent = -2;
constexpr int kPersistent = -1;
constexpr int kUnchanged = 0;
constexpr int kChanged = 1;
constexpr int kRemoved = 2;

// `arguments` start at the count.
Result<Arguments> ParseFields(Arguments arguments, size_t stride = 1,
                              std::string_view error = kFieldCountError) {
  if (arguments.empty()) return MakeUserError(error);
  ASSIGN_OR_RETURN(const int64_t count, ParseIntegerArgument(arguments[0]));
  const Arguments fields = arguments.subspan(1);
  if (count <= 0 || fields.size() % stride != 0 ||
      std::cmp_not_equal(count, fields.size() / stride)) {
    return MakeUserError(error);
  }
  return fields;
}

struct SplitArguments {
  Arguments options;
  Arguments rest;  // After FIELDS. Empty without it.
};

// FIELDS counts only before a further argument.
SplitArguments SplitAtFields(Arguments arguments) {
  const Arguments searched = arguments.first(arguments.size() - 1);
  const auto keyword = std::ranges::find_if(
      searched, [](std::string_view text) { return IsKeyword(text, "fields"); });
  if (keyword == searched.end()) return {};
  const size_t index = keyword - searched.begin();
  return {arguments.first(index), arguments.subspan(index + 1)};
}

// Gives `field` the deadline, or removes it if that has passed. Returns the reply for it.
Result<int> ApplyDeadline(CommandContext& context, Collection& hash, const CollectionMember& field,
                          UnixMillis deadline) {
  if (deadline > context.transaction.GetExpiryTime()) {
    RETURN_IF_ERROR(hash.SetFieldDeadline(field, deadline));
    return kChanged;
  }
  hash.Remove(field);
  return kRemoved;
}

// Calls `write_reply` for each of `names`, with its field if that exists.
Task<Status> VisitFields(
    CommandContext& context, Arguments names,
    absl::FunctionRef<Status(Collection&, const std::optional<CollectionMember>&)> write_reply) {
  Collection hash(context.transaction, context.keys[0], ValueType::kHash);
  CO_RETURN_IF_ERROR(co_await hash.Open());
  context.reply.WriteArrayHeader(names.size());
  for (const std::string_view name : names) {
    CO_ASSIGN_OR_RETURN(const auto field, co_await hash.Find(name));
    CO_RETURN_IF_ERROR(write_reply(hash, field));
    CO_RETURN_IF_ERROR(co_await PaceLoop(context));
  }
  co_return co_await hash.Save();
}

// The keyspace event of a command differs if its deadline has passed.
void RecordPastDeadline(CommandContext& context, UnixMillis deadline) {
  if (context.side_effect_keys != nullptr && deadline <= context.transaction.GetExpiryTime()) {
    context.side_effect_keys->push_back(0);
  }
}

Task<Status> HandleExpire(CommandContext& context, ExpiryFormat format) {
  const auto [options, rest] = SplitAtFields(context.arguments.subspan(3));
  CO_RETURN_IF_ERROR(CheckOptionCount(options.size()));
  CO_ASSIGN_OR_RETURN(const auto conditions, ParseExpireConditions(options));
  CO_ASSIGN_OR_RETURN(const Arguments names, ParseFields(rest));
  CO_ASSIGN_OR_RETURN(const UnixMillis deadline,
                      ParseExpiry(context, context.arguments[2], format, 0));
  RecordPastDeadline(context, deadline);
  co_return co_await VisitFields(
      context, names, [&](Collection& hash, const auto& field) -> Status {
        int result = field ? kUnchanged : kAbsent;
        if (field && conditions.AllowChange(field->expiry, deadline)) {
          ASSIGN_OR_RETURN(result, ApplyDeadline(context, hash, *field, deadline));
        }
        context.reply.WriteInteger(result);
        return {};
      });
}

Task<Status> HandlePersist(CommandContext& context) {
  CO_ASSIGN_OR_RETURN(const Arguments names, ParseFields(context.arguments.subspan(3)));
  if (!IsKeyword(context.arguments[2], "fields")) co_return MakeUserError(kSyntaxError);
  co_return co_await VisitFields(context, names, [&](Collection& hash, const auto& field) {
    const bool has_deadline = field && field->expiry != kNoExpiry;
    context.reply.WriteInteger(has_deadline ? kChanged : field ? kPersistent : kAbsent);
    return has_deadline ? hash.SetFieldDeadline(*field, kNoExpiry) : Status();
  });
}

Task<Status> HandleTtl(CommandContext& context, ExpiryFormat format) {
  CO_ASSIGN_OR_RETURN(const Arguments names,
                      ParseFields(context.arguments.subspan(3), 1, kSyntaxError));
  if (!IsKeyword(context.arguments[2], "fields")) co_return MakeUserError(kSyntaxError);
  co_return co_await VisitFields(context, names, [&](Collection&, const auto& field) {
    if (field && field->expiry != kNoExpiry) {
      context.reply.WriteInteger(FormatDeadline(context.transaction, field->expiry, format));
    } else {
      context.reply.WriteInteger(field ? kPersistent : kAbsent);
    }
    return Status();
  });
}

// The options of HGETEX and HSETEX. Each may be repeated.
struct FieldOptions {
  std::optional<ExpiryFormat> format;
  std::string_view time;
  bool is_persistent = false;
  bool keeps_deadlines = false;
  std::optional<bool> requires_key;     // By XX or NX.
  std::optional<bool> requires_fields;  // By FXX or FNX.
};

Result<FieldOptions> ParseFieldOptions(Arguments arguments, bool is_set) {
  RETURN_IF_ERROR(CheckOptionCount(arguments.size()));
  FieldOptions options;
  const auto select = [](auto& option, auto value) {
    return std::exchange(option, value).value_or(value) == value;
  };
  for (size_t index = 0; index < arguments.size(); ++index) {
    const std::string_view option = arguments[index];
    bool is_valid = is_set;
    if (const auto format = FindExpiryFormat(option); format && index + 1 < arguments.size()) {
      is_valid = select(options.format, *format);
      options.time = arguments[++index];
    } else if (IsKeyword(option, "persist")) {
      options.is_persistent = true;
      is_valid = !is_set;
    } else if (IsKeyword(option, "keepttl")) {
      options.keeps_deadlines = true;
    } else if (IsKeyword(option, "nx") || IsKeyword(option, "xx")) {
      is_valid &= select(options.requires_key, IsKeyword(option, "xx"));
    } else if (IsKeyword(option, "fnx") || IsKeyword(option, "fxx")) {
      is_valid &= select(options.requires_fields, IsKeyword(option, "fxx"));
    } else {
      is_valid = false;
    }
    if (!is_valid || (options.format && (options.is_persistent || options.keeps_deadlines))) {
      return MakeUserError(kSyntaxError);
    }
  }
  return options;
}

struct FieldRequest {
  FieldOptions options;
  Arguments fields;
  std::optional<UnixMillis> deadline;
};

Result<FieldRequest> ParseFieldRequest(CommandContext& context, bool is_set) {
  const auto [options, rest] = SplitAtFields(context.arguments.subspan(2));
  FieldRequest request;
  ASSIGN_OR_RETURN(request.options, ParseFieldOptions(options, is_set));
  ASSIGN_OR_RETURN(request.fields, ParseFields(rest, is_set ? 2 : 1));
  ASSIGN_OR_RETURN(const auto info,
                   FindKey(context.transaction, context.keys[0], ValueType::kHash));
  // As in Valkey, an unmet NX or XX precedes an invalid time.
  const bool is_skipped = request.options.requires_key == !info;
  if (!request.options.format || is_skipped) return request;
  ASSIGN_OR_RETURN(request.deadline,
                   ParseExpiry(context, request.options.time, *request.options.format, 0));
  return request;
}

Task<Status> HandleGetWithExpiry(CommandContext& context) {
  CO_ASSIGN_OR_RETURN(const FieldRequest request, ParseFieldRequest(context, /*is_set=*/false));
  if (request.deadline) RecordPastDeadline(context, *request.deadline);
  const auto write_reply = [&](Collection& hash, const auto& field) -> Status {
    field ? context.reply.WriteBulkString(field->value) : context.reply.WriteNull();
    if (field && request.deadline) {
      RETURN_IF_ERROR(ApplyDeadline(context, hash, *field, *request.deadline));
    } else if (field && request.options.is_persistent && field->expiry != kNoExpiry) {
      return hash.SetFieldDeadline(*field, kNoExpiry);
    }
    return {};
  };
  co_return co_await VisitFields(context, request.fields, write_reply);
}

Task<Result<bool>> CheckSetConditions(CommandContext& context, Collection& hash,
                                      const FieldRequest& request) {
  const FieldOptions& options = request.options;
  if (options.requires_key && options.requires_key != hash.exists()) co_return false;
  for (size_t index = 0; options.requires_fields && index < request.fields.size(); index += 2) {
    CO_ASSIGN_OR_RETURN(const auto field, co_await hash.Find(request.fields[index]));
    if (options.requires_fields != field.has_value()) co_return false;
    CO_RETURN_IF_ERROR(co_await PaceLoop(context));
  }
  co_return true;
}

Task<Status> HandleSetWithExpiry(CommandContext& context) {
  CO_ASSIGN_OR_RETURN(const FieldRequest request, ParseFieldRequest(context, /*is_set=*/true));
  Collection hash(context.transaction, context.keys[0], ValueType::kHash);
  CO_RETURN_IF_ERROR(co_await hash.Open());
  CO_ASSIGN_OR_RETURN(const bool is_allowed, co_await CheckSetConditions(context, hash, request));
  context.reply.WriteInteger(is_allowed);
  if (!is_allowed) co_return {};
  if (request.deadline) RecordPastDeadline(context, *request.deadline);
  const bool has_passed =
      request.deadline && *request.deadline <= context.transaction.GetExpiryTime();
  for (size_t index = 0; index < request.fields.size(); index += 2) {
    CollectionMember updated{request.fields[index], request.fields[index + 1]};
    CO_ASSIGN_OR_RETURN(const auto field, co_await hash.Find(updated.name));
    updated.expiry = field && request.options.keeps_deadlines
                         ? field->expiry
                         : request.deadline.value_or(kNoExpiry);
    // A standby repeats HEXPIRE with this command, and must not change more members than that.
    const bool keeps_value = context.transaction.is_following() && field &&
                             field->value == updated.value && updated.expiry != kNoExpiry;
    if (!has_passed) {
      CO_RETURN_IF_ERROR(keeps_value ? hash.SetFieldDeadline(*field, updated.expiry)
                                     : hash.Write(field, updated));
    }
    if (has_passed && field) hash.Remove(*field);
    CO_RETURN_IF_ERROR(co_await PaceLoop(context, CountIterations(updated.value)));
  }
  co_return co_await hash.Save();
}

Task<Status> HandleFieldRemoval(CommandContext& context) {
  Collection hash(context.transaction, context.keys[0], ValueType::kHash);
  CO_ASSIGN_OR_RETURN(const bool has_due_fields, co_await hash.RemoveSomeDueFields());
  context.reply.WriteInteger(has_due_fields);
  co_return {};
}

constexpr uint32_t kWrite = kFastWrite | CommandTrait::kUsesTime | CommandTrait::kVariadic;
constexpr uint32_t kRead = kFastRead | CommandTrait::kVariadic;

constexpr Command kCommands[] = {
    {"hexpire", -6, kWrite, kOneKey, 0, Bind<HandleExpire, kRelativeSeconds>},
    {"hpexpire", -6, kWrite, kOneKey, 0, Bind<HandleExpire, kRelativeMillis>},
    {"hexpireat", -6, kWrite, kOneKey, 0, Bind<HandleExpire, kAbsoluteSeconds>},
    {"hpexpireat", -6, kWrite, kOneKey, 0, Bind<HandleExpire, kAbsoluteMillis>},
    {"hpersist", -5, kWrite, kOneKey, 0, HandlePersist},
    {"httl", -5, kRead, kOneKey, 0, Bind<HandleTtl, kRelativeSeconds>},
    {"hpttl", -5, kRead, kOneKey, 0, Bind<HandleTtl, kRelativeMillis>},
    {"hexpiretime", -5, kRead, kOneKey, 0, Bind<HandleTtl, kAbsoluteSeconds>},
    {"hpexpiretime", -5, kRead, kOneKey, 0, Bind<HandleTtl, kAbsoluteMillis>},
    {"hgetex", -5, kWrite, kOneKey, 0, HandleGetWithExpiry},
    {"hsetex", -6, kWrite | CommandFlag::kDenyOom, kOneKey, 0, HandleSetWithExpiry},
};

constexpr Command kFieldRemovalCommand{"field-removal", 2, kWrite | CommandTrait::kWritesMembers,
                                       kOneKey,         0, HandleFieldRemoval};

}  // namespace

const Command& GetFieldRemovalCommand() { return kFieldRemovalCommand; }

std::span<const Command> GetFieldExpiryCommands() { return kCommands; }

}  // namespace pinkv
