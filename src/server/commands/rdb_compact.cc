#include "server/commands/rdb_compact.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <limits>
#include <utility>

namespace pinkv {
namespace {

// A reference of 3 bytes yields at most 264.
constexpr size_t kMaxLzfExpansion = 88;

std::string_view FormatInteger(int64_t value, std::string& storage) {
  return storage = fmt::to_string(value);
}

}  // namespace

bool DecompressLzf(std::string_view input, size_t size, std::string& output) {
  output.clear();
  if (size > kMaxLzfExpansion * input.size()) return false;
  output.reserve(size);
  ByteReader reader(input);
  while (!reader.empty() && output.size() < size) {
    const size_t control = reader.ReadFixed<uint8_t>();
    size_t length = control >> 5;
    if (length == 0) {
      output += reader.ReadBytes(control + 1);
      continue;
    }
    if (length == 7) length += reader.ReadFixed<uint8_t>();
    const size_t distance = ((control & 0x1f) << 8 | reader.ReadFixed<uint8_t>()) + 1;
    if (distance > output.size()) return false;
    // The source may overlap the copy, which then repeats its first `distance` bytes.
    const size_t source = output.size() - distance;
    for (const size_t end = output.size() + length + 2; output.size() < end;) {
      output.append(output, source, std::min(end - output.size(), output.size() - source));
    }
  }
  return reader.ok() && reader.empty() && output.size() == size;
}

CompactReader::CompactReader(CompactEncoding encoding, std::string_view bytes)
    : encoding_(encoding), reader_(bytes) {
  if (encoding == CompactEncoding::kIntset) {
    integer_bytes_ = reader_.ReadFixed<uint32_t>();
    remaining_count_ = reader_.ReadFixed<uint32_t>();
    if (integer_bytes_ != 2 && integer_bytes_ != 4 && integer_bytes_ != 8) reader_.MarkInvalid();
    return;
  }
  if (!bytes.ends_with('\xff')) {
    reader_.MarkInvalid();
    return;
  }
  reader_ = ByteReader(bytes.substr(0, bytes.size() - 1));
  if (reader_.ReadFixed<uint32_t>() != bytes.size()) reader_.MarkInvalid();
  // The offset of the last element serves only backward iteration.
  if (encoding == CompactEncoding::kZiplist) reader_.ReadFixed<uint32_t>();
  const auto count = reader_.ReadFixed<uint16_t>();
  if (count != std::numeric_limits<uint16_t>::max()) remaining_count_ = count;
}

std::optional<std::string_view> CompactReader::ReadElement(std::string& storage) {
  if (reader_.empty() || remaining_count_ == 0) {
    if (!reader_.empty() || remaining_count_ > 0) reader_.MarkInvalid();
    return std::nullopt;
  }
  if (remaining_count_) --*remaining_count_;
  const std::string_view element =
      encoding_ == CompactEncoding::kListpack  ? ReadListpackElement(storage)
      : encoding_ == CompactEncoding::kZiplist ? ReadZiplistElement(storage)
                                               : ReadInteger(integer_bytes_, storage);
  return reader_.ok() ? std::optional(element) : std::nullopt;
}

std::string_view CompactReader::ReadListpackElement(std::string& storage) {
  const size_t initial_size = reader_.remaining().size();
  const int first = reader_.ReadFixed<uint8_t>();
  std::string_view element;
  if (first < 0x80) {
    element = FormatInteger(first, storage);
  } else if (first < 0xc0) {
    element = reader_.ReadBytes(first & 0x3f);
  } else if (first < 0xe0) {
    const int bits = (first & 0x1f) << 8 | reader_.ReadFixed<uint8_t>();
    element = FormatInteger(bits < 0x1000 ? bits : bits - 0x2000, storage);
  } else if (first < 0xf0) {
    element = reader_.ReadBytes((first & 0x0f) << 8 | reader_.ReadFixed<uint8_t>());
  } else if (first == 0xf0) {
    element = reader_.ReadBytes(reader_.ReadFixed<uint32_t>());
  } else if (first <= 0xf4) {
    element = ReadInteger(std::array{2, 3, 4, 8}[first - 0xf1], storage);
  } else {
    reader_.MarkInvalid();
  }
  // The element's size follows in groups of 7 bits, highest first. The first may be zero.
  const size_t size = initial_size - reader_.remaining().size();
  size_t stored_size = reader_.ReadFixed<uint8_t>();
  for (int count = 1; stored_size < size && count < 5; ++count) {
    stored_size = stored_size << 7 | (reader_.ReadFixed<uint8_t>() & 0x7f);
  }
  if (stored_size != size) reader_.MarkInvalid();
  return element;
}

std::string_view CompactReader::ReadZiplistElement(std::string& storage) {
  // The size of the previous element.
  if (reader_.ReadFixed<uint8_t>() == 0xfe) reader_.ReadFixed<uint32_t>();
  const int first = reader_.ReadFixed<uint8_t>();
  if (first < 0x40) return reader_.ReadBytes(first);
  if (first < 0x80) return reader_.ReadBytes((first & 0x3f) << 8 | reader_.ReadFixed<uint8_t>());
  if (first >= 0xf1 && first <= 0xfd) return FormatInteger(first - 0xf1, storage);
  switch (first) {
    case 0x80:
      return reader_.ReadBytes(std::byteswap(reader_.ReadFixed<uint32_t>()));
    case 0xfe:
      return ReadInteger(1, storage);
    case 0xc0:
      return ReadInteger(2, storage);
    case 0xf0:
      return ReadInteger(3, storage);
    case 0xd0:
      return ReadInteger(4, storage);
    case 0xe0:
      return ReadInteger(8, storage);
    default:
      reader_.MarkInvalid();
      return {};
  }
}

std::string_view CompactReader::ReadInteger(size_t byte_count, std::string& storage) {
  std::array<char, sizeof(int64_t)> bytes{};
  std::ranges::copy(reader_.ReadBytes(byte_count), bytes.end() - byte_count);
  return FormatInteger(std::bit_cast<int64_t>(bytes) >> 8 * (bytes.size() - byte_count), storage);
}

void ListpackWriter::AppendString(std::string_view text) {
  const size_t offset = bytes_.size();
  if (text.size() < 0x40) {
    bytes_.push_back(static_cast<char>(0x80 | text.size()));
  } else if (text.size() < 0x1000) {
    AppendFixed(bytes_, std::byteswap(static_cast<uint16_t>(0xe000 | text.size())));
  } else {
    bytes_.push_back('\xf0');
    AppendFixed(bytes_, static_cast<uint32_t>(text.size()));
  }
  bytes_.append(text);
  FinishElement(offset);
}

void ListpackWriter::AppendInteger(uint64_t value) {
  const size_t offset = bytes_.size();
  if (value < 0x80) {
    bytes_.push_back(static_cast<char>(value));
  } else if (std::in_range<int16_t>(static_cast<int64_t>(value))) {
    bytes_.push_back('\xf1');
    AppendFixed(bytes_, static_cast<uint16_t>(value));
  } else {
    bytes_.push_back('\xf4');
    AppendFixed(bytes_, value);
  }
  FinishElement(offset);
}

void ListpackWriter::FinishElement(size_t offset) {
  const size_t size = bytes_.size() - offset;
  int shift = static_cast<int>(std::bit_width(size) - 1) / 7 * 7;
  bytes_.push_back(static_cast<char>(size >> shift));
  for (shift -= 7; shift >= 0; shift -= 7)
    bytes_.push_back(static_cast<char>(size >> shift | 0x80));
  ++element_count_;
}

void ListpackWriter::Clear() {
  bytes_.clear();
  element_count_ = 0;
}

std::string ListpackWriter::EncodeHeader(const ListpackWriter& rest) const {
  constexpr size_t kFramingBytes = sizeof(uint32_t) + sizeof(uint16_t) + 1;
  std::string header;
  AppendFixed(header, static_cast<uint32_t>(kFramingBytes + size_bytes() + rest.size_bytes()));
  AppendFixed(header, static_cast<uint16_t>(
                          std::min<uint64_t>(element_count_ + rest.element_count_, UINT16_MAX)));
  return header + bytes_;
}

}  // namespace pinkv
