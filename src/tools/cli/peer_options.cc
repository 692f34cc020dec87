#include "tools/cli/peer_options.h"

#include <CLI/CLI.hpp>

#include "base/serialization.h"

namespace pinkv {
namespace {

constexpr Duration kCallTimeout = 5s;

Task<Result<RecoveryEpochs>> FetchRecoveryEpochs(ClusterClient& client, Semaphore& mutex) {
  const Semaphore::Permit permit = co_await mutex.Acquire();
  auto reply = co_await client.Call({"recovery-epochs"}, kCallTimeout);
  if (!reply && co_await client.SelectOtherNode()) {
    reply = co_await client.Call({"recovery-epochs"}, kCallTimeout);
  }
  CO_RETURN_IF_ERROR(reply);
  co_return Decode<RecoveryEpochs>(*reply);
}

}  // namespace

void AddPeerOptions(CLI::App& command, PeerOptions& options) {
  SecuritySettings& security = options.security;
  command
      .add_option("--advertise", options.host,
                  "Address of this machine for the nodes (default: 127.0.0.1)")
      ->type_name("HOST");
  command
      .add_option("--cluster-secret-file", security.cluster_secret_file,
                  "Secret of the nodes (or PINKV_CLUSTER_SECRET)")
      ->check(CLI::ExistingFile);
  command.add_option("--tls-cert-file", security.tls_cert_file, "Certificate for the peer ports")
      ->check(CLI::ExistingFile);
  command.add_option("--tls-key-file", security.tls_key_file, "Its private key")
      ->check(CLI::ExistingFile);
  command
      .add_option("--peer-ca-file", security.tls_ca_file,
                  "Authorities for the peer ports (default: --tls-ca-file)")
      ->check(CLI::ExistingFile);
}

PeerOptions AddAdminCredentials(PeerOptions options, const ClientCredentialFlags& flags) {
  options.security.admin_password_file = flags.password_file;
  if (!options.security.tls_cert_file.empty() && options.security.tls_ca_file.empty()) {
    options.security.tls_ca_file = flags.FindCaFile().value_or("");
  }
  return options;
}

Result<ClusterAccess> MakeClusterAccess(ClusterClient& client, const PeerOptions& peer) {
  SettingFiles files;
  ASSIGN_OR_RETURN(
      NodeSecurity security,
      LoadNodeSecurity(peer.security, {.bind_address = peer.host, .advertised_host = peer.host},
                       files));
  // A client selects another node after a failure, which two tasks must not do at once.
  const auto mutex = std::make_shared<Semaphore>(client.runtime(), 1);
  return ClusterAccess{client.runtime(), [&client, mutex] { return FetchLayout(client, *mutex); },
                       [&client, mutex] { return FetchRecoveryEpochs(client, *mutex); },
                       std::move(security.peers), peer.host};
}

Task<Result<ClusterLayout>> FetchLayout(ClusterClient& client, Semaphore& mutex) {
  const Semaphore::Permit permit = co_await mutex.Acquire();
  CO_ASSIGN_OR_RETURN(const std::string reply,
                      co_await client.QueryAnyNode({"layout"}, kCallTimeout));
  co_return Decode<ClusterLayout>(reply);
}

Task<Status> CheckNodeVersions(ClusterClient& client, std::string_view purpose) {
  const auto reply = co_await client.QueryAnyNode(
      {"check-format-level", std::to_string(kVersion05FormatLevel)}, kCallTimeout);
  if (reply) co_return {};
  co_return MakeError(reply.error().code,
                      "cannot confirm that every node runs version 0.5, which {} requires: {}",
                      purpose, reply.error());
}

}  // namespace pinkv
