// The decisions of one election, from its pre-vote to the choice of the log that it recovers. A
// pure state machine: results and the time go in, and requests come out. election.cc sends those.
//
// Invariants:
//   - No member is sealed before the candidate has a reservation or a serving lease.
//   - A planned handover seals the primary before any other copy.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "cluster/membership/messages.h"

namespace pinkv {

enum class ElectionKind {
  kFailover,  // The primary is suspected. A pre-vote comes first.
  kTakeover,  // The primary is alive. It is sealed first, so that its writes in flight commit.
  // The same, but it reserves no epoch if a poll shows that it needs none.
  kTakeoverWithoutEtcd,
  // The primary is alive, but answers no new connection. It would supersede a reservation that
  // waited for its seal.
  kTakeoverWithoutPrimary,
};

struct CandidateState {
  CopyId copy;
  bool is_trusted = false;
  PromiseReply promise;
  bool logs_membership = false;
  uint64_t random_bits = 0;  // For the election's id.
};

class ElectionMachine {
 public:
  // Each request is answered by a call of the matching Handle function.
  struct SendPoll {
    Member member;
    PollRequest request;
  };
  struct ObtainLease {};
  struct ReserveEpoch {};    // Swap reserved_record() for the base record.
  struct BeginCandidacy {};  // From now on the copy reports the epoch of seal_request().
  struct SendSeal {
    Member member;  // It may be the candidate.
    SealRequest request;
  };
  using Request = std::variant<SendPoll, ObtainLease, ReserveEpoch, BeginCandidacy, SendSeal>;

  struct RecoverLog {
    Member source;
    SealReply log;
  };
  struct ReportRollback {
    LoggedMembership membership;
    std::string evidence;
  };
  using Outcome = std::variant<RecoverLog, ReportRollback, Error>;

  ElectionMachine(ShardRecord base, ElectionKind kind, CandidateState candidate, MonotonicTime now);

  void HandlePollResult(CopyId copy, Result<PollReply> result);
  void HandleLeaseResult(Status result);
  void HandleReservationResult(Status result);
  void HandleCandidacyResult(Status result);
  void HandleSealResult(CopyId copy, Result<SealReply> result);

  // Returns the requests that have become due. Call it after each result, and at GetDeadline.
  std::vector<Request> Advance(MonotonicTime now);
  MonotonicTime GetDeadline(MonotonicTime now) const;
  const std::optional<Outcome>& outcome() const { return outcome_; }

  // Whether every member that has answered the pre-vote suspects the primary too. Nullopt until one
  // has answered or all have failed.
  std::optional<bool> IsSuspicionShared() const;
  // These are valid from ReserveEpoch or BeginCandidacy on. An unreserved election gets the
  // record that a reservation would have left.
  const ShardRecord& reserved_record() const { return reserved_record_; }
  const SealRequest& seal_request() const { return seal_request_; }
  SealedMembers GetSealedMembers() const;
  // The candidate's log has the primary of an epoch that etcd does not know yet.
  CopyId GetPreviousPrimary() const;

 private:
  enum class Phase {
    kStarting,
    kPolling,
    kAwaitingLease,
    kReserving,
    kBeginningCandidacy,
    kSealingPrimary,
    kSealingSelf,
    kSealingOthers,
    kFinished
  };

  void Start();
  void EvaluatePoll(MonotonicTime now);
  SealedMembers GetGrantingMembers() const;
  Status CountVotes() const;
  Status CheckUnreserved() const;
  void ChooseEpoch(bool is_reserved);
  void RequestReservation();
  void RequestCandidacy(const Status& permission);
  void BeginSeal();
  void RequestSeal(const Member& member);
  void EvaluateSeal();
  Status CheckSeal(const std::vector<VoterConfiguration>& pending) const;
  void ChooseLog();
  void Finish(Outcome outcome);
  // Adds the errors of the failed requests to `error`.
  void Abort(Error error);
  bool is_reserved() const { return !seal_request_.unreserved_base_epoch; }

  ShardRecord base_;
  ElectionKind kind_;
  CandidateState candidate_;
  Phase phase_ = Phase::kStarting;
  MonotonicTime veto_deadline_;
  std::vector<Request> requests_;
  std::optional<Outcome> outcome_;
  std::set<CopyId> pending_polls_;
  std::map<CopyId, PollReply> poll_replies_;
  bool has_requested_lease_ = false;
  std::optional<Status> lease_result_;
  std::optional<Status> reservation_result_;
  std::optional<Status> candidacy_result_;
  ShardRecord reserved_record_;
  SealRequest seal_request_;
  std::set<CopyId> asked_copies_;
  std::set<CopyId> pending_seals_;
  std::map<CopyId, SealReply> seal_replies_;
  std::map<CopyId, Error> request_errors_;  // Of the poll, and later of the seal.
};

}  // namespace pinkv
