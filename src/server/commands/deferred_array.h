// An array in a reply whose length is known only after its last element.
#pragma once

#include <cstdint>

#include "server/commands/command.h"

namespace pinkv {

// It starts at the present end of the reply.
class DeferredArray {
 public:
  explicit DeferredArray(CommandContext& context)
      : context_(context), offset_(context.reply.size()) {}

  uint64_t size() const { return size_; }
  // For each element that the caller writes, or each pair of a map.
  void CountElement() { ++size_; }
  // Inserts the header before the elements.
  Task<> WriteHeader(bool is_map = false) {
    ReplyWriter& reply = context_.reply;
    const size_t header_offset = reply.size();
    is_map ? reply.WriteMapHeader(size_) : reply.WriteArrayHeader(size_);
    return reply.MoveHeader(context_.transaction.runtime(), header_offset, offset_);
  }

 private:
  CommandContext& context_;
  size_t offset_;
  uint64_t size_ = 0;
};

}  // namespace pinkv
