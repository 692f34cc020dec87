// The layout is described in docs/formats/state-file.md.
#include "runtime/async/state_file.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/encoding.h"
#include "base/logging.h"

namespace pinkv {
namespace {

constexpr std::string_view kMagic = "PINKVST1";
constexpr size_t kChecksumEnd = kMagic.size() + sizeof(uint64_t);

// Returns the format version and the content.
Result<std::pair<uint32_t, std::string>> DecodeFile(std::string_view path, std::string_view bytes) {
  ByteReader reader(bytes);
  if (reader.ReadBytes(kMagic.size()) != kMagic) {
    return MakeError(ErrorCode::kCorruption, "{}: invalid magic number", path);
  }
  const auto checksum = reader.ReadFixed<uint64_t>();
  if (checksum != ComputeChecksum(reader.remaining())) {
    return MakeError(ErrorCode::kCorruption, "{}: checksum mismatch", path);
  }
  const auto stored_version = reader.ReadFixed<uint32_t>();
  const std::string_view content = reader.ReadLengthPrefixed();
  if (!reader.ok()) return MakeError(ErrorCode::kCorruption, "{}: invalid content length", path);
  return std::pair(stored_version, std::string(content));
}

}  // namespace

Buffer EncodeStateFile(uint32_t format_version, std::string_view content, uint64_t min_file_bytes) {
  std::string bytes(kMagic);
  bytes.resize(kChecksumEnd);
  AppendFixed(bytes, format_version);
  AppendLengthPrefixed(bytes, content);
  if (bytes.size() < min_file_bytes) bytes.resize(min_file_bytes);
  Buffer buffer = Buffer::CopyPadded(bytes);
  StoreFixed(buffer.data() + kMagic.size(), ComputeChecksum(buffer.view().substr(kChecksumEnd)));
  return buffer;
}

StateFile::StateFile(Runtime& runtime, std::string directory, std::string name,
                     uint32_t format_version, uint32_t max_format_version)
    : file_system_(runtime.file_system()),
      directory_(std::move(directory)),
      path_(directory_ + "/" + std::move(name)),
      min_format_version_(format_version),
      max_format_version_(std::max(format_version, max_format_version)),
      format_version_(format_version),
      update_finished_(runtime),
      writer_(runtime) {}

Task<Result<std::optional<std::string>>> StateFile::Read() {
  const uint64_t update_count = update_count_;
  auto content = co_await ReadContent();
  if (content && update_count == update_count_) durable_content_ = *content;
  co_return content;
}

Task<> StateFile::RewriteIfDamaged(const std::optional<std::string>& content) {
  const auto stored = co_await ReadContent();
  // A running write has newer content, and replaces the file anyway.
  if ((stored && *stored) || !writer_.empty() || !content) co_return;
  LogWarning("rewriting {}: {}", path_, stored ? "it is missing" : stored.error().message);
  const Status status = co_await Write(*content);
  if (!status) LogError("cannot rewrite {}: {}", path_, status.error());
}

Task<std::optional<std::string>> StateFile::RecoverContent(StateFile& duplicate) {
  const std::optional<Buffer> damaged = (co_await ReadBytes()).value_or(std::nullopt);
  std::optional<std::string> content = (co_await duplicate.ReadContent()).value_or(std::nullopt);
  if (!damaged || damaged->size() < kChecksumEnd || !content) co_return std::nullopt;
  format_version_ = std::max(format_version_, duplicate.format_version_);
  const Buffer expected = EncodeStateFile(format_version_, *content, damaged->size());
  const auto is_equal = [&](size_t offset, size_t size) {
    return damaged->view().substr(offset, size) == expected.view().substr(offset, size);
  };
  if (is_equal(kMagic.size(), sizeof(uint64_t)) || is_equal(kChecksumEnd, SIZE_MAX))
    co_return content;
  co_return std::nullopt;
}

Task<Result<std::optional<std::string>>> StateFile::ReadContent() {
  CO_ASSIGN_OR_RETURN(const std::optional<Buffer> bytes, co_await ReadBytes());
  if (!bytes) co_return std::nullopt;
  CO_ASSIGN_OR_RETURN(auto decoded, DecodeFile(path_, bytes->view()));
  auto& [version, content] = decoded;
  if (version < min_format_version_ || version > max_format_version_) {
    co_return MakeError(ErrorCode::kUnsupportedVersion, "{}: format version is {}, expected {}",
                        path_, version,
                        std::clamp(version, min_format_version_, max_format_version_));
  }
  format_version_ = std::max(format_version_, version);
  co_return std::move(content);
}

Task<Result<std::optional<Buffer>>> StateFile::ReadBytes() {
  co_await file_system_.WaitForCancelledOperations();
  auto file = co_await file_system_.OpenFile(path_, OpenMode::kReadOnly);
  if (!file && file.error().code != ErrorCode::kNotFound) co_return std::unexpected(file.error());
  // A crashed process may have renamed or removed the file without syncing the directory.
  Status synced = co_await file_system_.SyncDirectory(directory_);
  if (!file && (synced || synced.error().code == ErrorCode::kNotFound)) co_return std::nullopt;
  CO_RETURN_IF_ERROR(std::move(synced));
  co_return co_await (*file)->Read(0, (*file)->size());
}

Task<Status> StateFile::Write(std::string content, uint64_t min_file_bytes) {
  if (!next_update_) next_update_ = std::make_shared<Update>();
  const std::shared_ptr<Update> update = next_update_;
  update->content = std::move(content);
  update->min_file_bytes = min_file_bytes;
  if (writer_.empty()) writer_.Spawn(WriteUpdates());
  while (!update->status) co_await update_finished_.Wait();
  co_return *update->status;
}

Task<> StateFile::WriteUpdates() {
  // A destroyed predecessor's pending rename would publish this object's incomplete temporary file.
  co_await file_system_.WaitForCancelledOperations();
  while (const std::shared_ptr<Update> update = std::exchange(next_update_, nullptr)) {
    update->status = co_await ReplaceFile(
        EncodeStateFile(format_version_, update->content, update->min_file_bytes));
    ++update_count_;
    if (*update->status) {
      durable_content_ = std::move(update->content);
    } else if (update->status->error().code != ErrorCode::kNoSpace &&
               durable_content_ != update->content) {
      durable_content_.reset();
    }
    update_finished_.NotifyAll();
  }
}

Task<Status> StateFile::ReplaceFile(Buffer bytes) {
  const std::string temporary_path = path_ + ".tmp";
  auto file = co_await file_system_.OpenFile(temporary_path, OpenMode::kCreateNew);
  if (!file && file.error().code == ErrorCode::kAlreadyExists) {
    CO_RETURN_IF_ERROR(co_await file_system_.Remove(temporary_path));
    file = co_await file_system_.OpenFile(temporary_path, OpenMode::kCreateNew);
  }
  if (!file) co_return std::unexpected(file.error());
  CO_RETURN_IF_ERROR(co_await (*file)->Write(0, std::move(bytes), WriteMode::kDurable));
  CO_RETURN_IF_ERROR(co_await file_system_.Rename(temporary_path, path_));
  Status synced = co_await file_system_.SyncDirectory(directory_);
  // The new content is visible now, so the error must not be kNoSpace.
  if (!synced && !IsStorageFailure(synced.error().code)) synced.error().code = ErrorCode::kIo;
  co_return synced;
}

}  // namespace pinkv
