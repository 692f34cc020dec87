// The costs and the edge cases of evaluation in windows. test_differential.py compares results with
// Valkey.
#include <gmock/gmock.h>

#include <map>

#include "server/commands/member.h"
#include "storage/range/key_encoding.h"
#include "unit/server/commands/command_fixture.h"

namespace pinkv {
namespace {

using SetAlgebraTest = CommandTest;

TEST_F(SetAlgebraTest, UnionLogsEachMemberOnce) {
  AddMembers(ValueType::kSortedSet, "z", 0, 3000);
  const auto count_logged_bytes = [this](std::string_view line) {
    const LogAddress begin = fixture.store().applied().address;
    EXPECT_EQ(Execute(line), ":3000");
    return fixture.store().applied().address - begin;
  };
  const uint64_t copy_bytes = count_logged_bytes("zunionstore a 1 z");
  EXPECT_LT(count_logged_bytes("zunionstore b 8 z z z z z z z z"), copy_bytes / 4 * 5);
  EXPECT_EQ(Execute("zmscore b m1 m2999"), "[8 23992]");
}

TEST_F(SetAlgebraTest, StoreSucceedsWithoutFreeClientMemory) {
  AddMembers(ValueType::kSortedSet, "z", 0, 9000);
  AddMembers(ValueType::kSet, "s", 6000, 12000);
  AddMembers(ValueType::kSet, "inline", 5950, 6050);
  client_memory.set_limit_bytes(64 * kMiB);
  MemoryReservation other_clients(client_memory);
  ASSERT_TRUE(other_clients.TryResize(client_memory.limit_bytes()));
  CheckScript(R"(
    zunionstore result 3 z s inline => :12000
    zmscore result m5949 m5950 m6000 m9000 => [5949 5951 6002 1]
    zdiffstore result 3 z s inline => :5950
    zinterstore result 3 z s z => :3000
    zintercard 2 z s limit 2999 => :2999
  )");
  EXPECT_THAT(Execute("zunion 2 z s"), testing::HasSubstr("client memory limit"));
  EXPECT_EQ(client_memory.used_bytes(), client_memory.limit_bytes());
}

TEST_F(SetAlgebraTest, WindowsShrinkForTheLongestNames) {
  for (size_t index = 0; index < 60; ++index) {
    std::string name = std::to_string(index);
    name.resize(kMaxMemberNameBytes, 'x');
    if (index < 40) ASSERT_EQ(ExecuteRequest({"sadd", "a", name}), ":1");
    if (index >= 25) ASSERT_EQ(ExecuteRequest({"sadd", "b", name}), ":1");
  }
  CheckScript(R"(
    sunionstore result a b => :60
    sdiffstore result a b => :25
    sintercard 2 a b => :15
  )");
  client_memory.set_limit_bytes(0);
  EXPECT_THAT(Execute("sunionstore result a b"), testing::HasSubstr("client memory limit"));
  EXPECT_EQ(Execute("scard result"), ":25");
}

TEST_F(SetAlgebraTest, NamesWithEqualHashesStayDistinct) {
  std::map<uint32_t, size_t> indexes_by_hash;
  size_t second = 1000;
  while (indexes_by_hash.emplace(HashField(fmt::format("m{}", second)), second).second) ++second;
  const size_t first = indexes_by_hash[HashField(fmt::format("m{}", second))];
  for (const size_t shared_count : {20, 1000}) {
    Execute("del first second both");
    for (const char* key : {"first", "second", "both"}) {
      AddMembers(ValueType::kSet, key, 0, shared_count);
    }
    for (const char* key : {"first", "both"}) AddMembers(ValueType::kSet, key, first, first + 1);
    for (const char* key : {"second", "both"}) AddMembers(ValueType::kSet, key, second, second + 1);
    EXPECT_EQ(Execute("sdiff both first"), fmt::format("[m{}]", second));
    EXPECT_EQ(Execute("sdiff both second"), fmt::format("[m{}]", first));
    EXPECT_EQ(Execute("sdiff first both"), "[]");
    EXPECT_EQ(Execute("sintercard 2 first second"), fmt::format(":{}", shared_count));
    EXPECT_EQ(Execute("sunionstore result first second"), fmt::format(":{}", shared_count + 2));
  }
}

}  // namespace
}  // namespace pinkv
