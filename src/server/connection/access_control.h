// The user of a client connection, and the commands that each user may run.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "server/commands/command.h"
#include "server/connection/node_security.h"

namespace pinkv {

// Limits the TLS handshake, and then the time until a successful AUTH.
inline constexpr Duration kAuthenticationTimeout = 10s;
// Bounds the replies that an unauthenticated client can leave unread.
inline constexpr size_t kMaxUnauthenticatedRequestCount = 64;

enum class User : uint8_t {
  kUnauthenticated,
  kNode,  // Another node, which has proved that it has the cluster secret.
  kReadOnly,
  kApplication,
  kAdministrator,
  kUnrestricted,  // Every client of a node that has no passwords.
};

bool IsUserName(std::string_view name);

class AccessControl {
 public:
  AccessControl(const NodeSecurity& security, MonotonicTime now) : security_(security) {
    LogOut(now);
  }

  bool is_authenticated() const { return user_ != User::kUnauthenticated; }
  User user() const { return user_; }
  std::string_view GetUserName() const;

  bool Permits(const Command& command) const {
    return (user_ >= User::kApplication && command.handler != nullptr) || EvaluateRules(command);
  }
  // The error reply for a command that is not permitted.
  std::string FormatRefusal(const Command& command) const;

  // Whether LogIn would succeed.
  bool AcceptsLogin(std::string_view user_name, std::string_view password) const;
  // True if a password that gave the connection its user has been removed from the node's files.
  bool IsPasswordRevoked() const;

  // In these three, the message of an error is the reply, and a failure keeps the current user.
  // With `may_be_undone`, RestoreUser may follow.
  Status LogIn(std::string_view user_name, std::string_view password, bool may_be_undone = false);
  // Returns the server's nonce followed by its proof.
  Result<std::string> StartNodeLogin(const Endpoint& own_endpoint, std::string_view client_nonce);
  Status FinishNodeLogin(std::string_view proof);
  void LogOut(MonotonicTime now);
  // Undoes the LogIn calls since user() returned `user`.
  void RestoreUser(User user) { user_ = user; }

  // These two apply while !is_authenticated().
  MonotonicTime login_deadline() const { return login_deadline_; }
  // Returns false once the connection has used all its requests.
  bool CountUnauthenticatedRequest() {
    return ++unauthenticated_request_count_ < kMaxUnauthenticatedRequestCount;
  }

 private:
  bool EvaluateRules(const Command& command) const;
  std::optional<User> FindUser(std::string_view user_name, std::string_view password) const;

  const NodeSecurity& security_;
  User user_ = User::kUnrestricted;
  uint32_t unauthenticated_request_count_ = 0;
  MonotonicTime login_deadline_;
  // Of the current user, and of those that RestoreUser may bring back.
  std::map<User, std::string> passwords_;
  std::unique_ptr<PeerChallenge> node_challenge_;
};

}  // namespace pinkv
