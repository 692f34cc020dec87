// Reads a snapshot as SnapshotLoader does, for tests and the fuzzer.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "tools/import/snapshot_reader.h"

namespace pinkv {

struct SnapshotContent {
  bool operator==(const SnapshotContent&) const = default;

  std::vector<std::string> commands;  // Each has its arguments joined by spaces.
  std::string error;
};

// The file arrives in pieces of `piece_size` bytes.
inline SnapshotContent ReadSnapshotInPieces(std::string_view file, size_t piece_size,
                                            const SourceScope& scope) {
  using Outcome = SnapshotReader::Outcome;
  SnapshotContent content;
  const auto read_input = [](SnapshotReader& reader, SnapshotReader::Sink sink) {
    Result<Outcome> outcome = Outcome::kContinues;
    while (outcome == Outcome::kContinues) outcome = reader.ReadStep(sink);
    return outcome;
  };
  const auto add_command = [&](SlotId /*slot*/, Arguments arguments) {
    content.commands.push_back(fmt::to_string(fmt::join(arguments, " ")));
  };
  SnapshotReader checker(scope, /*verifies_checksum=*/true);
  SnapshotReader loader(scope, /*verifies_checksum=*/false);
  for (size_t size = 0;; size += piece_size) {
    checker.SetInput(file.substr(0, size), size > file.size());
    const Result<Outcome> outcome = read_input(checker, [](SlotId, Arguments) {});
    loader.SetInput(file.substr(0, checker.checked_size()), outcome == Outcome::kEnd);
    const Result<Outcome> load_outcome = read_input(loader, add_command);
    if (!outcome) content.error = outcome.error().message;
    if (!load_outcome) content.error = "the loader has failed: " + load_outcome.error().message;
    if (!content.error.empty() || load_outcome == Outcome::kEnd) return content;
  }
}

}  // namespace pinkv
