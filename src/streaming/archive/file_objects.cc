#include "streaming/archive/file_objects.h"

#include <absl/strings/escaping.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <span>

namespace pinkv::archive {
namespace {

using transfer::Chunk;
using Chunks = std::span<const Chunk>;

constexpr size_t kHashBytes = 16;

// The directory has the checksum of every chunk, so it identifies the content.
std::string HashDirectory(std::string_view encoded) {
  std::array<char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(encoded.data()), encoded.size(),
         reinterpret_cast<unsigned char*>(digest.data()));
  return absl::BytesToHexString({digest.data(), kHashBytes});
}

// Depends only on the chunks' sizes, so a reader divides them as the writer did.
std::vector<Chunks> DivideIntoParts(Chunks chunks, uint64_t max_part_bytes) {
  std::vector<Chunks> parts;
  while (!chunks.empty()) {
    size_t count = 0;
    for (uint64_t size = 0; count < chunks.size() && size + chunks[count].size <= max_part_bytes;) {
      size += chunks[count++].size;
    }
    parts.push_back(std::exchange(chunks, chunks.subspan(count)).first(count));
  }
  return parts;
}

uint64_t SumSizes(Chunks chunks) {
  uint64_t byte_count = 0;
  for (const Chunk& chunk : chunks) byte_count += chunk.size;
  return byte_count;
}

// Removes the next step from `chunks`, and reads it.
Task<Result<Buffer>> ReadStep(FileRegistry& files, const DataFile& file, Chunks& chunks) {
  const uint64_t step_bytes = files.scheduler().ChooseStepBytes(files.runtime());
  const Chunks step =
      transfer::TakeContiguousChunks(chunks, std::min(step_bytes, transfer::kMaxFrameBytes));
  co_await files.scheduler().Acquire(files.runtime(), WorkClass::kRebalance, SumSizes(step));
  co_return co_await transfer::ReadVerifiedChunks(files, file, step);
}

// An unpaced part would fill the link's queue, in which commits wait too.
Task<Status> WriteUnlessPresent(Archive& archive, FileRegistry& files, std::string name,
                                std::string_view body) {
  const SendPacer pacer = [&files](uint64_t byte_count) {
    return files.scheduler().AcquireForRelay(files.runtime(), byte_count);
  };
  const Status status = co_await archive.WriteObject(std::move(name), {}, body, pacer);
  co_return !status && status.error().code == ErrorCode::kAlreadyExists ? Status() : status;
}

Task<Result<std::unique_ptr<transfer::StagedFileWriter>>> CreateWriter(
    transfer::WritePipeline& pipeline, FileKind kind, const SectionDirectory& directory) {
  uint64_t data_bytes = 0;
  for (const Section& section : directory.sections) data_bytes += section.size;
  return transfer::StagedFileWriter::Create(pipeline, kind, data_bytes, directory.Encode());
}

}  // namespace

SlotSet GetLiveSlots(const FileSetEntry& entry) {
  const SectionList& sections = entry.file->sections();
  if (sections.size() == 0) return {};
  SlotId last;
  for (const Section& section : sections) last = section.slot;
  return SlotSet(sections.begin()->slot, last) - entry.dropped_slots;
}

bool HasAllObjects(const std::set<std::string>& names, ShardId shard, const ArchivedFile& file) {
  for (uint64_t index = 0; index < file.part_count; ++index) {
    if (!names.contains(GetPartName(shard, file, index))) return false;
  }
  return names.contains(GetFileName(shard, file));
}

Task<Result<ArchivedFile>> UploadFile(Archive& archive, FileRegistry& files, FileSetEntry entry,
                                      const FileUpload& upload) {
  const FileRef& data_file = entry.file->data_file();
  const Result<SectionDirectory> directory = co_await transfer::ReadLiveDirectory(entry);
  if (!directory) co_return std::unexpected(upload.handle_read_error(data_file, directory.error()));
  const std::string encoded = directory->Encode();
  const std::vector<Chunk> chunks = transfer::ListChunks(*directory);
  const std::vector<Chunks> parts = DivideIntoParts(chunks, archive.root().max_part_bytes);
  const ArchivedFile file{.sequence = upload.sequence,
                          .hash = HashDirectory(encoded),
                          .part_count = parts.size(),
                          .kind = data_file->kind(),
                          .source_checksum = entry.file->checksum(),
                          .slots = GetLiveSlots(entry),
                          .tag = entry.tag};
  std::string content;
  for (size_t index = 0; index < parts.size(); ++index) {
    const std::string name = GetPartName(upload.shard, file, index);
    const bool is_missing = !upload.existing_names.contains(name);
    if (is_missing) {
      content.clear();
      content.reserve(SumSizes(parts[index]));
      for (Chunks remaining = parts[index]; !remaining.empty();) {
        const Result<Buffer> bytes = co_await ReadStep(files, *data_file, remaining);
        if (!bytes) co_return std::unexpected(upload.handle_read_error(data_file, bytes.error()));
        content += bytes->view();
      }
      CO_RETURN_IF_ERROR(co_await WriteUnlessPresent(archive, files, name, content));
    }
    upload.report_part(SumSizes(parts[index]), is_missing);
  }
  if (const std::string name = GetFileName(upload.shard, file);
      !upload.existing_names.contains(name)) {
    CO_RETURN_IF_ERROR(co_await WriteUnlessPresent(archive, files, name, encoded));
  }
  co_return file;
}

Task<Result<std::optional<FileSetEntry>>> DownloadFile(Archive& archive, ShardId shard,
                                                       const ArchivedFile& file,
                                                       const SlotSet& slots,
                                                       transfer::WritePipeline& pipeline,
                                                       uint64_t& bytes_done) {
  if ((file.slots & slots).empty()) co_return std::nullopt;
  const std::string name = GetFileName(shard, file);
  CO_ASSIGN_OR_RETURN(const ObjectContent object, co_await archive.ReadObject(name));
  const Result<SectionDirectory> directory = SectionDirectory::Decode(object.body);
  if (!directory || (file.kind != FileKind::kValueSegment && file.kind != FileKind::kRangeRun)) {
    co_return archive.DescribeFailure(name, {ErrorCode::kDataLoss, "it describes no section file"});
  }
  const SectionDirectory selected = directory->DropSlots(~(file.slots & slots));
  if (selected.sections.empty()) co_return std::nullopt;
  CO_ASSIGN_OR_RETURN(const auto writer, co_await CreateWriter(pipeline, file.kind, selected));

  const std::vector<Chunk> all_chunks = transfer::ListChunks(*directory);
  const std::vector<Chunk> selected_chunks = transfer::ListChunks(selected);
  const std::vector<Chunks> parts = DivideIntoParts(all_chunks, archive.root().max_part_bytes);
  Chunks remaining = selected_chunks;
  for (size_t index = 0; index < parts.size(); ++index) {
    const uint64_t part_offset = parts[index].front().offset;
    const uint64_t part_bytes = SumSizes(parts[index]);
    const auto end =
        std::ranges::lower_bound(remaining, part_offset + part_bytes, {}, &Chunk::offset);
    Chunks needed(remaining.begin(), end);
    remaining = remaining.subspan(needed.size());
    if (needed.empty()) continue;
    const std::string part_name = GetPartName(shard, file, index);
    CO_ASSIGN_OR_RETURN(const ObjectContent part, co_await archive.ReadObject(part_name));
    if (part.body.size() != part_bytes) {
      co_return archive.DescribeFailure(part_name, {ErrorCode::kDataLoss, "it has the wrong size"});
    }
    while (!needed.empty()) {
      const Chunks step = transfer::TakeContiguousChunks(needed, transfer::kMaxFrameBytes);
      CO_RETURN_IF_ERROR(co_await writer->AppendChunks(
          std::string_view(part.body).substr(step.front().offset - part_offset, SumSizes(step))));
      bytes_done += SumSizes(step);
    }
  }
  CO_ASSIGN_OR_RETURN(SectionFileRef finished, co_await writer->Finish());
  co_return FileSetEntry{.file = std::move(finished), .tag = file.tag};
}

Task<Result<FileSetEntry>> CopyFile(FileRegistry& source, FileSetEntry entry,
                                    transfer::WritePipeline& pipeline) {
  const DataFile& file = *entry.file->data_file();
  CO_ASSIGN_OR_RETURN(const auto directory, co_await transfer::ReadLiveDirectory(entry));
  CO_ASSIGN_OR_RETURN(const auto writer, co_await CreateWriter(pipeline, file.kind(), directory));
  const std::vector<Chunk> chunks = transfer::ListChunks(directory);
  for (Chunks remaining = chunks; !remaining.empty();) {
    CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await ReadStep(source, file, remaining));
    CO_RETURN_IF_ERROR(co_await writer->AppendChunks(bytes.view()));
  }
  CO_ASSIGN_OR_RETURN(SectionFileRef finished, co_await writer->Finish());
  co_return FileSetEntry{.file = std::move(finished), .tag = entry.tag};
}

}  // namespace pinkv::archive
