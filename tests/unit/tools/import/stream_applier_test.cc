#include "tools/import/stream_applier.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>

#include "runtime/poll/poll_runtime.h"
#include "server/resp/reply_parser.h"
#include "tools/import/source_info.h"
#include "unit/result_support.h"

namespace pinkv {
namespace {

constexpr uint64_t kSnapshotOffset = 1000;
constexpr uint64_t kLayoutDigest = 7;
const std::vector<std::string> kKeys = {"a", "{a}2", "b", "c", "d"};

struct StoredSlot {
  std::string position;
  std::vector<std::string> commands;  // Since it was cleared.
};
using StoredSlots = std::map<SlotId, StoredSlot>;

// Commits each slot's transactions in order, and the slots independently.
class FakeIngestWriter final : public IngestWriter {
 public:
  explicit FakeIngestWriter(StoredSlots& slots) : slots_(slots), attached_slots_(slots) {}

  void CommitNextTransaction(SlotId slot) {
    const auto entry = std::ranges::find(pending_, slot, &Transaction::slot);
    if (entry == pending_.end()) return;
    std::ranges::move(entry->commands, std::back_inserter(slots_[slot].commands));
    if (!entry->position.empty()) slots_[slot].position = entry->position;
    pending_.erase(entry);
  }
  size_t max_transaction_size() const { return max_transaction_size_; }

  const std::string& GetAttachedPosition(SlotId slot) const override {
    return attached_slots_[slot].position;
  }
  void AddCommand(SlotId slot, std::span<const std::string_view> arguments) override {
    open_[slot].push_back(fmt::to_string(fmt::join(arguments, " ")));
  }
  uint64_t EndTransaction(SlotId slot, std::string_view position) override {
    max_transaction_size_ = std::max(max_transaction_size_, open_[slot].size());
    pending_.push_back(
        {++ended_count_, slot, std::exchange(open_[slot], {}), std::string(position)});
    return ended_count_;
  }
  uint64_t committed_count() const override {
    return pending_.empty() ? ended_count_ : pending_.front().number - 1;
  }
  bool HasCapacity() const override { return true; }
  Task<Status> WaitForCapacity() override { co_return {}; }
  Task<Status> Flush() override {
    while (!pending_.empty()) CommitNextTransaction(pending_.front().slot);
    co_return {};
  }
  Task<Status> ClearSlots(SlotSet slots, std::string position) override {
    CO_RETURN_IF_ERROR(co_await Flush());
    for (const SlotId slot : slots.ToVector()) slots_[slot] = {.position = position};
    co_return {};
  }
  const Status& status() const override { return status_; }

 private:
  struct Transaction {
    uint64_t number;
    SlotId slot;
    std::vector<std::string> commands;
    std::string position;
  };

  StoredSlots& slots_;
  mutable StoredSlots attached_slots_;
  std::map<SlotId, std::vector<std::string>> open_;
  std::deque<Transaction> pending_;
  uint64_t ended_count_ = 0;
  size_t max_transaction_size_ = 0;
  Status status_;
};

class StreamApplierTest : public testing::Test {
 protected:
  static SlotSet GetKeySlots() {
    SlotSet slots;
    for (const std::string& key : kKeys) slots = slots | SlotSet(ComputeSlot(key));
    return slots;
  }

  // As after a crash: the uncommitted transactions are lost.
  void StartImporter(uint64_t layout_digest = kLayoutDigest) {
    auto fake = std::make_unique<FakeIngestWriter>(stored_);
    fake_ = fake.get();
    applier_.reset();
    writer_ = Unwrap(ShardWriter::Create(*runtime_, std::move(fake), GetKeySlots(), layout_digest));
    was_loaded_ = writer_->progress().is_loaded();
    if (!was_loaded_) {
      Unwrap(runtime_->RunTask(writer_->BeginSnapshot()));
      Unwrap(runtime_->RunTask(writer_->EndSnapshot(ImportPhase::kFollowing, kSnapshotOffset, 0)));
    }
    applier_ = std::make_unique<StreamApplier>(*writer_, scope_);
  }

  void ApplyBytes(std::string_view bytes) {
    applier_->input() += bytes;
    Unwrap(runtime_->RunTask(applier_->ApplyInput([](uint64_t /*offset*/) { return 0; })));
  }

  std::map<SlotId, std::vector<std::string>> CommitAndListCommands() {
    Unwrap(runtime_->RunTask(fake_->Flush()));
    std::map<SlotId, std::vector<std::string>> commands;
    for (const auto& [slot, state] : stored_) commands[slot] = state.commands;
    return commands;
  }

  std::unique_ptr<PollRuntime> runtime_ = Unwrap(PollRuntime::Create());
  const SourceScope scope_{GetKeySlots(), 0};
  StoredSlots stored_;
  FakeIngestWriter* fake_ = nullptr;
  std::unique_ptr<ShardWriter> writer_;
  std::unique_ptr<StreamApplier> applier_;
  bool was_loaded_ = false;
};

std::string GenerateStream(std::mt19937& random) {
  std::string stream;
  const auto pick_key = [&]() -> std::string_view { return kKeys[random() % kKeys.size()]; };
  bool is_in_block = false;
  for (int index = 0; index < 300 || is_in_block; ++index) {
    const std::string number = fmt::to_string(index);
    const uint64_t choice = random() % 200;
    if (choice < 30) {
      AppendRequest(stream, {std::exchange(is_in_block, !is_in_block) ? "EXEC" : "MULTI"});
    } else if (choice < 45) {
      AppendRequest(stream, {"SELECT", choice < 35 ? "1" : "0"});
    } else if (choice < 80) {
      AppendRequest(stream, {"MSET", pick_key(), number, pick_key(), "x", pick_key(), "y"});
    } else if (choice == 80 && index < 200) {
      AppendRequest(stream, {"FLUSHALL"});
    } else if (choice == 81) {
      std::vector<std::string_view> arguments(5000, "e");
      arguments[0] = "RPUSH";
      arguments[1] = pick_key();
      AppendRequest(stream, arguments);
    } else {
      AppendRequest(stream, {"INCRBY", pick_key(), number});
    }
  }
  return stream;
}

TEST_F(StreamApplierTest, EachCommandCommitsOnceWhereverTheImporterCrashes) {
  size_t resumed_count = 0;
  for (uint32_t seed = 1; seed <= 100; ++seed) {
    std::mt19937 random(seed);
    const std::string stream = GenerateStream(random);
    stored_.clear();
    StartImporter();
    ApplyBytes(stream);
    const auto expected = CommitAndListCommands();

    stored_.clear();
    StartImporter();
    for (size_t offset = 0; offset < stream.size();) {
      const std::string_view bytes = std::string_view(stream).substr(offset, random() % 1500);
      ApplyBytes(bytes);
      offset += bytes.size();
      writer_->PublishProgress();
      for (uint64_t count = random() % 150; count > 0; --count) {
        fake_->CommitNextTransaction(ComputeSlot(kKeys[random() % kKeys.size()]));
      }
      if (random() % 40 != 0 && (offset > 8000 || random() % 3 != 0)) continue;
      StartImporter();
      offset = writer_->progress().applied_offset - kSnapshotOffset;
      resumed_count += offset > 0 && writer_->GetHighestOffset() > offset + kSnapshotOffset;
    }
    ASSERT_EQ(CommitAndListCommands(), expected) << "seed " << seed;
  }
  EXPECT_GT(resumed_count, 100);
}

TEST_F(StreamApplierTest, BlockIsOneTransactionHoweverItArrives) {
  std::string stream;
  AppendRequest(stream, {"MULTI"});
  for (const char* key : {"a", "{a}2", "a"}) AppendRequest(stream, {"INCR", key});
  AppendRequest(stream, {"EXEC"});
  StartImporter();
  for (const char byte : stream) ApplyBytes({&byte, 1});
  EXPECT_EQ(fake_->max_transaction_size(), 3);
}

TEST_F(StreamApplierTest, OtherLayoutOrSlotOfAnotherSnapshotNeedsANewSnapshot) {
  StartImporter();
  StartImporter();
  EXPECT_TRUE(was_loaded_);
  EncodeImportPosition(/*snapshot_id=*/2, 0, {}, stored_.rbegin()->second.position);
  StartImporter();
  EXPECT_FALSE(was_loaded_);
  StartImporter(kLayoutDigest + 1);
  EXPECT_FALSE(was_loaded_);
}

TEST_F(StreamApplierTest, SealedShardContinuesItsStreamButIsNeverCleared) {
  StartImporter();
  FakeIngestWriter finisher(stored_);
  Unwrap(SealShard(finisher, GetKeySlots()));
  Unwrap(runtime_->RunTask(finisher.Flush()));
  StartImporter();
  ApplyBytes("INCR a\r\n");
  writer_->ResetProgress();
  Unwrap(runtime_->RunTask(writer_->CommitProgress()));
  const auto restarted = Unwrap(ShardWriter::Create(
      *runtime_, std::make_unique<FakeIngestWriter>(stored_), GetKeySlots(), kLayoutDigest));
  EXPECT_FALSE(runtime_->RunTask(restarted->BeginSnapshot()));
  EXPECT_EQ(stored_[ComputeSlot("a")].commands, std::vector<std::string>{"INCR a"});
}

TEST(ReplicationInfoTest, PromotedReplicaMustHaveWhatAnySlotHasApplied) {
  const ReplicationInfo info{.replication_id = "new",
                             .previous_id = "old",
                             .previous_end_offset = 101,
                             .backlog_offset = 51};
  EXPECT_TRUE(info.CanContinue("old", 50, 100));
  EXPECT_FALSE(info.CanContinue("old", 50, 101));
  EXPECT_FALSE(info.CanContinue("old", 101, 0));
  EXPECT_FALSE(info.CanContinue("old", 49, 100));
  EXPECT_TRUE(info.CanContinue("new", 200, 300));
  EXPECT_FALSE(info.CanContinue("other", 60, 60));
}

}  // namespace
}  // namespace pinkv
