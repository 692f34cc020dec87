#include "cluster/metadata/view_records.h"

#include <map>

namespace pinkv {
namespace {

constexpr size_t kRecordsPerYield = 8;

template <typename Id, typename Record>
Task<> EncodeRecords(Runtime& runtime, const std::map<Id, Versioned<Record>>& records,
                     std::vector<MetadataEntry>& entries) {
  for (const auto& [id, entry] : records) {
    entries.push_back({GetRecordKey(entry.record), EncodeRecord(entry.record), entry.revision});
    if (entries.size() % kRecordsPerYield == 0) co_await runtime.Yield();
  }
}

}  // namespace

MetadataEntry FindNewestRecord(const ClusterView& view) {
  MetadataEntry newest{.key = std::string(kKeyPrefix<ClusterRecord>),
                       .revision = view.cluster_revision};
  const auto visit_records = [&](const auto& records) {
    for (const auto& [id, entry] : records) {
      if (entry.revision > newest.revision) {
        newest = {.key = GetRecordKey(entry.record), .revision = entry.revision};
      }
    }
  };
  visit_records(view.nodes);
  visit_records(view.shards);
  visit_records(view.placements);
  visit_records(view.routes);
  return newest;
}

Task<std::vector<MetadataEntry>> EncodeViewRecords(Runtime& runtime, const ClusterView& view) {
  const ClusterRecord& cluster = view.cluster.value();
  std::vector<MetadataEntry> entries = {
      {GetRecordKey(cluster), EncodeRecord(cluster), view.cluster_revision}};
  co_await EncodeRecords(runtime, view.nodes, entries);
  co_await EncodeRecords(runtime, view.shards, entries);
  co_await EncodeRecords(runtime, view.placements, entries);
  co_await EncodeRecords(runtime, view.routes, entries);
  co_await EncodeRecords(runtime, view.recoveries, entries);
  co_return entries;
}

}  // namespace pinkv
