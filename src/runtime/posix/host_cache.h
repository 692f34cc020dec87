// The addresses of host names, which stay available while the name servers are slow or fail.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "runtime/async/executor.h"
#include "runtime/async/task.h"

namespace pinkv {

// Thread-safe. Each name has at most one lookup at a time, which outlives the callers that wait for
// it. Neither the destructor nor the exit of the process waits for a lookup.
class HostCache {
 public:
  using Addresses = std::vector<std::string>;  // Numeric, and not empty.
  // Blocks. Fails with kNotFound if the name does not exist, as opposed to getting no answer.
  using LookupFunction = std::function<Result<Addresses>(const std::string& host)>;

  explicit HostCache(LookupFunction lookup);

  // Looks the name up again unless its addresses are recent. If that is slow or gets no answer, the
  // result is the last known addresses. Fails with kUnavailable.
  Task<Result<Addresses>> ResolveHost(Executor& executor, std::string host);
  // Starts a lookup, so that the addresses are known before they are needed.
  void PrefetchHost(const std::string& host);

 private:
  struct State;

  std::shared_ptr<State> state_;
};

}  // namespace pinkv
