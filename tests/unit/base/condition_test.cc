#include "base/condition.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/condition_registry.h"

namespace pinkv {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;

TEST(ConditionTest, IsListedWithItsLatestDetailUntilClearedOrDestroyed) {
  ConditionRegistry registry;
  Condition condition(registry.GetCopyScope({7}), "second", Severity::kUnhealthy);
  EXPECT_THAT(registry.ListRaised(), IsEmpty());
  condition.Raise("old");
  condition.Raise("two\nlines");
  {
    Condition other(registry.GetNodeScope(), "first", Severity::kWarning);
    other.Raise("detail");
    EXPECT_THAT(registry.ListRaised(),
                ElementsAre(FieldsAre("first", std::nullopt, Severity::kWarning, "detail"),
                            FieldsAre("second", ShardId{7}, Severity::kUnhealthy, "two lines")));
  }
  condition.Clear();
  EXPECT_THAT(registry.ListRaised(), IsEmpty());
}

TEST(ConditionTest, EqualNamesInOneScopeAreListedOnceWithTheHigherSeverity) {
  ConditionRegistry registry;
  Condition warning(registry.GetNodeScope(), "name", Severity::kWarning);
  Condition unhealthy(registry.GetNodeScope(), "name", Severity::kUnhealthy);
  warning.Raise("a");
  unhealthy.Raise("b");
  EXPECT_THAT(registry.ListRaised(),
              ElementsAre(FieldsAre("name", std::nullopt, Severity::kUnhealthy, "b")));
}

TEST(ConditionTest, LogsEachTransitionOnce) {
  Condition condition({.shard = ShardId{7}}, "name", Severity::kWarning);
  testing::internal::CaptureStderr();
  condition.Clear();
  condition.Raise("first");
  condition.Raise("second");
  condition.Clear();
  EXPECT_THAT(testing::internal::GetCapturedStderr(),
              testing::MatchesRegex("[^\n]*shard 7: condition name raised: first\n"
                                    "[^\n]*shard 7: condition name cleared\n"));
}

}  // namespace
}  // namespace pinkv
