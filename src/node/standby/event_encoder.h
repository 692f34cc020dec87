// Turns the changes of log events into a source's transactions: one for each event and slot.
//
// A new collection can exceed any transaction. It is therefore filled beforehand, in transactions
// of their own, under a temporary name, and the event's transaction renames it. A repetition starts
// it again. Its deadline has passed, so one that is left behind expires at the promotion.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/slots.h"
#include "streaming/changes/change.h"

namespace pinkv::standby {

class EventEncoder final : public changes::ChangeSink {
 public:
  using Batches = std::map<SlotId, std::string>;

  // `apply_batches` is called during an event if its fills are large. It calls TakeBatches.
  EventEncoder(uint64_t archive_id, std::function<Task<Status>()> apply_batches)
      : archive_id_(archive_id), apply_batches_(std::move(apply_batches)) {}

  void AddChange(const changes::Change& change) override;
  Task<Status> WaitForCapacity() override;
  // Ends the transactions of the event, and discards those of `omitted_slots`.
  void EndEvent(std::string_view position, const SlotSet& omitted_slots);
  // Adds a transaction without commands.
  void AddPosition(SlotId slot, std::string_view position);

  bool is_full() const { return batch_bytes_ >= kMaxBatchBytes; }
  // The ended transactions, as in server/following/source_transactions.h.
  Batches TakeBatches();

 private:
  static constexpr size_t kMaxBatchBytes = 4 * kMiB;

  // An XCLAIM that further pending entries can join. Each command also rewrites its consumer and
  // group, so one per entry would change more members than the source's command did.
  struct OpenClaim {
    std::vector<std::string> arguments;  // Without the ids.
    std::vector<std::string> ids;
  };

  struct OpenSlot {
    void AddClaim(const changes::Change& change);
    void EndClaim();

    std::string commands;
    OpenClaim claim{};                                                  // It follows `commands`.
    std::map<std::string, std::string, std::less<>> temporary_names{};  // Of the latest fills.
    size_t creation_count = 0;
  };

  void AddFill(OpenSlot& open, changes::Change change);
  void AddTransaction(SlotId slot, std::string_view commands, std::string_view position);

  // Part of each temporary name. The source may be a standby too, whose log has its own.
  const uint64_t archive_id_;
  std::function<Task<Status>()> apply_batches_;
  std::map<SlotId, OpenSlot> open_slots_;
  Batches batches_;
  size_t batch_bytes_ = 0;
};

}  // namespace pinkv::standby
