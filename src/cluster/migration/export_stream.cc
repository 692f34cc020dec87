#include "cluster/migration/export_stream.h"

#include "base/logging.h"
#include "cluster/migration/tail_sender.h"

namespace pinkv {
namespace {

// A catch-up round covers at most this much log, so that the lease keeps shrinking.
constexpr uint64_t kMaxRoundBytes = 32 * kMiB;
constexpr Duration kRoundTimeout = 30s;
// A hold lasts about as long as the round before it, plus one commit.
constexpr Duration kShortRound = 2ms;
constexpr Duration kLongRound = 50ms;
constexpr Duration kHoldRetryDelay = 100ms;
constexpr Duration kLongCommandPollInterval = 10 * kLongRound;

class ExportStream {
 public:
  ExportStream(OwnershipLog& log, PeerConnection& connection, TailRequest request,
               bool accepts_uncommitted, std::function<bool()> may_hand_off)
      : log_(log),
        runtime_(log.context().runtime),
        store_(log.context().store),
        connection_(connection),
        request_(std::move(request)),
        accepts_uncommitted_(accepts_uncommitted),
        may_hand_off_(std::move(may_hand_off)),
        sender_(store_, connection, request_.slots, request_.from) {}

  Task<Result<uint64_t>> Run() {
    // Grows with each slow round, so that slow links and busy slots get their handoff too.
    Duration acceptable_round = kShortRound;
    while (true) {
      const MonotonicTime start = runtime_.Now();
      const LogAddress applied = store_.applied().address;
      CO_RETURN_IF_ERROR(co_await WithTimeout(
          runtime_, kRoundTimeout,
          RunCatchUpRound(std::min(applied, sender_.sent_address() + kMaxRoundBytes))));
      runtime_.ReachProbe("migration.catching_up");
      if (sender_.sent_address() < applied) continue;
      if (runtime_.Now() - start <= acceptable_round) {
        const Status status = co_await TryHandOff(3 * acceptable_round);
        if (status) co_return generation_;
        if (status.error().code != ErrorCode::kTimeout) co_return std::unexpected(status.error());
        runtime_.ReachProbe("migration.hold_timed_out");
        if (acceptable_round >= kLongRound && !drain_end_time_) {
          co_await WaitForLongCommands();
          continue;
        }
        co_await runtime_.Sleep(kHoldRetryDelay);
      }
      acceptable_round += acceptable_round / 4;
    }
  }

 private:
  // A command can run for minutes, and a hold for that long would stall the other keys of its slot.
  // So only commands that keep overlapping get one, limited by how long they have delayed the
  // handoff.
  Task<> WaitForLongCommands() {
    const MonotonicTime now = runtime_.Now();
    const TransactionSummary running = store_.SummarizeTransactions(request_.slots);
    if (!first_blocked_time_) {
      first_blocked_time_ = now;
    } else if (running.oldest_start_time > blocked_shard_time_ && busy_slot_holds_.empty()) {
      busy_slot_holds_.Spawn(PauseSlotsFor(running.slots, 2 * (now - *first_blocked_time_)));
    } else if (busy_slot_holds_.empty()) {
      co_await runtime_.Sleep(kLongCommandPollInterval);
      co_return;
    }
    blocked_shard_time_ = store_.clock().EstimateTime();
    (void)co_await WithTimeout(runtime_, kLongCommandPollInterval, DrainSlots());
  }

  Task<> PauseSlotsFor(SlotSet slots, Duration duration) {
    if (!log_.is_current()) co_return;
    const SlotHold hold(log_, std::move(slots));
    co_await runtime_.Sleep(duration);
  }

  Task<Status> DrainSlots() {
    co_await store_.WaitForTransactions(request_.slots);
    co_return {};
  }

  Task<Status> RunCatchUpRound(LogAddress end) {
    CO_RETURN_IF_ERROR(log_.CheckPrimary());
    CO_RETURN_IF_ERROR(co_await sender_.SendCommittedRecords(end));
    co_return co_await FinishRound(/*prepares=*/false);
  }

  // Returns once the target has committed the records that were sent.
  Task<Status> FinishRound(bool prepares) {
    connection_.Send(TailMessage(CommitTail{++sequence_, prepares}));
    // Replies to rounds that timed out come first.
    for (TailCommitted reply; reply.sequence != sequence_;) {
      CO_ASSIGN_OR_RETURN(reply, co_await connection_.Receive<TailCommitted>());
    }
    // Without its lease the stream continues for as long as the log is there.
    (void)store_.leases().AdvanceLeasedLog(
        LeaseId{request_.id.value}, std::min(sender_.sent_address(), store_.applied().address));
    co_return {};
  }

  Task<Status> Prepare() {
    drain_end_time_.reset();
    co_await store_.WaitForTransactions(request_.slots);
    CO_RETURN_IF_ERROR(log_.CheckPrimary());
    drain_end_time_ = runtime_.Now();
    const LogAddress end = store_.GetPendingEnd();
    if (accepts_uncommitted_) {
      // Both shards then commit the last writes at the same time.
      while (store_.log().end().address < end) co_await store_.progress().Wait();
      CO_RETURN_IF_ERROR(
          co_await sender_.SendAppendedRecords(end, [this] { return log_.CheckPrimary(); }));
    } else {
      while (store_.applied().address < end) co_await store_.progress().Wait();
      CO_RETURN_IF_ERROR(co_await sender_.SendCommittedRecords(end));
    }
    co_return co_await FinishRound(/*prepares=*/true);
  }

  Task<Status> TryHandOff(Duration hold_timeout) {
    CO_RETURN_IF_ERROR(log_.CheckPrimary());
    const MonotonicTime start = runtime_.Now();
    const uint64_t held_generation = log_.pending().state.GetGeneration(request_.slots);
    const uint64_t change_count = log_.pending().state.CountChanges();
    const SlotHold hold(log_, request_.slots);
    runtime_.ReachProbe("migration.holding");
    const Status prepared = co_await WithTimeout(runtime_, hold_timeout, Prepare());
    const MonotonicTime prepare_end_time = runtime_.Now();
    if (!prepared) {
      LogInfo("{}: resumed slots {} after a hold of {} us: {}", log_.context().GetName(),
              request_.slots.ToString(), (prepare_end_time - start) / 1us, prepared.error());
      co_return prepared;
    }
    // A hold stops every change to the slots except ChangeCommitter's and another stream's handoff.
    if (!may_hand_off_() || log_.pending().state.CountChanges() != change_count ||
        log_.pending().state.GetGeneration(request_.slots) != held_generation ||
        !(request_.slots - log_.pending().owned_slots).empty()) {
      co_return MakeError(ErrorCode::kConflict, "the handoff of slots {} was superseded",
                          request_.slots.ToString());
    }
    if (log_.tail_revocation_count() != tail_revocation_count_) {
      co_return MakeError(ErrorCode::kUnavailable, "the tail stream of slots {} was revoked",
                          request_.slots.ToString());
    }
    // From here the store holds the slots itself, until the record is applied or the epoch ends.
    CO_RETURN_IF_ERROR(log_.Append([&](Ownership& ownership) {
      return ownership.HandOff(request_.id, request_.target, request_.slots);
    }));
    generation_ = log_.pending().state.handoffs.back().generation;
    runtime_.ReachProbe("migration.deciding");
    CO_RETURN_IF_ERROR(co_await log_.WaitForLastAppend());
    LogInfo("{}: handed slots {} to shard {} after a hold of {} us (drain {}, prepare {})",
            log_.context().GetName(), request_.slots.ToString(), request_.target,
            (runtime_.Now() - start) / 1us, (*drain_end_time_ - start) / 1us,
            (prepare_end_time - *drain_end_time_) / 1us);
    runtime_.ReachProbe("migration.decided");
    co_return {};
  }

  OwnershipLog& log_;
  Runtime& runtime_;
  Store& store_;
  PeerConnection& connection_;
  TailRequest request_;
  bool accepts_uncommitted_;
  std::function<bool()> may_hand_off_;
  TailSender sender_;
  const uint64_t tail_revocation_count_ = log_.tail_revocation_count();
  uint64_t sequence_ = 0;
  uint64_t generation_ = 0;
  std::optional<MonotonicTime> drain_end_time_;      // Of the transactions, in the last hold.
  std::optional<MonotonicTime> first_blocked_time_;  // By commands that outlast a hold.
  UnixMillis blocked_shard_time_ = 0;  // A later command is not one of those that blocked then.
  TaskScope busy_slot_holds_{runtime_};
};

}  // namespace

Task<Result<uint64_t>> StreamAndHandOff(OwnershipLog& log, PeerConnection& connection,
                                        TailRequest request, bool accepts_uncommitted,
                                        std::function<bool()> may_hand_off) {
  ExportStream stream(log, connection, std::move(request), accepts_uncommitted,
                      std::move(may_hand_off));
  co_return co_await stream.Run();
}

}  // namespace pinkv
