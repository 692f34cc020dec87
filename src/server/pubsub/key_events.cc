#include "server/pubsub/key_events.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <ranges>

#include "server/commands/arguments.h"

namespace pinkv {
namespace {

using Events = std::vector<KeyspaceEvent>;

// The events of a command that has changed a key.
enum class Form : uint8_t {
  kUpdate,  // The event, and "del" if the key is gone.
  kTouch,   // The same, even if the command finds that the key needs no change.
  kPop,     // kUpdate, but a repeated key has no further event.
  kDelete,  // Only "del".
  kStore,   // For the first key: the event, or "del" if the result is empty.
  kStoreLast,
  kExpire,  // The event, or "expired" if the deadline has passed.
  kSet,     // kExpire, and "expire" if the command has set a deadline.
  kRename,
  kMoveMember,
  kMoveElement,
  kFieldDeadline,  // The side effect is a deadline that has passed.
  kSilent,         // Only the event of a side effect.
};

struct Rule {
  std::string_view command_names;
  char event_class;
  std::string_view event;  // If empty, FindEventName decides.
  Form form;
  std::string_view side_effect_event{};  // See CommandContext::side_effect_keys.
};

using enum Form;

constexpr Rule kRules[] = {
    {"del unlink getdel delifeq", 'g', "del", kDelete},
    {"expire pexpire expireat pexpireat", 'g', "expire", kExpire},
    {"persist", 'g', "persist", kUpdate},
    {"getex", 'g', "", kExpire},
    {"rename renamenx", 'g', "", kRename},
    {"copy", 'g', "copy_to", kStoreLast},
    {"restore", 'g', "restore", kStore},
    {"sort", 'l', "sortstore", kStoreLast},
    {"set setex psetex msetex", '$', "set", kSet},
    {"setnx getset mset msetnx", '$', "set", kUpdate},
    {"incr decr incrby decrby", '$', "incrby", kUpdate},
    {"incrbyfloat", '$', "incrbyfloat", kUpdate},
    {"append", '$', "append", kTouch},
    {"setrange", '$', "setrange", kUpdate},
    {"setbit bitfield", '$', "setbit", kUpdate},
    {"bitop", '$', "set", kStore},
    {"pfadd", '$', "pfadd", kUpdate},
    {"pfmerge", '$', "pfadd", kStore},
    {"hset hmset", 'h', "hset", kTouch},
    {"hsetnx", 'h', "hset", kUpdate},
    {"hincrby", 'h', "hincrby", kTouch},
    {"hincrbyfloat", 'h', "hincrbyfloat", kTouch},
    {"hdel hgetdel", 'h', "hdel", kUpdate},
    {"hexpire hpexpire hexpireat hpexpireat", 'h', "hexpire", kFieldDeadline},
    {"hpersist", 'h', "hpersist", kUpdate},
    {"hgetex hsetex", 'h', "", kFieldDeadline},
    {"sadd", 's', "sadd", kUpdate},
    {"srem", 's', "srem", kUpdate},
    {"spop", 's', "spop", kUpdate},
    {"smove", 's', "", kMoveMember},
    {"sunionstore", 's', "sunionstore", kStore},
    {"sinterstore", 's', "sinterstore", kStore},
    {"sdiffstore", 's', "sdiffstore", kStore},
    {"zadd", 'z', "", kUpdate},
    {"zincrby", 'z', "zincr", kUpdate},
    {"zrem", 'z', "zrem", kUpdate},
    {"zpopmin bzpopmin", 'z', "zpopmin", kPop},
    {"zpopmax bzpopmax", 'z', "zpopmax", kPop},
    {"zmpop bzmpop", 'z', "", kPop},
    {"zremrangebyrank", 'z', "zremrangebyrank", kUpdate},
    {"zremrangebyscore", 'z', "zremrangebyscore", kUpdate},
    {"zremrangebylex", 'z', "zremrangebylex", kUpdate},
    {"zrangestore", 'z', "zrangestore", kStore},
    {"zunionstore", 'z', "zunionstore", kStore},
    {"zinterstore", 'z', "zinterstore", kStore},
    {"zdiffstore", 'z', "zdiffstore", kStore},
    {"lpush lpushx", 'l', "lpush", kUpdate},
    {"rpush rpushx", 'l', "rpush", kUpdate},
    {"lpop blpop", 'l', "lpop", kPop},
    {"rpop brpop", 'l', "rpop", kPop},
    {"lmpop blmpop", 'l', "", kPop},
    {"linsert", 'l', "linsert", kUpdate},
    {"lset", 'l', "lset", kTouch},
    {"lrem", 'l', "lrem", kUpdate},
    {"ltrim", 'l', "ltrim", kTouch},
    {"lmove blmove rpoplpush brpoplpush", 'l', "", kMoveElement},
    {"xadd", 't', "xadd", kUpdate, "xtrim"},
    {"xtrim", 't', "xtrim", kUpdate},
    {"xdel", 't', "xdel", kUpdate},
    {"xsetid", 't', "xsetid", kTouch},
    {"xgroup|create", 't', "xgroup-create", kUpdate},
    {"xgroup|setid", 't', "xgroup-setid", kTouch},
    {"xgroup|destroy", 't', "xgroup-destroy", kUpdate},
    {"xgroup|createconsumer", 't', "xgroup-createconsumer", kUpdate},
    {"xgroup|delconsumer", 't', "xgroup-delconsumer", kUpdate},
    {"xack xclaim xautoclaim xreadgroup", 't', "", kSilent, "xgroup-createconsumer"},
};

const Rule* FindRule(const Command& command) {
  static const auto rules = [] {
    absl::flat_hash_map<std::string_view, const Rule*> result;
    for (const Rule& rule : kRules) {
      for (const auto name : std::views::split(rule.command_names, ' ')) {
        result[std::string_view(name)] = &rule;
      }
    }
    return result;
  }();
  const auto entry = rules.find(command.name);
  return entry != rules.end() ? entry->second : nullptr;
}

// The arguments after the keys, and after their values.
Arguments GetOptions(const Command& command, const CommandContext& context) {
  if (command.name == "set") return context.arguments.subspan(3);
  const int first =
      command.keys.count_index != 0 ? command.keys.count_index + 1 : command.keys.first;
  return context.arguments.subspan(first + context.keys.size() * command.keys.step);
}

bool HasOption(Arguments options, std::string_view keyword) {
  return std::ranges::any_of(options, [&](auto option) { return IsKeyword(option, keyword); });
}

std::string_view FindEventName(const Rule& rule, const Command& command, Arguments options) {
  if (!rule.event.empty()) return rule.event;
  if (command.name == "getex") return HasOption(options, "persist") ? "persist" : "expire";
  if (command.name == "zadd") {
    // The options end at the first score, and only "inf" could be taken for one of them.
    const auto is_option = [](std::string_view text) {
      return absl::ascii_isalpha(text.front()) && !IsKeyword(text.substr(0, 3), "inf");
    };
    const bool is_increment =
        HasOption({options.begin(), std::ranges::find_if_not(options, is_option)}, "incr");
    return is_increment ? "zincr" : "zadd";
  }
  if (rule.event_class == 'z') return IsKeyword(options.front(), "min") ? "zpopmin" : "zpopmax";
  return IsKeyword(options.front(), "left") ? "lpop" : "rpop";
}

bool SetsDeadline(const Command& command, Arguments options) {
  if (command.name == "setex" || command.name == "psetex") return true;
  for (size_t index = 0; index < options.size(); ++index) {
    const Arguments option = options.subspan(index, 1);
    if (HasOption(option, "ifeq")) ++index;
    for (const std::string_view keyword : {"ex", "px", "exat", "pxat"}) {
      if (HasOption(option, keyword)) return true;
    }
  }
  return false;
}

class EventBuilder {
 public:
  EventBuilder(const Rule& rule, std::span<const KeyChange> changes)
      : rule_(rule), changes_(changes) {}

  Events TakeEvents() { return std::move(events_); }

  void AddEvent(size_t index, std::string_view name) { AddEvent(index, name, rule_.event_class); }
  void AddEvent(size_t index, std::string_view name, char event_class) {
    events_.push_back({event_class, name, index});
  }
  // An expired key that a write replaces is not seen by the active expiry any more.
  void AddCreation(size_t index) {
    const KeyChange& change = changes_[index];
    // These commands delete an existing key first.
    const bool is_recreated =
        rule_.form == kRename || rule_.event == "copy_to" || rule_.event == "restore";
    if (change.is_repeated || (change.before == KeyPresence::kAlive && !is_recreated)) return;
    if (change.before == KeyPresence::kExpired) AddEvent(index, "expired", 'x');
    if (change.exists) AddEvent(index, "new", 'n');
  }
  void AddDeletion(size_t index, std::string_view name = "del", char event_class = 'g') {
    const KeyChange& change = changes_[index];
    if (change.before == KeyPresence::kAlive && !change.exists) AddEvent(index, name, event_class);
  }
  void AddUpdate(size_t index, std::string_view name) {
    AddCreation(index);
    AddEvent(index, name);
    AddDeletion(index);
  }

 private:
  const Rule& rule_;
  const std::span<const KeyChange> changes_;
  Events events_;
};

void AddMoveEvents(EventBuilder& events, Form form, const Command& command, Arguments options) {
  if (form == kRename) {
    events.AddCreation(1);
    events.AddEvent(0, "rename_from");
    events.AddEvent(1, "rename_to");
  } else if (form == kMoveMember) {
    events.AddUpdate(0, "srem");
  } else {
    const bool has_sides = command.name.ends_with("move");
    events.AddUpdate(1, has_sides && IsKeyword(options[1], "right") ? "rpush" : "lpush");
    events.AddUpdate(0, has_sides && IsKeyword(options[0], "left") ? "lpop" : "rpop");
  }
}

void AddFieldDeadlineEvents(EventBuilder& events, const Command& command, Arguments options,
                            const KeyChange& change, bool has_passed) {
  const auto is_end = [](std::string_view option) { return IsKeyword(option, "fields"); };
  options = {options.begin(), std::ranges::find_if(options, is_end)};
  if (command.name != "hsetex") {
    const std::string_view event = HasOption(options, "persist") ? "hpersist" : "hexpire";
    if (change.is_written) events.AddUpdate(0, has_passed ? "hexpired" : event);
    return;
  }
  if (!change.is_written && !has_passed) return;
  const bool is_new = change.before != KeyPresence::kAlive;
  events.AddCreation(0);
  if (is_new && has_passed) events.AddEvent(0, "new", 'n');
  events.AddEvent(0, "hset");
  if (SetsDeadline(command, options)) events.AddEvent(0, "hexpire");
  if (has_passed) events.AddEvent(0, "hexpired");
  if (!change.exists) events.AddEvent(0, "del", 'g');
}

}  // namespace

Events DeriveKeyspaceEvents(const Command& command, const CommandContext& context,
                            std::span<const KeyChange> changes, bool has_error) {
  const Rule* rule = FindRule(command);
  if (rule == nullptr || has_error) return {};
  const Form form = rule->form;
  const Arguments options = GetOptions(command, context);
  EventBuilder events(*rule, changes);
  if (form == kRename || form == kMoveMember || form == kMoveElement) {
    // A rotation of a list with one element writes nothing.
    const bool is_rotation = form == kMoveElement && changes[1].is_repeated && changes[0].exists;
    if (changes[0].is_written || is_rotation) AddMoveEvents(events, form, command, options);
    if (form == kMoveMember && changes[1].is_written) events.AddUpdate(1, "sadd");
    return events.TakeEvents();
  }
  if (form == kFieldDeadline) {
    AddFieldDeadlineEvents(events, command, options, changes[0],
                           !context.side_effect_keys->empty());
    return events.TakeEvents();
  }
  const bool sets_deadline = form == kSet && SetsDeadline(command, options);
  for (size_t index = 0; index < changes.size(); ++index) {
    const KeyChange& change = changes[index];
    if (!change.is_written && !(form == kTouch && change.exists)) continue;
    if ((form == kStore && index != 0) || (form == kStoreLast && index + 1 != changes.size()) ||
        ((form == kPop || form == kDelete) && change.is_repeated)) {
      continue;
    }
    if (form == kUpdate || form == kTouch || form == kPop) {
      events.AddUpdate(index, FindEventName(*rule, command, options));
    } else if (form != kSilent) {
      events.AddCreation(index);
      if (change.exists) events.AddEvent(index, FindEventName(*rule, command, options));
      if (change.exists && sets_deadline) events.AddEvent(index, "expire", 'g');
      form == kExpire || form == kSet ? events.AddDeletion(index, "expired", 'x')
                                      : events.AddDeletion(index);
    }
  }
  for (const size_t index : *context.side_effect_keys) {
    events.AddEvent(index, rule->side_effect_event);
  }
  return events.TakeEvents();
}

bool HasKeyspaceEventRule(const Command& command) { return FindRule(command) != nullptr; }

}  // namespace pinkv
