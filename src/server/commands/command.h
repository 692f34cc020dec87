// The description of a command, and the execution of a data command in a transaction.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "runtime/async/task.h"
#include "server/commands/loop_pacer.h"
#include "server/resp/reply_writer.h"
#include "storage/store/transaction.h"

namespace pinkv {

// Element 0 is the command name.
using Arguments = std::span<const std::string_view>;

// Bits of Command::flags, in the order that COMMAND prints them.
struct CommandFlag {
  enum : uint32_t {
    kWrite = 1 << 0,
    kReadOnly = 1 << 1,
    kDenyOom = 1 << 2,  // May add data: refused when disk or memory is nearly full.
    kAdmin = 1 << 3,
    kNoScript = 1 << 4,
    kBlocking = 1 << 5,
    kLoading = 1 << 6,
    kStale = 1 << 7,
    kSkipSlowLog = 1 << 8,
    kFast = 1 << 9,
    kNoAuth = 1 << 10,
    kNoMulti = 1 << 11,
    kAllowBusy = 1 << 12,
  };
};

// Further bits of Command::flags: what the server must know to execute a command. COMMAND does not
// print them.
struct CommandTrait {
  // A write that sets, removes or copies a deadline, or calls Transaction::now.
  static constexpr uint32_t kUsesTime = 1 << 16;
  // The same, but only with more arguments than its arity requires.
  static constexpr uint32_t kUsesTimeWithOptions = 1 << 17;
  // A write whose effect on each key does not depend on its other keys.
  static constexpr uint32_t kIndependentKeys = 1 << 18;
  // It may stage members, or the pages of a string. CommandTable::Add sets it for every write
  // outside the categories @string and @keyspace.
  static constexpr uint32_t kWritesMembers = 1 << 19;
  // It usually replaces values without reading them.
  static constexpr uint32_t kBlindWrite = 1 << 20;
  // Its arguments after the keys are members or data, which it processes in steps.
  static constexpr uint32_t kVariadic = 1 << 21;
  // A server command that processes long arguments in steps.
  static constexpr uint32_t kLongArguments = 1 << 22;
  // Executed at once between MULTI and EXEC.
  static constexpr uint32_t kUnqueued = 1 << 23;
  // A server command that scripts may call. It does not depend on the user's permissions, and does
  // not change the connection.
  static constexpr uint32_t kScriptCallable = 1 << 24;
  // A server command whose reply makes an enclosing transaction depend on the time.
  static constexpr uint32_t kReportsTime = 1 << 25;
  // A server command whose handler finds out whether the request writes.
  static constexpr uint32_t kConditionalWrite = 1 << 26;
  // Its first argument is the digest of a script, instead of the source.
  static constexpr uint32_t kTakesScriptDigest = 1 << 27;
  // It sends a message, which a read-only user or script must not.
  static constexpr uint32_t kPublishes = 1 << 30;

  static constexpr uint32_t kAll = ~(kUsesTime - 1);
};

// Bits of Command::categories, in the order that COMMAND prints them.
struct AclCategory {
  enum : uint32_t {
    kKeyspace = 1 << 0,
    kRead = 1 << 1,
    kWrite = 1 << 2,
    kSet = 1 << 3,
    kSortedSet = 1 << 4,
    kList = 1 << 5,
    kHash = 1 << 6,
    kString = 1 << 7,
    kBitmap = 1 << 8,
    kHyperLogLog = 1 << 9,
    kStream = 1 << 10,
    kPubSub = 1 << 11,
    kAdmin = 1 << 12,
    kFast = 1 << 13,
    kSlow = 1 << 14,
    kBlocking = 1 << 15,
    kDangerous = 1 << 16,
    kConnection = 1 << 17,
    kTransaction = 1 << 18,
    kScripting = 1 << 19,
  };
};

// The error replies for an invalid `numkeys` argument. "{}" stands for the command name.
struct KeyCountErrors {
  std::string_view not_an_integer;
  std::string_view too_small;
  std::string_view too_large = "ERR syntax error";
};

struct KeyArgumentRange {
  size_t first_index = 0;
  size_t count = 0;
};

// Keys that follow a keyword, and fill half of the remaining arguments.
struct KeywordKeys {
  std::string_view keyword;
  int search_index = 1;  // From which clients look for the keyword.
  // Parses the options before them. It finds a key, or fails with the error reply.
  Result<KeyArgumentRange> (*find_range)(Arguments) = nullptr;
};

// The keys among the arguments: a fixed range, followed by a counted list. Either may be absent.
struct KeyPositions {
  int first = 0;  // 0 if there is no range.
  int last = 0;   // Inclusive. A negative index counts from the end.
  int step = 1;
  int count_index = 0;  // The index of `numkeys`, which its keys follow; 0 if there is none.
  const KeyCountErrors* count_errors = nullptr;
  int min_count = 1;
  const KeywordKeys* after_keyword = nullptr;  // Instead of the range and the list.
};

inline constexpr KeyPositions kNoKeys{};
inline constexpr KeyPositions kOneKey{1, 1};
inline constexpr KeyPositions kTwoKeys{1, 2};
inline constexpr KeyPositions kAllKeys{1, -1};
inline constexpr KeyPositions kSubcommandKey{2, 2};

// The one member of its first key that a command looks up.
struct MemberAccess {
  uint8_t argument_index = 0;  // 0 if there is none. Otherwise the arity guarantees this argument.
  bool reads_rank = false;
};

inline constexpr MemberAccess kMemberAfterKey{2};
inline constexpr MemberAccess kMemberAfterScore{3};
inline constexpr MemberAccess kRankOfMember{2, /*reads_rank=*/true};

struct BlockingState;
struct Command;
struct CommandContext;

// Runs data commands in order to learn which keys they read and change.
class CommandObserver {
 public:
  // Has the contract of the command's handler.
  virtual Task<Status> ExecuteObserved(const Command& command, CommandContext& context) = 0;

 protected:
  ~CommandObserver() = default;
};

struct CommandContext {
  Transaction& transaction;  // Has begun, with at least `keys`.
  Arguments arguments;
  std::span<const Key> keys;  // One per name from AppendKeyNames, in order, duplicates included.
  ReplyWriter& reply;
  LoopPacer pacer{reply};  // For PaceLoop.
  // If set, PaceLoop fails with its error. It lets a script's limits end a long command.
  const absl::FunctionRef<Status()>* check_abort = nullptr;
  BlockingState* blocking = nullptr;  // Null unless the request may wait. See blocking.h.
  CommandObserver* observer = nullptr;
  // Set by the observer. The handler adds the index of each key with a keyspace event that only it
  // can know of: the trimming by XADD, the creation of a consumer, or a field's past deadline.
  std::vector<size_t>* side_effect_keys = nullptr;
};

// Call it through ExecuteCommand.
using CommandHandler = Task<Status> (*)(CommandContext&);

struct Command {
  // `flag` is a CommandFlag or a CommandTrait.
  bool HasFlag(uint32_t flag) const { return (flags & flag) != 0; }

  std::string_view name;  // Lower case, with static lifetime. A subcommand is "client|setname".
  int arity = 0;          // Counts the name. Negative: at least that many.
  uint32_t flags = 0;
  KeyPositions keys;
  uint32_t categories = 0;  // CommandTable::Add adds those that follow from `flags`.
  // Set for a data command, which has at least one key. Null for a command of the server.
  CommandHandler handler = nullptr;
  MemberAccess member_access{};       // A hint for PrefetchMember.
  uint32_t server_handler_index = 0;  // Not interpreted here.
  bool reads_values = false;          // A prefetching hint, set by CommandTable::Add.
  uint16_t index = 0;  // Unique in its table, and below CommandTable::command_count().
};

// Whether an outdated time could make a request of the data command `command` log a wrong result.
// Any other write at worst changes a key that has expired, which equals not executing it.
inline bool NeedsClockCheck(const Command& command, Arguments arguments, size_t key_count) {
  if (!command.HasFlag(CommandFlag::kWrite)) return false;
  return command.HasFlag(CommandTrait::kUsesTime) ||
         (command.HasFlag(CommandTrait::kUsesTimeWithOptions) &&
          std::ssize(arguments) > -command.arity) ||
         (key_count > 1 && !command.HasFlag(CommandTrait::kIndependentKeys));
}

// The keys among the arguments of one request.
class KeyNames {
 public:
  // `arguments` have a valid arity. Fails if `numkeys` is invalid; the message is the error reply.
  static Result<KeyNames> Find(const Command& command, Arguments arguments);

  size_t size() const { return range_count_ + counted_count_; }
  std::string_view operator[](size_t index) const {
    return arguments_[index < range_count_ ? first_index_ + index * positions_->step
                                           : positions_->count_index + 1 +
                                                 (index - range_count_) * positions_->step];
  }

 private:
  const KeyPositions* positions_ = nullptr;
  Arguments arguments_;
  size_t first_index_ = 0;
  size_t range_count_ = 0;
  size_t counted_count_ = 0;
};

// Fails with kLimitExceeded if `name` exceeds kMaxKeyBytes.
Status CheckKeySize(std::string_view name);

// Options are parsed without yielding, and each may be repeated. Fails with kLimitExceeded if more
// than 16,384 arguments of a request are not keys, members, values or weights.
Status CheckOptionCount(size_t argument_count);

// Appends the result of KeyNames::Find, checked by CheckKeySize.
Status AppendKeyNames(const Command& command, Arguments arguments,
                      std::vector<std::string_view>& names);

// The awaiter of ExecuteCommand. It adds no coroutine frame to the handler's.
class [[nodiscard]] CommandExecution : public Task<Status> {
 public:
  CommandExecution(Task<Status> handler, ReplyWriter& reply)
      : Task(std::move(handler)), reply_(reply), reply_offset_(reply.size()) {}

  // NOLINTNEXTLINE(bugprone-derived-method-shadowing-base-method): awaiters bind statically.
  Status await_resume();

 private:
  ReplyWriter& reply_;
  size_t reply_offset_;
};

// Runs a data command; co_await yields a Status. On success exactly one reply was written. That
// includes user errors such as WRONGTYPE, which change no data. On failure (I/O, or a size limit)
// no reply was written, and the caller must discard the whole transaction.
inline CommandExecution ExecuteCommand(const Command& command, CommandContext& context) {
  return {context.observer == nullptr ? command.handler(context)
                                      : context.observer->ExecuteObserved(command, context),
          context.reply};
}

}  // namespace pinkv
