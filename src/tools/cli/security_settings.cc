#include "tools/cli/security_settings.h"

#include <chrono>

#include "runtime/posix/posix_network.h"

namespace pinkv {
namespace {

std::unexpected<Error> MakeSettingError(std::string_view message) {
  return MakeError(ErrorCode::kInvalidArgument, "{}", message);
}

struct SecretSource {
  Result<Secret> Load(const SecuritySettings& settings, SettingFiles& files) const {
    return Secret::Load(files, settings.*path, environment_variable, min_value_bytes);
  }

  std::string_view name;
  std::string SecuritySettings::* path;
  const char* environment_variable;
  size_t min_value_bytes = 1;
};

constexpr SecretSource kApplicationPassword{"password-file", &SecuritySettings::password_file,
                                            kPasswordVariable};
constexpr SecretSource kReadOnlyPassword{
    "readonly-password-file", &SecuritySettings::readonly_password_file, "PINKV_READONLY_PASSWORD"};
constexpr SecretSource kAdminPassword{"admin-password-file", &SecuritySettings::admin_password_file,
                                      kAdminPasswordVariable};
constexpr SecretSource kClusterSecret{"cluster-secret-file", &SecuritySettings::cluster_secret_file,
                                      "PINKV_CLUSTER_SECRET", kMinClusterSecretBytes};
constexpr SecretSource kEtcdPassword{"etcd-password-file", &SecuritySettings::etcd_password_file,
                                     "PINKV_ETCD_PASSWORD"};

Status LoadSecrets(const SecuritySettings& settings, SettingFiles& files, NodeSecurity& security) {
  ASSIGN_OR_RETURN(security.application_password, kApplicationPassword.Load(settings, files));
  ASSIGN_OR_RETURN(security.readonly_password, kReadOnlyPassword.Load(settings, files));
  ASSIGN_OR_RETURN(security.admin_password, kAdminPassword.Load(settings, files));
  ASSIGN_OR_RETURN(security.peers.cluster_secret, kClusterSecret.Load(settings, files));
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
                        SettingFiles& files, NodeSecurity& security) {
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
    ASSIGN_OR_RETURN(security.client_tls, TlsContext::Load(files, options));
  }
  if (ports != "client") {
    options.requires_client_certificate = true;
    ASSIGN_OR_RETURN(security.peers.tls, TlsContext::Load(files, options));
  }
  return {};
}

Result<SharedTlsContext> LoadEtcdCertificates(const SecuritySettings& settings,
                                              SettingFiles& files) {
  ASSIGN_OR_RETURN(SharedTlsContext context,
                   TlsContext::Load(files, {.ca_file = settings.etcd_ca_file,
                                            .certificate_file = settings.etcd_cert_file,
                                            .key_file = settings.etcd_key_file}));
  // Only etcd has the authority of the client certificate, so only its dates can be checked.
  const CertificateValidity first = context->ListValidities().front();
  const UnixMillis now = std::chrono::system_clock::now().time_since_epoch() / 1ms;
  const bool is_early = now < first.start_time && !settings.etcd_cert_file.empty();
  if (is_early || now >= first.expiry_time) {
    return MakeError(ErrorCode::kInvalidArgument, "{} {}", first.description,
                     is_early ? "is not yet valid" : "has expired");
  }
  return context;
}

Status ReloadSecret(const SecuritySettings& settings, SecretSource source, Secret secret,
                    SettingFiles& files) {
  ASSIGN_OR_RETURN(const Secret loaded, source.Load(settings, files));
  secret.ReplaceValues(loaded);
  return {};
}

Status ReloadCertificates(const SecuritySettings& settings, const NodeOptions& node,
                          SettingFiles& files) {
  NodeSecurity loaded;
  RETURN_IF_ERROR(LoadCertificates(settings, node.advertised_host, files, loaded));
  if (loaded.client_tls) node.security.client_tls->ReplaceCertificates(*loaded.client_tls);
  if (loaded.peers.tls) node.security.peers.tls->ReplaceCertificates(*loaded.peers.tls);
  return {};
}

Status ReloadEtcdCertificates(const SecuritySettings& settings, const SharedTlsContext& context,
                              SettingFiles& files) {
  ASSIGN_OR_RETURN(const SharedTlsContext loaded, LoadEtcdCertificates(settings, files));
  context->ReplaceCertificates(*loaded);
  return {};
}

}  // namespace

Result<NodeSecurity> LoadNodeSecurity(const SecuritySettings& settings, const NodeOptions& node,
                                      SettingFiles& files) {
  NodeSecurity security;
  RETURN_IF_ERROR(LoadSecrets(settings, files, security));
  RETURN_IF_ERROR(CheckRequiredSecrets(security, node.bind_address));
  RETURN_IF_ERROR(LoadCertificates(settings, node.advertised_host, files, security));
  return security;
}

Result<EtcdCredentials> LoadEtcdCredentials(const SecuritySettings& settings, bool uses_tls,
                                            SettingFiles& files) {
  EtcdCredentials credentials{.user = settings.etcd_user};
  ASSIGN_OR_RETURN(credentials.password, kEtcdPassword.Load(settings, files));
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
  ASSIGN_OR_RETURN(credentials.tls, LoadEtcdCertificates(settings, files));
  return credentials;
}

Status CheckEncryption(const SecuritySettings& settings, const NodeOptions& node,
                       const EtcdCredentials& etcd) {
  std::vector<std::string_view> missing;
  if (!node.security.client_tls || !node.security.peers.tls) {
    missing.emplace_back("TLS on all ports (--tls-cert-file, and --tls-ports all)");
  }
  if (!etcd.tls) missing.emplace_back("https URLs in --etcd");
  if (!settings.HasEtcdIdentity()) missing.emplace_back("--etcd-user or --etcd-cert-file");
  if (missing.empty()) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "a node that binds beyond loopback ({}) requires {}; on a network that you "
                   "trust, set --insecure (or PINKV_INSECURE=true) instead",
                   node.bind_address, fmt::join(missing, ", and "));
}

std::vector<ReloadableCredential> ListReloadableCredentials(const SecuritySettings& settings,
                                                            const NodeOptions& node,
                                                            const EtcdCredentials& etcd) {
  const NodeSecurity& security = node.security;
  std::vector<ReloadableCredential> credentials = {
      {"tls-*-file",
       {settings.tls_cert_file, settings.tls_key_file, settings.tls_ca_file},
       std::bind_front(ReloadCertificates, settings, node)},
      {"etcd-*-file",
       {settings.etcd_cert_file, settings.etcd_key_file, settings.etcd_ca_file},
       std::bind_front(ReloadEtcdCertificates, settings, etcd.tls)}};
  for (const auto& [source, secret] :
       {std::pair(kApplicationPassword, security.application_password),
        std::pair(kReadOnlyPassword, security.readonly_password),
        std::pair(kAdminPassword, security.admin_password),
        std::pair(kClusterSecret, security.peers.cluster_secret),
        std::pair(kEtcdPassword, etcd.password)}) {
    credentials.push_back({source.name,
                           {settings.*source.path},
                           std::bind_front(ReloadSecret, settings, source, secret)});
  }
  for (ReloadableCredential& credential : credentials) std::erase(credential.paths, "");
  std::erase_if(credentials, [](const auto& credential) { return credential.paths.empty(); });
  return credentials;
}

}  // namespace pinkv
