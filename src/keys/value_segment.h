// The format of a value segment: a SectionFile in which each section holds one slot's records,
// followed by their index. See docs/formats/value-segment.md.
//
// Entries have no version. A slot's state is the result of applying its index entries in order,
// file by file in the order of the FileSet.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "keys/key_entry.h"
#include "log/storage_context.h"
#include "retention/checkpoint.h"

namespace pinkv {

// A stored record is a checksum of this size, followed by an encoded PutRecord.
inline constexpr size_t kRecordChecksumBytes = 4;

// Tombstones and expiry entries are called markers: they modify keys of older files.
enum class IndexEntryKind : uint8_t { kPut, kTombstone, kExpiry };

struct IndexEntry {
  KeyDigest digest;
  IndexEntryKind kind = IndexEntryKind::kPut;
  bool is_lost = false;      // The stored record is a loss marker.
  uint32_t record_size = 0;  // Without the checksum. Zero in a marker.
  uint32_t file_offset = 0;  // Of the stored record. Set by the reader.
  KeyInfo info;              // Its expiry overrides the record's.
};

// Writes kRecordChecksumBytes + record.size() bytes.
void EncodeStoredRecord(std::string_view record, char* output);
// The same for a record that stands in for one that no copy could read. It has no value.
void EncodeLossMarker(std::string_view record, char* output);
// Verifies and decodes the stored record at the start of `bytes`, which are from `offset` of
// `file`. Fails with kDataLoss for a loss marker.
Result<PutRecord> DecodeStoredRecord(std::string_view bytes, const SectionFile& file,
                                     uint64_t offset);

// Reads a record of at most `max_size` bytes into `storage`, and decodes it.
Task<Result<PutRecord>> ReadStoredRecordAt(const SectionFile& file, uint64_t offset,
                                           uint64_t max_size, Buffer& storage);
// The key in a damaged stored record or a loss marker, if it has `digest`.
std::optional<std::string_view> FindKeyName(std::string_view bytes, const KeyHasher& hasher,
                                            const KeyDigest& digest);
// For an intact record that was written to, or read from, the wrong location.
Error MakeForeignRecordError(SlotId slot, std::string_view path);

// Verifies and decodes the index of one section, a block at a time.
class IndexDecoder {
 public:
  IndexDecoder(const SectionFile& file, const Section& section, std::string_view index)
      : file_(file), section_(section), reader_(index), record_offset_(section.offset) {}

  bool is_finished() const { return reader_.empty(); }
  // Replaces `entries` by those of the next block.
  Status DecodeBlock(std::vector<IndexEntry>& entries);

 private:
  const SectionFile& file_;
  Section section_;
  ByteReader reader_;
  uint64_t record_offset_;
};

class ValueSegmentWriter {
 public:
  explicit ValueSegmentWriter(std::unique_ptr<SectionFileWriter> file) : file_(std::move(file)) {}

  // Slots never decrease. `stored_record` is empty for a marker. Returns its offset in the file.
  uint64_t Add(SlotId slot, const IndexEntry& entry, std::string_view stored_record);

  bool NeedsFlush() const { return file_->NeedsFlush(); }
  Task<Status> Flush() { return file_->Flush(); }
  Task<Result<SectionFileRef>> Finish();

 private:
  void EndIndexBlock();
  void EndSection();

  std::unique_ptr<SectionFileWriter> file_;
  std::optional<SlotId> open_slot_;
  std::string indexes_;           // The finished index blocks of all sections.
  size_t open_index_offset_ = 0;  // In indexes_, of the open section.
  std::string open_block_;        // Entries that are in no block yet.
};

// Reads the sections of one file in slot order, in large reads.
class ValueSegmentReader {
 public:
  enum class Access { kIndexOnly, kIndexAndRecords };

  // Without a `work_class`, reads are not paced.
  ValueSegmentReader(StorageContext& context, SectionFileRef file, Access access,
                     std::optional<WorkClass> work_class)
      : context_(context), file_(std::move(file)), access_(access), work_class_(work_class) {}

  const SectionFile& file() const { return *file_; }

  // Replaces `entries` by the verified index of `section`, an element of file().sections().
  Task<Status> ReadIndex(const Section& section, std::vector<IndexEntry>& entries);
  // Appends the input of an IndexDecoder for each of `sections`, a part of file().sections().
  Task<Status> AppendIndexes(SectionRange sections, std::string& indexes);
  // The unverified stored record of a kPut entry from the last ReadIndex. Valid until the next
  // call.
  Task<Result<std::string_view>> ReadStoredRecord(const IndexEntry& entry);

 private:
  Task<Status> AppendSectionIndex(const Section& section, std::string& indexes);
  Task<Result<Buffer>> ReadPaced(uint64_t offset, uint64_t size);
  Task<Result<std::string_view>> ReadRange(uint64_t begin, uint64_t end);
  // Extends a read over the rest of the current section and over whole later ones.
  uint64_t FindReadAheadEnd(uint64_t begin) const;

  StorageContext& context_;
  SectionFileRef file_;
  Access access_;
  std::optional<WorkClass> work_class_;
  Section section_;
  Buffer buffer_;
  uint64_t buffer_offset_ = 0;
  uint64_t failed_end_ = 0;  // A read up to this offset has failed, so none reads ahead before it.
};

}  // namespace pinkv
