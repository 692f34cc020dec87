// Parses a replication stream, and passes its commands to a ShardWriter.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <string>
#include <vector>

#include "server/resp/request_parser.h"
#include "tools/import/command_translator.h"
#include "tools/import/shard_writer.h"

namespace pinkv {

class StreamApplier {
 public:
  // When the source wrote the command that ends at an offset.
  using Clock = absl::FunctionRef<UnixMillis(uint64_t)>;

  // The stream continues at the applied offset of `writer`. Both outlive the applier.
  StreamApplier(ShardWriter& writer, const SourceScope& scope);

  void set_dialect(SourceDialect dialect) { translator_.set_dialect(dialect); }
  // The caller appends the stream's next bytes.
  std::string& input() { return input_; }
  // Applies and removes the complete commands. It keeps a MULTI block until its end has arrived,
  // unless that block is large.
  Task<Status> ApplyInput(Clock get_time);

 private:
  // The size of the prefix of the input that can be applied.
  Result<size_t> FindApplicableSize();

  ShardWriter& writer_;
  CommandTranslator translator_;
  std::string input_;
  uint64_t input_offset_;  // The stream's offset before the input's first byte.
  std::vector<std::string_view> arguments_;
  RequestParser parser_;
  bool is_in_block_ = false;

  // These run ahead.
  RequestParser scanner_;
  size_t scanned_size_ = 0;
  bool is_scanner_in_block_ = false;
};

}  // namespace pinkv
