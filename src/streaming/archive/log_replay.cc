#include "streaming/archive/log_replay.h"

#include "cluster/subscription/record_filter.h"
#include "storage/log/record.h"
#include "storage/store/source_rules.h"
#include "streaming/archive/log_reader.h"

namespace pinkv::archive {
namespace {

class LogReplay {
 public:
  LogReplay(Archive& archive, const RestorePlan& plan, ScratchStore& store)
      : archive_(archive), plan_(plan), store_(store) {}

  Task<Result<ReplayedState>> Run(Checkpoint base) {
    CO_ASSIGN_OR_RETURN(const auto metadata, ReadCheckpointMetadata({.metadata = base.metadata}));
    state_ = {metadata.logged_time, metadata.expiry_state.value_or(ExpiryState{}),
              metadata.GetLostSlots()};
    const SourceState sources = metadata.sources.value_or(SourceState{});
    for (const auto& [slots, session] : sources.sessions) {
      state_.importing_slots = UpdateImportingSlots(state_.importing_slots, slots, session);
    }
    sources_.ImportSlots(sources, plan_.slots);
    CO_RETURN_IF_ERROR(co_await store_.ImportSlots(plan_.slots, std::move(base)));
    for (const LogPiece& piece : plan_.pieces) {
      CO_RETURN_IF_ERROR(co_await ReplayPiece(piece, &piece == &plan_.pieces.back()));
    }
    CO_RETURN_IF_ERROR(co_await store_.WaitForApply());
    state_.lost_slots = state_.lost_slots | SelectLoadingSlots(sources_, plan_.slots);
    co_return state_;
  }

 private:
  Task<Status> ReplayPiece(const LogPiece& piece, bool is_last) {
    if (piece.expiry_state) state_.expiry_state = *piece.expiry_state;
    LogReader reader(archive_, piece, is_last ? std::optional(plan_.time) : std::nullopt);
    std::string selected;
    while (true) {
      CO_ASSIGN_OR_RETURN(const std::optional<Batch> batch, co_await reader.ReadNextBatch());
      if (!batch) co_return {};
      state_.logged_time = std::max(state_.logged_time, batch->logged_time);
      SlotSet dropped_slots;
      selected.clear();
      CO_RETURN_IF_ERROR(
          SelectRecords(*batch, plan_.slots, selected, [&](const ShardChange& change) {
            dropped_slots = change.dropped_slots & plan_.slots;
            return TrackChange(*batch, change);
          }));
      TrackPositions(selected);
      CO_RETURN_IF_ERROR(co_await store_.AppendRecords(selected));
      if (!dropped_slots.empty())
        CO_RETURN_IF_ERROR(co_await store_.DropSlots(std::move(dropped_slots)));
      if (archive_.runtime().IsTimeSliceOver()) co_await archive_.runtime().Yield();
    }
  }

  void TrackPositions(std::string_view records) {
    const auto is_following = [](const SessionSlots& entry) {
      return entry.session.state == SessionState::kFollowing;
    };
    if (std::ranges::none_of(sources_.sessions(), is_following)) return;
    for (ByteReader reader(records); !reader.empty();) {
      const Record record = ReadRecord(reader);
      if (const auto* source = std::get_if<SourcePositionRecord>(&record)) {
        sources_.ApplyPosition(source->slot, source->sequence, source->position);
      }
    }
  }

  Status TrackChange(const Batch& batch, const ShardChange& change) {
    if (const SlotSet slots = change.imported_slots & plan_.slots; !slots.empty()) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "the plan includes the import of slots {} at address {}", slots.ToString(),
                       batch.address);
    }
    if (change.expiry) state_.expiry_state = change.expiry->state;
    if (change.expiry && change.expiry->resets_time) state_.logged_time = batch.logged_time;
    state_.lost_slots = change.UpdateLostSlots(state_.lost_slots);
    state_.importing_slots = state_.importing_slots - change.dropped_slots;
    sources_.ClearSlots(change.dropped_slots);
    if (change.source) {
      sources_.ApplyChange(*change.source);
      state_.importing_slots = UpdateImportingSlots(state_.importing_slots, change.source->slots,
                                                    change.source->session);
    }
    return {};
  }

  Archive& archive_;
  const RestorePlan& plan_;
  ScratchStore& store_;
  ReplayedState state_;
  SourceTable sources_;
};

}  // namespace

SlotSet UpdateImportingSlots(const SlotSet& importing_slots, const SlotSet& slots,
                             const SourceSession& session) {
  const bool imports =
      session.kind == SourceKind::kImport && session.state == SessionState::kFollowing;
  return imports ? importing_slots | slots : importing_slots - slots;
}

Task<Result<ReplayedState>> ReplayLog(Archive& archive, const RestorePlan& plan,
                                      ScratchStore& store, Checkpoint base) {
  LogReplay replay(archive, plan, store);
  co_return co_await store.RunUntilFailure(replay.Run(std::move(base)));
}

}  // namespace pinkv::archive
