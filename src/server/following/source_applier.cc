#include "server/following/source_applier.h"

#include <absl/strings/escaping.h>

#include <optional>

#include "runtime/async/combinators.h"
#include "server/connection/internal_client.h"
#include "server/following/primary_term.h"
#include "server/following/session_changes.h"
#include "server/following/source_transactions.h"

namespace pinkv::following {
namespace {

// The source's transactions share one of the store, and its position record, up to this size.
constexpr size_t kMaxGroupBytes = 16 * kKiB;
// The commands of one slot read the disk one after another.
constexpr size_t kConcurrentSlotCount = 32;
constexpr size_t kCommandsPerClockCheck = 16;
constexpr size_t kMaxQuotedBytes = 128;
// Every group locks this key, so two requests cannot both find that they are a slot's next.
constexpr std::string_view kLockName = "pinkv-source-position";

std::string QuoteArgument(std::string_view argument) {
  return "'" + absl::CHexEscape(std::string(argument.substr(0, kMaxQuotedBytes))) + "'";
}

// One transaction of the store.
class GroupExecution {
 public:
  GroupExecution(ClientPort& port, uint64_t follower_id, SlotId slot, uint64_t first_sequence,
                 const TransactionGroup& group)
      : port_(port),
        store_(port.context.copy->store),
        follower_id_(follower_id),
        slot_(slot),
        first_sequence_(first_sequence),
        group_(group) {}

  // Does not wait for the commit.
  Task<Status> Run() {
    CO_RETURN_IF_ERROR(ResolveCommands());
    InternalClient client(port_);
    std::string bytes;
    ReplyWriter reply(bytes, Protocol::kResp2);
    Status last_status;
    const auto run_attempt = [&](CommandContext& context) -> Task<Status> {
      last_status = co_await ExecuteCommands(context);
      co_return last_status;
    };
    const Procedure procedure{/*is_write=*/true, staging_bytes_, run_attempt,
                              /*is_from_source=*/true};
    const ReplyCondition condition =
        co_await port_.executor.Execute(client, {.keys = keys_, .slot = slot_}, reply, &procedure);
    if (condition.outcome == ReplyCondition::kResult) co_return {};
    if (condition.outcome == ReplyCondition::kFailure && !last_status) co_return last_status;
    co_return MakeError(condition.outcome == ReplyCondition::kRefusal ? ErrorCode::kUnavailable
                                                                      : ErrorCode::kNoSpace,
                        "{}", GetErrorText(bytes));
  }

 private:
  struct ResolvedCommand {
    const Command* command = nullptr;
    size_t key_offset = 0;
    size_t key_count = 0;
  };

  static std::string_view GetErrorText(std::string_view reply) {
    return reply.substr(1, reply.find('\r') - 1);
  }

  static std::unexpected<Error> MakeCommandError(ErrorCode code, Arguments arguments,
                                                 std::string_view cause) {
    return MakeError(code, "the source's command {} {} failed: {}", QuoteArgument(arguments[0]),
                     arguments.size() > 1 ? QuoteArgument(arguments[1]) : "without a key", cause);
  }

  Status ResolveCommands() {
    commands_.reserve(group_.commands.size());
    keys_.reserve(group_.commands.size() + 1);
    for (const TransactionGroup::CommandBounds& bounds : group_.commands) {
      const Arguments arguments = group_.GetArguments(bounds);
      if (const Status status = ResolveCommand(arguments); !status) {
        return MakeCommandError(ErrorCode::kInvalidArgument, arguments, status.error().message);
      }
    }
    keys_.push_back(PrepareKey(store_, slot_, kLockName));
    return {};
  }

  Status ResolveCommand(Arguments arguments) {
    ASSIGN_OR_RETURN(const Command* command, port_.commands.Resolve(arguments));
    if (command->handler == nullptr) {
      return MakeError(ErrorCode::kInvalidArgument, "it is not a data command");
    }
    ASSIGN_OR_RETURN(const KeyNames names, KeyNames::Find(*command, arguments));
    commands_.push_back({command, keys_.size(), names.size()});
    for (size_t index = 0; index < names.size(); ++index) {
      RETURN_IF_ERROR(CheckKeySize(names[index]));
      if (ComputeSlot(names[index]) != slot_) {
        return MakeError(ErrorCode::kInvalidArgument, "its key {} is not in slot {}",
                         QuoteArgument(names[index]), slot_);
      }
      keys_.push_back(PrepareKey(store_, slot_, names[index]));
    }
    staging_bytes_ += PredictStagingBytes({.command = command, .arguments = arguments});
    return {};
  }

  Task<Status> ExecuteCommands(CommandContext& group_context) {
    Transaction& transaction = group_context.transaction;
    CO_RETURN_IF_ERROR(transaction.CheckCanCommit());
    CO_RETURN_IF_ERROR(CheckFollower(store_.sources().FindSession(slot_), follower_id_));
    // A standby loads files, and a transaction would give the slot a position without them.
    if (store_.sources().FindSession(slot_)->kind == SourceKind::kStandby) {
      CO_RETURN_IF_ERROR(store_.sources().CheckLoaded(slot_));
    }
    const uint64_t next_sequence = store_.sources().GetNewestSequence(slot_) + 1;
    if (next_sequence < first_sequence_) {
      co_return MakeError(ErrorCode::kDataLoss, "slot {} has lost the transactions {} to {}", slot_,
                          next_sequence, first_sequence_ - 1);
    }
    const uint64_t skipped_count = next_sequence - first_sequence_;
    if (skipped_count > 0) transaction.runtime().ReachProbe("following.transaction_repeated");
    if (skipped_count >= group_.transaction_count) co_return {};

    transaction.MarkAsFromSource();
    ReplyWriter& reply = group_context.reply;
    for (size_t index = 0; index < commands_.size(); ++index) {
      if (group_.commands[index].transaction_index < skipped_count) continue;
      const auto& [command, key_offset, key_count] = commands_[index];
      CommandContext context{transaction, group_.GetArguments(group_.commands[index]),
                             std::span(keys_).subspan(key_offset, key_count), reply};
      context.observer = group_context.observer;
      Status status = co_await ExecuteCommand(*command, context);
      if (status) status = transaction.CheckCanCommit();
      if (status && reply.GetBytesFrom(0).starts_with('-')) {
        status = MakeError(ErrorCode::kInvalidArgument, "{}", GetErrorText(reply.GetBytesFrom(0)));
      }
      if (!status) {
        co_return MakeCommandError(status.error().code, context.arguments, status.error().message);
      }
      reply.Truncate(0);
      if ((index + 1) % kCommandsPerClockCheck == 0 && transaction.runtime().IsTimeSliceOver()) {
        co_await transaction.runtime().Yield();
      }
    }
    transaction.WriteSourcePosition(first_sequence_ + group_.transaction_count - 1,
                                    group_.position);
    co_return {};
  }

  ClientPort& port_;
  Store& store_;
  const uint64_t follower_id_;
  const SlotId slot_;
  const uint64_t first_sequence_;
  const TransactionGroup& group_;
  std::vector<ResolvedCommand> commands_;  // In the order of the group's.
  std::vector<Key> keys_;
  uint64_t staging_bytes_ = 0;
};

Task<Status> ApplyBatch(ClientPort& port, const PrimaryTerm& term, uint64_t follower_id,
                        SlotBatch batch) {
  Runtime& runtime = port.context.runtime;
  if (batch.slot.value >= kSlotCount || batch.first_sequence == 0) {
    co_return MakeError(ErrorCode::kInvalidArgument, "a batch has slot {} and first sequence {}",
                        batch.slot, batch.first_sequence);
  }
  size_t max_group_bytes = kMaxGroupBytes;
  while (!batch.transactions.empty()) {
    CO_RETURN_IF_ERROR(term.Check());
    std::string_view remaining = batch.transactions;
    CO_ASSIGN_OR_RETURN(const TransactionGroup group,
                        ReadTransactionGroup(remaining, max_group_bytes));
    GroupExecution execution(port, follower_id, batch.slot, batch.first_sequence, group);
    if (const Status status = co_await execution.Run()) {
      batch.transactions = remaining;
      batch.first_sequence += group.transaction_count;
    } else if (group.transaction_count == 1 || status.error().code == ErrorCode::kUnavailable) {
      co_return status;
    } else {
      // Each may be within the limits alone, and those before a failing one can commit.
      max_group_bytes = 0;
    }
    if (runtime.IsTimeSliceOver()) co_await runtime.Yield();
  }
  co_return {};
}

}  // namespace

Task<Result<ApplyReply>> ApplyBatches(ClientPort& port, const ApplyRequest& request) {
  const PrimaryTerm term(*port.context.copy);
  CO_RETURN_IF_ERROR(term.Check());
  ApplyReply reply;
  const auto apply_batch = [&](size_t index) -> Task<Status> {
    const SlotBatch& batch = request.batches[index];
    if (Status status = co_await ApplyBatch(port, term, request.follower_id, batch); !status) {
      reply.failures.push_back({batch.slot, std::move(status).error()});
    }
    co_return {};
  };
  (void)co_await RunConcurrently(port.context.runtime, request.batches.size(), kConcurrentSlotCount,
                                 apply_batch);
  // A failure can depend on uncommitted writes too.
  CO_RETURN_IF_ERROR(co_await term.WaitForCommit());
  port.context.runtime.ReachProbe("following.batches_committed");
  co_return reply;
}

}  // namespace pinkv::following
