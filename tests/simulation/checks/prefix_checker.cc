#include "simulation/checks/prefix_checker.h"

namespace pinkv {

void PrefixChecker::BeginWrite(size_t key_index, Word number) {
  writes_[key_index][number] = CommandOutcome::kInFlight;
  ++in_flight_count_;
}

Status PrefixChecker::FinishWrite(size_t key_index, Word number, CommandOutcome outcome) {
  writes_[key_index].at(number) = outcome;
  if (outcome == CommandOutcome::kRejected) writes_[key_index].erase(number);
  if (outcome == CommandOutcome::kExecuted) visible_number_ = std::max(visible_number_, number);
  --in_flight_count_;
  return CheckReads();
}

Status PrefixChecker::RecordRead(size_t key_index, Word number, Word required_number) {
  unchecked_reads_.push_back({key_index, number, required_number});
  visible_number_ = std::max(visible_number_, number);
  return CheckReads();
}

Status PrefixChecker::CheckReads() {
  if (in_flight_count_ > 0) return {};
  for (const Read& read : std::exchange(unchecked_reads_, {})) RETURN_IF_ERROR(CheckRead(read));
  return {};
}

Status PrefixChecker::CheckRead(const Read& read) const {
  const auto& writes = writes_[read.key_index];
  if (read.number != 0) {
    const auto write = writes.find(read.number);
    if (write == writes.end()) {
      return MakeError(ErrorCode::kConflict, "key {} shows {}, which was rejected or never sent",
                       read.key_index, read.number);
    }
    // A request of an abandoned connection can execute after later ones.
    if (write->second == CommandOutcome::kUnknown) return {};
  }
  for (auto write = writes.upper_bound(read.number);
       write != writes.end() && write->first <= read.required_number; ++write) {
    if (write->second != CommandOutcome::kExecuted) continue;
    return MakeError(ErrorCode::kConflict,
                     "key {} shows {} and lacks the acknowledged write {}, although {} was visible",
                     read.key_index, read.number, write->first, read.required_number);
  }
  return {};
}

}  // namespace pinkv
