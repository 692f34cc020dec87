// Messages of PeerService::kMigration. See docs/formats/peer-protocol.md.
#pragma once

#include <optional>
#include <variant>

#include "base/identifiers.h"
#include "base/slots.h"
#include "base/trimmed_encoding.h"
#include "base/units.h"
#include "cluster/metadata/records.h"
#include "cluster/rpc/peer_network.h"
#include "storage/store/expiry_state.h"

namespace pinkv {

// ---- Requests. The target shard's primary sends one at the start of each connection.

// To the source's primary: which of `slots` to move in one run.
struct PlanExportRequest {
  SlotSet slots;
};

struct ExportPlan {
  SlotSet slots;
  LogAddress minimum_cut;
};

// To a member of the target shard: fetch the import's files from the primary, answer Staged, and
// keep them while the connection is open.
struct StageRequest {
  ImportId id;
};

struct Staged {};

// To the source's primary: answered by a stream of TailMessage.
struct TailRequest {
  ImportId id;
  ShardId target;
  SlotSet slots;
  LogAddress from;
};

// To the source's primary: ends the import's tail stream, and is answered by its final
// HandoffOutcome.
struct HandoffOutcomeRequest {
  ImportId id;
  bool releases_lease = false;
};

// To any copy of the source. Answered by a HandoffOutcome with a generation if that copy has
// applied the handoff, and else by an error: only the primary can rule a handoff out.
struct AppliedHandoffRequest {
  ImportId id;
};

// StageRequest, but the files come from the member `relay` while it is staging them itself.
struct RelayedStageRequest {
  ImportId id;
  CopyId relay;
};

// TailRequest whose stream may contain UncommittedRecords. Only version 0.4 sends a plain
// TailRequest, after this one has got no answer.
struct OverlappedTailRequest {
  TailRequest tail;
  // Of the last records that the target has, if they were UncommittedRecords. The request fails
  // with kConflict if a failover has truncated them.
  std::optional<Epoch> uncommitted_epoch;
};

// ---- Requests to the exporter: the copy of the source whose checkpoint the target leases.

struct Confirmation {};

// Answered by Confirmation if the copy can become the exporter.
struct CheckExporterRequest {};

// Answered by TailRecords up to about the copy's applied address, and then by CommitTail.
struct CatchUpRequest {
  SlotSet slots;
  LogAddress from;
};

// Answered by Confirmation.
struct UpdateLeaseRequest {
  ImportId id;
  std::optional<LogAddress> address;  // The first one that is still needed. Absent ends the lease.
};

// ---- Requests of `pinkv backup`, `pinkv restore` and `pinkv flush`, to a primary.

// Answered by the LogAddress of a cut that includes every acknowledged write.
struct BackupCutRequest {};

// Replaces the data of owned slots by the checkpoint that `source` serves. Version 0.3 sends it
// without PrepareRestoreRequest, which is refused.
struct RestoreRequest {
  PeerAddress source;
  SlotSet slots;
  bool replaces_keys = false;  // Otherwise it fails with kAlreadyExists if a slot has keys.
};

struct RestoreLosses {
  SlotSet lost_slots;
  SlotSet slots_with_lost_keys{};
};

struct RestoreProgress {
  uint64_t bytes_done = 0;
  uint64_t bytes_total = 0;
  bool is_staged = false;
  std::optional<RestoreLosses> losses{};  // Of staged files from an archive.

  void EncodeTo(std::string& output) const { EncodeTrimmed<3>(output, *this); }
};

// Answered by a stream of RestoreProgress, the last of which is staged, and then by PreparedChange.
struct PrepareRestoreRequest {
  RestoreRequest restore;
  // Those of a salvaged copy. It fails with kConflict if a slot has migrated since.
  std::optional<std::vector<SlotClaim>> generations{};
  bool requires_lost_slots =
      false;  // It then fails with kConflict if a slot serves. Format level 5.
  // The primary reads the data from an object store, and not from restore.source. See
  // streaming/archiver/messages.h. Format level 5.
  std::optional<std::string> archive_source{};
};

// Answered by a SlotSet: the slots whose generation in the shard is above that in `generations`.
struct MigratedSlotsRequest {
  std::vector<SlotClaim> generations;
};

// Answered by a PreparedChange that deletes the keys in those of `slots` that the shard owns.
struct PrepareFlushRequest {
  SlotSet slots;
};

// Nothing changes unless the requester then sends CommitChange on the same connection.
struct PreparedChange {
  uint64_t id = 0;
  uint64_t preceding_change_count = 0;
  SlotSet slots;
};

// Answered by a stream of CommitProgress, the last of which is committed.
struct CommitChange {};

struct CommitProgress {
  bool is_committed = false;
};

// To any later or the same primary of the shard. Answered by ChangeOutcome, which is final.
struct ChangeOutcomeRequest {
  PreparedChange change;
};

struct ChangeOutcome {
  bool is_committed = false;
};

// ---- About lost slots, to a primary. They require format level 5.

// Answered by a SlotSet.
struct LostSlotsRequest {};

// Answered by AcceptedLoss once the change is committed.
struct AcceptLossRequest {
  SlotSet slots;
};

struct AcceptedLoss {
  SlotSet owned_slots;     // Of the requested ones. None of them is lost now.
  SlotSet accepted_slots;  // Those of them that were.
};

// ---- From the source's primary to the target's, about a handoff that stays unconfirmed.

struct ImportStateRequest {
  ImportId id;
  SlotSet slots;
};

struct ImportState {
  bool is_known = false;  // The target is importing `id`, or has some of the slots.
};

using MigrationRequest =
    std::variant<PlanExportRequest, StageRequest, TailRequest, HandoffOutcomeRequest,
                 BackupCutRequest, RestoreRequest, RelayedStageRequest, OverlappedTailRequest,
                 CheckExporterRequest, CatchUpRequest, UpdateLeaseRequest, ImportStateRequest,
                 PrepareRestoreRequest, PrepareFlushRequest, ChangeOutcomeRequest,
                 MigratedSlotsRequest, AppliedHandoffRequest, AcceptLossRequest, LostSlotsRequest>;

// ---- The tail stream

// The payload holds the slots' committed records up to the source's address `end`.
struct TailRecords {
  LogAddress end;
  UnixMillis logged_time = 0;
};

// Records that the primary of `epoch` has appended. A handoff follows them in the source's log, so
// it commits only if they do.
struct UncommittedRecords {
  TailRecords records;
  Epoch epoch;
};

// The target answers TailCommitted once everything before this message is committed in its shard,
// followed by a prepare record if `prepares` is set.
struct CommitTail {
  uint64_t sequence = 0;
  bool prepares = false;
};

struct TailCommitted {
  uint64_t sequence = 0;
};

struct HandoffOutcome {
  std::optional<uint64_t> generation;  // Present if the handoff is committed.
  // At least the logged time of the handoff. The source's replicas serve the slots until then, and
  // may have reported keys as expired after the last TailRecords.
  UnixMillis logged_time = 0;
  // If the source's time has gone back since, a floor has the earlier one.
  std::optional<ExpiryState> expiry_state;
  std::optional<HandoffPosition> position{};  // Requires format level 6.

  void EncodeTo(std::string& output) const { EncodeTrimmed<2>(output, *this); }
};

using TailMessage = std::variant<TailRecords, CommitTail, HandoffOutcome, UncommittedRecords>;

}  // namespace pinkv
