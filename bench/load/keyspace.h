// A family of keys: how its commands are encoded, and how their replies are checked.
#pragma once

#include <array>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "load/options.h"
#include "load/verdict.h"
#include "server/resp/reply_parser.h"

namespace pinkv::bench {

class Keyspace;

enum class Action : uint8_t {
  kGet,
  kTtl,
  kHgetall,
  kZscore,
  kZrevrank,
  kTop100,
  kZcard,
  kReadPage,
  kReadPageRank,
  // Writes.
  kSet,
  kDel,
  kExpire,
  kIncr,
  kHset,
  kHincrby,
  kHdel,
  kZincrby,
  // Idempotent writes that establish the models' initial state.
  kPreload,
  kClear,
};

constexpr bool IsWrite(Action action) { return action >= Action::kSet; }
constexpr bool IsSafeToResend(Action action) {
  return !IsWrite(action) || action >= Action::kPreload;
}
std::string_view GetActionName(Action action);

inline constexpr size_t kCartItemCount = 8;

struct Command {
  Keyspace* keyspace = nullptr;
  Action action = Action::kGet;
  uint8_t cart_item = 0;
  uint32_t index = 0;  // Of a key, a member or a page of members.
};

// What a keyspace took from its models before sending a command, and needs to check the reply.
using Ticket = std::array<uint32_t, kCartItemCount + 1>;

struct Response {
  Outcome outcome = Outcome::kUnknown;
  std::optional<ReplyView> reply;  // Present if and only if the outcome is kAcknowledged.
  UnixMillis sent_at = 0;
  UnixMillis received_at = 0;
};

// Reused across commands, so that encoding does not allocate.
struct EncodingBuffers {
  std::string output;
  std::string key;
  std::string value;
};

// One action on each index in [0, count) that passes the filter.
struct Scan {
  Keyspace* keyspace = nullptr;
  Action action = Action::kGet;
  uint32_t count = 0;
  std::function<bool(uint32_t)> filter = nullptr;
  size_t concurrency = 1024;  // Per thread.
};

// Methods that take a command or an index are thread-safe. The others require an idle keyspace.
class Keyspace {
 public:
  virtual ~Keyspace() = default;

  // The number of keys or members that a workload draws from.
  virtual uint32_t size() const = 0;
  virtual SlotId GetSlot(uint32_t index) const = 0;
  // The result may point into `buffer`.
  virtual std::string_view FormatKey(uint32_t index, std::string& buffer) const = 0;

  // Appends one request to buffers.output. Each call needs exactly one FinishCommand.
  virtual Ticket BeginCommand(const Command& command, EncodingBuffers& buffers) = 0;
  virtual Verdict FinishCommand(const Command& command, const Ticket& ticket,
                                const Response& response) = 0;

  // Each scan starts after the previous one has finished.
  virtual std::vector<Scan> ListPreloadScans() { return {{this, Action::kPreload, size()}}; }
  virtual std::vector<Scan> ListReadBackScans() = 0;
  // Checks what only all the read-back replies together show.
  virtual Verdict FinishReadBack() { return {}; }

  virtual void EncodeTo(std::string& output) const = 0;
  virtual void DecodeFrom(ByteReader& reader) = 0;
};

// Keys named PREFIX:FAMILY:{TAG}:INDEX. The hash tags spread them evenly over the dataset's slots.
class NumberedKeyspace : public Keyspace {
 public:
  NumberedKeyspace(const DatasetOptions& options, std::string_view family, uint32_t key_count);

  uint32_t size() const final { return key_count_; }
  SlotId GetSlot(uint32_t index) const final;
  std::string_view FormatKey(uint32_t index, std::string& buffer) const final;

 protected:
  // Differs between families.
  uint64_t seed() const { return seed_; }

 private:
  std::string prefix_;
  uint64_t seed_;
  uint32_t key_count_;
  SlotRange slots_;
  std::vector<uint32_t> hash_tags_;
};

// Element s is the lowest number whose decimal form hashes to slot s.
std::vector<uint32_t> FindHashTags();

// The value of an integer reply or of a string that holds an integer; otherwise -1.
int64_t ParseCount(ReplyView reply);

// These pass a response that has no reply.
Verdict CheckOkReply(const Response& response);
Verdict CheckIntegerReply(const Response& response, int64_t min_value, int64_t max_value);

}  // namespace pinkv::bench
