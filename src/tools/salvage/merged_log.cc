#include "tools/salvage/merged_log.h"

#include <algorithm>
#include <ranges>

#include "storage/store/source_table.h"

namespace pinkv::salvage {
namespace {

void UpdateMetadata(CheckpointMetadata& metadata, const Batch& batch, const ShardChange& change) {
  if (change.owned_slots) metadata.owned_slots = *change.owned_slots;
  if (change.migration_state) metadata.migration_state = *change.migration_state;
  metadata.SetLostSlots(change.UpdateLostSlots(metadata.GetLostSlots()));
  if (change.property_updates) {
    if (!metadata.properties) metadata.properties.emplace();
    metadata.properties->Apply(*change.property_updates);
  }
  SourceTable sources;
  sources.ImportSlots(metadata.sources, ~(change.dropped_slots | change.imported_slots));
  if (change.source) sources.ApplyChange(*change.source);
  metadata.sources = sources.ExportSlots(SlotSet::All());
  if (!change.expiry) return;
  metadata.expiry_state = change.expiry->state;
  if (change.expiry->resets_time) metadata.logged_time = batch.logged_time;
}

}  // namespace

Task<Status> MergedLog::Load(std::span<const SourceCopy> sources, SalvageReport& report) {
  const LogPosition& cut = sources.front().cut();
  std::optional<LogPosition> last_unreadable_tail;  // The position after which it begins.
  for (const SourceCopy& source : sources) {
    const LogAddress from = source.has_checkpoint() ? source.cut().address : cut.address;
    LogPosition end = source.cut();
    const auto add_batch = [&](const Batch& batch, std::string_view encoded) {
      batches_.try_emplace(batch.end, encoded);
      end = std::max(end, batch.end);
    };
    if (co_await VisitIntactBatches(source, from, add_batch, report)) {
      last_unreadable_tail = std::max(last_unreadable_tail.value_or(end), end);
    }
  }
  metadata_ = sources.front().manifest.metadata;
  contiguous_from_ = cut.address;
  boundary_checksums_ = {cut.checksum};
  const std::vector<Batch> batches = SelectBatches(cut);
  for (const Batch& batch : std::views::reverse(batches)) {
    if (batch.end.address != contiguous_from_) continue;
    contiguous_from_ = batch.address;
    boundary_checksums_.insert(batch.previous_checksum);
  }
  for (const Batch& batch : batches) {
    const bool is_after_cut = batch.address >= cut.address;
    if (const LogAddress end = metadata_.cut.position.address; batch.address > end) {
      report.losses.push_back(
          fmt::format("the writes at log addresses {} to {} are lost; their keys are unknown", end,
                      batch.address));
      last_gap_end_ = batch.address;
    }
    CO_RETURN_IF_ERROR(AddBatch(batch, is_after_cut));
    co_await sources.front().registry->runtime().Yield();
  }
  if (const LogPosition& end = metadata_.cut.position; last_unreadable_tail >= end) {
    report.losses.push_back(fmt::format(
        "the writes after log address {} are lost; their keys are unknown", end.address));
    has_lost_tail_ = true;
  }
  co_return {};
}

std::vector<Batch> MergedLog::SelectBatches(const LogPosition& cut) const {
  std::map<std::pair<LogAddress, uint64_t>, std::string_view> by_end;
  for (const auto& [end, encoded] : batches_) by_end[{end.address, end.checksum}] = encoded;
  std::vector<Batch> selected;
  // Its epoch is an upper bound.
  LogPosition position = batches_.empty() ? cut : std::max(cut, batches_.rbegin()->first);
  while (true) {
    if (const auto entry = by_end.find({position.address, position.checksum});
        entry != by_end.end()) {
      std::string_view encoded = entry->second;
      const Batch& batch = selected.emplace_back(ReadBatch(encoded).value());
      position = {batch.end.epoch, batch.address, batch.previous_checksum};
      continue;
    }
    const auto earlier =
        std::find_if(std::make_reverse_iterator(batches_.lower_bound(position)), batches_.rend(),
                     [&](const auto& entry) { return entry.first.address < position.address; });
    if (position.address > cut.address && (earlier == batches_.rend() || earlier->first < cut)) {
      position = cut;
    } else if (earlier != batches_.rend()) {
      position = earlier->first;
    } else {
      break;
    }
  }
  std::ranges::reverse(selected);
  return selected;
}

Status MergedLog::AddBatch(const Batch& batch, bool is_after_cut) {
  if (is_after_cut) {
    AdvanceOrigin(metadata_.cut, batch.end);
    metadata_.logged_time = std::max(metadata_.logged_time, batch.logged_time);
  }
  if (batch.has_control_record) {
    ASSIGN_OR_RETURN(ShardChange change, ReadShardChange(batch));
    if (is_after_cut) UpdateMetadata(metadata_, batch, change);
    changes_.push_back({batch.address, std::move(change)});
    return {};
  }
  for (ByteReader reader(batch.records); !reader.empty();) {
    const Record record = ReadRecord(reader);
    if (!reader.ok()) {
      return MakeError(ErrorCode::kMalformed, "the batch at address {} has a malformed record",
                       batch.address);
    }
    std::visit(
        [&](const auto& alternative) {
          if constexpr (requires { alternative.slot; }) {
            records_[alternative.slot].push_back({batch.address, record});
          }
        },
        record);
  }
  return {};
}

SlotHistory MergedLog::GetHistory(const SourceCopy& source, SlotId slot) const {
  LogAddress start = source.cut().address;
  bool is_base_known = boundary_checksums_.contains(source.cut().checksum);
  std::span<const SourceFile> files = source.files;
  for (const auto& [address, change] : changes_) {
    const bool is_imported = change.import && change.imported_slots.Contains(slot);
    if (address < start || !(is_imported || change.dropped_slots.Contains(slot))) continue;
    const auto import = is_imported ? source.imports.find(*change.import) : source.imports.end();
    start = address;
    files = import == source.imports.end() ? std::span<const SourceFile>() : import->second;
    is_base_known = start >= contiguous_from_ && (!is_imported || import != source.imports.end());
  }

  SlotHistory history{.slot = slot};
  for (const SourceFile& file : files) {
    if (!file.entry.dropped_slots.Contains(slot) &&
        (!file.has_directory || file.entry.file->sections().FindSection(slot))) {
      history.files.push_back(&file);
    }
  }
  const auto find_index = [&](LogAddress address) -> size_t {
    return std::ranges::lower_bound(history.records, address, {}, &LoggedRecord::address) -
           history.records.begin();
  };
  if (const auto records = records_.find(slot); records != records_.end()) {
    history.records = records->second;
    history.records = history.records.subspan(find_index(start));
  }
  if (!is_base_known) history.gap_index = find_index(contiguous_from_);
  if (start < last_gap_end_) history.gap_index = find_index(last_gap_end_);
  return history;
}

}  // namespace pinkv::salvage
