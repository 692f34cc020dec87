// The simulator's checks must reject wrong histories and wrong disks.
#include <gmock/gmock.h>

#include "base/logging.h"
#include "simulation/checks/operation_checks.h"
#include "simulation/checks/retention_checks.h"
#include "simulation/runner/worker_processes.h"
#include "simulation/scenarios/scenario.h"

namespace pinkv {
namespace {

using enum CommandOutcome;

ClockBounds MakeBounds(UnixMillis now) {
  return {now, [](UnixMillis start_time) { return start_time - 10; }, std::less_equal<>()};
}

class KeyHistoryTest : public testing::Test {
 protected:
  bool Record(KeyCommand command, CommandOutcome outcome, Words reply = {}, UnixMillis time = 1) {
    const size_t index = history.Begin(std::move(command), ++pipeline_count, time);
    return history.Finish(index, outcome, std::move(reply), MakeBounds(time)).has_value();
  }
  bool RecordGet(Word value, UnixMillis time = 1) { return Record({}, kExecuted, {value}, time); }

  KeyHistory history;
  uint64_t pipeline_count = 0;
};

TEST_F(KeyHistoryTest, RejectsALostWrite) {
  EXPECT_TRUE(Record({Opcode::kSet, {1}}, kExecuted, {kOkWord}));
  EXPECT_FALSE(RecordGet(kNullWord));
}

TEST_F(KeyHistoryTest, RejectsTheEffectOfARejectedWrite) {
  EXPECT_TRUE(Record({Opcode::kSet, {1}}, kRejected));
  EXPECT_FALSE(RecordGet(1));
}

TEST_F(KeyHistoryTest, UnknownWriteTakesEffectLateButOnlyOnce) {
  EXPECT_TRUE(Record({Opcode::kIncrBy, {5}}, kUnknown));
  EXPECT_TRUE(RecordGet(kNullWord));
  EXPECT_TRUE(RecordGet(5));
  EXPECT_FALSE(RecordGet(10));
}

TEST_F(KeyHistoryTest, RejectsReadsThatGoBackwardDuringAWrite) {
  const size_t write = history.Begin({Opcode::kSet, {1}}, 0, 1);
  EXPECT_TRUE(RecordGet(1));
  EXPECT_TRUE(RecordGet(kNullWord));
  EXPECT_FALSE(history.Finish(write, kExecuted, {kOkWord}, MakeBounds(1)));
}

TEST_F(KeyHistoryTest, KeyExpiresOnceAndWithinTheClockBounds) {
  const auto set_key = [&] {
    history = {};
    EXPECT_TRUE(Record({Opcode::kSet, {1, 100}}, kExecuted, {kOkWord}));
  };
  set_key();
  EXPECT_FALSE(RecordGet(kNullWord, 99));
  set_key();
  EXPECT_FALSE(RecordGet(1, 110));
  set_key();
  EXPECT_TRUE(RecordGet(1, 101));
  EXPECT_TRUE(RecordGet(kNullWord, 102));
  EXPECT_FALSE(RecordGet(1, 103));
}

TEST_F(KeyHistoryTest, FieldExpiresOnceAndTheLastOneEndsItsHash) {
  const auto set_fields = [&] {
    history = {};
    EXPECT_TRUE(Record({Opcode::kHSetEx, {100, 1, 5}}, kExecuted, {1}));
    EXPECT_TRUE(Record({Opcode::kHSetEx, {200, 2, 5}}, kExecuted, {1}));
  };
  const auto record_count = [&](Word count, UnixMillis time) {
    return Record({.opcode = Opcode::kHLen}, kExecuted, {count}, time);
  };
  set_fields();
  EXPECT_FALSE(record_count(1, 99));
  set_fields();
  EXPECT_FALSE(record_count(2, 110));
  set_fields();
  EXPECT_FALSE(Record({.opcode = Opcode::kPExpireTime}, kExecuted, {-1}, 210));
  set_fields();
  EXPECT_TRUE(record_count(2, 101));
  EXPECT_TRUE(record_count(1, 102));
  EXPECT_FALSE(Record({Opcode::kHPersist, {1}}, kExecuted, {1}, 103));
}

TEST_F(KeyHistoryTest, RecordsTheStatesThatABackupMayHold) {
  const size_t read = history.Begin({}, 0, 1);
  EXPECT_TRUE(Record({Opcode::kSet, {1}}, kExecuted, {kOkWord}));
  EXPECT_TRUE(Record({Opcode::kSet, {2}}, kExecuted, {kOkWord}));
  history.BeginRecording();
  EXPECT_TRUE(history.Finish(read, kExecuted, {kNullWord}, MakeBounds(1)));
  EXPECT_TRUE(Record({Opcode::kSet, {3}}, kRejected));
  EXPECT_TRUE(Record({Opcode::kSet, {4}}, kUnknown));
  history.Begin({Opcode::kSet, {5}}, 0, 1);
  EXPECT_EQ(history.EndRecording(MakeBounds(1)),
            (std::set<KeyModel>{{.value = 2}, {.value = 4}, {.value = 5}}));
}

TEST(ClockFaultsTest, OnlyAJumpOfAllClocksExcusesMoreThanASecond) {
  SetLogLevel(LogLevel::kOff);
  SimulatedCluster cluster({});
  ClockFaults clocks(cluster);
  const UnixMillis now = cluster.client_machine().GetUnixTime();
  EXPECT_FALSE(clocks.MayHaveExpired(now + 1, now, now));
  clocks.JumpHostClock(cluster.nodes().front(), 1h)();
  EXPECT_FALSE(clocks.MayHaveExpired(now + 1001, now, now));
  EXPECT_GE(clocks.GetMinTime(now), now - 1000);

  // The copies open during the jump.
  const auto end_jump = clocks.JumpAllClocks(1h);
  cluster.WaitUntilSettled();
  end_jump();
  const UnixMillis end = cluster.client_machine().GetUnixTime();
  EXPECT_TRUE(clocks.MayHaveExpired(end + 60'000, /*issue_time=*/end, end + 1));
  EXPECT_FALSE(clocks.MayHaveExpired(end + 60'000, /*issue_time=*/end + 1, end + 1));
}

TEST(ClockFaultsTest, JumpOfRunningCopiesExcusesAnEarlyExpiryOnlyAfterAMinute) {
  SetLogLevel(LogLevel::kOff);
  for (const Duration duration : {59s, 61s}) {
    SimulatedCluster cluster({});
    cluster.WaitUntilSettled();
    cluster.simulation().RunFor(2s);
    ClockFaults clocks(cluster);
    const auto end_jump = clocks.JumpAllClocks(1h);
    cluster.simulation().RunFor(duration);
    end_jump();
    const UnixMillis now = cluster.client_machine().GetUnixTime();
    EXPECT_EQ(clocks.MayHaveExpired(now + 1001, now, now), duration > 1min);
  }
}

TEST(PrefixCheckerTest, GapIsAViolationOnlyIfTheMissingWriteIsAcknowledged) {
  for (const CommandOutcome outcome : {kExecuted, kRejected}) {
    PrefixChecker checker(2);
    checker.BeginWrite(0, 1);
    checker.BeginWrite(1, 2);
    EXPECT_TRUE(checker.RecordRead(1, 2, 2));
    EXPECT_TRUE(checker.RecordRead(0, 0, 2));
    EXPECT_TRUE(checker.FinishWrite(0, 1, outcome));
    EXPECT_EQ(checker.FinishWrite(1, 2, kExecuted).has_value(), outcome == kRejected);
  }
}

TEST(RetentionChecksTest, ReportLeasedAndLeakedFiles) {
  Scenario scenario("a stopped replica pins the log", {.shard_count = 1});
  scenario.StartLoad();
  scenario.InjectFault(FaultKind::kCrash, scenario.FindReplicaNode(), 1h);
  scenario.RunFor(5s);
  const SimulatedNode& primary = scenario.GetPrimaryNode({0});
  std::vector<std::string> messages;
  for (const auto& [path, size] : primary.disk().ListFiles()) {
    if (const Status status = CheckDeletion(primary, path); !status) {
      messages.push_back(status.error().message);
    }
  }
  EXPECT_THAT(messages, testing::Contains(testing::StartsWith("a lease needs")));
  EXPECT_THAT(messages, testing::Contains(testing::StartsWith("the manifest needs")));
  EXPECT_FALSE(CheckNoLeakedFiles(scenario));
}

TEST(WorkerProcessesTest, CrashIsReportedWithItsSeedAndTheOthersRun) {
  const auto run_seed = [](uint64_t seed) {
    PINKV_CHECK(seed != 2, "injected failure");
    return SeedReport{.trace_hash = seed};
  };
  std::vector<uint64_t> hashes;
  RunSeedsInWorkers({1, 2, 3, 4, 5, 6}, {}, run_seed, [&](uint64_t seed, const auto& report) {
    if (report) return hashes.push_back(report->trace_hash);
    EXPECT_EQ(seed, 2);
    EXPECT_THAT(report.error().message, testing::HasSubstr("injected failure"));
    hashes.push_back(0);
  });
  EXPECT_THAT(hashes, testing::ElementsAre(1, 0, 3, 4, 5, 6));
}

TEST(OperationChecksTest, RejectASuccessWithoutEffect) {
  using enum OperationType;
  Scenario scenario("operations that changed nothing");
  EXPECT_TRUE(CheckOperations(scenario.metadata().history()));
  for (const OperationType type : {kMigration, kReplaceNode, kFailover, kDrainNode, kAddShard,
                                   kRemoveShard, kRebalance, kResize, kRelieveShard}) {
    const OperationRecord operation{
        .id = {1},
        .type = type,
        .state = OperationState::kSucceeded,
        .shard = type == kAddShard ? ShardId{2} : scenario.source_shard(),
        .slots = SlotSet::All(),
        .source_node = "n0",
        .target_node = scenario.FindReplicaNode().name(),
        .slot_moves = {SlotMove{}}};
    std::vector<MetadataEntry> history = scenario.metadata().history();
    history.push_back(
        {GetRecordKey(operation), EncodeRecord(operation), history.back().revision + 1});
    EXPECT_FALSE(CheckOperations(history)) << GetName(type);
  }
}

}  // namespace
}  // namespace pinkv
