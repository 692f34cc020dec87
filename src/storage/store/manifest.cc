#include "storage/store/manifest.h"

#include "base/trimmed_encoding.h"

namespace pinkv {
namespace {

// Follows the format version in Checkpoint::metadata.
struct EncodedMetadata {
  uint32_t seed_fingerprint = 0;
  CheckpointMetadata shard;
  std::string key_index;
};

uint32_t ComputeSeedFingerprint(const KeyHasher& hasher) {
  return hasher.ComputeDigest("pinkv hash seed fingerprint").words[0];
}

Result<EncodedMetadata> DecodeMetadata(std::string_view bytes) {
  ByteReader reader(bytes);
  const uint64_t version = reader.ReadVarint();
  if (!reader.ok()) return MakeError(ErrorCode::kMalformed, "the checkpoint has no metadata");
  if (version != kCheckpointFormatVersion) {
    return MakeError(ErrorCode::kUnsupportedVersion, "checkpoint format version is {}, expected {}",
                     version, kCheckpointFormatVersion);
  }
  return Decode<EncodedMetadata>(reader.remaining());
}

}  // namespace

void CheckpointMetadata::EncodeTo(std::string& output) const { EncodeTrimmed<4>(output, *this); }

Checkpoint AssembleCheckpoint(CheckpointParts parts, const KeyHasher& hasher) {
  Checkpoint checkpoint{.cut_address = parts.metadata.cut.position.address,
                        .files = std::move(parts.keys.files)};
  checkpoint.files.insert(checkpoint.files.end(), parts.range_files.begin(),
                          parts.range_files.end());
  AppendVarint(checkpoint.metadata, kCheckpointFormatVersion);
  EncodeValue(checkpoint.metadata,
              EncodedMetadata{ComputeSeedFingerprint(hasher), std::move(parts.metadata),
                              std::move(parts.keys.metadata)});
  return checkpoint;
}

Result<CheckpointMetadata> ReadCheckpointMetadata(const StoredCheckpoint& checkpoint) {
  ASSIGN_OR_RETURN(EncodedMetadata encoded, DecodeMetadata(checkpoint.metadata));
  return std::move(encoded.shard);
}

Result<CheckpointParts> SplitCheckpoint(const Checkpoint& checkpoint, const KeyHasher& hasher) {
  ASSIGN_OR_RETURN(EncodedMetadata encoded, DecodeMetadata(checkpoint.metadata));
  if (encoded.seed_fingerprint != ComputeSeedFingerprint(hasher)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the checkpoint was written under another cluster's hash seed");
  }
  if (encoded.shard.cut.position.address != checkpoint.cut_address) {
    return MakeError(ErrorCode::kInternal, "the checkpoint's cut is {}, but its metadata says {}",
                     checkpoint.cut_address, encoded.shard.cut.position.address);
  }
  CheckpointParts parts{.metadata = std::move(encoded.shard),
                        .keys = {.metadata = std::move(encoded.key_index)}};
  for (const FileSetEntry& entry : checkpoint.files) {
    const bool is_range_run = entry.file->data_file()->kind() == FileKind::kRangeRun;
    (is_range_run ? parts.range_files : parts.keys.files).push_back(entry);
  }
  return parts;
}

}  // namespace pinkv
