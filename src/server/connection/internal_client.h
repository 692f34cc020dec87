// The client of a request that the server makes itself.
#pragma once

#include "server/connection/client_session.h"

namespace pinkv {

// It has no pipeline, and nobody waits for its replies. Use one for each request.
class InternalClient final : public ClientState {
 public:
  explicit InternalClient(ClientPort& port) : port_(port) {}

 private:
  const Refusal* FindRefusal(std::optional<SlotId>, ServingRole) const override { return nullptr; }
  void RecordRefusal(std::optional<SlotId>, const Refusal&, bool) override {}
  bool HasBarrierBefore(WriterGeneration) const override { return false; }
  Task<> WaitForEarlierReplies() override { co_return; }
  bool TryRefuseBatch() override { return false; }
  Task<Status> ExecuteObserved(const Command& command, CommandContext& context) override {
    return port_.observer.ExecuteWrite(/*client_id=*/0, command, context);
  }

  ClientPort& port_;
};

}  // namespace pinkv
