#include "load/counter_model.h"

#include <gtest/gtest.h>

namespace pinkv::bench {
namespace {

class CounterModelTest : public testing::Test {
 protected:
  Verdict ReadValue(int64_t value) { return model_.CheckRead(0, model_.GetLowerBound(0), value); }
  Verdict AcknowledgeIncrement(uint32_t lower_bound, int64_t result) {
    return model_.FinishIncrement(0, lower_bound, Outcome::kAcknowledged, result);
  }

  CounterModel model_{1};
};

TEST_F(CounterModelTest, ConcurrentIncrementsReturnDistinctResultsInAnyOrder) {
  for (int count = 0; count < 4; ++count) EXPECT_EQ(model_.BeginIncrement(0), 0);
  EXPECT_TRUE(AcknowledgeIncrement(0, 3));
  EXPECT_TRUE(AcknowledgeIncrement(0, 1));
  EXPECT_FALSE(AcknowledgeIncrement(0, 1));
  EXPECT_FALSE(AcknowledgeIncrement(0, 3));
}

TEST_F(CounterModelTest, CountsLostIncrementsAndRejectsDuplicates) {
  for (int result = 1; result <= 5; ++result)
    EXPECT_TRUE(AcknowledgeIncrement(model_.BeginIncrement(0), result));
  EXPECT_EQ(ReadValue(2).error().missing_write_count, 3);
  EXPECT_FALSE(ReadValue(6));
  EXPECT_TRUE(ReadValue(5));
}

TEST_F(CounterModelTest, UnknownIncrementStaysOnceSeen) {
  EXPECT_TRUE(model_.FinishIncrement(0, model_.BeginIncrement(0), Outcome::kUnknown, 0));
  EXPECT_TRUE(ReadValue(0));
  EXPECT_TRUE(ReadValue(1));
  EXPECT_FALSE(ReadValue(0));
}

TEST_F(CounterModelTest, RefusedIncrementMustNeverBeSeen) {
  EXPECT_TRUE(model_.FinishIncrement(0, model_.BeginIncrement(0), Outcome::kRefused, 0));
  EXPECT_FALSE(ReadValue(1));
  const uint32_t lower_bound = model_.BeginIncrement(0);
  EXPECT_TRUE(ReadValue(1));
  EXPECT_FALSE(model_.FinishIncrement(0, lower_bound, Outcome::kRefused, 0));
}

}  // namespace
}  // namespace pinkv::bench
