// The JSON bodies of etcd's v3 gateway. A malformed response fails with kMalformed.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/metadata/metadata_store.h"

namespace pinkv {

std::string EncodeGetRequest(std::string_view key);
// In these two, `prefix` is not empty and does not end with byte 0xff.
std::string EncodeListRequest(std::string_view prefix);
std::string EncodeWatchRequest(std::string_view prefix, Revision first_revision);
std::string EncodeTransactionRequest(const MetadataTransaction& transaction);
std::string EncodeAuthenticationRequest(std::string_view user, std::string_view password);

// Returns the token. An error does not quote `body`.
Result<std::string> DecodeAuthenticationResponse(std::string_view body);
Result<MetadataSnapshot> DecodeRangeResponse(std::string_view body);
// Returns nullopt if a condition failed.
Result<std::optional<Revision>> DecodeTransactionResponse(std::string_view body);
// The alarms among the errors in a member's status, each like "memberID:7 alarm:NOSPACE".
Result<std::vector<std::string>> DecodeStatusAlarms(std::string_view body);
// See MetadataStore::FetchLogSurplus.
Result<int64_t> DecodeStatusLogSurplus(std::string_view body);
// One line of a watch stream. Fails with kUnavailable if the line ends the watch.
Result<std::vector<MetadataEntry>> DecodeWatchResponse(std::string_view line);

}  // namespace pinkv
