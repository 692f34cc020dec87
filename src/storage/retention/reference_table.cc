#include "storage/retention/reference_table.h"

namespace pinkv {
namespace {

Status IgnoreAbsence(Status status) {
  return !status && status.error().code == ErrorCode::kNotFound ? Status{} : status;
}

}  // namespace

Task<Result<std::optional<std::string>>> ReferenceTable::ReadEncoded() {
  CO_ASSIGN_OR_RETURN(std::optional<std::string> encoded, co_await state_file_.Read());
  // A crash may have interrupted SwapWithReserve.
  const Status status = co_await files_.runtime().file_system().Rename(
      GetPreviousPath(), encoded ? GetReservePath() : path_);
  if (encoded) co_return encoded;
  CO_RETURN_IF_ERROR(IgnoreAbsence(status));
  if (!status) co_return std::nullopt;
  co_return co_await state_file_.Read();
}

Task<Result<ReferenceTable::Outcome>> ReferenceTable::Replace(std::string content,
                                                              uint64_t growth_bytes) {
  if (files_.is_stopped()) {
    co_return MakeError(ErrorCode::kUnavailable, "cannot write {}: the copy has stopped", path_);
  }
  const uint64_t file_bytes = AlignUp(content.size() + growth_bytes + 1, kBlockSize);
  Status status = co_await state_file_.Write(content, file_bytes);
  if (status) {
    // The table is durable, and the next call tries again.
    if (reserve_bytes_ < file_bytes) (void)co_await ExtendReserve(file_bytes);
    co_return Outcome::kWritten;
  }
  if (status.error().code == ErrorCode::kNoSpace) status = co_await SwapWithReserve(content);
  if (status) co_return Outcome::kWritten;
  if (status.error().code == ErrorCode::kNoSpace || status.error().code == ErrorCode::kNotFound) {
    status = co_await RemoveTable();
    if (status) co_return Outcome::kRemoved;
  }
  Error error = status.error();
  if (error.code != ErrorCode::kResourceExhausted) error.code = ErrorCode::kIo;
  files_.ReportFailure(error);
  co_return std::unexpected(error);
}

Task<Status> ReferenceTable::ExtendReserve(uint64_t file_bytes) {
  FileSystem& file_system = files_.runtime().file_system();
  auto file = co_await file_system.OpenFile(GetReservePath(), OpenMode::kExisting);
  if (!file) file = co_await file_system.OpenFile(GetReservePath(), OpenMode::kCreateNew);
  if (!file) co_return std::unexpected(file.error());
  if ((*file)->size() < file_bytes) {
    CO_RETURN_IF_ERROR(co_await (*file)->Write(0, EncodeStateFile(format_version_, {}, file_bytes),
                                               WriteMode::kDurable));
    // After a power loss, the disk may be too full to create the file again.
    CO_RETURN_IF_ERROR(co_await files_.SyncDirectory());
  }
  reserve_bytes_ = file_bytes;
  co_return {};
}

// Allocates and frees no block, so another writer cannot take the space of the next call.
Task<Status> ReferenceTable::SwapWithReserve(std::string_view content) {
  FileSystem& file_system = files_.runtime().file_system();
  reserve_bytes_ = 0;
  CO_ASSIGN_OR_RETURN(const auto file,
                      co_await file_system.OpenFile(GetReservePath(), OpenMode::kExisting));
  CO_RETURN_IF_ERROR(co_await file->Write(
      0, EncodeStateFile(format_version_, content, file->size()), WriteMode::kDurable));
  CO_RETURN_IF_ERROR(IgnoreAbsence(co_await file_system.Rename(path_, GetPreviousPath())));
  CO_RETURN_IF_ERROR(co_await file_system.Rename(GetReservePath(), path_));
  CO_RETURN_IF_ERROR(
      IgnoreAbsence(co_await file_system.Rename(GetPreviousPath(), GetReservePath())));
  files_.runtime().ReachProbe("retention.table_swapped");
  co_return co_await files_.SyncDirectory();
}

Task<Status> ReferenceTable::RemoveTable() {
  files_.runtime().ReachProbe("retention.table_removed");
  for (const std::string& path : {GetPreviousPath(), path_}) {
    CO_RETURN_IF_ERROR(IgnoreAbsence(co_await files_.runtime().file_system().Remove(path)));
  }
  co_return co_await files_.SyncDirectory();
}

}  // namespace pinkv
