#include "runtime/async/state_file.h"

#include <gtest/gtest.h>

#include <set>

#include "runtime/async/combinators.h"
#include "simulation/environment/simulation.h"

namespace pinkv {
namespace {

class StateFileTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(RunTask(machine.disk().CreateDirectories("/data"))); }

  template <typename T>
  T RunTask(Task<T> task) {
    return simulation.RunTask(machine, std::move(task));
  }

  StateFile OpenState(uint32_t version = 1) { return {machine, "/data", "state", version}; }
  std::optional<std::string> ReadState() { return RunTask(OpenState().Read()).value(); }

  // Destroys the StateFile at a random point of a write. Returns whether the write had finished.
  bool InterruptWrite(std::string content) {
    StateFile file = OpenState();
    const SpawnedTask write(machine, file.Write(std::move(content)));
    simulation.RunFor(simulation.random().DrawDuration(0us, 2ms));
    return write.is_finished();
  }

  Simulation simulation{1};
  SimulatedMachine& machine = simulation.AddMachine("a");
};

TEST_F(StateFileTest, MissingFileOrDirectoryReadsAsNullopt) {
  EXPECT_EQ(ReadState(), std::nullopt);
  EXPECT_EQ(RunTask(StateFile(machine, "/missing", "state", 1).Read()).value(), std::nullopt);
}

TEST_F(StateFileTest, ContentOfAnySizeSurvivesPowerLoss) {
  for (const size_t size : {0, 1, 4074, 4075, 100'000}) {
    const std::string content(size, 'x');
    ASSERT_TRUE(RunTask(OpenState().Write(content)));
    machine.LosePower();
    EXPECT_EQ(ReadState(), content);
  }
}

TEST_F(StateFileTest, InterruptedWriteLeavesOldOrNewContent) {
  const std::string new_content(10'000, 'n');
  std::set<std::string> outcomes;
  for (int round = 0; round < 300; ++round) {
    ASSERT_TRUE(RunTask(OpenState().Write("old")));
    const bool is_acknowledged = InterruptWrite(new_content);
    machine.LosePower();
    const std::string content = ReadState().value();
    if (is_acknowledged) ASSERT_EQ(content, new_content);
    outcomes.insert(content);
  }
  EXPECT_EQ(outcomes, (std::set<std::string>{"old", new_content}));
}

TEST_F(StateFileTest, ContentThatWasReadIsDurable) {
  for (int round = 0; round < 300; ++round) {
    InterruptWrite(std::to_string(round));
    const std::optional<std::string> content = ReadState();
    machine.LosePower();
    ASSERT_EQ(ReadState(), content);
  }
}

TEST_F(StateFileTest, OverlappingWritesAreCoalescedInCallOrder) {
  StateFile file = OpenState();
  ASSERT_TRUE(RunTask(RunConcurrently(
      machine, 100, 10, [&](size_t index) { return file.Write(std::to_string(index)); })));
  EXPECT_EQ(ReadState(), "99");
  EXPECT_LE(machine.disk().counters().write_count, 20);
}

TEST_F(StateFileTest, CancelledWriteTakesEffect) {
  StateFile file = OpenState();
  EXPECT_EQ(RunTask(WithTimeout(machine, 50us, file.Write("new"))).error().code,
            ErrorCode::kTimeout);
  simulation.RunFor(1s);
  EXPECT_EQ(ReadState(), "new");
}

TEST_F(StateFileTest, DetectsDamageToEveryByte) {
  ASSERT_TRUE(RunTask(OpenState().Write("content")));
  for (size_t offset = 0; offset < kBlockSize; ++offset) {
    machine.disk().FlipBit("/data/state", offset);
    const auto content = RunTask(OpenState().Read());
    ASSERT_FALSE(content) << offset;
    ASSERT_EQ(content.error().code, ErrorCode::kCorruption);
    machine.disk().FlipBit("/data/state", offset);
  }
}

TEST_F(StateFileTest, RejectsOtherFormatVersion) {
  ASSERT_TRUE(RunTask(OpenState(2).Write("content")));
  EXPECT_EQ(RunTask(OpenState(1).Read()).error().code, ErrorCode::kUnsupportedVersion);
}

TEST_F(StateFileTest, FullDiskKeepsOldContent) {
  ASSERT_TRUE(RunTask(OpenState().Write("old")));
  machine.disk().options().capacity_bytes = kBlockSize;
  EXPECT_EQ(RunTask(OpenState().Write("new")).error().code, ErrorCode::kNoSpace);
  EXPECT_EQ(ReadState(), "old");
  machine.disk().options().capacity_bytes = 2 * kBlockSize;
  EXPECT_TRUE(RunTask(OpenState().Write("new")));
}

}  // namespace
}  // namespace pinkv
