// The CLIENT subcommands for client-side caching.
#include "server/commands/arguments.h"
#include "server/connection/client_session.h"

namespace pinkv {
namespace {

using Selection = TrackingOptions::Selection;

// Each write is compared with every prefix.
constexpr size_t kMaxPrefixCount = 256;
constexpr size_t kMaxPrefixBytes = 256;

struct ParsedOptions {
  TrackingOptions options;
  std::vector<std::string_view> prefixes;
  bool has_opt_in = false;
  bool has_opt_out = false;
};

TrackingTable& GetTable(const ServerRequest& request) {
  return request.session.port.observer.tracking();
}

TrackingClient* FindClient(const ServerRequest& request) {
  return GetTable(request).FindClient(request.session.id);
}

Result<ParsedOptions> ParseOptions(const ClientPort& port, Arguments arguments) {
  ParsedOptions parsed;
  for (size_t index = 0; index < arguments.size(); ++index) {
    const std::string_view option = arguments[index];
    const bool has_value = index + 1 < arguments.size();
    if (IsKeyword(option, "redirect") && has_value) {
      if (parsed.options.redirect_id != 0) {
        return MakeUserError("ERR A client can only redirect to a single other client");
      }
      ASSIGN_OR_RETURN(parsed.options.redirect_id, ParseIntegerArgument(arguments[++index]));
      if (!port.sessions.contains(parsed.options.redirect_id)) {
        return MakeUserError("ERR The client ID you want redirect to does not exist");
      }
    } else if (IsKeyword(option, "prefix") && has_value) {
      parsed.prefixes.push_back(arguments[++index]);
    } else if (IsKeyword(option, "bcast")) {
      parsed.options.is_broadcast = true;
    } else if (IsKeyword(option, "optin")) {
      parsed.has_opt_in = true;
      parsed.options.selection = Selection::kOptIn;
    } else if (IsKeyword(option, "optout")) {
      parsed.has_opt_out = true;
      parsed.options.selection = Selection::kOptOut;
    } else if (IsKeyword(option, "noloop")) {
      parsed.options.skips_own_writes = true;
    } else {
      return MakeUserError(kSyntaxError);
    }
  }
  return parsed;
}

Status CheckModes(const ParsedOptions& parsed, const TrackingOptions* previous) {
  const TrackingOptions& options = parsed.options;
  if (!options.is_broadcast && !parsed.prefixes.empty()) {
    return MakeUserError("ERR PREFIX option requires BCAST mode to be enabled");
  }
  if (previous != nullptr && previous->is_broadcast != options.is_broadcast) {
    return MakeUserError(
        "ERR You can't switch BCAST mode on/off before disabling tracking for this client, and "
        "then re-enabling it with a different mode.");
  }
  if (options.selection == Selection::kAllReads) return {};
  if (options.is_broadcast) {
    return MakeUserError("ERR OPTIN and OPTOUT are not compatible with BCAST");
  }
  if (parsed.has_opt_in && parsed.has_opt_out) {
    return MakeUserError("ERR You can't specify both OPTIN mode and OPTOUT mode");
  }
  if (previous != nullptr && previous->selection != Selection::kAllReads &&
      previous->selection != options.selection) {
    return MakeUserError(
        "ERR You can't switch OPTIN/OPTOUT mode before disabling tracking for this client, and "
        "then re-enabling it with a different mode.");
  }
  return {};
}

// `options` has the client's existing prefixes.
Status AddPrefixes(std::span<const std::string_view> prefixes, TrackingOptions& options) {
  if (options.prefixes.size() + prefixes.size() > kMaxPrefixCount) {
    return MakeUserError(fmt::format("ERR a client can track {} prefixes", kMaxPrefixCount));
  }
  for (size_t index = 0; index < prefixes.size(); ++index) {
    const std::string_view prefix = prefixes[index];
    if (prefix.size() > kMaxPrefixBytes) {
      return MakeUserError(fmt::format("ERR a prefix cannot exceed {} bytes", kMaxPrefixBytes));
    }
    const auto check_overlap = [&](const auto& others, std::string_view subject) -> Status {
      for (const std::string_view other : others) {
        if (!other.starts_with(prefix) && !prefix.starts_with(other)) continue;
        return MakeUserError(fmt::format(
            "ERR Prefix '{}' overlaps with {} prefix '{}'. Prefixes for a single client must not "
            "overlap.",
            prefix, subject, other));
      }
      return {};
    };
    RETURN_IF_ERROR(check_overlap(options.prefixes, "an existing"));
    RETURN_IF_ERROR(check_overlap(prefixes.subspan(index + 1), "another provided"));
  }
  options.prefixes.insert(prefixes.begin(), prefixes.end());
  if (prefixes.empty()) options.prefixes.emplace();
  return {};
}

Task<Status> HandleTracking(ServerRequest& request) {
  ClientSession& session = request.session;
  CO_ASSIGN_OR_RETURN(auto parsed, ParseOptions(session.port, request.arguments.subspan(3)));
  if (IsKeyword(request.arguments[2], "off")) {
    session.port.observer.DisableTracking(session.id);
  } else if (IsKeyword(request.arguments[2], "on")) {
    const TrackingClient* client = FindClient(request);
    CO_RETURN_IF_ERROR(CheckModes(parsed, client != nullptr ? &client->options : nullptr));
    if (client != nullptr) parsed.options.prefixes = client->options.prefixes;
    if (parsed.options.is_broadcast)
      CO_RETURN_IF_ERROR(AddPrefixes(parsed.prefixes, parsed.options));
    session.port.observer.EnableTracking(session.id, std::move(parsed.options));
  } else {
    co_return MakeUserError(kSyntaxError);
  }
  request.reply.WriteOk();
  co_return {};
}

Task<Status> HandleCaching(ServerRequest& request) {
  TrackingClient* client = FindClient(request);
  if (client == nullptr) {
    co_return MakeUserError(
        "ERR CLIENT CACHING can be called only when the client is in tracking mode with OPTIN or "
        "OPTOUT mode enabled");
  }
  const bool is_yes = IsKeyword(request.arguments[2], "yes");
  if (!is_yes && !IsKeyword(request.arguments[2], "no")) co_return MakeUserError(kSyntaxError);
  if (client->options.selection != (is_yes ? Selection::kOptIn : Selection::kOptOut)) {
    co_return MakeUserError(
        fmt::format("ERR CLIENT CACHING {} is only valid when tracking is enabled in {} mode.",
                    is_yes ? "YES" : "NO", is_yes ? "OPTIN" : "OPTOUT"));
  }
  client->caching_request_number = IsWithinExec(request)
                                       ? client->multi_request_number
                                       : *request.session.replies.GetRunningRequestNumber() + 1;
  request.reply.WriteOk();
  co_return {};
}

Task<Status> HandleGetRedirect(ServerRequest& request) {
  request.reply.WriteInteger(request.session.GetTrackingRedirect());
  co_return {};
}

Task<Status> HandleTrackingInfo(ServerRequest& request) {
  const TrackingClient* found = FindClient(request);
  const TrackingClient client = found != nullptr ? *found : TrackingClient{};
  const TrackingOptions& options = client.options;
  const bool has_caching =
      client.caching_request_number == request.session.replies.GetRunningRequestNumber();
  std::vector<std::string_view> flags = {found != nullptr ? "on" : "off"};
  if (options.is_broadcast) flags.emplace_back("bcast");
  if (options.selection != Selection::kAllReads) {
    const bool is_opt_in = options.selection == Selection::kOptIn;
    flags.emplace_back(is_opt_in ? "optin" : "optout");
    if (has_caching) flags.emplace_back(is_opt_in ? "caching-yes" : "caching-no");
  }
  if (options.skips_own_writes) flags.emplace_back("noloop");
  if (client.is_redirect_broken) flags.emplace_back("broken_redirect");
  ReplyWriter& reply = request.reply;
  reply.WriteMapHeader(3);
  reply.WriteBulkString("flags");
  reply.WriteSetHeader(flags.size());
  for (const std::string_view flag : flags) reply.WriteBulkString(flag);
  WriteMapEntry(reply, "redirect", request.session.GetTrackingRedirect());
  reply.WriteBulkString("prefixes");
  reply.WriteArrayHeader(options.prefixes.size());
  for (const std::string& prefix : options.prefixes) reply.WriteBulkString(prefix);
  co_return {};
}

constexpr uint32_t kFlags = kAnyRoleFlags | CommandFlag::kNoScript;
constexpr uint32_t kCategory = AclCategory::kConnection;

constexpr ServerCommand kCommands[] = {
    {"client|tracking", -3, kFlags | CommandFlag::kNoMulti, kCategory, HandleTracking},
    {"client|caching", 3, kFlags, kCategory, HandleCaching},
    {"client|getredir", 2, kFlags, kCategory, HandleGetRedirect},
    {"client|trackinginfo", 2, kFlags, kCategory, HandleTrackingInfo},
};

}  // namespace

std::span<const ServerCommand> GetTrackingCommands() { return kCommands; }

}  // namespace pinkv
