#include "tools/import/snapshot_reader.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/tools/import/sample_snapshots.h"
#include "unit/tools/import/snapshot_support.h"

namespace pinkv {
namespace {

using namespace std::string_literals;
using testing::AllOf;
using testing::Contains;
using testing::HasSubstr;
using testing::IsSupersetOf;
using testing::Not;
using testing::StartsWith;

const SourceScope kWholeSource(SlotSet::All(), std::nullopt);

SnapshotContent ReadSnapshot(std::string_view file, const SourceScope& scope = kWholeSource) {
  return ReadSnapshotInPieces(file, file.size() + 1, scope);
}

// Without a checksum.
std::string MakeSnapshot(const std::string& items) {
  return "REDIS0011" + items + "\xff" + std::string(8, '\0');
}

TEST(SnapshotReaderTest, EveryEncodingBecomesCommands) {
  for (const std::string& file : {kRedis6Snapshot, kRedis8Snapshot, kValkey9Snapshot}) {
    const std::vector<std::string> expected = {
        "SET s abababababababababababababababababababab PXAT 4102444800000",
        "SET 7 -300",
        "HSET h a 1",
        "RPUSH l x 5",
        "SADD i 1 2",
        "SADD m x",
        "ZADD z 0.5 a",
        "ZADD Z 2 b -inf a",
        "XADD x 2-1 g w"};
    std::vector<std::string> commands = ReadSnapshot(file).commands;
    std::ranges::replace(commands, "ZADD Z -inf a 2 b"s, "ZADD Z 2 b -inf a"s);
    EXPECT_THAT(commands, AllOf(IsSupersetOf(expected), Contains(StartsWith("RESTORE x 0 ")),
                                Contains(StartsWith("XSETID x 2-1 ")),
                                Not(Contains(StartsWith("XADD x 1-1")))));
    if (file == kRedis6Snapshot) continue;
    EXPECT_THAT(commands, IsSupersetOf({"HPEXPIREAT h 4102444800000 FIELDS 1 a",
                                        "HPEXPIREAT H 4102444800000 FIELDS 1 b",
                                        "XSETID x 2-1 ENTRIESADDED 2 MAXDELETEDID 1-1"}));
  }
  EXPECT_EQ(ReadSnapshot(kRedis6Snapshot).error, "");
  EXPECT_EQ(ReadSnapshot(kValkey9Snapshot).error, "");
  EXPECT_THAT(
      ReadSnapshot(kRedis8Snapshot).error,
      AllOf(HasSubstr("cannot hold 1 of"), HasSubstr("\"v\": it has the module type vectorset")));
}

TEST(SnapshotReaderTest, ResultDoesNotDependOnHowTheFileArrives) {
  for (const std::string& file : {kRedis6Snapshot, kRedis8Snapshot, kValkey9Snapshot}) {
    const SnapshotContent expected = ReadSnapshot(file);
    for (size_t piece_size = 1; piece_size <= file.size(); ++piece_size) {
      ASSERT_EQ(ReadSnapshotInPieces(file, piece_size, kWholeSource), expected) << piece_size;
    }
  }
}

TEST(SnapshotReaderTest, EveryTruncationAndEveryChangedByteIsAnError) {
  const std::string& file = kValkey9Snapshot;
  for (size_t offset = 0; offset < file.size(); ++offset) {
    ASSERT_NE(ReadSnapshot(file.substr(0, offset)).error, "") << offset;
    std::string changed = file;
    changed[offset] ^= 1;
    ASSERT_NE(ReadSnapshot(changed).error, "") << offset;
  }
  EXPECT_NE(ReadSnapshot(file + "x").error, "");
}

TEST(SnapshotReaderTest, LargeCollectionIsSplitAndGetsItsDeadlineOnce) {
  std::string items = "\xfc\x07\0\0\0\0\0\0\0\x01\x01l\x49\xc4"s;  // 2,500 elements.
  for (int index = 0; index < 2500; ++index) items += "\x01x";
  const SnapshotContent content = ReadSnapshotInPieces(MakeSnapshot(items), 100, kWholeSource);
  ASSERT_EQ(content.commands.size(), 4) << content.error;
  EXPECT_EQ(std::ranges::count(content.commands[2], 'x'), 500);
  EXPECT_EQ(content.commands[3], "PEXPIREAT l 7");
}

TEST(SnapshotReaderTest, OtherDatabasesAreAnErrorUnlessOneIsSelected) {
  const std::string file = MakeSnapshot(
      "\0\1a\1"
      "1\xfe\3\0\1b\1"
      "2"s);
  EXPECT_THAT(ReadSnapshot(file).error, HasSubstr("\"b\": it is in database 3"));
  EXPECT_EQ(ReadSnapshot(file, {SlotSet::All(), 0}), (SnapshotContent{{"SET a 1"}, ""}));
  EXPECT_EQ(ReadSnapshot(file, {SlotSet::All(), 3}), (SnapshotContent{{"SET b 2"}, ""}));
}

TEST(SnapshotReaderTest, UnknownContentIsNeverSkipped) {
  EXPECT_THAT(ReadSnapshot(MakeSnapshot("\x63\1k\1v")).error,
              HasSubstr("\"k\": it has the unsupported RDB type 99"));
  EXPECT_THAT(ReadSnapshot(MakeSnapshot("\xf5\1f")).error, HasSubstr("function libraries"));
  EXPECT_THAT(ReadSnapshot(MakeSnapshot("\xf3")).error, HasSubstr("metadata"));
  EXPECT_THAT(ReadSnapshot("REDIS0008\xff"s + std::string(8, '\0')).error, HasSubstr("version 9"));
  EXPECT_THAT(ReadSnapshot(kValkey9Snapshot, {SlotSet(ComputeSlot("s")), 0}).error,
              HasSubstr("being resharded"));
}

}  // namespace
}  // namespace pinkv
