// The time that a transaction shows to its client, as opposed to the one by which keys expire.
#include "storage/store/store_impl.h"
#include "storage/store/transaction.h"

namespace pinkv {

UnixMillis Transaction::ReadDisplayTime() {
  if (is_time_outdated_) {
    if (const std::optional<UnixMillis> time = store_.clock().ReadAgreedTime()) return *time;
    entry_.needs_primary = entry_.is_aborted = true;
  }
  depends_on_time_ |= time_state_ == TimeState::kUnconfirmed;
  return entry_.now;
}

}  // namespace pinkv
