// The CLIENT subcommands. They see the connections of one port.
#include <algorithm>
#include <functional>

#include "client/client_session.h"
#include "commands/arguments.h"

namespace pinkv {
namespace {

constexpr size_t kMaxAttributeBytes = kKiB;

Status CheckAttribute(std::string_view subject, std::string_view value) {
  if (value.size() > kMaxAttributeBytes) {
    return MakeUserError(fmt::format("ERR {} cannot exceed {} bytes", subject, kMaxAttributeBytes));
  }
  if (std::ranges::all_of(value, absl::ascii_isgraph)) return {};
  return MakeUserError(
      fmt::format("ERR {} cannot contain spaces, newlines or special characters.", subject));
}

std::string DescribeClient(const ClientSession& session) {
  const ClientContext& context = session.port.context;
  const MonotonicTime now = context.runtime.Now();
  std::string flags;
  if (session.multi) flags += 'x';
  if (session.allows_replica_reads) flags += 'r';
  const size_t multi_bytes = session.multi ? session.multi->size_bytes : 0;
  const size_t output_bytes = session.replies.held_bytes() + session.socket.queued_output_bytes();
  // Client libraries require the fields that have no meaning here; those are constant.
  return fmt::format(
      "id={} addr={} laddr={} fd=-1 name={} age={} idle={} flags={} db=0 sub=0 psub=0 ssub=0 "
      "multi={} watch={} qbuf=0 qbuf-free=0 argv-mem=0 multi-mem={} obl=0 oll={} omem={} "
      "tot-mem={} events=r cmd={} user={} redir=-1 resp={} lib-name={} lib-ver={}\n",
      session.id, session.socket.GetPeerEndpoint().ToString(), context.endpoint.ToString(),
      session.name, (now - session.connect_time) / 1s, (now - session.last_input_time) / 1s,
      flags.empty() ? "N" : flags, session.multi ? std::ssize(session.multi->requests) : -1,
      session.watched_key_count, multi_bytes, session.replies.reply_count(), output_bytes,
      multi_bytes + output_bytes, session.last_command ? session.last_command->name : "NULL",
      session.access.GetUserName(), std::to_underlying(session.protocol), session.library_name,
      session.library_version);
}

// The filters of CLIENT LIST and CLIENT KILL. A connection must match all that are set.
struct ClientFilter {
  std::vector<uint64_t> sorted_ids;
  std::optional<std::string_view> address;
  std::optional<std::string_view> name;
  std::optional<std::string_view> user_name;
  uint64_t minimum_age_seconds = 0;
  bool skips_caller = false;
  bool excludes_all = false;

  bool Matches(const ClientSession& session, const ClientSession& caller) const {
    const Duration age = session.port.context.runtime.Now() - session.connect_time;
    return !excludes_all && !(skips_caller && &session == &caller) &&
           (sorted_ids.empty() || std::ranges::binary_search(sorted_ids, session.id)) &&
           (!address || *address == session.socket.GetPeerEndpoint().ToString()) &&
           (!name || *name == session.name) &&
           (!user_name || *user_name == session.access.GetUserName()) &&
           std::cmp_greater_equal(age / 1s, minimum_age_seconds);
  }
};

Status ApplyFilterOption(const ClientContext& context, std::string_view option,
                         std::string_view value, ClientFilter& filter) {
  constexpr std::string_view kTypes[] = {"normal", "master",  "primary",
                                         "slave",  "replica", "pubsub"};
  if (IsKeyword(option, "id")) {
    ASSIGN_OR_RETURN(const uint64_t id,
                     ParseCountArgument(value, 1, "ERR client-id should be greater than 0"));
    filter.sorted_ids.push_back(id);
  } else if (IsKeyword(option, "addr")) {
    filter.address = value;
  } else if (IsKeyword(option, "laddr")) {
    filter.excludes_all |= value != context.endpoint.ToString();
  } else if (IsKeyword(option, "name")) {
    filter.name = value;
  } else if (IsKeyword(option, "maxage")) {
    ASSIGN_OR_RETURN(filter.minimum_age_seconds, ParseCountArgument(value, 1));
  } else if (IsKeyword(option, "type")) {
    if (std::ranges::none_of(kTypes, std::bind_front(IsKeyword, value))) {
      return MakeUserError(fmt::format("ERR Unknown client type '{}'", value));
    }
    filter.excludes_all |= !IsKeyword(value, "normal");
  } else if (IsKeyword(option, "user")) {
    if (!IsUserName(value)) return MakeUserError(fmt::format("ERR No such user '{}'", value));
    filter.user_name = value;
  } else if (IsKeyword(option, "skipme") && (IsKeyword(value, "yes") || IsKeyword(value, "no"))) {
    filter.skips_caller = IsKeyword(value, "yes");
  } else {
    return MakeUserError(kSyntaxError);
  }
  return {};
}

Result<ClientFilter> ParseClientFilter(const ServerRequest& request, bool skips_caller) {
  ClientFilter filter{.skips_caller = skips_caller};
  std::string_view option;
  for (Arguments rest = request.arguments.subspan(2); !rest.empty(); rest = rest.subspan(1)) {
    const bool is_another_id =
        IsKeyword(option, "id") && !rest[0].empty() && absl::ascii_isdigit(rest[0][0]);
    if (!is_another_id) {
      if (rest.size() < 2) return MakeUserError(kSyntaxError);
      option = rest[0];
      rest = rest.subspan(1);
    }
    RETURN_IF_ERROR(ApplyFilterOption(request.context, option, rest[0], filter));
  }
  std::ranges::sort(filter.sorted_ids);
  return filter;
}

size_t CloseMatchingClients(ClientSession& caller, const ClientFilter& filter) {
  size_t count = 0;
  for (const auto& [id, session] : caller.port.sessions) {
    if (session->replies.is_closed() || !filter.Matches(*session, caller)) continue;
    session->replies.Close();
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
  CO_ASSIGN_OR_RETURN(const auto filter, ParseClientFilter(request, /*skips_caller=*/false));
  std::string text;
  for (const auto& [id, session] : request.session.port.sessions) {
    if (filter.Matches(*session, request.session)) text += DescribeClient(*session);
  }
  request.reply.WriteVerbatimString(text);
  co_return {};
}

Task<Status> HandleKill(ServerRequest& request) {
  if (request.arguments.size() > 3) {
    CO_ASSIGN_OR_RETURN(const auto filter, ParseClientFilter(request, /*skips_caller=*/true));
    request.reply.WriteInteger(CloseMatchingClients(request.session, filter));
  } else if (CloseMatchingClients(request.session, {.address = request.arguments[2]}) > 0) {
    request.reply.WriteOk();
  } else {
    co_return MakeUserError("ERR No such client");
  }
  co_return {};
}

// Neither clients nor keys are ever evicted, so NO-EVICT and NO-TOUCH have nothing to change.
Task<Status> HandleEvictionMode(ServerRequest& request) {
  if (!IsKeyword(request.arguments[2], "on") && !IsKeyword(request.arguments[2], "off")) {
    co_return MakeUserError(kSyntaxError);
  }
  request.reply.WriteOk();
  co_return {};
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
    {"client|no-evict", 3, kAdminFlags, kCategory, HandleEvictionMode},
    {"client|no-touch", 3, kFlags, kCategory, HandleEvictionMode},
    // No capability applies to a cluster, and unknown ones are ignored by definition.
    {"client|capa", -3, kFlags, kCategory, HandleNoOperation},
};

}  // namespace

Status SetClientName(ClientSession& session, std::string_view name) {
  RETURN_IF_ERROR(CheckAttribute("Client names", name));
  session.name = name;
  return {};
}

std::span<const ServerCommand> GetClientCommands() { return kCommands; }

}  // namespace pinkv
