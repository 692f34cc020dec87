#include "server/connection/client_filter.h"

#include <algorithm>
#include <functional>

#include "server/commands/arguments.h"
#include "server/resp/numbers.h"

namespace pinkv {
namespace {

constexpr std::string_view kNegationPrefix = "not-";
constexpr std::string_view kClientTypes[] = {"normal", "master",  "primary",
                                             "slave",  "replica", "pubsub"};
// Valkey's. No connection has those that FormatClientFlags lacks.
constexpr std::string_view kFlagLetters = "bcdeirtuxABEIMNOPRSTU";
constexpr std::string_view kCapabilityLetters = "r";
// Longer than any valid value. It bounds the time to test a connection.
constexpr size_t kMaxLetterCount = 64;

bool HasAllLetters(std::string_view letters, std::string_view required) {
  return required.find_first_not_of(letters) == std::string_view::npos;
}

// An unset attribute matches no value.
bool HasText(std::string_view attribute, std::string_view value) {
  return !attribute.empty() && attribute == value;
}

Status CheckType(std::string_view value, bool /*is_negated*/) {
  if (std::ranges::any_of(kClientTypes, std::bind_front(IsKeyword, value))) return {};
  return MakeUserError(fmt::format("ERR Unknown client type '{}'", value));
}

Status CheckUser(std::string_view value, bool /*is_negated*/) {
  return IsUserName(value) ? Status() : MakeUserError(fmt::format("ERR No such user '{}'", value));
}

Status CheckLetters(std::string_view value, std::string_view known_letters,
                    std::string_view subject, std::string_view filter_name) {
  if (value.size() <= kMaxLetterCount && HasAllLetters(known_letters, value)) return {};
  return MakeUserError(
      fmt::format("ERR Unknown {} found in the {} filter: {}", subject, filter_name, value));
}

Status CheckFlags(std::string_view value, bool is_negated) {
  return CheckLetters(value, kFlagLetters, "flags", is_negated ? "NOT-FLAGS" : "provided");
}

Status CheckCapabilities(std::string_view value, bool is_negated) {
  return CheckLetters(value, kCapabilityLetters, "capa", is_negated ? "NOT-CAPA" : "provided");
}

Status CheckDatabase(std::string_view value, bool is_negated) {
  const std::optional<int64_t> index = ParseInteger(value);
  if (index == 0) return {};
  return MakeUserError(fmt::format(
      "ERR {} {}", is_negated ? "NOT-DB" : "DB",
      index ? "number should be between 0 and 0" : "is not an integer or out of range"));
}

Result<int64_t> ParseSeconds(std::string_view name, std::string_view value) {
  const std::optional<int64_t> seconds = ParseInteger(value);
  if (seconds && *seconds > 0) return *seconds;
  return MakeUserError(
      fmt::format("ERR {} {}", name,
                  seconds ? "should be greater than 0" : "is not an integer or out of range"));
}

// A filter that has a NOT- form and one value.
struct Attribute {
  std::string_view name;
  bool (*matches)(const ClientSession& session, std::string_view value);
  Status (*check_value)(std::string_view value, bool is_negated) = nullptr;
};

constexpr Attribute kAttributes[] = {
    {"type",
     [](const ClientSession& session, std::string_view value) {
       return IsKeyword(value, session.subscriber ? "pubsub" : "normal");
     },
     CheckType},
    {"addr",
     [](const ClientSession& session, std::string_view value) {
       return session.socket.GetPeerEndpoint().ToString() == value;
     }},
    {"laddr",
     [](const ClientSession& session, std::string_view value) {
       return session.port.context.endpoint.ToString() == value;
     }},
    {"ip", [](const ClientSession& session,
              std::string_view value) { return session.socket.GetPeerEndpoint().host == value; }},
    {"user",
     [](const ClientSession& session, std::string_view value) {
       return session.access.GetUserName() == value;
     },
     CheckUser},
    {"name", [](const ClientSession& session,
                std::string_view value) { return HasText(session.name, value); }},
    {"lib-name", [](const ClientSession& session,
                    std::string_view value) { return HasText(session.library_name, value); }},
    {"lib-ver", [](const ClientSession& session,
                   std::string_view value) { return HasText(session.library_version, value); }},
    {"flags",
     [](const ClientSession& session, std::string_view value) {
       return HasAllLetters(FormatClientFlags(session), value);
     },
     CheckFlags},
    {"capa",
     [](const ClientSession& session, std::string_view value) {
       return HasAllLetters(FormatClientCapabilities(session), value);
     },
     CheckCapabilities},
    {"db", [](const ClientSession&, std::string_view) { return true; }, CheckDatabase},
};

}  // namespace

std::string FormatClientFlags(const ClientSession& session) {
  std::string flags;
  if (session.subscriber) flags += 'P';
  if (session.multi) flags += 'x';
  if (session.blocked != nullptr) flags += 'b';
  if (const TrackingClient* client = session.port.observer.tracking().FindClient(session.id)) {
    flags += 't';
    if (client->is_redirect_broken) flags += 'R';
    if (client->options.is_broadcast) flags += 'B';
  }
  if (session.watch && session.watch->is_written()) flags += 'd';
  if (session.allows_replica_reads) flags += 'r';
  if (session.is_exempt_from_eviction) flags += 'e';
  if (session.skips_touch) flags += 'T';
  return flags.empty() ? "N" : flags;
}

std::string FormatClientCapabilities(const ClientSession& session) {
  return session.accepts_redirects ? "r" : "";
}

Result<ClientFilter> ClientFilter::Parse(Arguments arguments, bool skips_caller) {
  if (arguments.size() == 1) return MakeUserError(kSyntaxError);
  ClientFilter filter;
  filter.skips_caller_ = skips_caller;
  filter.attribute_values_.resize(std::size(kAttributes));
  for (size_t index = 0; index < arguments.size();) {
    std::string_view name = arguments[index++];
    const bool is_negated = IsKeyword(name.substr(0, kNegationPrefix.size()), kNegationPrefix);
    if (is_negated) name.remove_prefix(kNegationPrefix.size());
    if (!IsKeyword(name, "id")) {
      if (index == arguments.size()) return MakeUserError(kSyntaxError);
      RETURN_IF_ERROR(filter.SetFilter(name, is_negated, arguments[index++]));
      continue;
    }
    auto& form = filter.sorted_ids_[is_negated];
    std::vector<uint64_t>& ids = form ? *form : form.emplace();
    for (; index < arguments.size(); ++index) {
      const std::optional<int64_t> id = ParseInteger(arguments[index]);
      if (!id) break;
      if (*id < 1) return MakeUserError("ERR client-id should be greater than 0");
      ids.push_back(*id);
    }
  }
  for (auto& ids : filter.sorted_ids_) {
    if (ids) std::ranges::sort(*ids);
  }
  return filter;
}

Status ClientFilter::SetFilter(std::string_view name, bool is_negated, std::string_view value) {
  for (size_t index = 0; const Attribute& attribute : kAttributes) {
    Forms<std::string_view>& forms = attribute_values_[index++];
    if (!IsKeyword(name, attribute.name)) continue;
    forms[is_negated] = value;
    return attribute.check_value != nullptr ? attribute.check_value(value, is_negated) : Status();
  }
  if (is_negated) return MakeUserError(kSyntaxError);
  if (IsKeyword(name, "maxage")) {
    ASSIGN_OR_RETURN(minimum_age_seconds_, ParseSeconds("maxage", value));
  } else if (IsKeyword(name, "idle")) {
    ASSIGN_OR_RETURN(minimum_idle_seconds_, ParseSeconds("idle", value));
  } else if (IsKeyword(name, "skipme") && (IsKeyword(value, "yes") || IsKeyword(value, "no"))) {
    skips_caller_ = IsKeyword(value, "yes");
  } else {
    return MakeUserError(kSyntaxError);
  }
  return {};
}

bool ClientFilter::Matches(const ClientSession& session, const ClientSession& caller) const {
  const MonotonicTime now = session.port.context.runtime.Now();
  if ((skips_caller_ && &session == &caller) ||
      (now - session.connect_time) / 1s < minimum_age_seconds_ ||
      (now - session.last_input_time) / 1s < minimum_idle_seconds_) {
    return false;
  }
  for (const bool is_negated : {false, true}) {
    const auto& ids = sorted_ids_[is_negated];
    if (ids && std::ranges::binary_search(*ids, session.id) == is_negated) return false;
    for (size_t index = 0; const Attribute& attribute : kAttributes) {
      const auto& value = attribute_values_[index++][is_negated];
      if (value && attribute.matches(session, *value) == is_negated) return false;
    }
  }
  return true;
}

}  // namespace pinkv
