#include "server/resp/reply_parser.h"

#include <algorithm>
#include <charconv>
#include <limits>

#include "base/check.h"

namespace pinkv {
namespace {

constexpr std::string_view kLineEnd = "\r\n";
constexpr size_t kVerbatimPrefixSize = 4;  // For example "txt:".
constexpr size_t kMaxRenderedBytes = 120;
constexpr size_t kMaxRenderedElements = 8;
constexpr size_t kMaxDigitCount = 20;
constexpr size_t kMaxHeaderSize = 1 + kMaxDigitCount + kLineEnd.size();

char* WriteLine(char* output, std::string_view text) {
  return std::ranges::copy(kLineEnd, std::copy_n(text.begin(), text.size(), output)).out;
}

char* WriteHeader(char* output, char marker, size_t length) {
  *output++ = marker;
  return WriteLine(std::to_chars(output, output + kMaxDigitCount, length).ptr, {});
}

std::optional<int64_t> ParseDecimal(std::string_view text) {
  int64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return value;
}

std::optional<ReplyType> GetReplyType(char marker) {
  switch (marker) {
    case '+':
      return ReplyType::kSimpleString;
    case '-':
    case '!':
      return ReplyType::kError;
    case ':':
      return ReplyType::kInteger;
    case '$':
    case '=':
      return ReplyType::kBulkString;
    case '_':
      return ReplyType::kNull;
    case ',':
      return ReplyType::kDouble;
    case '#':
      return ReplyType::kBoolean;
    case '(':
      return ReplyType::kBigNumber;
    case '*':
      return ReplyType::kArray;
    case '%':
      return ReplyType::kMap;
    case '~':
      return ReplyType::kSet;
    case '>':
      return ReplyType::kPush;
    default:
      return std::nullopt;
  }
}

}  // namespace

void AppendRequest(std::string& output, std::span<const std::string_view> arguments) {
  const size_t old_size = output.size();
  size_t max_size = old_size + kMaxHeaderSize;
  for (const std::string_view argument : arguments) {
    max_size += kMaxHeaderSize + argument.size() + kLineEnd.size();
  }
  output.resize_and_overwrite(max_size, [&](char* data, size_t /*capacity*/) {
    char* end = WriteHeader(data + old_size, '*', arguments.size());
    for (const std::string_view argument : arguments) {
      end = WriteLine(WriteHeader(end, '$', argument.size()), argument);
    }
    return static_cast<size_t>(end - data);
  });
}

ReplyView ReplyView::operator[](size_t index) const {
  PINKV_CHECK(index < size(), "index={} size={}", index, size());
  if (node_->descendant_count == size()) return {node_ + 1 + index, input_};
  Iterator iterator = begin();
  for (; index > 0; --index) ++iterator;
  return *iterator;
}

std::string ReplyView::ToString() const {
  switch (type()) {
    case ReplyType::kNull:
      return "null";
    case ReplyType::kSimpleString:
    case ReplyType::kError:
    case ReplyType::kBulkString:
      return fmt::format("{}{:?}{}", type() == ReplyType::kError ? "error " : "",
                         text().substr(0, kMaxRenderedBytes),
                         text().size() > kMaxRenderedBytes ? "..." : "");
    case ReplyType::kInteger:
    case ReplyType::kDouble:
    case ReplyType::kBoolean:
    case ReplyType::kBigNumber:
      return std::string(text().substr(0, kMaxRenderedBytes));
    default:
      break;
  }
  std::vector<std::string> elements;
  for (size_t index = 0; index < std::min(size(), kMaxRenderedElements); ++index) {
    elements.push_back((*this)[index].ToString());
  }
  if (size() > kMaxRenderedElements) elements.emplace_back("...");
  return fmt::format("[{}]", fmt::join(elements, ", "));
}

Result<bool> ReplyParser::ParseNode(std::string_view input) {
  const std::string_view remaining = input.substr(offset_);
  const auto reject = [&](std::string_view cause) {
    return MakeError(ErrorCode::kMalformed, "malformed reply: {} in {:?}", cause,
                     remaining.substr(0, kMaxRenderedBytes));
  };
  if (remaining.empty()) return false;
  const char marker = remaining.front();
  const std::optional<ReplyType> type = GetReplyType(marker);
  if (!type) return reject("unsupported type marker");
  const size_t newline_index = remaining.find('\n');
  if (newline_index == std::string_view::npos) return false;
  if (remaining[newline_index - 1] != '\r') return reject("LF without CR");

  const std::string_view line = remaining.substr(1, newline_index - kLineEnd.size());
  size_t end_offset = offset_ + newline_index + 1;
  ReplyView::Node node{.type = *type, .text_offset = offset_ + 1, .text_size = line.size()};
  if ((marker == '$' || marker == '*') && line == "-1") {
    node = {};
  } else if (type == ReplyType::kBulkString || marker == '!') {
    const int64_t prefix_size = marker == '=' ? kVerbatimPrefixSize : 0;
    const int64_t length = ParseDecimal(line).value_or(-1);
    if (length < prefix_size) return reject("invalid string length");
    node.text_offset = end_offset + prefix_size;
    node.text_size = length - prefix_size;
    end_offset += length + kLineEnd.size();
    if (end_offset > input.size()) return false;
    if (!input.substr(0, end_offset).ends_with(kLineEnd)) return reject("unterminated string");
  } else if (type >= ReplyType::kArray) {
    const int64_t length = ParseDecimal(line).value_or(-1);
    if (length < 0 || length > std::numeric_limits<int32_t>::max()) {
      return reject("invalid aggregate length");
    }
    node.element_count = type == ReplyType::kMap ? 2 * length : length;
    node.text_size = 0;
  } else if (type == ReplyType::kInteger) {
    const std::optional<int64_t> value = ParseDecimal(line);
    if (!value) return reject("invalid integer");
    node.integer = *value;
  } else if (type == ReplyType::kBoolean) {
    if (line != "t" && line != "f") return reject("invalid boolean");
    node.integer = line == "t";
  } else if (type == ReplyType::kNull && !line.empty()) {
    return reject("invalid null");
  } else if (type == ReplyType::kError && line.starts_with(kPhpredisRefusalPrefix)) {
    node.text_offset += kPhpredisRefusalPrefix.size();
    node.text_size -= kPhpredisRefusalPrefix.size();
  }
  nodes_.push_back(node);
  offset_ = end_offset;
  return true;
}

Result<std::optional<ReplyView>> ReplyParser::Parse(std::string_view input) {
  if (open_aggregates_.empty()) {
    nodes_.clear();
    offset_ = 0;
  }
  do {
    ASSIGN_OR_RETURN(const bool is_complete, ParseNode(input));
    if (!is_complete) return std::nullopt;
    if (nodes_.back().element_count > 0) {
      if (open_aggregates_.size() == kMaxDepth) {
        return MakeError(ErrorCode::kMalformed, "reply is nested more than {} deep", kMaxDepth);
      }
      open_aggregates_.push_back({nodes_.size() - 1, nodes_.back().element_count});
      continue;
    }
    while (!open_aggregates_.empty() && --open_aggregates_.back().remaining_count == 0) {
      const size_t node_index = open_aggregates_.back().node_index;
      nodes_[node_index].descendant_count = nodes_.size() - 1 - node_index;
      open_aggregates_.pop_back();
    }
  } while (!open_aggregates_.empty());
  return ReplyView(nodes_.data(), input.begin());
}

Task<Result<ReplyView>> ReceiveReply(Socket& socket, ReplyParser& parser) {
  while (true) {
    CO_ASSIGN_OR_RETURN(const std::optional<ReplyView> reply, parser.Parse(socket.input()));
    if (reply) {
      socket.Consume(parser.encoded_size());
      co_return *reply;
    }
    CO_RETURN_IF_ERROR(co_await socket.Receive());
  }
}

}  // namespace pinkv
