#include "retention/reference_table.h"

namespace pinkv {

Task<Result<ReferenceTable::Outcome>> ReferenceTable::Replace(std::string content) {
  if (files_.is_stopped()) {
    co_return MakeError(ErrorCode::kUnavailable, "cannot write {}: the copy has stopped", path_);
  }
  Status status = co_await state_file_.Write(std::move(content));
  if (status) co_return Outcome::kWritten;
  if (status.error().code == ErrorCode::kNoSpace) {
    files_.runtime().ReachProbe("retention.table_removed");
    status = co_await files_.runtime().file_system().Remove(path_);
    if (status || status.error().code == ErrorCode::kNotFound) {
      status = co_await files_.SyncDirectory();
    }
    if (status) co_return Outcome::kRemoved;
  }
  Error error = status.error();
  if (error.code != ErrorCode::kResourceExhausted) error.code = ErrorCode::kIo;
  files_.ReportFailure(error);
  co_return std::unexpected(error);
}

}  // namespace pinkv
