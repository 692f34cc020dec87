// Lua 5.1's pattern functions. The library's own cannot be interrupted while they backtrack, which
// can take hours, and overflow the stack on a long pattern.
#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "server/scripting/lua_libraries.h"

namespace pinkv {
namespace {

constexpr size_t kNoMatch = std::string_view::npos;
constexpr int kMaxMatchDepth = 1000;

// Whether `byte` matches "%" followed by `name`.
bool MatchesClass(unsigned char byte, unsigned char name) {
  constexpr std::string_view kNames = "acdlpsuwxz";
  constexpr bool (*kPredicates[])(unsigned char) = {
      absl::ascii_isalpha,  absl::ascii_iscntrl,
      absl::ascii_isdigit,  absl::ascii_islower,
      absl::ascii_ispunct,  absl::ascii_isspace,
      absl::ascii_isupper,  absl::ascii_isalnum,
      absl::ascii_isxdigit, [](unsigned char other) { return other == 0; }};
  const size_t index = kNames.find(absl::ascii_tolower(name));
  if (index == kNoMatch) return byte == name;
  return kPredicates[index](byte) == absl::ascii_islower(name);
}

// `item` is a literal, ".", a class, or a set in brackets.
bool MatchesItem(unsigned char byte, std::string_view item) {
  const auto get_byte = [&](size_t index) { return static_cast<unsigned char>(item[index]); };
  if (item[0] == '%') return MatchesClass(byte, item[1]);
  if (item[0] != '[') return item[0] == '.' || get_byte(0) == byte;
  const bool is_negated = item[1] == '^';
  bool is_member = false;
  for (size_t index = is_negated ? 2 : 1; index + 1 < item.size() && !is_member; ++index) {
    if (item[index] == '%') {
      is_member = MatchesClass(byte, item[++index]);
    } else if (item[index + 1] == '-' && index + 3 < item.size()) {
      is_member = get_byte(index) <= byte && byte <= get_byte(index + 2);
      index += 2;
    } else {
      is_member = get_byte(index) == byte;
    }
  }
  return is_member != is_negated;
}

// Each Match function returns the end offset of the whole match, or kNoMatch.
class Matcher {
 public:
  Matcher(lua_State* state, std::string_view subject)
      : state_(state), interpreter_(LuaInterpreter::FromState(state)), subject_(subject) {}

  // Finds the first match at or, unless `is_anchored`, after `offset`.
  bool Search(std::string_view pattern, size_t offset, bool is_anchored) {
    for (begin_ = offset; begin_ <= subject_.size(); ++begin_) {
      capture_count_ = 0;
      end_ = Match(begin_, pattern, 0);
      if (end_ != kNoMatch || is_anchored) return end_ != kNoMatch;
    }
    return false;
  }

  size_t begin() const { return begin_; }
  size_t end() const { return end_; }
  std::string_view GetMatchedText() const { return subject_.substr(begin_, end_ - begin_); }

  // Without captures, capture 0 is the whole match.
  void PushCapture(int index) const {
    if (index == 0 && capture_count_ == 0) return PushString(state_, GetMatchedText());
    if (index >= capture_count_) luaL_error(state_, "invalid capture index");
    const auto [offset, size] = captures_[index];
    if (size == kUnfinished) luaL_error(state_, "unfinished capture");
    if (size == kPosition) return lua_pushinteger(state_, static_cast<lua_Integer>(offset) + 1);
    PushString(state_, subject_.substr(offset, size));
  }

  int PushCaptures(int minimum_count) const {
    const int count = std::max(capture_count_, minimum_count);
    luaL_checkstack(state_, count, "too many captures");
    for (int index = 0; index < count; ++index) PushCapture(index);
    return count;
  }

 private:
  // Special values of Capture::size.
  static constexpr size_t kUnfinished = kNoMatch;
  static constexpr size_t kPosition = kNoMatch - 1;

  struct Capture {
    size_t offset;
    size_t size;
  };

  size_t Match(size_t offset, std::string_view pattern, int depth) {
    if (depth > kMaxMatchDepth) interpreter_.ExceedLimit("pattern too complex");
    interpreter_.AddWork(1);
    while (!pattern.empty() && offset != kNoMatch) {
      if (pattern[0] == '(') return MatchCaptureStart(offset, pattern.substr(1), depth + 1);
      if (pattern[0] == ')') return MatchCaptureEnd(offset, pattern.substr(1), depth + 1);
      if (pattern == "$") return offset == subject_.size() ? offset : kNoMatch;
      if (pattern.starts_with("%b")) {
        offset = SkipBalanced(offset, pattern);
      } else if (pattern.starts_with("%f")) {
        offset = SkipFrontier(offset, pattern);
      } else if (pattern[0] == '%' && pattern.size() > 1 && absl::ascii_isdigit(pattern[1])) {
        offset = SkipBackReference(offset, pattern);
      } else {
        const std::string_view item = TakeItem(pattern);
        if (!pattern.empty() && std::string_view("?*+-").contains(pattern[0])) {
          return MatchRepetition(offset, item, pattern[0], pattern.substr(1), depth + 1);
        }
        offset = HasItemAt(offset, item) ? offset + 1 : kNoMatch;
      }
    }
    return offset;
  }

  size_t MatchRepetition(size_t offset, std::string_view item, char quantifier,
                         std::string_view rest, int depth) {
    if (quantifier == '-') {
      size_t end = Match(offset, rest, depth);
      while (end == kNoMatch && HasItemAt(offset, item)) end = Match(++offset, rest, depth);
      return end;
    }
    ptrdiff_t count = 0;
    while ((quantifier != '?' || count == 0) && HasItemAt(offset + count, item)) ++count;
    for (; count >= (quantifier == '+' ? 1 : 0); --count) {
      if (const size_t end = Match(offset + count, rest, depth); end != kNoMatch) return end;
    }
    return kNoMatch;
  }

  size_t MatchCaptureStart(size_t offset, std::string_view rest, int depth) {
    if (capture_count_ == LUA_MAXCAPTURES) luaL_error(state_, "too many captures");
    const bool is_position = rest.starts_with(')');
    captures_[capture_count_++] = {offset, is_position ? kPosition : kUnfinished};
    const size_t end = Match(offset, rest.substr(is_position ? 1 : 0), depth);
    if (end == kNoMatch) --capture_count_;
    return end;
  }

  size_t MatchCaptureEnd(size_t offset, std::string_view rest, int depth) {
    int index = capture_count_ - 1;
    while (index >= 0 && captures_[index].size != kUnfinished) --index;
    if (index < 0) luaL_error(state_, "invalid pattern capture");
    captures_[index].size = offset - captures_[index].offset;
    const size_t end = Match(offset, rest, depth);
    if (end == kNoMatch) captures_[index].size = kUnfinished;
    return end;
  }

  // Each Skip function consumes one element of `pattern`, and returns the next offset or kNoMatch.
  size_t SkipBalanced(size_t offset, std::string_view& pattern) {
    if (pattern.size() < 4) luaL_error(state_, "unbalanced pattern");
    const char opening = pattern[2];
    const char closing = pattern[3];
    pattern.remove_prefix(4);
    if (!subject_.substr(offset).starts_with(opening)) return kNoMatch;
    for (size_t open_count = 1; ++offset < subject_.size();) {
      interpreter_.AddWork(1);
      if (subject_[offset] != closing) {
        open_count += subject_[offset] == opening;
      } else if (--open_count == 0) {
        return offset + 1;
      }
    }
    return kNoMatch;
  }

  size_t SkipFrontier(size_t offset, std::string_view& pattern) {
    pattern.remove_prefix(2);
    if (!pattern.starts_with('[')) luaL_error(state_, "missing '[' after '%%f' in pattern");
    const std::string_view set = TakeItem(pattern);
    const char previous = offset > 0 ? subject_[offset - 1] : '\0';
    const char next = offset < subject_.size() ? subject_[offset] : '\0';
    return !MatchesItem(previous, set) && MatchesItem(next, set) ? offset : kNoMatch;
  }

  size_t SkipBackReference(size_t offset, std::string_view& pattern) {
    const int index = pattern[1] - '1';
    pattern.remove_prefix(2);
    if (index < 0 || index >= capture_count_ || captures_[index].size >= kPosition) {
      luaL_error(state_, "invalid capture index");
    }
    const std::string_view text = subject_.substr(captures_[index].offset, captures_[index].size);
    interpreter_.AddWork(1 + text.size() / 64);
    return subject_.substr(offset).starts_with(text) ? offset + text.size() : kNoMatch;
  }

  std::string_view TakeItem(std::string_view& pattern) {
    if (pattern == "%") luaL_error(state_, "malformed pattern (ends with '%%')");
    size_t last = pattern[0] == '%' ? 1 : 0;
    if (pattern[0] == '[') {
      last = pattern.starts_with("[^") ? 2 : 1;
      do {
        last += pattern.substr(last).starts_with('%') ? 2 : 1;
        if (last >= pattern.size()) luaL_error(state_, "malformed pattern (missing ']')");
      } while (pattern[last] != ']');
    }
    interpreter_.AddWork(last);
    return std::exchange(pattern, pattern.substr(last + 1)).substr(0, last + 1);
  }

  bool HasItemAt(size_t offset, std::string_view item) {
    interpreter_.AddWork(item.size());
    return offset < subject_.size() && MatchesItem(subject_[offset], item);
  }

  lua_State* state_;
  LuaInterpreter& interpreter_;
  std::string_view subject_;
  size_t begin_ = 0;
  size_t end_ = 0;
  int capture_count_ = 0;
  std::array<Capture, LUA_MAXCAPTURES> captures_;
};

// A pattern ends at its first zero byte, as in Lua 5.1.
std::string_view CheckPattern(lua_State* state, int index) {
  return luaL_checkstring(state, index);
}

bool RemoveAnchor(std::string_view& pattern) {
  const bool is_anchored = pattern.starts_with('^');
  if (is_anchored) pattern.remove_prefix(1);
  return is_anchored;
}

size_t GetStartOffset(lua_State* state, std::string_view subject) {
  const lua_Integer position = luaL_optinteger(state, 3, 1);
  const lua_Integer size = std::ssize(subject);
  return std::clamp<lua_Integer>(position < 0 ? size + position : position - 1, 0, size);
}

int PushBounds(lua_State* state, size_t begin, size_t end) {
  lua_pushinteger(state, static_cast<lua_Integer>(begin) + 1);
  lua_pushinteger(state, static_cast<lua_Integer>(end));
  return 2;
}

template <bool kReturnsBounds>
int FindFirstMatch(lua_State* state) {
  const std::string_view subject = CheckString(state, 1);
  std::string_view pattern = CheckString(state, 2);
  const size_t offset = GetStartOffset(state, subject);
  if (kReturnsBounds &&
      (lua_toboolean(state, 4) != 0 || std::strpbrk(pattern.begin(), "^$*+?.([%-") == nullptr)) {
    // Unlike string_view::find, memmem takes linear time.
    if (const void* found = memmem(subject.begin() + offset, subject.size() - offset,
                                   pattern.data(), pattern.size())) {
      const size_t begin = static_cast<const char*>(found) - subject.begin();
      return PushBounds(state, begin, begin + pattern.size());
    }
  } else {
    Matcher matcher(state, subject);
    pattern = CheckPattern(state, 2);
    const bool is_anchored = RemoveAnchor(pattern);
    if (matcher.Search(pattern, offset, is_anchored)) {
      if (!kReturnsBounds) return matcher.PushCaptures(1);
      PushBounds(state, matcher.begin(), matcher.end());
      return 2 + matcher.PushCaptures(0);
    }
  }
  lua_pushnil(state);
  return 1;
}

// The upvalues are the subject, the pattern and the next offset.
int FindNextMatch(lua_State* state) {
  Matcher matcher(state, CheckString(state, lua_upvalueindex(1)));
  if (!matcher.Search(CheckPattern(state, lua_upvalueindex(2)),
                      lua_tointeger(state, lua_upvalueindex(3)), /*is_anchored=*/false)) {
    return 0;
  }
  lua_pushinteger(state, static_cast<lua_Integer>(std::max(matcher.end(), matcher.begin() + 1)));
  lua_replace(state, lua_upvalueindex(3));
  return matcher.PushCaptures(1);
}

int CreateMatchIterator(lua_State* state) {
  CheckString(state, 1);
  CheckString(state, 2);
  lua_settop(state, 2);
  lua_pushinteger(state, 0);
  lua_pushcclosure(state, FindNextMatch, 3);
  return 1;
}

void AppendText(luaL_Buffer& output, std::string_view text) {
  luaL_addlstring(&output, text.data(), text.size());
}

void AppendExpandedTemplate(lua_State* state, const Matcher& matcher, luaL_Buffer& output) {
  const std::string_view text = CheckString(state, 3);
  for (size_t index = 0; index < text.size(); ++index) {
    LuaInterpreter::FromState(state).AddWork(1);
    const bool is_escaped = text[index] == '%';
    if (is_escaped && ++index == text.size()) {
      // Lua 5.1 copies the terminator of the template.
      luaL_addchar(&output, '\0');
    } else if (!is_escaped || !absl::ascii_isdigit(text[index])) {
      AppendText(output, text.substr(index, 1));
    } else if (text[index] == '0') {
      AppendText(output, matcher.GetMatchedText());
    } else {
      matcher.PushCapture(text[index] - '1');
      luaL_addvalue(&output);
    }
  }
}

// Argument 3 is a template, a table or a function.
void AppendReplacement(lua_State* state, const Matcher& matcher, luaL_Buffer& output) {
  if (lua_isstring(state, 3) != 0) return AppendExpandedTemplate(state, matcher, output);
  if (lua_istable(state, 3)) {
    matcher.PushCapture(0);
    lua_gettable(state, 3);
  } else {
    lua_pushvalue(state, 3);
    lua_call(state, matcher.PushCaptures(1), 1);
  }
  if (lua_isstring(state, -1) != 0) return luaL_addvalue(&output);
  if (lua_toboolean(state, -1) != 0) {
    luaL_error(state, "invalid replacement value (a %s)", luaL_typename(state, -1));
  }
  lua_pop(state, 1);
  AppendText(output, matcher.GetMatchedText());
}

int ReplaceMatches(lua_State* state) {
  const std::string_view subject = CheckString(state, 1);
  std::string_view pattern = CheckPattern(state, 2);
  luaL_argcheck(state, lua_isstring(state, 3) || lua_istable(state, 3) || lua_isfunction(state, 3),
                3, "string/function/table expected");
  lua_Integer max_count = luaL_optinteger(state, 4, std::ssize(subject) + 1);
  const bool is_anchored = RemoveAnchor(pattern);
  if (is_anchored) max_count = std::min<lua_Integer>(max_count, 1);
  Matcher matcher(state, subject);
  luaL_Buffer output;
  luaL_buffinit(state, &output);
  lua_Integer count = 0;
  size_t copied_size = 0;
  for (size_t offset = 0; count < max_count && matcher.Search(pattern, offset, is_anchored);
       ++count) {
    AppendText(output, subject.substr(copied_size, matcher.begin() - copied_size));
    AppendReplacement(state, matcher, output);
    copied_size = matcher.end();
    offset = std::max(matcher.end(), matcher.begin() + 1);
  }
  AppendText(output, subject.substr(copied_size));
  luaL_pushresult(&output);
  lua_pushinteger(state, count);
  return 2;
}

}  // namespace

void OpenPatternFunctions(lua_State* state) {
  constexpr luaL_Reg kFunctions[] = {{"find", FindFirstMatch<true>},
                                     {"match", FindFirstMatch<false>},
                                     {"gmatch", CreateMatchIterator},
                                     {"gsub", ReplaceMatches},
                                     {nullptr, nullptr}};
  luaL_register(state, "string", kFunctions);
  lua_pop(state, 1);
}

}  // namespace pinkv
