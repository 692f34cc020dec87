#include "storage/range/run_repair.h"

namespace pinkv::range {
namespace {

bool HasFile(const Run& run, const SectionFileRef& file) {
  return std::ranges::count(run.files(), file, &FileSetEntry::file) > 0;
}

Task<MemberPage> ExtractMembers(Task<LayerPage> read) {
  LayerPage page = co_await read;
  MemberPage content{.interval = std::move(page.interval), .damage = std::move(page.damage)};
  for (auto& [key, sum] : page.entries) {
    if (sum.weight > 0) content.members.emplace_hint(content.members.end(), key, sum.value);
  }
  co_return content;
}

}  // namespace

bool RunRepair::StartRepairs() {
  if (task_.empty() && FindDamagedFile(/*must_be_due=*/true)) task_.Spawn(RepairFiles());
  return FindDamagedFile(/*must_be_due=*/false) != nullptr;
}

Task<MemberPage> RunRepair::ReadMembers(MemberInterval interval, BlockCheck check) {
  if (const Status status = lost_.LimitToReadablePrefix(interval); !status) {
    co_return MemberPage{.interval = std::move(interval), .damage = status.error()};
  }
  PageReader reader(context_, check);
  co_return co_await ExtractMembers(ReadAllLayers(reader, interval));
}

Task<PartialPage> RunRepair::ReadPartialMembers(MemberInterval interval) {
  if (!lost_.LimitToReadablePrefix(interval))
    co_return PartialPage{.page = {.interval = std::move(interval)}};
  PageReader reader(context_, BlockCheck::kPartial);
  LayerPage page = co_await ReadAllLayers(reader, interval);
  PartialPage partial{{.interval = std::move(page.interval)}, page.total_weight};
  for (auto& [key, sum] : page.entries) {
    if (!sum.is_removal) partial.page.members.emplace(key, std::move(sum.value));
  }
  co_return partial;
}

Task<LayerPage> RunRepair::ReadAllLayers(PageReader& reader, const MemberInterval& interval) {
  std::optional<Task<LayerPage>> read;
  hooks_.visit_memtables(GetKeySpace(interval), [&](Slices& slices) {
    runs_.AppendSlices(GetKeySpace(interval), slices);
    read.emplace(reader.Read(slices, interval));
  });
  return std::move(*read);
}

Task<> RunRepair::AuditLostRanges(LossAudit& audit) {
  for (MemberInterval interval : lost_.List()) {
    if (!hooks_.is_live({interval.slot, interval.collection})) continue;
    // Rewriting the slot for a part of the interval would repeat at every audit.
    Result<MemberPage> page;
    while ((page = co_await context_.repair->FetchMembers(interval)) && !page->damage &&
           page->interval.end != interval.end) {
      interval.begin = *page->interval.end;
    }
    // The rewrite derives an ordering by score from an intact one by field.
    const bool is_derivable =
        interval.is_by_score &&
        lost_.Find({{interval.slot, interval.collection}, Ordering::kByField}).empty();
    const bool is_confirmed = page && page->damage && !is_derivable;
    audit.AddLoss(interval.slot, is_confirmed);
    if (!page || is_confirmed) continue;
    for (const RunRef& run : runs_.GetRuns()) {
      const std::span<const Extent> extents =
          run->FindExtents({{interval.slot, kLostRangeCollection}});
      if (extents.empty()) continue;
      recoverable_slots_.insert(interval.slot);
      context_.repair->ReportDamage(extents.front().group->file->data_file(),
                                    MakeRecoverableLossError(interval.slot));
    }
  }
}

SectionFileRef RunRepair::FindDamagedFile(bool must_be_due) const {
  for (const RunRef& run : runs_.GetRuns()) {
    for (const FileSetEntry& entry : run->files()) {
      const DataFile& file = *entry.file->data_file();
      if (must_be_due ? context_.repair->IsRepairDue(file) : context_.repair->IsDamaged(file)) {
        return entry.file;
      }
    }
  }
  return nullptr;
}

Task<> RunRepair::RepairFiles() {
  while (const SectionFileRef file = FindDamagedFile(/*must_be_due=*/true)) {
    SlotId slot;
    Status status = co_await RewriteFile(file, slot);
    if (!status && status.error().code == ErrorCode::kConflict) {
      // RewriteSlot changes the slot's loss markers, even if `file` only has an older format.
      context_.repair->ReportDamage(file->data_file(), status.error());
      status = co_await RewriteSlot(file, slot);
    }
    if (status) continue;
    // Damage in the inputs is not returned, so this is an error of the output.
    if (IsStorageFailure(status.error().code)) co_return context_.report_failure(status.error());
    context_.repair->DeferRepair(*file->data_file(), status.error());
  }
}

Task<Status> RunRepair::RewriteFile(SectionFileRef file, SlotId& slot) {
  const uint64_t reservation =
      co_await runs_.ReserveRuns([&](const Run& run) { return HasFile(run, file); });
  const std::vector<RunRef> inputs = runs_.GetReservedRuns(reservation);
  if (inputs.empty()) {
    runs_.EndReservation(reservation);
    co_return {};
  }
  RunRewriter rewriter = CreateRewriter(reservation, inputs, *file, /*has_all_runs=*/false);
  const RunLayout layout = co_await ListLayout(context_.runtime, inputs.front());
  const auto rewrite = [&]() -> Task<Status> {
    std::vector<LayoutGroup> intact_groups;
    for (size_t index = 0; index < layout.sections.size(); ++index) {
      const LayoutSection& section = layout.sections[index];
      if (section.file != file.get()) {
        std::ranges::copy(layout.GetGroups(index, index + 1), std::back_inserter(intact_groups));
        continue;
      }
      slot = section.start.space.collection.slot;
      if (recoverable_slots_.contains(slot)) {
        co_return MakeError(ErrorCode::kConflict, "slot {} has lost members to restore", slot);
      }
      CO_RETURN_IF_ERROR(co_await rewriter.Rewrite(section.start, section.end));
    }
    CO_ASSIGN_OR_RETURN(const RunRewriter::Output output, co_await rewriter.Finish());
    const RunLayout written = co_await ListLayout(context_.runtime, output.run);
    std::vector<LayoutGroup> groups;
    std::ranges::merge(intact_groups, written.groups, std::back_inserter(groups), {},
                       &LayoutGroup::GetStart, &LayoutGroup::GetStart);
    runs_.ReplaceReservedRuns(reservation, {co_await AssembleRun(context_.runtime, groups)});
    co_return {};
  };
  const Status status = co_await rewrite();
  runs_.EndReservation(reservation);
  co_return status;
}

Task<Status> RunRepair::RewriteSlot(SectionFileRef file, SlotId slot) {
  const uint64_t reservation = co_await runs_.ReserveRuns([](const Run&) { return true; });
  const std::vector<RunRef> inputs = runs_.GetReservedRuns(reservation);
  const auto rewrite = [&]() -> Task<Status> {
    if (inputs.empty()) co_return {};
    RunRewriter rewriter = CreateRewriter(reservation, inputs, *file, /*has_all_runs=*/true);
    CO_RETURN_IF_ERROR(co_await rewriter.Rewrite(RunPosition::GetSlotStart(slot.value),
                                                 RunPosition::GetSlotStart(slot.value + 1)));
    CO_ASSIGN_OR_RETURN(const RunRewriter::Output output, co_await rewriter.Finish());
    const SlotSet slots(slot, slot);
    std::vector<RunRef> runs;
    runs.reserve(inputs.size() + 1);
    for (const RunRef& input : inputs) runs.push_back(RemoveSlots(input, slots));
    runs.front() = UniteRuns(*runs.front(), *output.run);
    runs.push_back(output.lost_run);
    runs_.ReplaceReservedRuns(reservation, std::move(runs));
    lost_.ReplaceSlots(slots - runs_.GetDroppedSlots(reservation), output.lost);
    hooks_.handle_loss_change();
    recoverable_slots_.erase(slot);
    context_.runtime.ReachProbe("repair.slot_rewritten");
    co_return {};
  };
  const Status status = co_await rewrite();
  runs_.EndReservation(reservation);
  co_return status;
}

RunRewriter RunRepair::CreateRewriter(uint64_t reservation, std::span<const RunRef> inputs,
                                      const SectionFile& file, bool has_all_runs) {
  uint64_t older_run_bytes = 0;
  for (const RunRef& run : runs_.GetRuns()) {
    if (run == inputs.front()) break;
    older_run_bytes += run->disk_bytes();
  }
  const auto is_needed = [=, this](CollectionKey collection) {
    return !runs_.GetDroppedSlots(reservation).Contains(collection.slot) &&
           hooks_.is_live(collection);
  };
  return {context_,
          cache_,
          {inputs, has_all_runs, *file.data_file(), lost_, rebuilder_, is_needed,
           std::bind_front(&RunRepair::ReadOtherLayers, this, reservation), older_run_bytes}};
}

Task<LayerPage> RunRepair::ReadOtherLayers(uint64_t reservation, Age age, PageReader& reader,
                                           MemberInterval interval) {
  const KeySpace space = GetKeySpace(interval);
  const MergePlan inputs = runs_.FindReservedIndexes(reservation);
  std::optional<Task<LayerPage>> read;
  const auto start_read = [&](Slices& slices) {
    runs_.AppendSlices(space, slices);
    const auto is_excluded = [&](const RunSlice& slice) {
      return age == Age::kOlder ? slice.run_index >= inputs.first_index
                                : slice.run_index < inputs.end_index;
    };
    slices.runs.erase(std::ranges::remove_if(slices.runs, is_excluded).begin(), slices.runs.end());
    read.emplace(reader.Read(slices, interval));
  };
  if (Slices slices; age == Age::kOlder) {
    start_read(slices);
  } else {
    hooks_.visit_memtables(space, start_read);
  }
  return std::move(*read);
}

}  // namespace pinkv::range
