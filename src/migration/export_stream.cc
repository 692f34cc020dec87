#include "migration/export_stream.h"

#include "base/logging.h"
#include "migration/tail_filter.h"
#include "replication/log_copy.h"

namespace pinkv {
namespace {

// A catch-up round covers at most this much log, so that the lease keeps shrinking.
constexpr uint64_t kMaxRoundBytes = 32 * kMiB;
constexpr Duration kRoundTimeout = 30s;
// A hold lasts about as long as the round before it, plus one commit.
constexpr Duration kShortRound = 2ms;
constexpr Duration kLongRound = 50ms;
constexpr Duration kMinHoldTimeout = 20ms;

class ExportStream {
 public:
  ExportStream(OwnershipLog& log, PeerConnection& connection, TailRequest request,
               std::function<bool()> may_hand_off)
      : log_(log),
        runtime_(log.context().runtime),
        store_(log.context().store),
        connection_(connection),
        request_(std::move(request)),
        may_hand_off_(std::move(may_hand_off)),
        sent_address_(request_.from) {}

  Task<Result<uint64_t>> Run() {
    // Grows with each slow round, so that slow links and busy slots get their handoff too.
    Duration acceptable_round = kShortRound;
    while (true) {
      const MonotonicTime start = runtime_.Now();
      const LogAddress applied = store_.applied().address;
      CO_RETURN_IF_ERROR(co_await WithTimeout(
          runtime_, kRoundTimeout,
          RunRound(std::min(applied, sent_address_ + kMaxRoundBytes), /*prepares=*/false)));
      runtime_.ReachProbe("migration.catching_up");
      if (sent_address_ < applied) continue;
      if (runtime_.Now() - start <= acceptable_round) {
        const Status status = co_await TryHandOff(std::max(kMinHoldTimeout, 3 * acceptable_round));
        if (status) co_return generation_;
        if (status.error().code != ErrorCode::kTimeout) co_return std::unexpected(status.error());
        runtime_.ReachProbe("migration.hold_timed_out");
        if (acceptable_round >= kLongRound && !has_drained_transactions_) {
          // A command can run for minutes. Ever longer holds would stall the slots' other keys.
          co_await runtime_.Sleep(10 * kLongRound);
          continue;
        }
        co_await runtime_.Sleep(5 * kMinHoldTimeout);
      }
      acceptable_round += acceptable_round / 4;
    }
  }

 private:
  Task<Status> SendRecords(LogAddress end) {
    std::string records;
    while (sent_address_ < end) {
      std::optional<Buffer> batches = store_.log().ReadCachedBatches(sent_address_, kLogChunkBytes);
      if (!batches) {
        co_await store_.context().scheduler.Acquire(runtime_, WorkClass::kCompaction,
                                                    kBackgroundStepBytes);
        CO_ASSIGN_OR_RETURN(batches,
                            co_await store_.ReadBatches(sent_address_, kBackgroundStepBytes));
      }
      CO_RETURN_IF_ERROR(log_.CheckPrimary());
      const std::string_view committed =
          batches->view().substr(0, store_.applied().address - sent_address_);
      records.clear();
      CO_ASSIGN_OR_RETURN(const TailRecords tail,
                          FilterBatches(committed, request_.slots, records));
      sent_address_ = tail.end;
      connection_.Send(TailMessage(tail), Buffer::CopyPadded(records).Slice(0, records.size()));
      CO_RETURN_IF_ERROR(co_await connection_.WaitForOutput(kLogChunkBytes));
      if (sent_address_ < end) co_await runtime_.Yield();
    }
    co_return {};
  }

  // Returns once the target has committed the slots' records through at least `end`.
  Task<Status> RunRound(LogAddress end, bool prepares) {
    while (store_.applied().address < end) co_await store_.progress().Wait();
    CO_RETURN_IF_ERROR(co_await SendRecords(end));
    connection_.Send(TailMessage(CommitTail{++sequence_, prepares}));
    // Replies to rounds that timed out come first.
    for (TailCommitted reply; reply.sequence != sequence_;) {
      CO_ASSIGN_OR_RETURN(reply, co_await connection_.Receive<TailCommitted>());
    }
    // Without its lease the stream continues for as long as the log is there.
    (void)store_.leases().AdvanceLeasedLog(LeaseId{request_.id.value}, sent_address_);
    co_return {};
  }

  Task<Status> Prepare() {
    has_drained_transactions_ = false;
    co_await store_.WaitForTransactions(request_.slots);
    has_drained_transactions_ = true;
    CO_RETURN_IF_ERROR(log_.CheckPrimary());
    co_return co_await RunRound(store_.GetPendingEnd(), /*prepares=*/true);
  }

  Task<Status> TryHandOff(Duration hold_timeout) {
    CO_RETURN_IF_ERROR(log_.CheckPrimary());
    const MonotonicTime start = runtime_.Now();
    const uint64_t held_generation = log_.pending().state.GetGeneration(request_.slots);
    const uint64_t restore_count = log_.pending().restore_count;
    const SlotHold hold(log_, request_.slots);
    runtime_.ReachProbe("migration.holding");
    CO_RETURN_IF_ERROR(co_await WithTimeout(runtime_, hold_timeout, Prepare()));
    // A hold stops every change to the slots except a restore and another stream's handoff.
    if (!may_hand_off_() || log_.pending().restore_count != restore_count ||
        log_.pending().state.GetGeneration(request_.slots) != held_generation ||
        !(request_.slots - log_.pending().owned_slots).empty()) {
      co_return MakeError(ErrorCode::kConflict, "the handoff of slots {} was superseded",
                          request_.slots.ToString());
    }
    // From here the store holds the slots itself, until the record is applied or the epoch ends.
    CO_RETURN_IF_ERROR(log_.Append([&](Ownership& ownership) {
      return ownership.HandOff(request_.id, request_.target, request_.slots);
    }));
    generation_ = log_.pending().state.handoffs.back().generation;
    runtime_.ReachProbe("migration.deciding");
    CO_RETURN_IF_ERROR(co_await log_.WaitForCommit());
    LogInfo("{}: handed slots {} to shard {} after a hold of {} us", log_.context().GetName(),
            request_.slots.ToString(), request_.target, (runtime_.Now() - start) / 1us);
    runtime_.ReachProbe("migration.decided");
    co_return {};
  }

  OwnershipLog& log_;
  Runtime& runtime_;
  Store& store_;
  PeerConnection& connection_;
  TailRequest request_;
  std::function<bool()> may_hand_off_;
  LogAddress sent_address_;
  uint64_t sequence_ = 0;
  uint64_t generation_ = 0;
  bool has_drained_transactions_ = false;  // In the last hold.
};

}  // namespace

Task<Result<uint64_t>> StreamAndHandOff(OwnershipLog& log, PeerConnection& connection,
                                        TailRequest request, std::function<bool()> may_hand_off) {
  ExportStream stream(log, connection, std::move(request), std::move(may_hand_off));
  co_return co_await stream.Run();
}

}  // namespace pinkv
