#include "server/commands/command_table.h"

#include <boost/algorithm/string/case_conv.hpp>

#include <string>

#include "base/check.h"
#include "base/encoding.h"
#include "server/commands/arguments.h"
#include "server/commands/errors.h"
#include "server/commands/families.h"
#include "server/commands/unsupported_commands.h"

namespace pinkv {
namespace {

constexpr size_t kMaxNameBytes = 16;
constexpr size_t kMaxQuotedBytes = 128;

// Covers a name of 1 to kMaxNameBytes bytes with two overlapping loads, and sets the lower-case
// bit of each byte.
std::array<uint64_t, 2> FoldName(std::string_view name) {
  constexpr uint64_t kLowerCase = 0x2020202020202020;
  const auto load = [&]<typename Word>(Word) -> std::array<uint64_t, 2> {
    return {LoadFixed<Word>(name.begin()) | kLowerCase,
            LoadFixed<Word>(name.end() - sizeof(Word)) | kLowerCase};
  };
  if (name.size() >= 8) return load(uint64_t{});
  if (name.size() >= 4) return load(uint32_t{});
  return name.size() >= 2 ? load(uint16_t{}) : load(uint8_t{});
}

uint32_t GetImpliedCategories(uint32_t flags) {
  uint32_t categories = flags & CommandFlag::kFast ? AclCategory::kFast : AclCategory::kSlow;
  if (flags & CommandFlag::kWrite) categories |= AclCategory::kWrite;
  if (flags & CommandFlag::kReadOnly) categories |= AclCategory::kRead;
  if (flags & CommandFlag::kAdmin) categories |= AclCategory::kAdmin | AclCategory::kDangerous;
  if (flags & CommandFlag::kBlocking) categories |= AclCategory::kBlocking;
  return categories;
}

Status CheckFeatureIsSupported(std::string_view name) {
  const std::optional<std::string_view> feature = FindUnsupportedFeature(name);
  if (!feature) return {};
  return MakeError(ErrorCode::kNotFound, "ERR command '{}' is not supported: pinkv has no {}", name,
                   *feature);
}

std::unexpected<Error> MakeUnknownSubcommandError(const Command& parent, std::string_view name) {
  name = name.substr(0, kMaxQuotedBytes);
  RETURN_IF_ERROR(CheckFeatureIsSupported(fmt::format("{}|{}", parent.name, name)));
  return MakeError(ErrorCode::kNotFound, "ERR unknown subcommand '{}'. Try {} HELP.", name,
                   boost::to_upper_copy(std::string(parent.name)));
}

std::unexpected<Error> MakeUnknownCommandError(Arguments arguments) {
  RETURN_IF_ERROR(CheckFeatureIsSupported(arguments[0]));
  std::string quoted;
  for (const std::string_view argument : arguments.subspan(1)) {
    if (quoted.size() >= kMaxQuotedBytes) break;
    quoted += fmt::format("'{}' ", argument.substr(0, kMaxQuotedBytes - quoted.size()));
  }
  return MakeError(ErrorCode::kNotFound, "ERR unknown command '{}', with args beginning with: {}",
                   arguments[0].substr(0, kMaxQuotedBytes), quoted);
}

bool ReadsValues(const Command& command) {
  constexpr uint32_t kDataCategories =
      AclCategory::kString | AclCategory::kBitmap | AclCategory::kHyperLogLog | AclCategory::kHash |
      AclCategory::kList | AclCategory::kSet | AclCategory::kSortedSet;
  return (command.categories & kDataCategories) != 0 && !command.HasFlag(CommandTrait::kBlindWrite);
}

uint32_t GetImpliedTraits(const Command& command) {
  const bool is_on_whole_values =
      (command.categories & (AclCategory::kString | AclCategory::kKeyspace)) != 0;
  return command.HasFlag(CommandFlag::kWrite) && !is_on_whole_values ? CommandTrait::kWritesMembers
                                                                     : 0;
}

}  // namespace

CommandTable::CommandTable() {
  const auto add_family = [this](std::span<const Command> commands, uint32_t category) {
    for (Command command : commands) {
      command.categories |= category;
      Add(command);
    }
  };
  add_family(GetKeyCommands(), AclCategory::kKeyspace);
  add_family(GetExpiryCommands(), AclCategory::kKeyspace);
  add_family(GetDumpCommands(), AclCategory::kKeyspace);
  add_family(GetStringCommands(), AclCategory::kString);
  add_family(GetStringEditCommands(), AclCategory::kString);
  add_family(GetSubsequenceCommands(), AclCategory::kString);
  add_family(GetBitmapCommands(), AclCategory::kBitmap);
  add_family(GetBitFieldCommands(), AclCategory::kBitmap);
  add_family(GetHyperLogLogCommands(), AclCategory::kHyperLogLog);
  add_family(GetHashCommands(), AclCategory::kHash);
  add_family(GetListCommands(), AclCategory::kList);
  add_family(GetListEndCommands(), AclCategory::kList);
  add_family(GetFieldExpiryCommands(), AclCategory::kHash);
  add_family(GetSetCommands(), AclCategory::kSet);
  add_family(GetSetAlgebraCommands(), AclCategory::kSet);
  add_family(GetSortedSetCommands(), AclCategory::kSortedSet);
  add_family(GetSortedSetRangeCommands(), AclCategory::kSortedSet);
  add_family(GetSortedSetAlgebraCommands(), AclCategory::kSortedSet);
  add_family(GetStreamCommands(), AclCategory::kStream);
  add_family(GetStreamReadCommands(), AclCategory::kStream);
  add_family(GetStreamGroupCommands(), AclCategory::kStream);
  add_family(GetStreamPendingCommands(), AclCategory::kStream);
  add_family(GetStreamInfoCommands(), AclCategory::kStream);
}

void CommandTable::Add(Command command) {
  command.categories |= GetImpliedCategories(command.flags);
  command.flags |= GetImpliedTraits(command);
  command.reads_values = ReadsValues(command);
  command.index = command_count_++;
  const std::string_view name = command.name.substr(0, command.name.find('|'));
  PINKV_CHECK(!name.empty() && name.size() <= kMaxNameBytes, "command name '{}'", command.name);
  Bucket& bucket = buckets_[FindBucket(name)];
  if (name != command.name) {
    if (bucket.name_size == 0) Add({.name = name, .arity = -2});
    entries_[bucket.entry_index].subcommands.push_back(command);
    return;
  }
  PINKV_CHECK(bucket.name_size == 0, "duplicate command '{}'", name);
  PINKV_CHECK(entries_.size() < buckets_.size() / 2);
  bucket = {FoldName(name), static_cast<uint32_t>(name.size()),
            static_cast<uint32_t>(entries_.size())};
  entries_.push_back({.command = command});
}

Result<const Command*> CommandTable::Resolve(Arguments arguments) const {
  const Entry* entry = Find(arguments[0]);
  if (entry == nullptr) [[unlikely]]
    return MakeUnknownCommandError(arguments);
  const Command* command = &entry->command;
  if (!entry->subcommands.empty() && arguments.size() > 1) {
    command = FindSubcommand(*entry, arguments[1]);
    if (command == nullptr) return MakeUnknownSubcommandError(entry->command, arguments[1]);
  }
  const int64_t count = std::ssize(arguments);
  if (command->arity > 0 ? count != command->arity : count < -command->arity) [[unlikely]] {
    return MakeArityError(command->name);
  }
  return command;
}

const CommandTable::Entry* CommandTable::Find(std::string_view name) const {
  if (name.empty() || name.size() > kMaxNameBytes) return nullptr;
  const Bucket& bucket = buckets_[FindBucket(name)];
  return bucket.name_size == 0 ? nullptr : &entries_[bucket.entry_index];
}

size_t CommandTable::FindBucket(std::string_view name) const {
  const auto [head, tail] = FoldName(name);
  size_t index = (head * 0x9e3779b97f4a7c15 + tail * 0xc2b2ae3d27d4eb4f) >> (64 - kBucketBits);
  for (;; index = (index + 1) % (size_t{1} << kBucketBits)) {
    const Bucket& bucket = buckets_[index];
    if (bucket.name_size == 0 || (bucket.name_size == name.size() &&
                                  bucket.folded_name[0] == head && bucket.folded_name[1] == tail)) {
      return index;
    }
  }
}

const Command* FindSubcommand(const CommandTable::Entry& entry, std::string_view name) {
  for (const Command& subcommand : entry.subcommands) {
    if (IsKeyword(name, subcommand.name.substr(entry.command.name.size() + 1))) return &subcommand;
  }
  return nullptr;
}

}  // namespace pinkv
