#include "cli/security_settings.h"

#include <arpa/inet.h>

namespace pinkv {
namespace {

std::unexpected<Error> MakeSettingError(std::string_view message) {
  return MakeError(ErrorCode::kInvalidArgument, "{}", message);
}

// Any other name could resolve to another address later.
bool IsLoopbackHost(const std::string& host) {
  if (in_addr address{}; inet_pton(AF_INET, host.c_str(), &address) == 1) {
    return ntohl(address.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
  }
  return host == "::1" || host == "localhost";
}

Status LoadSecrets(const SecuritySettings& settings, NodeSecurity& security) {
  ASSIGN_OR_RETURN(security.application_password,
                   Secret::Load(settings.password_file, kPasswordVariable));
  ASSIGN_OR_RETURN(security.readonly_password,
                   Secret::Load(settings.readonly_password_file, "PINKV_READONLY_PASSWORD"));
  ASSIGN_OR_RETURN(security.admin_password,
                   Secret::Load(settings.admin_password_file, kAdminPasswordVariable));
  ASSIGN_OR_RETURN(
      security.peers.cluster_secret,
      Secret::Load(settings.cluster_secret_file, "PINKV_CLUSTER_SECRET", kMinClusterSecretBytes));
  return {};
}

Status CheckRequiredSecrets(const NodeSecurity& security, const std::string& bind_address) {
  const bool is_loopback = IsLoopbackHost(bind_address);
  if (is_loopback && !security.RequiresAuthentication()) return {};
  std::vector<std::string_view> missing;
  if (security.admin_password.empty()) {
    missing.emplace_back("--admin-password-file (or PINKV_ADMIN_PASSWORD)");
  }
  if (security.peers.cluster_secret.empty()) {
    missing.emplace_back("--cluster-secret-file (or PINKV_CLUSTER_SECRET)");
  }
  if (missing.empty()) return {};
  return MakeError(ErrorCode::kInvalidArgument, "a node that {} requires {}",
                   is_loopback ? "has a password" : "binds beyond loopback (" + bind_address + ")",
                   fmt::join(missing, " and "));
}

Status LoadCertificates(const SecuritySettings& settings, const std::string& advertised_host,
                        NodeSecurity& security) {
  TlsOptions options{settings.tls_ca_file, settings.tls_cert_file, settings.tls_key_file,
                     advertised_host};
  const std::string& ports = settings.tls_ports;
  if ((options.ca_file + options.certificate_file + options.key_file + ports).empty()) return {};
  if (options.ca_file.empty() || options.certificate_file.empty() || options.key_file.empty()) {
    return MakeSettingError("TLS requires --tls-cert-file, --tls-key-file and --tls-ca-file");
  }
  if (!ports.empty() && ports != "all" && ports != "client" && ports != "peer") {
    return MakeError(ErrorCode::kInvalidArgument,
                     "--tls-ports: expected all, client or peer, got {:?}", ports);
  }
  if (ports != "peer") {
    ASSIGN_OR_RETURN(security.client_tls, TlsContext::Load(options));
  }
  if (ports != "client") {
    options.requires_client_certificate = true;
    ASSIGN_OR_RETURN(security.peers.tls, TlsContext::Load(options));
  }
  return {};
}

}  // namespace

Result<NodeSecurity> LoadNodeSecurity(const SecuritySettings& settings, const NodeOptions& node) {
  NodeSecurity security;
  RETURN_IF_ERROR(LoadSecrets(settings, security));
  RETURN_IF_ERROR(CheckRequiredSecrets(security, node.bind_address));
  RETURN_IF_ERROR(LoadCertificates(settings, node.advertised_host, security));
  return security;
}

Result<EtcdCredentials> LoadEtcdCredentials(const SecuritySettings& settings, bool uses_tls) {
  EtcdCredentials credentials{.user = settings.etcd_user};
  ASSIGN_OR_RETURN(credentials.password,
                   Secret::Load(settings.etcd_password_file, "PINKV_ETCD_PASSWORD"));
  if (credentials.user.empty() != credentials.password.empty()) {
    return MakeSettingError(
        "--etcd-user and --etcd-password-file (or PINKV_ETCD_PASSWORD) require each other");
  }
  if (settings.etcd_cert_file.empty() != settings.etcd_key_file.empty()) {
    return MakeSettingError("--etcd-cert-file and --etcd-key-file require each other");
  }
  if (!uses_tls) {
    if (settings.etcd_ca_file.empty() && settings.etcd_cert_file.empty()) return credentials;
    return MakeSettingError("--etcd-ca-file and --etcd-cert-file require https URLs in --etcd");
  }
  if (settings.etcd_ca_file.empty()) {
    return MakeSettingError("https URLs in --etcd require --etcd-ca-file");
  }
  ASSIGN_OR_RETURN(credentials.tls, TlsContext::Load({.ca_file = settings.etcd_ca_file,
                                                      .certificate_file = settings.etcd_cert_file,
                                                      .key_file = settings.etcd_key_file}));
  return credentials;
}

}  // namespace pinkv
