#include "cluster/migration/slot_importer.h"

#include "base/logging.h"
#include "cluster/membership/seal_rule.h"
#include "cluster/migration/ownership_repair.h"
#include "cluster/migration/slot_exporter.h"
#include "cluster/migration/tail_pacer.h"

namespace pinkv {
namespace {

constexpr Duration kRetryDelay = 50ms;
constexpr Duration kDownloadRetryDelay = 200ms;
// How long a broken tail stream is retried without progress before the run is given up.
constexpr Duration kTailRetryTimeout = 15s;
// Well below the time after which the source's write rate limit expires.
constexpr Duration kLimitRenewalInterval = 150ms;
// A shorter tail needs no estimate of the source's write rate.
constexpr Duration kFirstSampleDelay = 200ms;
constexpr int kMaxBlockedRenewalCount = 5s / transfer::kHeartbeatInterval;

bool IsTransient(const Error& error) {
  return error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kTimeout;
}

// A download fails with kAborted, and a tail whose log is gone with kNotFound.
bool IsLeaseLost(const Error& error) {
  return error.code == ErrorCode::kAborted || error.code == ErrorCode::kNotFound;
}

Task<> SendLeaseUpdate(SourceShard source, PeerAddress copy, UpdateLeaseRequest request) {
  (void)co_await source.CallCopy<Confirmation>(std::move(copy), request);
}

// Returns `address`, or nullopt, which ends the lease, once consecutive calls have found a lost
// voter in the target shard. A shard that cannot remove such a voter may commit nothing until a
// sync ends, and that sync may be queued behind this lease. The run continues while the log is
// there.
std::optional<LogAddress> SelectLeasedAddress(const CopyContext& context, LogAddress address,
                                              int& blocked_count) {
  const ShardRecord& record = GetShardRecord(*context.cluster.view(), context.shard);
  const bool has_lost_voter = std::ranges::any_of(record.members, [&](const Member& member) {
    return member.is_voter && IsSuperseded(record, member);
  });
  blocked_count = has_lost_voter ? blocked_count + 1 : 0;
  return blocked_count > kMaxBlockedRenewalCount ? std::nullopt : std::optional(address);
}

// After the download nothing else renews the lease until the tail starts, although other members
// may take minutes longer to stage a large import.
Task<> RenewLeaseAfterDownload(CopyContext& context, const StagedImport& staged,
                               IncomingSlots incoming, PeerAddress exporter) {
  int blocked_count = 0;
  while (true) {
    co_await context.runtime.Sleep(transfer::kHeartbeatInterval);
    if (!staged.has_final_files()) continue;
    // An address below the cut releases nothing.
    co_await SendLeaseUpdate(
        {context, incoming.source}, exporter,
        {incoming.id, SelectLeasedAddress(context, LogAddress{}, blocked_count)});
  }
}

// A copy with a full disk would wait for its checkpoint indefinitely. Returns only an error.
Task<Result<LogAddress>> DetectDemotionBeforeOffer(CopyContext& context, ShardId source,
                                                   CopyId exporter,
                                                   const TransferProgress& progress) {
  while (true) {
    co_await context.runtime.Sleep(kPeerTimeout);
    const Member* member = GetShardRecord(*context.cluster.view(), source).FindMember(exporter);
    if (progress.bytes_total == 0 && (member == nullptr || !member->is_voter)) {
      co_return MakeError(ErrorCode::kUnavailable,
                          "the exporter {:016x} is not a voter of shard {}", exporter, source);
    }
  }
}

// Returns the applied address of the source's primary.
Task<Result<LogAddress>> SendPacingOptions(CopyContext& context, const IncomingSlots& incoming,
                                           PacingOptions options) {
  CO_ASSIGN_OR_RETURN(PeerAddress primary, SourceShard(context, incoming.source).FindPrimary());
  CO_ASSIGN_OR_RETURN(const auto connection,
                      co_await context.peers.Connect(std::move(primary), PeerService::kMigration));
  const SlotId slot = incoming.slots.ranges().front().first;
  connection->Send(MigrationRequest(PlanExportRequest{SlotSet(slot, slot)}),
                   transfer::EncodePayload(options));
  CO_ASSIGN_OR_RETURN(const ExportPlan plan, co_await connection->Receive<ExportPlan>());
  co_return plan.minimum_cut;
}

// Slows the source's writes while they keep `tail` from catching up. Never returns.
Task<> PaceSourceWrites(CopyContext& context, IncomingSlots incoming, TailReceiver& tail) {
  Runtime& runtime = context.runtime;
  TailPacer pacer;
  co_await runtime.Sleep(kFirstSampleDelay);
  if (const auto address =
          co_await WithTimeout(runtime, kPeerTimeout, SendPacingOptions(context, incoming, {}))) {
    tail.credit().RecordSourceAddress(runtime.Now(), *address);
  }
  while (true) {
    if (tail.is_unconfirmed()) pacer = {};
    const std::optional<uint64_t> limit = pacer.write_rate_limit();
    co_await runtime.Sleep(limit ? kLimitRenewalInterval : TailPacer::kSampleInterval);
    const Result<LogAddress> source_address =
        co_await WithTimeout(runtime, kPeerTimeout, SendPacingOptions(context, incoming, {limit}));
    if (!source_address) continue;
    tail.credit().RecordSourceAddress(runtime.Now(), *source_address);
    pacer.RecordSample({runtime.Now(), tail.committed_address(), *source_address});
  }
}

}  // namespace

Task<Status> SlotImporter::Import(OperationId operation, ShardId source_id, SlotSet slots,
                                  std::string& exporter_node, TransferProgress& progress) {
  if (!(slots & log_.pending().state.GetHandedOffSlots()).empty()) {
    co_return MakeError(ErrorCode::kConflict, "an earlier handoff of these slots is not finished");
  }
  const SourceShard source(context_, source_id);
  const Epoch recovery_epoch = source.GetRecord().recovery_epoch;
  CO_ASSIGN_OR_RETURN(ExportPlan plan,
                      co_await source.CallPrimary<ExportPlan>(PlanExportRequest{slots}));
  CO_RETURN_IF_ERROR(co_await source.CheckTime());
  // A staged file is reused only if it has every slot of the run.
  slots = slots & plan.slots;
  if (SlotSet staged = slots & GetStagedSlots(context_); !staged.empty()) {
    slots = std::move(staged);
  }
  plan.slots = run_size_limit_.SelectSlots(operation, slots);
  const Status status =
      co_await ImportRun(operation, source_id, recovery_epoch, plan, exporter_node, progress);
  if (status) {
    run_size_limit_.RecordSuccess();
  } else if (IsLeaseLost(status.error())) {
    run_size_limit_.RecordRevocation(plan.slots.size());
  }
  co_return status;
}

Task<Status> SlotImporter::ImportRun(OperationId operation, ShardId source_id, Epoch recovery_epoch,
                                     ExportPlan plan, std::string& exporter_node,
                                     TransferProgress& progress) {
  const SourceShard source(context_, source_id);
  if (failed_exporter_count_ > 0) exporter_node.clear();
  CO_ASSIGN_OR_RETURN(const Member member,
                      co_await source.SelectExporter(exporter_node, failed_exporter_count_));
  exporter_node = member.node;
  const PeerAddress exporter = member.GetPeerAddress();
  const IncomingSlots incoming{ImportId{context_.runtime.GetRandom()}, source_id, plan.slots};
  leased_run_ = incoming;

  const MonotonicTime start_time = context_.runtime.Now();
  const auto cut = co_await ImportFiles(incoming, plan.minimum_cut, exporter, progress);
  failed_exporter_count_ = cut || progress.bytes_received > 0 ? 0 : failed_exporter_count_ + 1;
  CO_RETURN_IF_ERROR(cut);

  const MonotonicTime import_time = context_.runtime.Now();
  TailReceiver tail(log_, operation, *cut, recovery_epoch);
  tail.credit().RecordSourceAddress(start_time, plan.minimum_cut);
  TaskScope pacing(context_.runtime);
  pacing.Spawn(PaceSourceWrites(context_, incoming, tail));
  CO_ASSIGN_OR_RETURN(const HandoffOutcome decision,
                      co_await Race(context_.runtime, ImportTail(incoming, exporter, tail),
                                    AdvanceLease(incoming, exporter, tail)));
  CO_RETURN_IF_ERROR(co_await Activate(decision));
  ReleaseLease(incoming);
  LogInfo("{}: imported slots {} from {}: the files in {} ms, and {} bytes of log in {} ms",
          context_.GetName(), plan.slots.ToString(), member.node, (import_time - start_time) / 1ms,
          tail.committed_address() - *cut, (context_.runtime.Now() - import_time) / 1ms);
  co_return {};
}

// A retry resumes the lease. Another exporter would start from zero, so this one gets as much time
// to come back as its files have taken so far.
Task<Result<LogAddress>> SlotImporter::ImportFiles(IncomingSlots incoming, LogAddress minimum_cut,
                                                   PeerAddress exporter,
                                                   TransferProgress& progress) {
  Runtime& runtime = context_.runtime;
  Duration download_duration{};
  MonotonicTime deadline;
  while (true) {
    const uint64_t received_bytes = progress.bytes_received;
    const MonotonicTime start_time = runtime.Now();
    std::optional<StagedImport> staged(std::in_place, context_, active_imports_, incoming.id);
    const auto cut = co_await TryImportFiles(*staged, incoming, minimum_cut, exporter, progress);
    if (cut || !IsTransient(cut.error()) || staged->has_final_files()) co_return cut;
    staged.reset();
    if (progress.bytes_received > received_bytes) {
      download_duration += runtime.Now() - start_time;
      deadline = runtime.Now() + download_duration;
    }
    if (runtime.Now() >= deadline) co_return cut;
    co_await runtime.Sleep(kDownloadRetryDelay);
  }
}

Task<Result<LogAddress>> SlotImporter::TryImportFiles(StagedImport& staged, IncomingSlots incoming,
                                                      LogAddress minimum_cut, PeerAddress exporter,
                                                      TransferProgress& progress) {
  context_.runtime.ReachProbe("migration.copying");
  TaskScope renewal(context_.runtime);
  renewal.Spawn(RenewLeaseAfterDownload(context_, staged, incoming, exporter));
  const CheckpointLeaseRequest lease{
      .slots = incoming.slots, .minimum_cut = minimum_cut, .pins_log = true};
  CO_ASSIGN_OR_RETURN(
      const LogAddress cut,
      co_await Race(context_.runtime, staged.Download(exporter, lease, progress),
                    DetectDemotionBeforeOffer(context_, incoming.source, exporter.copy, progress)));
  CO_RETURN_IF_ERROR(
      log_.Append([&](Ownership& ownership) { return ownership.BeginImport(incoming); }));
  context_.runtime.ReachProbe("migration.importing");
  CO_RETURN_IF_ERROR(co_await log_.WaitForLastAppend());
  co_return cut;
}

Task<Result<HandoffOutcome>> SlotImporter::ImportTail(IncomingSlots incoming, PeerAddress exporter,
                                                      TailReceiver& tail) {
  const SourceShard source(context_, incoming.source);
  MonotonicTime deadline = context_.runtime.Now() + kTailRetryTimeout;
  // Only the exporter is certain to have the log from the cut.
  bool needs_exporter = true;
  while (true) {
    const LogAddress previous_address = tail.committed_address();
    bool has_leased_log = source.FindPrimary() != exporter;
    if (needs_exporter && has_leased_log) {
      const Status status = co_await tail.CatchUp(exporter);
      has_leased_log = status || (IsTransient(status.error()) &&
                                  source.GetRecord().FindMember(exporter.copy) != nullptr);
    }
    const Result<HandoffOutcome> handoff = co_await tail.FollowPrimary();
    if (handoff) co_return handoff;
    context_.runtime.ReachProbe("migration.tail_broken");
    if (log_.pending().state.incoming->is_prepared) {
      const auto decision = co_await source.FetchHandoffOutcome({incoming.id});
      if (decision && decision->generation) co_return decision;
    }
    if (tail.committed_address() > previous_address)
      deadline = context_.runtime.Now() + kTailRetryTimeout;
    needs_exporter = handoff.error().code == ErrorCode::kNotFound;
    const bool is_retryable = needs_exporter ? has_leased_log : IsTransient(handoff.error());
    if (!is_retryable || context_.runtime.Now() >= deadline) co_return handoff;
    co_await context_.runtime.Sleep(kRetryDelay);
  }
}

Task<Result<HandoffOutcome>> SlotImporter::AdvanceLease(IncomingSlots incoming,
                                                        PeerAddress exporter,
                                                        const TailReceiver& tail) {
  int blocked_count = 0;
  while (true) {
    co_await context_.runtime.Sleep(transfer::kHeartbeatInterval);
    co_await SendLeaseUpdate(
        {context_, incoming.source}, exporter,
        {incoming.id, SelectLeasedAddress(context_, tail.committed_address(), blocked_count)});
  }
}

// An earlier primary may have selected the exporter, so every member gets the request.
void SlotImporter::ReleaseLease(const IncomingSlots& run) {
  const SourceShard source(context_, run.source);
  for (const Member& member : source.GetRecord().members) {
    scope_.Spawn(SendLeaseUpdate(source, member.GetPeerAddress(), {.id = run.id}));
  }
  leased_run_.reset();
}

Task<Status> SlotImporter::Activate(HandoffOutcome decision) {
  CO_RETURN_IF_ERROR(log_.CheckPrimary());
  CO_RETURN_IF_ERROR(context_.store.AppendSourceTime(
      log_.pending().state.incoming.value().slots,
      {decision.logged_time, decision.expiry_state.value_or(ExpiryState{})}));
  CO_RETURN_IF_ERROR(log_.Append([&](Ownership& ownership) {
    ShardChange change = ownership.ActivateImport(*decision.generation);
    if (decision.position) {
      change.property_updates = {
          AddHandoffPosition(*context_.cluster.view(), context_.store, *decision.position)};
    }
    return change;
  }));
  context_.runtime.ReachProbe("migration.activating");
  co_return co_await log_.WaitForLastAppend();
}

Task<Status> SlotImporter::ResolvePendingImport() {
  const std::optional<IncomingSlots> incoming = log_.pending().state.incoming;
  const std::optional<IncomingSlots> run = incoming ? incoming : leased_run_;
  if (!run) co_return {};
  ReleaseLease(*run);
  context_.runtime.ReachProbe("migration.settling");
  const SourceShard source(context_, run->source);
  const auto decision =
      co_await source.FetchHandoffOutcome({.id = run->id, .releases_lease = true});
  if (!incoming) co_return {};
  // Without a prepare record there can be no handoff, so the source's answer is not needed.
  // Neither can a removed source have one: it is removed only when all its handoffs are activated.
  if (incoming->is_prepared && !context_.cluster.view()->IsShardRemoved(run->source)) {
    if (!decision) co_return std::unexpected(decision.error());
    if (decision->generation) co_return co_await Activate(*decision);
  }
  CO_RETURN_IF_ERROR(log_.Append(std::mem_fn(&Ownership::AbortImport)));
  context_.runtime.ReachProbe("migration.aborting");
  co_return co_await log_.WaitForLastAppend();
}

}  // namespace pinkv
