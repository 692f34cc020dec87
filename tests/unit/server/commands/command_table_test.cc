#include "server/commands/command_table.h"

#include <absl/strings/ascii.h>
#include <gmock/gmock.h>

#include "server/commands/glob.h"
#include "server/commands/introspection.h"
#include "unit/server/commands/command_fixture.h"

namespace pinkv {
namespace {

class CommandTableTest : public testing::Test {
 protected:
  CommandTableTest() {
    table.Add({.name = "command", .arity = -1});
    table.Add({.name = "command|count", .arity = 2});
  }

  // The command's name, or the error reply.
  std::string Resolve(const std::vector<std::string_view>& arguments) const {
    const Result<const Command*> command = table.Resolve(arguments);
    return command ? std::string((*command)->name) : command.error().message;
  }

  std::string Describe(std::string_view name) const {
    std::string output;
    ReplyWriter reply(output, Protocol::kResp2);
    WriteDescriptionByName(reply, table, name);
    return RenderEncodedReply(output);
  }

  CommandTable table;
};

TEST_F(CommandTableTest, FindsEveryCommandInUpperCaseAndNoMisspelling) {
  for (const CommandTable::Entry& entry : table.entries()) {
    const std::string name = absl::AsciiStrToUpper(std::string(entry.command.name));
    EXPECT_EQ(table.Find(name), &entry) << name;
    for (size_t index = 0; index <= name.size(); ++index) {
      EXPECT_EQ(table.Find(std::string(name).replace(index, 1, "#")), nullptr) << name;
    }
  }
  EXPECT_EQ(table.Find(""), nullptr);
}

TEST_F(CommandTableTest, ResolvesSubcommandsAndChecksArity) {
  EXPECT_EQ(Resolve({"COMMAND"}), "command");
  EXPECT_EQ(Resolve({"command", "COUNT"}), "command|count");
  EXPECT_EQ(Resolve({"command", "x"}), "ERR unknown subcommand 'x'. Try COMMAND HELP.");
  EXPECT_EQ(Resolve({"object"}), "ERR wrong number of arguments for 'object' command");
  EXPECT_EQ(Resolve({"get", "a", "b"}), "ERR wrong number of arguments for 'get' command");
  EXPECT_EQ(Resolve({"x", "a"}), "ERR unknown command 'x', with args beginning with: 'a' ");
  EXPECT_EQ(Resolve({"FCALL", "a"}),
            "ERR command 'FCALL' is not supported: pinkv has no functions");
}

TEST_F(CommandTableTest, DescribesCommands) {
  EXPECT_EQ(Describe("GET"),
            "[get :2 [+readonly +fast] :1 :1 :1 [+@read +@string +@fast] [] "
            "[[flags [+RO +access] begin_search [type index spec [index :1]] "
            "find_keys [type range spec [lastkey :0 keystep :1 limit :0]]]] []]");
  EXPECT_EQ(Describe("absent"), "nil");
  EXPECT_THAT(Describe("zunionstore"),
              testing::StartsWith("[zunionstore :-4 [+write +denyoom +movablekeys] :1 :1 :1 "));
}

bool MatchesGlob(std::string_view pattern, std::string_view text) {
  GlobMatcher matcher(pattern, text);
  while (!matcher.result()) {
    EXPECT_LE(matcher.Advance(), GlobMatcher::kPatternBytesPerIteration + pattern.size());
  }
  const bool is_match = matcher.result() == true;
  EXPECT_EQ(TryMatchGlob(pattern, text).value_or(is_match), is_match);
  return is_match;
}

TEST(GlobTest, MatchesPatterns) {
  for (const char* pattern : {"*", "c?rt:*", "*t*2", "[a-c]art:[^0]2", "[d-a]*", "\\cart:42**"}) {
    EXPECT_TRUE(MatchesGlob(pattern, "cart:42")) << pattern;
  }
  for (const char* pattern : {"", "cart", "*4", "[^c]*", "cart:42?", "\\*", "[", "*\\"}) {
    EXPECT_FALSE(MatchesGlob(pattern, "cart:42")) << pattern;
  }
  EXPECT_TRUE(MatchesGlob("*", ""));
  EXPECT_FALSE(MatchesGlob("**", ""));
  EXPECT_EQ(TryMatchGlob("*t*2", "cart:42"), true);
  EXPECT_EQ(TryMatchGlob("*b", std::string(1000, 'a')), std::nullopt);
  // A recursive matcher would not terminate.
  EXPECT_FALSE(MatchesGlob("*a*a*a*a*a*a*a*a*a*a*a*a*a*a*b", std::string(1000, 'a')));
}

}  // namespace
}  // namespace pinkv
