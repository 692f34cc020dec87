// The pinkv executable with real processes.
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "cluster/metadata/json.h"
#include "runtime/uring/uring_runtime.h"
#include "tools/cli/background_process.h"
#include "tools/cli/files.h"
#include "unit/port_block.h"
#include "unit/temporary_directory.h"

namespace pinkv {
namespace {

using testing::HasSubstr;

class LocalClusterTest : public testing::Test {
 protected:
  ~LocalClusterTest() override {
    RunLocal("down");
    if (!HasFailure()) return;
    for (const char* name : {"n1", "n2", "n3", "n4"}) {
      fmt::print("{}.log:\n{}\n", name,
                 ReadTextFile(fmt::format("{}/{}.log", path_, name)).value_or(""));
    }
  }

  // The exit code, and standard output and standard error together.
  static std::pair<int, std::string> RunPinkv(const std::string& arguments) {
    const auto executable = std::filesystem::canonical("/proc/self/exe").replace_filename("pinkv");
    // NOLINTNEXTLINE(bugprone-command-processor): the arguments are the test's own.
    FILE* pipe = popen(fmt::format("'{}' {} 2>&1", executable.string(), arguments).c_str(), "r");
    std::string output;
    for (int byte = 0; (byte = std::fgetc(pipe)) != EOF;) output += static_cast<char>(byte);
    const int status = pclose(pipe);
    return {WIFEXITED(status) ? WEXITSTATUS(status) : -1, output};
  }

  std::pair<int, std::string> RunLocal(const std::string& command, const std::string& flags = "") {
    return RunPinkv(fmt::format("local {} --dir '{}' {}", command, path_, flags));
  }

  std::pair<int, std::string> RunAdmin(const std::string& arguments) {
    return RunPinkv(
        fmt::format("{} --seed 127.0.0.1:{},127.0.0.1:{}", arguments, port_, port_ + 20));
  }

  std::pair<int, std::string> StartCluster() {
    return RunLocal(
        "up",
        fmt::format(
            "--nodes 3 --shards 2 --port {} -- --segment-size 256KiB --memory 128MiB --threads 2",
            port_));
  }

  // Repeats the command only while etcd does not answer, as during a stall of its disk.
  std::pair<int, std::string> RunStatus(const std::string& flags = "") {
    const auto deadline = std::chrono::steady_clock::now() + 30s;
    while (true) {
      auto result = RunAdmin("status " + flags);
      const bool is_etcd_stalled = result.second.contains("etcd is unreachable") ||
                                   result.second.contains(R"("etcd_reachable": false)");
      if (!is_etcd_stalled || std::chrono::steady_clock::now() > deadline) return result;
    }
  }

  Json GetStatus() { return Json::parse(RunStatus("--json").second); }

  std::optional<BackgroundProcess> FindProcess(const std::string& name) {
    return BackgroundProcess::Find(path_ + "/" + name);
  }

  static auto ExitsWith(int code, const std::string& text = "") {
    return testing::Pair(code, HasSubstr(text));
  }

  TemporaryDirectory directory_;
  std::string path_ = directory_.path() + "/a cluster";
  std::unique_ptr<UringRuntime> runtime_ = UringRuntime::Create().value();
  std::unique_ptr<Listener> port_block_ = ReservePortBlock(*runtime_);
  uint16_t port_ = port_block_->port() + 1;
};

TEST_F(LocalClusterTest, ReplacesANodeAndResumesAfterDown) {
  ASSERT_THAT(StartCluster(), ExitsWith(0));
  EXPECT_EQ(GetStatus()["healthy"], true);
  EXPECT_EQ(GetStatus()["shards"][1]["slots"], Json::parse("[[8192, 16383]]"));
  EXPECT_THAT(RunAdmin("replace-node n1 n2"), ExitsWith(1, "add a node"));
  EXPECT_THAT(RunAdmin("failover --shard 1"), ExitsWith(0, "succeeded"));
  ASSERT_THAT(RunLocal("add-node"), testing::Pair(0, "n4\n"));
  EXPECT_THAT(RunAdmin("replace-node n1 n4 --wait"), ExitsWith(0, "succeeded"));

  ASSERT_THAT(RunLocal("down"), ExitsWith(0, "Stopped 5 processes"));
  EXPECT_THAT(RunAdmin("status"), ExitsWith(1, "no seed is available"));
  EXPECT_THAT(RunLocal("up", "--shards 3"), ExitsWith(1, "was created with 2"));
  ASSERT_THAT(RunLocal("up"), ExitsWith(0));
  EXPECT_THAT(RunStatus(), ExitsWith(0, "Cluster healthy: 4 of 4 nodes up"));
  EXPECT_THAT(RunAdmin("verify"), ExitsWith(0, "Verified 2 shards"));
}

TEST_F(LocalClusterTest, RestartsANodeWhoseDirectoryIsGone) {
  ASSERT_THAT(StartCluster(), ExitsWith(0));
  const BackgroundProcess node = FindProcess("n1").value();
  EXPECT_EQ(GetStatus()["nodes"][0]["pid"], node.id());
  node.SendSignal(SIGSTOP);
  EXPECT_EQ(GetStatus()["nodes"][0]["up"], false);
  node.SendSignal(SIGKILL);
  ASSERT_TRUE(node.WaitForExit(1min));
  EXPECT_THAT(RunAdmin("verify"), ExitsWith(1, "n1: not checked"));

  std::filesystem::remove_all(node.data_directory());
  EXPECT_THAT(RunLocal("start-node n9"), ExitsWith(1, "there is no node"));
  ASSERT_THAT(RunLocal("start-node n1"), ExitsWith(0));
  EXPECT_THAT(RunLocal("up"), ExitsWith(0));
}

TEST_F(LocalClusterTest, LocksADataDirectoryUntilSigterm) {
  ASSERT_THAT(StartCluster(), ExitsWith(0));
  const std::string command =
      fmt::format("node --name other --data-dir '{}/n1' --etcd 127.0.0.1:{} --port {} --threads 1",
                  path_, port_ + 1, port_ + 70);
  EXPECT_THAT(RunPinkv(command), ExitsWith(1, "is locked by another pinkv process"));
  const BackgroundProcess node = FindProcess("n1").value();
  node.SendSignal(SIGTERM);
  ASSERT_TRUE(node.WaitForExit(1min));
  EXPECT_THAT(ReadTextFile(path_ + "/n1.log").value(), testing::EndsWith("node n1 stopped\n"));
  EXPECT_THAT(RunPinkv(command), ExitsWith(1, "belongs to node \"n1\""));
}

TEST_F(LocalClusterTest, AFailedStartExplainsAndLeavesNoProcess) {
  {
    const auto listener = runtime_->network().Listen({"127.0.0.1", port_}).value();
    EXPECT_THAT(StartCluster(), ExitsWith(1, std::to_string(port_)));
    EXPECT_TRUE(std::filesystem::is_empty(path_));
  }
  ASSERT_TRUE(WriteTextFile(path_ + "/n2", "not a directory"));
  EXPECT_THAT(StartCluster(), ExitsWith(1, "n2.log ends with"));
  for (const char* name : {"etcd", "n1", "n3"}) EXPECT_FALSE(FindProcess(name)) << name;

  // A stale pid file may name an unrelated process, here this one.
  ASSERT_TRUE(WriteTextFile(path_ + "/n1.pid", std::to_string(getpid())));
  EXPECT_THAT(RunLocal("down"), ExitsWith(0, "Stopped 0 processes"));
}

TEST_F(LocalClusterTest, RejectsInvalidArguments) {
  EXPECT_THAT(RunPinkv(""), ExitsWith(2, "a subcommand is required"));
  EXPECT_THAT(RunPinkv("stauts"), ExitsWith(2, "stauts"));
  EXPECT_THAT(RunPinkv("local up --help"), ExitsWith(0, "--shards"));
  EXPECT_THAT(RunAdmin("migrate --slots 9-1 --to-shard 0"), ExitsWith(2, "invalid slots"));
  EXPECT_THAT(RunAdmin("migrate --slots 1"), ExitsWith(2, "--to-shard is required"));
  EXPECT_THAT(RunAdmin("failover --shard x"), ExitsWith(2, "--shard: expected an integer"));
  const std::string port_flag = fmt::format("--port {} ", port_);
  EXPECT_THAT(RunLocal("up", port_flag + "--nodes 2"),
              ExitsWith(2, "--nodes: expected an integer from 3"));
  EXPECT_THAT(RunLocal("up", port_flag + "-- --memory lots"),
              ExitsWith(2, "--memory: expected a size"));
  EXPECT_THAT(RunLocal("up", port_flag + "-- --unknown"), ExitsWith(2, "--unknown"));
  EXPECT_THAT(RunLocal("up", port_flag + "-- --name x"), ExitsWith(2, "--name is not allowed"));
  EXPECT_THAT(RunLocal("add-node"), ExitsWith(1, "holds no local cluster"));
}

}  // namespace
}  // namespace pinkv
