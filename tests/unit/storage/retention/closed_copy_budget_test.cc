#include <gtest/gtest.h>

#include "storage/retention/lease_budget.h"

namespace pinkv {
namespace {

TEST(ClosedCopyBudgetTest, ClosedCopyKeepsItsChargeUntilItIsForgotten) {
  LeaseBudget budget(100);
  LeaseBudget::Account(budget, [] {}).Restore("closed", 70);
  LeaseBudget::Account open(budget, [] {});
  EXPECT_TRUE(open.TryCharge({.disk_bytes = 30}));
  EXPECT_FALSE(open.TryCharge({.disk_bytes = 31}));
  budget.ForgetCopy("closed");
  EXPECT_TRUE(open.TryCharge({.disk_bytes = 100}));
}

TEST(ClosedCopyBudgetTest, NoChargeRisesWhileACopyIsUnread) {
  LeaseBudget budget(100);
  budget.ExpectCopy("unread");
  LeaseBudget::Account open(budget, [] {});
  EXPECT_FALSE(open.TryCharge({.disk_bytes = 1}));
  LeaseBudget::Account unread(budget, [] {});
  unread.Restore("unread", 10);
  EXPECT_TRUE(open.TryCharge({.disk_bytes = 90}));
}

TEST(ClosedCopyBudgetTest, ChargesRiseBesideTheBoundOfAnUnreadCopy) {
  LeaseBudget budget(100);
  budget.ExpectCopy("unread");
  budget.BoundExpectedCharge("unread", 30);
  LeaseBudget::Account open(budget, [] {});
  EXPECT_TRUE(open.TryCharge({.disk_bytes = 70}));
  EXPECT_FALSE(open.TryCharge({.disk_bytes = 71}));
}

}  // namespace
}  // namespace pinkv
