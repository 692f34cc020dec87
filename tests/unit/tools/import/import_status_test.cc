#include "tools/import/import_status.h"

#include <gtest/gtest.h>

#include <string>
#include <utility>

namespace pinkv {
namespace {

constexpr const char* kUrl = "redis://cache:6379";

// Slot 0 is in `state` and has `source`. The other slots still follow.
ImportStatus SummarizePartlyEndedImport(SessionState state, std::string source) {
  const SourceSession following{.number = 1, .kind = SourceKind::kImport, .source = kUrl};
  SourceSession ended = following;
  ended.state = state;
  ended.source = std::move(source);
  const SlotSet first_slot(SlotId{0});
  return SummarizeImport({.sessions = {{~first_slot, following}, {first_slot, ended}}}, 0).value();
}

TEST(ImportStatusTest, InterruptedFinishKeepsTheWriteDigest) {
  const ImportStatus status =
      SummarizePartlyEndedImport(SessionState::kFinished, FormatFinishedSource(kUrl, UINT64_MAX));
  EXPECT_EQ(GetStateName(status.state), "finishing");
  EXPECT_EQ(status.source, kUrl);
  EXPECT_EQ(status.write_digest, UINT64_MAX);
}

TEST(ImportStatusTest, InterruptedAbortIsNotReportedAsCopying) {
  const ImportStatus status = SummarizePartlyEndedImport(SessionState::kAborted, kUrl);
  EXPECT_EQ(GetStateName(status.state), "aborting");
}

}  // namespace
}  // namespace pinkv
