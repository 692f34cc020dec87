#include "load/worker.h"

#include <cmath>

namespace pinkv::bench {
namespace {

constexpr size_t kScanPipelineDepth = 64;
constexpr uint64_t kScanChunkSize = 64;
// For the preload and the read-back, if --timeout models an application.
constexpr Duration kScanTimeout = 60s;
constexpr size_t kMaxRequestsPerTurn = 1024;
constexpr Duration kInspectionInterval = 10ms;
constexpr Duration kReplicaDiscoveryInterval = 1s;
constexpr Duration kRetryDelayStep = 250us;
constexpr Duration kMaxRetryDelay = 10ms;

SlotSet GetIsolatedSlots(const Options& options, const Workload& workload) {
  if (options.isolated_slots) return {options.isolated_slots->first, options.isolated_slots->last};
  if (workload.leaderboard_key().empty()) return {};
  return SlotSet(ComputeSlot(workload.leaderboard_key()));
}

// The endpoint in "MOVED slot host:port" or "ASK slot host:port". An empty host is the sender's.
Result<Endpoint> ParseRedirectTarget(std::string_view error, const Endpoint& sender) {
  const std::string target(error.substr(error.rfind(' ') + 1));
  return ParseEndpoint(target.starts_with(':') ? sender.host + target : target);
}

bool ClaimsInvalidCommand(std::string_view error) {
  return error.starts_with("WRONGTYPE") || error.starts_with("ERR unknown command") ||
         error.starts_with("ERR syntax") || error.starts_with("ERR wrong number");
}

std::string DescribeCommand(const Command& command) {
  std::string buffer;
  return fmt::format("{} {}", GetActionName(command.action),
                     command.keyspace->FormatKey(command.index, buffer));
}

}  // namespace

Worker::Worker(Runtime& runtime, const Options& options, const Workload& workload,
               TopologyMonitor& monitor, size_t worker_index)
    : context_{
          .runtime = runtime,
          .options = options,
          .observer = *this,
          .connection_count = (options.connection_count + worker_index) / options.thread_count},
      workload_(workload),
      monitor_(monitor),
      random_(DeriveSeed(workload.GetRunSeed(), worker_index)),
      router_(context_, GetIsolatedSlots(options, workload)),
      request_finished_(runtime),
      request_delayed_(runtime),
      generator_(runtime),
      tasks_(runtime) {
  tasks_.Spawn(SendDelayedRequests());
  tasks_.Spawn(MonitorServers());
}

void Worker::ApplyTopology(const Topology& topology) {
  router_.ApplyTopology(topology);
  router_.InspectServers();
}

void Worker::StartScan(std::shared_ptr<SharedScan> scan) {
  scan_ = std::move(scan);
  context_.pipeline_depth = kScanPipelineDepth;
  context_.model = ClientModel::kPooled;
  context_.request_timeout = context_.options.client_model == ClientModel::kPooled
                                 ? context_.options.request_timeout
                                 : kScanTimeout;
  context_.uses_replicas = false;
  generator_.Spawn(GenerateScan());
}

void Worker::StartLoad() {
  scan_.reset();
  context_.pipeline_depth = context_.options.pipeline_depth;
  context_.model = context_.options.client_model;
  context_.request_timeout = context_.options.request_timeout;
  context_.uses_replicas = context_.options.reads_from_replicas;
  generator_.Spawn(context_.options.requests_per_second > 0 ? GenerateOpenLoop()
                                                            : GenerateClosedLoop());
}

Task<> Worker::GenerateScan() {
  const Scan& scan = scan_->scan;
  while (true) {
    const uint64_t first_index = scan_->next_index.fetch_add(kScanChunkSize);
    for (uint32_t index = first_index; index < first_index + kScanChunkSize; ++index) {
      while (outstanding_count_ >= scan.concurrency) co_await request_finished_.Wait();
      if (index >= scan.count || scan_->has_failed) co_return;
      if (scan.filter && !scan.filter(index)) continue;
      BeginRequest({.keyspace = scan.keyspace, .action = scan.action, .index = index},
                   context_.runtime.Now());
    }
  }
}

Task<> Worker::GenerateClosedLoop() {
  while (true) {
    const MonotonicTime now = context_.runtime.Now();
    while (outstanding_count_ < context_.connection_count * context_.pipeline_depth *
                                    context_.options.loaded_server_count) {
      BeginRequest(workload_.DrawCommand(random_), now);
    }
    co_await request_finished_.Wait();
  }
}

// Arrivals are a Poisson process that does not depend on replies.
Task<> Worker::GenerateOpenLoop() {
  const Options& options = context_.options;
  const size_t arrival_size = context_.model == ClientModel::kBlocking ? options.pipeline_depth : 1;
  const auto draw_gap = [&] {
    const double mean_gap_seconds =
        static_cast<double>(options.thread_count * arrival_size) / requests_per_second_;
    return std::chrono::round<Duration>(1s *
                                        (-std::log1p(-random_.DrawFraction()) * mean_gap_seconds));
  };
  MonotonicTime scheduled_at = context_.runtime.Now() + draw_gap();
  MonotonicTime send_time = scheduled_at;
  while (true) {
    co_await context_.runtime.SleepUntil(send_time);
    const MonotonicTime now = context_.runtime.Now();
    for (size_t count = 0; count < kMaxRequestsPerTurn && scheduled_at <= now; ++count) {
      statistics_.generator_lag.Record(now - scheduled_at);
      for (size_t index = 0; index < arrival_size; ++index) {
        BeginRequest(workload_.DrawCommand(random_), scheduled_at);
      }
      scheduled_at += draw_gap();
    }
    send_time =
        scheduled_at <= now ? scheduled_at : std::max(scheduled_at, now + options.batch_interval);
  }
}

Task<> Worker::SendDelayedRequests() {
  while (true) {
    const MonotonicTime now = context_.runtime.Now();
    while (!delayed_requests_.empty() && delayed_requests_.top().due_at <= now) {
      router_.RouteRequest(delayed_requests_.top().request);
      delayed_requests_.pop();
    }
    co_await request_delayed_.Wait(delayed_requests_.empty() ? kNoDeadline
                                                             : delayed_requests_.top().due_at);
  }
}

Task<> Worker::MonitorServers() {
  for (int64_t tick = 1;; ++tick) {
    co_await context_.runtime.Sleep(kInspectionInterval);
    const bool is_discovery_due =
        context_.uses_replicas && tick % (kReplicaDiscoveryInterval / kInspectionInterval) == 0;
    if (router_.InspectServers() || is_discovery_due) monitor_.RequestRefresh();
  }
}

void Worker::BeginRequest(const Command& command, MonotonicTime scheduled_at) {
  const SlotId slot = command.keyspace->GetSlot(command.index);
  ++outstanding_count_;
  stall_tracker_.BeginRequest(slot, IsWrite(command.action), scheduled_at);
  router_.RouteRequest({.command = command, .scheduled_at = scheduled_at, .slot = slot});
}

void Worker::FinishRequest(const Request& request, bool is_acknowledged, MonotonicTime now) {
  const bool is_write = IsWrite(request.command.action);
  Duration& longest_stall = statistics_.longest_stalls[request.slot.value];
  longest_stall = std::max(
      longest_stall, stall_tracker_.FinishRequest(request.slot, is_write, is_acknowledged, now));
  if (is_acknowledged) {
    const size_t shard_index = router_.GetShardIndex(request.slot);
    if (shard_index >= statistics_.shards.size()) statistics_.shards.resize(shard_index + 1);
    Traffic& traffic = statistics_.shards[shard_index];
    (is_write ? traffic.writes : traffic.reads).Record(now - request.scheduled_at);
  } else if (scan_) {
    scan_->has_failed = true;
  }
  --outstanding_count_;
  request_finished_.NotifyAll();
}

void Worker::FinishAttempt(const AttemptResult& result) {
  CheckResponse(result);
  const Request& request = result.request;
  if (result.response.outcome == Outcome::kAcknowledged) {
    if (context_.model != ClientModel::kPooled &&
        result.finished_at - request.scheduled_at > context_.request_timeout) {
      return AbandonRequest(request);
    }
    return FinishRequest(request, /*is_acknowledged=*/true, result.finished_at);
  }
  if (result.response.outcome == Outcome::kRefused) return HandleRefusal(result);
  if (!result.error.empty()) {
    RecordEvent(kErrorReply, fmt::format("{} on {}: {}", GetActionName(request.command.action),
                                         result.endpoint.ToString(), result.error));
  }
  if (IsSafeToResend(request.command.action)) {
    if (result.error.empty()) return RetryRequest(request);
  } else {
    ++statistics_.events.counts[kUnknownOutcome];
  }
  FinishRequest(request, /*is_acknowledged=*/false, result.finished_at);
}

void Worker::CheckResponse(const AttemptResult& result) {
  const Command& command = result.request.command;
  const Response& response = result.response;
  Verdict verdict = command.keyspace->FinishCommand(command, result.ticket, response);
  if (ClaimsInvalidCommand(result.error)) verdict = MakeWrongAnswer("the command is valid");
  if (verdict) [[likely]]
    return;
  Violation& violation = verdict.error();
  violation.message =
      fmt::format("{} on {} at {} ms: {}; reply: {}", DescribeCommand(command),
                  result.endpoint.ToString(), response.received_at, violation.message,
                  response.reply ? response.reply->ToString() : std::string(result.error));
  statistics_.events.RecordViolation(std::move(violation), /*is_read_back=*/scan_ != nullptr);
}

void Worker::HandleRefusal(const AttemptResult& result) {
  Request request = result.request;
  const bool is_ask = result.error.starts_with("ASK ");
  const bool is_redirect = is_ask || result.error.starts_with("MOVED ");
  ++statistics_.events.counts[is_redirect ? kRedirect : kRefusal];
  if (result.error.starts_with("TRYAGAINLATER ") && context_.model != ClientModel::kPooled) {
    return FinishRequest(request, /*is_acknowledged=*/false, result.finished_at);
  }
  if (!is_ask) monitor_.RequestRefresh();
  if (is_redirect) {
    const Result<Endpoint> target = ParseRedirectTarget(result.error, result.endpoint);
    if (!target) {
      RecordEvent(kWrongAnswer, fmt::format("malformed redirect {:?}", result.error));
    } else if (!is_ask) {
      router_.MoveSlot(request.slot, *target);
    } else if (!std::exchange(request.is_asking, true)) {
      return router_.RouteRequestTo(*target, request);
    }
  }
  RetryRequestAfter(request, is_redirect ? 0s : context_.options.refusal_delay);
}

void Worker::AbandonRequest(const Request& request) {
  ++statistics_.events.counts[kTimeout];
  FinishRequest(request, /*is_acknowledged=*/false, context_.runtime.Now());
}

void Worker::RetryRequest(Request request) { RetryRequestAfter(request, 0s); }

void Worker::RetryRequestAfter(Request request, Duration min_delay) {
  const MonotonicTime now = context_.runtime.Now();
  if (now + min_delay - request.scheduled_at >= context_.request_timeout) {
    return AbandonRequest(request);
  }
  request.is_asking = false;
  const Duration delay =
      std::max(min_delay, std::min(kMaxRetryDelay, request.retry_count++ * kRetryDelayStep));
  if (delay == 0s) return router_.RouteRequest(request);
  delayed_requests_.push({now + delay, request});
  request_delayed_.NotifyAll();
}

void Worker::RecordConnectionLoss(const Endpoint& endpoint, const Error& error) {
  RecordEvent(error.code == ErrorCode::kMalformed ? kWrongAnswer : kConnectionLoss,
              fmt::format("{}: {}", endpoint.ToString(), error));
  monitor_.RequestRefresh();
}

void Worker::RecordEvent(Event event, std::string description) {
  ++statistics_.events.counts[event];
  statistics_.events.AddExample(event, std::move(description));
}

}  // namespace pinkv::bench
