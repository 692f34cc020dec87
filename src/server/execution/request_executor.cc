#include "server/execution/request_executor.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "runtime/pacing/input_tick.h"
#include "server/commands/blocking.h"
#include "server/commands/errors.h"
#include "server/commands/member_prefetch.h"

namespace pinkv {
namespace {

// A larger prediction is reserved only after a refusal. Its permits are few, and the request may
// read the disk for a long time without changing a member.
constexpr uint64_t kMaxEagerStagingBytes = kMiB;

AdmissionRequest DescribeRequest(const Request& request, const Procedure* procedure) {
  AdmissionRequest result{.slot = request.slot, .starts_transaction = true};
  if (procedure != nullptr) {
    result.is_write = result.needs_clock_check = result.may_write_members =
        result.yields_to_key_count = procedure->is_write;
    return result;
  }
  const Command& command = *request.command;
  result.is_write = command.HasFlag(CommandFlag::kWrite);
  result.needs_clock_check = NeedsClockCheck(command, request.arguments, request.keys.size());
  result.may_write_members = command.HasFlag(CommandTrait::kWritesMembers);
  return result;
}

// What a request holds from its first admission to its reply, and carries from attempt to attempt.
class RunningRequest {
 public:
  RunningRequest(const Request& request, const Procedure* procedure, ServedCopy* copy,
                 UncommittedMemberLimiter* staging_limiter)
      : admission_(DescribeRequest(request, procedure)),
        keys_(request.keys),
        written_copy_(admission_.is_write ? copy : nullptr),
        staging_reservation_(staging_limiter),
        predicted_bytes_(procedure != nullptr ? procedure->staging_bytes
                                              : PredictStagingBytes(request)),
        staging_bytes_(predicted_bytes_ <= kMaxEagerStagingBytes ? predicted_bytes_ : 0) {
    admission_.staging_reservation = &staging_reservation_;
    if (written_copy_ != nullptr) ++written_copy_->started_write_count;
  }
  RunningRequest(const RunningRequest&) = delete;
  RunningRequest& operator=(const RunningRequest&) = delete;
  ~RunningRequest() {
    if (written_copy_ != nullptr) ++written_copy_->finished_write_count;
  }

  AdmissionRequest& admission() { return admission_; }

  Transaction CreateTransaction(Store& store) const {
    return {store, admission_.slot, keys_,
            admission_.is_write ? TransactionMode::kReadWrite : TransactionMode::kReadOnly};
  }

  bool TryBegin(Transaction& transaction, MemoryQuota& write_memory) {
    if (admission_.is_write) {
      transaction.ChargeWritesTo(write_memory);
      transaction.ChargeStagingTo(staging_reservation_);
      if (!admission_.needs_clock_check) transaction.ForbidReadingTime();
    }
    if (transaction.TryBegin()) return true;
    staging_reservation_.ReleaseForLockWait();
    return false;
  }

  // It follows the locks, so that the requests on one busy key do not take every permit.
  bool TryReserveStaging() {
    if (staging_reservation_.Covers(staging_bytes_)) return true;
    if (staging_reservation_.TryResize(staging_bytes_)) return true;
    AwaitStagingPermit(staging_bytes_);
    return false;
  }

  // Returns false if `error`, with which `transaction` has failed, is the request's result.
  bool PrepareRetry(const Transaction& transaction, const Error& error, ClientState& client) {
    RestartNeeds needs = transaction.GetRestartNeeds();
    if (!needs.keys.empty()) {
      // Its keys may differ in every attempt. So many keys make the next one lock the slot.
      if (needs.has_time_conflict && !required_keys_.empty()) {
        needs.keys.resize(kMaxLockedKeyCount + 1, Key(needs.keys.back()));
      }
      keys_ = required_keys_ = std::move(needs.keys);
    }
    if (needs.needs_primary) client.routing.replica_read = ReplicaRead::kForbidden;
    if (needs.needs_checked_write) {
      client.routing.replica_read = ReplicaRead::kForbidden;
      admission_.is_write = admission_.needs_clock_check = admission_.may_write_members = true;
      return true;
    }
    if (needs.staging_bytes > 0) {
      AwaitStagingPermit(needs.staging_bytes);
      return true;
    }
    if (error.code != ErrorCode::kUnavailable) return false;
    transaction.runtime().ReachProbe("client.transaction_retried");
    admission_.retry_cause = error;
    return true;
  }

 private:
  void AwaitStagingPermit(uint64_t refused_bytes) {
    admission_.awaited_staging_bytes = staging_bytes_ = std::max(refused_bytes, predicted_bytes_);
  }

  AdmissionRequest admission_;
  std::span<const Key> keys_;
  std::vector<Key> required_keys_;  // Replace the request's once an attempt has needed more.
  ServedCopy* const written_copy_;
  StagingReservation staging_reservation_;
  const uint64_t predicted_bytes_;
  uint64_t staging_bytes_;  // What the permit of the next attempt covers.
};

// A request that read the disk under its lock would make all others on its key wait.
Task<Status> PrefetchAndBegin(Store& store, const Request& request, Transaction& transaction) {
  if (request.command != nullptr && request.command->member_access.argument_index != 0) {
    co_await PrefetchMember(store, request.slot, request.keys.front(), request.arguments,
                            request.command->member_access);
  }
  co_return co_await transaction.Begin();
}

}  // namespace

uint64_t PredictStagingBytes(const Request& request) {
  if (!request.command->HasFlag(CommandTrait::kWritesMembers)) return 0;
  // The first operand is a key or a script.
  const Arguments operands = request.arguments.subspan(2);
  uint64_t byte_count = 0;
  for (const std::string_view operand : operands) byte_count += operand.size();
  return EstimateStagingBytes((operands.size() + 1) / 2, byte_count);
}

RequestExecutor::RequestExecutor(Runtime& runtime, RequestRouter& router, ServedCopy* copy,
                                 MemoryQuota& write_memory)
    : copy_(copy),
      write_memory_(write_memory),
      admission_(runtime, router, copy),
      effects_(runtime, copy) {
  if (copy != nullptr) staging_limiter_.emplace(runtime, copy->store);
}

Task<ReplyCondition> RequestExecutor::Execute(ClientState& client, const Request& request,
                                              ReplyWriter& reply, const Procedure* procedure,
                                              BlockingState* blocking) {
  RunningRequest running(request, procedure, copy_,
                         staging_limiter_ ? &*staging_limiter_ : nullptr);
  while (true) {
    const Admission admission = admission_.Admit(client, running.admission());
    if (const auto* refusal = std::get_if<Refusal>(&admission)) {
      co_return WriteRefusal(*refusal, reply);
    }
    if (const auto* event = std::get_if<AdmissionEvent>(&admission)) {
      co_await admission_.WaitForEvent(client, running.admission(), *event);
      continue;
    }
    const ServingRole role = std::get<ServingRole>(admission);

    Transaction transaction = running.CreateTransaction(copy_->store);
    Status status;
    if (!running.TryBegin(transaction, write_memory_)) {
      const QueuedRequestScope queued(client);
      transaction.LimitLockWait();
      status = co_await PrefetchAndBegin(copy_->store, request, transaction);
      if (!status && status.error().code == ErrorCode::kTimeout) {
        client.RecordRefusal(request.slot, GetOverloadRefusal(), /*starts_draining=*/false);
        co_return WriteRefusal(GetOverloadRefusal(), reply);
      }
    }
    // The count may have begun while the request waited for its locks.
    if (admission_.MustYieldToKeyCount(running.admission())) continue;
    if (status && !running.TryReserveStaging()) continue;
    if (status && transaction.is_following() &&
        (procedure == nullptr || !procedure->is_from_source)) [[unlikely]] {
      // The transaction itself would accept a write that finds nothing to change.
      const bool is_write = procedure == nullptr && request.command->HasFlag(CommandFlag::kWrite);
      status = is_write ? transaction.CheckNotFollowing()
                        : copy_->store.sources().CheckLoaded(request.slot);
    }

    CommandContext context{transaction, request.arguments, request.keys, reply};
    context.blocking = blocking;
    if (blocking != nullptr) blocking->condition.reset();
    if (copy_->is_observed) context.observer = &client;
    if (status && procedure == nullptr) status = co_await ExecuteCommand(*request.command, context);
    if (status && procedure != nullptr) {
      RunningProcedure entry(transaction);
      if (procedure->is_write) admission_.AddProcedure(entry);
      status = co_await procedure->run(context);
    }
    if (status && transaction.NeedsCommitPreparation()) co_await transaction.PrepareLargeCommit();
    if (blocking != nullptr && status && blocking->MustRollBack() && transaction.CheckCanCommit()) {
      reply.Truncate(0);
      co_return {};
    }
    if (status) [[likely]] {
      Result<ReplyCondition> condition = CommitTransaction(client, transaction, role);
      if (condition) co_return *condition;
      status = std::unexpected(std::move(condition).error());
    }

    reply.Truncate(0);
    if (running.PrepareRetry(transaction, status.error(), client)) continue;
    // Even an error must not follow a refusal. The next admission repeats that.
    if (client.FindRefusal(request.slot, role) != nullptr) continue;
    co_return WriteFailure(transaction, status.error(), reply);
  }
}

Result<ReplyCondition> RequestExecutor::CommitTransaction(ClientState& client,
                                                          Transaction& transaction,
                                                          ServingRole role) {
  Replicator& replicator = copy_->replicator;
  const SlotId slot = transaction.slot();
  // A primary that hands over has already chosen the last write that it waits for.
  if (replicator.role() != role) [[unlikely]] {
    return MakeError(ErrorCode::kUnavailable, "the role of the copy changed");
  }
  if (client.HasBarrierBefore(replicator.generation()) || client.FindRefusal(slot, role) != nullptr)
      [[unlikely]] {
    return MakeError(ErrorCode::kUnavailable, "an earlier read of the pipeline is unconfirmed");
  }
  if (transaction.has_effects() && effects_.IsFull()) [[unlikely]] {
    return MakeError(ErrorCode::kUnavailable, "too many messages await their commit");
  }
  const uint64_t clock_round = transaction.NeedsClockCheck() ? replicator.RequestClockRound() : 0;
  ASSIGN_OR_RETURN(const TransactionOutcome outcome, transaction.Commit(clock_round));
  client.routing.deadline = kNoDeadline;
  if (role == ServingRole::kReplica) {
    if (transaction.has_effects()) effects_.AddEffects(transaction.TakeEffects(), std::nullopt);
    return ReplyCondition{};
  }
  client.routing.replica_read = ReplicaRead::kBeforeReadIndex;
  const ReplyCondition condition =
      CreateCondition(slot, outcome, clock_round, transaction.has_effects());
  if (transaction.has_effects()) [[unlikely]] {
    ReplyBarrier barrier = condition.barrier;
    // A logged write stands, even if an outdated time withholds its reply.
    if (outcome.has_writes) barrier.time_version = 0;
    effects_.AddEffects(transaction.TakeEffects(), barrier);
  }
  return condition;
}

ReplyCondition RequestExecutor::CreateCondition(SlotId slot, const TransactionOutcome& outcome,
                                                uint64_t clock_round, bool has_effects) {
  Replicator& replicator = copy_->replicator;
  const bool is_checked = clock_round != 0;
  ReplyCondition condition{.slot = slot, .kind = ReplyCondition::kWrite};
  if (outcome.has_writes) {
    condition.barrier = replicator.CreateBarrier(outcome.required_address, /*has_writes=*/true);
  } else if (has_effects) {
    // A repetition would release them again, so the request counts as a write. Like one, it
    // commits after everything that precedes it, and confirms the earlier reads.
    condition.barrier =
        replicator.CreateBarrier(copy_->store.GetPendingEnd(), /*has_writes=*/false);
  } else {
    condition.kind = ReplyCondition::kRead;
    // The clock round confirms the epoch too, but a result that is valid only at the transaction's
    // later time needs a round after that. So does a tick's read, to share a packet with writes.
    const InputTick* tick = copy_->store.context().runtime.FindInputTick();
    const bool uses_clock_round =
        outcome.valid_until != 0 && (tick == nullptr || !tick->is_active());
    condition.barrier = replicator.CreateBarrier(outcome.required_address, uses_clock_round);
    if (uses_clock_round) condition.barrier.round = replicator.RequestClockRound();
  }
  if (!outcome.has_writes) condition.barrier.clock_round = clock_round;
  if (!is_checked) condition.barrier.time_version = outcome.time_version;
  condition.barrier.valid_until = outcome.valid_until;
  return condition;
}

// A failure such as a size limit can result from uncommitted data or an outdated time, so it is
// held like a read.
ReplyCondition RequestExecutor::WriteFailure(const Transaction& transaction, const Error& error,
                                             ReplyWriter& reply) {
  reply.WriteError(FormatErrorReply(error));
  ReplyCondition condition{.slot = transaction.slot(), .outcome = ReplyCondition::kFailure};
  // A full disk reveals no data, and may be what keeps the pending writes from committing.
  if (!copy_->store.is_writing() || error.code == ErrorCode::kNoSpace) return condition;
  condition.kind = ReplyCondition::kRead;
  condition.barrier =
      copy_->replicator.CreateBarrier(copy_->store.GetPendingEnd(), /*has_writes=*/false);
  if (transaction.NeedsClockCheck()) condition.barrier.time_version = transaction.time_version();
  return condition;
}

}  // namespace pinkv
