#include "cluster/migration/slot_exporter.h"

#include "cluster/clock/clock_vote.h"
#include "cluster/migration/export_stream.h"
#include "cluster/migration/tail_pacer.h"

namespace pinkv {
namespace {

// A run pins the source's log while its files are copied, so a large migration takes several.
constexpr uint64_t kTargetRunBytes = 4 * kGiB;

// Checks that the log has the records that the primary of `epoch` appended before `address`.
Status CheckRecordsSurvive(const EpochHistory& history, Epoch epoch, LogAddress address) {
  const EpochHistory prefix = TruncateHistory(history, std::min(address, history.end));
  if (prefix.end == address && !prefix.starts.empty() && prefix.starts.back().epoch == epoch) {
    return {};
  }
  return MakeError(ErrorCode::kConflict, "a failover truncated address {} of epoch {}", address,
                   epoch);
}

}  // namespace

HandoffOutcome MakeHandoffOutcome(const CopyContext& context, std::optional<uint64_t> generation) {
  const Store& store = context.store;
  std::optional<HandoffPosition> position;
  if (generation && context.cluster.view()->IsFormatLevel6Enabled()) {
    position = {context.shard, store.applied().epoch, store.commit_address()};
  }
  return {generation, store.logged_time(), store.expiry_state().ToOptional(), position};
}

SlotSet LimitRunRanges(const SlotSet& slots) {
  if (slots.ranges().size() <= kMaxRunRangeCount) return slots;
  return slots & SlotSet(SlotId{0}, slots.ranges()[kMaxRunRangeCount - 1].last);
}

SlotSet LimitRunBytes(const SlotSet& slots, std::span<const uint64_t> slot_bytes,
                      uint64_t mean_bytes) {
  const std::vector<SlotId> ids = slots.ToVector();
  uint64_t run_bytes = 0;
  for (size_t index = 0; index < ids.size(); ++index) {
    run_bytes += std::max(slot_bytes[ids[index].value], mean_bytes);
    if (index > 0 && run_bytes > kTargetRunBytes) return slots & SlotSet(SlotId{0}, ids[index - 1]);
  }
  return slots;
}

Result<ExportPlan> SlotExporter::PlanExport(const SlotSet& slots,
                                            std::span<const uint64_t> slot_bytes) const {
  RETURN_IF_ERROR(log_.CheckPrimary());
  Store& store = log_.context().store;
  const SlotSet exportable = slots & store.owned_slots() & log_.pending().owned_slots;
  if (exportable.empty()) {
    return MakeError(ErrorCode::kConflict, "shard {} owns none of the slots {}",
                     log_.context().shard, slots.ToString());
  }
  const uint64_t mean_bytes = store.GetStatistics().disk_bytes / store.owned_slots().size();
  return ExportPlan{LimitRunRanges(LimitRunBytes(exportable, slot_bytes, mean_bytes)),
                    store.applied().address};
}

Task<> SlotExporter::Answer(PlanExportRequest request, std::unique_ptr<PeerConnection> connection) {
  const std::vector<uint64_t> slot_bytes = co_await MeasureSlotBytes(
      log_.context().runtime, log_.context().store.leases().current_checkpoint().files);
  const Result<ExportPlan> plan = PlanExport(request.slots, slot_bytes);
  const auto options = Decode<PacingOptions>(connection->payload());
  if (plan && options && options->write_rate_limit) {
    log_.context().runtime.ReachProbe("migration.writes_limited");
    log_.context().store.throttle().LimitWriteRate(*options->write_rate_limit);
  }
  co_await connection->Reply(plan);
}

Task<> SlotExporter::Answer(TailRequest request, std::unique_ptr<PeerConnection> connection) {
  co_await ServeTail(std::move(request), /*accepts_uncommitted=*/false, *connection);
}

Task<> SlotExporter::Answer(OverlappedTailRequest request,
                            std::unique_ptr<PeerConnection> connection) {
  if (request.uncommitted_epoch) {
    const Status status = CheckRecordsSurvive(log_.context().store.log().history(),
                                              *request.uncommitted_epoch, request.tail.from);
    if (!status) {
      log_.context().runtime.ReachProbe("migration.tail_truncated");
      co_return co_await connection->Reply<TailMessage>(std::unexpected(status.error()));
    }
  }
  co_await ServeTail(std::move(request.tail), /*accepts_uncommitted=*/true, *connection);
}

Task<> SlotExporter::ServeTail(TailRequest request, bool accepts_uncommitted,
                               PeerConnection& connection) {
  const ImportId id = request.id;
  const uint64_t stream = authorized_streams_[id] = ++stream_count_;
  const auto is_authorized = [&] {
    const auto entry = authorized_streams_.find(id);
    return entry != authorized_streams_.end() && entry->second == stream;
  };
  const Result<uint64_t> generation = co_await StreamAndHandOff(
      log_, connection, std::move(request), accepts_uncommitted, is_authorized);
  if (is_authorized()) authorized_streams_.erase(id);
  if (generation) {
    log_.context().store.leases().ReleaseLease(LeaseId{id.value});
    co_await connection.Reply<TailMessage>(MakeHandoffOutcome(log_.context(), *generation));
  } else {
    co_await connection.Reply<TailMessage>(std::unexpected(generation.error()));
  }
}

// A handoff is either in this primary's log already, or needs a stream that this call revokes. A
// stream that opens later needs a new prepare record from the shard that is asking.
Task<Result<HandoffOutcome>> SlotExporter::Decide(ImportId id) {
  authorized_streams_.erase(id);
  std::optional<uint64_t> generation;
  if (const Handoff* handoff = log_.pending().state.FindHandoff(id)) {
    generation = handoff->generation;
  }
  CO_RETURN_IF_ERROR(co_await log_.WaitForCommit());
  co_return MakeHandoffOutcome(log_.context(), generation);
}

Task<> SlotExporter::Answer(HandoffOutcomeRequest request,
                            std::unique_ptr<PeerConnection> connection) {
  if (request.releases_lease) log_.context().store.leases().ReleaseLease(LeaseId{request.id.value});
  co_await connection->Reply(co_await Decide(request.id));
}

Task<> SlotExporter::Answer(ImportStateRequest request,
                            std::unique_ptr<PeerConnection> connection) {
  const Ownership& ownership = log_.pending();
  const SlotSet slots = ownership.owned_slots | ownership.state.GetHandedOffSlots();
  const auto& incoming = ownership.state.incoming;
  Result<ImportState> state =
      ImportState{(incoming && incoming->id == request.id) || !(slots & request.slots).empty()};
  if (const Status status = co_await log_.WaitForCommit(); !status) {
    state = std::unexpected(status.error());
  }
  co_await connection->Reply(state);
}

}  // namespace pinkv
