#include "storage/keys/index_verification.h"

#include <functional>
#include <numeric>

#include "base/logging.h"
#include "runtime/async/combinators.h"
#include "runtime/async/low_memory_mode.h"
#include "storage/keys/value_segment.h"
#include "storage/log/repair_source.h"

namespace pinkv {
namespace {

constexpr size_t kFileConcurrency = 8;
// Keeping all indexes would raise the peak memory of a restart by half.
constexpr uint64_t kMaxKeptIndexBytes = 16 * kMiB;

struct FileIndexes {
  std::string bytes;        // Of all sections, concatenated.
  bool is_complete = true;  // False if zeros replace the damaged index of a dropped section.
};

// The upper half of a tag names the file, because a transfer of some sections keeps the tag.
uint64_t GetTagPrefix(const SectionFile& file) { return file.checksum() >> 32 | 1; }

std::optional<uint32_t> FindIndexChecksum(const FileSetEntry& entry) {
  if (entry.file->index_checksum()) return entry.file->index_checksum();
  if (entry.tag >> 32 != GetTagPrefix(*entry.file)) return std::nullopt;
  return static_cast<uint32_t>(entry.tag);
}

std::optional<uint32_t> ComputeIndexChecksum(const Result<std::string>& indexes) {
  return indexes ? std::optional(ComputeShortChecksum(*indexes)) : std::nullopt;
}

// Whether a lost write can be ruled out for the index of `section` in an unsalted file, which
// overlaps a wrong chunk. `index` is its stored instance, or the index copy's if that one is
// damaged.
Task<bool> IsUnsaltedIndexCurrent(ValueSegmentReader& reader, Section section,
                                  std::string_view index) {
  const SectionFile& file = reader.file();
  const SectionRange range = file.sections().SelectSlots({section.slot, section.slot});
  const Result<std::string> stored = co_await reader.ReadSectionIndexes(range);
  const auto equals_index = [&](const Result<std::string>& instance) {
    // Two different indexes with valid checksums differ in more than one byte.
    return instance && std::transform_reduce(index.begin(), index.end(), instance->begin(),
                                             size_t{0}, std::plus{}, std::not_equal_to{}) <= 1;
  };
  if (!equals_index(stored)) co_return false;
  // One lost write that covers both instances covers the last chunk too.
  if (file.index_copy_offset() && equals_index(co_await reader.ReadIndexCopy(range)) &&
      co_await file.ReadVerified(file.FindChunk(file.sections().data_end() - 1))) {
    co_return true;
  }
  if (*stored != index) co_return false;
  for (uint64_t offset = section.offset + section.tag; offset < section.offset + section.size;) {
    const FileRange chunk = file.FindChunk(offset);
    if (!co_await file.ReadVerified(chunk) && !co_await reader.CanRestoreChunkAt(offset))
      co_return false;
    offset = chunk.end;
  }
  co_return true;
}

// `accepts_damaged_records` accepts an index in a wrong chunk if it is certainly current, and
// takes an index that fails its own checksum from the index copy.
Task<Result<FileIndexes>> VerifyIndexChunks(StorageContext& context, const FileSetEntry& entry,
                                            std::optional<WorkClass> work_class,
                                            bool accepts_damaged_records) {
  const SectionFile& file = *entry.file;
  ValueSegmentReader reader(context, entry.file, ValueSegmentReader::Access::kIndexOnly,
                            work_class);
  ValueSegmentReader unverified_reader(context, entry.file, ValueSegmentReader::Access::kUnverified,
                                       work_class);
  FileIndexes indexes;
  for (const Section& section : file.sections()) {
    const SectionRange range = file.sections().SelectSlots({section.slot, section.slot});
    Result<std::string> index = co_await reader.ReadSectionIndexes(range);
    if (!index && entry.dropped_slots.Contains(section.slot)) {
      indexes.is_complete = false;
      indexes.bytes.append(range.CountIndexBytes(), '\0');
      continue;
    }
    if (!index && accepts_damaged_records) {
      std::vector<IndexEntry> entries;
      const bool uses_copy =
          file.index_copy_offset() && !co_await unverified_reader.ReadIndex(section, entries);
      if (ReportRepairableDamage(context, file.data_file(), index.error()) || uses_copy) {
        // The caller keeps the index copy only if it also equals the indexes of all other sections.
        Result<std::string> unverified =
            co_await (uses_copy ? unverified_reader.ReadIndexCopy(range)
                                : unverified_reader.ReadSectionIndexes(range));
        if (!unverified || file.salt() != 0 ||
            co_await IsUnsaltedIndexCurrent(unverified_reader, section, *unverified)) {
          index = std::move(unverified);
        }
      }
    }
    CO_RETURN_IF_ERROR(index);
    indexes.bytes += *index;
  }
  co_return indexes;
}

Task<Result<FileIndexes>> VerifyFileIndexes(StorageContext& context, const FileSetEntry& entry,
                                            std::optional<WorkClass> work_class) {
  const SectionFile& file = *entry.file;
  const SectionRange sections{file.sections().begin(), file.sections().end()};
  ValueSegmentReader reader(context, entry.file, ValueSegmentReader::Access::kUnverified,
                            work_class);
  std::optional<uint32_t> checksum = FindIndexChecksum(entry);
  if (checksum) file.set_index_checksum(*checksum);
  std::optional<uint32_t> copy_checksum;
  if (file.index_copy_offset()) {
    Result<std::string> copy = co_await reader.ReadIndexCopy(sections);
    copy_checksum = ComputeIndexChecksum(copy);
    if (checksum && checksum == copy_checksum) co_return FileIndexes{std::move(*copy)};
  }
  std::optional<FileIndexes> indexes;
  if (checksum) {
    Result<std::string> stored = co_await reader.ReadSectionIndexes(sections);
    if (checksum == ComputeIndexChecksum(stored)) indexes = FileIndexes{std::move(*stored)};
  }
  if (!indexes) {
    const bool accepts_damaged_records = !checksum || file.salt() != 0;
    CO_ASSIGN_OR_RETURN(
        indexes, co_await VerifyIndexChunks(context, entry, work_class, accepts_damaged_records));
    if (indexes->is_complete)
      file.set_index_checksum(checksum.emplace(ComputeShortChecksum(indexes->bytes)));
  }
  if (file.index_copy_offset() && (!checksum || checksum != copy_checksum)) {
    ReportIndexCopyDamage(context, file);
    file.DisableIndexCopy();
  }
  co_return std::move(*indexes);
}

}  // namespace

uint64_t MakeIndexTag(const SectionFile& file) {
  return file.index_checksum() ? GetTagPrefix(file) << 32 | *file.index_checksum() : 0;
}

Task<Result<VerifiedIndexes>> VerifyIndexes(StorageContext& context, const FileSet& files,
                                            std::optional<WorkClass> work_class) {
  VerifiedIndexes kept;
  uint64_t kept_bytes = 0;
  // Paced work runs beside full caches, which leave room for about one flush buffer.
  const uint64_t max_kept_bytes = work_class
                                      ? std::min(kMaxKeptIndexBytes, context.flush_buffer_bytes / 2)
                                      : kMaxKeptIndexBytes;
  const auto verify_file = [&](size_t index) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(FileIndexes indexes,
                        co_await VerifyFileIndexes(context, files[index], work_class));
    const SectionFile& file = *files[index].file;
    // The loader reads either the sections or the index copy, and both may be damaged in part.
    const bool may_be_combined = file.salt() != 0 && !file.index_copy_offset();
    if (may_be_combined ||
        (indexes.is_complete && kept_bytes + indexes.bytes.size() <= max_kept_bytes)) {
      kept_bytes += indexes.bytes.size();
      kept.emplace(file.data_file()->id(), std::move(indexes.bytes));
    }
    co_return {};
  };
  // Each file's whole index is in memory while it is verified.
  const size_t concurrency = IsLowMemoryModeEnabled() ? 1 : kFileConcurrency;
  CO_RETURN_IF_ERROR(
      co_await RunConcurrently(context.runtime, files.size(), concurrency, verify_file));
  co_return kept;
}

void ReportIndexCopyDamage(StorageContext& context, const SectionFile& file) {
  ReportRepairableDamage(context, file.data_file(),
                         {ErrorCode::kCorruption, "its index copy is damaged"});
  LogWarning("the index copy of {} is damaged; reading its sections instead",
             file.data_file()->path());
}

}  // namespace pinkv
