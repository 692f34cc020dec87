#include "load/workload.h"

#include <gmock/gmock.h>

#include <cmath>

#include "load/command_line.h"

namespace pinkv::bench {
namespace {

constexpr int kDrawCount = 200'000;

TEST(ZipfDistributionTest, MatchesExactProbabilities) {
  constexpr uint32_t kCount = 20;
  for (const double exponent : {0.0, 0.99, 1.0, 2.0}) {
    Random random(1);
    const ZipfDistribution distribution(kCount, exponent);
    std::vector<double> frequencies(kCount);
    for (int draw = 0; draw < kDrawCount; ++draw)
      frequencies.at(distribution.DrawIndex(random)) += 1.0 / kDrawCount;
    double total_weight = 0;
    for (uint32_t rank = 1; rank <= kCount; ++rank) total_weight += std::pow(rank, -exponent);
    for (uint32_t rank = 1; rank <= kCount; ++rank) {
      EXPECT_NEAR(frequencies[rank - 1], std::pow(rank, -exponent) / total_weight, 0.004);
    }
  }
}

TEST(ValueCodecTest, DetectsEveryChangedByteAndTruncation) {
  const ValueCodec codec(1, {12, 40});
  std::string buffer;
  for (uint32_t version = 0; version < 100; ++version) {
    const std::string value(codec.GenerateValue(7, version, buffer));
    EXPECT_EQ(codec.DecodeVersion(7, value), version);
    EXPECT_FALSE(codec.DecodeVersion(8, value));
    for (size_t index = 0; index < value.size(); ++index) {
      std::string corrupted = value;
      corrupted[index] ^= 1;
      EXPECT_FALSE(codec.DecodeVersion(7, corrupted));
      EXPECT_FALSE(codec.DecodeVersion(7, value.substr(0, index)));
    }
  }
}

TEST(WorkloadTest, DataSizeDeterminesKeyCount) {
  const Options options{.dataset = {.data_bytes = 10'000'000}, .workload = "set"};
  const uint32_t key_count = Workload::Create(options).value().keyspaces().front()->size();
  const ValueCodec codec(1, options.dataset.value_sizes);
  std::string buffer;
  size_t total_bytes = 0;
  for (uint32_t id = 0; id < key_count; ++id)
    total_bytes += codec.GenerateValue(id, 0, buffer).size();
  EXPECT_NEAR(total_bytes, 10'000'000, 200'000);
}

TEST(WorkloadTest, NestedWeightsDetermineShares) {
  const Workload workload = Workload::Create({.workload = "leaderboard=3,incr"}).value();
  Random random(1);
  std::map<Action, double> shares;
  for (int draw = 0; draw < kDrawCount; ++draw)
    shares[workload.DrawCommand(random).action] += 1.0 / kDrawCount;
  EXPECT_NEAR(shares[Action::kIncr], 0.25, 0.005);
  EXPECT_NEAR(shares[Action::kZincrby], 0.75 * 0.7, 0.005);
}

TEST(WorkloadTest, RejectsInvalidSpecifications) {
  for (const char* specification : {"", "carts", "set=0", "set=nan", "set=", "set,"}) {
    EXPECT_FALSE(Workload::Create({.workload = specification})) << specification;
  }
}

TEST(CommandLineTest, ParsesUnitsListsAndRanges) {
  const Options options =
      ParseCommandLine({"--seed=a:1,b:2", "--duration=1.5m", "--interval=100ms", "--data-size=2GiB",
                        "--value-size=256", "--slots=5-9", "--durability=wait", "--connections=2"})
          .value()
          .value();
  EXPECT_THAT(options.seeds, testing::ElementsAre(Endpoint{"a", 1}, Endpoint{"b", 2}));
  EXPECT_EQ(options.duration, 90s);
  EXPECT_EQ(options.report_interval, 100ms);
  EXPECT_EQ(options.dataset.data_bytes, 2 * kGiB);
  EXPECT_EQ(options.dataset.value_sizes.ComputeMean(), 256);
  EXPECT_EQ(options.dataset.slots, (SlotRange{{5}, {9}}));
  EXPECT_EQ(options.durability, Durability::kWait);
  EXPECT_EQ(options.thread_count, 2);
}

TEST(CommandLineTest, ErrorNamesInvalidFlag) {
  for (const std::string argument :
       {"--slots=9-5", "--slots=16384", "--value-size=4", "--keys=0", "--zipf=nan",
        "--duration=soon", "--durability=fsync", "--key-prefix={a}"}) {
    const auto options = ParseCommandLine({argument});
    ASSERT_FALSE(options) << argument;
    EXPECT_THAT(options.error().message,
                testing::HasSubstr(argument.substr(0, argument.find('='))));
  }
}

}  // namespace
}  // namespace pinkv::bench
