#include "tools/redis/redis_location.h"

#include <charconv>
#include <ranges>
#include <utility>

#include "server/resp/numbers.h"

namespace pinkv {
namespace {

constexpr std::string_view kPlainScheme = "redis://";
constexpr std::string_view kTlsScheme = "rediss://";
constexpr uint16_t kDefaultPort = 6379;
constexpr const char* kSystemCaFile = "/etc/ssl/certs/ca-certificates.crt";

std::unexpected<Error> MakeUrlError(std::string_view cause) {
  return MakeError(ErrorCode::kInvalidArgument,
                   "invalid URL: {}; expected redis[s]://[USER@]HOST[:PORT][/DATABASE]", cause);
}

Result<std::string> DecodePercentEscapes(std::string_view text) {
  std::string decoded;
  for (size_t index = 0; index < text.size(); ++index) {
    auto byte = static_cast<uint8_t>(text[index]);
    if (byte == '%') {
      const std::string_view digits = text.substr(index + 1, 2);
      if (digits.size() < 2 ||
          std::from_chars(digits.begin(), digits.end(), byte, 16).ptr != digits.end()) {
        return MakeUrlError("a % in the user is not followed by two hex digits");
      }
      index += digits.size();
    }
    decoded.push_back(static_cast<char>(byte));
  }
  return decoded;
}

Status ParseHostsAndDatabase(std::string_view text, RedisLocation& location) {
  const size_t separator = text.find('/');
  if (separator != std::string_view::npos && separator + 1 < text.size()) {
    const std::optional<int64_t> database = ParseInteger(text.substr(separator + 1));
    if (!database || !std::in_range<uint32_t>(*database)) {
      return MakeUrlError("the database is not a number");
    }
    location.database = *database;
  }
  for (const auto part : std::views::split(text.substr(0, separator), ',')) {
    const std::string_view host(part.begin(), part.end());
    const bool has_port = host.contains(':') && !host.ends_with(']');
    Result<Endpoint> seed =
        ParseEndpoint(has_port ? std::string(host) : fmt::format("{}:{}", host, kDefaultPort));
    // The text may be a password whose "@HOST" is missing.
    if (!seed) return MakeUrlError("a host or port is invalid");
    location.seeds.push_back(std::move(*seed));
  }
  if (location.seeds.empty()) return MakeUrlError("the host is missing");
  return {};
}

}  // namespace

Result<RedisLocation> LoadRedisLocation(const RedisLocationFlags& flags,
                                        const char* password_variable) {
  std::string_view url = flags.url;
  const bool uses_tls = url.starts_with(kTlsScheme);
  if (!uses_tls && !url.starts_with(kPlainScheme)) return MakeUrlError("the scheme is unknown");
  url.remove_prefix(uses_tls ? kTlsScheme.size() : kPlainScheme.size());

  RedisLocation location{.credentials = {.user = "default"}};
  if (const size_t separator = url.rfind('@'); separator != std::string_view::npos) {
    const std::string_view user = url.substr(0, separator);
    if (user.contains(':')) {
      return MakeUrlError(
          fmt::format("it has a password, which every local user can read in a command line. Use "
                      "--redis-password-file or {} instead",
                      password_variable));
    }
    if (!user.empty()) {
      ASSIGN_OR_RETURN(location.credentials.user, DecodePercentEscapes(user));
    }
    url.remove_prefix(separator + 1);
  }
  RETURN_IF_ERROR(ParseHostsAndDatabase(url, location));

  SettingFiles files;
  ASSIGN_OR_RETURN(location.credentials.password,
                   Secret::Load(files, flags.password_file, password_variable));
  if (uses_tls) {
    const TlsOptions options{
        .ca_file = flags.tls_ca_file.empty() ? kSystemCaFile : flags.tls_ca_file,
        .certificate_file = flags.tls_cert_file,
        .key_file = flags.tls_key_file};
    ASSIGN_OR_RETURN(location.credentials.tls, TlsContext::Load(files, options));
  } else if (!flags.tls_ca_file.empty() || !flags.tls_cert_file.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "TLS files need a URL that starts with {}",
                     kTlsScheme);
  }
  return location;
}

}  // namespace pinkv
