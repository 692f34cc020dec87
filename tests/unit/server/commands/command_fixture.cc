#include "unit/server/commands/command_fixture.h"

#include <absl/strings/str_split.h>

#include "server/commands/errors.h"
#include "server/commands/inline_collection.h"
#include "server/resp/reply_parser.h"
#include "server/resp/request_parser.h"

namespace pinkv {
namespace {

constexpr SlotId kSlot{7};

std::string RenderReply(ReplyView reply) {
  std::vector<std::string> elements;
  for (const ReplyView element : reply) elements.push_back(RenderReply(element));
  const std::string text(reply.text());
  switch (reply.type()) {
    case ReplyType::kSimpleString:
      return "+" + text;
    case ReplyType::kError:
      return "-" + text;
    case ReplyType::kInteger:
      return ":" + text;
    case ReplyType::kDouble:
      return "," + text;
    case ReplyType::kNull:
      return "nil";
    case ReplyType::kArray:
      return fmt::format("[{}]", fmt::join(elements, " "));
    case ReplyType::kSet:
      return fmt::format("~[{}]", fmt::join(elements, " "));
    case ReplyType::kMap:
      return fmt::format("%[{}]", fmt::join(elements, " "));
    default:
      return text.empty() ? R"("")" : text;
  }
}

struct ResolvedRequest {
  std::vector<std::string_view> arguments;
  const Command* command = nullptr;
  std::vector<std::string_view> key_names;
};

Result<ResolvedRequest> ResolveRequest(const CommandTable& table, const Request& request) {
  ResolvedRequest resolved{.arguments = {request.begin(), request.end()}};
  ASSIGN_OR_RETURN(resolved.command, table.Resolve(resolved.arguments));
  RETURN_IF_ERROR(AppendKeyNames(*resolved.command, resolved.arguments, resolved.key_names));
  return resolved;
}

}  // namespace

Request ParseRequest(std::string_view line) {
  RequestParser parser;
  std::vector<std::string_view> arguments;
  PINKV_CHECK(parser.Parse(std::string(line) + "\n", arguments));
  return {arguments.begin(), arguments.end()};
}

std::string RenderEncodedReply(std::string_view encoded) {
  ReplyParser parser;
  const ReplyView reply = parser.Parse(encoded).value().value();
  EXPECT_EQ(parser.encoded_size(), encoded.size());
  return RenderReply(reply);
}

Task<Result<std::string>> CommandTest::RunTransaction(std::vector<Request> requests) {
  if (uses_format_level_5) fixture.EnableFormatLevel5();
  std::vector<ResolvedRequest> resolved_requests;
  std::vector<Key> keys;
  TransactionMode mode = TransactionMode::kReadOnly;
  for (const Request& request : requests) {
    CO_ASSIGN_OR_RETURN(ResolvedRequest resolved, ResolveRequest(table, request));
    for (const std::string_view name : resolved.key_names) {
      keys.push_back(PrepareKey(fixture.store(), kSlot, name));
    }
    if (resolved.command->flags & CommandFlag::kWrite) mode = TransactionMode::kReadWrite;
    resolved_requests.push_back(std::move(resolved));
  }
  std::string output;
  MemoryReservation reservation(client_memory);
  ReplyWriter reply(output, protocol, &reservation);
  reply.WriteArrayHeader(requests.size());
  Transaction transaction(fixture.store(), kSlot, keys, mode);
  // As in the executor, so that every test of a write also checks its time trait.
  if (requests.size() == 1 && mode == TransactionMode::kReadWrite &&
      !NeedsClockCheck(*resolved_requests[0].command, resolved_requests[0].arguments,
                       keys.size())) {
    transaction.ForbidReadingTime();
  }
  CO_RETURN_IF_ERROR(co_await transaction.Begin());
  std::span<const Key> remaining_keys = keys;
  for (const auto& [arguments, command, key_names] : resolved_requests) {
    CommandContext context{transaction, arguments, remaining_keys.first(key_names.size()), reply};
    CO_RETURN_IF_ERROR(co_await ExecuteCommand(*command, context));
    remaining_keys = remaining_keys.subspan(key_names.size());
  }
  CO_ASSIGN_OR_RETURN(const TransactionOutcome outcome, transaction.Commit());
  CO_RETURN_IF_ERROR(co_await fixture.WaitUntilApplied(outcome.required_address));
  co_return RenderEncodedReply(output);
}

Result<std::string> CommandTest::ExecuteAll(std::vector<Request> requests) {
  return fixture.Run(RunTransaction(std::move(requests)));
}

std::string CommandTest::ExecuteRequest(Request request) {
  const Result<std::string> replies = ExecuteAll({std::move(request)});
  return replies ? replies->substr(1, replies->size() - 2)
                 : "-" + ConvertToReply(replies.error()).error().message;
}

std::vector<std::string> CommandTest::ExecuteAndFlatten(std::string_view line) {
  return absl::StrSplit(Execute(line), absl::ByAnyChar("[] "), absl::SkipEmpty());
}

void CommandTest::CheckScript(std::string_view script) {
  const std::vector<std::string> lines =
      absl::StrSplit(std::string(script), '\n', absl::SkipWhitespace());
  for (const std::string& line : lines) {
    const std::pair<std::string, std::string> sides = absl::StrSplit(line, " => ");
    const Request request = ParseRequest(sides.first);
    EXPECT_EQ(ExecuteRequest(request), sides.second) << sides.first;
    FinishScriptLine(request);
  }
}

void CommandTest::AddMembers(ValueType type, const std::string& key, size_t begin, size_t end) {
  Request request = {type == ValueType::kHash ? "hset" : MakeCommandName(type, "add"), key};
  for (size_t index = begin; index < end; ++index) {
    if (type == ValueType::kSortedSet) request.push_back(std::to_string(index));
    request.push_back(fmt::format("m{}", index));
    if (type == ValueType::kHash) request.push_back(std::to_string(index));
  }
  EXPECT_EQ(ExecuteRequest(std::move(request)), fmt::format(":{}", end - begin));
}

void CommandTest::RemoveMembers(ValueType type, const std::string& key, size_t begin, size_t end) {
  Request request = {type == ValueType::kHash ? "hdel" : MakeCommandName(type, "rem"), key};
  for (size_t index = begin; index < end; ++index) request.push_back(fmt::format("m{}", index));
  EXPECT_EQ(ExecuteRequest(std::move(request)), fmt::format(":{}", end - begin));
}

void ScriptTest::FinishScriptLine(const Request& request) {
  const auto resolved = ResolveRequest(table, request).value_or(ResolvedRequest{});
  for (const std::string& key : Request(resolved.key_names.begin(), resolved.key_names.end())) {
    const std::string type_name = ExecuteRequest({"type", key}).substr(1);
    if (GetParam().is_indexed && type_name == "list") {
      ExecuteAll({{"rpush", key, std::string(kMaxInlineBytes, 'x')}, {"rpop", key}}).value();
      ASSERT_EQ(ExecuteRequest({"object", "encoding", key}), "quicklist");
    }
    for (const ValueType type : kCollectionTypes) {
      if (!GetParam().is_indexed || type_name != GetTypeName(type)) continue;
      AddMembers(type, key, 0, kMaxInlineMembers);
      RemoveMembers(type, key, 0, kMaxInlineMembers);
      ASSERT_NE(ExecuteRequest({"object", "encoding", key}), "listpack");
    }
  }
  if (GetParam().is_on_disk) {
    fixture.TakeCheckpoint();
    fixture.Restart();
  }
}

INSTANTIATE_TEST_SUITE_P(, ScriptTest,
                         testing::Values(StorageLayout{false, false}, StorageLayout{false, true},
                                         StorageLayout{true, false}, StorageLayout{true, true}),
                         [](const testing::TestParamInfo<StorageLayout>& test) {
                           return std::string(test.param.is_indexed ? "Indexed" : "Inline") +
                                  (test.param.is_on_disk ? "OnDisk" : "InMemory");
                         });

}  // namespace pinkv
