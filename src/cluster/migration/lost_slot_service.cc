#include "cluster/migration/lost_slot_service.h"

#include "base/condition.h"
#include "base/logging.h"
#include "cluster/migration/ownership_repair.h"

namespace pinkv {
namespace {

// Only slots that wait for an upgrade depend on the view, which is polled at this interval.
constexpr Duration kViewPollInterval = 1s;

}  // namespace

LostSlotService::LostSlotService(OwnershipLog& log)
    : log_(log), context_(log.context()), scope_(context_.runtime) {
  scope_.Spawn(ReportLostSlots());
}

Task<> LostSlotService::Answer(LostSlotsRequest /*request*/,
                               std::unique_ptr<PeerConnection> connection) {
  const Status status = co_await log_.WaitForCommit();
  co_await connection->Reply(status ? Result<SlotSet>(context_.store.lost_slots())
                                    : std::unexpected(status.error()));
}

Task<> LostSlotService::Answer(AcceptLossRequest request,
                               std::unique_ptr<PeerConnection> connection) {
  co_await connection->Reply(co_await AcceptLoss(std::move(request.slots)));
}

Task<Result<AcceptedLoss>> LostSlotService::AcceptLoss(SlotSet slots) {
  // A pending change may lose or replace some of the slots, and the store shows only applied ones.
  uint64_t change_count = 0;
  do {
    change_count = log_.append_count();
    CO_RETURN_IF_ERROR(co_await log_.WaitForCommit());
  } while (change_count != log_.append_count());
  AcceptedLoss result{.owned_slots = slots & log_.pending().owned_slots};
  result.accepted_slots = result.owned_slots & context_.store.lost_slots();
  if (result.accepted_slots.empty()) co_return result;
  CO_RETURN_IF_ERROR(log_.Append([&](Ownership& /*ownership*/) {
    return ShardChange{.loss = LossChange{.accepted_slots = result.accepted_slots}};
  }));
  // A target that has prepared would keep the slots as lost ones.
  log_.RevokeTailStreams();
  CO_RETURN_IF_ERROR(co_await log_.WaitForLastAppend());
  LogWarning("{}: serves the lost slots {} again, as they are", context_.GetName(),
             result.accepted_slots.ToString());
  co_return result;
}

Task<> LostSlotService::ReportLostSlots() {
  Condition condition(context_.store.conditions(), "slots_lost", Severity::kWarning);
  while (true) {
    if (const std::string detail = DescribeLostSlots(); detail.empty()) {
      condition.Clear();
    } else {
      condition.Raise(detail);
    }
    co_await context_.store.state_changed().WaitFor(kViewPollInterval);
  }
}

std::string LostSlotService::DescribeLostSlots() const {
  const Store& store = context_.store;
  if (const SlotSet slots = store.lost_slots() & store.owned_slots(); !slots.empty()) {
    return fmt::format(
        "slots {0} may lack keys, so their requests fail. Run `pinkv restore --input-dir DIR "
        "--replace --slots {0}`, or serve them as they are with `pinkv accept-loss --slots {0}`",
        slots.ToString());
  }
  if (context_.cluster.view()->IsFormatLevel5Enabled()) return "";
  const SlotSet slots = FindUnadoptedSlots(context_, log_.pending().state);
  if (slots.empty()) return "";
  return fmt::format(
      "slots {} may lack keys, and have no owner until every node runs version 0.5 or is drained. "
      "Then run `pinkv restore` or `pinkv accept-loss`",
      slots.ToString());
}

}  // namespace pinkv
