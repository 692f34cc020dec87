#include "node/etcd_restore_check.h"

#include <algorithm>

#include "base/logging.h"
#include "base/serialization.h"
#include "io/state_file.h"
#include "metadata/record_access.h"

namespace pinkv {
namespace {

constexpr uint32_t kBaselineFormatVersion = 1;
// A member does not read its revision and its log index atomically. That never makes the surplus
// of an unrestored etcd negative, because its log begins with entries without a revision.
constexpr int64_t kSurplusTolerance = 8;
// A member that is installing a snapshot from its leader reports a low surplus for a moment.
constexpr int kReadingCount = 4;
constexpr Duration kReadingInterval = 500ms;

struct Baseline {
  uint32_t recovery_count = 0;
  uint64_t recovery_id = 0;
  int64_t min_surplus = 0;  // Negative only if etcd had been restored before.
};

Task<std::optional<Baseline>> ReadBaseline(StateFile& file) {
  const auto bytes = co_await file.Read();
  if (bytes && !*bytes) co_return std::nullopt;
  const Result<Baseline> baseline =
      bytes ? Decode<Baseline>(**bytes) : std::unexpected(bytes.error());
  if (baseline) co_return *baseline;
  LogWarning("ignoring the saved position of etcd's log: {}", baseline.error());
  co_return std::nullopt;
}

// Returns the first reading of at least `expected`, or else the highest one.
Task<Result<int64_t>> MeasureSurplus(Runtime& runtime, MetadataStore& metadata, int64_t expected) {
  Result<int64_t> highest = co_await metadata.FetchLogSurplus();
  for (int count = 1; count < kReadingCount; ++count) {
    if (highest ? *highest >= expected
                : highest.error().code == ErrorCode::kNotFound ||
                      highest.error().message.contains("permission denied")) {
      break;
    }
    co_await runtime.Sleep(kReadingInterval);
    const Result<int64_t> surplus = co_await metadata.FetchLogSurplus();
    if (!highest || (surplus && *surplus > *highest)) highest = surplus;
  }
  co_return highest;
}

}  // namespace

Task<Status> CheckEtcdNotRestored(Runtime& runtime, MetadataStore& metadata,
                                  std::string data_directory, bool is_bound) {
  Result<int64_t> surplus = co_await MeasureSurplus(runtime, metadata, INT64_MIN);
  if (!surplus) {
    if (surplus.error().code != ErrorCode::kNotFound) {
      LogInfo("cannot check whether etcd was restored from a snapshot: {}", surplus.error());
    }
    co_return {};
  }
  auto cluster = co_await FetchRecordOr(metadata, ClusterRecord{});
  while (!cluster) {
    LogWarning("cannot read the cluster record, retrying: {}", cluster.error());
    co_await runtime.Sleep(kReadingInterval);
    cluster = co_await FetchRecordOr(metadata, ClusterRecord{});
  }
  const Baseline current{cluster->record.recovery_count,
                         cluster->record.recovery_source.recovery_id,
                         *surplus >= 0 ? 0 : *surplus - kSurplusTolerance};
  StateFile file(runtime, std::move(data_directory), "etcd-baseline", kBaselineFormatVersion);
  const std::optional<Baseline> saved = co_await ReadBaseline(file);
  // Version 0.3 erases the id when it rewrites the cluster record.
  const bool is_new_recovery =
      saved && (current.recovery_count > saved->recovery_count ||
                (current.recovery_id != 0 && current.recovery_id != saved->recovery_id));
  if (!is_bound || !saved || is_new_recovery) {
    if (const Status status = co_await file.Write(Encode(current)); !status) {
      LogWarning("cannot save the position of etcd's log: {}", status.error());
    }
    co_return {};
  }
  const int64_t expected = saved->min_surplus;
  if (*surplus < expected) {
    surplus = (co_await MeasureSurplus(runtime, metadata, expected)).value_or(*surplus);
  }
  if (*surplus >= expected) co_return {};
  co_return MakeError(ErrorCode::kInvalidArgument,
                      "etcd has lost writes, or may have: it was restored from a snapshot, because "
                      "its revision exceeds its log index by {}; stop all nodes and use `pinkv "
                      "recover-etcd`",
                      -*surplus);
}

}  // namespace pinkv
