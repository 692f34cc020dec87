// The keys that a consumer of the change feed has. It shares no code with the feed.
//
// It aborts on a change that does not fit them, as one that is repeated, lost or out of order may.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "base/slots.h"
#include "streaming/changes/change.h"

namespace pinkv {

class ChangeModel final : public changes::ChangeSink {
 public:
  void AddChange(const changes::Change& change) override;
  Task<Status> WaitForCapacity() override { co_return {}; }
  void DropSlots(const SlotSet& slots);

  size_t key_count() const { return keys_.size(); }
  // The name of a key whose state is not the same in both.
  std::optional<std::string> FindDifference(const ChangeModel& other) const;

 private:
  struct Member {
    std::string value;
    double score = 0;
    UnixMillis deadline = kNoExpiry;

    bool operator==(const Member&) const = default;
  };

  struct Group {
    StreamId last_id;
    int64_t read_count = 0;
    std::set<std::string> consumers{};
    // The consumer, the delivery time and the delivery count.
    std::map<StreamId, std::tuple<std::string, UnixMillis, int64_t>> pending{};

    bool operator==(const Group&) const = default;
  };

  struct Value {
    ValueType type{};
    UnixMillis deadline = kNoExpiry;
    std::string bytes{};
    std::map<std::string, Member> members{};
    std::deque<std::string> elements{};
    std::map<StreamId, std::vector<std::string>> entries{};
    StreamId last_id{};
    StreamId max_deleted_id{};
    int64_t added_count = 0;
    std::map<std::string, Group> groups{};

    bool operator==(const Value&) const = default;
  };

  // Each returns false if the change does not fit.
  static bool ApplyChange(const changes::Change& change, Value& value);
  static bool ApplyListChange(const changes::Change& change, std::deque<std::string>& elements);
  static bool ApplyStreamChange(const changes::Change& change, Value& value);
  static bool ApplyGroupChange(const changes::Change& change, std::map<std::string, Group>& groups);

  std::map<std::string, Value, std::less<>> keys_;
};

}  // namespace pinkv
