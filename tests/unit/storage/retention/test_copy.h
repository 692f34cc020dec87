// A minimal shard copy for tests of retention and transfers: a manifest of section files with
// random content, and a log of empty segments.
#pragma once

#include <algorithm>
#include <map>
#include <random>

#include "base/check.h"
#include "base/checksum.h"
#include "storage/retention/lease_registry.h"
#include "unit/result_support.h"

namespace pinkv {

inline std::string MakeRandomBytes(uint64_t seed, size_t size) {
  std::mt19937_64 engine(seed);
  std::string bytes;
  while (bytes.size() < size) AppendFixed(bytes, engine());
  bytes.resize(size);
  return bytes;
}

struct FileShape {
  uint16_t section_count = 1;  // For slots 0, 1, and so on.
  uint64_t section_bytes = 60 * kKiB;
  uint64_t zero_suffix_bytes = 0;  // Of each section.
  std::optional<FileKind> kind{};  // Random if absent.
};

// The disk size of a file of the default shape, and of a log segment.
inline constexpr uint64_t kTestFileBytes = 64 * kKiB;

inline Task<Result<SectionFileRef>> WriteRandomFile(FileRegistry& files, FileShape shape,
                                                    uint64_t seed) {
  const FileKind kind =
      shape.kind.value_or(seed % 2 == 0 ? FileKind::kValueSegment : FileKind::kRangeRun);
  CO_ASSIGN_OR_RETURN(const auto writer,
                      co_await SectionFileWriter::Create(files, kind, WorkClass::kFlush));
  for (uint16_t slot = 0; slot < shape.section_count; ++slot) {
    writer->BeginSection(SlotId{slot});
    writer->Append(MakeRandomBytes(seed + slot, shape.section_bytes - shape.zero_suffix_bytes));
    writer->Append(std::string(shape.zero_suffix_bytes, '\0'));
    writer->EndSection(/*tag=*/slot + 7);
    if (writer->NeedsFlush()) CO_RETURN_IF_ERROR(co_await writer->Flush());
  }
  co_return co_await writer->Finish();
}

// Covers everything that a transfer must preserve, as read from disk.
inline Task<uint64_t> ComputeContentDigest(Checkpoint checkpoint) {
  uint64_t digest = ComputeChecksum(checkpoint.metadata, checkpoint.cut_address.value);
  for (const FileSetEntry& entry : checkpoint.files) {
    const DataFile& data_file = *entry.file->data_file();
    for (const Section& section : entry.file->sections()) {
      if (entry.dropped_slots.Contains(section.slot)) continue;
      digest = ComputeChecksum(
          Encode(std::tuple(entry.tag, data_file.kind(), section.slot, section.tag)), digest);
      if (section.size == 0) continue;
      const Buffer bytes = Unwrap(co_await data_file.file().Read(section.offset, section.size));
      digest = ComputeChecksum(bytes.view(), digest);
    }
  }
  co_return digest;
}

// Each segment covers kTestFileBytes addresses and starts with its first address.
class TestLog final : public RetainedLog {
 public:
  Task<> Recover(FileRegistry& files, LogAddress cut) {
    for (const FileRef& segment : files.List(FileKind::kLogSegment)) {
      const Buffer header = Unwrap(co_await segment->file().Read(0, sizeof(LogAddress)));
      segments_[LoadFixed<LogAddress>(header.data())] = segment;
    }
    // A power loss can undo the deletion of an old segment. Keep the contiguous ones.
    end_ = cut;
    LogAddress first = cut;
    while (segments_.contains({first.value - kTestFileBytes})) first.value -= kTestFileBytes;
    std::erase_if(segments_,
                  [&](const auto& entry) { return entry.first < first || entry.first >= cut; });
  }

  Task<> AppendSegment(FileRegistry& files) {
    const FileRef segment = Unwrap(co_await files.AcquireLogSegment(kTestFileBytes));
    std::string header;
    AppendFixed(header, end_);
    Unwrap(co_await segment->file().Write(0, Buffer::CopyPadded(header), WriteMode::kDurable));
    segments_[end_] = segment;
    end_ = end_ + kTestFileBytes;
  }

  LogAddress end() const { return end_; }

  LogAddress GetFirstAddress() const override {
    return segments_.empty() ? end_ : segments_.begin()->first;
  }

  uint64_t CountPinnedBytes(LogAddress leased, LogAddress cut) const override {
    return kTestFileBytes * std::ranges::count_if(segments_, [&](const auto& entry) {
             const LogAddress segment_end = entry.first + kTestFileBytes;
             return leased < segment_end && segment_end <= cut;
           });
  }

  void ReleaseBefore(LogAddress address) override {
    std::erase_if(segments_,
                  [&](const auto& entry) { return entry.first + kTestFileBytes <= address; });
  }

 private:
  std::map<LogAddress, FileRef> segments_;
  LogAddress end_;
};

class TestCopy {
 public:
  static Task<Result<std::unique_ptr<TestCopy>>> Open(Runtime& runtime,
                                                      BackgroundScheduler& scheduler,
                                                      LeaseBudget& budget, std::string directory) {
    CO_ASSIGN_OR_RETURN(auto files, co_await FileRegistry::Open(runtime, scheduler, directory));
    auto copy = std::make_unique<TestCopy>(std::move(files));
    CO_ASSIGN_OR_RETURN(const auto encoded, co_await copy->manifest_.Read());
    const auto stored = encoded ? Unwrap(Decode<StoredCheckpoint>(*encoded)) : StoredCheckpoint{};
    CO_ASSIGN_OR_RETURN(Checkpoint current, co_await OpenCheckpoint(copy->files(), stored));
    co_await copy->log_.Recover(copy->files(), current.cut_address);
    CO_ASSIGN_OR_RETURN(copy->leases_, co_await LeaseRegistry::Open(
                                           copy->files(), budget, copy->log_, std::move(current)));
    copy->files().StartCollecting();
    co_return copy;
  }

  explicit TestCopy(std::unique_ptr<FileRegistry> files)
      : files_(std::move(files)),
        manifest_(files_->runtime(), files_->directory(), "manifest", 1) {}

  FileRegistry& files() { return *files_; }
  TestLog& log() { return log_; }
  LeaseRegistry& leases() { return *leases_; }
  const Checkpoint& checkpoint() const { return leases_->current_checkpoint(); }

  // The current checkpoint, one log segment later, with its oldest files dropped and new ones
  // added.
  Task<Checkpoint> BuildCheckpoint(ptrdiff_t dropped_count, size_t added_count,
                                   FileShape shape = {}) {
    co_await log_.AppendSegment(*files_);
    Checkpoint next{log_.end(), fmt::format("metadata at {}", log_.end()), checkpoint().files};
    next.files.erase(next.files.begin(), next.files.begin() + dropped_count);
    for (size_t index = 0; index < added_count; ++index) {
      const uint64_t seed = files_->runtime().GetRandom();
      next.files.push_back(
          {Unwrap(co_await WriteRandomFile(*files_, shape, seed)), {}, seed % 100});
    }
    Unwrap(co_await files_->SyncDirectory());
    co_return next;
  }

  Task<Status> Publish(Checkpoint next) {
    const std::string encoded = Encode(DescribeCheckpoint(next));
    co_return co_await leases_->Publish(std::move(next), [&] { return manifest_.Write(encoded); });
  }

  Task<> ReplaceFiles(ptrdiff_t dropped_count, size_t added_count, FileShape shape = {}) {
    Unwrap(co_await Publish(co_await BuildCheckpoint(dropped_count, added_count, shape)));
  }

 private:
  std::unique_ptr<FileRegistry> files_;
  StateFile manifest_;
  TestLog log_;
  std::unique_ptr<LeaseRegistry> leases_;
};

}  // namespace pinkv
