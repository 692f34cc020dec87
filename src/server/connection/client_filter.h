// The filters of CLIENT LIST and CLIENT KILL.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "server/connection/client_session.h"

namespace pinkv {

// The letters of the `flags` and `capa` fields of CLIENT INFO.
std::string FormatClientFlags(const ClientSession& session);
std::string FormatClientCapabilities(const ClientSession& session);

// A connection must match every filter. A repeated filter replaces the earlier one, except that ids
// accumulate.
class ClientFilter {
 public:
  // `arguments` are names and values, and outlive the result. A failure is a user error.
  static Result<ClientFilter> Parse(Arguments arguments, bool skips_caller);

  bool Matches(const ClientSession& session, const ClientSession& caller) const;

 private:
  // The index of a filter is 1 for its NOT- form, and 0 otherwise.
  template <typename T>
  using Forms = std::array<std::optional<T>, 2>;

  Status SetFilter(std::string_view name, bool is_negated, std::string_view value);

  Forms<std::vector<uint64_t>> sorted_ids_;
  std::vector<Forms<std::string_view>> attribute_values_;  // Parallel to kAttributes.
  int64_t minimum_age_seconds_ = 0;
  int64_t minimum_idle_seconds_ = 0;
  bool skips_caller_ = false;
};

}  // namespace pinkv
