// Concurrent requests to the members of a shard, and their replies so far.
#pragma once

#include <map>
#include <string>
#include <utility>

#include "cluster/membership/copy_context.h"
#include "cluster/membership/messages.h"
#include "cluster/membership/timeouts.h"

namespace pinkv {

template <typename Reply>
class Broadcast {
 public:
  explicit Broadcast(CopyContext& context)
      : context_(context), call_finished_(context.runtime), scope_(context.runtime) {}

  void Send(const Member& member, MembershipRequest request) {
    ++pending_count_;
    scope_.Spawn(Call(member, request));
  }

  std::map<CopyId, Reply>& replies() { return replies_; }
  bool is_finished() const { return pending_count_ == 0; }
  Notifier& call_finished() { return call_finished_; }

  // Appends the errors of the failed requests to the error of `status`, if any.
  Status AppendCallErrors(Status status) const {
    if (status) return status;
    for (const auto& [node, error] : errors_) {
      status.error().message += fmt::format("; the request to {} failed: {}", node, error);
    }
    return status;
  }

 private:
  Task<> Call(Member member, MembershipRequest request) {
    auto reply = co_await context_.peers.Call<Reply>(
        member.GetPeerAddress(), PeerService::kMembership, request, kPeerTimeout);
    if (reply) {
      replies_.emplace(member.copy, std::move(*reply));
    } else {
      errors_.emplace(member.node, std::move(reply).error());
    }
    --pending_count_;
    call_finished_.NotifyAll();
  }

  CopyContext& context_;
  std::map<CopyId, Reply> replies_;
  std::map<std::string, Error> errors_;
  size_t pending_count_ = 0;
  Notifier call_finished_;
  TaskScope scope_;
};

}  // namespace pinkv
