#include "node/supervision/etcd_restore_check.h"

#include <algorithm>
#include <cstdlib>

#include "base/logging.h"
#include "base/serialization.h"
#include "cluster/metadata/record_access.h"
#include "runtime/async/state_file.h"

namespace pinkv {
namespace {

constexpr uint32_t kBaselineFormatVersion = 1;
// A member raises its revision before its applied index. That never makes the surplus of an
// unrestored etcd negative, because its log begins with entries without a revision.
constexpr int64_t kSurplusTolerance = 64;
constexpr int kAttemptsPerWarning = 20;
constexpr Duration kRetryDelay = 500ms;

struct Baseline {
  uint32_t recovery_count = 0;
  uint64_t recovery_id = 0;
  int64_t min_surplus = 0;  // 0 unless etcd had been restored before.
};

// The surplus of a restored etcd grows again, for example with each `pinkv status`.
constexpr int64_t kRestoreDetected = INT64_MAX;

struct Reading {
  ClusterRecord cluster;
  // A member does not read its revision and its log index atomically, so each write that it applies
  // meanwhile changes the reported surplus by one.
  int64_t min_surplus = 0;
  int64_t max_surplus = 0;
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

Task<Result<Revision>> ReadRevision(MetadataStore& metadata) {
  CO_ASSIGN_OR_RETURN(const MetadataSnapshot snapshot,
                      co_await metadata.List(std::string(kKeyPrefix<ClusterRecord>)));
  co_return snapshot.revision;
}

std::unexpected<Error> MakePermissionError(const Error& denial) {
  return MakeError(ErrorCode::kInvalidArgument,
                   "etcd denies this node the request Maintenance.Status, without which it cannot "
                   "detect an etcd that was restored from a snapshot; grant the role root to its "
                   "etcd-user, or use a release of etcd that shows the status to every user: {}",
                   denial);
}

// The linearizable read waits for a member that is installing a snapshot from its leader, and would
// report a low surplus meanwhile.
Task<Result<Reading>> TryReadSurplus(MetadataStore& metadata) {
  CO_ASSIGN_OR_RETURN(auto cluster, co_await FetchRecordOr(metadata, ClusterRecord{}));
  CO_ASSIGN_OR_RETURN(const Revision first_revision, co_await ReadRevision(metadata));
  const Result<int64_t> surplus = co_await metadata.FetchLogSurplus();
  if (!surplus && surplus.error().code == ErrorCode::kPermissionDenied) {
    co_return MakePermissionError(surplus.error());
  }
  CO_RETURN_IF_ERROR(surplus);
  CO_ASSIGN_OR_RETURN(const Revision last_revision, co_await ReadRevision(metadata));
  const int64_t write_count = std::abs(last_revision - first_revision);
  co_return Reading{std::move(cluster.record), *surplus - write_count, *surplus + write_count};
}

// Fails only if etcd denies the status.
Task<Result<Reading>> ReadSurplus(Runtime& runtime, MetadataStore& metadata) {
  for (int attempt = 1;; ++attempt) {
    Result<Reading> reading = co_await TryReadSurplus(metadata);
    if (reading || reading.error().code == ErrorCode::kInvalidArgument) co_return reading;
    if (attempt % kAttemptsPerWarning == 0) {
      LogWarning("cannot check yet whether etcd was restored from a snapshot: {}", reading.error());
    }
    co_await runtime.Sleep(kRetryDelay);
  }
}

// The result is never positive, so no wrong reading can make a node refuse an unrestored etcd.
Baseline MakeBaseline(const Reading& reading) {
  return {reading.cluster.recovery_count, reading.cluster.recovery_source.recovery_id,
          reading.min_surplus >= 0 ? 0 : reading.min_surplus - kSurplusTolerance};
}

}  // namespace

Task<Status> CheckEtcdStatusPermission(MetadataStore& metadata) {
  CO_RETURN_IF_ERROR(co_await TryReadSurplus(metadata));
  co_return {};
}

Task<Status> CheckEtcdNotRestored(Runtime& runtime, MetadataStore& metadata,
                                  std::string data_directory, bool is_bound) {
  if (const auto surplus = co_await metadata.FetchLogSurplus();
      !surplus && surplus.error().code == ErrorCode::kNotFound) {
    co_return {};
  }
  CO_ASSIGN_OR_RETURN(const Reading reading, co_await ReadSurplus(runtime, metadata));
  StateFile file(runtime, std::move(data_directory), "etcd-baseline", kBaselineFormatVersion);
  const std::optional<Baseline> saved = co_await ReadBaseline(file);
  Baseline baseline = MakeBaseline(reading);
  // Version 0.3 erases the id when it rewrites the cluster record.
  if (is_bound && saved && baseline.recovery_count <= saved->recovery_count &&
      (baseline.recovery_id == 0 || baseline.recovery_id == saved->recovery_id)) {
    baseline = {saved->recovery_count, saved->recovery_id,
                std::max(baseline.min_surplus, saved->min_surplus)};
    if (reading.max_surplus < saved->min_surplus) {
      CO_ASSIGN_OR_RETURN(const Reading confirmation, co_await ReadSurplus(runtime, metadata));
      if (confirmation.max_surplus < saved->min_surplus) baseline.min_surplus = kRestoreDetected;
    }
  }
  if (const Status status = co_await file.Write(Encode(baseline)); !status) {
    LogWarning("cannot save the position of etcd's log: {}", status.error());
  }
  if (baseline.min_surplus != kRestoreDetected) co_return {};
  co_return MakeError(
      ErrorCode::kInvalidArgument,
      "etcd has lost writes, or may have: its log has restarted, so it was restored "
      "from a snapshot; stop all nodes and use `pinkv recover-etcd`. If the original "
      "etcd is back, delete the file etcd-baseline in the data directory instead");
}

}  // namespace pinkv
