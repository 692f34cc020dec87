// Applies changed settings, secrets and certificates to a running node. See docs/security.md.
//
// Invariants: a value that fails to load leaves the one in use, and does not delay other values.
// The event loops never read a file for it, and see a value only through a thread-safe holder.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/condition.h"
#include "tools/cli/node_configuration.h"

namespace pinkv {

// One thread uses it, and its methods block on file reads.
class SettingsReloader {
 public:
  // Applies one changed setting of the validated configuration. It runs on the reloader's thread,
  // so it stores an atomic, replaces a Reloadable, or posts to the event loops.
  using SettingHandler = std::function<void(const NodeConfiguration&)>;
  // By setting name. A setting that has none and names no credential file requires a restart.
  using SettingHandlers = std::map<std::string, SettingHandler>;

  // `configuration` is in use, and was loaded from `flags` through `files`.
  SettingsReloader(NodeFlags flags, NodeConfiguration configuration, SettingFiles files,
                   SettingHandlers handlers, ConditionScope scope);

  // Reads the configuration file and all credential files, and applies what has changed.
  void ReloadAll();
  // Call it periodically. Applies a changed credential once two consecutive calls have read the
  // same content, so that a partly written file is not used. Retries those that have failed.
  void ReloadChangedCredentials();
  // Raises or clears the conditions for the certificates in use.
  void CheckCertificateExpiry(UnixMillis now);

 private:
  using FileContents = std::vector<Result<std::string>>;

  struct CredentialState {
    FileContents loaded_contents;
    FileContents polled_contents;
    Status status;
  };

  std::vector<ReloadableCredential> ListCredentials() const;
  FileContents ReadContents(const ReloadableCredential& credential);
  Status ReloadConfigurationFile();
  // Returns false if the setting requires a restart.
  bool ApplySetting(const std::string& name, const NodeConfiguration& changed);
  void ReloadCredentials(bool requires_stable_content);
  void ReportFailures();

  const NodeFlags flags_;
  const SettingHandlers handlers_;
  // `security` and `assigned_values` follow the reloads. The credentials are those in use.
  NodeConfiguration configuration_;
  SettingFiles files_;
  Status configuration_status_;
  std::map<std::string_view, CredentialState> credential_states_;
  std::string reported_failures_;
  Condition reload_failed_;
  Condition restart_required_;
  Condition certificate_expiring_;
  Condition certificate_expired_;
};

}  // namespace pinkv
