// Commands at the limits of the index memory and the client memory.
#include <gmock/gmock.h>

#include "server/commands/rdb_payload.h"
#include "unit/server/commands/command_fixture.h"

namespace pinkv {
namespace {

using MemoryLimitTest = CommandTest;
using testing::HasSubstr;

std::string EncodeCompressedPayload(std::string_view compressed, uint32_t string_bytes) {
  std::string payload = {'\0', '\xc3'};
  for (const uint32_t size : {static_cast<uint32_t>(compressed.size()), string_bytes}) {
    payload += '\x80';
    AppendFixed(payload, std::byteswap(size));
  }
  payload += compressed;
  AppendFixed(payload, uint16_t{9});
  AppendFixed(payload, ExtendRdbChecksum(0, payload));
  return payload;
}

TEST_F(MemoryLimitTest, LargeRangeRemovalSucceedsWhileTheIndexMemoryIsExhausted) {
  for (size_t begin = 0; begin < 130'000; begin += 10'000) {
    AddMembers(ValueType::kSortedSet, "board", begin, begin + 10'000);
  }
  fixture.store().SetIndexMemoryExhausted(true);
  const Request removal = ParseRequest("zremrangebyrank board 0 119999");
  const auto execute = [&](std::vector<Request> requests) {
    const Result<std::string> reply = ExecuteAll(std::move(requests));
    return reply ? *reply : reply.error().message;
  };
  EXPECT_THAT(execute({removal, ParseRequest("set other 1")}), HasSubstr("memory limit"));
  fixture.store().SetMemoryBudget(fixture.store().GetIndexMemoryBytes());
  EXPECT_THAT(execute({removal}), HasSubstr("memory limit"));
  fixture.store().SetMemoryBudget(kMiB);
  EXPECT_EQ(execute({removal}), "[:120000]");
  EXPECT_EQ(Execute("zcard board"), ":10000");
}

TEST_F(MemoryLimitTest, ExpiredFieldsAreRemovedWhileTheIndexMemoryIsExhausted) {
  uses_format_level_5 = true;
  for (const size_t field_count : {4, 300}) {
    fixture.store().SetIndexMemoryExhausted(false);
    Execute("del cart");
    AddMembers(ValueType::kHash, "cart", 0, field_count);
    ASSERT_EQ(Execute("hpexpire cart 100 fields 1 m0"), "[:1]");
    ASSERT_EQ(Execute("hexpire cart 100 fields 2 m1 m2"), "[:1 :1]");
    fixture.store().SetIndexMemoryExhausted(true);
    fixture.simulation().RunFor(200ms);
    // In the executor a read of a hash with a due field becomes such a write.
    CheckScript(R"(
      hgetex cart fields 1 m0 => [nil]
      expire cart 100 => :1
      hpersist cart fields 1 m1 => [:1]
      hgetex cart px 0 fields 1 m2 => [2]
    )");
    EXPECT_THAT(Execute("hsetex cart ex 100 fields 1 new 1"), HasSubstr("memory limit"));
  }
}

TEST_F(MemoryLimitTest, RangeRemovalThatFullReplicasCannotStoreLogsNothing) {
  for (size_t begin = 0; begin < 200'000; begin += 10'000) {
    AddMembers(ValueType::kSortedSet, "board", begin, begin + 10'000);
  }
  fixture.store().SetReplicaDiskFull(true);
  fixture.simulation().RunFor(2s);
  const LogAddress initial_end = fixture.store().GetPendingEnd();
  const Result<std::string> refusal = ExecuteAll({ParseRequest("zremrangebyrank board 0 119999")});
  ASSERT_FALSE(refusal);
  EXPECT_THAT(refusal.error().message, HasSubstr("full on every available replica"));
  EXPECT_EQ(fixture.store().GetPendingEnd() - initial_end, 0);
  EXPECT_TRUE(ExecuteAll({ParseRequest("zremrangebyrank board 0 198999")}));
  EXPECT_EQ(Execute("zcard board"), ":1000");
}

TEST_F(MemoryLimitTest, RestoreReservesTheMemoryOfADecompressedString) {
  constexpr uint32_t kReferenceCount = 4000;  // Each expands to 264 bytes.
  std::string compressed = {'\0', 'a'};
  for (uint32_t index = 0; index < kReferenceCount; ++index) compressed += {'\xe0', '\xff', '\0'};
  const std::string payload = EncodeCompressedPayload(compressed, 264 * kReferenceCount + 1);

  client_memory.set_limit_bytes(kMiB / 2);
  const Result<std::string> refusal = ExecuteAll({{"restore", "a", "0", payload}});
  ASSERT_FALSE(refusal);
  EXPECT_THAT(refusal.error().message, HasSubstr("client memory limit"));
  client_memory.set_limit_bytes(2 * kMiB);
  EXPECT_EQ(ExecuteRequest({"restore", "a", "0", payload}), "+OK");
  EXPECT_EQ(client_memory.used_bytes(), 0);
}

TEST_F(MemoryLimitTest, RestoreIsNotRefusedForItsOwnCopiesOfThePayload) {
  std::string compressed;
  // Each run has 32 literal bytes.
  for (size_t index = 0; index < kMiB / 32; ++index) compressed += '\x1f' + std::string(32, 'a');
  const std::string payload = EncodeCompressedPayload(compressed, kMiB);
  client_memory.set_limit_bytes(2 * payload.size());
  MemoryReservation other_buffers(client_memory);
  other_buffers.Resize(2 * payload.size());
  EXPECT_TRUE(ExecuteAll({{"restore", "a", "0", payload}}));
  // The excess is not granted again while another RESTORE uses it.
  other_buffers.Resize(2 * payload.size() + kMiB);
  EXPECT_FALSE(ExecuteAll({{"restore", "b", "0", payload}}));
}

}  // namespace
}  // namespace pinkv
