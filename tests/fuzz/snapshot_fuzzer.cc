// Reads an edited snapshot at once and in pieces. Both must give the same result.
#include "base/check.h"
#include "fuzz/mutation.h"
#include "server/commands/rdb_payload.h"
#include "unit/tools/import/sample_snapshots.h"
#include "unit/tools/import/snapshot_support.h"

namespace pinkv {

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const SourceScope kScope(SlotSet::All(), std::nullopt);
  FuzzedDataProvider input(data, size);
  std::string file =
      *input.PickValueInArray({&kRedis6Snapshot, &kRedis8Snapshot, &kValkey9Snapshot});
  const size_t piece_size = input.ConsumeIntegralInRange<size_t>(1, 256);
  file.resize(file.size() - kRdbChecksumBytes);
  while (input.remaining_bytes() > 0 && !file.empty()) EditBytes(input, file);
  AppendFixed(file, ExtendRdbChecksum(0, file));
  const SnapshotContent content = ReadSnapshotInPieces(file, file.size() + 1, kScope);
  const SnapshotContent from_pieces = ReadSnapshotInPieces(file, piece_size, kScope);
  PINKV_CHECK(content == from_pieces, "{:?} and {:?}", content.error, from_pieces.error);
  PINKV_CHECK(!content.error.starts_with("the loader"), "{:?}", content.error);
  return 0;
}

}  // namespace pinkv
