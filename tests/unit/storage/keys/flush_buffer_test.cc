#include <cstdlib>

#include "runtime/async/low_memory_mode.h"
#include "unit/storage/keys/index_fixture.h"

namespace pinkv {
namespace {

// The records fit in `flush_buffer_bytes`, but their bookkeeping takes 2.4 times that.
int CountSegmentsOfSmallRecords() {
  EnableLowMemoryMode();
  IndexFixture fixture;
  fixture.context->segment_size_bytes = fixture.context->flush_buffer_bytes = 64 * kKiB;
  for (uint64_t number = 0; number < 1200; ++number) fixture.Put(number, 1);
  fixture.TakeCheckpoint();
  return static_cast<int>(fixture.snapshot.files.size());
}

// The mode cannot be disabled, so it runs in a new process.
TEST(FlushBufferDeathTest, LowMemoryModeLimitsTheRecordCount) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(std::_Exit(CountSegmentsOfSmallRecords()), testing::ExitedWithCode(3), "");
}

}  // namespace
}  // namespace pinkv
