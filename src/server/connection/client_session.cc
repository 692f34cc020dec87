#include "server/connection/client_session.h"

#include <utility>

#include "server/connection/replica_drain.h"

namespace pinkv {

void ClientSession::RecordRefusal(std::optional<SlotId> slot, const Refusal& refusal,
                                  bool starts_draining) {
  if (refusal.is_overload) return shedder.RecordRefusal(slot, refusal);
  if (refusal.is_redirect && !starts_draining && NeedsTwoStepDrain(*this)) {
    replies.HoldRunningReply(port.context.copy->stop_time + kHeldRedirectDelay);
  }
  // A client of replicas expects redirects of its reads, and keeps using the connection.
  if (slot && (!allows_replica_reads || MayWrite())) replies.RememberRedirect(*slot, refusal);
  // It may also send such a read to this replica again at once. Like a repetition, that redirect
  // therefore does not cover the later input that a replica can execute.
  Refusal recorded = refusal;
  recorded.is_repetition |= allows_replica_reads && last_command->HasFlag(CommandFlag::kReadOnly);
  replies.RecordRefusal(slot, std::move(recorded), starts_draining);
}

void ClientSession::AddPush(absl::FunctionRef<void(ReplyWriter&)> write) {
  std::string bytes;
  ReplyWriter push(bytes, protocol);
  write(push);
  replies.AddPush(bytes);
  port.small_buffers.CountBytes(*this, bytes.size());
}

int64_t ClientSession::GetTrackingRedirect() const {
  const TrackingClient* client = port.observer.tracking().FindClient(id);
  return client != nullptr ? static_cast<int64_t>(client->options.redirect_id) : -1;
}

}  // namespace pinkv
