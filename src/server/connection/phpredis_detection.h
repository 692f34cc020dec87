// Recognizes the connections that may belong to phpredis, which does not identify itself.
//
// That client returns false for TRYAGAIN, as for a missing key, and Laravel takes a refused job for
// a stored one. It throws for an error that starts with CLUSTERDOWN, so such a connection gets its
// refusals with kPhpredisRefusalPrefix. Other clients compare the whole code, and report an error.
// See journal/bug-410-phpredis-takes-a-refusal-for-false.md.
#pragma once

#include <absl/strings/ascii.h>

#include <algorithm>

#include "server/connection/client_session.h"

namespace pinkv {

// The only pipeline of phpredis. With a password, it sends this in one write whenever it reuses a
// persistent connection.
inline bool IsPhpredisLivenessCheck(const RequestList& requests) {
  if (requests.size() != 2 || requests.GetRequest(0).command->name != "auth") return false;
  const Request echo = requests.GetRequest(1);
  return echo.command->name == "echo" && echo.arguments.back().starts_with("phpredis");
}

// Whether phpredis could have sent `requests`, a batch that is not empty and has not started, after
// the connection's earlier ones. It sends one request at a time, in RESP2, and its first has an
// upper-case name.
inline bool MayComeFromPhpredis(const ClientSession& session, const RequestList& requests) {
  const Request request = requests.GetRequest(0);
  const bool is_first_request = session.replies.CountSentReplies() == 0;
  return (requests.size() == 1 || IsPhpredisLivenessCheck(requests)) &&
         session.replies.reply_count() == 0 && session.socket.input().empty() &&
         session.protocol == Protocol::kResp2 &&
         (session.library_name.empty() ? session.name.empty()
                                       : session.library_name.starts_with("phpredis")) &&
         !(is_first_request && std::ranges::any_of(request.arguments[0], absl::ascii_islower));
}

// phpredis sends DISCARD after any error of EXEC. If that fails too, version 5.3 leaves the reply
// unread, and from then on returns each reply for the next request.
inline bool MayBePhpredisCleanup(const ClientSession& session, const Request& request) {
  return session.replies.may_be_phpredis() && !session.multi &&
         request.command->name == "discard" && session.last_command != nullptr &&
         session.last_command->name == "exec";
}

}  // namespace pinkv
