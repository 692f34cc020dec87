#include "load/benchmark.h"

#include <filesystem>

#include "load/worker.h"
#include "runtime/async/state_file.h"

namespace pinkv::bench {
namespace {

constexpr Duration kPollInterval = 5ms;
constexpr uint32_t kModelFormatVersion = 1;

// The statistics of a window that has not ended.
struct OpenWindow {
  explicit OpenWindow(const Runtime& runtime)
      : start_unix(runtime.GetUnixTime()), start(runtime.Now()) {}

  Window Summarize(MonotonicTime end) const {
    return SummarizeWindow(statistics, start_unix, end - start);
  }

  UnixMillis start_unix;
  MonotonicTime start;
  Statistics statistics;
};

class Benchmark {
 public:
  Benchmark(Runtime& control, std::vector<Runtime*> worker_runtimes, const Options& options,
            Workload& workload, Console console)
      : control_(control),
        worker_runtimes_(std::move(worker_runtimes)),
        options_(options),
        workload_(workload),
        console_(std::move(console)),
        workers_(worker_runtimes_.size()),
        monitor_(control, options.seeds, options.credentials, [this] { PublishTopology(); }),
        interval_(control),
        phase_(control),
        total_(control) {
    if (options.model_path.empty()) return;
    const std::filesystem::path path = "." / std::filesystem::path(options.model_path);
    model_file_.emplace(control, path.parent_path(), path.filename(), kModelFormatVersion);
  }

  Task<Result<Report>> Run() {
    const SlotRange& slots = options_.dataset.slots;
    CO_RETURN_IF_ERROR(co_await WaitForTopology({slots.first, slots.last}));
    CO_ASSIGN_OR_RETURN(const bool is_preloaded, co_await LoadModel());
    report_.leaderboard_key = workload_.leaderboard_key();
    if (!report_.leaderboard_key.empty()) {
      console_.print_line(fmt::format("leaderboard slot={} key={}",
                                      ComputeSlot(report_.leaderboard_key),
                                      report_.leaderboard_key));
    }

    co_await RunOnWorkers([this](size_t index) {
      workers_[index] =
          std::make_unique<Worker>(*worker_runtimes_[index], options_, workload_, monitor_, index);
    });
    has_workers_ = true;
    PublishTopology();
    const Status status = co_await RunStages(is_preloaded);
    has_workers_ = false;
    co_await RunOnWorkers([this](size_t index) { workers_[index].reset(); });
    if (!status) co_return std::unexpected(status.error());
    co_return std::move(report_);
  }

 private:
  Task<Status> RunStages(bool is_preloaded) {
    if (!is_preloaded) CO_RETURN_IF_ERROR(co_await Preload());
    if (options_.duration > 0s) CO_RETURN_IF_ERROR(co_await RunLoad());
    report_.shards = monitor_.topology().shards();
    if (!options_.skips_read_back) CO_RETURN_IF_ERROR(co_await ReadBack());
    if (!model_file_) co_return {};
    co_return co_await model_file_->Write(workload_.EncodeModel());
  }

  Task<Status> WaitForTopology(SlotSet slots) {
    // The loop's time is still that from before the workload was built, which takes seconds.
    CO_RETURN_IF_ERROR(co_await WaitForNextPoll());
    const MonotonicTime deadline = control_.Now() + options_.request_timeout;
    while (true) {
      Status status = monitor_.CheckSlotsAreAssigned(slots);
      if (status || control_.Now() >= deadline) co_return status;
      monitor_.RequestRefresh();
      CO_RETURN_IF_ERROR(co_await WaitForNextPoll());
    }
  }

  // Returns whether there was a model. The file stays empty while the run changes the data, so that
  // the successor of a killed run preloads again.
  Task<Result<bool>> LoadModel() {
    if (!model_file_) co_return false;
    CO_ASSIGN_OR_RETURN(const std::optional<std::string> content, co_await model_file_->Read());
    const bool has_model = content && !content->empty();
    if (has_model) CO_RETURN_IF_ERROR(workload_.DecodeModel(*content));
    CO_RETURN_IF_ERROR(co_await model_file_->Write(""));
    co_return has_model;
  }

  Task<Status> Preload() {
    for (const auto& keyspace : workload_.keyspaces()) {
      for (const Scan& scan : keyspace->ListPreloadScans()) {
        CO_ASSIGN_OR_RETURN(const bool is_complete, co_await RunScan("preload", scan));
        co_await CollectStatistics();
        if (is_complete) continue;
        co_return MakeError(ErrorCode::kUnavailable, "the preload failed: {}",
                            FormatEvents(report_.events));
      }
    }
    co_return {};
  }

  Task<Status> RunLoad() {
    tolerated_stop_count_ = 1;
    co_await RunOnWorkers([this](size_t index) { workers_[index]->StartLoad(); });
    const MonotonicTime warmup_end = control_.Now() + options_.warmup;
    while (control_.Now() < warmup_end && stop_count_ == 0)
      CO_RETURN_IF_ERROR(co_await WaitForNextPoll());

    total_ = phase_ = interval_ = OpenWindow(control_);
    co_await CollectStatistics();
    console_.print_line(fmt::format("measurement started unix_ms={}", total_.start_unix));
    const MonotonicTime end = total_.start + options_.duration;
    while (control_.Now() < end && stop_count_ == 0) {
      if (std::exchange(is_phase_requested_, false)) {
        co_await ClosePhase();
        if (report_.phases.size() <= options_.phase_rates.size()) {
          const uint32_t rate = options_.phase_rates[report_.phases.size() - 1];
          co_await RunOnWorkers(
              [&](size_t index) { workers_[index]->set_requests_per_second(rate); });
        }
        console_.print_line(
            fmt::format("phase {} started unix_ms={}", report_.phases.size(), phase_.start_unix));
      } else if (GetIntervalIndex(control_.Now()) > GetIntervalIndex(interval_.start)) {
        co_await CloseInterval();
      }
      CO_RETURN_IF_ERROR(co_await WaitForNextPoll());
    }

    // Requests that are still outstanding are measured too.
    co_await RunOnWorkers([this](size_t index) { workers_[index]->StopLoad(); });
    while (!co_await AreWorkersIdle()) CO_RETURN_IF_ERROR(co_await WaitForNextPoll());
    co_await ClosePhase();
    report_.total = total_.Summarize(interval_.start);
    report_.slot_stalls = total_.statistics.longest_stalls;
    console_.print_line(fmt::format("measurement ended unix_ms={}", interval_.start_unix));
    co_return {};
  }

  Task<Status> ReadBack() {
    report_.read_back = ReadBackState::kIncomplete;
    for (const auto& keyspace : workload_.keyspaces()) {
      for (const Scan& scan : keyspace->ListReadBackScans()) {
        CO_ASSIGN_OR_RETURN(const bool is_complete, co_await RunScan("read-back", scan));
        const Statistics statistics = co_await CollectStatistics();
        for (const Traffic& shard : statistics.shards)
          report_.read_back_request_count += shard.reads.count();
        if (!is_complete) co_return {};
      }
      if (const Verdict verdict = keyspace->FinishReadBack(); !verdict) {
        report_.events.RecordViolation(verdict.error(), /*is_read_back=*/true);
      }
    }
    report_.read_back = ReadBackState::kComplete;
    co_return {};
  }

  // Returns whether every request of the scan was acknowledged.
  Task<Result<bool>> RunScan(std::string_view stage, const Scan& scan) {
    const auto shared = std::make_shared<SharedScan>(scan);
    co_await RunOnWorkers([&](size_t index) { workers_[index]->StartScan(shared); });
    MonotonicTime last_progress_line = control_.Now();
    while (!co_await AreWorkersIdle()) {
      CO_RETURN_IF_ERROR(co_await WaitForNextPoll());
      if (control_.Now() - last_progress_line < 1s) continue;
      last_progress_line = control_.Now();
      std::string buffer;
      console_.print_line(
          fmt::format("{} {:3}% of {} requests (first key {})", stage,
                      std::min<uint64_t>(100, 100 * shared->next_index / std::max(scan.count, 1U)),
                      scan.count, scan.keyspace->FormatKey(0, buffer)));
    }
    co_return !shared->has_failed;
  }

  int64_t GetIntervalIndex(MonotonicTime time) const {
    return (time - total_.start) / options_.report_interval;
  }

  Task<> CloseInterval() {
    OpenWindow closed = std::exchange(interval_, OpenWindow(control_));
    closed.statistics = co_await CollectStatistics();
    phase_.statistics.Merge(closed.statistics);
    report_.intervals.push_back(closed.Summarize(interval_.start));
    console_.print_line(
        FormatProgressLine(report_.intervals.back(), interval_.start - total_.start));
  }

  Task<> ClosePhase() {
    co_await CloseInterval();
    total_.statistics.Merge(phase_.statistics);
    report_.phases.push_back(phase_.Summarize(interval_.start));
    report_.phases.back().shard_histograms = std::move(phase_.statistics.shards);
    phase_ = interval_;
  }

  // Takes what the workers have measured since the last call.
  Task<Statistics> CollectStatistics() {
    std::vector<Statistics> parts(workers_.size());
    co_await RunOnWorkers([&](size_t index) { workers_[index]->SwapStatistics(parts[index]); });
    Statistics sum;
    sum.shards.resize(monitor_.topology().shards().size());
    for (const Statistics& part : parts) sum.Merge(part);
    report_.events.Merge(sum.events);
    co_return sum;
  }

  // Records signals, and fails if they abort the run.
  Task<Status> WaitForNextPoll() {
    co_await control_.Sleep(kPollInterval);
    const Signal signal = console_.poll_signal();
    is_phase_requested_ |= signal == Signal::kNextPhase;
    if (signal == Signal::kStop && ++stop_count_ > tolerated_stop_count_) {
      co_return MakeError(ErrorCode::kAborted, "aborted by a signal");
    }
    co_return {};
  }

  Task<bool> AreWorkersIdle() {
    std::atomic<size_t> idle_count = 0;
    co_await RunOnWorkers([&](size_t index) { idle_count += workers_[index]->is_idle(); });
    co_return idle_count == workers_.size();
  }

  // Calls `function` on each worker's thread, with that worker's index.
  Task<> RunOnWorkers(std::function<void(size_t)> function) {
    size_t remaining_count = workers_.size();
    Notifier finished(control_);
    for (size_t index = 0; index < workers_.size(); ++index) {
      worker_runtimes_[index]->Post([&, index] {
        function(index);
        control_.Post([&] {
          if (--remaining_count == 0) finished.NotifyAll();
        });
      });
    }
    co_await finished.Wait();
  }

  void PublishTopology() {
    if (!has_workers_) return;
    const auto topology = std::make_shared<const Topology>(monitor_.topology());
    for (size_t index = 0; index < workers_.size(); ++index) {
      worker_runtimes_[index]->Post(
          [this, index, topology] { workers_[index]->ApplyTopology(*topology); });
    }
  }

  Runtime& control_;
  std::vector<Runtime*> worker_runtimes_;
  const Options& options_;
  Workload& workload_;
  Console console_;
  std::optional<StateFile> model_file_;
  std::vector<std::unique_ptr<Worker>> workers_;  // Each element belongs to its thread.
  bool has_workers_ = false;
  TopologyMonitor monitor_;

  int stop_count_ = 0;
  int tolerated_stop_count_ = 0;
  bool is_phase_requested_ = false;

  OpenWindow interval_;
  OpenWindow phase_;
  OpenWindow total_;
  Report report_;
};

}  // namespace

Task<Result<Report>> RunBenchmark(Runtime& control, std::vector<Runtime*> worker_runtimes,
                                  Options options, Console console) {
  CO_ASSIGN_OR_RETURN(Workload workload, Workload::Create(options));
  co_await control.Yield();  // Allocating large models takes seconds; Now() advances between turns.
  Benchmark benchmark(control, std::move(worker_runtimes), options, workload, std::move(console));
  co_return co_await benchmark.Run();
}

}  // namespace pinkv::bench
