#include "tools/import/stream_applier.h"

#include "server/commands/arguments.h"

namespace pinkv {
namespace {

constexpr size_t kMaxBufferedBlockBytes = 4 * kMiB;
// Above Redis' own defaults, so that the translator can name the key of an oversized command.
constexpr RequestLimits kStreamLimits{
    .max_argument_count = INT32_MAX, .max_bulk_bytes = 1 * kGiB, .max_request_bytes = 2 * kGiB};

}  // namespace

StreamApplier::StreamApplier(ShardWriter& writer, const SourceScope& scope)
    : writer_(writer),
      translator_(scope, writer.progress().stream_database),
      input_offset_(writer.progress().applied_offset) {
  parser_.set_limits(kStreamLimits);
  scanner_.set_limits(kStreamLimits);
}

Result<size_t> StreamApplier::FindApplicableSize() {
  size_t applicable_size = 0;
  while (scanned_size_ < input_.size()) {
    arguments_.clear();
    const Result<size_t> size =
        scanner_.Parse(std::string_view(input_).substr(scanned_size_), arguments_);
    if (!size) {
      return MakeError(ErrorCode::kLimitExceeded, "cannot parse the stream at offset {}: {}",
                       input_offset_ + scanned_size_, size.error());
    }
    if (*size == 0) break;
    scanned_size_ += *size;
    if (arguments_.size() == 1 && IsKeyword(arguments_[0], "multi")) is_scanner_in_block_ = true;
    if (arguments_.size() == 1 && IsKeyword(arguments_[0], "exec")) is_scanner_in_block_ = false;
    if (!is_scanner_in_block_ || scanned_size_ - applicable_size > kMaxBufferedBlockBytes) {
      applicable_size = scanned_size_;
    }
  }
  return applicable_size;
}

Task<Status> StreamApplier::ApplyInput(Clock get_time) {
  using Effect = CommandTranslator::Effect;
  CO_ASSIGN_OR_RETURN(const size_t applicable_size, FindApplicableSize());
  for (std::string_view input(input_.data(), applicable_size); !input.empty();) {
    arguments_.clear();
    CO_ASSIGN_OR_RETURN(const size_t size, parser_.Parse(input, arguments_));
    input.remove_prefix(size);
    // Each part of a command gets the offset of one of the command's bytes.
    uint64_t part_offset = input_offset_;
    input_offset_ += size;
    if (arguments_.empty()) continue;
    const Result<Effect> effect = translator_.TranslateCommand(
        arguments_, [&] { return get_time(input_offset_); },
        [&](SlotId slot, Arguments part) { writer_.ApplyCommand(slot, part, ++part_offset); });
    if (effect == Effect::kBeginsBlock) is_in_block_ = true;
    if (effect == Effect::kEndsBlock) is_in_block_ = false;
    if (!is_in_block_ || !effect) writer_.EndTransaction();
    CO_RETURN_IF_ERROR(effect);
    if (effect == Effect::kDeletesAllKeys) {
      CO_RETURN_IF_ERROR(co_await writer_.DeleteAllKeys(input_offset_));
    }
  }
  if (applicable_size > 0) writer_.MarkApplied(input_offset_, translator_.database());
  input_.erase(0, applicable_size);
  scanned_size_ -= applicable_size;
  co_return {};
}

}  // namespace pinkv
