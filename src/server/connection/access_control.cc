#include "server/connection/access_control.h"

#include <algorithm>
#include <array>
#include <utility>

namespace pinkv {
namespace {

// Indexed by User.
constexpr auto kUserNames = std::to_array<std::string_view>(
    {"", "node", "readonly", "default", kAdministratorName, "default"});

// These lack CommandFlag::kAdmin, as in Redis, but affect every client.
constexpr auto kAdministratorOnlyCommands =
    std::to_array<std::string_view>({"flushall", "flushdb", "script|flush", "script|kill"});
// These have that flag, but client libraries send them. CONFIG SET only selects keyspace events.
constexpr auto kUnprivilegedAdminCommands = std::to_array<std::string_view>(
    {"config|get", "config|set", "cluster|replicas", "cluster|slaves"});

bool RequiresAdministrator(const Command& command) {
  if (command.flags & CommandFlag::kAdmin) {
    return std::ranges::count(kUnprivilegedAdminCommands, command.name) == 0;
  }
  return std::ranges::count(kAdministratorOnlyCommands, command.name) > 0;
}

bool CanWrite(const Command& command) {
  if (command.flags & CommandFlag::kReadOnly) return false;
  return command.HasFlag(CommandFlag::kWrite | CommandTrait::kPublishes) ||
         command.handler != nullptr || command.name == "config|set";
}

// `user` is one of the three that have a password.
const Secret& GetPassword(const NodeSecurity& security, User user) {
  if (user == User::kAdministrator) return security.admin_password;
  return user == User::kReadOnly ? security.readonly_password : security.application_password;
}

std::unexpected<Error> MakeWrongPasswordError() {
  return MakeError(ErrorCode::kInvalidArgument,
                   "WRONGPASS invalid username-password pair or user is disabled.");
}

}  // namespace

bool IsUserName(std::string_view name) {
  return !name.empty() && std::ranges::count(kUserNames, name) > 0;
}

std::string_view AccessControl::GetUserName() const {
  return kUserNames.at(std::to_underlying(user_));
}

bool AccessControl::EvaluateRules(const Command& command) const {
  if (command.flags & CommandFlag::kNoAuth) return true;
  switch (user_) {
    case User::kUnauthenticated:
      return false;
    case User::kNode:
      return command.name == "pinkv" || command.name == "time" || command.name == "ping" ||
             command.name == "nodesubscribe" || command.name == "info";
    case User::kReadOnly:
      return !CanWrite(command) && !RequiresAdministrator(command);
    case User::kApplication:
      return !RequiresAdministrator(command);
    case User::kAdministrator:
    case User::kUnrestricted:
      return true;
  }
  return false;
}

std::string AccessControl::FormatRefusal(const Command& command) const {
  if (!is_authenticated()) return "NOAUTH Authentication required.";
  return fmt::format("NOPERM User {} has no permissions to run the '{}' command", GetUserName(),
                     command.name);
}

std::optional<User> AccessControl::FindUser(std::string_view user_name,
                                            std::string_view password) const {
  if (user_ == User::kUnrestricted && user_name == GetUserName()) return user_;
  for (const User user : {User::kApplication, User::kReadOnly, User::kAdministrator}) {
    if (user_name == kUserNames.at(std::to_underlying(user)) &&
        GetPassword(security_, user).AcceptsPassword(password)) {
      return user;
    }
  }
  return std::nullopt;
}

bool AccessControl::AcceptsLogin(std::string_view user_name, std::string_view password) const {
  return FindUser(user_name, password).has_value();
}

bool AccessControl::IsPasswordRevoked() const {
  return std::ranges::any_of(passwords_, [&](const auto& entry) {
    return !GetPassword(security_, entry.first).AcceptsPassword(entry.second);
  });
}

Status AccessControl::LogIn(std::string_view user_name, std::string_view password,
                            bool may_be_undone) {
  const std::optional<User> user = FindUser(user_name, password);
  if (!user) return MakeWrongPasswordError();
  user_ = *user;
  if (!may_be_undone) passwords_.clear();
  if (user_ != User::kUnrestricted) passwords_[user_] = password;
  return {};
}

Result<std::string> AccessControl::StartNodeLogin(const Endpoint& own_endpoint,
                                                  std::string_view client_nonce) {
  const Secret& secret = security_.peers.cluster_secret;
  if (secret.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "ERR {} has no cluster secret",
                     own_endpoint.ToString());
  }
  if (client_nonce.size() != kNonceBytes) {
    return MakeError(ErrorCode::kInvalidArgument, "ERR the nonce must have {} bytes", kNonceBytes);
  }
  node_challenge_ = std::make_unique<PeerChallenge>(own_endpoint.ToString(),
                                                    std::string(client_nonce), GenerateNonce());
  return node_challenge_->server_nonce +
         node_challenge_->ComputeProof(secret, PeerChallenge::Role::kServer);
}

Status AccessControl::FinishNodeLogin(std::string_view proof) {
  const std::unique_ptr<PeerChallenge> challenge = std::move(node_challenge_);
  if (!challenge || !challenge->VerifyProof(security_.peers.cluster_secret,
                                            PeerChallenge::Role::kClient, proof)) {
    return MakeWrongPasswordError();
  }
  user_ = User::kNode;
  passwords_.clear();
  return {};
}

void AccessControl::LogOut(MonotonicTime now) {
  // Otherwise RESET would renew the limits of an unauthenticated connection.
  if (!is_authenticated()) return;
  user_ = security_.RequiresAuthentication() ? User::kUnauthenticated : User::kUnrestricted;
  passwords_.clear();
  unauthenticated_request_count_ = 0;
  login_deadline_ = now + kAuthenticationTimeout;
}

}  // namespace pinkv
