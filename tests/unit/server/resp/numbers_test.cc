#include "server/resp/numbers.h"

#include <gtest/gtest.h>

#include <bit>
#include <cmath>
#include <limits>

namespace pinkv {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();

TEST(NumbersTest, ParsesOnlyCanonicalIntegers) {
  EXPECT_EQ(ParseInteger("0"), 0);
  EXPECT_EQ(ParseInteger("-9223372036854775808"), std::numeric_limits<int64_t>::min());
  for (const char* text : {"", "-", "-0", "01", "+1", " 1", "1 ", "1.0", "9223372036854775808"}) {
    EXPECT_EQ(ParseInteger(text), std::nullopt) << text;
  }
}

TEST(NumbersTest, ParsesFloatingPoint) {
  EXPECT_EQ(ParseDouble("+1.5e1"), 15);
  EXPECT_EQ(ParseDouble("0e12"), 0);
  EXPECT_EQ(ParseDouble("+Inf"), kInfinity);
  EXPECT_EQ(ParseSaturatingDouble("-1e400"), -kInfinity);
  EXPECT_EQ(ParseLongDouble("1e400"), 1e400L);
  for (const char* text : {"", "+", "+-1", " 1", "1 ", "nan", "1e5000", "1e-5000", "1x"}) {
    EXPECT_EQ(ParseDouble(text), std::nullopt) << text;
    EXPECT_EQ(ParseLongDouble(text), std::nullopt) << text;
  }
}

// Each text is a ZSCORE reply of Valkey 9.1.
TEST(NumbersTest, FormatsDoublesLikeValkey) {
  for (const char* text :
       {"0", "-0", "-17", "inf", "-inf", "4000000000000000000", "5e+18", "123456789012345680000",
        "1.2345678e+25", "0.1", "0.000001", "1e-7", "1.2345678e-4", "0.0012345678912",
        "1234567.125", "1.234512345678e+4", "123.123456789", "1.5e+300", "5e-324"}) {
    DoubleBuffer buffer;
    EXPECT_EQ(FormatDouble(*ParseDouble(text), buffer), text);
  }
}

TEST(NumbersTest, FormattedDoublesRoundTrip) {
  for (uint64_t index = 0; index < 200000; ++index) {
    const auto value = std::bit_cast<double>(index * 0x9e3779b97f4a7c15);
    if (std::isnan(value)) continue;
    DoubleBuffer buffer;
    ASSERT_EQ(ParseDouble(FormatDouble(value, buffer)), value);
  }
}

TEST(NumbersTest, FormatsLongDoublesWithoutExponent) {
  EXPECT_EQ(FormatLongDouble(10.5L + 0.1L), "10.6");
  EXPECT_EQ(FormatLongDouble(5e3L), "5000");
  EXPECT_EQ(FormatLongDouble(-1e-30L), "0");
  constexpr long double kLowest = std::numeric_limits<long double>::lowest();
  EXPECT_EQ(ParseLongDouble(FormatLongDouble(kLowest)), kLowest);
}

}  // namespace
}  // namespace pinkv
