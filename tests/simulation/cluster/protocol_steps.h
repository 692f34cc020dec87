// The probes at which faults are injected. The fixed seed set must hit each protocol step.
#pragma once

#include <algorithm>
#include <array>
#include <string_view>

namespace pinkv {

// Of failover, voter changes, full sync and slot handoff. Sorted.
inline constexpr auto kProtocolSteps = std::to_array<std::string_view>({
    "failover.activated",
    "failover.activating",
    "failover.fetching_log",
    "failover.obtaining_lease",
    "failover.promised",
    "failover.recovered",
    "failover.reserved",
    "failover.reserved_late",
    "failover.reserving",
    "failover.reserving_late",
    "failover.sealed",
    "failover.serving",
    "failover.standing_unreserved",
    "failover.superseding_reservation",
    "membership.changed",
    "membership.demoting",
    "membership.swapping",
    "migration.aborting",
    "migration.activating",
    "migration.catching_up",
    "migration.copied",
    "migration.copying",
    "migration.decided",
    "migration.deciding",
    "migration.dropping",
    "migration.hold_timed_out",
    "migration.holding",
    "migration.importing",
    "migration.prepared",
    "migration.preparing",
    "migration.publishing_route",
    "migration.settling",
    "migration.tail_broken",
    "replication.missing_import",
    "replication.truncate_tail",
    "sync.begin_seeding",
    "sync.downloaded",
    "sync.downloading",
    "sync.group_installed",
    "sync.group_published",
    "sync.installed",
    "sync.log_relayed",
    "transfer.file_staged",
    "transfer.import_relayed",
    "transfer.offered",
});
static_assert(std::ranges::is_sorted(kProtocolSteps));

// The protocol steps that only an earlier fault leads to.
inline constexpr auto kRareSteps = std::to_array<std::string_view>({
    "failover.fetching_log",
    "failover.superseding_reservation",
    "migration.aborting",
    "migration.hold_timed_out",
    "migration.tail_broken",
    "replication.missing_import",
    "replication.truncate_tail",
});

// Of storage, retention and the supervision of copies, and steps that the fixed seeds may miss.
inline constexpr auto kStorageSteps = std::to_array<std::string_view>({
    "collector.file_deleted",
    "collector.segment_recycled",
    "failover.serving_provisionally",
    "failover.yielded",
    "handover.postponed",
    "handover.refused",
    "key_index.compacted",
    "key_index.compacted_in_parallel",
    "key_index.segment_flushed",
    "lease.pinned",
    "lease.publication_charged",
    "lease.resumed",
    "lease.revoked",
    "lease.table_written",
    "log.segment_activated",
    "log.truncating",
    "migration.tail_truncated",
    "node.copy_damaged",
    "node.copy_outdated",
    "node.copy_reinstalled",
    "node.copy_removed",
    "node.copy_reopened",
    "node.copy_saved",
    "node.deleting_copy",
    "range.flushed",
    "range.merged",
    "repair.damage_reported",
    "repair.range_restored",
    "repair.record_restored",
    "replication.apply_deferred",
    "replication.apply_resumed",
    "replication.started_unconfirmed",
    "retention.table_removed",
    "scrubber.found_damage",
    "store.apply_waits_for_transaction",
    "store.checkpoint_begun",
    "store.checkpoint_flushed",
    "store.collection_spilled",
    "store.manifest_published",
    "store.string_paged",
    "store.writing_manifest",
    "sync.priority_raised",
    "sync.updated",
    "sync.updating",
    "transfer.file_resumed",
    "transfer.file_reused",
    "verifier.pass_finished",
});

inline bool IsProtocolStep(std::string_view probe) {
  return std::ranges::binary_search(kProtocolSteps, probe);
}

}  // namespace pinkv
