// The handshake, and commands that set the mode of a connection.
#include <absl/hash/hash.h>

#include "server/commands/handler_support.h"
#include "server/connection/client_session.h"
#include "server/connection/multi_commands.h"
#include "server/resp/redis_version.h"

namespace pinkv {
namespace {

Task<Status> HandleEcho(ServerRequest& request) {
  return WriteBulkStringInSteps(request, request.arguments[1]);
}

Task<Status> HandlePing(ServerRequest& request) {
  if (request.arguments.size() > 2) co_return MakeArityError("ping");
  if (request.arguments.size() == 2) co_return co_await HandleEcho(request);
  request.reply.WriteSimpleString("PONG");
  co_return {};
}

Task<Status> LogIn(ServerRequest& request, std::string_view user_name, std::string_view password) {
  AccessControl& access = request.session.access;
  Runtime& runtime = request.context.runtime;
  const std::string host = request.session.socket.GetPeerEndpoint().host;
  LoginAttempt attempt{.host = host,
                       .user_name = IsUserName(user_name) ? user_name : "an unknown user"};
  if (!access.AcceptsLogin(user_name, password)) {
    attempt.failure_hash = absl::HashOf(user_name, password);
  }
  // EXEC holds locks, so it must not wait.
  const bool is_within_exec = IsWithinExec(request);
  CO_ASSIGN_OR_RETURN(const Duration delay,
                      request.context.counters.login_throttle.AdmitAttempt(
                          attempt, runtime.Now(), is_within_exec ? Duration{} : kMaxLoginDelay));
  if (delay > Duration{}) co_await runtime.Sleep(delay);
  co_return access.LogIn(user_name, password, /*may_be_undone=*/is_within_exec);
}

Task<Status> HandleAuth(ServerRequest& request) {
  if (request.arguments.size() > 3) co_return MakeUserError(kSyntaxError);
  const bool has_user_name = request.arguments.size() == 3;
  if (!has_user_name && !request.context.node.security.RequiresAuthentication()) {
    co_return MakeUserError(
        "ERR AUTH <password> called without any password configured for the default user. Are you "
        "sure your configuration is correct?");
  }
  CO_RETURN_IF_ERROR(co_await LogIn(request, has_user_name ? request.arguments[1] : "default",
                                    request.arguments.back()));
  request.reply.WriteOk();
  co_return {};
}

Task<Status> HandleNodeChallenge(ServerRequest& request) {
  CO_ASSIGN_OR_RETURN(const std::string reply, request.session.access.StartNodeLogin(
                                                   request.context.endpoint, request.arguments[2]));
  request.reply.WriteBulkString(reply);
  co_return {};
}

Task<Status> HandleNodeProof(ServerRequest& request) {
  if (const Status status = request.session.access.FinishNodeLogin(request.arguments[2]); !status) {
    request.context.counters.login_throttle.LogNodeFailure(
        request.session.socket.GetPeerEndpoint().host, request.context.runtime.Now());
    co_return status;
  }
  request.reply.WriteOk();
  co_return {};
}

Task<Status> HandleWhoAmI(ServerRequest& request) {
  request.reply.WriteBulkString(request.session.access.GetUserName());
  co_return {};
}

Status RequireLoginForHello(const ClientSession& session) {
  if (session.access.is_authenticated()) return {};
  return MakeUserError(
      "NOAUTH HELLO requires an authenticated connection, or the option AUTH <user> <password>");
}

// A failure changes neither the protocol nor the name.
Task<Status> ApplyHelloArguments(ServerRequest& request) {
  ClientSession& session = request.session;
  const Arguments arguments = request.arguments.subspan(1);
  if (arguments.empty()) co_return RequireLoginForHello(session);
  CO_ASSIGN_OR_RETURN(
      const int64_t version,
      ParseIntegerArgument(arguments[0], "ERR Protocol version is not an integer or out of range"));
  if (version != 2 && version != 3) {
    co_return MakeError(ErrorCode::kUnsupportedVersion, "NOPROTO unsupported protocol version");
  }
  Arguments credentials;
  std::optional<std::string_view> name;
  for (Arguments options = arguments.subspan(1); !options.empty();) {
    if (IsKeyword(options[0], "auth") && options.size() >= 3) {
      credentials = options.subspan(1, 2);
      options = options.subspan(3);
    } else if (IsKeyword(options[0], "setname") && options.size() >= 2) {
      name = options[1];
      options = options.subspan(2);
    } else {
      co_return MakeUserError(
          fmt::format("ERR Syntax error in HELLO option '{:.128}'", options[0]));
    }
  }
  if (!credentials.empty()) {
    CO_RETURN_IF_ERROR(co_await LogIn(request, credentials[0], credentials[1]));
  }
  CO_RETURN_IF_ERROR(RequireLoginForHello(session));
  if (name) CO_RETURN_IF_ERROR(SetClientName(session, *name));
  session.protocol = static_cast<Protocol>(version);
  session.is_resp2_subscriber = session.subscriber && session.protocol == Protocol::kResp2;
  co_return {};
}

Task<Status> HandleHello(ServerRequest& request) {
  ClientSession& session = request.session;
  CO_RETURN_IF_ERROR(co_await ApplyHelloArguments(request));
  // The reply already uses the new protocol.
  ReplyWriter reply = session.replies.CreateWriter(session.protocol);
  reply.WriteMapHeader(7);
  WriteMapEntry(reply, "server", "pinkv");
  WriteMapEntry(reply, "version", kCompatibleRedisVersion);
  WriteMapEntry(reply, "proto", std::to_underlying(session.protocol));
  WriteMapEntry(reply, "id", session.id);
  WriteMapEntry(reply, "mode", "cluster");
  WriteMapEntry(reply, "role", IsReportedAsPrimary(request.context) ? "master" : "replica");
  reply.WriteBulkString("modules");
  reply.WriteArrayHeader(0);
  co_return {};
}

Task<Status> HandleQuit(ServerRequest& request) {
  request.session.replies.Close();
  return HandleNoOperation(request);
}

Task<Status> HandleReset(ServerRequest& request) {
  ClientSession& session = request.session;
  session.multi.reset();
  session.EndSubscriptions();
  session.port.observer.DisableTracking(session.id);
  EndWatch(session.watch);
  session.is_exempt_from_eviction = session.skips_touch = false;
  session.protocol = Protocol::kResp2;
  session.allows_replica_reads = false;
  session.name.clear();
  session.access.LogOut(request.context.runtime.Now());
  request.reply.WriteSimpleString("RESET");
  co_return {};
}

Task<Status> HandleSelect(ServerRequest& request) {
  CO_ASSIGN_OR_RETURN(const int64_t index, ParseIntegerArgument(request.arguments[1]));
  if (index != 0) co_return MakeUserError("ERR DB index is out of range");
  request.reply.WriteOk();
  co_return {};
}

template <bool AllowsReplicaReads>
Task<Status> HandleReadMode(ServerRequest& request) {
  ClientSession& session = request.session;
  if (AllowsReplicaReads && !session.allows_replica_reads) session.replies.AllowReplicaReads();
  session.allows_replica_reads = AllowsReplicaReads;
  return HandleNoOperation(request);
}

constexpr uint32_t kFastFlags = kAnyRoleFlags | CommandFlag::kFast;
constexpr uint32_t kHandshakeFlags =
    kFastFlags | CommandFlag::kNoScript | CommandFlag::kNoAuth | CommandFlag::kAllowBusy;
constexpr uint32_t kCredentialFlags = kHandshakeFlags | CommandFlag::kSkipSlowLog;
constexpr uint32_t kCategory = AclCategory::kConnection;

constexpr ServerCommand kCommands[] = {
    {"ping", -1, CommandFlag::kFast | CommandTrait::kLongArguments | CommandTrait::kScriptCallable,
     kCategory, HandlePing},
    {"echo", 2, kFastFlags | CommandTrait::kLongArguments | CommandTrait::kScriptCallable,
     kCategory, HandleEcho},
    {"auth", -2, kCredentialFlags, kCategory, HandleAuth},
    {"hello", -1, kCredentialFlags | CommandFlag::kNoMulti, kCategory, HandleHello},
    {"nodeauth|challenge", 3, kCredentialFlags | CommandFlag::kNoMulti, kCategory,
     HandleNodeChallenge},
    {"nodeauth|proof", 3, kCredentialFlags | CommandFlag::kNoMulti, kCategory, HandleNodeProof},
    {"acl|whoami", 2, kAnyRoleFlags | CommandFlag::kNoScript, 0, HandleWhoAmI},
    {"quit", -1, kHandshakeFlags | CommandTrait::kUnqueued, kCategory, HandleQuit},
    {"reset", 1, kHandshakeFlags | CommandTrait::kUnqueued, kCategory, HandleReset},
    {"select", 2, kFastFlags, kCategory, HandleSelect},
    {"readonly", 1, kFastFlags, kCategory, HandleReadMode<true>},
    {"readwrite", 1, kFastFlags, kCategory, HandleReadMode<false>},
    // A slot changes its owner atomically, so no ASK redirect is ever sent.
    {"asking", 1, CommandFlag::kFast, kCategory, HandleNoOperation},
};

}  // namespace

std::span<const ServerCommand> GetConnectionCommands() { return kCommands; }

}  // namespace pinkv
