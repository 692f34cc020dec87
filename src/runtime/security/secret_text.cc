#include "runtime/security/secret_text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <boost/locale/encoding_utf.hpp>

#include <algorithm>
#include <optional>

#include "runtime/security/setting_files.h"

namespace pinkv {
namespace {

using boost::locale::conv::utf_to_utf;

constexpr std::u32string_view kSpaces =
    U" \t\u00a0\u2000\u2001\u2002\u2003\u2004\u2005\u2006\u2007\u2008\u2009\u200a\u202f\u205f"
    U"\u3000";
constexpr std::u32string_view kZeroWidthCharacters =
    U"\u00ad\u200b\u200c\u200d\u200e\u200f\u2028\u2029\u202a\u202b\u202c\u202d\u202e\u2060\ufeff";
constexpr std::u32string_view kQuotes = U"\"'`\u2018\u2019\u201a\u201c\u201d\u201e\u00ab\u00bb";
// A shorter fragment could be guessed, so it is refused after a line of any width from this one.
constexpr size_t kMinWrapWidth = 16;
// Of xxd, openssl, ssh-keygen, mailers, base64 and basenc, and fold.
constexpr size_t kCommonWrapWidths[] = {60, 64, 70, 72, 76, 80};

struct Line {
  size_t number;
  std::string text;
};

// CRLF, LF and CR each end a line.
std::vector<Line> SplitNonBlankLines(std::string_view text) {
  const std::string normalized = absl::StrReplaceAll(std::string(text), {{"\r\n", "\n"}});
  std::vector<Line> lines;
  size_t number = 0;
  for (const absl::string_view line : absl::StrSplit(normalized, absl::ByAnyChar("\r\n"))) {
    ++number;
    if (!absl::StripAsciiWhitespace(line).empty()) lines.push_back({number, std::string(line)});
  }
  return lines;
}

bool IsInvisible(char32_t character) {
  const bool is_control = character < U' ' || (character >= U'\x7f' && character < U'\u00a0');
  return (is_control && character != U'\t') || kZeroWidthCharacters.contains(character);
}

// As in "PINKV_PASSWORD=...", "password: ..." and "requirepass ...".
bool IsAssignment(const std::string& line) {
  const std::string lowercase = absl::AsciiStrToLower(line);
  const size_t separator = lowercase.find_first_of("=:");
  const std::string name(absl::StripAsciiWhitespace(lowercase.substr(0, separator)));
  return lowercase.starts_with("requirepass ") ||
         (separator != std::string::npos &&
          (name.ends_with("password") || name.ends_with("secret")));
}

// Whether `line` may be the rest of a value that a generator, a mailer or an editor has wrapped.
bool IsContinuation(const std::string& previous_line, const std::string& line) {
  const size_t width = previous_line.size();
  // Padding ends a Base64 value.
  if (width < kMinWrapWidth || line.size() > width || previous_line.ends_with('=')) return false;
  if (line.size() < kMinWrapWidth) return true;
  // 64 hexadecimal digits are the documented form of a whole value.
  if (width == 64 && std::ranges::all_of(previous_line, absl::ascii_isxdigit)) return false;
  return std::ranges::count(kCommonWrapWidths, width) > 0;
}

// Why `line` may not be the value that its author intended.
std::optional<std::string_view> FindAmbiguity(const std::string& line) {
  if (line.starts_with(kUtf8ByteOrderMark)) {
    return "starts with a byte order mark; save the file as UTF-8 without BOM";
  }
  const std::u32string characters = utf_to_utf<char32_t>(line);  // Skips invalid bytes.
  if (utf_to_utf<char>(characters) != line) return "is not valid UTF-8; save the file as UTF-8";
  if (std::ranges::any_of(characters, IsInvisible)) {
    return "has a control character or an invisible character; remove it";
  }
  const size_t start = characters.find_first_not_of(kSpaces);
  if (start != std::u32string::npos && (characters[start] == U'#' || characters[start] == U';')) {
    return "starts with # or ; like a comment, but every line is a secret; remove the line";
  }
  if (start != 0) return "starts with whitespace; remove it";
  if (kSpaces.contains(characters.back())) return "ends with whitespace; remove it";
  if (kQuotes.contains(characters.front()) && kQuotes.contains(characters.back())) {
    return "is enclosed in quotes; remove them";
  }
  if (line.contains(" #") || line.contains("\t#") || line.contains(" //") || line.contains(" ;")) {
    return "seems to end with a comment; remove it";
  }
  if (IsAssignment(line)) return "starts with the name of a setting; keep only the value";
  return std::nullopt;
}

// The same for one of several lines, where a title or a fragment would be an additional password.
std::optional<std::string_view> FindAmbiguityAmongLines(const std::string& previous_line,
                                                        const std::string& line) {
  if (line.contains(' ') || line.contains('\t') || std::ranges::all_of(line, absl::ascii_ispunct)) {
    return "looks like a title or a comment, but every line is a secret; remove the line";
  }
  if (IsContinuation(previous_line, line)) {
    return "seems to continue a wrapped value, but every line is a secret; join the lines";
  }
  return std::nullopt;
}

}  // namespace

Result<std::vector<std::string>> ParseSecretLines(std::string_view text) {
  const std::vector<Line> lines = SplitNonBlankLines(text);
  std::vector<std::string> values;
  for (const auto& [number, line] : lines) {
    if (line.starts_with(kLiteralPrefix)) {
      values.push_back(line.substr(kLiteralPrefix.size()));
      continue;
    }
    if (const Status status = CheckByteEncoding(line); !status) {
      return MakeError(ErrorCode::kInvalidArgument, "is not text: {}", status.error());
    }
    std::optional<std::string_view> ambiguity = FindAmbiguity(line);
    if (!ambiguity && lines.size() > 1) {
      ambiguity = FindAmbiguityAmongLines(values.empty() ? "" : values.back(), line);
    }
    if (ambiguity) {
      return MakeError(
          ErrorCode::kInvalidArgument,
          "is ambiguous: line {} {}. If the whole line is the secret, put {:?} before it", number,
          *ambiguity, kLiteralPrefix);
    }
    values.push_back(line);
  }
  return values;
}

}  // namespace pinkv
