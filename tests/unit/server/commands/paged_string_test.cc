#include "storage/store/paged_string.h"

#include <random>

#include "unit/server/commands/command_fixture.h"

namespace pinkv {
namespace {

class PagedStringTest : public CommandTest {
 protected:
  static constexpr uint64_t kMaxUnpagedBytes = 16 * kKiB;

  PagedStringTest() {
    fixture.options().max_unpaged_string_bytes = kMaxUnpagedBytes;
    fixture.Restart();
  }

  void RestartFromCheckpoint() {
    fixture.TakeCheckpoint();
    fixture.Restart();
  }

  std::string DrawText(size_t size) {
    std::string text(size, '\0');
    for (char& character : text) character = static_cast<char>('a' + random() % 26);
    return text;
  }

  // Applies the edit to "key" and to `expected`.
  void SetRange(size_t offset, const std::string& patch) {
    const Request request = offset == expected.size()
                                ? Request{"append", "key", patch}
                                : Request{"setrange", "key", std::to_string(offset), patch};
    expected.resize(std::max(expected.size(), offset + patch.size()));
    expected.replace(offset, patch.size(), patch);
    EXPECT_EQ(ExecuteRequest(request), fmt::format(":{}", expected.size()));
  }

  void CreatePagedString(size_t size) {
    SetRange(0, DrawText(size - 1));
    SetRange(size - 1, "x");
  }

  uint64_t CountLoggedBytes(size_t offset, const std::string& patch) {
    const LogAddress start = fixture.store().applied().address;
    SetRange(offset, patch);
    return fixture.store().applied().address - start;
  }

  std::seed_seq seed{1};
  std::mt19937 random{seed};
  std::string expected;
};

TEST_F(PagedStringTest, EditLogsOnePage) {
  CreatePagedString(2 * kMiB);
  EXPECT_LT(CountLoggedBytes(5000, "patch"), 2 * PagedString::kPageBytes);
  EXPECT_LT(CountLoggedBytes(expected.size(), "patch"), 2 * PagedString::kPageBytes);
  RestartFromCheckpoint();
  EXPECT_TRUE(Execute("get key") == expected);
}

TEST_F(PagedStringTest, ReadsStringWhoseFieldsFillWholeScanSteps) {
  CreatePagedString(255 * PagedString::kPageBytes);
  EXPECT_TRUE(Execute("get key") == expected);
}

TEST_F(PagedStringTest, RandomEditsMatchModel) {
  for (int step = 0; step < 400; ++step) {
    if (step % 100 == 99) {
      EXPECT_TRUE(Execute("getdel key") == std::exchange(expected, ""));
    }
    const size_t offset = random() % 3 == 0 ? expected.size() : random() % (expected.size() + 9000);
    SetRange(offset, DrawText(1 + random() % (size_t{2} << random() % 16)));
    if (random() % 20 == 0) RestartFromCheckpoint();
    const size_t first = random() % expected.size();
    const size_t length = 1 + random() % (size_t{2} << random() % 18);
    ASSERT_TRUE(Execute(fmt::format("getrange key {} {}", first, first + length - 1)) ==
                expected.substr(first, length))
        << "step=" << step;
    ASSERT_TRUE(Execute("get key") == expected) << "step=" << step;
  }
}

TEST_F(PagedStringTest, KeyCommandsTreatItAsString) {
  CreatePagedString(50'000);
  CheckScript(R"(
    expire key 1000 => :1
    append key "" => :50000
    type key => +string
    object encoding key => raw
    getrange key 5 2 => ""
    incr key => -ERR value is not an integer or out of range
    hlen key => -WRONGTYPE Operation against a key holding the wrong kind of value
    setrange key 67108864 x => -ERR string exceeds maximum allowed size (proto-max-bulk-len)
    copy key copy => :1
    rename key renamed => +OK
    append copy y => :50001
    strlen renamed => :50000
    ttl copy => :1000
    ttl renamed => :1000
  )");
  EXPECT_EQ(fixture.store().GetStatistics().key_count, 2);
  EXPECT_EQ(ExecuteRequest({"restore", "restored", "0", Execute("dump renamed")}), "+OK");
  RestartFromCheckpoint();
  EXPECT_TRUE(Execute("mget renamed restored copy") == fmt::format("[{0} {0} {0}y]", expected));
}

TEST_F(PagedStringTest, TransactionReadsItsOwnEdits) {
  const std::string value = DrawText(100 * kKiB);
  const auto replies = ExecuteAll({{"set", "key", "a" + value},
                                   {"append", "key", "b"},
                                   {"setrange", "key", "0", "c"},
                                   {"get", "key"}});
  EXPECT_TRUE(replies.value() == fmt::format("[+OK :{0} :{0} c{1}b]", value.size() + 2, value));
  EXPECT_TRUE(Execute("get key") == "c" + value + "b");
}

}  // namespace
}  // namespace pinkv
