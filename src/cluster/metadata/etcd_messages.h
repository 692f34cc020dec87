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
// Classifies the body of a response with an HTTP error, or the line that cancels a watch:
//   kUnauthenticated   A wrong password, or a token that is missing or has expired.
//   kPermissionDenied  Version 3.4 also reports this for a watch with an expired token, and for a
//                      client certificate without a token.
//   kConflict          A login, although authentication is not enabled.
//   kUnavailable       Anything else.
ErrorCode DecodeErrorCode(std::string_view body);
// The alarm that a failed response of /health names, like "alarm:NOSPACE".
std::optional<std::string> DecodeHealthAlarm(std::string_view body);
// The alarms among the errors in a member's status, each like "memberID:7 alarm:NOSPACE".
Result<std::vector<std::string>> DecodeStatusAlarms(std::string_view body);
// See MetadataStore::FetchLogSurplus.
Result<int64_t> DecodeStatusLogSurplus(std::string_view body);
// One line of a watch stream. Fails with kUnavailable if the line ends the watch.
Result<std::vector<MetadataEntry>> DecodeWatchResponse(std::string_view line);

}  // namespace pinkv
