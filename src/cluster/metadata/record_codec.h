// The keys and JSON values of the records in etcd. See docs/formats/etcd.md.
#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "cluster/metadata/records.h"

namespace pinkv {

inline constexpr std::string_view kMetadataPrefix = "/pinkv/";

// The last id that was assigned to an operation.
struct OperationCounterRecord {
  OperationId last_id;
};

// The whole key of a singleton record; otherwise the part before the id or name.
template <typename Record>
inline constexpr std::string_view kKeyPrefix = Record::kUndefined;
template <>
inline constexpr std::string_view kKeyPrefix<ClusterRecord> = "/pinkv/cluster";
template <>
inline constexpr std::string_view kKeyPrefix<OperationCounterRecord> = "/pinkv/operation-counter";
template <>
inline constexpr std::string_view kKeyPrefix<NodeRecord> = "/pinkv/nodes/";
template <>
inline constexpr std::string_view kKeyPrefix<PortRecord> = "/pinkv/ports/";
template <>
inline constexpr std::string_view kKeyPrefix<ShardRecord> = "/pinkv/shards/";
template <>
inline constexpr std::string_view kKeyPrefix<PlacementRecord> = "/pinkv/placements/";
template <>
inline constexpr std::string_view kKeyPrefix<RoutingRecord> = "/pinkv/routes/";
template <>
inline constexpr std::string_view kKeyPrefix<RecoveryRecord> = "/pinkv/recoveries/";
template <>
inline constexpr std::string_view kKeyPrefix<OperationRecord> = "/pinkv/operations/";

template <typename Record>
std::string MakeRecordKey(const auto& id) {
  return fmt::format("{}{}", kKeyPrefix<Record>, id);
}

template <typename Record>
std::string GetRecordKey(const Record& record) {
  if constexpr (requires { record.id; }) {
    return MakeRecordKey<Record>(record.id);
  } else if constexpr (requires { record.name; }) {
    return MakeRecordKey<Record>(record.name);
  } else {
    return std::string(kKeyPrefix<Record>);
  }
}

// A node below this level refuses the encoding of `record`, and so does not start.
uint32_t GetRequiredFormatLevel(const ClusterRecord& record);

// Strings must be UTF-8; other bytes are stored as U+FFFD.
template <typename Record>
std::string EncodeRecord(const Record& record);

// Ignores unknown fields. Fails with kUnsupportedVersion or kMalformed.
template <typename Record>
Result<Record> DecodeRecord(std::string_view key, std::string_view value);

// The names in etcd and in `pinkv status`.
std::string_view GetName(OperationType type);
std::string_view GetName(OperationState state);

}  // namespace pinkv
