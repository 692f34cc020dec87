// Answers the requests of other shards, while this copy is its shard's primary.
#pragma once

#include <map>
#include <span>

#include "cluster/migration/messages.h"
#include "cluster/migration/ownership_log.h"

namespace pinkv {

// Several steps of a run take time on the loop for each slot range in each file.
inline constexpr size_t kMaxRunRangeCount = 1024;

HandoffOutcome MakeHandoffOutcome(const CopyContext& context, std::optional<uint64_t> generation);

// The first ranges of `slots`, as many as one run may have.
SlotSet LimitRunRanges(const SlotSet& slots);
// The first of `slots` that fit one run, and at least one. `slot_bytes` is indexed by slot. It
// omits the log, so each slot counts as at least `mean_bytes`.
SlotSet LimitRunBytes(const SlotSet& slots, std::span<const uint64_t> slot_bytes,
                      uint64_t mean_bytes);

class SlotExporter {
 public:
  explicit SlotExporter(OwnershipLog& log) : log_(log), scope_(log.context().runtime) {}

  template <typename Request>
  void Accept(Request request, std::unique_ptr<PeerConnection> connection) {
    scope_.Spawn(Answer(std::move(request), std::move(connection)));
  }

 private:
  Task<> Answer(PlanExportRequest request, std::unique_ptr<PeerConnection> connection);
  Task<> Answer(TailRequest request, std::unique_ptr<PeerConnection> connection);
  Task<> Answer(OverlappedTailRequest request, std::unique_ptr<PeerConnection> connection);
  Task<> ServeTail(TailRequest request, bool accepts_uncommitted, PeerConnection& connection);
  Task<> Answer(HandoffOutcomeRequest request, std::unique_ptr<PeerConnection> connection);
  Task<> Answer(ImportStateRequest request, std::unique_ptr<PeerConnection> connection);
  Result<ExportPlan> PlanExport(const SlotSet& slots, std::span<const uint64_t> slot_bytes) const;
  Task<Result<HandoffOutcome>> Decide(ImportId id);

  OwnershipLog& log_;
  // The one stream that may hand off each import.
  std::map<ImportId, uint64_t> authorized_streams_;
  uint64_t stream_count_ = 0;
  TaskScope scope_;
};

}  // namespace pinkv
