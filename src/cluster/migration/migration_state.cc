#include "cluster/migration/migration_state.h"

#include <algorithm>
#include <map>

#include "base/check.h"
#include "base/checksum.h"
#include "base/serialization.h"
#include "base/trimmed_encoding.h"
#include "cluster/migration/generation.h"

namespace pinkv {
namespace {

constexpr size_t kMaxRecentChangeCount = 128;

void AddGeneration(MigrationState& state, const SlotClaim& added) {
  if (added.generation == 0) return;
  const auto claim = std::ranges::find(state.generations, added.generation, &SlotClaim::generation);
  if (claim == state.generations.end()) {
    state.generations.push_back(added);
  } else {
    claim->slots = claim->slots | added.slots;
  }
}

void RemoveGenerations(MigrationState& state, const SlotSet& slots) {
  for (SlotClaim& claim : state.generations) claim.slots = claim.slots - slots;
  std::erase_if(state.generations, [](const SlotClaim& claim) { return claim.slots.empty(); });
}

// Above the generation of each of `slots`, and with a higher offset.
uint64_t ComputeHandoffGeneration(const MigrationState& state, const SlotSet& slots) {
  const uint64_t generation = state.GetGeneration(slots);
  if (generation < kGenerationGap) return generation + 1;
  uint64_t offset = 0;
  for (const SlotClaim& claim : state.generations) {
    if ((claim.slots & slots).empty()) continue;
    offset = std::max(offset, GetGenerationOffset(claim.generation));
  }
  return generation - generation % kGenerationGap + offset + 1;
}

}  // namespace

void MigrationState::EncodeTo(std::string& output) const { EncodeTrimmed<3>(output, *this); }

uint64_t MigrationState::GetOwnershipVersion(const SlotSet& owned_slots) const {
  if (ownership_version) return *ownership_version;
  std::map<uint64_t, SlotSet> slots_by_generation = {{0, owned_slots}};
  for (const SlotClaim& claim : generations) {
    const SlotSet slots = claim.slots & owned_slots;
    if (slots.empty()) continue;
    slots_by_generation[claim.generation] = slots_by_generation[claim.generation] | slots;
  }
  uint64_t hash = 0;
  for (const auto& [generation, slots] : slots_by_generation) {
    hash = ComputeChecksum(fmt::format("{}:{}", generation, slots.ToString()), hash);
  }
  return static_cast<uint32_t>(hash);  // The increments never wrap around.
}

Result<bool> MigrationState::IsChangeLogged(uint64_t change_id,
                                            uint64_t preceding_change_count) const {
  if (!changes) return false;
  if (std::ranges::count(changes->recent_ids, change_id) > 0) return true;
  if (changes->count <= preceding_change_count + changes->recent_ids.size()) return false;
  return MakeError(
      ErrorCode::kLimitExceeded,
      "the shard has logged {} flushes or restores since, and keeps only the last {} ids",
      changes->count - preceding_change_count, changes->recent_ids.size());
}

const Handoff* MigrationState::FindHandoff(ImportId id) const {
  const auto handoff = std::ranges::find(handoffs, id, &Handoff::id);
  return handoff == handoffs.end() ? nullptr : &*handoff;
}

SlotSet MigrationState::GetHandedOffSlots() const {
  SlotSet slots;
  for (const Handoff& handoff : handoffs) slots = slots | handoff.slots;
  return slots;
}

uint64_t MigrationState::GetGeneration(const SlotSet& slots) const {
  uint64_t generation = 0;
  for (const SlotClaim& claim : generations) {
    if (!(claim.slots & slots).empty()) generation = std::max(generation, claim.generation);
  }
  return generation;
}

std::vector<SlotClaim> MigrationState::GetClaims(const SlotSet& owned_slots) const {
  std::vector<SlotClaim> claims = generations;
  SlotSet initial_slots = owned_slots | GetHandedOffSlots();
  for (const SlotClaim& claim : generations) initial_slots = initial_slots - claim.slots;
  if (!initial_slots.empty()) claims.insert(claims.begin(), {initial_slots, 0});
  return claims;
}

Result<MigrationState> DecodeMigrationState(std::string_view encoded) {
  return encoded.empty() ? MigrationState{} : Decode<MigrationState>(encoded);
}

ShardChange Ownership::BeginImport(IncomingSlots incoming) {
  PINKV_CHECK(!state.incoming);
  PINKV_CHECK((incoming.slots & (owned_slots | state.GetHandedOffSlots())).empty());
  state.incoming = std::move(incoming);
  return {.import = state.incoming->id,
          .imported_slots = state.incoming->slots,
          .migration_state = Encode(state)};
}

ShardChange Ownership::PrepareImport() {
  state.incoming.value().is_prepared = true;
  return {.migration_state = Encode(state)};
}

ShardChange Ownership::ActivateImport(uint64_t generation) {
  const IncomingSlots incoming = std::exchange(state.incoming, {}).value();
  PINKV_CHECK(incoming.is_prepared);
  owned_slots = owned_slots | incoming.slots;
  AddGeneration(state, {incoming.slots, generation});
  return {.owned_slots = owned_slots, .migration_state = Encode(state)};
}

ShardChange Ownership::AbortImport() {
  IncomingSlots incoming = std::exchange(state.incoming, {}).value();
  return {.dropped_slots = std::move(incoming.slots), .migration_state = Encode(state)};
}

ShardChange Ownership::HandOff(ImportId id, ShardId target, const SlotSet& slots) {
  PINKV_CHECK((slots - owned_slots).empty());
  owned_slots = owned_slots - slots;
  state.handoffs.push_back({id, target, slots, ComputeHandoffGeneration(state, slots)});
  return {.owned_slots = owned_slots, .migration_state = Encode(state)};
}

ShardChange Ownership::FinishHandoff(ImportId id) {
  PINKV_CHECK(state.FindHandoff(id) != nullptr);
  SlotSet slots = state.FindHandoff(id)->slots;
  std::erase_if(state.handoffs, [&](const Handoff& handoff) { return handoff.id == id; });
  RemoveGenerations(state, slots);
  return {.dropped_slots = std::move(slots), .migration_state = Encode(state)};
}

ShardChange Ownership::ReplaceSlots(uint64_t change_id, const SlotSet& slots,
                                    std::optional<ImportId> import) {
  PINKV_CHECK((slots - owned_slots).empty());
  LoggedChanges& changes = state.changes ? *state.changes : state.changes.emplace();
  ++changes.count;
  if (changes.recent_ids.size() >= kMaxRecentChangeCount)
    changes.recent_ids.erase(changes.recent_ids.begin());
  changes.recent_ids.push_back(change_id);
  if (!import) return {.dropped_slots = slots, .migration_state = Encode(state)};
  return {.import = import, .imported_slots = slots, .migration_state = Encode(state)};
}

ShardChange Ownership::DropSlots(const SlotSet& slots) {
  owned_slots = owned_slots - slots;
  RemoveGenerations(state, slots);
  return {.dropped_slots = slots, .owned_slots = owned_slots, .migration_state = Encode(state)};
}

ShardChange Ownership::AdoptSlots(const SlotClaim& claim) {
  if (state.incoming) {
    state.incoming->slots = state.incoming->slots - claim.slots;
    if (state.incoming->slots.empty()) state.incoming.reset();
  }
  owned_slots = owned_slots | claim.slots;
  AddGeneration(state, claim);
  return {.owned_slots = owned_slots,
          .migration_state = Encode(state),
          .loss = LossChange{.lost_slots = claim.slots}};
}

ShardChange Ownership::RaiseGeneration(const SlotSet& slots, uint64_t increment) {
  const uint64_t generation = state.GetGeneration(slots) + increment;
  RemoveGenerations(state, slots);
  if (!slots.empty()) AddGeneration(state, {slots, generation});
  return {.migration_state = Encode(state)};
}

ShardChange Ownership::RevertHandoff(ImportId id) {
  PINKV_CHECK(state.FindHandoff(id) != nullptr);
  owned_slots = owned_slots | state.FindHandoff(id)->slots;
  std::erase_if(state.handoffs, [&](const Handoff& handoff) { return handoff.id == id; });
  return {.owned_slots = owned_slots, .migration_state = Encode(state)};
}

}  // namespace pinkv
