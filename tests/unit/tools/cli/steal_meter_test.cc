#include "tools/cli/steal_meter.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "tools/cli/files.h"
#include "unit/result_support.h"
#include "unit/temporary_directory.h"

namespace pinkv {
namespace {

class StealMeterTest : public testing::Test {
 protected:
  // Returns the ratio after `second_count` seconds at these percentages of a core.
  double RunMachine(int second_count, int64_t busy_percent, int64_t stolen_percent) {
    double ratio = 0;
    for (int index = 0; index < second_count; ++index) {
      busy_ticks_ += busy_percent * sysconf(_SC_CLK_TCK) / 100;
      stolen_ticks_ += stolen_percent * sysconf(_SC_CLK_TCK) / 100;
      Unwrap(WriteTextFile(path_, fmt::format("cpu  {} 0 0 {} 0 0 0 {} 0 0\n", busy_ticks_,
                                              9 * busy_ticks_, stolen_ticks_)));
      ratio = meter_.MeasureRatio(now_ += 1s);
    }
    return ratio;
  }

 private:
  TemporaryDirectory directory_;
  std::string path_ = directory_.path() + "/stat";
  StealMeter meter_{path_};
  MonotonicTime now_ = MonotonicTime{} + 1h;
  int64_t busy_ticks_ = 5'000'000;
  int64_t stolen_ticks_ = 5'000'000;
};

TEST_F(StealMeterTest, FollowsLastingStealAndDampensABurst) {
  EXPECT_EQ(RunMachine(60, 150, 0), 0);
  EXPECT_LT(RunMachine(2, 150, 150), 0.15);
  EXPECT_NEAR(RunMachine(90, 150, 150), 0.5, 0.01);
}

TEST_F(StealMeterTest, IdleMachineHasNoRatio) { EXPECT_EQ(RunMachine(60, 5, 5), 0); }

TEST_F(StealMeterTest, MissingFileGivesNoRatio) {
  EXPECT_EQ(StealMeter("/missing").MeasureRatio(MonotonicTime{} + 1h), 0);
}

}  // namespace
}  // namespace pinkv
