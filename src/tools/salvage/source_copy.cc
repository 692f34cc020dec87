#include "tools/salvage/source_copy.h"

#include <algorithm>

#include "base/serialization.h"
#include "runtime/async/state_file.h"
#include "storage/log/log_marker.h"
#include "storage/log/log_segment.h"
#include "storage/store/stored_imports.h"
#include "tools/salvage/directory_recovery.h"

namespace pinkv::salvage {
namespace {

constexpr uint64_t kReadAheadBytes = 256 * kKiB;

// The tags are described in docs/formats/value-segment.md and range-run.md. Version 0.3 has none.
bool HasValueSegmentTag(const StoredCheckpoint::Entry& entry) {
  return entry.tag >> 32 == (entry.checksum >> 32 | 1);
}

// A partly transferred value segment keeps the tag of another file, so any other tag is ambiguous.
bool HasFirstRunTag(const StoredCheckpoint::Entry& entry) {
  return !HasValueSegmentTag(entry) && entry.tag % (1 << 17) == 1 << 16;
}

Task<std::vector<SourceFile>> OpenFiles(FileRegistry& registry, const StoredCheckpoint& stored,
                                        SalvageReport& report) {
  std::vector<SourceFile> files;
  for (const StoredCheckpoint::Entry& entry : stored.files) {
    SourceFile file{.entry = {nullptr, entry.dropped_slots, entry.tag}};
    if (const Result<FileRef> data_file = registry.Find(entry.id)) {
      auto opened = co_await SectionFile::Open(*data_file, entry.checksum);
      if (!opened) {
        report.AddReadError(opened.error());
        if (const auto directory = co_await RecoverDirectory(registry.runtime(), **data_file,
                                                             entry.checksum, report)) {
          opened = std::make_shared<const SectionFile>(*data_file, entry.checksum, *directory);
        }
      }
      file.has_directory = opened.has_value();
      file.entry.file =
          opened ? *opened : std::make_shared<SectionFile>(*data_file, 0, SectionDirectory{});
      file.may_hold_ranges = (*data_file)->kind() == FileKind::kRangeRun;
      file.may_hold_keys = !file.may_hold_ranges;
    } else {
      report.AddReadError(data_file.error());
      file.may_hold_keys = (files.empty() || files.back().may_hold_keys) && !HasFirstRunTag(entry);
      file.may_hold_ranges = !HasValueSegmentTag(entry);
    }
    files.push_back(std::move(file));
  }
  // A checkpoint lists its value segments first.
  for (size_t index = files.size(); index-- > 1;) {
    files[index - 1].may_hold_ranges &= files[index].may_hold_ranges;
  }
  co_return files;
}

Task<Result<StoredImportTable>> ReadImportTable(FileRegistry& registry) {
  StateFile file(registry.runtime(), registry.directory(), "imports", kImportTableFormatVersion);
  CO_ASSIGN_OR_RETURN(const std::optional<std::string> content, co_await file.Read());
  co_return content ? Decode<StoredImportTable>(*content) : StoredImportTable{};
}

// Returns the size of the prefix of `bytes` that holds no further batch. After damage, it finds the
// next batch by its checksum. Unless `is_final`, an incomplete batch waits for more bytes.
size_t ExtractBatches(std::string_view bytes, bool is_final, const BatchVisitor& visit) {
  size_t offset = 0;
  while (bytes.size() - offset >= kBatchHeaderBytes) {
    const std::string_view input = bytes.substr(offset);
    const size_t size = PeekBatchSize(input);
    if (size > input.size() && size <= kMaxBatchBytes && !is_final) break;
    const std::optional<Batch> batch = ReadIntactBatch(input);
    if (batch) visit(*batch, input.substr(0, size));
    offset += batch ? size : 1;
  }
  return offset;
}

}  // namespace

Task<Result<SourceCopy>> OpenSourceCopy(Runtime& runtime, BackgroundScheduler& scheduler,
                                        std::string path, const KeyHasher& hasher) {
  SourceCopy source;
  CO_ASSIGN_OR_RETURN(source.registry,
                      co_await FileRegistry::Open(runtime, scheduler, path, OpenMode::kReadOnly));
  CO_ASSIGN_OR_RETURN(source.manifest, co_await ReadCopyManifest(runtime, path, hasher));
  co_return source;
}

Task<> OpenSourceFiles(SourceCopy& source, SalvageReport& report) {
  const Manifest& manifest = source.manifest.manifest;
  if (source.manifest.error) report.AddReadError(*source.manifest.error);
  if (source.has_checkpoint()) {
    source.files = co_await OpenFiles(*source.registry, manifest.checkpoint, report);
  }
  const Result<StoredImportTable> table = co_await ReadImportTable(*source.registry);
  if (!table) report.AddReadError(table.error());
  if (!table || table->log_id != manifest.log_id) co_return;
  for (const StoredImport& import : table->imports) {
    source.imports[import.id] = co_await OpenFiles(*source.registry, import.files, report);
  }
}

Task<bool> VisitIntactBatches(const SourceCopy& source, LogAddress from, BatchVisitor visit,
                              SalvageReport& report) {
  const uint64_t log_id = source.manifest.manifest.log_id;
  const std::vector<FileRef> files = source.registry->List(FileKind::kLogSegment);
  size_t first_index = files.size();
  uint64_t skipped_bytes = 0;
  while (first_index > 0) {
    const auto segment = co_await LogSegment::Open(files[--first_index], log_id);
    if (!segment || !*segment || (*segment)->header().first_boundary > from) continue;
    skipped_bytes = (*segment)->header().first_boundary - (*segment)->begin();
    break;
  }
  std::string bytes;
  std::optional<size_t> gap_offset;  // In `bytes`, until a batch follows it.
  std::optional<LogAddress> end;
  const BatchVisitor visit_later = [&](const Batch& batch, std::string_view encoded) {
    if (gap_offset && encoded.data() >= bytes.data() + *gap_offset) gap_offset.reset();
    end = batch.end.address;
    if (batch.address >= from) visit(batch, encoded);
  };
  const auto discard_bytes = [&](size_t count) {
    bytes.erase(0, count);
    if (gap_offset) *gap_offset -= std::min(*gap_offset, count);
  };
  bool may_continue = false;  // After the last intact block.
  bool has_intact_block = false;
  for (const FileRef& file : std::span(files).subspan(first_index)) {
    const LogSegment segment(file, log_id, {});
    const uint64_t size = file->file().size();
    const LogSegment::IntactBlocks blocks =
        segment.AppendIntactPayloads(co_await ReadAvailableBytes(*file, 0, size, report), bytes);
    if (!blocks.status) report.AddReadError(blocks.status.error());
    if (blocks.gap_offset) gap_offset = blocks.gap_offset;
    has_intact_block |= blocks.end_offset > 0;
    if (blocks.is_sealed) {
      may_continue = true;
    } else if (blocks.end_offset > 0) {
      may_continue = !co_await file->file().Read(blocks.end_offset, kBlockSize);
    }
    // A damaged block may have held some of the bytes before the boundary.
    if (const uint64_t count = std::exchange(skipped_bytes, 0); blocks.status) discard_bytes(count);
    discard_bytes(ExtractBatches(bytes, /*is_final=*/file == files.back(), visit_later));
  }
  if (!has_intact_block && source.has_checkpoint()) {
    if (const Status status = co_await CheckLogIsUnstarted(*source.registry, log_id); !status) {
      report.AddReadError(status.error());
      co_return true;
    }
  }
  co_return gap_offset || may_continue || (source.has_checkpoint() && end && *end < from);
}

Task<std::string> ReadAvailableBytes(const DataFile& file, uint64_t offset, uint64_t size,
                                     SalvageReport& report) {
  std::string bytes;
  uint64_t damage_end = 0;
  for (const uint64_t end = offset + size; offset < end;) {
    const uint64_t step_bytes = offset < damage_end ? kBlockSize : kReadAheadBytes;
    const uint64_t step_end = std::min(end, AlignDown(offset, step_bytes) + step_bytes);
    const Result<Buffer> step = co_await file.file().Read(offset, step_end - offset);
    if (step) {
      bytes.append(step->view());
    } else if (std::exchange(damage_end, std::max(damage_end, step_end)) <= offset) {
      report.AddReadError(step.error());
      continue;
    } else {
      report.has_io_error = true;
      bytes.append(step_end - offset, '\0');
    }
    offset = step_end;
  }
  co_return bytes;
}

Task<Result<std::string_view>> ReadAheadBuffer::Read(const DataFile& file, uint64_t offset,
                                                     uint64_t size, uint64_t limit) {
  if (file_ != &file || offset < offset_ || offset + size > offset_ + bytes_.size()) {
    const uint64_t extended_size = std::max(size, std::min(kReadAheadBytes, limit - offset));
    Result<Buffer> bytes = co_await file.file().Read(offset, extended_size);
    if (!bytes) bytes = co_await file.file().Read(offset, size);
    CO_ASSIGN_OR_RETURN(bytes_, std::move(bytes));
    file_ = &file;
    offset_ = offset;
  }
  co_return bytes_.view().substr(offset - offset_, size);
}

Task<Status> ChunkVerifier::Verify(const SectionFile& file, FileRange range, ChunkPolicy policy,
                                   std::function<Task<bool>(FileRange chunk)> has_visible_damage) {
  for (uint64_t offset = range.begin; offset < std::min(range.end, file.sections().data_end());) {
    const FileRange chunk = file.FindChunk(offset);
    offset = chunk.end;
    if (file_ != &file || offset_ != chunk.begin) {
      const Result<Buffer> bytes = co_await file.ReadVerified(chunk);
      status_ = bytes ? Status() : std::unexpected(bytes.error());
      file_ = &file;
      offset_ = chunk.begin;
      has_visible_damage_.reset();
    }
    if (status_) continue;
    if (!has_visible_damage_) {
      // A read error says nothing about the checksum.
      has_visible_damage_ =
          status_.error().code != ErrorCode::kCorruption || co_await has_visible_damage(chunk);
    }
    if (!*has_visible_damage_) co_return status_;
    if (policy == ChunkPolicy::kRequireIntact ||
        (policy == ChunkPolicy::kAcceptSalted && file.salt() == 0)) {
      co_return MakeError(ErrorCode::kUnavailable, "{}", status_.error());
    }
  }
  co_return {};
}

}  // namespace pinkv::salvage
