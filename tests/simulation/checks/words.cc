#include "simulation/checks/words.h"

#include <algorithm>
#include <charconv>

#include "simulation/environment/seeded_random.h"

namespace pinkv {
namespace {

// Its hexadecimal text has kTokenHeaderBytes digits, of which the marker replaces the first.
constexpr Word kFirstToken = Word{1} << 48;
constexpr size_t kPaddingOffsetCount = 4093;

std::string_view GetPadding(Word token) {
  static const std::string kText = [] {
    SeededRandom random(0);
    std::string text(kPaddingOffsetCount + UINT16_MAX, '\0');
    std::ranges::generate(text, [&] { return static_cast<char>(random.DrawBelow(kTokenMarker)); });
    return text;
  }();
  return std::string_view(kText).substr(token % kPaddingOffsetCount, static_cast<uint16_t>(token));
}

std::optional<Word> ParseInteger(std::string_view text, int base) {
  Word word = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), word, base);
  return error == std::errc() && end == text.end() ? std::optional(word) : std::nullopt;
}

std::optional<Word> ParseWord(ReplyView reply) {
  if (reply.type() == ReplyType::kNull) return kNullWord;
  if (reply.type() == ReplyType::kSimpleString && reply.text() == "OK") return kOkWord;
  const std::optional<Word> token = ParseTokenHeader(reply.text());
  if (token && reply.text().substr(kTokenHeaderBytes) == GetPadding(*token)) return token;
  // The IDs of streams are "0-N".
  return ParseInteger(reply.text().substr(reply.text().starts_with("0-") ? 2 : 0), 10);
}

Status AppendWords(ReplyView reply, Words& words) {
  if (reply.type() == ReplyType::kArray) {
    for (const ReplyView element : reply) RETURN_IF_ERROR(AppendWords(element, words));
    return {};
  }
  const std::optional<Word> word = ParseWord(reply);
  if (!word) return MakeError(ErrorCode::kCorruption, "no client wrote {}", reply.ToString());
  words.push_back(*word);
  return {};
}

std::string DescribeWord(Word word) {
  if (word == kNullWord) return "null";
  if (word == kOkWord) return "OK";
  if (word < kFirstToken) return std::to_string(word);
  return fmt::format("{}{:x}", kTokenMarker, (word - kFirstToken) >> 16);
}

}  // namespace

Word MakeToken(uint32_t serial, uint16_t padding_bytes) {
  return kFirstToken | Word{serial} << 16 | padding_bytes;
}

std::optional<Word> ParseTokenHeader(std::string_view text) {
  if (text.size() < kTokenHeaderBytes || text.front() != kTokenMarker) return std::nullopt;
  const std::optional<Word> bits = ParseInteger(text.substr(1, kTokenHeaderBytes - 1), 16);
  return bits >= 0 ? std::optional(kFirstToken | *bits) : std::nullopt;
}

std::string FormatWord(Word word) {
  if (word < kFirstToken) return std::to_string(word);
  std::string text(kTokenHeaderBytes, '\0');
  std::to_chars(text.data(), text.data() + text.size(), word, 16);
  text.front() = kTokenMarker;
  text += GetPadding(word);
  return text;
}

Result<Words> ParseWords(ReplyView reply) {
  Words words;
  RETURN_IF_ERROR(AppendWords(reply, words));
  return words;
}

Result<Words> ParseTokenSequence(std::string_view text) {
  Words words;
  for (size_t offset = text.find_first_not_of('\0'); offset < text.size();) {
    const std::optional<Word> token = ParseTokenHeader(text.substr(offset));
    if (!token || !text.substr(offset + kTokenHeaderBytes).starts_with(GetPadding(*token))) {
      return MakeError(ErrorCode::kCorruption, "no client wrote the bytes at offset {}", offset);
    }
    words.insert(words.end(), {static_cast<Word>(offset), *token});
    offset = text.find_first_not_of('\0', offset + GetTokenBytes(*token));
  }
  words.push_back(std::ssize(text));
  return words;
}

size_t GetTokenBytes(Word token) { return kTokenHeaderBytes + static_cast<uint16_t>(token); }

std::string DescribeWords(const Words& words) {
  constexpr size_t kMaxWordCount = 24;
  std::vector<std::string> texts;
  for (size_t index = 0; index < std::min(words.size(), kMaxWordCount); ++index) {
    texts.push_back(DescribeWord(words[index]));
  }
  if (words.size() > kMaxWordCount) texts.push_back(fmt::format("... ({} words)", words.size()));
  return fmt::format("[{}]", fmt::join(texts, " "));
}

}  // namespace pinkv
