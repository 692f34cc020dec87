// Random writes, drops, imports, full disks and power losses, beside flushes and compactions.
#include "unit/storage/keys/index_fixture.h"

namespace pinkv {
namespace {

class RandomWorkload : public IndexFixture {
 public:
  explicit RandomWorkload(uint64_t seed, bool uses_format_level_5 = false)
      : IndexFixture(seed),
        uses_format_level_5_(uses_format_level_5),
        key_count_(uint64_t{20} << random.DrawBelow(7)),
        max_value_size_(uint64_t{8} << random.DrawBelow(11)) {}

  void RunStep() {
    const uint64_t choice = random.DrawBelow(200);
    if (choice < 80) {
      AppendRandomBatch();
    } else if (choice < 170) {
      if (applied.origin.position.address < log->durable_address()) ApplyNextBatch();
    } else if (choice < 182) {
      AdvanceCheckpoint();
    } else if (choice < 192) {
      CheckKey(GetKeyId(DrawKeyNumber()));
    } else if (choice < 195) {
      AdvanceImport();
    } else if (choice < 196) {
      DropSlots(DrawSlots());
    } else if (choice < 198) {
      index->SetCacheCapacity(random.DrawBelow(100 * kKiB));
      log->SetCacheCapacity(random.DrawBelow(kMiB));
    } else if (choice < 199) {
      disk.options().capacity_bytes = disk.GetUsedBytes() + random.DrawBelow(150 * kKiB);
      simulation.RunFor(20ms);
      disk.options().capacity_bytes = kGiB;
    } else {
      Unwrap(Restart());
      CheckAllKeys();
    }
    simulation.RunFor(random.DrawDuration(0us, random.DrawBool(0.98) ? 500us : 1s));
  }

 private:
  static constexpr ImportId kImportId{1};

  // Skewed, so that some segments stay mostly live while others turn into garbage.
  uint64_t DrawKeyNumber() { return random.DrawBelow(1 + random.DrawBelow(key_count_)); }

  UnixMillis DrawExpiry() {
    const std::array<UnixMillis, 5> expiries = {kNoExpiry, kNoExpiry, 1000, 2000, kMaxUnixMillis};
    return expiries[random.DrawBelow(expiries.size())];
  }

  void DrawLevel5Attributes(KeyInfo& info) {
    if (random.DrawBool(0.5)) {
      info.type = static_cast<ValueType>(random.DrawBelow(random.DrawBool(0.5) ? 10 : 256));
    }
    if (random.DrawBool(0.3)) info.field_deadlines = {500, DrawExpiry()};
    if (random.DrawBool(0.1)) info.collection = {1 + random.DrawBelow(100)};
  }

  SlotSet DrawSlots() {
    const auto draw_slot = [&] { return SlotSet(GetKeyId(random.DrawBits()).first); };
    return draw_slot() | draw_slot();
  }

  void AppendRandomBatch() {
    for (uint64_t count = random.DrawBelow(30); count > 0; --count) {
      const uint64_t choice = random.DrawBelow(1000);
      const uint64_t number = DrawKeyNumber();
      if (choice < 500) {
        KeyInfo info{static_cast<ValueType>(random.DrawBelow(4)), DrawExpiry(), {}};
        if (uses_format_level_5_) DrawLevel5Attributes(info);
        Put(number, random.DrawBelow(choice == 0 ? 300'000 : max_value_size_), info);
      } else if (choice < 530) {
        Put(number, 0, {ValueType::kSet, DrawExpiry(), CollectionId{choice}});
      } else if (choice < 750) {
        Delete(number);
      } else if (choice < 950) {
        Expire(number, DrawExpiry());
      } else {
        AppendRecord(open_batch, ControlRecord{});
      }
    }
    AppendOpenBatch();
  }

  void AdvanceCheckpoint() {
    if (!flush) return BeginCheckpoint();
    if (!flush->is_finished()) return;
    const Status status = FinishCheckpoint();
    if (status) return;
    ASSERT_EQ(status.error().code, ErrorCode::kNoSpace) << status.error().message;
    if (random.DrawBool(0.5)) flush.emplace(machine, index->Flush());
  }

  // Imports an earlier state of this index, so that old entries must override newer ones.
  void AdvanceImport() {
    if (!index->IsImportPrepared(kImportId)) {
      import_slots_ = DrawSlots();
      import_keys_ = published.keys;
      Unwrap(RunTask(index->PrepareImport(kImportId, ExportSlots(import_slots_ | DrawSlots()))));
    } else if (random.DrawBool(0.2)) {
      index->DiscardImport(kImportId);
    } else {
      index->ImportSlots(kImportId, import_slots_, applied.origin.position.address);
      const auto is_imported = [&](const auto& key) {
        return import_slots_.Contains(key.first.first);
      };
      std::erase_if(applied.keys, is_imported);
      std::erase_if(import_keys_, std::not_fn(is_imported));
      applied.keys.merge(import_keys_);
    }
  }

  bool uses_format_level_5_;
  uint64_t key_count_;
  uint64_t max_value_size_;
  SlotSet import_slots_;
  KeyModel import_keys_;
};

TEST(KeyIndexModelTest, MatchesAMap) {
  uint64_t compaction_count = 0;
  for (uint64_t seed = 0; seed < 60 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomWorkload workload(seed);
    for (int step = 0; step < 2000 && !HasFailure(); ++step) workload.RunStep();
    workload.CheckAllKeys();
    compaction_count += workload.CountProbes("key_index.compacted");
  }
  EXPECT_GT(compaction_count, 1000U);
}

TEST(KeyIndexModelTest, KeepsEveryTypeAndFieldDeadlines) {
  uint64_t compaction_count = 0;
  for (uint64_t seed = 0; seed < 15 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomWorkload workload(seed, /*uses_format_level_5=*/true);
    for (int step = 0; step < 2000 && !HasFailure(); ++step) workload.RunStep();
    workload.CheckAllKeys();
    compaction_count += workload.CountProbes("key_index.compacted");
  }
  EXPECT_GT(compaction_count, 0U);
}

}  // namespace
}  // namespace pinkv
