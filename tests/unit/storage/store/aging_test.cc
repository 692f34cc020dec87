// A year in the life of two quiet shards that exchange a slot and fail over every day. Sizes are
// 1/1024 of production, and a day has a few checkpoints instead of 720.
#include <gtest/gtest.h>

#include "unit/storage/store/store_test_support.h"

namespace pinkv {
namespace {

constexpr int kDaysPerQuarter = 91;
constexpr int kCheckpointsPerDay = 4;
constexpr int kWritesPerCheckpoint = 8;
constexpr size_t kKeyCount = 8192;
constexpr size_t kValueBytes = 400;
// A shard has about 35 segments of live data.
constexpr uint64_t kMaxFileCount = 180;
constexpr uint64_t kMaxManifestBytes = 8 * kKiB;

// The maxima of one quarter.
struct Footprint {
  uint64_t file_count = 0;
  uint64_t memory_bytes = 0;
  uint64_t manifest_bytes = 0;
  uint64_t disk_bytes = 0;
  Duration checkpoint_duration = 0s;  // The total.
};

// The parameter is the slot count of both shards together.
class AgingTest : public testing::TestWithParam<uint16_t> {
 protected:
  AgingTest() {
    for (size_t number = 0, found_count = 0; found_count < tags_.size(); ++number) {
      const std::string tag = fmt::format("{{{}}}", number);
      const size_t slot = ComputeSlot(tag).value;
      if (slot >= tags_.size() || !tags_[slot].empty()) continue;
      tags_[slot] = tag;
      ++found_count;
    }
    const SlotSet slots(SlotId{0}, SlotId{static_cast<uint16_t>(GetParam() - 1)});
    const SlotSet first_slots(SlotId{0}, SlotId{static_cast<uint16_t>(GetParam() / 2 - 1)});
    for (SimulatedStore* shard : {&first_, &second_}) {
      shard->RunOrDie(
          shard->store().Initialize(shard == &first_ ? first_slots : slots - first_slots));
      shard->BecomeSolePrimary();
    }
    for (size_t number = 0; number < kKeyCount; ++number) Write(number);
  }

  std::string GetKeyName(size_t number) const {
    return tags_[number % tags_.size()] + std::to_string(number);
  }
  SimulatedStore& FindOwner(SlotId slot) {
    return first_.store().owned_slots().Contains(slot) ? first_ : second_;
  }

  // Replaces a string, and increments its score in the slot's leaderboard.
  void Write(size_t number) {
    const std::string name = GetKeyName(number);
    SimulatedStore& shard = FindOwner(ComputeSlot(name));
    ASSERT_TRUE(simulation_.RunUntil([&] { return !shard.store().IsOverloaded(); }, 60s));
    shard.RunOrDie(SetString(shard.store(), name, GetValue(++write_counts_[number])));
    shard.RunOrDie(IncrementScore(shard.store(), tags_[number % tags_.size()], name));
  }
  static std::string GetValue(int write_count) {
    return fmt::format("{:{}}", write_count, kValueBytes);
  }

  void MigrateSlot(SimulatedStore& source, SimulatedStore& target, ImportId id) {
    const std::vector<SlotId> owned_slots = source.store().owned_slots().ToVector();
    const SlotSet slots(owned_slots[simulation_.random().DrawBelow(owned_slots.size())]);
    source.TakeCheckpoint();
    target.RunOrDie(target.store().AddImport(id, CopyCheckpoint(source, target, slots)));
    target.store().AppendShardChange({.import = id,
                                      .imported_slots = slots,
                                      .owned_slots = target.store().owned_slots() | slots});
    source.store().AppendShardChange(
        {.dropped_slots = slots, .owned_slots = source.store().owned_slots() - slots});
    for (SimulatedStore* shard : {&source, &target}) {
      shard->RunOrDie(shard->WaitUntilApplied(shard->store().GetPendingEnd()));
    }
  }

  void RunDay(int day, Footprint& footprint) {
    for (int checkpoint = 0; checkpoint < kCheckpointsPerDay; ++checkpoint) {
      for (int count = 0; count < kWritesPerCheckpoint; ++count) {
        // Most keys stay cold, so that their files grow old.
        Write(simulation_.random().DrawBelow(kKeyCount / 2));
      }
      const MonotonicTime start_time = first_.machine().Now();
      first_.TakeCheckpoint();
      footprint.checkpoint_duration += first_.machine().Now() - start_time;
      second_.TakeCheckpoint();
    }
    const bool is_outgoing = day % 2 == 0;
    MigrateSlot(is_outgoing ? first_ : second_, is_outgoing ? second_ : first_,
                ImportId{static_cast<uint64_t>(day + 1)});
    first_.store().StopWriting();
    first_.scope().CancelAll();
    first_.BecomeSolePrimary();
    simulation_.RunFor(6s);
    first_.TakeCheckpoint();
    Measure(first_, footprint);
  }

  static void Measure(SimulatedStore& shard, Footprint& footprint) {
    const Checkpoint& checkpoint = shard.store().leases().current_checkpoint();
    const SimulatedDisk& disk = shard.machine().disk();
    const auto raise = [](uint64_t& maximum, uint64_t value) {
      maximum = std::max(maximum, value);
    };
    raise(footprint.file_count, disk.ListFiles().size());
    raise(footprint.memory_bytes, shard.store().GetIndexMemoryBytes());
    raise(footprint.manifest_bytes, Encode(DescribeCheckpoint(checkpoint)).size());
    raise(footprint.disk_bytes, disk.GetUsedBytes());
  }

  void CheckContent() {
    for (SimulatedStore* shard : {&first_, &second_}) {
      shard->LosePower();
      shard->RunOrDie(shard->Open());
      shard->BecomeSolePrimary();
    }
    std::map<std::string, std::map<std::string, double>> leaderboards;
    for (size_t number = 0; number < kKeyCount; ++number) {
      const std::string name = GetKeyName(number);
      ASSERT_EQ(GetString(FindOwner(ComputeSlot(name)), name), GetValue(write_counts_[number]));
      leaderboards[tags_[number % tags_.size()]][name] = write_counts_[number];
    }
    for (const auto& [name, scores] : leaderboards) {
      SimulatedStore& shard = FindOwner(ComputeSlot(name));
      ASSERT_EQ(shard.RunOrDie(ReadKey(shard.store(), name)).value().scores, scores);
    }
  }

  Simulation simulation_{1};
  SimulatedStore first_{simulation_, "first"};
  SimulatedStore second_{simulation_, "second"};
  std::vector<std::string> tags_ = std::vector<std::string>(GetParam());  // By slot.
  std::vector<int> write_counts_ = std::vector<int>(kKeyCount);
};

TEST_P(AgingTest, NothingGrowsInAYear) {
  std::array<Footprint, 4> quarters;
  for (int day = 0; day < std::ssize(quarters) * kDaysPerQuarter; ++day) {
    RunDay(day, quarters[day / kDaysPerQuarter]);
  }
  for (size_t index = 0; index < quarters.size(); ++index) {
    const Footprint& quarter = quarters[index];
    RecordProperty(fmt::format("quarter_{}", index + 1),
                   fmt::format("files={} memory={} manifest={} disk={} checkpoints={}ms",
                               quarter.file_count, quarter.memory_bytes, quarter.manifest_bytes,
                               quarter.disk_bytes, quarter.checkpoint_duration / 1ms));
    EXPECT_LE(quarter.file_count, kMaxFileCount);
    EXPECT_LE(quarter.manifest_bytes, kMaxManifestBytes);
  }
  // In the first quarter, garbage and small files accumulate up to their limits.
  const Footprint& young = quarters[1];
  const Footprint& old = quarters.back();
  EXPECT_LE(old.file_count, young.file_count * 5 / 4);
  EXPECT_LE(old.memory_bytes, young.memory_bytes * 21 / 20);
  EXPECT_LE(old.disk_bytes, young.disk_bytes * 11 / 10);
  EXPECT_LE(old.checkpoint_duration, young.checkpoint_duration * 3 / 2);
  EXPECT_LT(first_.store().log().history().starts.size(), 64U);
  CheckContent();
}

INSTANTIATE_TEST_SUITE_P(SlotCounts, AgingTest, testing::Values(2 * 68, 2 * 2048));

}  // namespace
}  // namespace pinkv
