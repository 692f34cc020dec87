#include "tools/cli/settings_reloader.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <set>
#include <utility>

#include "base/logging.h"
#include "tools/cli/files.h"

namespace pinkv {
namespace {

constexpr UnixMillis kMaxExpiryWarningMillis = 30 * 24h / 1ms;
// Of a certificate's lifetime. Automatic renewal usually happens when a third is left.
constexpr int64_t kExpiryWarningDivisor = 4;

void UpdateCondition(Condition& condition, const std::set<std::string>& details) {
  if (details.empty()) {
    condition.Clear();
  } else {
    condition.Raise(fmt::format("{}", fmt::join(details, "; ")));
  }
}

}  // namespace

SettingsReloader::SettingsReloader(NodeFlags flags, NodeConfiguration configuration,
                                   SettingFiles files, SettingHandlers handlers,
                                   ConditionScope scope)
    : flags_(std::move(flags)),
      handlers_(std::move(handlers)),
      configuration_(std::move(configuration)),
      files_(std::move(files)),
      reload_failed_(scope, "reload_failed", Severity::kWarning),
      restart_required_(scope, "restart_required", Severity::kWarning),
      certificate_expiring_(scope, "certificate_expiring", Severity::kWarning),
      certificate_expired_(scope, "certificate_expired", Severity::kUnhealthy) {
  for (const ReloadableCredential& credential : ListCredentials()) {
    credential_states_[credential.name].loaded_contents = ReadContents(credential);
  }
}

void SettingsReloader::ReloadAll() {
  files_.DiscardContents();
  configuration_status_ = ReloadConfigurationFile();
  ReloadCredentials(/*requires_stable_content=*/false);
  LogInfo("the reload has finished{}", reload_failed_.is_raised() ? " with errors" : "");
}

void SettingsReloader::ReloadChangedCredentials() {
  files_.DiscardContents();
  ReloadCredentials(/*requires_stable_content=*/true);
}

void SettingsReloader::CheckCertificateExpiry(UnixMillis now) {
  const NodeSecurity& security = configuration_.node.security;
  std::set<std::string> expiring;
  std::set<std::string> expired;
  for (const SharedTlsContext& context :
       {security.client_tls, security.peers.tls, configuration_.etcd_credentials.tls}) {
    if (!context) continue;
    for (const auto& [description, start_time, expiry_time] : context->ListValidities()) {
      const UnixMillis warning_millis =
          std::min(kMaxExpiryWarningMillis, (expiry_time - start_time) / kExpiryWarningDivisor);
      if (now < expiry_time - warning_millis) continue;
      const bool is_expired = now >= expiry_time;
      (is_expired ? expired : expiring)
          .insert(fmt::format("{} {} at {:%Y-%m-%d %H:%M:%S} UTC", description,
                              is_expired ? "expired" : "expires", fmt::gmtime(expiry_time / 1000)));
    }
  }
  UpdateCondition(certificate_expired_, expired);
  UpdateCondition(certificate_expiring_, expiring);
}

std::vector<ReloadableCredential> SettingsReloader::ListCredentials() const {
  return ListReloadableCredentials(configuration_.security, configuration_.node,
                                   configuration_.etcd_credentials);
}

SettingsReloader::FileContents SettingsReloader::ReadContents(
    const ReloadableCredential& credential) {
  FileContents contents;
  for (const std::string& path : credential.paths) contents.push_back(files_.Read(path));
  return contents;
}

Status SettingsReloader::ReloadConfigurationFile() {
  ASSIGN_OR_RETURN(const NodeConfiguration changed, ParseNodeSettings(flags_, files_));
  std::map<std::string, std::string>& values = configuration_.assigned_values;
  std::map<std::string, std::string> differences;
  std::ranges::set_symmetric_difference(values, changed.assigned_values,
                                        std::inserter(differences, differences.end()));
  std::set<std::string> pending_changes;
  for (const auto& [name, value] : differences) {
    if (!ApplySetting(name, changed)) {
      pending_changes.insert(name + " has changed");
      continue;
    }
    LogInfo("applied the setting {}", name);
    values.erase(name);
    if (changed.assigned_values.contains(name)) values[name] = changed.assigned_values.at(name);
  }
  UpdateCondition(restart_required_, pending_changes);
  return {};
}

bool SettingsReloader::ApplySetting(const std::string& name, const NodeConfiguration& changed) {
  if (handlers_.contains(name)) {
    handlers_.at(name)(changed);
    return true;
  }
  const auto* setting =
      std::ranges::find(kSecuritySettings, name, &SecuritySettingDefinition::name);
  if (setting == kSecuritySettings.end() || !IsPathSetting(name)) return false;
  std::string& path = configuration_.security.*setting->member;
  const std::string& changed_path = changed.security.*setting->member;
  // Open connections and other nodes depend on which protections are on.
  if (path.empty() || changed_path.empty()) return false;
  path = changed_path;
  return true;
}

void SettingsReloader::ReloadCredentials(bool requires_stable_content) {
  for (const ReloadableCredential& credential : ListCredentials()) {
    CredentialState& state = credential_states_.at(credential.name);
    const FileContents contents = ReadContents(credential);
    const bool is_stable = std::exchange(state.polled_contents, contents) == contents;
    if (contents == state.loaded_contents) {
      state.status = {};
    } else if (is_stable || !requires_stable_content) {
      state.status = credential.reload(files_);
      if (!state.status) continue;
      state.loaded_contents = contents;
      LogInfo("reloaded {} from {}", credential.name, fmt::join(credential.paths, ", "));
    }
  }
  ReportFailures();
}

void SettingsReloader::ReportFailures() {
  std::vector<std::string> failures;
  if (!configuration_status_) failures.push_back(configuration_status_.error().message);
  for (const auto& [name, state] : credential_states_) {
    if (!state.status) failures.push_back(state.status.error().message);
  }
  if (failures.empty()) return reload_failed_.Clear();
  const std::string detail =
      fmt::format("the previous values stay in use: {}", fmt::join(failures, "; "));
  // A condition logs only its first cause.
  if (std::exchange(reported_failures_, detail) != detail && reload_failed_.is_raised()) {
    LogWarning("{}", detail);
  }
  reload_failed_.Raise(detail);
}

}  // namespace pinkv
