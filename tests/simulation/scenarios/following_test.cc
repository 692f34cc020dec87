// Slots that follow a source apply each of its transactions once, and nothing else changes them.
#include <gmock/gmock.h>

#include "node/admin/admin_client.h"
#include "simulation/scenarios/clock_scenario.h"
#include "simulation/workload/simulated_operator.h"
#include "tools/backup/cluster_flush.h"
#include "tools/import/shard_writer.h"
#include "tools/ingest/following.h"
#include "tools/ingest/ingest_writer.h"

namespace pinkv {
namespace {

using ::testing::HasSubstr;
using Words = std::vector<std::string>;

// Long before the simulation's time.
constexpr std::string_view kPastDeadline = "1000000";

std::string DescribeStatus(const Status& status) { return status ? "OK" : status.error().message; }

std::string RemoveQuotes(std::string reply) {
  std::erase(reply, '"');
  return reply;
}

class FollowingRun : public Scenario {
 public:
  using Scenario::Scenario;

  const ClusterAccess& access() const { return access_; }
  template <typename T>
  T Run(Task<T> task) {
    return simulation().RunTask(client_machine(), std::move(task));
  }
  Status Begin() { return Run(BeginFollowing(access_, SourceKind::kImport, "redis://source")); }
  Status Finish() { return Run(FinishFollowing(access_, SourceKind::kImport)); }
  Status Abort() { return Run(AbortFollowing(access_, SourceKind::kImport)); }
  FollowingStatus FetchStatus() { return Run(FetchFollowingStatus(access_)).value(); }
  std::unique_ptr<IngestWriter> Attach() {
    return Run(IngestWriter::Attach(access_, SlotSet::All())).value();
  }
  std::unique_ptr<IngestWriter> BeginAndAttach() {
    EXPECT_EQ(DescribeStatus(Begin()), "OK");
    return Attach();
  }
  // The slots then hold a complete, empty snapshot, so they serve reads.
  std::unique_ptr<IngestWriter> BeginAndLoad() {
    std::unique_ptr<IngestWriter> writer = BeginAndAttach();
    EXPECT_TRUE(Run(writer->ClearSlots(SlotSet::All(), "loaded")));
    return writer;
  }
  // One transaction on the scenario's slot.
  Status Apply(IngestWriter& writer, const std::vector<Words>& commands,
               std::string_view position = {}) {
    for (const Words& command : commands) {
      writer.AddCommand(slot(), std::vector<std::string_view>(command.begin(), command.end()));
    }
    writer.EndTransaction(slot(), position);
    return Run(writer.Flush());
  }
  std::string CallOwner(const Words& command) {
    return RemoveQuotes(CallCopy(GetPrimaryNode(GetOwner()), GetOwner(), command));
  }
  std::string CallKeyOwner(const Words& command) { return RemoveQuotes(CallPrimary(command)); }
  std::string CallReplica(const Words& command) {
    return RemoveQuotes(CallCopy(FindReplicaNode(), source_shard(), command));
  }
  void Migrate() {
    const ShardId target{(GetOwner().value + 1) % options().shard_count};
    SubmitAdminCommand({"migrate", std::to_string(slot().value), std::to_string(target.value)});
    WaitUntilSettled();
    EXPECT_EQ(GetOwner(), target);
  }

 private:
  const ClusterAccess access_ = MakeClusterAccess(*this);
};

TEST(FollowingScenario, ClientsCannotWriteUntilTheFinish) {
  FollowingRun scenario("refusals");
  const std::string key = scenario.MakeKey("k");
  const auto writer = scenario.BeginAndLoad();
  ASSERT_TRUE(scenario.Apply(*writer, {{"SET", key, "imported"}}));

  for (const Words& command :
       std::vector<Words>{{"SET", key, "1"},
                          {"DEL", scenario.MakeKey("absent")},
                          {"BLPOP", scenario.MakeKey("absent"), "0"},
                          {"EVAL", "return redis.pcall('SET', KEYS[1], 1)", "1", key},
                          {"FLUSHALL"}}) {
    EXPECT_THAT(scenario.CallOwner(command), HasSubstr("READONLY the cluster is importing data"))
        << command.front();
  }
  EXPECT_THAT(DescribeStatus(scenario.Run(FlushCluster(scenario.access()))),
              HasSubstr("import finish"));
  EXPECT_EQ(scenario.CallOwner({"EVAL", "return redis.call('GET', KEYS[1])", "1", key}),
            "imported");
  EXPECT_EQ(scenario.CallReplica({"GET", key}), "imported");

  ASSERT_TRUE(scenario.Finish());
  EXPECT_TRUE(scenario.Finish());
  EXPECT_EQ(scenario.CallOwner({"APPEND", key, "!"}), "9");
  EXPECT_EQ(scenario.Apply(*writer, {{"SET", key, "late"}}).error().code, ErrorCode::kAborted);
  EXPECT_THAT(DescribeStatus(scenario.Abort()), HasSubstr("has been finished already"));
  EXPECT_EQ(scenario.FetchStatus().GetSlots(SessionState::kFinished), SlotSet::All());
  EXPECT_EQ(scenario.CallOwner({"GET", key}), "imported!");
}

TEST(FollowingScenario, PassedDeadlinesStayUntilTheFinishAndCanBeRenewed) {
  FollowingRun scenario("deadlines", {.node_count = 5});
  const std::string renewed = scenario.MakeKey("renewed");
  const std::string expired = scenario.MakeKey("expired");
  const std::string hash = scenario.MakeKey("hash");
  const std::string past(kPastDeadline);
  const auto writer = scenario.BeginAndLoad();
  ASSERT_TRUE(scenario.Apply(*writer,
                             {{"SET", renewed, "1", "PXAT", past},
                              {"SET", expired, "1", "PX", "100"},
                              {"HSET", hash, "renewed", "1", "expired", "1"},
                              {"HPEXPIREAT", hash, past, "FIELDS", "2", "renewed", "expired"}},
                             "position"));
  const auto expect_unexpired = [&] {
    scenario.RunFor(3s);
    EXPECT_EQ(scenario.CallOwner({"PEXPIRETIME", renewed}), past);
    EXPECT_EQ(scenario.CallOwner({"GET", expired}), "1");
    EXPECT_EQ(scenario.CallOwner({"HLEN", hash}), "2");
    EXPECT_EQ(scenario.CallOwner({"DBSIZE"}), "3");
    EXPECT_THAT(scenario.CallOwner({"SCAN", "0", "COUNT", "100"}), HasSubstr(expired));
    EXPECT_THAT(scenario.CallOwner({"SET", expired, "2"}), HasSubstr("READONLY"));
    EXPECT_EQ(scenario.FetchStatus().positions[scenario.slot()], "position");
  };
  expect_unexpired();
  EXPECT_EQ(scenario.CallReplica({"HLEN", hash}), "2");
  scenario.InjectFault(FaultKind::kClusterPowerLoss, scenario.nodes().front(), 1s);
  scenario.RunFor(2s);
  scenario.WaitUntilSettled();
  expect_unexpired();
  // The new primary has received the slot by a full sync.
  const std::string spare_node = scenario.FindSpareNode().name();
  scenario.SubmitAdminCommand({"replace-node", scenario.FindReplicaNode().name(), spare_node});
  scenario.WaitUntilSettled();
  scenario.RunAdminCommand({"failover", std::to_string(scenario.source_shard().value), spare_node});
  scenario.WaitUntilSettled();
  EXPECT_EQ(scenario.GetPrimaryNode(scenario.source_shard()).name(), spare_node);
  expect_unexpired();
  scenario.Migrate();
  expect_unexpired();

  const std::string future = std::to_string(scenario.client_machine().GetUnixTime() + 3'600'000);
  ASSERT_TRUE(scenario.Apply(*writer, {{"INCR", renewed},
                                       {"PEXPIREAT", renewed, future},
                                       {"HPEXPIREAT", hash, future, "FIELDS", "1", "renewed"}}));
  ASSERT_TRUE(scenario.Finish());
  EXPECT_EQ(scenario.CallOwner({"GET", renewed}), "2");
  EXPECT_EQ(scenario.CallOwner({"PEXPIRETIME", renewed}), future);
  EXPECT_EQ(scenario.CallOwner({"EXISTS", expired}), "0");
  EXPECT_EQ(scenario.CallOwner({"HLEN", hash}), "1");
  scenario.RunFor(2s);
  EXPECT_EQ(scenario.FetchStatus().key_count, 2);
}

TEST(FollowingScenario, SlotsAnswerLoadingUnlessTheyHaveAWholeSnapshot) {
  FollowingRun scenario("loading");
  const std::string key = scenario.MakeKey("k");
  const auto expect_loading = [&] {
    for (const Words& command :
         std::vector<Words>{{"GET", key},
                            {"EVAL_RO", "return redis.call('GET', KEYS[1])", "1", key},
                            {"SCAN", "0"},
                            {"DBSIZE"}}) {
      EXPECT_THAT(scenario.CallOwner(command), HasSubstr("LOADING")) << command.front();
      EXPECT_THAT(scenario.CallReplica(command), HasSubstr("LOADING")) << command.front();
    }
  };
  const auto writer = ShardWriter::Create(scenario.client_machine(), scenario.BeginAndAttach(),
                                          SlotSet::All(), /*layout_digest=*/0)
                          .value();
  expect_loading();
  for (const std::string_view value : {"first", "second"}) {
    writer->ResetProgress();
    ASSERT_TRUE(scenario.Run(writer->BeginSnapshot()));
    writer->LoadCommand(scenario.slot(), std::array<std::string_view, 3>{"SET", key, value});
    ASSERT_TRUE(scenario.Run(writer->CommitProgress()));
    expect_loading();
    ASSERT_TRUE(scenario.Run(writer->EndSnapshot(ImportPhase::kFollowing, 0, 0)));
    EXPECT_EQ(scenario.CallOwner({"GET", key}), value);
    EXPECT_EQ(scenario.CallOwner({"DBSIZE"}), "1");
  }
  ASSERT_TRUE(scenario.Run(writer->DeleteAllKeys(/*offset=*/1)));
  EXPECT_EQ(scenario.CallOwner({"EXISTS", key}), "0");
}

TEST(FollowingScenario, CorrectedClockExpiresNothing) {
  FollowingRun scenario("clock");
  const std::string key = scenario.MakeKey("k");
  const auto writer = scenario.BeginAndAttach();
  ASSERT_TRUE(scenario.Apply(*writer, {{"SET", key, "1", "EX", "600"}}));
  for (const Duration step : {1h, -1h}) {
    for (SimulatedNode& node : scenario.nodes()) node.machine().JumpWallClock(step);
    scenario.RunFor(kStepAcceptanceDelay + 5s);
    ASSERT_TRUE(scenario.Apply(*writer, {{"INCR", scenario.MakeKey("counter")}}));
  }
  EXPECT_GT(scenario.GetProbeCount("store.time_reset"), 0);
  ASSERT_TRUE(scenario.Finish());
  scenario.RunFor(2s);
  EXPECT_EQ(scenario.CallKeyOwner({"GET", key}), "1");
}

TEST(FollowingScenario, BeginNeedsAnEmptyCluster) {
  FollowingRun scenario("not empty");
  scenario.CallKeyOwner({"SET", scenario.MakeKey("k"), "1"});
  EXPECT_THAT(DescribeStatus(scenario.Begin()), HasSubstr("needs an empty cluster"));
  EXPECT_THAT(DescribeStatus(scenario.Abort()), HasSubstr("has no import"));
  EXPECT_EQ(scenario.CallKeyOwner({"INCR", scenario.MakeKey("k")}), "2");
}

TEST(FollowingScenario, BeginNeedsFormatLevel5) {
  ClusterOptions options;
  options.node.format_level = 4;
  FollowingRun scenario("level 4", options);
  EXPECT_THAT(DescribeStatus(scenario.Begin()), HasSubstr("format level 5"));
  EXPECT_EQ(scenario.CallKeyOwner({"INCR", scenario.MakeKey("k")}), "1");
}

TEST(FollowingScenario, WriteDuringTheBeginIsKeptOrRefused) {
  int kept_count = 0;
  int refused_count = 0;
  for (Duration delay = 0s; delay < 8ms; delay += 250us) {
    FollowingRun scenario(fmt::format("write after {} us", delay / 1us));
    const std::string key = scenario.MakeKey("k");
    SpawnedTask begin(scenario.client_machine(),
                      BeginFollowing(scenario.access(), SourceKind::kImport, "redis://source"));
    scenario.RunFor(delay);
    const bool is_written = scenario.CallKeyOwner({"SET", key, "1"}) == "OK";
    scenario.WaitUntil("the begin ends", [&] { return begin.is_finished(); });
    ++(is_written ? kept_count : refused_count);
    EXPECT_EQ(scenario.FetchStatus().GetSlots(SessionState::kFollowing),
              is_written ? SlotSet() : SlotSet::All());
    if (!is_written) ASSERT_TRUE(scenario.Finish());
    EXPECT_EQ(scenario.CallKeyOwner({"EXISTS", key}), is_written ? "1" : "0");
  }
  EXPECT_GT(kept_count, 0);
  EXPECT_GT(refused_count, 0);
}

TEST(FollowingScenario, AbortDeletesTheKeysAndAllowsAnotherImport) {
  FollowingRun scenario("abort");
  const std::string key = scenario.MakeKey("k");
  const auto first = scenario.BeginAndAttach();
  ASSERT_TRUE(scenario.Apply(*first, {{"INCR", key}}, "first"));
  ASSERT_TRUE(scenario.Abort());
  EXPECT_THAT(DescribeStatus(scenario.Finish()), HasSubstr("has been aborted already"));
  EXPECT_EQ(scenario.CallKeyOwner({"DEL", key}), "0");

  const auto second = scenario.BeginAndAttach();
  EXPECT_EQ(second->GetAttachedPosition(scenario.slot()), "");
  EXPECT_EQ(scenario.Apply(*first, {{"INCR", key}}).error().code, ErrorCode::kConflict);
  ASSERT_TRUE(scenario.Apply(*second, {{"INCR", key}}, "second"));
  EXPECT_EQ(scenario.CallKeyOwner({"GET", key}), "1");
}

TEST(FollowingScenario, ClearKeepsTheSlotsClosedAndOnlyTheNewestWriterMayUseIt) {
  FollowingRun scenario("clear");
  const std::string key = scenario.MakeKey("k");
  const auto first = scenario.BeginAndAttach();
  ASSERT_TRUE(scenario.Apply(*first, {{"INCR", key}}, "before"));
  ASSERT_TRUE(scenario.Run(first->ClearSlots(SlotSet::All(), "cleared")));
  EXPECT_THAT(scenario.CallKeyOwner({"SET", key, "5"}), HasSubstr("READONLY"));
  ASSERT_TRUE(scenario.Apply(*first, {{"INCR", key}}));

  const auto second = scenario.BeginAndAttach();
  EXPECT_EQ(second->GetAttachedPosition(scenario.slot()), "cleared");
  EXPECT_EQ(scenario.Run(first->ClearSlots(SlotSet::All())).error().code, ErrorCode::kConflict);
  EXPECT_EQ(scenario.CallKeyOwner({"GET", key}), "1");
}

TEST(FollowingScenario, FailingTransactionStopsTheWriterAndHasNoEffect) {
  FollowingRun scenario("errors");
  const std::string key = scenario.MakeKey("k");
  const std::vector<std::pair<Words, std::string>> cases = {
      {{"LPUSH", key, "x"}, "WRONGTYPE"},
      {{"JSON.SET", key, "$", "1"}, "JSON.SET"},
      {{"FLUSHALL"}, "not a data command"},
      {{"SET", "{other slot}", "1"}, "is not in slot"}};
  int expected_value = 0;
  for (const auto& [command, message] : cases) {
    const auto writer = scenario.BeginAndAttach();
    writer->AddCommand(scenario.slot(), std::array<std::string_view, 2>{"INCR", key});
    writer->EndTransaction(scenario.slot(), "good");
    const Status status = scenario.Apply(*writer, {{"INCR", key}, command}, "bad");
    ASSERT_FALSE(status);
    EXPECT_EQ(status.error().code, ErrorCode::kInvalidArgument);
    EXPECT_THAT(status.error().message, HasSubstr(message));
    EXPECT_EQ(scenario.CallKeyOwner({"GET", key}), std::to_string(++expected_value));
    EXPECT_EQ(scenario.FetchStatus().positions[scenario.slot()], "good");
  }
}

TEST(FollowingScenario, TransactionWhoseReplyIsLostCommitsOnce) {
  FollowingRun scenario("lost reply");
  const std::string key = scenario.MakeKey("k");
  const auto writer = scenario.BeginAndLoad();
  scenario.faults().RunAtProbe("following.batches_committed", [&](SimulatedNode& node) {
    scenario.InjectFault(FaultKind::kPowerLoss, node, 1s);
  });
  ASSERT_TRUE(scenario.Apply(*writer, {{"INCR", key}}));
  EXPECT_EQ(scenario.GetProbeCount("following.transaction_repeated"), 1);
  scenario.WaitUntilSettled();
  EXPECT_EQ(scenario.CallKeyOwner({"GET", key}), "1");
}

// Transaction i of the source is on key group i modulo kGroupCount. Repeating, omitting or
// reordering one changes the result.
class CountingImporter {
 public:
  static constexpr uint64_t kGroupCount = 6;

  explicit CountingImporter(FollowingRun& scenario) : scenario_(scenario) { Restart(); }

  static std::string MakeKey(uint64_t group, std::string_view name) {
    return fmt::format("{{group {}}}{}", group, name);
  }
  static SlotId GetSlot(uint64_t group) { return ComputeSlot(MakeKey(group, "")); }

  // Its requests in flight may still arrive.
  void Restart() {
    scope_.CancelAll();
    scope_.Spawn(Run());
  }
  // Returns the number of transactions.
  uint64_t Stop() {
    is_stopping_ = true;
    scenario_.WaitUntil("the importer ends", [&] { return scope_.empty(); });
    return source_count_;
  }

 private:
  Task<> Run() {
    const Status status = co_await Import();
    EXPECT_EQ(DescribeStatus(status), "OK");
  }

  Task<Status> Import() {
    const ClusterAccess& access = scenario_.access();
    CO_RETURN_IF_ERROR(co_await BeginFollowing(access, SourceKind::kImport, "redis://source"));
    CO_ASSIGN_OR_RETURN(const auto writer, co_await IngestWriter::Attach(access, SlotSet::All()));
    for (uint64_t index = 0; index < source_count_ || !is_stopping_; ++index) {
      const uint64_t group = index % kGroupCount;
      const SlotId slot = GetSlot(group);
      if (index < std::stoull("0" + writer->GetAttachedPosition(slot))) continue;
      const std::string number = std::to_string(index);
      for (const Words& command :
           std::vector<Words>{{"INCR", MakeKey(group, "counter")},
                              {"PEXPIREAT", MakeKey(group, "counter"), std::string(kPastDeadline)},
                              {"RPUSH", MakeKey(group, "list"), number},
                              {"ZINCRBY", MakeKey(group, "scores"), "1", number}}) {
        writer->AddCommand(slot, std::vector<std::string_view>(command.begin(), command.end()));
      }
      writer->EndTransaction(slot, std::to_string(index + 1));
      source_count_ = std::max(source_count_, index + 1);
      if (index % 16 == 0) co_await access.runtime.Sleep(40ms);
      CO_RETURN_IF_ERROR(co_await writer->WaitForCapacity());
    }
    co_return co_await writer->Flush();
  }

  FollowingRun& scenario_;
  uint64_t source_count_ = 0;
  bool is_stopping_ = false;
  TaskScope scope_{scenario_.client_machine()};
};

TEST(FollowingScenario, EachTransactionCommitsOnceThroughFaultsAndMigrations) {
  constexpr std::array kFaults = {FaultKind::kCrash,     FaultKind::kPowerLoss,
                                  FaultKind::kPause,     FaultKind::kIsolation,
                                  FaultKind::kPartition, FaultKind::kConnectionReset,
                                  FaultKind::kLinkDelay, FaultKind::kEmptyDisk,
                                  FaultKind::kClockJump, FaultKind::kShutdown};
  for (int variant = 0; variant < 6; ++variant) {
    FollowingRun scenario(fmt::format("faults {}", variant), {.node_count = 5});
    SeededRandom& random = scenario.random();
    CountingImporter importer(scenario);
    for (int step = 0; step < 12; ++step) {
      scenario.RunFor(random.DrawDuration(500ms, 2s));
      const SlotId slot = CountingImporter::GetSlot(step % CountingImporter::kGroupCount);
      const ShardId owner = scenario.GetView().FindSlotOwner(slot).value();
      const SpawnedTask migration(
          scenario.client_machine(),
          CallAdminCommand(
              scenario.client_machine(), random.DrawElement(scenario.nodes()).GetSeedEndpoint(),
              {"migrate", std::to_string(slot.value), std::to_string(1 - owner.value)}, 1s));
      scenario.RunFor(random.DrawDuration(0s, 300ms));
      scenario.faults().Inject(random.DrawElement(kFaults), scenario.GetPrimaryNode(owner),
                               random.DrawDuration(100ms, 2s));
      if (step % 4 == 3) importer.Restart();
    }
    scenario.faults().HealPermanently();
    // A shard that loses a disk beside a restarted copy waits for this declaration.
    TaskScope operator_scope(scenario.client_machine());
    operator_scope.Spawn(DeclareMissingDisksLost(scenario));
    const uint64_t count = importer.Stop();
    scenario.RunFor(1s);  // The cluster is still healthy when a shutdown has just begun.
    scenario.WaitUntilSettled();
    operator_scope.CancelAll();
    ASSERT_GT(count, 1000);
    for (uint64_t group = 0; group < CountingImporter::kGroupCount; ++group) {
      Words expected;
      for (uint64_t index = group; index < count; index += CountingImporter::kGroupCount) {
        expected.push_back(std::to_string(index));
      }
      const auto make_key = std::bind_front(CountingImporter::MakeKey, group);
      const std::string size = std::to_string(expected.size());
      EXPECT_EQ(scenario.CallKeyOwner({"GET", make_key("counter")}), size);
      EXPECT_EQ(scenario.CallKeyOwner({"ZCOUNT", make_key("scores"), "1", "1"}), size);
      EXPECT_EQ(scenario.CallKeyOwner({"LLEN", make_key("list")}), size);
      for (size_t index = 0; index < expected.size(); index += 37) {
        EXPECT_EQ(scenario.CallKeyOwner({"LINDEX", make_key("list"), std::to_string(index)}),
                  expected[index]);
      }
    }
    ASSERT_TRUE(scenario.Finish());
  }
}

}  // namespace
}  // namespace pinkv
