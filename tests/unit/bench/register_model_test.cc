#include "load/register_model.h"

#include <gtest/gtest.h>

#include "load/random.h"

namespace pinkv::bench {
namespace {

using Access = RegisterModel::Access;

class RegisterModelTest : public testing::Test {
 protected:
  uint32_t BeginRead() { return model_.BeginAccess(0, Access::kRead); }
  uint32_t BeginStore() { return model_.BeginAccess(0, Access::kStore); }
  // A `version` of nullopt means that the register was absent.
  bool FinishRead(uint32_t start_time, std::optional<uint32_t> version) {
    return model_
        .FinishAccess(0, Access::kRead, start_time, Outcome::kAcknowledged,
                      Observation{version.has_value(), version})
        .has_value();
  }
  bool FinishStore(uint32_t version, Outcome outcome = Outcome::kAcknowledged) {
    return model_.FinishAccess(0, Access::kStore, version, outcome, {}).has_value();
  }
  bool ReadVersion(std::optional<uint32_t> version) { return FinishRead(BeginRead(), version); }
  uint32_t StoreVersion(Outcome outcome = Outcome::kAcknowledged) {
    const uint32_t version = BeginStore();
    EXPECT_TRUE(FinishStore(version, outcome));
    return version;
  }

  RegisterModel model_{1};
};

TEST_F(RegisterModelTest, RejectsStaleMissingAndUnwrittenVersions) {
  const uint32_t version = StoreVersion();
  EXPECT_FALSE(ReadVersion(0));
  EXPECT_FALSE(ReadVersion(std::nullopt));
  EXPECT_FALSE(ReadVersion(version + 1));
  EXPECT_TRUE(ReadVersion(version));
}

TEST_F(RegisterModelTest, FirstReadOrdersConcurrentWrites) {
  const uint32_t first = BeginStore();
  const uint32_t second = BeginStore();
  EXPECT_TRUE(FinishStore(first) && FinishStore(second));
  EXPECT_TRUE(ReadVersion(first));
  EXPECT_FALSE(ReadVersion(second));
}

TEST_F(RegisterModelTest, ReadsDoNotGoBackwardDuringWrite) {
  const uint32_t version = BeginStore();
  const uint32_t early_read = BeginRead();
  EXPECT_TRUE(ReadVersion(version));
  EXPECT_FALSE(ReadVersion(0));
  EXPECT_TRUE(FinishRead(early_read, 0));
}

TEST_F(RegisterModelTest, SlowReadSeesOnlyVersionsOfItsOwnInterval) {
  const uint32_t early_read = BeginRead();
  const uint32_t version = StoreVersion();
  StoreVersion();
  const uint32_t late_read = BeginRead();
  for (int count = 0; count < 100; ++count) StoreVersion();
  EXPECT_FALSE(FinishRead(late_read, version));
  EXPECT_TRUE(FinishRead(early_read, version));
}

TEST_F(RegisterModelTest, UnknownWriteMayTakeEffectLateButOnlyOnce) {
  const uint32_t unknown = StoreVersion(Outcome::kUnknown);
  EXPECT_TRUE(ReadVersion(0));
  EXPECT_TRUE(ReadVersion(StoreVersion()));
  EXPECT_TRUE(ReadVersion(unknown));
  StoreVersion();
  EXPECT_FALSE(ReadVersion(unknown));
}

TEST_F(RegisterModelTest, RefusedWriteMustNeverBeSeen) {
  EXPECT_FALSE(ReadVersion(StoreVersion(Outcome::kRefused)));
  const uint32_t version = BeginStore();
  EXPECT_TRUE(ReadVersion(version));
  EXPECT_FALSE(FinishStore(version, Outcome::kRefused));
}

// Each request passes through three steps in random interleaving: send, execute and finish. One
// with an unknown outcome finishes before it executes.
TEST_F(RegisterModelTest, AcceptsRandomLinearizableHistories) {
  struct Client {
    int step = 0;
    Access access{};
    Outcome outcome{};
    uint32_t start_time = 0;
    std::optional<Observation> observation;
  };
  Random random(1);
  std::vector<Client> clients(6);
  std::optional<uint32_t> stored_version = 0;
  for (int count = 0; count < 300'000; ++count) {
    Client& client = clients[random.DrawBelow(clients.size())];
    if (client.step == 0) {
      client = {.access = static_cast<Access>(random.DrawBelow(3))};
      if (random.DrawBelow(100) == 0) client.outcome = static_cast<Outcome>(random.DrawBelow(3));
      client.start_time = model_.BeginAccess(0, client.access);
    } else if (client.step == (client.outcome == Outcome::kUnknown ? 1 : 2)) {
      ASSERT_TRUE(model_.FinishAccess(0, client.access, client.start_time, client.outcome,
                                      client.observation));
    } else if (client.outcome != Outcome::kRefused) {
      if (client.outcome == Outcome::kAcknowledged) {
        client.observation = {stored_version.has_value(),
                              client.access == Access::kRead ? stored_version : std::nullopt};
      }
      if (client.access == Access::kStore) stored_version = client.start_time;
      if (client.access == Access::kDelete) stored_version.reset();
    }
    client.step = (client.step + 1) % 3;
  }
}

}  // namespace
}  // namespace pinkv::bench
