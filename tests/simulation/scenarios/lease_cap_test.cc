// The lease cap from outside: the disk of a sync's source against that of a copy without leases.
#include <gtest/gtest.h>

#include "simulation/scenarios/scenario.h"
#include "unit/storage/retention/test_copy.h"

namespace pinkv {
namespace {

using Command = std::vector<std::string>;

constexpr uint64_t kElementBytes = 4 * kKiB;
constexpr uint64_t kElementCount = 3072;
constexpr uint64_t kDataBytes = kElementCount * kElementBytes;
constexpr uint64_t kCapBytes = kDataBytes / 8;

std::string FormatIndex(uint64_t index) { return fmt::format("{:06}", index); }
std::string MakeElement(uint64_t index) { return MakeRandomBytes(index + 1, kElementBytes); }

// One shard, and a sync that takes minutes.
class SlowSync : public Scenario {
 public:
  SlowSync(std::string_view name, uint64_t cap_bytes) : Scenario(name, MakeOptions(cap_bytes)) {}

  void Execute(const Command& command) {
    const std::string reply = CallPrimary(command);
    PINKV_CHECK(!reply.contains("ERR"), "{} replied {}", command[0], reply);
  }

  void StartSync() {
    RunFor(15s);
    SubmitAdminCommand({"replace-node", FindReplicaNode().name(), FindSpareNode().name()});
    RunFor(2s);
    for (const auto& [id, operation] : GetView().operations) {
      if (operation.record.type == OperationType::kSync)
        source_ = &GetNode(operation.record.source_node);
    }
    PINKV_CHECK(source_ != nullptr && source_ != &primary());
  }

  SimulatedNode& source() { return *source_; }
  SimulatedNode& primary() { return GetPrimaryNode(ShardId{0}); }

  // The files of the index, without the log. Those of a lease are among them.
  static uint64_t MeasureFiles(SimulatedNode& node) {
    const FileRegistry& files = node.FindCopy(ShardId{0})->store.context().files;
    uint64_t byte_count = 0;
    for (const FileKind kind : {FileKind::kValueSegment, FileKind::kRangeRun}) {
      for (const FileRef& file : files.List(kind)) byte_count += file->file().size();
    }
    return byte_count;
  }

  uint64_t GetMaxPinnedBytes() {
    uint64_t byte_count = 0;
    for (const LeaseStatus& lease : source_->FindCopy(ShardId{0})->store.leases().GetStatus()) {
      byte_count = std::max(byte_count, lease.pinned_bytes);
    }
    return byte_count;
  }

 private:
  static ClusterOptions MakeOptions(uint64_t cap_bytes) {
    ClusterOptions options{.shard_count = 1};
    options.node.lease_cap_bytes = cap_bytes;
    options.node.min_transfer_bytes_per_second = 64 * kKiB;
    options.node.max_transfer_bytes_per_second = 64 * kKiB;
    return options;
  }

  SimulatedNode* source_ = nullptr;
};

struct Removal {
  std::string name;
  // Both get the key and the index of an element. An empty command is skipped.
  std::function<Command(std::string, uint64_t)> make_write;
  std::function<Command(std::string, uint64_t)> make_removal;
};

void PrintTo(const Removal& removal, std::ostream* output) { *output << removal.name; }

std::vector<Removal> ListRemovals() {
  const auto set = [](const std::string& key, uint64_t index) {
    return Command{"SET", key + FormatIndex(index), MakeElement(index)};
  };
  const auto hset = [](const std::string& key, uint64_t index) {
    return Command{"HSET", key, FormatIndex(index), MakeElement(index)};
  };
  const auto zadd = [](const std::string& key, uint64_t index) {
    return Command{"ZADD", key, std::to_string(index),
                   MakeElement(index).substr(kElementBytes / 2)};
  };
  const auto rpush = [](const std::string& key, uint64_t index) {
    return Command{"RPUSH", key, MakeElement(index)};
  };
  const auto xadd = [](const std::string& key, uint64_t index) {
    return Command{"XADD", key, "*", "field", MakeElement(index)};
  };
  // The key is the second argument.
  const auto once = [](Command command) {
    return [command = std::move(command)](const std::string& key, uint64_t index) {
      Command result = command;
      result.insert(result.begin() + 1, key);
      return index == 0 ? result : Command{};
    };
  };
  const auto for_most = [](const std::function<Command(std::string, std::string)>& make_command) {
    return [=](const std::string& key, uint64_t index) {
      return index % 20 < 9 ? make_command(key, FormatIndex(index)) : Command{};
    };
  };
  using Text = const std::string&;
  return {
      {"DeletedStrings", set,
       for_most([](Text key, Text suffix) { return Command{"DEL", key + suffix}; })},
      {"ExpiredStrings", set,
       for_most([](Text key, Text suffix) { return Command{"EXPIRE", key + suffix, "5"}; })},
      {"DeletedHash", hset, once({"DEL"})},
      {"ExpiredHash", hset, once({"EXPIRE", "2"})},
      {"OverwrittenHash", hset, once({"SET", "value"})},
      {"DeletedFields", hset,
       for_most([](Text key, Text field) { return Command{"HDEL", key, field}; })},
      {"ExpiredFields", hset, for_most([](Text key, Text field) {
         return Command{"HEXPIRE", key, "5", "FIELDS", "1", field};
       })},
      {"TrimmedSortedSet", zadd, once({"ZREMRANGEBYRANK", "0", "-1000"})},
      {"TrimmedList", rpush, once({"LTRIM", "-1000", "-1"})},
      {"TrimmedStream", xadd, once({"XTRIM", "MAXLEN", "1000"})},
  };
}

class LeaseCapScenario : public testing::TestWithParam<Removal> {};

TEST_P(LeaseCapScenario, SourceKeepsAtMostTheCap) {
  const Removal& removal = GetParam();
  SlowSync scenario(removal.name, kCapBytes);
  const std::string key = scenario.MakeKey("key");
  for (uint64_t index = 0; index < kElementCount; ++index) {
    scenario.Execute(removal.make_write(key, index));
  }
  scenario.StartSync();
  const uint64_t initial_bytes = SlowSync::MeasureFiles(scenario.primary());
  for (uint64_t index = 0; index < kElementCount; ++index) {
    const Command command = removal.make_removal(key, index);
    if (!command.empty()) scenario.Execute(command);
  }
  uint64_t max_pinned_bytes = 0;
  for (int step = 0; step < 3000; ++step) {
    scenario.RunFor(10ms);
    max_pinned_bytes = std::max(max_pinned_bytes, scenario.GetMaxPinnedBytes());
  }
  const uint64_t final_bytes = SlowSync::MeasureFiles(scenario.primary());
  const uint64_t final_source_bytes = SlowSync::MeasureFiles(scenario.source());
  ASSERT_LT(final_bytes + kCapBytes, initial_bytes);
  EXPECT_LE(final_source_bytes, final_bytes + kCapBytes);
  EXPECT_LE(max_pinned_bytes, kCapBytes);
}

INSTANTIATE_TEST_SUITE_P(Removals, LeaseCapScenario, testing::ValuesIn(ListRemovals()),
                         [](const auto& info) { return info.param.name; });

TEST(LeasedGarbageScenario, NearlyFullSourceFreesDeletedValuesForNewOnes) {
  SlowSync scenario("garbage on a nearly full source", kGiB);
  const auto make_key = [&](uint64_t index) { return scenario.MakeKey(FormatIndex(index)); };
  for (uint64_t index = 0; index < kElementCount; ++index) {
    scenario.Execute({"SET", make_key(index), MakeElement(index)});
  }
  scenario.StartSync();
  SimulatedNode& source = scenario.source();
  Store& store = source.FindCopy({0})->store;
  const uint64_t reserve_bytes = store.ComputeDiskReserve();
  source.disk().options().capacity_bytes = source.disk().GetUsedBytes() + 2 * reserve_bytes;
  // It omits the outputs of a running compaction, which may use the reserve without leases too.
  const auto measure_checkpoint = [&] {
    uint64_t byte_count = 0;
    for (const FileSetEntry& entry : store.leases().current_checkpoint().files) {
      byte_count += entry.file->data_file()->file().size();
    }
    return byte_count;
  };
  // Garbage is removed from half of the reserve on, and writes are refused at all of it.
  const uint64_t max_bytes = measure_checkpoint() + reserve_bytes * 3 / 4;
  // Compaction tolerates this garbage of 39% while space is ample.
  const auto is_deleted = [](uint64_t index) { return index % 25 < 7; };
  for (uint64_t index = 0; index < kElementCount; ++index) {
    if (is_deleted(index)) scenario.Execute({"DEL", make_key(index)});
  }
  for (uint64_t index = 0; index < kElementCount; ++index) {
    if (!is_deleted(index)) continue;
    scenario.Execute({"SET", make_key(kElementCount + index), MakeElement(index)});
    scenario.RunFor(30ms);
    ASSERT_LE(measure_checkpoint(), max_bytes) << "at key " << index;
  }
}

}  // namespace
}  // namespace pinkv
