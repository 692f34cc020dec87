// Whole nodes on simulated machines, driven through their RESP ports.
#include "node/supervision/node.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>

#include "base/logging.h"
#include "cluster/metadata/json.h"
#include "cluster/placement/initialization.h"
#include "node/admin/admin_client.h"
#include "node/admin/verification.h"
#include "runtime/async/state_file.h"
#include "server/resp/reply_parser.h"
#include "simulation/environment/simulated_metadata.h"
#include "simulation/environment/simulation.h"

namespace pinkv {
namespace {

using testing::HasSubstr;

constexpr int kKeyCount = 200;

// Nodes n1 to n4 with one shard, whose first primary is on n1 and whose replicas are on n2 and n3.
class NodeTest : public testing::Test {
 protected:
  struct Process {
    Process(const NodeOptions& options, Runtime& runtime, SimulatedMetadata& etcd)
        : node(options, std::array{&runtime, &runtime},
               [&](Runtime& loop) { return etcd.CreateClient(loop); }),
          task(runtime, node.Run()) {}
    Node node;
    SpawnedTask<Status> task;
  };

  void SetUp() override {
    SetLogLevel(LogLevel::kOff);
    for (const char* host : {"n1", "n2", "n3", "n4"}) {
      machines_[host] = &simulation_.AddMachine(host);
      StartNode(host);
    }
    ASSERT_TRUE(simulation_.RunTask(
        client_, InitializeCluster(client_, *etcd_.CreateClient(client_), 1, 4)));
    ASSERT_TRUE(WaitUntilHealthy());
    for (int index = 0; index < kKeyCount; ++index) {
      ASSERT_EQ(CallPrimary({"SET", std::to_string(index), MakeValue(index)}), "OK");
    }
    simulation_.RunFor(3s);
  }

  static std::string MakeValue(int index) { return fmt::format("{:01000}", index); }

  void StartNode(const std::string& host, const std::string& name = "") {
    const NodeOptions options{.name = name.empty() ? host : name,
                              .data_directory = "/data",
                              .bind_address = host,
                              .advertised_host = host,
                              .memory_bytes = 32 * kMiB,
                              .checkpoint_interval = 2s,
                              .segment_size_bytes = 64 * kKiB};
    processes_.try_emplace(host, options, *machines_[host], etcd_);
  }

  void KillNode(const std::string& host) {
    processes_.erase(host);
    machines_[host]->CrashProcess();
  }

  Status WaitForExit(const std::string& host) {
    SpawnedTask<Status>& task = processes_.at(host).task;
    PINKV_CHECK(simulation_.RunUntil([&] { return task.is_finished(); }, 60s));
    Status status = task.TakeResult();
    KillNode(host);
    return status;
  }

  Result<std::string> CallAdmin(std::vector<std::string> arguments,
                                const std::string& host = "n4") {
    return simulation_.RunTask(client_,
                               CallAdminCommand(client_, {host, 7000}, std::move(arguments), 5min));
  }

  Json GetStatus() { return Json::parse(CallAdmin({"status"}).value()); }

  // The last member on `node`; null if there is none.
  Json GetCopyStatus(const std::string& node) {
    const Json status = GetStatus();
    Json found;
    for (const Json& copy : status["shards"][0]["copies"]) {
      if (copy["node"] == node) found = copy;
    }
    return found;
  }

  std::string GetCopyPath(const std::string& node) {
    return "/data/shard-0-" + GetCopyStatus(node)["id"].get<std::string>();
  }

  testing::AssertionResult WaitUntil(const std::function<bool()>& condition) {
    for (int attempt = 0; attempt < 120; ++attempt) {
      simulation_.RunFor(500ms);
      if (condition()) return testing::AssertionSuccess();
    }
    return testing::AssertionFailure() << GetStatus()["shards"] << GetStatus()["operations"];
  }

  testing::AssertionResult WaitUntilHealthy() {
    return WaitUntil([&] { return GetStatus()["healthy"] == true; });
  }

  Member GetPrimary() {
    ClusterView view;
    view.ApplyChanges(etcd_.List(std::string(kKeyPrefix<ShardRecord>)).entries);
    const ShardRecord& shard = view.shards.at({0}).record;
    return *shard.FindMember(shard.primary);
  }

  Result<std::string> CallPrimary(std::initializer_list<std::string_view> command) {
    const auto exchange = [&]() -> Task<Result<std::string>> {
      CO_ASSIGN_OR_RETURN(const auto socket,
                          co_await client_.network().Connect(GetPrimary().GetClientEndpoint()));
      std::string request;
      AppendRequest(request, command);
      socket->Send(request);
      ReplyParser parser;
      CO_ASSIGN_OR_RETURN(const ReplyView reply, co_await ReceiveReply(*socket, parser));
      co_return std::string(reply.text());
    };
    return simulation_.RunTask(client_, exchange());
  }

  std::unique_ptr<Socket> ConnectToCopy(const std::string& node) {
    return simulation_.RunTask(client_, client_.network().Connect({node, 7010})).value();
  }

  std::string CallCopy(Socket& socket, std::vector<std::string_view> command) {
    const auto reply = simulation_.RunTask(client_, CallCommand(socket, std::move(command)));
    return reply ? *reply : reply.error().message;
  }

  void SetFreeBytes(const std::string& node, uint64_t free_bytes) {
    SimulatedDisk& disk = machines_[node]->disk();
    disk.options().capacity_bytes = disk.GetUsedBytes() + free_bytes;
  }

  uint64_t GetFreeBytes(const std::string& node) {
    SimulatedDisk& disk = machines_[node]->disk();
    return disk.options().capacity_bytes - disk.GetUsedBytes();
  }

  // Adds 100 kB per second. Returns the first reply other than "OK", if any.
  std::string AddData(int key_count) {
    std::string reply = "OK";
    for (; key_count > 0 && reply == "OK"; --key_count) {
      reply =
          CallPrimary({"SET", fmt::format("added{}", added_key_count_++), MakeValue(0)}).value();
      simulation_.RunFor(10ms);
    }
    return reply;
  }

  ShardVerification Verify() {
    return ParseJson<ShardVerification>(CallAdmin({"verify", "0"}).value()).value();
  }

  void ExpectIntactData() {
    ASSERT_TRUE(WaitUntilHealthy());
    ASSERT_TRUE(
        WaitUntil([&] { return GetStatus()["shards"][0]["detail"].get<std::string>().empty(); }));
    const ShardVerification verification = Verify();
    EXPECT_TRUE(verification.IsConsistent()) << Json(verification);
    EXPECT_EQ(verification.copies.size(), kCopiesPerShard);
    for (int index = 0; index < kKeyCount; ++index)
      ASSERT_EQ(CallPrimary({"GET", std::to_string(index)}), MakeValue(index));
  }

  Simulation simulation_{1};
  SimulatedMachine& client_ = simulation_.AddMachine("client");
  SimulatedMetadata etcd_{simulation_.AddMachine("etcd"), 1};
  std::map<std::string, SimulatedMachine*> machines_;
  std::map<std::string, Process> processes_;
  int added_key_count_ = 0;
};

TEST_F(NodeTest, KeepsCopyIdsAndPortsAcrossAPowerLossOfAllNodes) {
  const Json before = GetCopyStatus("n2");
  processes_.clear();
  for (const auto& [host, machine] : machines_) {
    machine->LosePower();
    StartNode(host);
  }
  ExpectIntactData();
  EXPECT_EQ(GetCopyStatus("n2")["id"], before["id"]);
  EXPECT_EQ(GetCopyStatus("n2")["address"], "n2:7010");
}

TEST_F(NodeTest, TakesOtherPortsIfAStoredOneIsInUse) {
  const Json before = GetCopyStatus("n2");
  KillNode("n2");
  const auto listener = machines_["n2"]->network().Listen({"n2", 7011}).value();
  StartNode("n2");
  ExpectIntactData();
  EXPECT_EQ(GetCopyStatus("n2")["id"], before["id"]);
  EXPECT_EQ(GetCopyStatus("n2")["address"], "n2:7012");
}

TEST_F(NodeTest, ReplacesADeadNodeWhichDeletesItsCopyOnReturn) {
  const std::string path = GetCopyPath("n1");
  KillNode("n1");
  ASSERT_TRUE(CallAdmin({"replace-node", "n1", "n4"}));
  ASSERT_TRUE(WaitUntil([&] { return GetStatus()["operations"][0]["state"] == "succeeded"; }));
  EXPECT_GT(GetStatus()["operations"][0]["bytes_done"], kKeyCount * 1000);
  EXPECT_TRUE(GetCopyStatus("n1").is_null());
  ExpectIntactData();

  SimulatedDisk& disk = machines_["n1"]->disk();
  ASSERT_TRUE(disk.Exists(path));
  StartNode("n1");
  EXPECT_TRUE(WaitUntil([&] { return disk.ListFiles("/data").size() == 3; }));
  for (const char* name : {"/data/identity", "/data/metadata", "/data/ports"}) {
    EXPECT_TRUE(disk.Exists(name)) << name;
  }
}

TEST_F(NodeTest, RepairsOnlyAfterTheRepairDelayAndWritesNothingWhileIdle) {
  KillNode("n1");
  simulation_.RunFor(9min);
  StartNode("n1");
  ASSERT_TRUE(WaitUntilHealthy());
  simulation_.RunFor(5s);
  const Revision revision = etcd_.List("/").revision;
  simulation_.RunFor(11min);
  EXPECT_EQ(etcd_.List("/").revision, revision);
  EXPECT_TRUE(GetCopyStatus("n4").is_null());

  KillNode("n1");
  simulation_.RunFor(13min);
  EXPECT_EQ(GetCopyStatus("n4")["role"], "replica");
  EXPECT_TRUE(GetCopyStatus("n1").is_null());
  ExpectIntactData();
}

TEST_F(NodeTest, KeepsADamagedCopyUntilTheShardIsWholeWithoutIt) {
  for (const bool lacks_identity : {false, true}) {
    const std::string path = GetCopyPath("n2");
    SimulatedDisk& disk = machines_["n2"]->disk();
    for (const char* host : {"n1", "n2", "n3"}) KillNode(host);
    if (lacks_identity) {
      ASSERT_TRUE(simulation_.RunTask(*machines_["n2"], disk.Remove(path + "/identity")));
    } else {
      // The checksum and the content. Either would identify the duplicate.
      for (const uint64_t offset : {8, 30}) disk.FlipBit(path + "/manifest", offset);
    }
    const uint64_t used_bytes = disk.GetUsedBytes(path);
    StartNode("n2");
    simulation_.RunFor(30s);
    KillNode("n2");
    EXPECT_EQ(disk.GetUsedBytes(path + ".damaged"), used_bytes);

    for (const char* host : {"n1", "n2", "n3"}) StartNode(host);
    ExpectIntactData();
    EXPECT_NE(GetCopyPath("n2"), path);
    EXPECT_TRUE(WaitUntil([&] { return !disk.Exists(path + ".damaged"); }));
  }
}

TEST_F(NodeTest, KeepsACopyWhoseIdentityOrLeaseTableIsDamaged) {
  const std::string path = GetCopyPath("n2");
  for (const char* name : {"/identity", "/leases"}) {
    KillNode("n2");
    machines_["n2"]->disk().FlipBit(path + name, 30);
    StartNode("n2");
    ExpectIntactData();
    EXPECT_EQ(GetCopyPath("n2"), path);
  }
}

TEST_F(NodeTest, ReopensACopyAfterAnIoError) {
  const Json before = GetCopyStatus("n2");
  machines_["n2"]->disk().options().write_error_probability = 1;
  ASSERT_EQ(CallPrimary({"SET", "0", MakeValue(0)}), "OK");
  ASSERT_TRUE(WaitUntil([&] { return GetCopyStatus("n2")["up"] == false; }));
  machines_["n2"]->disk().options().write_error_probability = 0;
  ExpectIntactData();
  EXPECT_EQ(GetCopyStatus("n2")["id"], before["id"]);
}

TEST_F(NodeTest, StopsAtANewerFormatWithoutTouchingTheCopy) {
  const std::string path = GetCopyPath("n2");
  KillNode("n2");
  SimulatedMachine& machine = *machines_["n2"];
  ASSERT_TRUE(simulation_.RunTask(machine, StateFile(machine, path, "manifest", 999).Write("")));
  const auto files = machine.disk().ListFiles();
  StartNode("n2");
  EXPECT_EQ(WaitForExit("n2").error().code, ErrorCode::kUnsupportedVersion);
  EXPECT_EQ(machine.disk().ListFiles(), files);
}

TEST_F(NodeTest, ADataDirectoryIsBoundToItsNodeAndCluster) {
  KillNode("n2");
  StartNode("n2", "other");
  EXPECT_THAT(WaitForExit("n2").error().message, HasSubstr("belongs to node \"n2\""));

  machines_["n2"]->disk().FlipBit("/data/identity", 30);
  const ClusterRecord other_cluster{.cluster_id = 2};
  ASSERT_TRUE(etcd_.Commit({{}, {{GetRecordKey(other_cluster), EncodeRecord(other_cluster)}}}));
  StartNode("n2");
  EXPECT_THAT(WaitForExit("n2").error().message, HasSubstr("but etcd holds cluster 2"));
  EXPECT_EQ(CallPrimary({"GET", "1"}), MakeValue(1));
}

TEST_F(NodeTest, VerificationEndsWhenItsClientHasLeft) {
  machines_["n3"]->Pause();
  const auto reply =
      simulation_.RunTask(client_, CallAdminCommand(client_, {"n4", 7000}, {"verify", "0"}, 200ms));
  ASSERT_EQ(reply.error().code, ErrorCode::kTimeout);
  simulation_.RunFor(1500ms);
  EXPECT_TRUE(simulation_.probe_counts().contains("client.abandoned_read_cancelled"));

  machines_["n3"]->Resume();
  ASSERT_TRUE(WaitUntilHealthy());
  ExpectIntactData();
}

TEST_F(NodeTest, OnlyOneProcessKeepsAName) {
  machines_["spare"] = &simulation_.AddMachine("spare");
  StartNode("spare", "n2");
  EXPECT_THAT(WaitForExit("spare").error().message, HasSubstr("already running at n2:7000"));

  machines_["n2"]->Pause();
  ASSERT_TRUE(CallAdmin({"disk-lost", "n2"}));
  StartNode("spare", "n2");
  simulation_.RunFor(5s);
  ExpectIntactData();
  machines_["n2"]->Resume();
  EXPECT_THAT(WaitForExit("n2").error().message, HasSubstr("spare:7000 has taken over"));
}

TEST_F(NodeTest, EmptyDirectoryTakesASilentNodesNameOnlyOnceNoShardListsIt) {
  machines_["spare"] = &simulation_.AddMachine("spare");
  const auto expect_refusal = [&] {
    StartNode("spare", "n2");
    EXPECT_THAT(WaitForExit("spare").error().message, HasSubstr("drain-node n2 --disk-lost"));
  };
  machines_["n2"]->Pause();
  expect_refusal();
  // The drain retires the node at once, but cannot finish.
  machines_["n4"]->disk().Stall(20s);
  ASSERT_TRUE(CallAdmin({"drain-node", "n2"}, "n1"));
  expect_refusal();
  ASSERT_TRUE(WaitUntil([&] { return GetCopyStatus("n2").is_null(); }));
  StartNode("spare", "n2");
  EXPECT_TRUE(WaitUntil([&] { return GetStatus()["nodes"][1]["address"] == "spare:7000"; }));
}

TEST_F(NodeTest, DeclarationOfALostDiskEndsWithTheNextProcessThatHasTheName) {
  const auto is_declared = [&] { return GetStatus()["nodes"][1]["disk_lost"] == true; };
  EXPECT_THAT(CallAdmin({"disk-lost", "n2"}).error().message, HasSubstr("is running at n2:7000"));
  EXPECT_THAT(CallAdmin({"disk-lost", "n9"}).error().message, HasSubstr("no node named"));

  machines_["n2"]->Pause();
  ASSERT_TRUE(CallAdmin({"disk-lost", "n2"}));
  ASSERT_TRUE(WaitUntil(is_declared));
  machines_["n2"]->Resume();
  ASSERT_TRUE(WaitUntil([&] { return !is_declared(); }));

  KillNode("n2");
  ASSERT_TRUE(CallAdmin({"disk-lost", "n2"}));
  for (const char* host : {"first", "second"}) machines_[host] = &simulation_.AddMachine(host);
  StartNode("first", "n2");
  ASSERT_TRUE(WaitUntilHealthy());
  EXPECT_FALSE(is_declared());
  machines_["first"]->Pause();
  StartNode("second", "n2");
  EXPECT_THAT(WaitForExit("second").error().message, HasSubstr("registered at first:7000"));
}

TEST_F(NodeTest, OnlyTheCurrentDiskOfANameChangesItsAddress) {
  const auto move_disk = [&](const std::string& from, const std::string& to) {
    machines_[to] = &simulation_.AddMachine(to);
    machines_[to]->disk().RestoreSnapshot(machines_[from]->disk().TakeSnapshot());
    StartNode(to, "n2");
  };
  const Json copy_id = GetCopyStatus("n2")["id"];
  // Another shard has had the copy's port at the new address.
  const PortRecord ports{"moved/7000", {{7010, {9}, 7000}}};
  ASSERT_TRUE(simulation_.RunTask(client_, SwapRecord(*etcd_.CreateClient(client_), ports, 0)));
  KillNode("n2");
  move_disk("n2", "moved");
  ASSERT_TRUE(WaitUntilHealthy());
  EXPECT_EQ(GetCopyStatus("n2")["address"], "moved:7012");
  EXPECT_EQ(GetCopyStatus("n2")["id"], copy_id);

  KillNode("moved");
  machines_["moved"]->disk().Wipe();
  StartNode("moved", "n2");
  ASSERT_TRUE(WaitUntil([&] {
    const Json status = GetStatus();
    return status["healthy"] == true && status["shards"][0]["copies"].size() == kCopiesPerShard;
  }));
  machines_["moved"]->Pause();
  move_disk("n2", "outdated");
  EXPECT_THAT(WaitForExit("outdated").error().message, HasSubstr("/data has none"));
}

TEST_F(NodeTest, HandsOverItsPrimaryRoleBeforeItStops) {
  ASSERT_EQ(GetPrimary().node, "n1");
  processes_.at("n1").node.RequestShutdown();
  EXPECT_TRUE(WaitForExit("n1"));
  EXPECT_NE(GetPrimary().node, "n1");
  EXPECT_EQ(CallPrimary({"SET", "key", "value"}), "OK");
}

TEST_F(NodeTest, StopsOnlyAfterItsClientsHaveLeft) {
  const auto reader = ConnectToCopy("n2");
  ASSERT_EQ(CallCopy(*reader, {"READONLY"}), "OK");
  ASSERT_EQ(CallCopy(*reader, {"GET", "1"}), MakeValue(1));
  const auto slow_client = ConnectToCopy("n2");
  slow_client->Send("*2\r\n$4\r\nECHO\r\n$4\r\nla");
  processes_.at("n2").node.RequestShutdown();
  simulation_.RunFor(2s);
  slow_client->Send("te\r\n");
  ReplyParser parser;
  EXPECT_EQ(simulation_.RunTask(client_, ReceiveReply(*slow_client, parser)).value().text(),
            "late");
  for (int index = 0; index < 10; ++index) {
    simulation_.RunFor(300ms);
    ASSERT_THAT(CallCopy(*reader, {"GET", "1"}), HasSubstr("MOVED"));
  }
  EXPECT_THAT(CallPrimary({"CLUSTER", "NODES"}).value(), testing::Not(HasSubstr("n2:")));
  const MonotonicTime idle_time = client_.Now();
  EXPECT_TRUE(WaitForExit("n2"));
  EXPECT_LT(client_.Now() - idle_time, 600ms);

  StartNode("n2");
  ASSERT_TRUE(WaitUntilHealthy());
  EXPECT_THAT(CallPrimary({"CLUSTER", "NODES"}).value(), HasSubstr("n2:"));
}

TEST_F(NodeTest, StopsDespiteAStuckClientAndAnUnreachableEtcd) {
  const auto client = ConnectToCopy("n2");
  ASSERT_EQ(CallCopy(*client, {"MULTI"}), "OK");
  etcd_.SetAvailable(false);
  processes_.at("n2").node.RequestShutdown();
  EXPECT_TRUE(WaitForExit("n2"));
}

TEST_F(NodeTest, ReplicasKeepTheirDiskReserve) {
  constexpr uint64_t kMinFreeBytes = 192 * kKiB;
  SetFreeBytes("n2", 2 * kMiB);
  ASSERT_EQ(AddData(3000), "OK");
  EXPECT_GE(GetFreeBytes("n2"), kMinFreeBytes);
  EXPECT_EQ(GetStatus()["nodes"][1]["disk_full"], true);
  EXPECT_THAT(GetStatus()["shards"][0]["detail"].get<std::string>(),
              HasSubstr("n2: the disk is nearly full"));

  // n3 first gives up the log that it keeps for n2.
  SetFreeBytes("n3", kMiB);
  ASSERT_TRUE(WaitUntil([&] { return GetStatus()["nodes"][2]["lease_bytes"] == 0; }));
  SetFreeBytes("n3", 3 * kMiB);
  EXPECT_THAT(AddData(4000), HasSubstr("nearly full on every available replica"));
  EXPECT_GE(GetFreeBytes("n3"), kMinFreeBytes);
  EXPECT_EQ(CallPrimary({"GETDEL", "added0"}), MakeValue(0));

  SetFreeBytes("n2", kGiB);
  SetFreeBytes("n3", kGiB);
  ASSERT_TRUE(WaitUntil([&] { return AddData(1) == "OK"; }));
  ExpectIntactData();
}

TEST_F(NodeTest, ANodeWithoutCopiesComparesItsDiskWithTheCopiesOfOthers) {
  EXPECT_EQ(GetStatus()["nodes"][3]["disk_low"], false);
  SetFreeBytes("n4", 300 * kKiB);
  EXPECT_TRUE(WaitUntil([&] { return GetStatus()["nodes"][3]["disk_low"] == true; }));
  EXPECT_LE(GetStatus()["nodes"][3]["free_disk_bytes"], 300 * kKiB);
  ASSERT_TRUE(CallAdmin({"add-shard"}));
  ASSERT_TRUE(WaitUntil([&] { return GetStatus()["shards"].size() == 2; }));
  EXPECT_THAT(GetStatus()["shards"][1]["placement"].get<std::vector<std::string>>(),
              testing::UnorderedElementsAre("n1", "n2", "n3"));
}

TEST_F(NodeTest, ANodeThatCannotCreateItsOnlyCopyIsDiskFull) {
  SetFreeBytes("n4", 0);
  ASSERT_TRUE(CallAdmin({"replace-node", "n2", "n4"}));
  simulation_.RunFor(40s);
  EXPECT_EQ(GetStatus()["nodes"][3]["disk_low"], true);
  EXPECT_EQ(GetStatus()["nodes"][3]["disk_full"], true);
  SetFreeBytes("n4", kGiB);
  EXPECT_TRUE(WaitUntil([&] { return GetStatus()["operations"][0]["state"] == "succeeded"; }));
  ExpectIntactData();
}

TEST_F(NodeTest, ADrainNamesTheFullNodeThatCannotCreateItsCopy) {
  SetFreeBytes("n4", 0);
  ASSERT_TRUE(CallAdmin({"drain-node", "n2"}));
  simulation_.RunFor(20s);
  const std::string reason = "shard 0 waits for its copy on n4, whose disk is full";
  EXPECT_THAT(GetStatus()["operations"][0]["detail"].get<std::string>(), HasSubstr(reason));
  EXPECT_THAT(CallAdmin({"operation", "1"}).value(), HasSubstr(reason));
}

TEST_F(NodeTest, AShardAdditionNamesTheFullNodeThatCannotCreateItsCopy) {
  machines_["n4"]->disk().Stall(1s);
  ASSERT_TRUE(CallAdmin({"add-shard"}));
  SetFreeBytes("n4", 0);
  simulation_.RunFor(20s);
  EXPECT_THAT(CallAdmin({"operation", "1"}).value(),
              HasSubstr("shard 1 waits for its copy on n4, whose disk is full"));
}

TEST_F(NodeTest, RebalanceSamplesTheSuccessorOfAPausedPrimary) {
  machines_["n1"]->Pause();
  SpawnedTask<Result<std::string>> call(client_,
                                        CallAdminCommand(client_, {"n4", 7000}, {"rebalance"}, 5s));
  ASSERT_TRUE(simulation_.RunUntil([&] { return call.is_finished(); }, 60s));
  EXPECT_THAT(call.TakeResult().value_or("refused"), HasSubstr("rebalance"));
}

TEST_F(NodeTest, RebalanceNamesAShardThatStaysUnavailable) {
  KillNode("n1");
  KillNode("n2");
  EXPECT_THAT(CallAdmin({"rebalance"}).error().message, HasSubstr("cannot measure shard 0"));
}

TEST_F(NodeTest, AReplacementNamesTheDeadNodeForWhichItWaits) {
  KillNode("n3");
  simulation_.RunFor(5s);
  ASSERT_TRUE(CallAdmin({"replace-node", "n2", "n4"}));
  simulation_.RunFor(20s);
  const std::string reason = "shard 0 waits for its copy on n3, which is down";
  EXPECT_THAT(GetStatus()["operations"][0]["detail"].get<std::string>(), HasSubstr(reason));
  EXPECT_THAT(CallAdmin({"operation", "1"}).value(), HasSubstr(reason));
  StartNode("n3");
  EXPECT_TRUE(WaitUntil([&] { return GetStatus()["operations"][0]["state"] == "succeeded"; }));
}

TEST_F(NodeTest, AShardAdditionNamesTheDeadNodeForWhichItWaits) {
  machines_["n4"]->disk().Stall(1s);
  ASSERT_TRUE(CallAdmin({"add-shard"}));
  simulation_.RunFor(500ms);
  KillNode("n4");
  simulation_.RunFor(10s);
  EXPECT_THAT(CallAdmin({"operation", "1"}, "n1").value(),
              HasSubstr("shard 1 waits for its copy on n4, which is down"));
}

TEST_F(NodeTest, FailoverSelectsAReplicaThatServes) {
  KillNode("n2");
  EXPECT_THAT(CallAdmin({"failover", "0", "n2"}).error().message, HasSubstr("no serving replica"));
  ASSERT_TRUE(CallAdmin({"FAILOVER", "0"}));
  ASSERT_TRUE(WaitUntil([&] { return GetStatus()["operations"][0]["state"] == "succeeded"; }));
  EXPECT_EQ(GetPrimary().node, "n3");
}

TEST_F(NodeTest, ReportsAPausedNodeWhileEtcdIsDown) {
  etcd_.SetAvailable(false);
  machines_["n3"]->Pause();
  const MonotonicTime start_time = client_.Now();
  const Json status = GetStatus();
  EXPECT_LT(client_.Now() - start_time, 1s);
  EXPECT_EQ(status["etcd_reachable"], false);
  EXPECT_EQ(status["healthy"], false);
  EXPECT_EQ(status["nodes"][2]["up"], false);
  EXPECT_EQ(status["shards"][0]["serving"], true);
  EXPECT_EQ(status["shards"][0]["detail"], "n3: the node is down");
  EXPECT_EQ(GetCopyStatus("n1")["key_count"], kKeyCount);
  EXPECT_FALSE(Verify().IsConsistent());
}

TEST_F(NodeTest, RejectsInvalidAdminCommands) {
  KillNode("n3");
  const std::vector<std::pair<std::vector<std::string>, std::string>> cases = {
      {{"unknown"}, "unknown PINKV subcommand"},
      {{"status", "x"}, "wrong number of arguments"},
      {{"migrate", "5-4", "0"}, "invalid slots"},
      {{"migrate", "16384", "0"}, "invalid slots"},
      {{"migrate", std::string(kMiB + 1, '1'), "0"}, "1048576"},
      {{"migrate", "1", "9"}, "there is no shard"},
      {{"operation", "-1"}, "expected a number"},
      {{"replace-node", "n1", "n1"}, "cannot replace itself"},
      {{"replace-node", "n1", "n\r\n"}, R"(no node named "n\r\n")"},
      {{"replace-node", "n1", "n3"}, "node n3 is down"},
      {{"order-digest", "0"}, "does not belong to copy"},
  };
  for (const auto& [arguments, expected] : cases) {
    const auto reply = CallAdmin(arguments);
    ASSERT_FALSE(reply) << expected;
    EXPECT_THAT(reply.error().message, HasSubstr(expected));
  }
  EXPECT_TRUE(GetStatus()["operations"].empty());
}

TEST(ShardVerificationTest, RequiresEqualDigestsAndKeyCountsOfAllCopies) {
  const CopyDigest copy{.key_count = 1, .digest = "a"};
  EXPECT_TRUE((ShardVerification{{}, {copy, copy}}).IsConsistent());
  EXPECT_FALSE((ShardVerification{{}, {copy, {.key_count = 1, .digest = "b"}}}).IsConsistent());
  EXPECT_FALSE((ShardVerification{{}, {copy, {.key_count = 2, .digest = "a"}}}).IsConsistent());
  EXPECT_FALSE((ShardVerification{{}, {{.error = "x"}, {.error = "x"}}}).IsConsistent());
  EXPECT_FALSE(ShardVerification{}.IsConsistent());
}

}  // namespace
}  // namespace pinkv
