// Parses arbitrary bytes as a group index, a loss marker, and an intact or damaged range block.
// Every checksum is valid, so only the structural checks keep a view within the input.
#include <fuzzer/FuzzedDataProvider.h>

#include "base/check.h"
#include "storage/range/damaged_block.h"
#include "storage/range/key_encoding.h"

namespace pinkv::range {
namespace {

void CheckEntry(const Entry& entry, std::string_view bytes) {
  PINKV_CHECK(entry.key.begin() >= bytes.begin() && entry.key.end() <= entry.value.begin() &&
              entry.value.begin() <= entry.value.end() && entry.value.end() <= bytes.end());
}

void ReadDamagedBlock(const std::string& bytes, RunVersion version, KeySpaceId space_id) {
  const auto group = std::make_shared<BlockGroup>();
  group->version = version;
  group->AddBlock("", bytes.size(), {});
  group->filter = std::string(64, '\xff');
  PageBlock block{group, {.group = group.get(), .space_id = space_id}, 0, std::nullopt};
  std::string_view previous_key;
  for (const Entry& entry : block.FindIntactEntries(bytes, /*salt=*/1)) {
    CheckEntry(entry, bytes);
    PINKV_CHECK(std::exchange(previous_key, entry.key) < entry.key && !block.MayHide(entry.key));
  }
  for (const Entry& entry : ListSurvivingEntries(bytes, version)) CheckEntry(entry, bytes);
  std::ignore = DamagedBlock(block, /*salt=*/1, bytes).MakeGuess();
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  const auto space_id = static_cast<KeySpaceId>(input.ConsumeIntegralInRange(0, 3));
  const RunVersion version = input.ConsumeBool() ? RunVersion::kVersion1 : RunVersion::kVersion2;
  std::string bytes = input.ConsumeRemainingBytesAsString();
  std::ignore = LostRanges::Decode({{bytes, bytes}});
  AppendFixed(bytes, ComputeChecksum(bytes));
  if (const Result<GroupIndex> index = DecodeGroupIndex(bytes)) {
    PINKV_CHECK(DecodeGroupIndex(EncodeGroupIndex(*index)));
  }
  if (Block::Verify(bytes, 0, space_id)) {
    const Block block(bytes);
    for (size_t index = 0; index < block.count(); ++index) CheckEntry(block.GetEntry(index), bytes);
  }
  // The index has the size of a block, and is verified.
  if (bytes.size() >= Block::kTrailerBytes + Block::GetEncodedSize({.key = "k"})) {
    ReadDamagedBlock(bytes, version, space_id);
  }
  return 0;
}

}  // namespace pinkv::range
