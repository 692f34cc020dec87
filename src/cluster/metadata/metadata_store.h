// The subset of etcd that pinkv uses. An object belongs to one event loop.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "runtime/async/task.h"

namespace pinkv {

// etcd's modification revision. 0 means that the key does not exist.
using Revision = int64_t;

struct MetadataEntry {
  std::string key;
  std::optional<std::string> value;  // nullopt: absent, or deleted.
  Revision revision = 0;
};

struct MetadataSnapshot {
  std::vector<MetadataEntry> entries;
  Revision revision = 0;
};

struct MetadataTransaction {
  // etcd's default limit on the conditions, and on the writes, of one transaction, less one
  // for `required_entry`.
  static constexpr size_t kMaxOperations = 127;

  struct Condition {
    std::string key;
    Revision expected_revision = 0;

    bool operator==(const Condition&) const = default;
  };
  struct Write {
    std::string key;
    std::optional<std::string> value;  // nullopt deletes the key.
  };

  std::vector<Condition> conditions;
  std::vector<Write> writes;
  // A further condition: this key has exactly this value. Revisions may coincide in another etcd.
  std::optional<std::pair<std::string, std::string>> required_entry{};
  // Another one: this key has at least this revision. Requires fewer than kMaxOperations
  // conditions.
  std::optional<Condition> minimum_revision{};
};

// Reads are linearizable. Calls may overlap, and each except Watch ends within a few seconds,
// unless etcd has recently answered more slowly.
class MetadataStore {
 public:
  virtual ~MetadataStore() = default;

  virtual Task<Result<MetadataEntry>> Get(std::string key) = 0;
  virtual Task<Result<MetadataSnapshot>> List(std::string prefix) = 0;

  // Applies the writes atomically if every condition holds, and returns their revision. kConflict
  // means that nothing was written. After any other error, or cancellation, the outcome is unknown
  // and the writes may still take effect later.
  virtual Task<Result<Revision>> Commit(MetadataTransaction transaction) = 0;

  // Delivers the changes under `prefix` after `revision`, in order, until the watch breaks. The
  // changes of one transaction arrive in one call.
  virtual Task<Error> Watch(std::string prefix, Revision revision,
                            std::function<void(std::vector<MetadataEntry>)> deliver) = 0;

  // etcd's active alarms, such as NOSPACE, under which it refuses writes.
  virtual Task<Result<std::vector<std::string>>> ListAlarms() = 0;
  // The entries that a member has applied from etcd's log, minus its revision. An entry creates at
  // most one revision, so this never falls, unless a snapshot is restored: that restarts the log.
  // Fails with kPermissionDenied if etcd denies this user the status of a member.
  virtual Task<Result<int64_t>> FetchLogSurplus() {
    co_return MakeError(ErrorCode::kNotFound, "this metadata store has no log");
  }
  // True from the start of a Commit until one ends with a revision or with kConflict.
  virtual bool has_unconfirmed_commit() const = 0;
};

}  // namespace pinkv
