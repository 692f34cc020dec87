// A primary's part in lost slots: it reports them, and ends their loss for `pinkv accept-loss`.
// See docs/damage.md.
#pragma once

#include <memory>
#include <string>

#include "cluster/migration/messages.h"
#include "cluster/migration/ownership_log.h"

namespace pinkv {

class LostSlotService {
 public:
  explicit LostSlotService(OwnershipLog& log);

  template <typename Request>
  void Accept(Request request, std::unique_ptr<PeerConnection> connection) {
    scope_.Spawn(Answer(std::move(request), std::move(connection)));
  }

 private:
  Task<> Answer(LostSlotsRequest request, std::unique_ptr<PeerConnection> connection);
  Task<> Answer(AcceptLossRequest request, std::unique_ptr<PeerConnection> connection);
  Task<Result<AcceptedLoss>> AcceptLoss(SlotSet slots);
  Task<> ReportLostSlots();
  // Empty if the shard has none.
  std::string DescribeLostSlots() const;

  OwnershipLog& log_;
  CopyContext& context_;
  TaskScope scope_;
};

}  // namespace pinkv
