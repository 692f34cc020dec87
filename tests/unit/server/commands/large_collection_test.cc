// The costs of commands on collections that are large in bytes or in number.
#include <gmock/gmock.h>

#include "unit/server/commands/command_fixture.h"

namespace pinkv {
namespace {

using LargeCollectionTest = CommandTest;

TEST_F(LargeCollectionTest, CopiesAreExemptFromTheMemberLimit) {
  constexpr size_t kMemberCount = 1000;
  AddMembers(ValueType::kSet, "source", 0, kMemberCount);
  const std::string payload = Execute("dump source");
  for (const std::string command : {"copy", "restore", "sunionstore"}) {
    std::vector<Request> requests;
    while (requests.size() < 2 * kMaxTransactionMemberCount / kMemberCount) {
      const std::string key = command + std::to_string(requests.size());
      requests.push_back(command == "copy"      ? Request{command, "source", key}
                         : command == "restore" ? Request{command, key, "0", payload}
                                                : Request{command, key, "source"});
    }
    const Result<std::string> reply = ExecuteAll(requests);
    ASSERT_TRUE(reply) << reply.error().message;
    EXPECT_EQ(Execute(fmt::format("sintercard 2 {}200 source", command)), ":1000");
  }
}

TEST_F(LargeCollectionTest, ScanOfLargeValuesReadsThemAFewTimes) {
  constexpr size_t kFieldCount = 100;
  const std::string value(300 * kKiB, 'v');
  for (size_t index = 0; index < kFieldCount; ++index) {
    ASSERT_EQ(ExecuteRequest({"hset", "hash", std::to_string(index), value}), ":1");
  }
  fixture.TakeCheckpoint();
  fixture.Restart();
  fixture.simulation().RunFor(1min);  // Merges read too.
  const uint64_t initial_bytes = fixture.machine().disk().counters().read_bytes;
  EXPECT_EQ(ExecuteAndFlatten("hkeys hash").size(), kFieldCount);
  EXPECT_LT(fixture.machine().disk().counters().read_bytes - initial_bytes,
            8 * kFieldCount * value.size());
}

}  // namespace
}  // namespace pinkv
