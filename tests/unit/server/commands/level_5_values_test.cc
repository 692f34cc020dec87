// Values of format level 5, which the store can hold but no command creates.
#include <algorithm>
#include <map>
#include <tuple>

#include "server/commands/inline_collection.h"
#include "simulation/environment/seeded_random.h"
#include "unit/server/commands/command_fixture.h"

namespace pinkv {
namespace {

using namespace std::string_view_literals;

TEST(InlineFieldExpiryTest, FirstExpiryChangesTheVersion) {
  InlineCollection hash(ValueType::kHash);
  ASSERT_TRUE(hash.Write({.name = "x", .value = "1"}, /*exists=*/false));
  ASSERT_TRUE(hash.Write({.name = "y", .value = "2"}, /*exists=*/false));
  EXPECT_EQ(hash.encoded(), "\x01\x02\x01x\x01\x31\x01y\x01\x32"sv);
  EXPECT_TRUE(hash.ComputeDeadlineBounds().empty());

  ASSERT_TRUE(hash.Write({.name = "x", .value = "1", .expiry = 300}, /*exists=*/true));
  EXPECT_EQ(hash.encoded(), "\x02\x02\x01x\x03\xac\x02\x31\x01y\x02\x00\x32"sv);
  EXPECT_EQ(hash.ComputeDeadlineBounds(), (DeadlineBounds{300, kNoExpiry}));
  ASSERT_TRUE(hash.Write({.name = "y", .expiry = TagDeadline(500, 3)}, /*exists=*/true));
  EXPECT_EQ(hash.ComputeDeadlineBounds(), (DeadlineBounds{300, 500}));
}

TEST(InlineFieldExpiryTest, MatchesAListUpToTheSizeLimit) {
  using Field = std::tuple<std::string, std::string, UnixMillis>;
  int refusal_count = 0;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    SeededRandom random(seed);
    InlineCollection hash(ValueType::kHash);
    std::vector<Field> expected;
    for (int step = 0; step < 300; ++step) {
      const std::string name = std::to_string(random.DrawBelow(60));
      const std::string value(random.DrawBelow(200), 'v');
      const auto expiry = static_cast<UnixMillis>(random.DrawBool(0.02) ? random.DrawBits() : 0);
      auto field = std::ranges::find(expected, name, [](const Field& f) { return get<0>(f); });
      const bool exists = field != expected.end();
      if (exists) field = expected.erase(field);
      if (hash.Write({.name = name, .value = value, .expiry = expiry}, exists)) {
        expected.insert(field, {name, value, expiry});
        ASSERT_EQ(hash.Find(name)->expiry, expiry);
      } else {
        ++refusal_count;
      }
      InlineCollection loaded(ValueType::kHash);
      ASSERT_TRUE(loaded.Load(hash.encoded()));
      std::vector<Field> fields;
      loaded.Scan([&](const CollectionMember& member) {
        fields.emplace_back(member.name, member.value, member.expiry);
        return true;
      });
      ASSERT_EQ(fields, expected) << "seed " << seed << ", step " << step;
      ASSERT_EQ(loaded.member_count(), expected.size());
    }
  }
  EXPECT_GT(refusal_count, 0);
}

class Level5ValueTest : public CommandTest {
 protected:
  void PutKey(std::string_view name, const KeyInfo& info, std::string_view value) {
    constexpr SlotId kSlot{7};
    fixture.store().context().is_format_level_5_enabled = true;
    const Key key = PrepareKey(fixture.store(), kSlot, name);
    Transaction transaction(fixture.store(), kSlot, {&key, 1});
    ASSERT_TRUE(transaction.TryBegin());
    transaction.Put(key, info, value);
    ASSERT_TRUE(transaction.Commit());
  }
};

TEST_F(Level5ValueTest, KeyOfAHashHasTheExactBoundsOfItsFieldDeadlines) {
  uses_format_level_5 = true;
  SeededRandom random(1);
  std::map<std::string, UnixMillis> fields;
  UnixMillis key_deadline = kNoExpiry;
  const Key key = PrepareKey(fixture.store(), SlotId{7}, "h");
  // A single command without a time trait would have to start again, which the fixture cannot do.
  const auto execute = [&](Request request) {
    ASSERT_TRUE(ExecuteAll({std::move(request), {"exists", "h"}}));
  };
  for (int step = 0; step < 3000; ++step) {
    const std::string first = std::to_string(random.DrawBelow(4));
    const std::string second = std::to_string(random.DrawBelow(4));
    const auto deadline = static_cast<UnixMillis>(3'000'000'000'000 + random.DrawBelow(6));
    // A long value moves the hash to the range index.
    const std::string value(random.DrawBool(0.1) ? kMaxInlineBytes : 1, 'v');
    const std::string time = std::to_string(deadline);
    if (random.DrawBool(0.55)) {
      execute({"hsetex", "h", "pxat", time, "fields", "2", first, "v", second, value});
      fields[first] = fields[second] = deadline;
    } else if (random.DrawBool(0.2)) {
      execute({"hset", "h", first, value});
      fields[first] = kNoExpiry;
    } else if (random.DrawBool(0.1)) {
      execute({"pexpireat", "h", time});
      key_deadline = deadline;
    } else {
      execute({"hdel", "h", first, second});
      fields.erase(first);
      fields.erase(second);
    }
    if (fields.empty()) key_deadline = kNoExpiry;
    DeadlineBounds bounds;
    bool has_persistent_field = false;
    for (const auto& [name, expiry] : fields) {
      bounds = {FindEarlier(bounds.earliest, expiry), std::max(bounds.latest, expiry)};
      has_persistent_field |= expiry == kNoExpiry;
    }
    Transaction transaction(fixture.store(), SlotId{7}, {&key, 1}, TransactionMode::kReadOnly);
    ASSERT_TRUE(transaction.TryBegin());
    const KeyInfo info = transaction.Find(key).value_or(KeyInfo{});
    ASSERT_EQ(info.field_deadlines.earliest, bounds.earliest) << "step " << step;
    ASSERT_EQ(info.expiry, FindEarlier(key_deadline, has_persistent_field ? 0 : bounds.latest))
        << "step " << step;
  }
}

TEST_F(Level5ValueTest, CommandsRefuseWhatTheyCannotInterpret) {
  PutKey("list", {.type = ValueType::kList}, "\x01\x01\x01x");
  PutKey("unknown", {.type = ValueType{200}}, "\x01\x01\x01x");
  CheckScript(R"(
    type list => +list
    type unknown => +unknown
    get list => -WRONGTYPE Operation against a key holding the wrong kind of value
    lrange list 0 -1 => [x]
    del list unknown => :2
  )");
}

}  // namespace
}  // namespace pinkv
