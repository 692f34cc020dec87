// Command arguments and replies as integers, which keeps the states of the model small.
//
// A word is a plain integer, a marker, or a token. A token stands for a string that names it and is
// followed by padding that depends on it, so parsing a reply verifies every byte.
#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <vector>

#include "server/resp/reply_parser.h"

namespace pinkv {

using Word = int64_t;
using Words = std::vector<Word>;

inline constexpr Word kNullWord = std::numeric_limits<Word>::min();
inline constexpr Word kOkWord = kNullWord + 1;

// A token's text starts with this character, which its padding never contains.
inline constexpr char kTokenMarker = '~';
inline constexpr size_t kTokenHeaderBytes = 13;

// Tokens are ordered by `serial`, as words and as text.
Word MakeToken(uint32_t serial, uint16_t padding_bytes);
// Nullopt unless `text` starts with the header of a token.
std::optional<Word> ParseTokenHeader(std::string_view text);

// The text of a token or a plain integer.
std::string FormatWord(Word word);
// Flattens `reply`. Fails if it contains an error, or a string that is neither a result of
// FormatWord nor a stream ID.
Result<Words> ParseWords(ReplyView reply);
// For a string of tokens and zero bytes: the offset and the word of each token, then its length.
Result<Words> ParseTokenSequence(std::string_view text);
size_t GetTokenBytes(Word token);
// An abbreviated rendering for messages.
std::string DescribeWords(const Words& words);

}  // namespace pinkv
