// Lists, inline and in the range index. test_differential.py compares every reply with Valkey's.
#include <gmock/gmock.h>

#include <deque>
#include <random>

#include "server/commands/inline_collection.h"
#include "unit/server/commands/command_fixture.h"

namespace pinkv {
namespace {

TEST_P(ScriptTest, ListsKeepRepeatedValuesInOrder) {
  uses_format_level_5 = true;
  CheckScript(R"(
    rpush l a b a c a b a => :7
    ltrim l 1 -2 => +OK
    lrange l 0 -1 => [b a c a b]
    lrem l -1 a => :1
    lrange l 0 -1 => [b a c b]
    linsert l after c x => :5
    linsert l before absent x => :-1
    lset l -1 y => +OK
    lpos l x => :3
    lindex l -1 => y
    lpop l 2 => [b a]
    rpoplpush l l => y
    lrange l 0 -1 => [y c x]
    blmpop 0 2 absent l right count 9 => [l [x c y]]
    exists l => :0
  )");
}

TEST_P(ScriptTest, ListMoveToAnotherTypeKeepsItsElement) {
  uses_format_level_5 = true;
  CheckScript(R"(
    rpush l a => :1
    set s text => +OK
    lmove l s left left => -WRONGTYPE Operation against a key holding the wrong kind of value
    pexpireat l 9999999999999 => :1
    lmove l l left right => a
    pexpiretime l => :9999999999999
    brpoplpush l m 0 => a
    exists l m => :1
  )");
}

class ListTest : public CommandTest {
 protected:
  ListTest() { uses_format_level_5 = true; }

  void Push(const std::string& command, size_t count, const auto& make_element) {
    for (size_t index = 0; index < count;) {
      Request request = {command, "l"};
      for (; index < count && request.size() < 5000; ++index)
        request.push_back(make_element(index));
      for (const std::string& element : std::span(request).subspan(2)) {
        command == "rpush" ? model_.push_back(element) : model_.push_front(element);
      }
      ASSERT_EQ(ExecuteRequest(std::move(request)), fmt::format(":{}", model_.size()));
    }
  }

  void Insert(const std::string& pivot, bool is_after, const std::string& element) {
    const auto position = std::ranges::find(model_, pivot);
    if (position == model_.end()) return;
    model_.insert(position + is_after, element);
    ASSERT_EQ(ExecuteRequest({"linsert", "l", is_after ? "after" : "before", pivot, element}),
              fmt::format(":{}", model_.size()));
  }

  void Pop(bool is_left, size_t count) {
    std::vector<std::string> popped;
    while (popped.size() < count && !model_.empty()) {
      popped.push_back(is_left ? model_.front() : model_.back());
      is_left ? model_.pop_front() : model_.pop_back();
    }
    ASSERT_EQ(Execute(fmt::format("{} l {}", is_left ? "lpop" : "rpop", count)),
              popped.empty() ? "nil" : fmt::format("[{}]", fmt::join(popped, " ")));
  }

  void Remove(const std::string& element, int count) {
    if (count < 0) std::ranges::reverse(model_);
    int removed_count = 0;
    std::erase_if(model_, [&](const std::string& other) {
      if (other != element || (count != 0 && removed_count == std::abs(count))) return false;
      ++removed_count;
      return true;
    });
    if (count < 0) std::ranges::reverse(model_);
    ASSERT_EQ(Execute(fmt::format("lrem l {} {}", count, element)),
              fmt::format(":{}", removed_count));
  }

  void CheckContent() {
    ASSERT_TRUE(Execute("lrange l 0 -1") == fmt::format("[{}]", fmt::join(model_, " ")));
  }

  uint64_t GetLogEnd() { return fixture.store().GetPendingEnd().value; }

  std::deque<std::string> model_;
};

TEST_F(ListTest, MatchesAModelAcrossRollbacksCheckpointsAndRestarts) {
  std::minstd_rand random(1);
  const auto draw_element = [&](size_t /*index*/ = 0) {
    return std::to_string(random() % 60) + std::string(random() % 200 == 0 ? 3000 : 0, 'x');
  };
  for (int step = 0; step < 12000; ++step) {
    SCOPED_TRACE(step);
    const bool is_left = random() % 2 == 0;
    const size_t count = 1 + random() % (random() % 10 == 0 ? 150 : 3);
    const size_t rank = model_.empty() ? 0 : random() % model_.size();
    switch (random() % 12) {
      case 0:
      case 1:
      case 2:
        Push(is_left ? "lpush" : "rpush", count, draw_element);
        break;
      case 3:
      case 4:
      case 5:
        Pop(is_left, count);
        break;
      case 6:
        Insert(draw_element(), is_left, draw_element());
        break;
      case 7:
        Remove(draw_element(), static_cast<int>(random() % 5) - 2);
        break;
      case 8:
        if (model_.empty()) break;
        ASSERT_EQ(Execute(fmt::format("lindex l {}", rank)), model_[rank]);
        model_[rank] = draw_element();
        ASSERT_EQ(Execute(fmt::format("lset l {} {}", rank, model_[rank])), "+OK");
        break;
      case 9: {
        // The last request makes the transaction fail.
        const Request pop = {is_left ? "lpop" : "rpop", "l", std::to_string(count)};
        const Request push = {random() % 2 == 0 ? "lpush" : "rpush", "l", "uncommitted"};
        ASSERT_FALSE(ExecuteAll({pop, push, pop, {"sadd", "s", std::string(70'000, 'x')}}));
        break;
      }
      case 10:
        if (random() % 10 == 0) fixture.TakeCheckpoint();
        if (random() % 40 == 0) fixture.Restart();
        break;
      default:
        CheckContent();
    }
    ASSERT_FALSE(HasFatalFailure());
  }
}

TEST_F(ListTest, RepeatedInsertionsAtOnePointMoveFewElements) {
  constexpr size_t kInsertionCount = 3000;
  for (const std::string pattern : {"after", "before", "between"}) {
    SCOPED_TRACE(pattern);
    Execute("del l");
    model_.clear();
    Push("rpush", 2000, [](size_t index) { return fmt::format("old{}", index); });
    const uint64_t log_start = GetLogEnd();
    std::string pivot = "old1000";
    for (size_t index = 0; index < kInsertionCount; ++index) {
      const std::string element = std::to_string(index);
      Insert(pivot, pattern == "between" ? index % 2 == 0 : pattern == "after", element);
      if (pattern == "between") pivot = element;
    }
    CheckContent();
    // A batch of one insertion takes about 100 bytes, and a moved element about 60.
    EXPECT_LT((GetLogEnd() - log_start) / kInsertionCount, 400);
  }
}

TEST_F(ListTest, InsertionBetweenNeighborsThatAreTooLargeToMoveRewritesTheList) {
  ASSERT_EQ(ExecuteRequest({"rpush", "l", "pivot", std::string(17 * kMiB, 'x')}), ":2");
  model_ = {"pivot", std::string(17 * kMiB, 'x')};
  ASSERT_EQ(Execute("pexpireat l 9999999999999"), ":1");
  std::string pivot = "pivot";
  for (int index = 0; index < 70; ++index) {
    Insert(pivot, /*is_after=*/true, std::to_string(index));
    pivot = std::to_string(index);
  }
  CheckContent();
  EXPECT_EQ(Execute("pexpiretime l"), ":9999999999999");
}

TEST_F(ListTest, RemovalsExceedTheLimitOfATransaction) {
  const size_t count = 2 * kMaxTransactionMemberCount;
  Push("rpush", 2 * count,
       [](size_t index) { return index % 2 == 0 ? "x" : std::to_string(index); });
  Remove("x", -static_cast<int>(count - 5));
  CheckContent();
  const uint64_t log_start = GetLogEnd();
  Pop(/*is_left=*/true, kMaxTransactionMemberCount + 1);
  ASSERT_EQ(Execute("ltrim l 50000 50999"), "+OK");
  EXPECT_LT(GetLogEnd() - log_start, 1000);
  model_ = {model_.begin() + 50000, model_.begin() + 51000};
  fixture.Restart();
  CheckContent();
}

TEST_F(ListTest, DumpCopyAndRenameKeepALargeList) {
  Push("lpush", kMaxTransactionMemberCount + 1, [](size_t index) { return std::to_string(index); });
  EXPECT_EQ(Execute("object encoding l"), "quicklist");
  ASSERT_EQ(ExecuteRequest({"restore", "restored", "0", Execute("dump l")}), "+OK");
  CheckScript(R"(
    copy restored copied => :1
    del restored => :1
    rename copied l => +OK
  )");
  CheckContent();
}

TEST_F(ListTest, PushIsRefusedBelowFormatLevel5) {
  uses_format_level_5 = false;
  EXPECT_THAT(ExecuteAll({{"rpush", "l", "a"}}).error().message, testing::HasSubstr("level 5"));
  EXPECT_EQ(Execute("exists l"), ":0");
}

}  // namespace
}  // namespace pinkv
