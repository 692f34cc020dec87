#include "cluster/repair/repair_service.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "cluster/election/replicator.h"
#include "cluster/membership/seal_rule.h"
#include "cluster/repair/startup_fetcher.h"
#include "storage/range/page_reader.h"

namespace pinkv {
namespace {

// For a reply to begin, which includes reading the largest value, and between its bytes.
constexpr Duration kReplyTimeout = 5s;
constexpr Duration kConnectTimeout = 1s;
// For the requester to apply the log up to the address of a page.
constexpr Duration kApplyTimeout = 5s;
// The server closes an idle connection after twice this time.
constexpr Duration kConnectionReuseTime = 5s;
// The repair is then deferred, and starts its slot again.
constexpr Duration kClosedCopyOpenTimeout = 1min;
// Without a quorum the log is never replayed, and the sync that gives the shard one needs the
// repair.
constexpr Duration kReplayTimeout = 10s;
constexpr Duration kReleasePollInterval = 1s;
constexpr Duration kRepairPollInterval = 20ms;
constexpr Duration kMinAuditInterval = 10s;
// Audits take at most the inverse of this as their share of the time.
constexpr int kAuditPauseFactor = 20;

Status CheckRecord(std::string_view encoded, const RecordAddress& address,
                   const KeyHasher& hasher) {
  ByteReader reader(encoded);
  const Record record = ReadRecord(reader);
  const auto* put = std::get_if<PutRecord>(&record);
  if (reader.ok() && put != nullptr && hasher.ComputeDigest(put->key) == address.digest) return {};
  return MakeError(ErrorCode::kUnavailable, "another copy sent a record of a different key");
}

Status CheckPrefix(const MemberInterval& prefix, const MemberInterval& requested) {
  MemberInterval expected = requested;
  range::LimitInterval(expected, prefix.end);
  if (Encode(expected) == Encode(prefix) && prefix.Contains(prefix.begin)) return {};
  return MakeError(ErrorCode::kUnavailable, "another copy sent members of a different interval");
}

Task<Result<RepairReply>> ReceiveReply(Runtime& runtime, PeerConnection& connection) {
  while (true) {
    const uint64_t received_bytes = connection.received_bytes();
    auto reply = co_await WithTimeout(runtime, kReplyTimeout, connection.Receive<RepairReply>());
    if (reply || reply.error().code != ErrorCode::kTimeout ||
        connection.received_bytes() == received_bytes) {
      co_return reply;
    }
  }
}

bool IsDamage(const Error& error) {
  return IsMediaError(error) || error.code == ErrorCode::kDataLoss;
}

// True once the operator or the repair delay has given the node up, or the node has found its voter
// of `shard` missing.
bool IsNodeAbandoned(const ClusterView& view, const std::string& node, ShardId shard) {
  const auto entry = view.nodes.find(node);
  return (entry != view.nodes.end() &&
          std::ranges::count(entry->second.record.unawaited_shards, shard) > 0) ||
         view.HasNodeFlag(node, &NodeRecord::is_lost) ||
         (view.HasNodeFlag(node, &NodeRecord::is_down) &&
          view.HasNodeFlag(node, &NodeRecord::is_retired));
}

// Keeps the shortest interval, and an error that may be transient.
void CombineDamage(std::optional<RepairReply>& combined, const RepairReply& reply) {
  if (!combined) {
    combined = {.damage = Error{ErrorCode::kDataLoss, reply.damage->message},
                .members = {.page = {.interval = reply.members.page.interval}}};
  }
  if (reply.damage->code == ErrorCode::kIo) combined->damage = reply.damage;
  range::LimitInterval(combined->members.page.interval, reply.members.page.interval.end);
}

}  // namespace

Task<> RepairService::Run(CopyContext& context, Replicator& replicator) {
  context_ = &context;
  replicator_ = &replicator;
  store_.emplace(context.store);
  replay_end_ = context.store.log().end().address;
  replay_deadline_ = runtime_.Now() + kReplayTimeout;
  const absl::Cleanup detach = [this] { context_ = nullptr; };
  TaskScope scope(runtime_);
  scope.Spawn(DriveRepairs());
  scope.Spawn(AuditLosses());
  co_await context.peers.Serve(PeerService::kRepair,
                               std::bind_front(&RepairService::ServeConnection, this));
}

Task<> RepairService::WaitForScrubRequest(MonotonicTime deadline) {
  while (!is_scrub_requested_ && runtime_.Now() < deadline) {
    co_await damage_reported_.Wait(deadline);
  }
}

// ---- Requests

Task<Result<std::string>> RepairService::FetchRecord(SlotId slot, KeyDigest digest) {
  CO_RETURN_IF_ERROR(CheckRunning());
  CO_ASSIGN_OR_RETURN(const RecordAddress address, store_->LocateRecord(slot, digest));
  if (auto cached = store_->ReadCachedRecord(slot, digest)) co_return std::move(*cached);
  std::vector<RepairReply> damaged;
  Result<RepairReply> reply = co_await AskPeers(address, damaged);
  std::vector<std::string> unverified;
  for (RepairReply& other : damaged) {
    if (!other.bytes.empty()) unverified.push_back(std::move(other.bytes));
  }
  std::string record;
  if (reply && !reply->damage) {
    record = std::move(reply->bytes);
  } else {
    CO_ASSIGN_OR_RETURN(record,
                        co_await ChooseUnverifiedRecord(address, std::move(unverified),
                                                        reply ? *reply->damage : reply.error()));
  }
  CO_RETURN_IF_ERROR(CheckRunning());
  CO_RETURN_IF_ERROR(CheckRecord(record, address, context_->store.context().hasher));
  co_return record;
}

// At most one disk loses writes, so two equal records are current. A single one may be outdated.
Task<Result<std::string>> RepairService::ChooseUnverifiedRecord(RecordAddress address,
                                                                std::vector<std::string> unverified,
                                                                Error error) {
  if (unverified.empty() && !IsUnreadableEverywhere(error)) co_return std::unexpected(error);
  CO_RETURN_IF_ERROR(CheckRunning());
  Result<std::string> local = co_await store_->ReadRecord(address, ReadScope::kProven);
  if (local) co_return local;
  const Error own_damage = local.error();
  CO_RETURN_IF_ERROR(CheckRunning());
  local = co_await store_->ReadRecord(address, ReadScope::kUnverified);
  if (local) unverified.push_back(std::move(*local));
  std::ranges::sort(unverified);
  auto chosen = std::ranges::adjacent_find(unverified);
  if (chosen == unverified.end()) {
    if (!local && !IsDamage(local.error())) co_return local;
    const bool may_be_transient =
        IsUnreadableEverywhere(error) && own_damage.code == ErrorCode::kIo;
    co_return std::unexpected(may_be_transient ? own_damage : error);
  }
  runtime_.ReachProbe("repair.unverified_record_used");
  co_return std::move(*chosen);
}

Task<Result<MemberPage>> RepairService::FetchMembers(MemberInterval interval) {
  CO_RETURN_IF_ERROR(CheckRunning());
  std::vector<RepairReply> damaged;
  CO_ASSIGN_OR_RETURN(RepairReply reply, co_await AskPeers(MemberRequest{interval}, damaged));
  MemberPage& page = reply.members.page;
  CO_RETURN_IF_ERROR(CheckPrefix(page.interval, interval));
  page.damage = std::move(reply.damage);
  if (page.damage) {
    CO_RETURN_IF_ERROR(CheckLogIsReplayed());
    co_return co_await UnitePages(std::move(page), std::move(damaged));
  }
  CO_RETURN_IF_ERROR(co_await AdvancePages({&reply.members, 1}));
  co_return std::move(page);
}

// At most one disk loses writes, so two equal unverified pages are current too.
Task<Result<MemberPage>> RepairService::UnitePages(MemberPage united,
                                                   std::vector<RepairReply> damaged) {
  MemberInterval& interval = united.interval;
  std::vector<VersionedPage> pages;
  for (const RepairReply& reply : damaged) {
    if (auto unverified = Decode<UnverifiedPage>(reply.bytes)) {
      pages.push_back(std::get<VersionedPage>(std::move(*unverified)));
    }
  }
  if (!pages.empty()) {
    CO_ASSIGN_OR_RETURN(VersionedPage local, co_await store_->ReadMembers(
                                                 interval, {}, range::BlockCheck::kChecksumOnly));
    range::LimitInterval(interval, local.page.interval.end);
    if (!local.page.damage) pages.push_back(std::move(local));
  }
  const size_t unverified_count = pages.size();
  for (RepairReply& reply : damaged) {
    if (!reply.members.page.members.empty()) pages.push_back(std::move(reply.members));
  }
  for (auto& [page, address] : pages) {
    range::LimitInterval(page.interval, interval.end);
    if (Encode(page.interval) != Encode(interval)) {
      co_return MakeError(ErrorCode::kUnavailable,
                          "another copy sent members of a different interval");
    }
    std::erase_if(page.members, [&](const auto& entry) { return !interval.Contains(entry.first); });
  }
  CO_RETURN_IF_ERROR(co_await AdvancePages(pages));

  const std::span unverified = std::span(pages).first(unverified_count);
  for (VersionedPage& candidate : unverified) {
    const auto is_equal = [&](const VersionedPage& other) {
      return other.page.members == candidate.page.members;
    };
    if (std::ranges::count_if(unverified, is_equal) > 1) co_return std::move(candidate.page);
  }
  for (VersionedPage& proven : std::span(pages).subspan(unverified_count)) {
    united.members.merge(proven.page.members);
  }
  co_return united;
}

Task<Status> RepairService::AdvancePages(std::span<VersionedPage> pages) {
  for (const VersionedPage& page : pages)
    CO_RETURN_IF_ERROR(co_await WaitUntilApplied(page.address));
  CO_RETURN_IF_ERROR(CheckRunning());
  co_return co_await store_->AdvancePages(pages);
}

Task<Result<MemberPage>> RepairService::FetchOutdatedMembers(MemberInterval interval,
                                                             ChangePosition last_change) {
  CO_RETURN_IF_ERROR(CheckRunning());
  const RepairRequest request{GetAppliedHistory(), OutdatedMemberRequest{interval, last_change}};
  Result<MemberPage> local = co_await find_outdated_members_(context_->store.context(), interval,
                                                             last_change, request.history);
  CO_RETURN_IF_ERROR(CheckRunning());
  if (local || !context_->store.context().is_format_level_5_enabled) co_return local;
  for (const Member& peer : ListPeers()) {
    Result<RepairReply> reply = co_await AskPeer(peer, request);
    CO_RETURN_IF_ERROR(CheckRunning());
    if (reply && CheckPrefix(reply->members.page.interval, interval)) {
      co_return std::move(reply->members.page);
    }
  }
  co_return local;
}

Task<Result<MemberCandidates>> RepairService::FetchCandidates(MemberInterval interval) {
  if (startup_fetcher_ != nullptr) {
    co_return co_await startup_fetcher_->FetchCandidates(std::move(interval));
  }
  CO_RETURN_IF_ERROR(CheckRunning());
  const auto make_opening_error = [](const std::string& node) {
    return MakeError(ErrorCode::kUnavailable, "{} is opening its closed copies", node);
  };
  const RepairRequest request{.subject = CandidateRequest{interval}};
  MemberCandidates candidates{.interval = interval};
  std::set<std::string> asked_nodes;
  bool has_other_voter = false;
  const MonotonicTime deadline = runtime_.Now() + kClosedCopyOpenTimeout;
  for (const Member& peer : ListPeers()) {
    Result<RepairReply> reply;
    do {
      reply = co_await AskPeer(peer, request);
      if (reply && reply->bytes.empty()) co_await runtime_.Sleep(kRepairPollInterval);
      CO_RETURN_IF_ERROR(CheckRunning());
    } while (reply && reply->bytes.empty() && runtime_.Now() < deadline);
    if (!reply) {
      if (!peer.is_voter || IsNodeAbandoned(*context_->cluster.view(), peer.node, context_->shard))
        continue;
      co_return MakeError(ErrorCode::kUnavailable, "{} cannot supply the data: {}", peer.node,
                          reply.error());
    }
    if (reply->bytes.empty()) co_return make_opening_error(peer.node);
    Result<MemberCandidates> page = Decode<MemberCandidates>(reply->bytes);
    if (!page) co_return MakeError(ErrorCode::kUnavailable, "another copy sent a malformed page");
    CO_RETURN_IF_ERROR(CheckPrefix(page->interval, interval));
    candidates.AddPage(std::move(*page));
    asked_nodes.insert(peer.node);
    has_other_voter |= peer.is_voter;
  }
  std::optional<MemberCandidates> closed;
  do {
    closed = co_await find_closed_members_(context_->store.context(), candidates.interval);
    if (!closed) co_await runtime_.Sleep(kRepairPollInterval);
    CO_RETURN_IF_ERROR(CheckRunning());
  } while (!closed && runtime_.Now() < deadline);
  if (!closed) co_return make_opening_error(context_->self.node);
  candidates.AddPage(std::move(*closed));
  if (!has_other_voter) CO_RETURN_IF_ERROR(CheckPlacementWasAsked(asked_nodes));
  co_return candidates;
}

bool RepairService::RequireMoreCandidates() {
  return startup_fetcher_ != nullptr && startup_fetcher_->RequireMoreAnswers();
}

Status RepairService::CheckPlacementWasAsked(const std::set<std::string>& asked_nodes) const {
  const auto view = context_->cluster.view();
  const auto placement = view->placements.find(context_->shard);
  if (placement == view->placements.end()) return {};
  for (const std::string& node : placement->second.record.nodes) {
    if (node == context_->self.node || asked_nodes.contains(node) ||
        view->HasNodeFlag(node, &NodeRecord::is_retired) ||
        IsNodeAbandoned(*view, node, context_->shard)) {
      continue;
    }
    return MakeError(ErrorCode::kUnavailable,
                     "{} may have the data in an outdated or closed copy; start or drain that node",
                     node);
  }
  return {};
}

Task<Status> RepairService::WaitUntilApplied(LogAddress address) {
  CO_RETURN_IF_ERROR(CheckRunning());
  const auto wait_for_address = [&]() -> Task<Status> {
    Store& store = context_->store;
    if (store.applied().address < address) replicator_->FlushFeeds();
    while (store.applied().address < address) co_await store.progress().Wait();
    co_return {};
  };
  co_return co_await WithTimeout(runtime_, kApplyTimeout, wait_for_address());
}

Task<Result<Buffer>> RepairService::FetchBatches(LogAddress address, uint64_t max_bytes) {
  CO_RETURN_IF_ERROR(CheckRunning());
  std::vector<RepairReply> damaged;
  CO_ASSIGN_OR_RETURN(RepairReply reply,
                      co_await AskPeers(BatchRequest{address, max_bytes}, damaged));
  if (reply.damage) co_return std::unexpected(std::move(*reply.damage));
  std::string_view bytes = reply.bytes;
  if (const Result<Batch> first = ReadBatch(bytes); !first || first->address != address) {
    co_return MakeError(ErrorCode::kUnavailable, "another copy sent no batch at {}", address);
  }
  co_return Buffer::CopyPadded(reply.bytes).Slice(0, reply.bytes.size());
}

Task<Status> RepairService::CheckLossesAreConfirmed(SlotSet slots) {
  CO_RETURN_IF_ERROR(CheckRunning());
  std::optional<std::string> absent_node = FindAbsentNode();
  const LossAudit audit = co_await store_->AuditLosses();
  CO_RETURN_IF_ERROR(CheckRunning());
  if (!absent_node) absent_node = FindAbsentNode();
  slots = slots & (absent_node ? audit.slots : audit.unconfirmed_slots);
  if (slots.empty()) co_return {};
  co_return MakeError(ErrorCode::kUnavailable,
                      "slots {} have data that is marked as lost, but {} may have it; wait for "
                      "that copy, drain its "
                      "node, or delete the keys",
                      slots.ToString(), absent_node.value_or("another copy"));
}

std::optional<std::string> RepairService::FindAbsentNode() const {
  const auto view = context_->cluster.view();
  const auto shard = view->shards.find(context_->shard);
  const auto placement = view->placements.find(context_->shard);
  if (shard == view->shards.end() || placement == view->placements.end()) return std::nullopt;
  for (const std::string& node : placement->second.record.nodes) {
    if (view->HasNodeFlag(node, &NodeRecord::is_retired)) continue;
    if (!IsCurrentVoterOn(shard->second.record, node) ||
        IsNodeAbandoned(*view, node, context_->shard))
      return node;
  }
  return std::nullopt;
}

bool RepairService::CanMarkLoss() const { return context_ != nullptr; }

Status RepairService::CheckRunning() const {
  if (context_ != nullptr && !context_->store.failure()) return {};
  return MakeError(ErrorCode::kUnavailable, "the copy is not connected to its shard");
}

Status RepairService::CheckLogIsReplayed() const {
  RETURN_IF_ERROR(CheckRunning());
  if (context_->store.applied().address >= replay_end_ || runtime_.Now() >= replay_deadline_)
    return {};
  return MakeError(ErrorCode::kUnavailable, "the log up to address {} may replace the damaged data",
                   replay_end_);
}

EpochHistory RepairService::GetAppliedHistory() const {
  const Store& store = context_->store;
  return TruncateHistory(store.log().history(), store.applied().address);
}

std::vector<Member> RepairService::ListPeers() const {
  const auto view = context_->cluster.view();
  const auto shard = view->shards.find(context_->shard);
  if (shard == view->shards.end()) return {};
  const ShardRecord& record = shard->second.record;
  std::vector<Member> peers = record.members;
  std::erase_if(peers, [&](const Member& member) {
    return member.copy == context_->self.copy || IsSuperseded(record, member);
  });
  std::ranges::sort(peers, {}, [&](const Member& member) {
    return std::tuple(!member.is_voter, member.copy != last_source_, member.copy == record.primary,
                      member.copy);
  });
  return peers;
}

Task<Result<RepairReply>> RepairService::AskPeers(Subject subject,
                                                  std::vector<RepairReply>& damaged) {
  const RepairRequest request{GetAppliedHistory(), std::move(subject)};
  std::optional<RepairReply> damage;
  std::optional<Error> voter_error;
  std::vector<Member> peers = ListPeers();
  if (const auto* batches = std::get_if<BatchRequest>(&request.subject)) {
    // A peer that lacks the batches waits for them, and may be waiting for this copy.
    const std::vector<LogLease> leases = context_->store.leases().GetLogLeases();
    std::ranges::partition(peers, [&](const Member& peer) {
      const auto lease = std::ranges::find(leases, peer.copy, &LogLease::member);
      return lease != leases.end() && lease->address > batches->address;
    });
  }
  for (const Member& peer : peers) {
    Result<RepairReply> reply = co_await AskPeer(peer, request);
    if (reply && !reply->damage) co_return reply;
    CO_RETURN_IF_ERROR(CheckRunning());
    if (reply) {
      CombineDamage(damage, *reply);
      damaged.push_back(std::move(*reply));
    } else if (peer.is_voter &&
               !IsNodeAbandoned(*context_->cluster.view(), peer.node, context_->shard)) {
      const bool is_miss = reply.error().code == ErrorCode::kNotFound;
      voter_error = Error{is_miss ? ErrorCode::kNotFound : ErrorCode::kUnavailable,
                          fmt::format("{} cannot supply the data: {}", peer.node, reply.error())};
    }
  }
  if (voter_error) co_return std::unexpected(std::move(*voter_error));
  if (!damage) co_return MakeSoleVoterReply(request.subject);
  co_return std::move(*damage);
}

// Another voter appears only after a sync from this copy, which waits for the repair.
Result<RepairReply> RepairService::MakeSoleVoterReply(const Subject& subject) const {
  const auto view = context_->cluster.view();
  const auto shard = view->shards.find(context_->shard);
  const Member* self =
      shard == view->shards.end() ? nullptr : shard->second.record.FindMember(context_->self.copy);
  if (self == nullptr || !self->is_voter) {
    return MakeError(ErrorCode::kUnavailable, "no voter of the shard is reachable");
  }
  const bool has_read_error = std::ranges::any_of(
      damaged_files_, [](const auto& entry) { return entry.second.error.code == ErrorCode::kIo; });
  RepairReply reply{.damage = Error{has_read_error ? ErrorCode::kIo : ErrorCode::kDataLoss,
                                    "the shard has no other voter"}};
  if (const auto* members = std::get_if<MemberRequest>(&subject)) {
    reply.members.page.interval = members->interval;
  }
  return reply;
}

Task<Result<RepairReply>> RepairService::AskPeer(Member peer, const RepairRequest& request) {
  std::unique_ptr<PeerConnection> connection;
  if (peer.copy == last_source_ && runtime_.Now() < idle_deadline_) {
    connection = std::move(idle_connection_);
  }
  if (!connection) {
    CO_ASSIGN_OR_RETURN(
        connection,
        co_await WithTimeout(runtime_, kConnectTimeout,
                             context_->peers.Connect(peer.GetPeerAddress(), PeerService::kRepair)));
  }
  connection->Send(request);
  Result<RepairReply> reply = co_await ReceiveReply(runtime_, *connection);
  if (reply && !reply->damage) {
    last_source_ = peer.copy;
    idle_connection_ = std::move(connection);
    idle_deadline_ = runtime_.Now() + kConnectionReuseTime;
  }
  co_return reply;
}

// ---- Replies

Task<> RepairService::ServeConnection(std::unique_ptr<PeerConnection> connection) {
  while (auto request = co_await WithTimeout(runtime_, 2 * kConnectionReuseTime,
                                             connection->Receive<RepairRequest>())) {
    co_await connection->Reply(
        co_await WithTimeout(runtime_, kReplyTimeout, Answer(std::move(*request))));
  }
}

Task<Result<RepairReply>> RepairService::Answer(RepairRequest request) {
  if (auto* candidates = std::get_if<CandidateRequest>(&request.subject)) {
    co_return co_await AnswerCandidateRequest(std::move(candidates->interval));
  }
  if (auto* outdated = std::get_if<OutdatedMemberRequest>(&request.subject)) {
    CO_ASSIGN_OR_RETURN(
        MemberPage page,
        co_await find_outdated_members_(context_->store.context(), std::move(outdated->interval),
                                        outdated->last_change, std::move(request.history)));
    co_return RepairReply{.members = {.page = std::move(page)}};
  }
  const Store& store = context_->store;
  if (store.state() != StoreState::kComplete || store.failure()) {
    co_return MakeError(ErrorCode::kUnavailable, "its copy is incomplete or has stopped");
  }
  const auto* record = std::get_if<RecordAddress>(&request.subject);
  const auto* members = std::get_if<MemberRequest>(&request.subject);
  if ((record != nullptr && record->slot.value >= kSlotCount) ||
      (members != nullptr && members->interval.slot.value >= kSlotCount)) {
    co_return MakeError(ErrorCode::kInvalidArgument, "the slot is not below {}", kSlotCount);
  }
  if (store.applied().address < request.history.end) replicator_->FlushFeeds();
  RepairReply reply;
  if (record != nullptr) {
    CO_ASSIGN_OR_RETURN(reply, co_await AnswerRecordRequest(*record));
  } else if (members != nullptr) {
    CO_ASSIGN_OR_RETURN(reply,
                        co_await AnswerMemberRequest(members->interval, request.history.end));
  } else {
    const auto [address, max_bytes] = std::get<BatchRequest>(request.subject);
    CO_ASSIGN_OR_RETURN(const Buffer batches, co_await store_->ReadBatches(address, max_bytes));
    reply.bytes = batches.view();
  }
  CO_RETURN_IF_ERROR(store_->CheckSameLog(request.history));
  co_return reply;
}

Task<Result<RepairReply>> RepairService::AnswerRecordRequest(RecordAddress address) {
  RepairReply reply;
  Result<std::string> bytes = co_await store_->ReadRecord(address, ReadScope::kProven);
  if (!bytes && IsMediaError(bytes.error())) {
    reply.damage = bytes.error();
    bytes = co_await store_->ReadRecord(address, ReadScope::kUnverified);
  }
  if (bytes) {
    reply.bytes = std::move(*bytes);
  } else if (IsDamage(bytes.error())) {
    reply.damage = bytes.error();
  } else {
    co_return std::unexpected(bytes.error());
  }
  co_return reply;
}

Task<Result<RepairReply>> RepairService::AnswerMemberRequest(MemberInterval interval,
                                                             LogAddress minimum_address) {
  RepairReply reply;
  CO_ASSIGN_OR_RETURN(reply.members, co_await store_->ReadMembers(interval, minimum_address,
                                                                  range::BlockCheck::kProven));
  if (reply.members.page.damage && IsMediaError(*reply.members.page.damage)) {
    CO_ASSIGN_OR_RETURN(const VersionedPage unverified,
                        co_await store_->ReadMembers(reply.members.page.interval, minimum_address,
                                                     range::BlockCheck::kChecksumOnly));
    reply.members.page.interval = unverified.page.interval;
    if (!unverified.page.damage) reply.bytes = Encode(UnverifiedPage(unverified));
  }
  reply.damage = std::exchange(reply.members.page.damage, std::nullopt);
  co_return reply;
}

// The requester trusts no candidate, so this copy may be incomplete, outdated or of another log.
Task<Result<RepairReply>> RepairService::AnswerCandidateRequest(MemberInterval interval) {
  if (interval.slot.value >= kSlotCount) {
    co_return MakeError(ErrorCode::kInvalidArgument, "the slot is not below {}", kSlotCount);
  }
  MemberCandidates page{.interval = interval};
  if (context_->store.state() == StoreState::kComplete) {
    CO_ASSIGN_OR_RETURN(page, co_await store_->ReadCandidates(std::move(interval)));
  }
  std::optional<MemberCandidates> closed =
      co_await find_closed_members_(context_->store.context(), page.interval);
  if (!closed) co_return RepairReply{};
  page.AddPage(std::move(*closed));
  co_return RepairReply{.bytes = Encode(page)};
}

// ---- Background work

Task<> RepairService::DriveRepairs() {
  bool is_repairing = false;
  while (true) {
    if (std::erase_if(damaged_files_, [](auto& entry) { return entry.second.file.expired(); }) >
        0) {
      runtime_.ReachProbe("repair.file_released");
      repairs_ended_.NotifyAll();
    }
    if (damaged_files_.empty()) {
      damage_condition_.Clear();
      co_await damage_reported_.Wait();
      continue;
    }
    if (!store_->StartRepairs()) {
      // An import keeps its files until the log is truncated, which an idle shard never does.
      if (std::exchange(is_repairing, false)) repairs_ended_.NotifyAll();
      damage_condition_.Clear();
      co_await damage_reported_.WaitFor(kReleasePollInterval);
      continue;
    }
    is_repairing = true;
    const auto is_damaged = [](const auto& entry) { return !entry.second.is_intact; };
    if (const auto damaged_count = std::ranges::count_if(damaged_files_, is_damaged)) {
      const DamagedFile& first = std::ranges::find_if(damaged_files_, is_damaged)->second;
      damage_condition_.Raise(fmt::format("damaged files: {}; {}; {}", damaged_count, first.error,
                                          first.last_error
                                              ? "the repair waits: " + first.last_error->message
                                              : "the repair is running"));
    } else {
      damage_condition_.Clear();
    }
    co_await runtime_.Sleep(kRepairPollInterval);
  }
}

Task<> RepairService::AuditLosses() {
  while (true) {
    const MonotonicTime start_time = runtime_.Now();
    LossAudit audit = co_await store_->AuditLosses();
    lost_count_ = audit.lost_count;
    if (lost_count_ == 0) {
      loss_condition_.Clear();
    } else {
      loss_condition_.Raise(fmt::format(
          "unreadable values or member ranges: {}; requests for them fail until their keys are "
          "replaced or deleted",
          lost_count_));
    }
    closed_records_ =
        co_await find_closed_records_(context_->store.context(), std::move(audit.records));
    co_await repairs_ended_.WaitFor(
        std::max(kMinAuditInterval, (runtime_.Now() - start_time) * kAuditPauseFactor));
  }
}

}  // namespace pinkv
