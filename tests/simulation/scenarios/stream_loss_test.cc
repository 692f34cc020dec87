// No write adds a key to a lost interval, in which a scan could not read it.
#include <gmock/gmock.h>

#include "simulation/scenarios/damage_scenario.h"

namespace pinkv {
namespace {

using testing::HasSubstr;

constexpr int kEntryCount = 600;
constexpr char kLostText[] = "text in a lost entry";

class StreamLossScenario : public Scenario {
 public:
  explicit StreamLossScenario(std::string_view name)
      : Scenario(name, {.node_count = 3, .shard_count = 1}) {}

  // Too many bits differ for a correction.
  void DestroyOnAllCopies(const std::vector<std::string>& texts) {
    RunAdminCommand({"verify", "0"});
    for (SimulatedNode& node : nodes()) node.Crash();
    for (SimulatedNode& node : nodes()) {
      for (const std::string& text : texts) {
        for (const size_t offset : {0, 1, 2}) DamageText(node, ".range", text.substr(offset));
      }
      node.Start();
    }
    RunFor(5s);
    WaitUntilSettled();
    RunAdminCommand({"verify", "0"});
    RunFor(3s);
  }

  void CreateStreamWithLoss(int lost_number) {
    for (int number = 1; number <= kEntryCount; ++number) {
      CallPrimary({"XADD", key, fmt::format("{}-0", number), "field",
                   number == lost_number ? kLostText : std::string(100, 'x')});
    }
    DestroyOnAllCopies({kLostText});
    const std::string lost_id = fmt::format("{}-0", lost_number);
    ASSERT_THAT(CallPrimary({"XRANGE", key, lost_id, lost_id}), HasSubstr("data loss"));
  }

  const std::string key = MakeKey("stream");
};

TEST(StreamLossScenario, EntryInTheLostLastBlockIsRefused) {
  StreamLossScenario scenario("loss in the last block");
  scenario.CreateStreamWithLoss(kEntryCount - 1);
  EXPECT_THAT(scenario.CallPrimary({"XADD", scenario.key, "*", "field", "new"}),
              HasSubstr("data loss"));
  EXPECT_EQ(scenario.CallPrimary({"XLEN", scenario.key}), std::to_string(kEntryCount));
}

TEST(StreamLossScenario, EntryAfterALostMiddleBlockIsReadable) {
  StreamLossScenario scenario("loss in a middle block");
  scenario.CreateStreamWithLoss(kEntryCount / 2);
  EXPECT_THAT(scenario.CallPrimary({"XADD", scenario.key, "9000-0", "field", "new"}),
              HasSubstr("9000-0"));
  EXPECT_THAT(scenario.CallPrimary({"XRANGE", scenario.key, "9000-0", "+"}), HasSubstr("new"));
}

TEST(StreamLossScenario, DeliveryInTheLostLastBlockIsRefused) {
  constexpr uint64_t kLostDeliveryCount = 0x1234'5678'9abc'def0;
  StreamLossScenario scenario("loss of a pending entry");
  const std::string& key = scenario.key;
  for (const char* id : {"1-0", "2-0", "3-0"})
    scenario.CallPrimary({"XADD", key, id, "field", "1"});
  scenario.CallPrimary({"XGROUP", "CREATE", key, "group", "0"});
  const std::vector<std::string> read{"XREADGROUP", "GROUP",   "group", "worker", "COUNT",
                                      "2",          "STREAMS", key,     ">"};
  const auto read_entries = [&] {
    return scenario.CallCopy(scenario.GetPrimaryNode(scenario.GetOwner()), scenario.GetOwner(),
                             read);
  };
  ASSERT_THAT(read_entries(), HasSubstr("2-0"));
  scenario.CallPrimary({"XCLAIM", key, "group", "worker", "0", "1-0", "RETRYCOUNT",
                        std::to_string(kLostDeliveryCount)});
  scenario.DestroyOnAllCopies({Encode(kLostDeliveryCount)});
  ASSERT_THAT(scenario.CallPrimary({"XRANGE", key, "-", "+"}), HasSubstr("3-0"));
  EXPECT_THAT(read_entries(), HasSubstr("data loss"));
}

TEST(StreamLossScenario, FieldDeadlineInTheLostLastBlockIsRefused) {
  constexpr UnixMillis kLostDeadline = 0x1234'5678'9abc;
  StreamLossScenario scenario("loss of a field deadline");
  const std::string& key = scenario.key;
  constexpr int kFieldCount = 1000;
  for (int index = 0; index < kFieldCount; ++index) {
    scenario.CallPrimary({"HSETEX", key, "EX", "86400", "FIELDS", "1", std::to_string(index), "1"});
  }
  scenario.CallPrimary({"HPEXPIREAT", key, std::to_string(kLostDeadline), "FIELDS", "1", "0"});
  // The index by deadline could be derived from the deadlines by field.
  std::string by_field;
  AppendFixed(by_field, kLostDeadline);
  scenario.DestroyOnAllCopies(
      {by_field.substr(0, 6), std::string(by_field.rbegin() + 3, by_field.rend())});
  int readable_count = 0;
  for (int index = 1; index <= 20; ++index) {
    const std::string field = std::to_string(index);
    if (scenario.CallPrimary({"HGET", key, field}) == R"("1")") ++readable_count;
    EXPECT_THAT(scenario.CallPrimary(
                    {"HPEXPIREAT", key, std::to_string(kLostDeadline + 1), "FIELDS", "1", field}),
                HasSubstr("data loss"));
  }
  EXPECT_GT(readable_count, 0);
}

}  // namespace
}  // namespace pinkv
