#include "runtime/security/setting_files.h"

#include <array>
#include <cerrno>
#include <cstdio>
#include <filesystem>
#include <memory>
#include <system_error>

#include "base/units.h"

namespace pinkv {
namespace {

constexpr size_t kMaxSmallFileBytes = 4 * kMiB;

std::unexpected<Error> MakeReadError(int error_number) {
  return MakeError(error_number == ENOENT ? ErrorCode::kNotFound : ErrorCode::kIo, "{}",
                   std::generic_category().message(error_number));
}

}  // namespace

Result<std::string> ReadSmallFile(const std::string& path, uint64_t offset) {
  const std::unique_ptr<FILE, int (*)(FILE*)> file(std::fopen(path.c_str(), "re"), std::fclose);
  if (!file || (offset > 0 && fseeko(file.get(), static_cast<off_t>(offset), SEEK_SET) != 0)) {
    return MakeReadError(errno);
  }
  std::string content;
  std::array<char, 16 * kKiB> block;
  while (std::feof(file.get()) == 0) {
    content.append(block.data(), std::fread(block.data(), 1, block.size(), file.get()));
    if (std::ferror(file.get()) != 0) return MakeReadError(errno);
    if (content.size() > kMaxSmallFileBytes) {
      return MakeError(ErrorCode::kLimitExceeded, "the file is larger than {} bytes",
                       kMaxSmallFileBytes);
    }
  }
  return content;
}

Status CheckByteEncoding(std::string_view text) {
  if (!text.contains('\0')) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "it has NUL bytes, so it is UTF-16 or binary data; save it as UTF-8 text");
}

const Result<std::string>& SettingFiles::Read(const std::string& path) {
  const auto [entry, is_new] = entries_.try_emplace(path);
  if (is_new) {
    std::error_code error;
    entry->second.is_stream = std::filesystem::is_other(path, error);
    entry->second.content = ReadSmallFile(path);
  }
  return entry->second.content;
}

void SettingFiles::DiscardContents() {
  std::erase_if(entries_, [](const auto& entry) {
    return !entry.second.is_stream || !entry.second.content || entry.second.content->empty();
  });
}

std::unexpected<Error> MakeLoadError(std::string_view description, std::string_view path,
                                     std::string_view cause) {
  return MakeError(ErrorCode::kInvalidArgument, "cannot load {} from {}: {}", description, path,
                   cause);
}

}  // namespace pinkv
