#include "simulation/workload/open_loop_writer.h"

#include <algorithm>
#include <utility>

namespace pinkv {
namespace {

constexpr Duration kBatchInterval = 1ms;
// Consecutive batches to a server use different connections.
constexpr uint64_t kConnectionCount = 32;
constexpr uint64_t kPreloadBatchBytes = 512 * kKiB;
constexpr uint64_t kValueOffsetCount = kMiB;

std::string FormatKey(uint64_t key_index) { return fmt::format("key:{}", key_index); }

}  // namespace

OpenLoopWriter::OpenLoopWriter(SimulatedCluster& cluster, Options options)
    : cluster_(cluster),
      machine_(cluster.client_machine()),
      random_(cluster.simulation().GetGenerator("open loop writer")),
      options_(options),
      random_bytes_(kValueOffsetCount + options.value_bytes, '\0'),
      scope_(machine_) {
  for (char& byte : random_bytes_) byte = static_cast<char>(random_.DrawBelow(256));
}

void OpenLoopWriter::Preload() {
  const uint64_t batch_size = std::max<uint64_t>(kPreloadBatchBytes / options_.value_bytes, 1);
  const auto write_keys = [&]() -> Task<> {
    for (uint64_t index = 0; index < options_.key_count; ++index) {
      SendWrite({index, machine_.Now()});
      ++pending_count_;
      while (pending_count_ >= batch_size) co_await machine_.Sleep(kBatchInterval);
    }
    while (pending_count_ > 0) co_await machine_.Sleep(kBatchInterval);
  };
  cluster_.simulation().RunTask(machine_, write_keys());
  latencies_.clear();
}

void OpenLoopWriter::Start(uint64_t writes_per_second, SlotSet slots) {
  scope_.Spawn(RunSchedule(writes_per_second, std::move(slots)));
}

std::vector<Duration> OpenLoopWriter::TakeLatencies() {
  std::ranges::sort(latencies_);
  return std::exchange(latencies_, {});
}

void OpenLoopWriter::SendWrite(Write write) {
  const std::string key = FormatKey(write.key_index);
  const ShardRecord& shard =
      cluster_.GetShard(cluster_.GetView().FindSlotOwner(ComputeSlot(key)).value());
  const Endpoint endpoint = shard.FindMember(shard.primary)->GetClientEndpoint();
  const uint64_t index = machine_.Now().time_since_epoch() / kBatchInterval % kConnectionCount;
  const auto [entry, is_new] = connections_.try_emplace({endpoint, index});
  Connection& connection = entry->second;
  if (is_new) scope_.Spawn(RunConnection(entry->first));
  const std::string_view value = std::string_view(random_bytes_)
                                     .substr(random_.DrawBelow(kValueOffsetCount))
                                     .substr(0, options_.value_bytes);
  AppendRequest(connection.unsent_requests, {"SET", key, value});
  connection.writes.push_back(write);
  if (connection.socket) connection.socket->Send(std::exchange(connection.unsent_requests, {}));
}

Task<> OpenLoopWriter::ResendWrite(Write write) {
  co_await machine_.Sleep(kBatchInterval);
  SendWrite(write);
}

Task<> OpenLoopWriter::RunConnection(ConnectionKey key) {
  (void)co_await ReceiveReplies(key.first, connections_.at(key));
  const auto closed = connections_.extract(key);
  for (const Write& write : closed.mapped().writes) scope_.Spawn(ResendWrite(write));
}

// Returns only an error.
Task<Status> OpenLoopWriter::ReceiveReplies(Endpoint endpoint, Connection& connection) {
  CO_ASSIGN_OR_RETURN(connection.socket, co_await machine_.network().Connect(endpoint));
  connection.socket->Send(std::exchange(connection.unsent_requests, {}));
  for (ReplyParser parser;;) {
    CO_ASSIGN_OR_RETURN(const ReplyView reply, co_await ReceiveReply(*connection.socket, parser));
    const Write write = connection.writes.front();
    connection.writes.pop_front();
    if (reply.type() == ReplyType::kError) {
      scope_.Spawn(ResendWrite(write));
    } else {
      latencies_.push_back(machine_.Now() - write.scheduled_time);
      --pending_count_;
    }
  }
}

Task<> OpenLoopWriter::RunSchedule(uint64_t writes_per_second, SlotSet slots) {
  const MonotonicTime start_time = machine_.Now();
  uint64_t sent_count = 0;
  for (MonotonicTime time = start_time;; time += kBatchInterval) {
    co_await machine_.SleepUntil(time);
    for (; sent_count < writes_per_second * ((time - start_time) / 1ms) / 1000; ++sent_count) {
      uint64_t key_index = random_.DrawBelow(options_.key_count);
      while (!slots.Contains(ComputeSlot(FormatKey(key_index)))) {
        key_index = random_.DrawBelow(options_.key_count);
      }
      SendWrite({key_index, time});
      ++pending_count_;
    }
  }
}

}  // namespace pinkv
