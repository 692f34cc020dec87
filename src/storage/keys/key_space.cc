#include "storage/keys/key_space.h"

namespace pinkv {

void KeySpace::RetireTable(std::unique_ptr<KeyTable> table) {
  if (!table) return;
  if (retired_tables_.empty()) scope_.Spawn(DrainRetiredTables());
  retired_tables_.push_back(std::move(table));
}

Task<> KeySpace::WaitForRetiredTables() {
  while (!retired_tables_.empty()) co_await drained_.Wait();
}

Task<> KeySpace::DrainRetiredTables() {
  size_t entry_count = 0;
  const auto remove_reference = [&](const KeyEntry& entry) {
    segments_.RemoveReference(entry);
    ++entry_count;
  };
  for (; !retired_tables_.empty(); retired_tables_.pop_front()) {
    for (std::optional<uint32_t> cursor = 0; cursor;) {
      cursor = retired_tables_.front()->Drain(*cursor, remove_reference);
      if (++entry_count < 4 * kEntriesPerStep) continue;
      entry_count = 0;
      co_await context_.runtime.Yield();
    }
  }
  drained_.NotifyAll();
}

uint64_t KeySpace::GetMemoryBytes() const {
  return pool_.memory_bytes() + kSlotCount * sizeof(std::unique_ptr<KeyTable>) +
         segments_.GetMemoryBytes();
}

}  // namespace pinkv
