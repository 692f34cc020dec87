// The range index with one large leaderboard, on io_uring and a real disk, without the log.
//
// Each benchmark loads the leaderboard and then times several phases, which it reports as counters
// in microseconds of thread CPU time per operation. The arguments are the member count and the
// memory budget in MiB. Files go to a new directory in TMPDIR.
#include <benchmark/benchmark.h>

#include <cmath>
#include <ctime>
#include <filesystem>

#include "base/check.h"
#include "runtime/uring/uring_runtime.h"
#include "simulation/environment/seeded_random.h"
#include "storage/range/range_index.h"

namespace pinkv {
namespace {

constexpr CollectionKey kLeaderboard{SlotId{7}, CollectionId{1}};
constexpr uint64_t kOperationsPerTurn = 256;
constexpr size_t kPipelineDepth = 16;
constexpr uint64_t kInitialScoreBound = 1'000'000;

template <typename T>
T GetValueOrAbort(Result<T> result) {
  PINKV_CHECK(result, "{}", result.error());
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

double ReadClockMicroseconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) * 1e6 + static_cast<double>(time.tv_nsec) / 1e3;
}

std::string FormatMember(uint64_t number) {
  return std::string("player:").append(fmt::format_int(number).c_str());
}

class LeaderboardWorkload {
 public:
  LeaderboardWorkload(benchmark::State& state, Runtime& runtime, RangeIndex& index)
      : state_(state), runtime_(runtime), index_(index), member_count_(state.range(0)) {}

  Task<> RunPhases() {
    co_await MeasurePhase("0_load", member_count_, &LeaderboardWorkload::AddMember);
    ReportPerMember("disk_B", index_.GetStatistics().disk_bytes);
    ReportPerMember("ram_B", index_.GetIndexMemoryBytes());
    // Without a cache that holds the leaderboard, the other phases would only time the disk.
    if (index_.GetStatistics().disk_bytes > state_.range(1) * kMiB) co_return;
    co_await MeasurePhase("1_zincrby", member_count_ / 2, &LeaderboardWorkload::IncrementScore);
    state_.counters["runs"] = static_cast<double>(index_.GetStatistics().run_count);
    co_await MeasurePhase("2_rank_zipf", 200'000, &LeaderboardWorkload::QueryZipfRank);
    co_await MeasurePhase("3_rank_uniform", 200'000, &LeaderboardWorkload::QueryUniformRank);
    co_await MeasurePhase("4_top100", 50'000, &LeaderboardWorkload::QueryTop);
    co_await MeasurePhase("5_offset10", 20'000, &LeaderboardWorkload::QueryOffset);
    co_await MeasurePhase("6_pop", member_count_ / 10, &LeaderboardWorkload::PopWithSurvivors);
    co_await MeasurePhase("7_top100_popped", 5000, &LeaderboardWorkload::QueryTop);
  }

 private:
  using Operation = Task<> (LeaderboardWorkload::*)(uint64_t);

  // Includes the flushes and merges that the phase causes.
  Task<> MeasurePhase(std::string name, uint64_t count, Operation operation) {
    const double cpu_start = ReadClockMicroseconds(CLOCK_THREAD_CPUTIME_ID);
    const double wall_start = ReadClockMicroseconds(CLOCK_MONOTONIC);
    const uint64_t written_start = index_.GetStatistics().written_bytes;
    size_t max_run_count = 0;
    for (uint64_t number = 0; number < count; ++number) {
      co_await (this->*operation)(number);
      if (number % kOperationsPerTurn != 0) continue;
      co_await runtime_.Yield();
      max_run_count = std::max(max_run_count, index_.GetStatistics().run_count);
      while (index_.IsOverloaded()) co_await runtime_.Sleep(1ms);
    }
    while (index_.GetStatistics().has_background_work) co_await runtime_.Sleep(1ms);
    const auto report = [&](const char* suffix, double total) {
      state_.counters[name + suffix] = total / static_cast<double>(count);
    };
    report("_us", ReadClockMicroseconds(CLOCK_THREAD_CPUTIME_ID) - cpu_start);
    const uint64_t written_bytes = index_.GetStatistics().written_bytes - written_start;
    if (written_bytes == 0) co_return;
    report("_wall_us", ReadClockMicroseconds(CLOCK_MONOTONIC) - wall_start);
    report("_written_B", static_cast<double>(written_bytes));
    state_.counters[name + "_max_runs"] = static_cast<double>(max_run_count);
  }

  void ReportPerMember(const char* name, uint64_t total) {
    state_.counters[name] = static_cast<double>(total) / static_cast<double>(member_count_);
  }

  // Zipf with exponent 1. The multiplier is prime, so that hot members are not adjacent.
  uint64_t DrawZipfMember() {
    const double exponent = static_cast<double>(random_.DrawBits()) * 0x1p-64;
    const auto rank = static_cast<uint64_t>(std::pow(static_cast<double>(member_count_), exponent));
    return rank * 2'654'435'761 % member_count_;
  }

  // Draws a pipeline of members at a time, and prefetches them as the server does.
  const std::string& DrawPipelinedMember(uint64_t number, bool is_zipf, bool reads_rank) {
    if (number % kPipelineDepth == 0) {
      MemberLookups lookups;
      for (std::string& member : pipeline_) {
        member = FormatMember(is_zipf ? DrawZipfMember() : random_.DrawBelow(member_count_));
        lookups.push_back({member, reads_rank});
      }
      index_.PrefetchMembers(kLeaderboard, lookups);
    }
    return pipeline_[number % kPipelineDepth];
  }

  // Stages and commits, as a primary does.
  void WriteScore(std::string_view member, std::optional<double> old_score,
                  std::optional<double> new_score) {
    const ScoreRecord record{kLeaderboard.slot, kLeaderboard.id, member, old_score, new_score};
    index_.Stage(record);
    index_.Apply(record);
  }

  Task<> AddMember(uint64_t number) {
    WriteScore(FormatMember(number), std::nullopt, random_.DrawBelow(kInitialScoreBound));
    co_return;
  }

  Task<> IncrementScore(uint64_t number) {
    const std::string& member = DrawPipelinedMember(number, /*is_zipf=*/true, /*reads_rank=*/false);
    const double score = GetValueOrAbort(co_await index_.GetScore(kLeaderboard, member)).value();
    WriteScore(member, score, score + static_cast<double>(1 + random_.DrawBelow(100)));
  }

  Task<> QueryRank(uint64_t number, bool is_zipf) {
    const std::string& member = DrawPipelinedMember(number, is_zipf, /*reads_rank=*/true);
    const double score = GetValueOrAbort(co_await index_.GetScore(kLeaderboard, member)).value();
    const auto rank =
        GetValueOrAbort(co_await index_.CountScoresBelow(kLeaderboard, score, member));
    const auto count = index_.CountMembers(kLeaderboard);
    PINKV_CHECK(rank < count && count == member_count_);
  }
  Task<> QueryZipfRank(uint64_t number) { return QueryRank(number, /*is_zipf=*/true); }
  Task<> QueryUniformRank(uint64_t number) { return QueryRank(number, /*is_zipf=*/false); }

  // Reads `count` members in descending order and keeps the last one.
  Task<> ScanFromTop(uint64_t offset, uint64_t count) {
    last_score_ = INFINITY;
    const auto visit = [&](std::string_view member, double score) {
      PINKV_CHECK(score <= std::exchange(last_score_, score));
      if (--count == 0) last_member_ = member;
      return count > 0;
    };
    const uint64_t rank = index_.CountMembers(kLeaderboard) - 1 - offset;
    GetValueOrAbort(co_await index_.ScanScores(kLeaderboard, rank, Direction::kDescending, visit));
    PINKV_CHECK(count == 0);
  }
  Task<> QueryTop(uint64_t /*number*/) { return ScanFromTop(0, 100); }
  Task<> QueryOffset(uint64_t /*number*/) {
    return ScanFromTop(random_.DrawBelow(member_count_ - 10), 10);
  }

  // Removes the highest members, except for one in 10,000.
  Task<> PopWithSurvivors(uint64_t number) {
    co_await ScanFromTop(number / 10'000, 1);
    WriteScore(last_member_, last_score_, std::nullopt);
  }

  benchmark::State& state_;
  Runtime& runtime_;
  RangeIndex& index_;
  uint64_t member_count_;
  SeededRandom random_{1};
  std::array<std::string, kPipelineDepth> pipeline_;
  std::string last_member_;
  double last_score_ = 0;
};

Task<> RunLeaderboard(benchmark::State& state, Runtime& runtime, std::string directory) {
  BackgroundScheduler scheduler;
  const KeyHasher hasher("seed");
  const auto files = GetValueOrAbort(co_await FileRegistry::Open(runtime, scheduler, directory));
  files->StartCollecting();
  StorageContext context{runtime, scheduler, *files,
                         hasher,  64 * kMiB, [](const Error& error) { FailCheck(error.message); }};
  const auto index =
      GetValueOrAbort(co_await RangeIndex::Open(context, {}, [](CollectionKey) { return true; }));
  index->SetMemoryBudget(state.range(1) * kMiB);
  co_await LeaderboardWorkload(state, runtime, *index).RunPhases();
}

void MeasureLeaderboard(benchmark::State& state) {
  const auto runtime = GetValueOrAbort(UringRuntime::Create());
  const std::string directory = std::filesystem::temp_directory_path() /
                                fmt::format("pinkv-range-{:x}", runtime->GetRandom());
  while (state.KeepRunning()) runtime->RunTask(RunLeaderboard(state, *runtime, directory));
  runtime->RunTask(runtime->file_system().WaitForCancelledOperations());
  std::filesystem::remove_all(directory);
}

BENCHMARK(MeasureLeaderboard)
    ->Args({10'000'000, 2048})
    ->Args({10'000'000, 32})
    ->Iterations(1)
    ->Unit(benchmark::kSecond);

}  // namespace
}  // namespace pinkv
