// A restart that meets a damaged manifest before the scrubber does.
#include <gtest/gtest.h>

#include "runtime/async/state_file.h"
#include "unit/storage/store/store_test_support.h"

namespace pinkv {
namespace {

TEST(DamagedManifestTest, RestartTakesItFromTheDuplicate) {
  // The magic number, the checksum, the content and the padding.
  for (const uint64_t offset : {1, 8, 30, 4000}) {
    StoreFixture fixture;
    fixture.RunOrDie(SetString(fixture.store(), "key", "value"));
    fixture.TakeCheckpoint();
    SimulatedDisk& disk = fixture.machine().disk();
    const std::string path = fixture.options().directory + "/manifest";
    for (const uint64_t index : {0, 1, 2}) disk.FlipBit(path, offset + index);
    fixture.Restart();
    EXPECT_EQ(GetString(fixture, "key"), "value");
    EXPECT_EQ(disk.ReadFile(path), disk.ReadFile(path + "-duplicate"));
  }
}

TEST(DamagedManifestTest, OutdatedDuplicateIsRefused) {
  StoreFixture fixture;
  const std::string& directory = fixture.options().directory;
  StateFile file(fixture.machine(), directory, "state", 1);
  StateFile duplicate(fixture.machine(), directory, "state-duplicate", 1);
  fixture.RunOrDie(duplicate.Write("version 1"));
  for (const uint64_t offset : {8, 22}) {
    fixture.RunOrDie(file.Write("version 2"));
    fixture.machine().disk().FlipBit(directory + "/state", offset);
    EXPECT_EQ(fixture.Run(file.RecoverContent(duplicate)), std::nullopt);
  }
}

}  // namespace
}  // namespace pinkv
