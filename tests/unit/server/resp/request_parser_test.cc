#include "server/resp/request_parser.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "server/resp/reply_parser.h"

namespace pinkv {
namespace {

using namespace std::string_literals;
using Requests = std::vector<std::vector<std::string>>;

// Delivers `input` in chunks. Each call sees an exactly sized copy at a new address.
Result<Requests> ParseInChunks(std::string_view input, size_t chunk_size,
                               RequestLimits limits = {}) {
  RequestParser parser;
  parser.set_limits(limits);
  Requests requests;
  for (size_t available = std::min(chunk_size, input.size());;) {
    const std::vector<char> buffer(input.begin(), input.begin() + available);
    std::vector<std::string_view> arguments;
    ASSIGN_OR_RETURN(const size_t size, parser.Parse({buffer.data(), available}, arguments));
    if (size > 0) {
      requests.emplace_back(arguments.begin(), arguments.end());
      input.remove_prefix(size);
      available -= size;
      continue;
    }
    EXPECT_TRUE(arguments.empty());
    if (available == input.size()) return requests;
    available = std::min(available + chunk_size, input.size());
  }
}

std::string GetErrorMessage(std::string_view input, RequestLimits limits = {}) {
  const Result<Requests> requests = ParseInChunks(input, input.size(), limits);
  return requests ? "no error" : requests.error().message;
}

TEST(RequestParserTest, ParsesPipelineInChunksOfEverySize) {
  const std::string input =
      "*3\r\n$3\r\nSET\r\n$0\r\n\r\n$11\r\na\r\n\0bcdefgh\r\n*0\r\n*-1\r\nPING\r\n\r\n"
      "*1\r\n$4\r\nTIME\r\n"s;
  const Requests expected = {{"SET", "", "a\r\n\0bcdefgh"s}, {}, {}, {"PING"}, {}, {"TIME"}};
  for (size_t chunk_size = 1; chunk_size <= input.size(); ++chunk_size) {
    EXPECT_EQ(ParseInChunks(input, chunk_size).value(), expected) << "chunk_size " << chunk_size;
  }
}

TEST(RequestParserTest, AppendsViewsIntoTheInput) {
  const std::string_view input = "*1\r\n$4\r\nPING\r\n";
  RequestParser parser;
  std::vector<std::string_view> arguments = {"earlier"};
  ASSERT_EQ(parser.Parse(input, arguments).value(), input.size());
  EXPECT_THAT(arguments, testing::ElementsAre("earlier", "PING"));
  EXPECT_EQ(arguments[1].begin(), input.begin() + 8);
  EXPECT_FALSE(parser.arguments_are_copied());
}

TEST(RequestParserTest, DoesNotRescanCompleteArguments) {
  RequestParser parser;
  std::vector<std::string_view> arguments;
  EXPECT_EQ(parser.Parse("*3\r\n$1\r\na\r\n", arguments), 0U);
  EXPECT_EQ(parser.Parse("*invalid!!!$1\r\nb\r\n", arguments), 0U);
}

TEST(RequestParserTest, UnescapesInlineArguments) {
  const std::string input = R"(  set "a b\x41\n\"" 'it\'s \n' "" x"y z")"s + "\n";
  const Requests expected = {{"set", "a bA\n\"", "it's \\n", "", "xy z"}};
  EXPECT_EQ(ParseInChunks(input, 3).value(), expected);
}

TEST(RequestParserTest, ReportsProtocolErrors) {
  const std::pair<std::string, std::string> cases[] = {
      {"*x\r\n", "invalid multibulk length"},
      {"*\r\n", "invalid multibulk length"},
      {"*1\n", "invalid multibulk length"},
      {"*1048577\r\n", "invalid multibulk length"},
      {"*" + std::string(30, '1'), "invalid multibulk length"},
      {"*1\r\n+OK\r\n", "expected '$', got '+'"},
      {"*1\r\n$-1\r\n", "invalid bulk length"},
      {"*1\r\n$01\r\n", "invalid bulk length"},
      {"*1\r\n$67108865\r\n", "invalid bulk length"},
      {"*1\r\n$18446744073709551617\r\n", "invalid bulk length"},
      {"*1\r\n$1\r\nabc", "invalid CRLF in request"},
      {"get \"a\r\n", "unbalanced quotes in request"},
      {std::string(kMaxInlineRequestBytes, 'a'), "too big inline request"},
  };
  for (const auto& [input, detail] : cases) {
    EXPECT_EQ(GetErrorMessage(input), "ERR Protocol error: " + detail) << input.substr(0, 40);
  }
  EXPECT_EQ(GetErrorMessage("*1048576\r\n$67108864\r\n"), "no error");
}

TEST(RequestParserTest, RefusesOversizedRequestAtItsHeader) {
  EXPECT_EQ(GetErrorMessage("*2\r\n$1\r\na\r\n$3\r\n", {.max_request_bytes = 20}), "no error");
  EXPECT_EQ(GetErrorMessage("*2\r\n$1\r\na\r\n$4\r\n", {.max_request_bytes = 20}),
            "ERR Protocol error: request exceeds 20 bytes");
}

TEST(RequestParserTest, MutatedInputParsesIndependentlyOfChunkSize) {
  constexpr std::string_view kAlphabet = "*$-0129\r\n\"'\\ x";
  for (uint32_t seed = 0; seed < 5000; ++seed) {
    std::mt19937 random(seed);
    std::string input = "echo \"a\\x41\" 'b'\r\n";
    AppendRequest(input, {"set", "", "0123456789"});
    for (int count = 0; count < 2; ++count) {
      input[random() % input.size()] = kAlphabet[random() % kAlphabet.size()];
    }
    ASSERT_EQ(ParseInChunks(input, 1 + random() % 7), ParseInChunks(input, input.size())) << seed;
  }
}

}  // namespace
}  // namespace pinkv
