// The compact encodings of Redis' serialization: LZF, listpacks, ziplists and intsets.
// See docs/formats/dump-payload.md.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/encoding.h"

namespace pinkv {

// Replaces `output`. Returns false unless `input` is valid and has exactly `size` bytes of content.
bool DecompressLzf(std::string_view input, size_t size, std::string& output);

enum class CompactEncoding { kListpack, kZiplist, kIntset };

// Iterates over the elements of one encoded sequence.
class CompactReader {
 public:
  // `bytes` outlive the reader.
  CompactReader(CompactEncoding encoding, std::string_view bytes);

  // Returns nullopt at the end, and for invalid input. The result points into the input, or into
  // `storage` if the element is an integer.
  std::optional<std::string_view> ReadElement(std::string& storage);
  // After the end: whether the whole sequence was valid.
  bool ok() const { return reader_.ok(); }

 private:
  std::string_view ReadListpackElement(std::string& storage);
  std::string_view ReadZiplistElement(std::string& storage);
  // A signed little-endian integer of 1 to 8 bytes.
  std::string_view ReadInteger(size_t byte_count, std::string& storage);

  CompactEncoding encoding_;
  ByteReader reader_;
  std::optional<uint64_t> remaining_count_;  // Absent if the header's field has overflowed.
  uint32_t integer_bytes_ = 0;               // Of an intset.
};

// Encodes adjacent elements of a listpack.
class ListpackWriter {
 public:
  std::string_view bytes() const { return bytes_; }
  size_t size_bytes() const { return bytes_.size(); }

  void AppendString(std::string_view text);
  // It is read as a signed integer with the same bits.
  void AppendInteger(uint64_t value);
  void Clear();
  // The start of a listpack of these elements and those of `rest`. The bytes of `rest` and 0xff
  // complete it.
  std::string EncodeHeader(const ListpackWriter& rest) const;

 private:
  void FinishElement(size_t offset);

  std::string bytes_;
  uint64_t element_count_ = 0;
};

}  // namespace pinkv
