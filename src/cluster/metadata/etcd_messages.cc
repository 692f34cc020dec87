// The gateway writes bytes as base64 and 64-bit integers as strings, and omits default values.
#include "cluster/metadata/etcd_messages.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>
#include <array>
#include <stdexcept>
#include <utility>

#include "cluster/metadata/json.h"

namespace pinkv {
namespace {

std::string EncodeBytes(std::string_view bytes) {
  return absl::Base64Escape({bytes.data(), bytes.size()});
}

std::string DecodeBytes(const std::string& text) {
  std::string bytes;
  if (!absl::Base64Unescape(text, &bytes)) throw std::invalid_argument("invalid base64");
  return bytes;
}

Revision DecodeRevision(const Json& text) { return std::stoll(text.get<std::string>()); }

Revision DecodeHeaderRevision(const Json& response) {
  return DecodeRevision(response.at("header").at("revision"));
}

MetadataEntry DecodeEntry(const Json& pair) {
  return {DecodeBytes(pair.at("key")), DecodeBytes(pair.value("value", "")),
          DecodeRevision(pair.at("mod_revision"))};
}

Json EncodePrefixRange(std::string_view prefix) {
  std::string end(prefix);
  ++end.back();
  return {{"key", EncodeBytes(prefix)}, {"range_end", EncodeBytes(end)}};
}

}  // namespace

std::string EncodeGetRequest(std::string_view key) {
  return FormatJson({{"key", EncodeBytes(key)}});
}

std::string EncodeListRequest(std::string_view prefix) {
  return FormatJson(EncodePrefixRange(prefix));
}

std::string EncodeWatchRequest(std::string_view prefix, Revision first_revision) {
  Json request = EncodePrefixRange(prefix);
  request["start_revision"] = std::to_string(first_revision);
  return FormatJson({{"create_request", request}});
}

std::string EncodeTransactionRequest(const MetadataTransaction& transaction) {
  Json comparisons = Json::array();
  for (const auto& [key, expected_revision] : transaction.conditions) {
    comparisons.push_back({{"key", EncodeBytes(key)},
                           {"target", "MOD"},
                           {"result", "EQUAL"},
                           {"mod_revision", std::to_string(expected_revision)}});
  }
  if (const auto& entry = transaction.required_entry) {
    comparisons.push_back({{"key", EncodeBytes(entry->first)},
                           {"target", "VALUE"},
                           {"result", "EQUAL"},
                           {"value", EncodeBytes(entry->second)}});
  }
  if (const auto& minimum = transaction.minimum_revision) {
    comparisons.push_back({{"key", EncodeBytes(minimum->key)},
                           {"target", "MOD"},
                           {"result", "GREATER"},
                           {"mod_revision", std::to_string(minimum->expected_revision - 1)}});
  }
  Json writes = Json::array();
  for (const auto& [key, value] : transaction.writes) {
    Json& write = writes.emplace_back()[value ? "request_put" : "request_delete_range"];
    write["key"] = EncodeBytes(key);
    if (value) write["value"] = EncodeBytes(*value);
  }
  return FormatJson({{"compare", comparisons}, {"success", writes}});
}

std::string EncodeAuthenticationRequest(std::string_view user, std::string_view password) {
  return FormatJson({{"name", user}, {"password", password}});
}

Result<std::string> DecodeAuthenticationResponse(std::string_view body) {
  auto token = ParseJson<std::string>(
      body, [](const Json& response) { return response.at("token").get<std::string>(); });
  // The token becomes an HTTP header.
  if (token && std::ranges::all_of(*token, absl::ascii_isgraph)) return token;
  return MakeError(ErrorCode::kMalformed, "the authentication response has no valid token");
}

Result<MetadataSnapshot> DecodeRangeResponse(std::string_view body) {
  return ParseJson<MetadataSnapshot>(body, [](const Json& response) {
    MetadataSnapshot snapshot{.revision = DecodeHeaderRevision(response)};
    for (const Json& pair : response.value("kvs", Json::array())) {
      snapshot.entries.push_back(DecodeEntry(pair));
    }
    return snapshot;
  });
}

Result<std::optional<Revision>> DecodeTransactionResponse(std::string_view body) {
  return ParseJson<std::optional<Revision>>(body, [](const Json& response) {
    const Revision revision = DecodeHeaderRevision(response);
    return response.value("succeeded", false) ? std::optional(revision) : std::nullopt;
  });
}

// The gRPC status codes are ambiguous and differ between versions of etcd. Its descriptions are
// stable, because its own client identifies errors by them.
ErrorCode DecodeErrorCode(std::string_view body) {
  constexpr auto kCodesByDescription = std::to_array<std::pair<std::string_view, ErrorCode>>(
      {{"authentication failed", ErrorCode::kUnauthenticated},
       {"invalid auth token", ErrorCode::kUnauthenticated},
       {"revision of auth store is old", ErrorCode::kUnauthenticated},
       {"revision in header is old", ErrorCode::kUnauthenticated},
       {"user name is empty", ErrorCode::kUnauthenticated},
       {"permission denied", ErrorCode::kPermissionDenied},
       {"authentication is not enabled", ErrorCode::kConflict}});
  for (const auto& [description, code] : kCodesByDescription) {
    if (body.contains(description)) return code;
  }
  return ErrorCode::kUnavailable;
}

std::optional<std::string> DecodeHealthAlarm(std::string_view body) {
  const auto reason = ParseJson<std::string>(
      body, [](const Json& response) { return response.value("reason", std::string()); });
  if (reason == "ALARM NOSPACE") return "alarm:NOSPACE";
  if (reason == "ALARM CORRUPT") return "alarm:CORRUPT";
  return std::nullopt;
}

Result<std::vector<std::string>> DecodeStatusAlarms(std::string_view body) {
  return ParseJson<std::vector<std::string>>(body, [](const Json& response) {
    std::vector<std::string> alarms = response.value("errors", std::vector<std::string>());
    std::erase_if(alarms, [](const std::string& error) { return !error.contains("alarm:"); });
    for (std::string& alarm : alarms) absl::StripTrailingAsciiWhitespace(&alarm);
    return alarms;
  });
}

Result<int64_t> DecodeStatusLogSurplus(std::string_view body) {
  return ParseJson<int64_t>(body, [](const Json& response) {
    return DecodeRevision(response.at("raftAppliedIndex")) - DecodeHeaderRevision(response);
  });
}

Result<std::vector<MetadataEntry>> DecodeWatchResponse(std::string_view line) {
  using Entries = std::vector<MetadataEntry>;
  return ParseJson<Entries>(line, [&](const Json& response) -> Result<Entries> {
    const Json result = response.value("result", Json::object());
    if (result.contains("compact_revision")) {
      return MakeError(ErrorCode::kUnavailable, "the history before revision {} is compacted",
                       DecodeRevision(result.at("compact_revision")));
    }
    if (result.empty() || result.value("canceled", false)) {
      return MakeError(DecodeErrorCode(line), "the watch was cancelled: {}", line);
    }
    Entries entries;
    for (const Json& event : result.value("events", Json::array())) {
      entries.push_back(DecodeEntry(event.at("kv")));
      if (event.value("type", "PUT") == "DELETE") entries.back().value.reset();
    }
    return entries;
  });
}

}  // namespace pinkv
