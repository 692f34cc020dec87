// Commands at the limits of the index memory and the client memory.
#include <gmock/gmock.h>

#include "commands/rdb_payload.h"
#include "unit/commands/command_fixture.h"

namespace pinkv {
namespace {

using MemoryLimitTest = CommandTest;
using testing::HasSubstr;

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

TEST_F(MemoryLimitTest, RestoreReservesTheMemoryOfADecompressedString) {
  constexpr uint32_t kReferenceCount = 4000;  // Each expands to 264 bytes.
  std::string compressed = {'\0', 'a'};
  for (uint32_t index = 0; index < kReferenceCount; ++index) compressed += {'\xe0', '\xff', '\0'};
  std::string payload = {'\0', '\xc3'};
  for (const uint32_t size :
       {static_cast<uint32_t>(compressed.size()), 264 * kReferenceCount + 1}) {
    payload += '\x80';
    AppendFixed(payload, std::byteswap(size));
  }
  payload += compressed;
  AppendFixed(payload, uint16_t{9});
  RdbChecksum checksum;
  checksum.process_bytes(payload.data(), payload.size());
  AppendFixed(payload, uint64_t{checksum.checksum()});

  client_memory.set_limit_bytes(kMiB / 2);
  const Result<std::string> refusal = ExecuteAll({{"restore", "a", "0", payload}});
  ASSERT_FALSE(refusal);
  EXPECT_THAT(refusal.error().message, HasSubstr("client memory limit"));
  client_memory.set_limit_bytes(2 * kMiB);
  EXPECT_EQ(ExecuteRequest({"restore", "a", "0", payload}), "+OK");
  EXPECT_EQ(client_memory.used_bytes(), 0);
}

}  // namespace
}  // namespace pinkv
