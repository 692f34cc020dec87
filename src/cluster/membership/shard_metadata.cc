#include "cluster/membership/shard_metadata.h"

#include <algorithm>

#include "base/serialization.h"

namespace pinkv {
namespace {

constexpr std::string_view kAbsentKey = "/pinkv/read-barrier";

template <typename Record>
void KeepNewer(Versioned<Record>& known, const Versioned<Record>& observed) {
  if (observed.revision > known.revision) known = observed;
}

// A copy that its process reopens keeps its incarnation, because it asks no member.
IncarnationTable CreateIncarnationTable(const CopyContext& context) {
  const std::optional<ClosedCopyState>& inherited = context.inherited_state;
  if (inherited && inherited->incarnations.self() == context.self.copy) {
    return inherited->incarnations;
  }
  IncarnationTable table(context.self.copy, context.runtime.GetRandom());
  if (inherited) table.Merge(inherited->incarnations.newest());
  if (context.unproven_stop) {
    table.Merge({{context.self.copy, context.unproven_stop->incarnations.back()}});
  }
  return table;
}

}  // namespace

// etcd treats a transaction without a write as a read.
MetadataTransaction MakeReadBarrier() {
  return {.writes = {{std::string(kAbsentKey), std::nullopt}}};
}

Result<std::optional<LoggedMembership>> FindLoggedMembership(const Store& store) {
  const auto property = store.FindNewestProperty(ShardPropertyKind::kMembership);
  if (!property) return std::nullopt;
  return Decode<LoggedMembership>(property->value);
}

Result<std::optional<LoggedMembership>> FindLoggedMembership(const ShardProperties& properties) {
  const std::string* value = properties.Find(ShardPropertyKind::kMembership);
  if (value == nullptr) return std::nullopt;
  return Decode<LoggedMembership>(*value);
}

ShardMetadata::ShardMetadata(CopyContext& context)
    : context_(context), incarnations_(CreateIncarnationTable(context)) {}

// A record that is read directly lacks the recovery epoch if version 0.2 has written it.
void ShardMetadata::MergeRecord(const Versioned<ShardRecord>& observed) {
  const Epoch epoch = std::max(record().recovery_epoch, observed.record.recovery_epoch);
  KeepNewer(record_, observed);
  record_.record.recovery_epoch = epoch;
  incarnations_.Merge(record().incarnations);
  incarnations_.RemoveFormerMembers(record());
}

bool ShardMetadata::UsesIncarnations() const {
  return context_.cluster.view()->IsFormatLevel6Enabled() || !incarnations_.newest().empty();
}

void ShardMetadata::UpdateOwnIncarnation(bool has_read_etcd) {
  if (!UsesIncarnations()) return;
  const std::optional<ClusterRecord>& cluster = context_.cluster.view()->cluster;
  const Incarnation previous = incarnations_.own();
  incarnations_.UpdateOwn(cluster ? cluster->recovery_count : 0, has_read_etcd);
  if (previous.number != 0 && previous != incarnations_.own()) context_.unproven_stop.reset();
}

bool ShardMetadata::IsMembershipLogged() const {
  return context_.cluster.view()->IsFormatLevel5Enabled() || !record().reservations.empty() ||
         record().change_count > 0 ||
         context_.store.FindNewestProperty(ShardPropertyKind::kMembership);
}

void ShardMetadata::MergeClusterView() {
  const ClusterView& view = *context_.cluster.view();
  if (const auto entry = view.shards.find(context_.shard); entry != view.shards.end()) {
    MergeRecord(entry->second);
  }
  if (const auto entry = view.placements.find(context_.shard); entry != view.placements.end()) {
    KeepNewer(placement_, entry->second);
  }
}

Task<Status> ShardMetadata::Refresh() {
  CO_ASSIGN_OR_RETURN(const auto record,
                      co_await FetchRecord<ShardRecord>(context_.metadata, context_.shard));
  // Read second, so that the placement is at least as new as the one any member joined under.
  CO_ASSIGN_OR_RETURN(const auto placement,
                      co_await FetchRecord<PlacementRecord>(context_.metadata, context_.shard));
  MergeRecord(record);
  if (context_.cluster.view()->recoveries.contains(context_.shard)) MergeClusterView();
  KeepNewer(placement_, placement);
  co_return {};
}

Task<Status> ShardMetadata::ConfirmRecords() {
  MetadataTransaction transaction = MakeReadBarrier();
  RequireUnchanged(transaction, record_);
  RequireUnchanged(transaction, placement_);
  CO_RETURN_IF_ERROR(co_await context_.metadata.Commit(std::move(transaction)));
  co_return {};
}

Task<Status> ShardMetadata::ConfirmReservation(Reservation reservation) {
  if (IsUnreservedElection(reservation.election_id)) co_return {};
  CO_RETURN_IF_ERROR(co_await Refresh());
  if (std::ranges::count(record().reservations, reservation) == 0) {
    co_return MakeError(ErrorCode::kConflict, "etcd no longer has the reservation of epoch {}",
                        reservation.epoch);
  }
  co_return co_await ConfirmRecords();
}

Task<Status> ShardMetadata::Swap(ShardRecord record, Revision expected_revision) {
  const bool changes_membership = GetVersion(record) != GetVersion(record_.record);
  MergeIncarnations(record.incarnations,
                    changes_membership ? incarnations_.newest() : record_.record.incarnations);
  std::erase_if(record.incarnations,
                [&](const auto& entry) { return record.FindMember(entry.first) == nullptr; });
  CO_ASSIGN_OR_RETURN(const Revision revision,
                      co_await SwapRecord(context_.metadata, record, expected_revision));
  MergeRecord({std::move(record), revision});
  co_return {};
}

Task<Status> ShardMetadata::ReportRollback(LoggedMembership membership) {
  CO_RETURN_IF_ERROR(co_await Refresh());
  const std::optional<std::string> evidence = FindRollbackEvidence(record(), membership);
  if (!evidence) co_return {};
  MetadataTransaction transaction{
      .writes = {{std::string(kRollbackReportKey),
                  fmt::format("node {} reports: {}", context_.self.node, *evidence)}}};
  RequireUnchanged(transaction, record_);
  CO_RETURN_IF_ERROR(co_await context_.metadata.Commit(std::move(transaction)));
  co_return {};
}

}  // namespace pinkv
