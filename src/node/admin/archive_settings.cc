#include "node/admin/archive_settings.h"

#include <algorithm>

#include "node/admin/cluster_update.h"

namespace pinkv {
namespace {

// `modify` is repeated after a conflict.
Task<Status> UpdateSettings(MetadataStore& metadata,
                            std::function<Status(const ClusterRecord&, ArchiveSettings&)> modify) {
  co_return co_await UpdateClusterRecord(metadata, [&](ClusterRecord& cluster) -> Result<bool> {
    const ArchiveSettings previous = cluster.archive.value_or(ArchiveSettings{});
    ArchiveSettings settings = previous;
    RETURN_IF_ERROR(modify(cluster, settings));
    settings.change_count = previous.change_count;
    if (settings == previous) return false;
    ++settings.change_count;
    cluster.archive = std::move(settings);
    return true;
  });
}

}  // namespace

Task<Status> StartArchive(MetadataStore& metadata, ArchiveSettings settings) {
  constexpr int64_t kMinDurationMillis = 1000;
  constexpr int64_t kMaxDurationMillis = 36'500 * (24h / 1ms);
  const auto [shortest, longest] = std::minmax(
      {settings.log_retention_ms, settings.retention_ms, settings.snapshot_interval_ms});
  if (shortest < kMinDurationMillis || longest > kMaxDurationMillis) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "each duration of an archive must be between 1s and 36500d");
  }
  settings.is_running = true;
  co_return co_await UpdateSettings(
      metadata, [&](const ClusterRecord& cluster, ArchiveSettings& current) -> Status {
        if (cluster.min_format_level < kVersion05FormatLevel) {
          return MakeError(ErrorCode::kUnavailable,
                           "an archive requires version 0.5 on every node; see the condition "
                           "upgrade_incomplete");
        }
        if (current.is_running && current.archive_id != settings.archive_id) {
          return MakeError(
              ErrorCode::kInvalidArgument,
              "the cluster writes another archive, to {}; run `pinkv archive stop` first",
              current.url);
        }
        current = settings;
        return {};
      });
}

Task<Status> StopArchive(MetadataStore& metadata) {
  return UpdateSettings(metadata, [](const ClusterRecord& /*cluster*/, ArchiveSettings& current) {
    current.is_running = false;
    return Status();
  });
}

}  // namespace pinkv
