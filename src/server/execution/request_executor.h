// Executes the requests of one client port on a slot, each in a transaction. It knows nothing of
// sockets, and never waits for a commit: it writes a reply, and returns the condition under which
// that may be sent.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>

#include "server/execution/admission_control.h"
#include "server/execution/effect_queue.h"
#include "server/execution/request.h"

namespace pinkv {

// A script or a MULTI block, which may do whatever a command can.
struct Procedure {
  bool is_write = false;
  uint64_t staging_bytes = 0;  // The sum of PredictStagingBytes.
  // Called once per attempt. Has the contract of ExecuteCommand.
  absl::FunctionRef<Task<Status>(CommandContext&)> run;
  bool is_from_source = false;  // It may run on a slot that is loading.
};

// The memory of the members that the arguments of `request` may add or remove.
uint64_t PredictStagingBytes(const Request& request);

inline ReplyCondition WriteRefusal(const Refusal& refusal, ReplyWriter& reply) {
  reply.WriteError(refusal.message);
  return {.outcome = ReplyCondition::kRefusal};
}

class RequestExecutor {
 public:
  // `copy` is null on the seed port. Running transactions charge their writes to `write_memory`.
  RequestExecutor(Runtime& runtime, RequestRouter& router, ServedCopy* copy,
                  MemoryQuota& write_memory);

  AdmissionControl& admission() { return admission_; }
  EffectQueue& effects() { return effects_; }

  // Runs the data command of `request`, or else `procedure` on the slot and keys of `request`. An
  // attempt that a role or ownership change aborts has no effect, so it is admitted again. The
  // arguments outlive the task, which can be cancelled without an effect until it returns. If
  // `blocking` demands a rollback, it returns without a reply.
  Task<ReplyCondition> Execute(ClientState& client, const Request& request, ReplyWriter& reply,
                               const Procedure* procedure = nullptr,
                               BlockingState* blocking = nullptr);

  // Ends `transaction`, which was admitted in `role`. Fails with kUnavailable if the request must
  // be admitted again.
  Result<ReplyCondition> CommitTransaction(ClientState& client, Transaction& transaction,
                                           ServingRole role);

 private:
  ReplyCondition CreateCondition(SlotId slot, const TransactionOutcome& outcome,
                                 uint64_t clock_round, bool has_effects);
  ReplyCondition WriteFailure(const Transaction& transaction, const Error& error,
                              ReplyWriter& reply);

  ServedCopy* const copy_;
  MemoryQuota& write_memory_;
  AdmissionControl admission_;
  std::optional<UncommittedMemberLimiter> staging_limiter_;  // Absent on the seed port.
  EffectQueue effects_;
};

}  // namespace pinkv
