#include "tools/import/command_translator.h"

#include <absl/strings/str_split.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace pinkv {
namespace {

using testing::HasSubstr;

class CommandTranslatorTest : public testing::Test {
 protected:
  // Returns the commands, separated by "; ", or the error. The time is 5000.
  std::string TranslateText(const std::string& text) { return TranslateText(translator_, text); }
  static std::string TranslateText(CommandTranslator& translator, const std::string& text) {
    const std::vector<std::string> words = absl::StrSplit(text, ' ');
    const std::vector<std::string_view> arguments(words.begin(), words.end());
    std::vector<std::string> commands;
    const auto effect = translator.TranslateCommand(
        arguments, [] { return 5000; },
        [&](SlotId slot, Arguments part) {
          EXPECT_EQ(slot, ComputeSlot(part[1]));
          commands.push_back(fmt::to_string(fmt::join(part, " ")));
        });
    return effect ? fmt::to_string(fmt::join(commands, "; ")) : effect.error().message;
  }

  const SourceScope scope_{~SlotSet(ComputeSlot("foreign")), std::nullopt};
  CommandTranslator translator_{scope_, 0};
};

TEST_F(CommandTranslatorTest, RelativeTtlsCountFromTheTimeOfTheWrite) {
  EXPECT_EQ(TranslateText("SETEX k 2 v"), "SET k v PXAT 7000");
  EXPECT_EQ(TranslateText("psetex k 2 v"), "SET k v PXAT 5002");
  EXPECT_EQ(TranslateText("SET k v NX EX 2"), "SET k v PXAT 7000");
  EXPECT_EQ(TranslateText("expire k 2"), "PEXPIREAT k 7000");
  EXPECT_EQ(TranslateText("restore k 2 payload"), "RESTORE k 5002 payload REPLACE ABSTTL");
  EXPECT_EQ(TranslateText("restore k 2 payload ABSTTL"), "restore k 2 payload ABSTTL");
  EXPECT_THAT(TranslateText("expire k 9223372036854775807"), HasSubstr("is invalid"));
}

TEST_F(CommandTranslatorTest, OptionsThatOnlyThePrimaryEvaluatesAreRemoved) {
  EXPECT_EQ(TranslateText("SET k v IFDEQ px GET KEEPTTL"), "SET k v KEEPTTL");
  EXPECT_EQ(TranslateText("SET k v XX PXAT 9"), "SET k v PXAT 9");
  EXPECT_EQ(TranslateText("XADD k NOMKSTREAM MAXLEN = 5 LIMIT 9 1-1 limit 2"),
            "XADD k NOMKSTREAM MAXLEN = 5 1-1 limit 2");
  EXPECT_EQ(TranslateText("XADD k 1-1 limit 2"), "XADD k 1-1 limit 2");
}

TEST_F(CommandTranslatorTest, OnlyWritesAcrossTheImportedDatabaseAreRefused) {
  EXPECT_EQ(TranslateText("COPY {t}a {t}b DB 0"), "COPY {t}a {t}b REPLACE");

  const SourceScope scope(SlotSet::All(), 3);
  CommandTranslator translator(scope, 3);
  EXPECT_EQ(TranslateText(translator, "COPY {t}a {t}b REPLACE DB 3"), "COPY {t}a {t}b REPLACE");
  EXPECT_EQ(TranslateText(translator, "COPY a b DB 0"), "");
  EXPECT_THAT(TranslateText(translator, "MOVE a 0"), HasSubstr("only one database"));
  for (const char* text :
       {"SELECT 1", "COPY a b DB 1", "COPY a b DB 2", "MOVE a 2", "SWAPDB 0 1"}) {
    EXPECT_EQ(TranslateText(translator, text), "") << text;
  }
  for (const char* text : {"COPY a a DB 3", "MOVE a 3", "SWAPDB 3 1", "SWAPDB 1 3"}) {
    EXPECT_THAT(TranslateText(translator, text), HasSubstr("only one database")) << text;
  }
}

TEST_F(CommandTranslatorTest, IndependentKeysAreSeparated) {
  EXPECT_EQ(TranslateText("MSETNX a 1 b 2"), "SET a 1; SET b 2");
  EXPECT_EQ(TranslateText("UNLINK a b"), "DEL a; DEL b");
  EXPECT_EQ(TranslateText("RENAME {t}a {t}b"), "RENAME {t}a {t}b");
  EXPECT_THAT(TranslateText("RENAME a b"), HasSubstr("different slots"));
}

TEST_F(CommandTranslatorTest, EachPartOfALongCommandKeepsItsOptionsAndWholePairs) {
  std::string pairs;
  for (int index = 0; index < 2048; ++index) pairs += " 1 m";
  EXPECT_EQ(TranslateText("ZADD k GT CH" + pairs + " 2 last"),
            "ZADD k GT CH" + pairs + "; ZADD k GT CH 2 last");
}

TEST_F(CommandTranslatorTest, OnlyCommandsWithoutAnEffectOnKeysAreDropped) {
  for (const char* text :
       {"PING", "REPLCONF GETACK *", "PUBLISH c m", "SCRIPT LOAD x", "PFCOUNT k"}) {
    EXPECT_EQ(TranslateText(text), "");
  }
  for (const char* text : {"JSON.SET k $ 1", "EVAL x 0", "FUNCTION LOAD x", "SWAPDB 0 1",
                           "COPY a a DB 1", "GET k", "INCR", "SELECT x"}) {
    EXPECT_THAT(TranslateText(text), HasSubstr("the source has run")) << text;
  }
  for (const char* text : {"RESTORE-ASKING k 0 x", "CLUSTER FLUSHSLOT 1", "INCR foreign"}) {
    EXPECT_THAT(TranslateText(text), HasSubstr("being resharded")) << text;
  }
}

}  // namespace
}  // namespace pinkv
