// How a restarted copy learns the promises that it has made and forgotten, and makes the other
// members ignore its earlier incarnations.
#pragma once

#include <map>
#include <set>
#include <string>

#include "cluster/election/role_manager.h"

namespace pinkv {

// Announces this copy's incarnation to `member`. Fails if an outdated incarnation answers.
Task<Result<PromiseReply>> RequestPromise(RoleManager& role_manager, Member member,
                                          AnnouncementKind kind);

// Asks every other member for its promise, each until it has answered.
class PromiseSurvey {
 public:
  explicit PromiseSurvey(RoleManager& role_manager);

  // Asks the members that have become known. Returns the promise to adopt, or what is missing. See
  // CheckPromiseIsRestored. With `is_record_confirmed`, etcd also has the copy's incarnation.
  Result<Epoch> Advance(bool is_record_confirmed);
  // Notified when a member has answered.
  Notifier& changed() { return changed_; }
  // Reports an etcd that has lost writes, if a reply shows that. No election would.
  Task<Status> ReportRollback();

 private:
  Task<> AskMember(Member member);
  void DiscardOutdatedReplies();
  void DiscardReplies();
  // Remembers the incarnations that have replied in this one.
  bool NeedsAnotherRound();

  RoleManager& role_manager_;
  CopyContext& context_;
  Incarnation announced_incarnation_;
  bool is_registered_ = false;
  IncarnationMap replied_incarnations_;  // Of the earlier rounds.
  std::set<CopyId> asked_copies_;
  std::map<CopyId, PromiseReply> replies_;
  std::map<std::string, Error> request_errors_;  // By node.
  Notifier changed_;
  TaskScope scope_;
};

}  // namespace pinkv
