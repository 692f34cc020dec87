#include "server/resp/reply_parser.h"

#include <gtest/gtest.h>

namespace pinkv {
namespace {

struct ReplyExample {
  std::string_view encoded;
  ReplyType type;
  std::string_view rendered;
};

constexpr ReplyExample kReplyExamples[] = {
    {"+OK\r\n", ReplyType::kSimpleString, R"("OK")"},
    {"+\r\n", ReplyType::kSimpleString, R"("")"},
    {"-MOVED 1 h:2\r\n", ReplyType::kError, R"(error "MOVED 1 h:2")"},
    {"!5\r\nERR x\r\n", ReplyType::kError, R"(error "ERR x")"},
    {":-9223372036854775808\r\n", ReplyType::kInteger, "-9223372036854775808"},
    {"$0\r\n\r\n", ReplyType::kBulkString, R"("")"},
    {"$4\r\na\r\nb\r\n", ReplyType::kBulkString, R"("a\r\nb")"},
    {"=6\r\ntxt:ab\r\n", ReplyType::kBulkString, R"("ab")"},
    {"$-1\r\n", ReplyType::kNull, "null"},
    {"*-1\r\n", ReplyType::kNull, "null"},
    {"_\r\n", ReplyType::kNull, "null"},
    {",-1.5\r\n", ReplyType::kDouble, "-1.5"},
    {"#t\r\n", ReplyType::kBoolean, "t"},
    {"(123456789012345678901\r\n", ReplyType::kBigNumber, "123456789012345678901"},
    {"*0\r\n", ReplyType::kArray, "[]"},
    {"*3\r\n*2\r\n:1\r\n*0\r\n$1\r\na\r\n*1\r\n_\r\n", ReplyType::kArray,
     R"([[1, []], "a", [null]])"},
    {"%1\r\n+key\r\n:2\r\n", ReplyType::kMap, R"(["key", 2])"},
    {"~1\r\n:2\r\n", ReplyType::kSet, "[2]"},
    {">1\r\n:2\r\n", ReplyType::kPush, "[2]"},
};

TEST(ReplyParserTest, ParsesPipelinedReplies) {
  std::string stream;
  for (const ReplyExample& example : kReplyExamples) stream += example.encoded;
  std::string_view input = stream;
  ReplyParser parser;
  for (const ReplyExample& example : kReplyExamples) {
    const ReplyView reply = parser.Parse(input).value().value();
    EXPECT_EQ(reply.type(), example.type);
    EXPECT_EQ(reply.ToString(), example.rendered);
    input.remove_prefix(parser.encoded_size());
  }
  EXPECT_TRUE(input.empty());
}

TEST(ReplyParserTest, ResumesAfterEveryByteWhileInputMoves) {
  ReplyParser parser;
  for (const ReplyExample& example : kReplyExamples) {
    for (size_t size = 0; size < example.encoded.size(); ++size) {
      EXPECT_FALSE(parser.Parse(std::string(example.encoded.substr(0, size))).value().has_value());
    }
    EXPECT_EQ(parser.Parse(example.encoded).value().value().ToString(), example.rendered);
  }
}

TEST(ReplyParserTest, IterationSkipsNestedElements) {
  ReplyParser parser;
  const ReplyView reply = parser.Parse("*3\r\n:7\r\n*2\r\n:8\r\n:9\r\n#t\r\n").value().value();
  std::vector<int64_t> integers;
  for (const ReplyView element : reply) integers.push_back(element.integer());
  EXPECT_EQ(integers, (std::vector<int64_t>{7, 0, 1}));
  EXPECT_EQ(reply[1][1].integer(), 9);
}

TEST(ReplyParserTest, RejectsMalformedReplies) {
  for (const std::string_view input :
       {"x", "+OK\n", "+\n", ":\r\n", ":1x\r\n", ":9223372036854775808\r\n", "$-2\r\n", "$1\r\nabc",
        "=3\r\ntxt\r\n", "*-2\r\n", "%2147483648\r\n", "#x\r\n", "_1\r\n", "$?\r\n"}) {
    ReplyParser parser;
    EXPECT_FALSE(parser.Parse(input).has_value()) << input;
  }
}

TEST(ReplyParserTest, WaitsForLargestAnnouncedLengths) {
  for (const std::string_view input : {"$9223372036854775807\r\nab", "%2147483647\r\n:1\r\n"}) {
    ReplyParser parser;
    EXPECT_FALSE(parser.Parse(input).value().has_value()) << input;
  }
}

TEST(ReplyParserTest, LimitsNestingDepth) {
  std::string input = ":1\r\n";
  for (size_t depth = 0; depth < ReplyParser::kMaxDepth; ++depth) input.insert(0, "*1\r\n");
  ReplyParser parser;
  EXPECT_TRUE(parser.Parse(input).value().has_value());
  EXPECT_FALSE(parser.Parse("*1\r\n" + input).has_value());
}

TEST(AppendRequestTest, AppendsArrayOfBulkStrings) {
  std::string output;
  AppendRequest(output, {"PING"});
  AppendRequest(output, {"SET", "", "0123456789"});
  EXPECT_EQ(output, "*1\r\n$4\r\nPING\r\n*3\r\n$3\r\nSET\r\n$0\r\n\r\n$10\r\n0123456789\r\n");
}

}  // namespace
}  // namespace pinkv
