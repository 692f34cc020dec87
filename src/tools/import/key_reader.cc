#include "tools/import/key_reader.h"

#include "runtime/async/combinators.h"
#include "tools/import/source_info.h"

namespace pinkv {
namespace {

constexpr Duration kRetryDelay = 50ms;
// A paused primary is usually replaced by then.
constexpr Duration kReplyTimeout = 3s;

void AppendTexts(ReplyView reply, std::vector<std::string>& texts) {
  if (reply.type() == ReplyType::kNull) {
    texts.emplace_back("(null)");
  } else if (reply.type() < ReplyType::kArray) {
    texts.emplace_back(reply.text());
  }
  for (const ReplyView element : reply) AppendTexts(element, texts);
}

}  // namespace

Task<Result<std::vector<KeyReader::Reply>>> KeyReader::ExecuteReads(
    const std::vector<Request>& requests) {
  Runtime& runtime = cluster_.runtime();
  const MonotonicTime deadline = runtime.Now() + kSourceFailoverTimeout;
  while (true) {
    std::vector<Reply> replies(requests.size());
    const Status status = co_await TryReads(requests, replies);
    if (status) co_return replies;
    topology_.reset();
    connections_.clear();
    if (!IsTransientError(status.error()) || runtime.Now() >= deadline) {
      co_return std::unexpected(status.error());
    }
    co_await runtime.Sleep(kRetryDelay);
  }
}

Task<Status> KeyReader::TryReads(const std::vector<Request>& requests,
                                 std::vector<Reply>& replies) {
  if (!topology_) {
    CO_ASSIGN_OR_RETURN(RedisTopology topology, co_await cluster_.FetchTopology());
    CO_RETURN_IF_ERROR(CheckSlotCoverage(topology));
    topology_ = std::move(topology);
  }
  const std::vector<RedisShard>& shards = topology_->shards;
  std::vector<std::vector<size_t>> indexes(shards.size());
  for (size_t index = 0; index < requests.size(); ++index) {
    indexes[topology_->FindShard(ComputeSlot(requests[index][1])) - shards.data()].push_back(index);
  }
  co_return co_await RunConcurrently(
      cluster_.runtime(), shards.size(), shards.size(), [&](size_t shard_index) {
        return ReadFromPrimary(shards[shard_index].primary, indexes[shard_index], requests,
                               replies);
      });
}

Task<Status> KeyReader::ReadFromPrimary(Endpoint primary, const std::vector<size_t>& indexes,
                                        const std::vector<Request>& requests,
                                        std::vector<Reply>& replies) {
  if (indexes.empty()) co_return {};
  if (!connections_.contains(primary)) {
    CO_ASSIGN_OR_RETURN(RedisConnection connection, co_await cluster_.Connect(primary));
    connection.set_receive_timeout(kReplyTimeout);
    connections_.emplace(primary, std::move(connection));
  }
  RedisConnection& connection = connections_.at(primary);
  for (const size_t index : indexes) {
    connection.Send(std::vector<std::string_view>(requests[index].begin(), requests[index].end()));
  }
  for (const size_t index : indexes) {
    CO_ASSIGN_OR_RETURN(const ReplyView reply, co_await connection.ReceiveReply());
    const Status status = CheckReply(reply);
    if (!status && status.error().code != ErrorCode::kUserError) co_return status;
    replies[index].is_error = !status;
    AppendTexts(reply, replies[index].texts);
  }
  co_return {};
}

}  // namespace pinkv
