#include "streaming/changes/departure_search.h"

#include <algorithm>

#include "runtime/async/combinators.h"

namespace pinkv::changes {
namespace {

using archive::LogSpan;
using archive::SpanOrigin;

// Far above the difference between the times of two shards.
constexpr UnixMillis kTimeMarginMillis = 60'000;

void AddArrival(std::vector<Arrival>& arrivals, SlotSet slots, ShardId shard, const LogSpan& span,
                std::optional<ResetCause> reset) {
  if (!slots.empty()) arrivals.push_back({{std::move(slots), shard, span.begin}, reset});
}

// Nullopt while the log of the handoff's target may yet get the activation.
std::optional<ResetCause> FindCauseOfLostActivation(const Departure& departure,
                                                    const std::vector<LogSpan>& target_spans) {
  std::optional<ResetCause> cause;
  for (const LogSpan& span : target_spans) {
    const bool is_continued = span.origin == SpanOrigin::kContinued && &span != &target_spans[0];
    if (is_continued || span.begin.time + kTimeMarginMillis < departure.time) continue;
    if (span.origin != SpanOrigin::kRecovered) return ResetCause::kGap;
    cause = ResetCause::kRecovery;
  }
  return cause;
}

// `cause` is that of the slots that the shard has not got from a restore.
void AddPresentOwner(const Departure& departure, ShardId shard, const std::vector<LogSpan>& spans,
                     std::optional<ResetCause> cause, std::vector<Arrival>& arrivals) {
  // A former owner's archive may end before it gave the slots up.
  if (spans.empty() || spans.back().end.time <= departure.time) return;
  SlotSet slots = departure.slots & spans.back().owned_slots;
  for (const Arrival& arrival : arrivals) slots = slots - arrival.track.slots;
  for (size_t index = spans.size(); index-- > 0 && !slots.empty();) {
    const LogSpan& span = spans[index];
    AddArrival(arrivals, slots & span.replaced_slots, shard, span,
               cause.value_or(ResetCause::kRestore));
    slots = slots - span.replaced_slots;
    const bool is_continued = index > 0 && span.origin == SpanOrigin::kContinued;
    const SlotSet new_slots = is_continued ? slots - spans[index - 1].owned_slots : slots;
    if (cause) AddArrival(arrivals, new_slots, shard, span, cause);
    slots = slots - new_slots;
  }
}

}  // namespace

std::vector<Arrival> SelectArrivals(const Departure& departure, const SpansByShard& spans) {
  std::vector<Arrival> arrivals;
  std::optional<ResetCause> cause = departure.cause;
  if (const std::optional<HandoffTarget>& target = departure.target) {
    const auto entry = spans.find(target->shard);
    const std::vector<LogSpan>& target_spans =
        entry != spans.end() ? entry->second : std::vector<LogSpan>();
    for (const LogSpan& span : target_spans) {
      if (!span.activation || span.activation->id != target->id) continue;
      const SlotSet slots = departure.slots & span.activation->slots;
      AddArrival(arrivals, slots - span.replaced_slots, target->shard, span, std::nullopt);
      AddArrival(arrivals, slots & span.replaced_slots, target->shard, span, ResetCause::kRestore);
      if (!arrivals.empty()) return arrivals;
    }
    cause = FindCauseOfLostActivation(departure, target_spans);
  }
  for (const auto& [shard, shard_spans] : spans) {
    AddPresentOwner(departure, shard, shard_spans, cause, arrivals);
  }
  return arrivals;
}

Task<Result<std::vector<Arrival>>> FindArrivals(archive::Archive& archive, Departure departure,
                                                bool reads_all_shards) {
  SpansByShard spans;
  const auto load_spans = [&](ShardId shard) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const uint64_t sequence,
                        co_await FindLogSequence(archive, shard, archive::LogEnd::kNewest));
    if (sequence == 0) co_return {};
    CO_ASSIGN_OR_RETURN(archive::LogHeader header,
                        co_await ReadLogHeader(archive, shard, sequence));
    spans[shard] = std::move(header.spans);
    co_return {};
  };
  if (reads_all_shards) {
    CO_ASSIGN_OR_RETURN(const std::vector<uint64_t> ids,
                        co_await archive.ListNumbers(std::string(archive::kShardsDirectory)));
    CO_RETURN_IF_ERROR(co_await RunConcurrently(
        archive.runtime(), ids.size(), archive::kSmallRequestConcurrency,
        [&](size_t index) { return load_spans({static_cast<uint32_t>(ids[index])}); }));
  } else if (departure.target) {
    CO_RETURN_IF_ERROR(co_await load_spans(departure.target->shard));
  }
  co_return SelectArrivals(departure, spans);
}

}  // namespace pinkv::changes
