// XGROUP.
#include <optional>
#include <utility>

#include "server/commands/consumer_group.h"
#include "server/commands/families.h"
#include "server/commands/handler_support.h"

namespace pinkv {
namespace {

constexpr size_t kMaxCreateArgumentCount = 8;

struct GroupOptions {
  bool creates_stream = false;
  std::optional<uint64_t> read_count;
};

Result<GroupOptions> ParseGroupOptions(Arguments arguments, bool is_creation) {
  GroupOptions options;
  for (size_t index = 5; index < arguments.size(); ++index) {
    if (is_creation && IsKeyword(arguments[index], "mkstream")) {
      options.creates_stream = true;
    } else if (IsKeyword(arguments[index], "entriesread") && index + 1 < arguments.size()) {
      ASSIGN_OR_RETURN(const int64_t count, ParseIntegerArgument(arguments[++index]));
      if (count < -1) return MakeUserError("ERR value for ENTRIESREAD must be positive or -1");
      options.read_count = count >= 0 ? std::optional<uint64_t>(count) : std::nullopt;
    } else {
      return MakeSubcommandSyntaxError("XGROUP", arguments[1]);
    }
  }
  return options;
}

Task<Status> OpenStream(Stream& stream, bool may_be_absent = false) {
  CO_RETURN_IF_ERROR(co_await stream.OpenWithMetadata());
  if (stream.exists() || may_be_absent) co_return {};
  co_return MakeUserError(
      "ERR The XGROUP subcommand requires the key to exist. Note that for CREATE you may want to "
      "use the MKSTREAM option to create an empty stream automatically.");
}

Task<Result<ConsumerGroup>> OpenGroup(Stream& stream, Arguments arguments) {
  CO_RETURN_IF_ERROR(co_await OpenStream(stream));
  CO_ASSIGN_OR_RETURN(auto group, co_await ConsumerGroup::Find(stream, arguments[3]));
  if (!group) co_return MakeNoSuchGroupError(arguments[2], arguments[3]);
  co_return *std::move(group);
}

Task<Status> HandleCreate(CommandContext& context) {
  const Arguments arguments = context.arguments;
  CO_ASSIGN_OR_RETURN(const auto options, ParseGroupOptions(arguments, /*is_creation=*/true));
  Stream stream(context.transaction, context.keys[0]);
  CO_RETURN_IF_ERROR(co_await OpenStream(stream, options.creates_stream));
  if (arguments.size() > kMaxCreateArgumentCount) {
    co_return MakeSubcommandSyntaxError("XGROUP", arguments[1]);
  }
  CO_ASSIGN_OR_RETURN(const StreamId last_id, arguments[4] == "$" ? stream.metadata().last_id
                                                                  : ParseStreamId(arguments[4]));
  CO_RETURN_IF_ERROR(CheckStreamNameSize(arguments[3]));
  CO_ASSIGN_OR_RETURN(const auto existing, co_await ConsumerGroup::Find(stream, arguments[3]));
  if (existing) co_return MakeUserError("BUSYGROUP Consumer Group name already exists");
  if (!stream.exists()) stream.Create();
  ConsumerGroup group = ConsumerGroup::Create(stream, arguments[3]);
  group.EditState().last_id = last_id;
  group.EditState().read_count = options.read_count;
  group.Save();
  stream.Save();
  context.reply.WriteOk();
  co_return {};
}

Task<Status> HandleSetId(CommandContext& context) {
  const DrainingScope draining(context.transaction);
  const Arguments arguments = context.arguments;
  CO_ASSIGN_OR_RETURN(const auto options, ParseGroupOptions(arguments, /*is_creation=*/false));
  Stream stream(context.transaction, context.keys[0]);
  CO_ASSIGN_OR_RETURN(ConsumerGroup group, co_await OpenGroup(stream, arguments));
  if (arguments.size() != 5 && arguments.size() != 7) {
    co_return MakeSubcommandSyntaxError("XGROUP", arguments[1]);
  }
  GroupState& state = group.EditState();
  CO_ASSIGN_OR_RETURN(state.last_id, arguments[4] == "$" ? stream.metadata().last_id
                                                         : ParseStreamBound(arguments[4]));
  state.read_count = options.read_count;
  group.Save();
  context.reply.WriteOk();
  co_return {};
}

Task<Status> HandleDestroy(CommandContext& context) {
  Stream stream(context.transaction, context.keys[0]);
  CO_RETURN_IF_ERROR(co_await OpenStream(stream));
  CO_ASSIGN_OR_RETURN(auto group, co_await ConsumerGroup::Find(stream, context.arguments[3]));
  context.reply.WriteInteger(group.has_value());
  if (!group) co_return {};
  co_return co_await group->Destroy(context);
}

Task<Status> HandleCreateConsumer(CommandContext& context) {
  Stream stream(context.transaction, context.keys[0]);
  CO_ASSIGN_OR_RETURN(ConsumerGroup group, co_await OpenGroup(stream, context.arguments));
  CO_ASSIGN_OR_RETURN(Consumer consumer, co_await group.FindOrCreateConsumer(context.arguments[4]));
  context.reply.WriteInteger(!consumer.is_stored);
  if (consumer.is_stored) co_return {};
  consumer.state.seen_time = context.transaction.now();
  group.SaveConsumer(consumer);
  stream.Save();
  co_return {};
}

Task<Status> HandleDeleteConsumer(CommandContext& context) {
  Stream stream(context.transaction, context.keys[0]);
  CO_ASSIGN_OR_RETURN(ConsumerGroup group, co_await OpenGroup(stream, context.arguments));
  CO_ASSIGN_OR_RETURN(const Consumer consumer, co_await group.FindConsumer(context.arguments[4]));
  uint64_t pending_count = 0;
  if (consumer.is_stored) {
    CO_ASSIGN_OR_RETURN(pending_count, co_await group.RemoveConsumer(context, consumer));
  }
  context.reply.WriteInteger(pending_count);
  co_return {};
}

constexpr Command kCommands[] = {
    {"xgroup|create", -5, kSlowInsert, kSubcommandKey, 0, HandleCreate},
    {"xgroup|setid", -5, kSlowWrite, kSubcommandKey, 0, HandleSetId},
    {"xgroup|destroy", 4, kSlowWrite, kSubcommandKey, 0, HandleDestroy},
    {"xgroup|createconsumer", 5, kSlowInsert | CommandTrait::kUsesTime, kSubcommandKey, 0,
     HandleCreateConsumer},
    {"xgroup|delconsumer", 5, kSlowWrite, kSubcommandKey, 0, HandleDeleteConsumer},
};

}  // namespace

std::span<const Command> GetStreamGroupCommands() { return kCommands; }

}  // namespace pinkv
