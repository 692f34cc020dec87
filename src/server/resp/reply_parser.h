// The client side of RESP2 and RESP3: encoding requests and parsing replies.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "runtime/async/network.h"

namespace pinkv {

// A node adds it to the TRYAGAIN or TRYAGAINLATER of a client that may be phpredis. ReplyParser
// removes it.
inline constexpr std::string_view kPhpredisRefusalPrefix = "CLUSTERDOWN-";

// Appends one command, as an array of bulk strings.
void AppendRequest(std::string& output, std::span<const std::string_view> arguments);
inline void AppendRequest(std::string& output, std::initializer_list<std::string_view> arguments) {
  AppendRequest(output, std::span(arguments.begin(), arguments.size()));
}

enum class ReplyType : uint8_t {
  kSimpleString,
  kError,  // Simple or bulk.
  kInteger,
  kBulkString,  // Also a verbatim string, without its format prefix.
  kNull,        // Also the RESP2 null string and null array.
  kDouble,
  kBoolean,
  kBigNumber,
  kArray,
  kMap,
  kSet,
  kPush,
};

// A parsed reply, or an element of one. It points into its parser and that parser's input, and is
// valid until either changes.
class ReplyView {
 public:
  class Iterator;

  ReplyType type() const { return node_->type; }
  // The content of a string or an error, or a number as it was written. Otherwise empty.
  std::string_view text() const { return {input_ + node_->text_offset, node_->text_size}; }
  // The value of kInteger, or 0 or 1 for kBoolean. Otherwise 0.
  int64_t integer() const { return node_->integer; }

  // The element count of an aggregate; otherwise 0. A map's keys and values alternate.
  size_t size() const { return node_->element_count; }
  // Requires index < size(). Takes constant time unless the elements are themselves aggregates.
  ReplyView operator[](size_t index) const;
  Iterator begin() const;
  Iterator end() const;

  // An abbreviated, escaped rendering for messages, such as `["a", 1, null]`.
  std::string ToString() const;

 private:
  friend class ReplyParser;

  // Nodes are stored in pre-order. They hold offsets because incomplete input may move.
  struct Node {
    ReplyType type = ReplyType::kNull;
    uint32_t element_count = 0;
    size_t descendant_count = 0;
    size_t text_offset = 0;
    size_t text_size = 0;
    int64_t integer = 0;
  };

  ReplyView(const Node* node, const char* input) : node_(node), input_(input) {}

  const Node* node_;
  const char* input_;
};

class ReplyView::Iterator {
 public:
  explicit Iterator(ReplyView element) : element_(element) {}

  ReplyView operator*() const { return element_; }
  Iterator& operator++() {
    element_.node_ += element_.node_->descendant_count + 1;
    return *this;
  }
  bool operator==(const Iterator& other) const { return element_.node_ == other.element_.node_; }

 private:
  ReplyView element_;
};

inline ReplyView::Iterator ReplyView::begin() const { return Iterator({node_ + 1, input_}); }
inline ReplyView::Iterator ReplyView::end() const { return ++Iterator(*this); }

// An incremental parser for one connection's replies. It copies no payload, and its memory is
// proportional to the bytes received, not to announced lengths. RESP3 attributes and streamed
// types are rejected.
class ReplyParser {
 public:
  static constexpr size_t kMaxDepth = 64;

  // Parses the reply at the start of `input`. On nullopt, call again with the same bytes followed
  // by more; complete elements are not parsed again. After a reply, drop encoded_size() bytes from
  // the input. After an error (kMalformed), discard the parser and the connection.
  Result<std::optional<ReplyView>> Parse(std::string_view input);

  // The length of the reply that Parse just returned.
  size_t encoded_size() const { return offset_; }

 private:
  struct OpenAggregate {
    size_t node_index;
    uint32_t remaining_count;
  };

  // Appends the node at offset_ and advances past it. Returns false if it is incomplete.
  Result<bool> ParseNode(std::string_view input);

  std::vector<ReplyView::Node> nodes_;
  std::vector<OpenAggregate> open_aggregates_;
  size_t offset_ = 0;
};

// Receives and consumes one reply. It is valid until the next Receive on `socket` or use of
// `parser`. An error reply is a successful result of type kError.
Task<Result<ReplyView>> ReceiveReply(Socket& socket, ReplyParser& parser);

}  // namespace pinkv
