#include <algorithm>
#include <cmath>
#include <list>
#include <map>

#include "cluster/metadata/failure_domains.h"
#include "cluster/peer_reads/peer_read_messages.h"
#include "cluster/peer_reads/peer_reads.h"
#include "storage/keys/peer_value_source.h"

namespace pinkv {
namespace {

// Below this share of its IOPS cap the local disk is cheaper than any other.
constexpr double kSpillUtilization = 0.87;
constexpr double kMinUtilizationGap = 0.05;
// A second read of a late record only deepens an overload of both disks.
constexpr double kMaxHedgeUtilization = 0.95;

// Reads that are late although the disk makes progress are usually queued behind others, and so
// would their duplicates be. Each read earns one credit toward a hedge.
constexpr int kCreditsPerHedge = 20;
constexpr int kMaxHedgeCredits = 32 * kCreditsPerHedge;

constexpr Duration kMinReplyTimeout = 8ms;
// Bounds what a silent copy adds to the wait in a long local queue.
constexpr Duration kMaxExtendedReplyTimeout = 200ms;
// A copy that answers more slowly than this is no better than a throttled disk with a short queue.
constexpr Duration kMaxUsefulLatency = 40ms;
constexpr Duration kLatencyLifetime = 1s;
constexpr Duration kLoadLifetime = 200ms;
// As in ReadLoadMeter.
constexpr Duration kUtilizationDecayTime = 50ms;
// After a miss or a reported stall. A copy that lags behind a checkpoint misses every read.
constexpr Duration kMissBackoff = 10ms;
constexpr Duration kConnectionTimeout = 2s;
constexpr Duration kReconnectDelay = 1s;
constexpr size_t kMaxPendingReadCount = 256;

// The connection to one other copy, which opens with the first read.
class PeerReadChannel {
 public:
  PeerReadChannel(CopyContext& context, PeerAddress address)
      : context_(context),
        runtime_(context.runtime),
        address_(std::move(address)),
        read_queued_(runtime_),
        scope_(runtime_) {
    scope_.Spawn(Run());
  }
  PeerReadChannel(const PeerReadChannel&) = delete;
  PeerReadChannel& operator=(const PeerReadChannel&) = delete;
  ~PeerReadChannel() { FailPendingReads(); }

  const PeerAddress& address() const { return address_; }
  bool is_leaving() const { return is_leaving_; }
  void set_is_leaving(bool is_leaving) { is_leaving_ = is_leaving; }
  Duration GetReplyTimeout() const { return std::max(kMinReplyTimeout, 2 * GetLatency()); }

  // `local_delay` is the wait for this node's disk.
  bool IsAvailable(Duration local_delay) const {
    const MonotonicTime now = runtime_.Now();
    // The other copy's queue drains while it gets no reads.
    const Duration idle_time = pending_.empty() ? now - reply_time_ : Duration{};
    const bool is_faster =
        local_delay > kMaxUsefulLatency && GetLatency() - idle_time < local_delay;
    if (now < available_time_ || (GetLatency() > kMaxUsefulLatency && !is_faster)) return false;
    return pending_.empty() || (pending_.size() < kMaxPendingReadCount &&
                                now - pending_.begin()->second.send_time < 2 * GetReplyTimeout());
  }

  // A disk that has not met its cap is assumed to have `default_cap`, unless that is 0.
  double EstimateUtilization(double default_cap) const {
    const double cap = load_.cap > 0 ? load_.cap : default_cap;
    const Duration age = runtime_.Now() - reply_time_;
    if (cap <= 0 || age > kLoadLifetime) return 0;
    // The recent rate may be that of this copy's own burst, which has ended.
    const double decay = std::exp(-std::chrono::duration<double>(age) / kUtilizationDecayTime);
    return std::max(load_.utilization * decay, load_.reads_per_second / cap);
  }
  size_t pending_count() const { return pending_.size(); }
  Duration GetLatency() const {
    return runtime_.Now() - reply_time_ < kLatencyLifetime ? latency_ : Duration{};
  }

  void QueueRead(const RecordAddress& record, std::shared_ptr<PeerRead> read) {
    pending_[next_id_] = {std::move(read), runtime_.Now()};
    request_.reads.push_back({next_id_++, record});
    read_queued_.NotifyAll();
  }

 private:
  struct PendingRead {
    std::shared_ptr<PeerRead> read;
    MonotonicTime send_time;

    void Finish(std::string record) const {
      if (!record.empty()) read->record = std::move(record);
      read->changed.NotifyAll();
    }
  };

  Task<> Run() {
    while (true) {
      while (pending_.empty()) co_await read_queued_.Wait();
      const auto connection = co_await WithTimeout(
          runtime_, kConnectionTimeout, context_.peers.Connect(address_, PeerService::kValueRead));
      if (!connection ||
          !co_await Race(runtime_, SendRequests(**connection), ReceiveReplies(**connection))) {
        available_time_ = runtime_.Now() + kReconnectDelay;
      }
      FailPendingReads();
    }
  }

  // Succeeds once the connection is idle.
  Task<Status> SendRequests(PeerConnection& connection) {
    for (MonotonicTime send_time = runtime_.Now();;) {
      if (!request_.reads.empty()) {
        co_await runtime_.WaitForEndOfTurn();
        const Store& store = context_.store;
        request_.history = TruncateHistory(store.log().history(), store.applied().address);
        connection.Send(request_);
        request_.reads.clear();
        send_time = runtime_.Now();
      }
      const MonotonicTime deadline = pending_.empty()
                                         ? send_time + kPeerReadIdleTimeout
                                         : pending_.begin()->second.send_time + kConnectionTimeout;
      if (runtime_.Now() < deadline) {
        co_await read_queued_.Wait(deadline);
      } else if (pending_.empty()) {
        co_return {};
      } else {
        co_return MakeError(ErrorCode::kTimeout, "the other copy does not answer a read");
      }
    }
  }

  Task<Status> ReceiveReplies(PeerConnection& connection) {
    while (true) {
      CO_ASSIGN_OR_RETURN(PeerReadReply reply, co_await connection.Receive<PeerReadReply>());
      const MonotonicTime now = runtime_.Now();
      latency_ = GetLatency();
      reply_time_ = now;
      load_ = reply.load;
      for (PeerReadReply::Read& read : reply.reads) {
        const auto pending = pending_.extract(read.id);
        if (!pending) continue;
        latency_ += (now - pending.mapped().send_time - latency_) / 16;
        if (read.record.empty() || load_.is_stalled) available_time_ = now + kMissBackoff;
        pending.mapped().Finish(std::move(read.record));
      }
    }
  }

  void FailPendingReads() {
    request_.reads.clear();
    for (const auto& [id, pending] : std::exchange(pending_, {})) pending.Finish({});
  }

  CopyContext& context_;
  Runtime& runtime_;
  const PeerAddress address_;
  bool is_leaving_ = false;
  uint64_t next_id_ = 0;
  std::map<uint64_t, PendingRead> pending_;  // By id, which is also by age.
  PeerReadRequest request_;                  // Not sent yet.
  MonotonicTime available_time_;
  MonotonicTime reply_time_;
  ReadLoad load_;
  Duration latency_{};  // A moving average.
  Notifier read_queued_;
  TaskScope scope_;
};

class PeerReadClient final : public PeerValueSource {
 public:
  PeerReadClient(CopyContext& context, ReadLoadMeter& meter)
      : PeerValueSource(meter), context_(context), records_(context.store) {
    context_.store.context().peer_values = this;
  }
  PeerReadClient(const PeerReadClient&) = delete;
  PeerReadClient& operator=(const PeerReadClient&) = delete;
  ~PeerReadClient() override { context_.store.context().peer_values = nullptr; }

  bool HasPeers() const override { return !channels_.empty(); }

  std::optional<Duration> RequestRecord(SlotId slot, const KeyDigest& digest, Reason reason,
                                        const std::shared_ptr<PeerRead>& read) override {
    const ReadLoad local = meter().GetLoad(context_.runtime.Now());
    const Duration local_delay = meter().EstimateQueueDelay(local.cap);
    PeerReadChannel* channel = SelectChannel(reason, local, local_delay);
    if (channel == nullptr) return std::nullopt;
    const Result<RecordAddress> record = records_.LocateRecord(slot, digest);
    if (!record) return std::nullopt;
    if (reason == Reason::kNewRead) {
      context_.store.commit_group().RecordPeerRead(channel->GetLatency());
    }
    context_.runtime.ReachProbe(reason == Reason::kNewRead ? "peer_read.spilled"
                                                           : "peer_read.hedged");
    channel->QueueRead(*record, read);
    if (reason == Reason::kLateRead) return channel->GetReplyTimeout();
    // An earlier local read would not finish sooner, and would be the record's second one.
    return std::max(channel->GetReplyTimeout(),
                    std::min(2 * local_delay, kMaxExtendedReplyTimeout));
  }

  void UpdateChannels() {
    const ClusterView& view = *context_.cluster.view();
    std::list<PeerReadChannel> previous_channels = std::exchange(channels_, {});
    const auto placement = view.placements.find(context_.shard);
    for (const Member& member : ListPeers(view)) {
      const PeerAddress address = member.GetPeerAddress();
      const auto previous =
          std::ranges::find(previous_channels, address, &PeerReadChannel::address);
      if (previous == previous_channels.end()) {
        channels_.emplace_back(context_, address);
      } else {
        channels_.splice(channels_.end(), previous_channels, previous);
      }
      channels_.back().set_is_leaving(placement != view.placements.end() &&
                                      !placement->second.record.HasNode(member.node));
    }
  }

 private:
  // Copies on one host usually share a disk.
  std::vector<Member> ListPeers(const ClusterView& view) const {
    const auto shard = view.shards.find(context_.shard);
    if (shard == view.shards.end()) return {};
    std::vector<Member> members = shard->second.record.members;
    std::erase_if(members, [&](const Member& member) {
      const auto node = view.nodes.find(member.node);
      return !member.is_voter || ShareHost(view, member, context_.self) ||
             node == view.nodes.end() || node->second.record.is_down;
    });
    return members;
  }

  PeerReadChannel* SelectChannel(Reason reason, const ReadLoad& local, Duration local_delay) {
    const bool is_late = reason == Reason::kLateRead;
    if (!is_late) {
      hedge_credits_ = std::min(hedge_credits_ + 1, kMaxHedgeCredits);
    } else if (hedge_credits_ < kCreditsPerHedge) {
      return nullptr;
    }
    const bool is_congested = local.is_stalled || local_delay > kMaxUsefulLatency;
    if (!is_late && !is_congested && local.utilization < kSpillUtilization) return nullptr;
    // Any disk that answers sooner is better than a congested one, whatever its estimated cap.
    double max_utilization = is_congested ? HUGE_VAL : local.utilization - kMinUtilizationGap;
    if (is_late) max_utilization = kMaxHedgeUtilization;
    // A disk that makes reads late may be failing, so its cap says little about the others.
    const double default_cap = is_late ? 0 : local.cap;

    PeerReadChannel* best = nullptr;
    std::pair<double, size_t> best_load;
    for (PeerReadChannel& channel : channels_) {
      if (!channel.IsAvailable(local_delay) ||
          channel.EstimateUtilization(default_cap) > max_utilization) {
        continue;
      }
      // A read makes a copy that is being replaced apply its log again, which only a cap justifies.
      if (channel.is_leaving() && local.cap == 0) continue;
      const std::pair load(channel.EstimateUtilization(local.cap), channel.pending_count());
      if (best == nullptr || load < best_load)
        std::tie(best, best_load) = std::pair(&channel, load);
    }
    if (best != nullptr && is_late) hedge_credits_ -= kCreditsPerHedge;
    return best;
  }

  CopyContext& context_;
  StoreRepair records_;
  std::list<PeerReadChannel> channels_;
  int hedge_credits_ = kMaxHedgeCredits;
};

}  // namespace

Task<> RunPeerReadClient(CopyContext& context, ReadLoadMeter& meter) {
  PeerReadClient client(context, meter);
  while (true) {
    client.UpdateChannels();
    co_await context.cluster.changed().Wait();
  }
}

}  // namespace pinkv
