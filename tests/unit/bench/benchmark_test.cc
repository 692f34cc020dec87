// Whole runs in virtual time, against a cluster that is correct or has one injected defect.

#include "load/benchmark.h"

#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "unit/bench/fake_cluster.h"

namespace pinkv::bench {
namespace {

class BenchmarkTest : public testing::Test {
 protected:
  Result<Report> TryRun() {
    const auto print_line = [this](std::string_view line) {
      if (line.starts_with("measurement started")) started_at_ = client_.Now();
      if (line.starts_with("measurement ended") && before_read_back_) before_read_back_();
    };
    const Console console{[this] { return std::exchange(signal_, Signal::kNone); }, print_line};
    SpawnedTask<Result<Report>> run(client_,
                                    RunBenchmark(client_, {&client_, &client_}, options_, console));
    for (const auto& [offset, action] : std::exchange(script_, {})) {
      simulation_.RunUntil([&] { return started_at_.has_value(); }, 1min);
      simulation_.RunFor(*started_at_ + offset - client_.Now());
      action();
    }
    PINKV_CHECK(simulation_.RunUntil([&] { return run.is_finished(); }, 5min));
    return run.TakeResult();
  }

  Report RunExpectingExitCode(int exit_code) {
    Report report = TryRun().value();
    EXPECT_EQ(report.GetExitCode(), exit_code) << FormatTextReport(report);
    return report;
  }

  // Passes every `period`th command called `name` to `handler`.
  void Intercept(std::string_view name, int period,
                 std::function<std::string(const Arguments&)> handler) {
    cluster_.handler = [=, this, handler = std::move(handler),
                        count = 0](const Arguments& arguments) mutable {
      if (arguments[0] == name && started_at_ && ++count % period == 0) return handler(arguments);
      return cluster_.database.Execute(arguments);
    };
  }

  Simulation simulation_{1};
  SimulatedMachine& client_ = simulation_.AddMachine("client");
  FakeCluster cluster_{simulation_};
  Options options_{.seeds = {FakeCluster::GetEndpoint(0)},
                   .dataset = {.key_count = 200, .member_count = 1200},
                   .workload = "mixed=8,set,get,incr",
                   .thread_count = 2,
                   .connection_count = 8,
                   .requests_per_second = 10'000,
                   .warmup = 0s,
                   .duration = 1s,
                   .report_interval = 100ms,
                   .request_timeout = 2s};
  // Actions by their time since the start of the measurement.
  std::map<Duration, std::function<void()>> script_;
  std::function<void()> before_read_back_;
  Signal signal_ = Signal::kNone;
  std::optional<MonotonicTime> started_at_;
};

uint64_t CountRequests(const Window& window) {
  return window.traffic.reads.count + window.traffic.writes.count;
}

TEST_F(BenchmarkTest, CorrectClusterPassesAtTheRequestedRate) {
  const Report report = RunExpectingExitCode(0);
  EXPECT_THAT(report.events.counts, testing::Each(0));
  EXPECT_NEAR(CountRequests(report.total), 10'000, 400);
  EXPECT_EQ(report.read_back, ReadBackState::kComplete);

  const auto json = nlohmann::json::parse(FormatJsonReport(report, options_));
  EXPECT_EQ(json["total"]["shards"][1]["writes"]["count"], report.total.shards[1].writes.count);
  EXPECT_EQ(json["intervals"].size(), 10);
  EXPECT_EQ(json["leaderboard"]["slot"], 0);
}

TEST_F(BenchmarkTest, ClosedLoopOnHotKeysPasses) {
  options_.requests_per_second = 0;
  options_.duration = 20ms;
  options_.dataset = {.key_count = 1, .member_count = 3};
  EXPECT_GT(CountRequests(RunExpectingExitCode(0).total), 1000);
}

TEST_F(BenchmarkTest, SlotRangeLoadsOneShard) {
  options_.dataset.slots = {{9000}, {9100}};
  const Window total = RunExpectingExitCode(0).total;
  EXPECT_EQ(total.shards[1].reads.count + total.shards[1].writes.count, CountRequests(total));
}

TEST_F(BenchmarkTest, FollowsFailoverOfTheOnlySeed) {
  script_[200ms] = [&] { cluster_.GetMachine(0).Pause(); };
  script_[210ms] = [&] { cluster_.KillServer(0); };
  script_[500ms] = [&] { cluster_.shards[0].servers = {2}; };
  const Report report = RunExpectingExitCode(0);
  EXPECT_GT(report.events.counts[kUnknownOutcome], 0);
  ASSERT_EQ(report.shards.size(), 2);
  EXPECT_EQ(report.shards[0].primary, FakeCluster::GetEndpoint(2));
  EXPECT_GE(report.total.worst_stalls[0].duration, 300ms);
  EXPECT_LE(report.total.shards[0].writes.max, 350ms);
  EXPECT_LE(report.total.shards[1].writes.max, 10ms);
}

TEST_F(BenchmarkTest, AbandonsPausedFormerPrimary) {
  script_[200ms] = [&] { cluster_.GetMachine(0).Pause(); };
  script_[600ms] = [&] { cluster_.shards[0].servers = {2, 0}; };
  const Window total = RunExpectingExitCode(0).total;
  EXPECT_LE(total.shards[0].writes.max, 450ms);
  // Requests that could not be sent count from their scheduled time.
  EXPECT_GE(total.shards[0].writes.p99, 300ms);
  EXPECT_LE(total.shards[1].writes.max, 10ms);
}

TEST_F(BenchmarkTest, HeldLeaderboardSlotDelaysNoOtherSlot) {
  const SlotSet slot(SlotId{0});
  script_[200ms] = [&] { cluster_.held_slots = slot; };
  script_[600ms] = [&] {
    cluster_.held_slots = {};
    cluster_.shards[0].slots = cluster_.shards[0].slots - slot;
    cluster_.shards[1].slots = cluster_.shards[1].slots | slot;
  };
  const Report report = RunExpectingExitCode(0);
  EXPECT_GT(report.events.counts[kRedirect], 0);
  EXPECT_EQ(report.events.counts[kUnknownOutcome], 0);
  EXPECT_GE(report.slot_stalls[0], 395ms);
  EXPECT_LE(report.total.worst_stalls[1].duration, 10ms);
  EXPECT_TRUE(report.shards[1].slots.Contains({0}));
}

TEST_F(BenchmarkTest, FollowsAskRedirects) {
  cluster_.migrating_slots = SlotSet({0}, {4000});
  const Report report = RunExpectingExitCode(0);
  EXPECT_GT(report.events.counts[kRedirect], 0);
  EXPECT_EQ(report.events.counts[kTimeout], 0);
}

TEST_F(BenchmarkTest, RetriesRefusedWrites) {
  Intercept("INCR", 3, [](const Arguments&) { return "-TRYAGAIN later\r\n"; });
  const Report report = RunExpectingExitCode(0);
  EXPECT_GT(report.events.counts[kRefusal], 100);
  EXPECT_EQ(CountRequests(report.total), report.total.generator_lag.count);
}

TEST_F(BenchmarkTest, RejectionOfValidCommandIsWrongAnswer) {
  Intercept("HDEL", 1, [](const Arguments&) { return "-ERR unknown command 'HDEL'\r\n"; });
  RunExpectingExitCode(kExitViolation);
}

TEST_F(BenchmarkTest, ReplicaReadsSurviveReplicaFailure) {
  options_.workload = "session";
  options_.reads_from_replicas = true;
  script_[500ms] = [&] { cluster_.KillServer(2); };
  EXPECT_LE(RunExpectingExitCode(0).total.traffic.reads.max, 50ms);
  EXPECT_GT(cluster_.replica_read_count, 2500);
}

TEST_F(BenchmarkTest, WriteCountsOnlyAfterDurabilityCommandSucceeds) {
  options_.durability = Durability::kWaitAof;
  Intercept("WAITAOF", 1, [](const Arguments&) { return "*2\r\n:1\r\n:0\r\n"; });
  const Report report = RunExpectingExitCode(0);
  EXPECT_EQ(report.total.traffic.writes.count, 0);
  EXPECT_GT(report.events.counts[kUnknownOutcome], 5000);

  options_.durability = Durability::kWait;
  EXPECT_GT(RunExpectingExitCode(0).total.traffic.writes.count, 5000);
}

TEST_F(BenchmarkTest, SignalsMarkPhasesAndEndTheLoad) {
  options_.duration = 1h;
  script_[250ms] = [&] { signal_ = Signal::kNextPhase; };
  script_[400ms] = [&] { signal_ = Signal::kStop; };
  const Report report = RunExpectingExitCode(0);
  ASSERT_EQ(report.phases.size(), 2);
  EXPECT_NEAR(report.phases[0].duration / 1ms, 250, 10);
  EXPECT_NEAR(report.phases[1].duration / 1ms, 150, 20);
  EXPECT_EQ(CountRequests(report.phases[0]) + CountRequests(report.phases[1]),
            CountRequests(report.total));
  EXPECT_EQ(report.read_back, ReadBackState::kComplete);
}

TEST_F(BenchmarkTest, UnreadableShardFailsTheRun) {
  script_[500ms] = [&] { cluster_.KillServer(1); };
  const Report report = RunExpectingExitCode(kExitFailure);
  EXPECT_GT(report.total.event_counts[kTimeout], 0);
  EXPECT_GE(report.total.worst_stalls[0].duration, options_.request_timeout);
}

TEST_F(BenchmarkTest, UnreachableSeedIsNamed) {
  cluster_.KillServer(0);
  EXPECT_THAT(TryRun().error().message, testing::HasSubstr("server0:7000"));
}

TEST_F(BenchmarkTest, ModelFileCarriesExpectedDataToLaterRuns) {
  ASSERT_TRUE(simulation_.RunTask(client_, client_.disk().CreateDirectories("/state")));
  options_.model_path = "/state/model";
  Intercept("HSET", 10, [&](const Arguments& arguments) {
    cluster_.database.Execute(arguments);
    return "-ERR outcome unknown\r\n";
  });
  EXPECT_GT(RunExpectingExitCode(0).events.counts[kUnknownOutcome], 0);
  RunExpectingExitCode(0);

  options_.duration = 0s;
  cluster_.database = {};
  EXPECT_GT(RunExpectingExitCode(kExitViolation).events.counts[kLostWrite], 1200);
  ++options_.dataset.key_count;
  EXPECT_EQ(TryRun().error().code, ErrorCode::kInvalidArgument);
}

TEST_F(BenchmarkTest, ReadBackFindsOneLostIncrement) {
  Arguments last_increment;
  Intercept("ZINCRBY", 1, [&](const Arguments& arguments) {
    last_increment = arguments;
    return cluster_.database.Execute(arguments);
  });
  before_read_back_ = [&] {
    last_increment[2].insert(0, "-");
    cluster_.database.Execute(last_increment);
  };
  const Report report = RunExpectingExitCode(kExitViolation);
  EXPECT_EQ(report.events.counts[kLostWrite], 1);
  EXPECT_EQ(report.events.counts[kWrongAnswer], 0);
}

enum class Defect { kLost, kExecutedTwice, kExecutedButRefused, kStale, kCorrupted };

class DefectTest : public BenchmarkTest,
                   public testing::WithParamInterface<std::tuple<Defect, std::string>> {};

TEST_P(DefectTest, FailsTheRun) {
  const auto& [defect, command] = GetParam();
  options_.duration = 300ms;
  FakeDatabase& database = cluster_.database;
  std::optional<FakeDatabase> snapshot;
  Intercept(command, 10, [&](const Arguments& arguments) -> std::string {
    if (!snapshot) snapshot = database;
    if (defect == Defect::kStale) return snapshot->Execute(arguments);
    if (defect == Defect::kLost) return FakeDatabase(database).Execute(arguments);
    std::string reply = database.Execute(arguments);
    if (defect == Defect::kExecutedButRefused) return "-CLUSTERDOWN retry\r\n";
    if (defect == Defect::kExecutedTwice) database.Execute(arguments);
    if (defect == Defect::kCorrupted) reply[reply.size() - 3] ^= 1;
    return reply;
  });
  RunExpectingExitCode(kExitViolation);
}

using testing::Combine;
using testing::Values;

INSTANTIATE_TEST_SUITE_P(Writes, DefectTest,
                         Combine(Values(Defect::kLost),
                                 Values("SET", "DEL", "EXPIRE", "INCR", "HSET", "HDEL", "HINCRBY",
                                        "ZINCRBY")));
INSTANTIATE_TEST_SUITE_P(Increments, DefectTest,
                         Combine(Values(Defect::kExecutedTwice, Defect::kExecutedButRefused),
                                 Values("INCR", "HINCRBY", "ZINCRBY")));
INSTANTIATE_TEST_SUITE_P(Reads, DefectTest,
                         Combine(Values(Defect::kStale, Defect::kCorrupted),
                                 Values("GET", "HGETALL", "ZSCORE", "ZREVRANK", "ZREVRANGE")));

}  // namespace
}  // namespace pinkv::bench
