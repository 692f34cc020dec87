#include "tools/import/spool.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <random>

#include "unit/result_support.h"
#include "unit/temporary_directory.h"

namespace pinkv {
namespace {

TEST(StreamSpoolTest, BytesKeepTheirOrderBetweenMemoryAndFile) {
  const TemporaryDirectory directory;
  StreamSpool spool(directory.path());
  std::mt19937 random(1);
  std::string expected;
  std::string actual;
  for (int step = 0; step < 600; ++step) {
    // Phases of mostly appending alternate with phases of mostly taking.
    if (random() % 10 < (step / 150 % 2 == 0 ? 9 : 1)) {
      const std::string bytes(random() % 400'000, static_cast<char>(step));
      Unwrap(spool.Append(bytes));
      expected += bytes;
    } else {
      Unwrap(spool.TakeBytes(actual));
    }
    ASSERT_EQ(spool.empty(), actual.size() == expected.size());
  }
  EXPECT_TRUE(std::filesystem::is_empty(directory.path()));
  while (!spool.empty()) Unwrap(spool.TakeBytes(actual));
  EXPECT_TRUE(actual == expected);
}

}  // namespace
}  // namespace pinkv
