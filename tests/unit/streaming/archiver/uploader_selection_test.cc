#include "streaming/archiver/uploader_selection.h"

#include <gtest/gtest.h>

#include <array>

namespace pinkv::archive {
namespace {

constexpr std::array<CopyId, 3> kCopies = {{{1}, {2}, {3}}};

class UploaderSelectionTest : public testing::Test {
 protected:
  // Returns the uploader after `duration` and one reply.
  uint64_t Update(Duration duration, std::optional<UploaderStatus> status) {
    now_ += duration;
    selection_.Update(now_, kCopies, status ? &*status : nullptr);
    return selection_.uploader().value;
  }
  UploaderStatus MakeAdvance(CopyId snapshot_source = {}) {
    end_.address = end_.address + 1;
    return {.archived_end = LogPoint{.position = end_}, .snapshot_source = snapshot_source};
  }

  MonotonicTime now_;
  LogPosition end_;
  UploaderSelection selection_{kCopies[0], now_};
};

TEST_F(UploaderSelectionTest, ReplacesASilentUploaderAndReturnsToTheSnapshotsSource) {
  EXPECT_EQ(Update(1s, std::nullopt), 1);
  EXPECT_EQ(Update(1s, std::nullopt), 2);
  EXPECT_EQ(Update(2s, MakeAdvance(kCopies[0])), 2);
  EXPECT_EQ(Update(1min, MakeAdvance(kCopies[0])), 1);
}

TEST_F(UploaderSelectionTest, DoublesTheStallTimeoutUntilAnUploadSucceeds) {
  EXPECT_EQ(Update(4s, UploaderStatus{}), 2);
  EXPECT_EQ(Update(7s, UploaderStatus{}), 2);
  EXPECT_EQ(Update(1s, UploaderStatus{}), 3);
  EXPECT_EQ(Update(15s, MakeAdvance()), 3);
  EXPECT_EQ(Update(4s, UploaderStatus{}), 1);
}

TEST_F(UploaderSelectionTest, PermitsAGapOnlyAfterEveryCopyHasFailed) {
  const UploaderStatus lacks_log{.missing_end = end_};
  EXPECT_EQ(Update(0s, lacks_log), 2);
  EXPECT_EQ(Update(2s, std::nullopt), 3);
  EXPECT_FALSE(selection_.abandoned_end());
  EXPECT_EQ(Update(0s, lacks_log), 3);
  EXPECT_EQ(selection_.abandoned_end(), end_);
  Update(1s, MakeAdvance());
  EXPECT_FALSE(selection_.abandoned_end());
}

TEST_F(UploaderSelectionTest, PermitsNoGapWhileAStalledCopyHasTheLog) {
  const UploaderStatus has_log = MakeAdvance();
  const UploaderStatus lacks_log{.missing_end = end_};
  ASSERT_EQ(Update(0s, has_log), 1);
  for (int round = 0; round < 3; ++round) {
    EXPECT_EQ(Update(2min, has_log), 2);
    EXPECT_EQ(Update(0s, lacks_log), 3);
    EXPECT_EQ(Update(2s, std::nullopt), 1);
    EXPECT_FALSE(selection_.abandoned_end());
  }
  EXPECT_EQ(Update(0s, lacks_log), 1);
  EXPECT_EQ(selection_.abandoned_end(), end_);
}

TEST_F(UploaderSelectionTest, WithdrawsTheGapOnceAReturningCopyHasTheLog) {
  const UploaderStatus has_log = MakeAdvance();
  const UploaderStatus lacks_log{.missing_end = end_};
  Update(0s, has_log);
  Update(0s, lacks_log);
  Update(2s, std::nullopt);
  ASSERT_EQ(Update(0s, lacks_log), 3);
  ASSERT_TRUE(selection_.abandoned_end());
  ASSERT_EQ(Update(2min, UploaderStatus{}), 1);
  ASSERT_EQ(Update(2min, UploaderStatus{}), 2);
  Update(0s, has_log);
  EXPECT_FALSE(selection_.abandoned_end());
}

}  // namespace
}  // namespace pinkv::archive
