// How a restarted copy learns the promises that it has made and forgotten.
#pragma once

#include <map>
#include <set>
#include <string>

#include "cluster/election/role_manager.h"

namespace pinkv {

// Asks every other member for its promise, each until it has answered.
class PromiseSurvey {
 public:
  explicit PromiseSurvey(RoleManager& role_manager);

  // Asks the members that have become known. Returns the promise to adopt, or what is missing. See
  // CheckPromiseIsRestored.
  Result<Epoch> Advance(bool is_record_confirmed);
  // Notified when a member has answered.
  Notifier& changed() { return changed_; }
  // Reports an etcd that has lost writes, if a reply shows that. No election would.
  Task<Status> ReportRollback();

 private:
  Task<> AskMember(Member member);

  RoleManager& role_manager_;
  CopyContext& context_;
  std::set<CopyId> asked_copies_;
  std::map<CopyId, PromiseReply> replies_;
  std::map<std::string, Error> request_errors_;  // By node.
  Notifier changed_;
  TaskScope scope_;
};

}  // namespace pinkv
