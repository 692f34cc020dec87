#include "tools/import/shard_progress.h"

#include <tuple>

#include "base/checksum.h"
#include "base/serialization.h"

namespace pinkv {

void EncodeImportPosition(uint32_t snapshot_id, uint64_t offset, std::string_view encoded_progress,
                          std::string& output) {
  output.clear();
  AppendFixed(output, snapshot_id);
  AppendVarint(output, offset);
  output += encoded_progress;
}

std::string EncodeShardProgress(ShardProgress progress) {
  // With these, the position fits in kMaxSourcePositionBytes.
  constexpr size_t kMaxErrorBytes = 500;
  constexpr size_t kMaxHostBytes = 255;
  progress.error = progress.error.substr(0, kMaxErrorBytes);
  progress.primary.host = progress.primary.host.substr(0, kMaxHostBytes);
  return Encode(progress);
}

Result<ImportPosition> DecodeImportPosition(std::string_view position) {
  if (position.empty()) return ImportPosition{};
  ByteReader reader(position);
  ImportPosition decoded{.snapshot_id = reader.ReadFixed<uint32_t>(),
                         .offset = reader.ReadVarint()};
  if (!reader.empty()) DecodeValue(reader, decoded.progress.emplace(ShardProgress{}));
  if (reader.ok() && reader.empty() &&
      (!decoded.progress || decoded.progress->phase <= ImportPhase::kFollowing)) {
    return decoded;
  }
  return MakeError(ErrorCode::kMalformed,
                   "an importer of another version has stored a position of {} bytes",
                   position.size());
}

uint64_t ComputeLayoutDigest(const SlotSet& slots, std::optional<uint32_t> database,
                             const RecoveryEpochs& recovery_epochs) {
  return ComputeChecksum(Encode(std::tuple(slots, database.value_or(0), recovery_epochs)));
}

}  // namespace pinkv
