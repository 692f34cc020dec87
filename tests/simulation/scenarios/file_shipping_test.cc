// The work that a sync spares its receiver and the replaced replica, and the ways back to it.
#include <gmock/gmock.h>

#include "cluster/membership/timeouts.h"
#include "simulation/scenarios/scenario.h"
#include "simulation/workload/simulated_operator.h"
#include "unit/storage/retention/test_copy.h"

namespace pinkv {
namespace {

constexpr ShardId kShard{0};
constexpr uint64_t kValueBytes = 32 * kKiB;
constexpr Duration kDownloadTime = 8s;

ClusterOptions MakeOptions(uint64_t data_bytes) {
  ClusterOptions options{.shard_count = 1};
  options.node.segment_size_bytes = std::max(128 * kKiB, data_bytes / 64);
  options.node.min_transfer_bytes_per_second = data_bytes / (kDownloadTime / 1s);
  options.node.max_transfer_bytes_per_second = options.node.min_transfer_bytes_per_second;
  return options;
}

// One shard whose first replica is being replaced. Its clients read from the primary only.
class ReplacementScenario : public Scenario {
 public:
  explicit ReplacementScenario(std::string_view name, uint64_t data_bytes = 3 * kMiB)
      : Scenario(name, MakeOptions(data_bytes)) {
    CreateSortedSet(MakeKey("leaderboard"), 1000);
    while (write_count_ < data_bytes / kValueBytes) WriteValue(/*is_new_key=*/true);
    traffic().set_uses_replicas(false);
    StartLoad();
    RunFor(options().node.checkpoint_interval);
    for (const Member& member : GetShard(kShard).members) {
      SimulatedNode& node = GetNode(member.node);
      if (&node != &primary && &node != &replaced) remaining = &node;
    }
    SubmitAdminCommand({"replace-node", replaced.name(), receiver.name()});
  }

  static Store& GetStore(SimulatedNode& node) { return node.FindCopy(kShard)->store; }

  void WriteValue(bool is_new_key = false) {
    const std::string key = is_new_key ? fmt::format("value{}", write_count_) : "hot";
    CallPrimary({"SET", MakeKey(key), MakeRandomBytes(++write_count_, kValueBytes)});
  }

  void WriteLargeBacklog() {
    for (uint64_t size = 0; size < kMaxUnappliedBytes + kMiB; size += kValueBytes) WriteValue();
  }

  // Logs about 300 KB per second.
  void WriteUntilProbe(std::string_view probe, bool writes_new_keys = false) {
    const Duration deadline = GetElapsedTime() + 1min;
    while (GetProbeCount(probe) == 0) {
      PINKV_CHECK(GetElapsedTime() < deadline, "no node reached {}{}", probe, DescribeState());
      WriteValue(writes_new_keys);
      CallPrimary({"ZINCRBY", MakeKey("leaderboard"), "1", "0"});
      RunFor(100ms);
    }
  }

  // Returns once the replaced copy lacks the value 1 of the key "marker".
  void DeferMarker() {
    WriteUntilProbe("replication.apply_deferred");
    CallPrimary({"SET", MakeKey("marker"), "1"});
    RunFor(4 * kHeartbeatInterval);
    Store& store = GetStore(replaced);
    PINKV_CHECK(store.applied().address < store.commit_address());
  }

  SimulatedNode& primary = GetPrimaryNode(kShard);
  SimulatedNode& replaced = FindReplicaNode();
  SimulatedNode& receiver = FindSpareNode();
  SimulatedNode* remaining = nullptr;

 private:
  uint64_t write_count_ = 0;
};

TEST(FileShippingScenario, NeitherTheReceiverNorTheReplacedCopyAppliesTheLogOfTheDownload) {
  ReplacementScenario scenario("shipped files");
  const auto get_log_end = [&] { return scenario.GetStore(scenario.primary).applied().address; };
  const LogAddress start = get_log_end();
  LogAddress download_end;
  LogAddress first_update_end;
  LogAddress installed_cut;
  LogAddress replaced_applied;
  scenario.faults().RunAtProbe("sync.downloaded", [&](auto&) { download_end = get_log_end(); });
  scenario.faults().RunAtProbe("sync.updated", [&](auto&) { first_update_end = get_log_end(); });
  scenario.faults().RunAtProbe("sync.installed", [&](SimulatedNode& node) {
    installed_cut = scenario.GetStore(node).leases().current_checkpoint().cut_address;
    replaced_applied = scenario.GetStore(scenario.replaced).applied().address;
  });
  scenario.WriteUntilProbe("sync.installed");
  scenario.RunFor(10ms);
  const uint64_t log_bytes = get_log_end() - start;
  EXPECT_GT(log_bytes, 2 * kMiB);
  // The receiver always replays the log of its last update, however long the download took.
  ASSERT_GT(first_update_end, download_end);
  EXPECT_GT(installed_cut, download_end);
  EXPECT_GT(installed_cut, start + (first_update_end - start) * 9 / 10);
  EXPECT_LT(replaced_applied, start + log_bytes / 10);
  scenario.HealAndCheckConvergence();
  EXPECT_EQ(scenario.GetProbeCount("replication.apply_resumed"), 0);
}

TEST(FileShippingScenario, ReceiverReplaysItsLogIfTheNewerFilesAreLarger) {
  ReplacementScenario scenario("expensive files");
  scenario.RunUntilProbe("transfer.offered", [](auto&) {});
  // A segment has an index beside these records, which all stay live. It has to outweigh the log of
  // the other clients, whose overwrites add little to the files.
  for (int index = 0; index < 150'000; index += 500) {
    std::vector<std::string> command = {"MSET"};
    for (int key = index; key < index + 500; ++key) {
      command.insert(command.end(), {scenario.MakeKey(std::to_string(key)), ""});
    }
    scenario.CallPrimary(command);
  }
  scenario.RunUntilProbe("sync.installed", [](auto&) {});
  EXPECT_EQ(scenario.GetProbeCount("sync.update_abandoned"), 1);
  EXPECT_EQ(scenario.GetProbeCount("sync.updating"), 0);
  EXPECT_THAT(scenario.GetStore(*scenario.remaining).leases().GetStatus(),
              testing::Each(testing::Field(&LeaseStatus::is_checkpoint_lease, false)));
  scenario.HealAndCheckConvergence();
}

TEST(FileShippingScenario, ReceiverInstallsItsLastCheckpointIfTheSourceFailsDuringAnUpdate) {
  for (const char* step : {"sync.downloaded", "sync.updating"}) {
    for (const FaultKind kind : {FaultKind::kPause, FaultKind::kPowerLoss, FaultKind::kEmptyDisk}) {
      ReplacementScenario scenario(fmt::format("{} of the source at {}", GetName(kind), step));
      scenario.faults().RunAtProbe(
          step, [&](auto&) { scenario.InjectFault(kind, *scenario.remaining, 30s); });
      scenario.WriteUntilProbe(step);
      scenario.RunFor(kPeerTimeout + 1s);
      EXPECT_EQ(scenario.GetProbeCount("sync.installed"), 1);
      EXPECT_EQ(scenario.GetProbeCount("sync.downloading"), 1);
      scenario.HealAndCheckConvergence();
    }
  }
}

std::vector<StagedFile> ListCompleteStagedFiles(SimulatedNode& node) {
  ServedCopy& copy = *node.FindCopy(kShard);
  std::vector<StagedFile> files = copy.store.leases().staging().ListFiles(LeaseId{copy.id.value});
  std::erase_if(files, [](const StagedFile& file) { return !file.is_complete; });
  return files;
}

// How much the source rewrites meanwhile depends on the seed, so the limits on bytes and time
// follow from the files that the receiver has never had.
TEST(FileShippingScenario, ReceiverKeepsItsFilesThroughAPowerLossDuringAnUpdate) {
  for (const char* step : {"sync.updating", "sync.updated"}) {
    ReplacementScenario scenario(fmt::format("power loss of the receiver at {}", step));
    std::map<uint64_t, FileId> ids_by_checksum;
    scenario.faults().RunAtProbe(step, [&](SimulatedNode& node) {
      for (const StagedFile& file : ListCompleteStagedFiles(node)) {
        ids_by_checksum[file.source_checksum] = file.id;
      }
      scenario.InjectFault(FaultKind::kPowerLoss, node, 100ms);
    });
    scenario.WriteUntilProbe(step);
    const uint64_t start_bytes = scenario.remaining->machine().sent_bytes();
    const Duration start_time = scenario.GetElapsedTime();
    const size_t staged_count = ids_by_checksum.size();
    uint64_t new_bytes = 0;
    scenario.AddProbeObserver([&](SimulatedNode& node, std::string_view name) {
      if (name != "transfer.file_staged" || &node != &scenario.receiver) return;
      for (const StagedFile& file : ListCompleteStagedFiles(node)) {
        const auto [entry, is_new] = ids_by_checksum.try_emplace(file.source_checksum, file.id);
        EXPECT_EQ(entry->second, file.id) << "the file was downloaded twice";
        if (!is_new) continue;
        new_bytes += scenario.GetStore(node).context().files.Find(file.id).value()->file().size();
      }
    });
    const uint64_t earlier_reuse_count = scenario.GetProbeCount("transfer.file_reused");
    scenario.RunUntilProbe("sync.downloaded", [](auto&) {});
    const uint64_t reuse_count =
        scenario.GetProbeCount("transfer.file_reused") - earlier_reuse_count;
    const uint64_t rate = scenario.options().node.max_transfer_bytes_per_second;
    EXPECT_GT(reuse_count, staged_count * 2 / 3);
    EXPECT_LT((scenario.GetElapsedTime() - start_time) / 1ms, 1000 + 1000 * new_bytes / rate);
    scenario.WaitUntil("the sync ends",
                       [&] { return scenario.GetProbeCount("sync.installed") > 0; });
    EXPECT_LT(scenario.remaining->machine().sent_bytes() - start_bytes, new_bytes + kValueBytes);
    EXPECT_EQ(scenario.GetProbeCount("sync.installed"), 1);
    scenario.HealAndCheckConvergence();
  }
}

TEST(FileShippingScenario, SyncBecomesARepairOnceTheReplacedCopyIsLost) {
  ReplacementScenario scenario("replaced copy lost");
  scenario.DeferMarker();
  EXPECT_EQ(scenario.GetProbeCount("sync.priority_raised"), 0);
  scenario.InjectFault(FaultKind::kPowerLoss, scenario.replaced, 30s);
  scenario.RunUntilProbe("sync.installed", [](auto&) {});
  EXPECT_EQ(scenario.GetProbeCount("sync.priority_raised"), 1);
  EXPECT_EQ(scenario.GetProbeCount("sync.downloading"), 1);
  scenario.HealAndCheckConvergence();
}

TEST(ApplyDeferralScenario, ReadEndsTheDeferralAndSeesEveryWrite) {
  ReplacementScenario scenario("read from a deferring copy");
  scenario.DeferMarker();
  EXPECT_EQ(scenario.CallCopy(scenario.replaced, kShard, {"STRLEN", scenario.MakeKey("marker")}),
            "1");
  scenario.WriteUntilProbe("sync.installed");
  EXPECT_EQ(scenario.GetProbeCount("replication.apply_deferred"), 1);
  scenario.HealAndCheckConvergence();
}

TEST(ApplyDeferralScenario, CopyThatIsReadNeverDefers) {
  ReplacementScenario scenario("replica reads during a replacement");
  while (scenario.GetProbeCount("sync.installed") == 0) {
    scenario.CallCopy(scenario.replaced, kShard, {"STRLEN", scenario.MakeKey("hot")});
    scenario.RunFor(300ms);
    ASSERT_FALSE(scenario.GetStore(scenario.replaced).is_apply_deferred());
  }
  scenario.HealAndCheckConvergence();
}

TEST(ApplyDeferralScenario, BlockedReaderPreventsTheDeferral) {
  ReplacementScenario scenario("blocked reader during a replacement");
  const std::string key = scenario.MakeKey("events");
  const CopyId copy = scenario.replaced.FindCopy(kShard)->id;
  SpawnedTask read(scenario.client_machine(),
                   SendCommand(scenario.client_machine(),
                               scenario.GetShard(kShard).FindMember(copy)->GetClientEndpoint(),
                               {"XREAD", "BLOCK", "0", "STREAMS", key, "$"}));
  scenario.RunFor(kDownloadTime / 2);
  ASSERT_EQ(scenario.GetProbeCount("sync.installed"), 0);
  ASSERT_FALSE(read.is_finished());
  scenario.CallPrimary({"XADD", key, "1-0", "field", "value"});
  scenario.RunFor(100ms);
  ASSERT_TRUE(read.is_finished());
  EXPECT_THAT(read.TakeResult().value(), testing::HasSubstr("1-0"));
  scenario.HealAndCheckConvergence();
}

TEST(ApplyDeferralScenario, LoggedOwnershipEndsTheDeferral) {
  ReplacementScenario scenario("ownership change during a replacement");
  scenario.DeferMarker();
  Store& primary_store = scenario.GetStore(scenario.primary);
  const LogAddress address =
      primary_store.AppendShardChange({.owned_slots = primary_store.owned_slots()});
  scenario.RunFor(1s);
  ASSERT_EQ(scenario.GetProbeCount("sync.installed"), 0);
  EXPECT_GE(scenario.GetStore(scenario.replaced).applied().address, address);
  scenario.HealAndCheckConvergence();
}

TEST(ApplyDeferralScenario, LargeBacklogIsHealthyAndRedirectsReadsAtOnce) {
  ReplacementScenario scenario("large backlog", 96 * kMiB);
  scenario.DeferMarker();
  scenario.WriteLargeBacklog();
  scenario.RunFor(2s);
  ASSERT_TRUE(scenario.GetStore(scenario.replaced).is_apply_deferred());
  EXPECT_EQ(Json::parse(scenario.RunAdminCommand({"status"})).at("healthy"), true);
  const Duration start = scenario.GetElapsedTime();
  EXPECT_THAT(scenario.CallCopy(scenario.replaced, kShard, {"STRLEN", scenario.MakeKey("marker")}),
              testing::ContainsRegex("MOVED [0-9]+ " + scenario.primary.name()));
  EXPECT_LT(scenario.GetElapsedTime() - start, 10ms);
  scenario.HealAndCheckConvergence();
}

TEST(ApplyDeferralScenario, BacklogIsBoundedByTheShardSizeAndTheFreeSpace) {
  for (const bool fills_disk : {false, true}) {
    ReplacementScenario scenario(fills_disk ? "deferral on a full disk" : "deferral of much log");
    scenario.DeferMarker();
    if (fills_disk) {
      // The deletion of obsolete files would raise the free space above the limit again.
      SimulatedDisk& disk = scenario.replaced.disk();
      for (Duration elapsed{}; elapsed < 1s; elapsed += 10ms) {
        disk.options().capacity_bytes =
            disk.GetUsedBytes() + scenario.GetStore(scenario.replaced).ComputeDiskReserve() / 2 * 3;
        scenario.RunFor(10ms);
      }
    } else {
      scenario.WriteLargeBacklog();
      scenario.RunFor(1s);
    }
    EXPECT_EQ(scenario.GetProbeCount("replication.apply_resumed"), 1);
    EXPECT_EQ(scenario.GetProbeCount("sync.installed"), 0);
    scenario.HealAndCheckConvergence();
  }
}

TEST(ApplyDeferralScenario, RemainingReplicaSucceedsAFailedPrimary) {
  for (const FaultKind kind : {FaultKind::kPowerLoss, FaultKind::kPause, FaultKind::kShutdown}) {
    ReplacementScenario scenario(fmt::format("{} of the primary during a deferral", GetName(kind)));
    scenario.DeferMarker();
    const Duration start = scenario.GetElapsedTime();
    scenario.InjectFault(kind, scenario.primary, 20s);
    scenario.RunUntilProbe("failover.serving", [&](SimulatedNode& node) {
      EXPECT_EQ(node.name(), scenario.remaining->name());
    });
    EXPECT_LT(scenario.GetElapsedTime() - start, 1s);
    scenario.HealAndCheckConvergence();
  }
}

TEST(ApplyDeferralScenario, ReplacedCopyCatchesUpAndLeadsWhenItIsNeeded) {
  for (const FaultKind kind : {FaultKind::kPowerLoss, FaultKind::kPause}) {
    ReplacementScenario scenario(fmt::format("{} of the remaining replica", GetName(kind)));
    scenario.DeferMarker();
    scenario.InjectFault(kind, *scenario.remaining, 50s);
    scenario.RunFor(kDemotionLag + 2s);
    EXPECT_FALSE(scenario.GetStore(scenario.replaced).is_apply_deferred());
    scenario.InjectFault(FaultKind::kShutdown, scenario.primary, 0s);
    scenario.RunUntilProbe("failover.serving", [&](SimulatedNode& node) {
      EXPECT_EQ(node.name(), scenario.replaced.name());
    });
    EXPECT_EQ(scenario.CallPrimary({"STRLEN", scenario.MakeKey("marker")}), "1");
    scenario.HealAndCheckConvergence();
  }
}

TEST(ApplyDeferralScenario, DeferredLogIsTheOnlyOneAfterThePrimaryLosesItsDisk) {
  ReplacementScenario scenario("write acknowledged by the deferring copy");
  scenario.WriteUntilProbe("replication.apply_deferred");
  scenario.InjectFault(FaultKind::kIsolation, *scenario.remaining, 500ms);
  scenario.CallPrimary({"SET", scenario.MakeKey("marker"), "1"});
  ASSERT_TRUE(scenario.GetStore(scenario.replaced).is_apply_deferred());
  scenario.InjectFault(FaultKind::kEmptyDisk, scenario.primary, 5s);
  scenario.HealAndCheckConvergence();
  EXPECT_EQ(scenario.CallPrimary({"STRLEN", scenario.MakeKey("marker")}), "1");
}

TEST(ApplyDeferralScenario, LostReceiverEndsTheDeferral) {
  ReplacementScenario scenario("receiver lost during a deferral", 96 * kMiB);
  scenario.DeferMarker();
  scenario.InjectFault(FaultKind::kPowerLoss, scenario.receiver, 1min);
  scenario.WriteLargeBacklog();
  scenario.RunFor(2s);
  EXPECT_FALSE(scenario.GetStore(scenario.replaced).is_apply_deferred());
  scenario.HealAndCheckConvergence();
}

TEST(ApplyDeferralScenario, VerifyGetsTheDigestOfADeferringCopy) {
  ReplacementScenario scenario("verified deferral");
  scenario.DeferMarker();
  const std::vector<CopyDigest> copies =
      CheckVerification(scenario.RunAdminCommand({"verify", "0"})).copies;
  const auto get_digest = [&](const SimulatedNode& node) {
    const auto copy = std::ranges::find(copies, node.name(), &CopyDigest::node);
    return copy == copies.end() ? "" : copy->digest;
  };
  EXPECT_NE(get_digest(scenario.primary), "");
  EXPECT_EQ(get_digest(scenario.replaced), get_digest(scenario.primary));
  scenario.HealAndCheckConvergence();
}

TEST(ApplyDeferralScenario, EveryFaultOfEveryNodeKeepsThePromises) {
  using enum FaultKind;
  for (const FaultKind kind : {kPowerLoss, kClusterPowerLoss, kPause, kPartition, kEmptyDisk,
                               kLatentDamage, kFullDisk, kDiskErrors, kEtcdOutage}) {
    for (size_t index = 0; index < 4; ++index) {
      ReplacementScenario scenario(fmt::format("{} of n{} in a deferral", GetName(kind), index),
                                   kMiB);
      scenario.DeferMarker();
      scenario.faults().Inject(kind, scenario.nodes()[index], 4s);
      scenario.RunFor(2s);
      scenario.traffic().set_uses_replicas(true);
      scenario.RunFor(2s);
      scenario.HealAndCheckConvergence();
      EXPECT_EQ(scenario.CallPrimary({"STRLEN", scenario.MakeKey("marker")}), "1");
    }
  }
}

}  // namespace
}  // namespace pinkv
