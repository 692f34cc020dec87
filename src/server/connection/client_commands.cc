// The CLIENT subcommands. They see the connections of one port.
#include <algorithm>

#include "server/commands/arguments.h"
#include "server/connection/client_filter.h"
#include "server/connection/pubsub_commands.h"

namespace pinkv {
namespace {

constexpr size_t kMaxAttributeBytes = kKiB;

Status CheckAttribute(std::string_view subject, std::string_view value) {
  if (value.size() > kMaxAttributeBytes) {
    return MakeError(ErrorCode::kLimitExceeded, "ERR {} cannot exceed {} bytes", subject,
                     kMaxAttributeBytes);
  }
  if (std::ranges::all_of(value, absl::ascii_isgraph)) return {};
  return MakeUserError(
      fmt::format("ERR {} cannot contain spaces, newlines or special characters.", subject));
}

std::string DescribeClient(const ClientSession& session) {
  const ClientContext& context = session.port.context;
  const MonotonicTime now = context.runtime.Now();
  // As in Valkey, the first modification ends the watch of every key.
  const size_t watched_key_count =
      session.watch && !session.watch->is_written() ? session.watch->key_count() : 0;
  const size_t multi_bytes = session.multi ? session.multi->size_bytes : 0;
  const size_t output_bytes = session.replies.held_bytes() + session.socket.queued_output_bytes();
  // Client libraries require the fields that have no meaning here; those are constant.
  return fmt::format(
      "id={} addr={} laddr={} fd=-1 name={} age={} idle={} flags={} capa={} db=0 sub={} psub={} "
      "ssub={} multi={} watch={} qbuf=0 qbuf-free=0 argv-mem=0 multi-mem={} obl=0 oll={} omem={} "
      "tot-mem={} events=r cmd={} user={} redir={} resp={} lib-name={} lib-ver={}\n",
      session.id, session.socket.GetPeerEndpoint().ToString(), context.endpoint.ToString(),
      session.name, (now - session.connect_time) / 1s, (now - session.last_input_time) / 1s,
      FormatClientFlags(session), FormatClientCapabilities(session),
      CountSubscriptions(session, TopicKind::kChannel),
      CountSubscriptions(session, TopicKind::kPattern),
      CountSubscriptions(session, TopicKind::kShardChannel),
      session.multi ? std::ssize(session.multi->requests) : -1, watched_key_count, multi_bytes,
      session.replies.reply_count(), output_bytes, multi_bytes + output_bytes,
      session.last_command ? session.last_command->name : "NULL", session.access.GetUserName(),
      session.GetTrackingRedirect(), std::to_underlying(session.protocol), session.library_name,
      session.library_version);
}

size_t CloseMatchingClients(ClientSession& caller, const ClientFilter& filter) {
  size_t count = 0;
  for (const auto& [id, session] : caller.port.sessions) {
    if (session->replies.is_closed() || !filter.Matches(*session, caller)) continue;
    ApplyOnCommit(caller, [&sessions = caller.port.sessions, id] {
      if (sessions.contains(id)) sessions.at(id)->replies.Close();
    });
    ++count;
  }
  return count;
}

Task<Status> HandleId(ServerRequest& request) {
  request.reply.WriteInteger(request.session.id);
  co_return {};
}

Task<Status> HandleSetName(ServerRequest& request) {
  CO_RETURN_IF_ERROR(SetClientName(request.session, request.arguments[2]));
  request.reply.WriteOk();
  co_return {};
}

Task<Status> HandleGetName(ServerRequest& request) {
  const std::string& name = request.session.name;
  name.empty() ? request.reply.WriteNull() : request.reply.WriteBulkString(name);
  co_return {};
}

Task<Status> HandleSetInfo(ServerRequest& request) {
  const std::string_view attribute = request.arguments[2];
  const bool is_name = IsKeyword(attribute, "lib-name");
  if (!is_name && !IsKeyword(attribute, "lib-ver")) {
    co_return MakeUserError(fmt::format("ERR Unrecognized option '{}'", attribute));
  }
  CO_RETURN_IF_ERROR(CheckAttribute(attribute, request.arguments[3]));
  (is_name ? request.session.library_name : request.session.library_version) = request.arguments[3];
  request.reply.WriteOk();
  co_return {};
}

Task<Status> HandleInfo(ServerRequest& request) {
  request.reply.WriteVerbatimString(DescribeClient(request.session));
  co_return {};
}

Task<Status> HandleList(ServerRequest& request) {
  CO_ASSIGN_OR_RETURN(const auto filter,
                      ClientFilter::Parse(request.arguments.subspan(2), /*skips_caller=*/false));
  ReplyWriter& reply = request.reply;
  const size_t offset = reply.size();
  const auto& sessions = request.session.port.sessions;
  // Connections may open and close at each yield.
  const uint64_t last_id = sessions.rbegin()->first;
  for (auto entry = sessions.begin(); entry != sessions.end() && entry->first <= last_id;) {
    const auto [id, session] = *entry;
    if (filter.Matches(*session, request.session)) reply.WriteEncoded(DescribeClient(*session));
    CO_RETURN_IF_ERROR(co_await PaceLoop(request));
    entry = sessions.upper_bound(id);
  }
  const size_t text_end = reply.size();
  reply.WriteVerbatimHeader(text_end - offset);
  co_await reply.MoveHeader(request.context.runtime, text_end, offset);
  reply.WriteStringEnd();
  co_return {};
}

Task<Status> HandleKill(ServerRequest& request) {
  // The old form is one address.
  const bool has_filters = request.arguments.size() > 3;
  const std::string_view address_filter[] = {"addr", request.arguments[2]};
  CO_ASSIGN_OR_RETURN(
      const auto filter,
      ClientFilter::Parse(has_filters ? request.arguments.subspan(2) : address_filter,
                          /*skips_caller=*/has_filters));
  const size_t count = CloseMatchingClients(request.session, filter);
  if (!has_filters && count == 0) co_return MakeUserError("ERR No such client");
  has_filters ? request.reply.WriteInteger(count) : request.reply.WriteOk();
  co_return {};
}

Task<Status> HandleUnblock(ServerRequest& request) {
  using enum BlockedClient::UnblockMode;
  const Arguments arguments = request.arguments;
  const std::string_view reason = arguments.size() == 4 ? arguments[3] : "timeout";
  const auto mode = IsKeyword(reason, "error") ? kError : kTimeout;
  if (mode == kTimeout && !IsKeyword(reason, "timeout")) {
    co_return MakeUserError("ERR CLIENT UNBLOCK reason should be TIMEOUT or ERROR");
  }
  CO_ASSIGN_OR_RETURN(const int64_t id, ParseIntegerArgument(arguments[2]));
  const auto find_blocked_client = [&sessions = request.session.port.sessions, id] {
    const auto entry = sessions.find(id);
    return entry != sessions.end() ? entry->second->blocked : nullptr;
  };
  const BlockedClient* target = find_blocked_client();
  const bool is_blocked = target != nullptr && target->unblock_mode() == kNone;
  request.reply.WriteInteger(is_blocked);
  if (!is_blocked) co_return {};
  ApplyOnCommit(request.session, [find_blocked_client, mode] {
    if (BlockedClient* client = find_blocked_client()) client->Unblock(mode);
  });
  co_return {};
}

// Neither clients nor keys are ever evicted, so NO-EVICT and NO-TOUCH change only a flag.
template <bool ClientSession::* kFlag>
Task<Status> HandleEvictionMode(ServerRequest& request) {
  const bool is_on = IsKeyword(request.arguments[2], "on");
  if (!is_on && !IsKeyword(request.arguments[2], "off")) co_return MakeUserError(kSyntaxError);
  request.session.*kFlag = is_on;
  request.reply.WriteOk();
  co_return {};
}

// No capability has an effect in a cluster, and unknown ones are ignored by definition.
Task<Status> HandleCapabilities(ServerRequest& request) {
  for (const std::string_view name : request.arguments.subspan(2)) {
    request.session.accepts_redirects |= IsKeyword(name, "redirect");
  }
  return HandleNoOperation(request);
}

constexpr uint32_t kFlags = kAnyRoleFlags | CommandFlag::kNoScript;
constexpr uint32_t kAdminFlags = kFlags | CommandFlag::kAdmin;
constexpr uint32_t kCategory = AclCategory::kConnection;

constexpr ServerCommand kCommands[] = {
    {"client|id", 2, kFlags, kCategory, HandleId},
    {"client|setname", 3, kFlags, kCategory, HandleSetName},
    {"client|getname", 2, kFlags, kCategory, HandleGetName},
    {"client|setinfo", 4, kFlags, kCategory, HandleSetInfo},
    {"client|info", 2, kFlags, kCategory, HandleInfo},
    {"client|list", -2, kAdminFlags, kCategory, HandleList},
    {"client|kill", -3, kAdminFlags, kCategory, HandleKill},
    {"client|unblock", -3, kAdminFlags, kCategory, HandleUnblock},
    {"client|no-evict", 3, kAdminFlags, kCategory,
     HandleEvictionMode<&ClientSession::is_exempt_from_eviction>},
    {"client|no-touch", 3, kFlags, kCategory, HandleEvictionMode<&ClientSession::skips_touch>},
    {"client|capa", -3, kFlags, kCategory, HandleCapabilities},
};

}  // namespace

Status SetClientName(ClientSession& session, std::string_view name) {
  RETURN_IF_ERROR(CheckAttribute("Client names", name));
  session.name = name;
  return {};
}

std::span<const ServerCommand> GetClientCommands() { return kCommands; }

}  // namespace pinkv
