// Little-endian integers, varints and length-prefixed byte strings.
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>
#include <type_traits>

namespace pinkv {

static_assert(std::endian::native == std::endian::little);

template <typename T>
  requires std::is_trivially_copyable_v<T>
T LoadFixed(const char* source) {
  T value;
  std::memcpy(&value, source, sizeof(T));
  return value;
}

template <typename T>
  requires std::is_trivially_copyable_v<T>
void StoreFixed(char* destination, const T& value) {
  std::memcpy(destination, &value, sizeof(T));
}

template <typename T>
  requires std::is_trivially_copyable_v<T>
void AppendFixed(std::string& output, const T& value) {
  output.append(reinterpret_cast<const char*>(&value), sizeof(T));
}

inline void AppendVarint(std::string& output, uint64_t value) {
  for (; value >= 0x80; value >>= 7) output.push_back(static_cast<char>(value | 0x80));
  output.push_back(static_cast<char>(value));
}

inline void AppendLengthPrefixed(std::string& output, std::string_view bytes) {
  AppendVarint(output, bytes.size());
  output.append(bytes);
}

// Reads untrusted bytes. A read past the end returns a zero value and clears ok() permanently, so
// callers check once after a group of reads. Returned views point into the input.
class ByteReader {
 public:
  explicit ByteReader(std::string_view input) : input_(input) {}

  bool ok() const { return ok_; }
  bool empty() const { return input_.empty(); }
  std::string_view remaining() const { return input_; }

  void MarkInvalid() {
    ok_ = false;
    input_ = {};
  }

  std::string_view ReadBytes(uint64_t size) {
    if (size > input_.size()) [[unlikely]] {
      MarkInvalid();
      return {};
    }
    const std::string_view bytes = input_.substr(0, size);
    input_.remove_prefix(size);
    return bytes;
  }

  template <typename T>
  T ReadFixed() {
    const std::string_view bytes = ReadBytes(sizeof(T));
    return bytes.empty() ? T{} : LoadFixed<T>(bytes.begin());
  }

  // Values of one or two bytes are the most frequent, and short enough to inline.
  [[gnu::always_inline]] uint64_t ReadVarint() {
    if (input_.size() >= 2) [[likely]] {
      const uint64_t first = static_cast<uint8_t>(input_[0]);
      const uint64_t second = static_cast<uint8_t>(input_[1]);
      if ((first & second) < 0x80) [[likely]] {
        const uint64_t has_second = first >> 7;
        input_.remove_prefix(1 + has_second);
        return (first & 0x7f) | (second << 7) * has_second;
      }
    }
    return ReadLongVarint();
  }

  std::string_view ReadLengthPrefixed() { return ReadBytes(ReadVarint()); }

 private:
  uint64_t ReadLongVarint() {
    uint64_t value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      const auto byte = ReadFixed<uint8_t>();
      value |= uint64_t{byte & 0x7fU} << shift;
      if (byte < 0x80) return value;
    }
    MarkInvalid();
    return 0;
  }

  std::string_view input_;
  bool ok_ = true;
};

}  // namespace pinkv
