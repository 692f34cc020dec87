#include "node/admin/metrics.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <map>

namespace pinkv {
namespace {

constexpr std::string_view kStandbyLagHelp = "Age of the source's state that a standby has.";
constexpr std::string_view kArchiveEndHelp = "Unix time up to which the log is archived.";

using BucketCounts = std::array<uint64_t, LatencyHistogram::kBucketCount>;

// Groups samples by metric, as the format requires.
class MetricWriter {
 public:
  void AddGauge(std::string_view name, std::string_view help, std::string_view labels, auto value) {
    AddSample(GetFamily(name, "gauge", help), name, labels, value);
  }

  void AddCounter(std::string_view name, std::string_view help, std::string_view labels,
                  auto value) {
    AddSample(GetFamily(name, "counter", help), name, labels, value);
  }

  void AddHistogram(const std::string& name, std::string_view help, std::string_view labels,
                    const BucketCounts& counts, double sum_seconds) {
    std::string& family = GetFamily(name, "histogram", help);
    uint64_t count = 0;
    for (size_t bucket = 0; bucket < LatencyHistogram::kBucketCount; ++bucket) {
      const std::string bound =
          bucket + 1 == LatencyHistogram::kBucketCount
              ? "+Inf"
              : fmt::to_string(LatencyHistogram::GetUpperBound(bucket) / 1.0s);
      count += counts[bucket];
      AddSample(family, name + "_bucket",
                fmt::format("{}{}le=\"{}\"", labels, labels.empty() ? "" : ",", bound), count);
    }
    AddSample(family, name + "_sum", labels, sum_seconds);
    AddSample(family, name + "_count", labels, count);
  }

  void AddHistogram(const std::string& name, std::string_view help, std::string_view labels,
                    const LatencyHistogram& histogram) {
    AddHistogram(name, help, labels, histogram.counts, ToFractionalSeconds(histogram.sum));
  }

  // A metric that is described even if it has no sample. `samples` are values by label set.
  void AddFamily(std::string_view name, std::string_view type, std::string_view help,
                 const std::map<std::string, uint64_t>& samples) {
    std::string& family = GetFamily(name, type, help);
    for (const auto& [labels, value] : samples) AddSample(family, name, labels, value);
  }

  std::string ToString() const {
    std::string text;
    for (const auto& [name, family] : families_) text += family;
    return text;
  }

 private:
  std::string& GetFamily(std::string_view name, std::string_view type, std::string_view help) {
    std::string& family = families_[std::string(name)];
    if (family.empty())
      family = fmt::format("# HELP pinkv_{0} {1}\n# TYPE pinkv_{0} {2}\n", name, help, type);
    return family;
  }

  static void AddSample(std::string& family, std::string_view name, std::string_view labels,
                        auto value) {
    family += fmt::format("pinkv_{}{{{}}} {}\n", name, labels, static_cast<double>(value));
  }

  std::map<std::string, std::string> families_;
};

std::string FormatLabel(std::string_view name, const std::string& value) {
  return fmt::format("{}=\"{}\"", name,
                     absl::StrReplaceAll(value, {{"\\", "\\\\"}, {"\"", "\\\""}, {"\n", "\\n"}}));
}

void AddNodeMetrics(MetricWriter& writer, const NodeReport& report,
                    const NodeResources& resources) {
  writer.AddGauge("node_info", "Always 1.",
                  FormatLabel("node", report.name) + "," + FormatLabel("version", report.version),
                  1);
  writer.AddGauge("start_time_seconds", "Unix time at which the node started.", "",
                  report.started_at / 1000);
  writer.AddGauge("connections", "Open client connections.", "", report.connection_count);
  writer.AddGauge("etcd_revision", "Revision of the node's cluster view.", "", report.revision);
  writer.AddGauge("lease_bytes", "Disk bytes that only leases retain.", "", report.lease_bytes);
  writer.AddGauge("lease_cap_bytes", "The lease-cap setting.", "", report.lease_cap_bytes);
  writer.AddCounter("leases_revoked_total", "Leases revoked for the cap.", "",
                    report.leases_revoked);
  writer.AddGauge("resident_memory_bytes", "Resident set size.", "", resources.resident_bytes);
  writer.AddGauge("memory_limit_bytes", "The memory setting.", "", resources.memory_limit_bytes);
  writer.AddGauge("free_disk_bytes", "Free space for the data directory.", "",
                  report.free_disk_bytes);
  writer.AddGauge("log_write_limit",
                  "Log writes per second allowed under an IOPS cap; 0 without one.", "",
                  resources.log_write_limit);
  writer.AddGauge("cold_read_cap", "Value reads per second at which the disk stalled; 0 if none.",
                  "", resources.cold_read_cap);
  writer.AddGauge("stolen_cpu_ratio", "The share of the CPU time that the hypervisor withholds.",
                  "", resources.stolen_cpu_ratio);
  writer.AddCounter("cpu_seconds_per_core_total", "CPU time, divided by the usable cores.", "",
                    static_cast<double>(resources.activity.cpu_time_per_core_us) / 1e6);
}

void AddPacingMetrics(MetricWriter& writer, const PacingStatistics& pacing) {
  writer.AddHistogram("log_write_seconds", "Durable writes to the logs.", "", pacing.log_writes);
  writer.AddHistogram(
      "log_round_trip_seconds",
      "Round trips of the log streams that clients waited for, without disk writes.", "",
      pacing.round_trips);
  for (const PacingStatistics::Queue& queue : pacing.queues) {
    const std::string label = fmt::format(R"(work="{}")", queue.name);
    writer.AddCounter("background_bytes_total", "Bytes that background work was charged.", label,
                      queue.byte_count);
    for (size_t index = 0; index < kRateLimitNames.size(); ++index) {
      if (index > 0 && queue.limited_seconds[index] == 0) continue;
      writer.AddCounter(
          "background_limited_seconds_total",
          "Time in which background work has used all of the rate that a limit allows.",
          fmt::format(R"({},limit="{}")", label, kRateLimitNames[index]),
          queue.limited_seconds[index]);
    }
  }
  for (const auto& [resource, rate] : {std::pair("disk", pacing.disk_rate),
                                       {"incoming", pacing.incoming_rate},
                                       {"outgoing", pacing.outgoing_rate}}) {
    writer.AddGauge("background_limit_bytes_per_second",
                    "The rate that background work may use; 0 without a limit.",
                    fmt::format(R"(resource="{}")", resource), rate.value_or(0));
  }
}

void AddRequestMetrics(MetricWriter& writer, const CopyActivity& copy, const std::string& shard) {
  // The series of these start at 0, so that rate() sees the first error.
  constexpr std::string_view kCommonCodes[] = {"ERR", "TRYAGAIN", "CLUSTERDOWN",
                                               kUnknownOutcomeCode};
  for (size_t index = 0; index < kErrorCodes.size(); ++index) {
    if (copy.error_counts[index] == 0 &&
        std::ranges::count(kCommonCodes, kErrorCodes[index]) == 0) {
      continue;
    }
    writer.AddCounter("copy_errors_total", "Error replies, and writes with an unknown outcome.",
                      fmt::format(R"({},code="{}")", shard, kErrorCodes[index]),
                      copy.error_counts[index]);
  }
  for (const auto& [family, activity] : copy.families) {
    const std::string labels =
        fmt::format(R"({},family="{}",access="{}")", shard, family.name, family.access);
    writer.AddCounter("copy_commands_total", "Requests that were not redirected or refused.",
                      labels, activity.call_count);
    BucketCounts counts{};
    for (size_t bucket = 0; bucket < RequestLatencies::kBucketCount; ++bucket) {
      counts[std::min(bucket / RequestLatencies::kBucketsPerDoubling, counts.size() - 1)] +=
          activity.latencies.counts[bucket];
    }
    writer.AddHistogram("copy_request_duration_seconds",
                        "From a request's arrival to its reply, estimated from a sample.", labels,
                        counts, activity.latencies.sum_seconds);
  }
  for (const auto& [access, stage_seconds] : copy.stage_seconds) {
    for (size_t index = 0; index < stage_seconds.size(); ++index) {
      writer.AddCounter(
          "copy_request_stage_seconds_total",
          "Time of the requests in each stage, estimated from a sample.",
          fmt::format(R"({},access="{}",stage="{}")", shard, access, kRequestStageNames[index]),
          stage_seconds[index]);
    }
  }
}

void AddActivityMetrics(MetricWriter& writer, const CopyActivity& copy) {
  const std::string shard = FormatLabel("shard", std::to_string(copy.shard.value));
  AddRequestMetrics(writer, copy, shard);
  writer.AddGauge("copy_cache_memory_bytes", "Memory of the value and range caches.", shard,
                  copy.cache_memory_bytes);
  writer.AddCounter("copy_cold_reads_total", "Values that were not in the cache.", shard,
                    copy.cold_read_count);
  writer.AddCounter("copy_cache_lookups_total", "Uses of a value or of a large collection.", shard,
                    copy.cache_lookup_count);
  writer.AddCounter("copy_cache_misses_total", "Lookups that the caches did not answer.", shard,
                    copy.cache_miss_count);
  writer.AddCounter("copy_disk_reads_total", "Reads of values and of collection blocks.", shard,
                    copy.disk_read_count);
  writer.AddCounter("copy_keyspace_hits_total", "Keys that read-only requests found.", shard,
                    copy.storage.found_key_count);
  writer.AddCounter("copy_keyspace_misses_total", "Keys that read-only requests did not find.",
                    shard, copy.storage.absent_key_count);
  writer.AddCounter("copy_expired_keys_total", "Expired keys that the copy deleted as primary.",
                    shard, copy.storage.expired_key_count);
}

void AddConditionMetrics(MetricWriter& writer, const NodeReport& report,
                         const NodeResources& resources) {
  std::map<std::string, uint64_t> raised;
  for (const ConditionReport& condition : report.conditions) {
    raised[fmt::format(R"({},severity="{}",shard="{}")", FormatLabel("name", condition.name),
                       GetSeverityName(condition.severity),
                       condition.shard ? std::to_string(condition.shard->value) : "")] = 1;
  }
  writer.AddFamily("condition", "gauge", "1 for each raised condition.", raised);
  std::map<std::string, uint64_t> hot_slots;
  for (const CopyReport& copy : report.copies) {
    if (!copy.saturation || !copy.saturation->hot_slot) continue;
    hot_slots[FormatLabel("shard", std::to_string(copy.shard.value))] =
        copy.saturation->hot_slot->value;
  }
  writer.AddFamily("shard_hot_slot", "gauge", "The slot with most of a saturated shard's load.",
                   hot_slots);
  std::map<std::string, uint64_t> counts;
  for (const auto& [name, count] : resources.unhealthy_counts) {
    counts[FormatLabel("name", name)] = count;
  }
  writer.AddFamily("unhealthy_total", "counter", "Times that an unhealthy condition was raised.",
                   counts);
}

void AddArchiveMetrics(MetricWriter& writer, const archive::CursorState& cursor,
                       const std::string& shard) {
  writer.AddGauge("archive_end_timestamp_seconds", kArchiveEndHelp, shard,
                  static_cast<double>(cursor.archived_time) / 1000);
  writer.AddGauge("archive_restorable", "1 if the archive has the snapshot that its log needs.",
                  shard, !cursor.needs_snapshot);
  if (cursor.restorable_from == 0) return;
  writer.AddGauge("archive_start_timestamp_seconds",
                  "Unix time at which the latest restorable interval starts.", "",
                  static_cast<double>(cursor.restorable_from) / 1000);
}

void AddCopyMetrics(MetricWriter& writer, const CopyReport& copy) {
  const std::string shard = FormatLabel("shard", std::to_string(copy.shard.value));
  const StoreReport& store = copy.store;
  writer.AddGauge("copy_serving", "1 if the copy serves clients.", shard, copy.is_serving);
  writer.AddGauge("copy_primary", "1 if the copy serves as primary.", shard, copy.is_primary);
  writer.AddGauge("copy_epoch", "The epoch that the copy has promised.", shard, copy.epoch.value);
  writer.AddGauge("copy_keys", "Keys in owned slots.", shard, store.key_count);
  writer.AddGauge("copy_disk_bytes", "Size of the data files.", shard, store.disk_bytes);
  writer.AddGauge("copy_index_memory_bytes", "Memory that cannot be evicted.", shard,
                  store.index_memory_bytes);
  writer.AddCounter("copy_log_bytes_total", "The end address of the log.", shard,
                    store.end_address.value);
  writer.AddCounter("copy_checkpoints_total", "Published checkpoints.", shard,
                    store.checkpoint_count);
  writer.AddCounter("copy_requests_total", "Client requests.", shard, copy.request_count);
  writer.AddHistogram("copy_commit_wait_seconds", "Waits of replies for a commit or confirmation.",
                      shard, copy.commit_waits);
  if (!copy.is_primary) return;
  if (copy.archive) AddArchiveMetrics(writer, *copy.archive, shard);
  if (copy.standby_lag_ms) {
    writer.AddGauge("standby_lag_seconds", kStandbyLagHelp, shard,
                    static_cast<double>(*copy.standby_lag_ms) / 1000);
  }
  writer.AddGauge(
      "shard_caught_up_copies", "Copies that have the primary's recent log.", shard,
      1 + std::ranges::count_if(copy.followers, &ReplicationStatus::Replica::is_caught_up));
}

// Each operation appears on one node only: the one that receives its data.
void AddOperationMetrics(MetricWriter& writer, const NodeReport& report,
                         const OperationRecord& operation) {
  const bool is_sync =
      operation.type == OperationType::kSync && operation.target_node == report.name;
  const bool is_migration = operation.type == OperationType::kMigration &&
                            std::ranges::any_of(report.copies, [&](const CopyReport& copy) {
                              return copy.is_primary && copy.shard == operation.shard;
                            });
  if (operation.IsFinished() || (!is_sync && !is_migration)) return;
  const std::string labels = fmt::format(R"(operation="{}",shard="{}",type="{}")", operation.id,
                                         operation.shard, is_sync ? "sync" : "migration");
  writer.AddGauge("move_done_bytes", "Bytes that an unfinished move has copied.", labels,
                  operation.bytes_done);
  writer.AddGauge("move_size_bytes", "Bytes that it has to copy, as far as known.", labels,
                  operation.bytes_total);
  writer.AddGauge("move_attempt", "Its attempt, from 1.", labels, operation.attempt);
}

}  // namespace

std::string FormatMetrics(const NodeReport& report, const ClusterView& view,
                          const NodeResources& resources) {
  MetricWriter writer;
  AddNodeMetrics(writer, report, resources);
  AddPacingMetrics(writer, resources.pacing);
  AddConditionMetrics(writer, report, resources);
  writer.AddFamily("archive_end_timestamp_seconds", "gauge", kArchiveEndHelp, {});
  writer.AddFamily("standby_lag_seconds", "gauge", kStandbyLagHelp, {});
  for (const CopyReport& copy : report.copies) AddCopyMetrics(writer, copy);
  for (const CopyActivity& copy : resources.activity.copies) AddActivityMetrics(writer, copy);
  writer.AddGauge("last_backup_timestamp_seconds",
                  "Unix time at which the last complete backup started; 0 if there is none.", "",
                  view.cluster ? view.cluster->last_backup_at / 1000 : 0);
  for (const auto& [id, operation] : view.operations)
    AddOperationMetrics(writer, report, operation.record);
  return writer.ToString();
}

}  // namespace pinkv
