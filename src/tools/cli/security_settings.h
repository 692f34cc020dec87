// The settings that name secrets and certificates, their validation, and loading them.
#pragma once

#include <array>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/metadata/etcd_client.h"
#include "node/loops/node_options.h"

namespace pinkv {

inline constexpr const char* kAdminPasswordVariable = "PINKV_ADMIN_PASSWORD";

// It holds no secret, so it may be printed. An empty member is not set.
struct SecuritySettings {
  bool HasEtcdIdentity() const { return !etcd_user.empty() || !etcd_cert_file.empty(); }

  std::string password_file;
  std::string readonly_password_file;
  std::string admin_password_file;
  std::string cluster_secret_file;
  std::string tls_cert_file;
  std::string tls_key_file;
  std::string tls_ca_file;
  std::string tls_ports;
  std::string etcd_ca_file;
  std::string etcd_cert_file;
  std::string etcd_key_file;
  std::string etcd_user;
  std::string etcd_password_file;
};

struct SecuritySettingDefinition {
  std::string_view name;
  std::string_view value_name;
  std::string_view description;
  std::string SecuritySettings::* member;
};

inline constexpr auto kSecuritySettings = std::to_array<SecuritySettingDefinition>({
    {"password-file", "FILE", "Password of the application user `default` (or PINKV_PASSWORD)",
     &SecuritySettings::password_file},
    {"readonly-password-file", "FILE",
     "Password of the user `readonly` (or PINKV_READONLY_PASSWORD)",
     &SecuritySettings::readonly_password_file},
    {"admin-password-file", "FILE", "Password of the user `admin` (or PINKV_ADMIN_PASSWORD)",
     &SecuritySettings::admin_password_file},
    {"cluster-secret-file", "FILE", "Secret that authenticates nodes (or PINKV_CLUSTER_SECRET)",
     &SecuritySettings::cluster_secret_file},
    {"tls-cert-file", "FILE", "Certificate for the advertised host; enables TLS",
     &SecuritySettings::tls_cert_file},
    {"tls-key-file", "FILE", "Private key of that certificate", &SecuritySettings::tls_key_file},
    {"tls-ca-file", "FILE", "Authorities that sign the nodes' certificates",
     &SecuritySettings::tls_ca_file},
    {"tls-ports", "all|client|peer", "Ports that use TLS (default: all)",
     &SecuritySettings::tls_ports},
    {"etcd-ca-file", "FILE", "Authorities that sign etcd's certificates (required with https)",
     &SecuritySettings::etcd_ca_file},
    {"etcd-cert-file", "FILE", "Client certificate for etcd", &SecuritySettings::etcd_cert_file},
    {"etcd-key-file", "FILE", "Private key of that certificate", &SecuritySettings::etcd_key_file},
    {"etcd-user", "NAME", "User in etcd", &SecuritySettings::etcd_user},
    {"etcd-password-file", "FILE", "Password of that user (or PINKV_ETCD_PASSWORD)",
     &SecuritySettings::etcd_password_file},
});

// Fails if `node` binds beyond loopback without client and peer credentials.
Result<NodeSecurity> LoadNodeSecurity(const SecuritySettings& settings, const NodeOptions& node,
                                      SettingFiles& files);
// `uses_tls` is true if the URLs of etcd have the scheme https.
Result<EtcdCredentials> LoadEtcdCredentials(const SecuritySettings& settings, bool uses_tls,
                                            SettingFiles& files);

// Fails unless all ports of `node` use TLS, and it reaches etcd with TLS and an identity.
Status CheckEncryption(const SecuritySettings& settings, const NodeOptions& node,
                       const EtcdCredentials& etcd);

// A secret, or a certificate with its key and authorities.
struct ReloadableCredential {
  std::string_view name;  // The setting, or the prefix of the settings.
  std::vector<std::string> paths;
  // Replaces the value in use on all event loops, or fails and changes nothing.
  std::function<Status(SettingFiles&)> reload;
};

// The credentials in `node.security` and `etcd` that come from files. `settings` may name other
// paths than those from which they were loaded, but has the same members set.
std::vector<ReloadableCredential> ListReloadableCredentials(const SecuritySettings& settings,
                                                            const NodeOptions& node,
                                                            const EtcdCredentials& etcd);

}  // namespace pinkv
