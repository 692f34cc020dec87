// The raised conditions of one node.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/condition.h"

namespace pinkv {

struct ConditionReport {
  std::string name;
  std::optional<ShardId> shard;  // nullopt for a condition of the node.
  Severity severity = Severity::kWarning;
  std::string detail;  // One line.
};

constexpr std::string_view GetSeverityName(Severity severity) {
  return severity == Severity::kUnhealthy ? "unhealthy" : "warning";
}

// Thread-safe.
class ConditionRegistry {
 public:
  ConditionScope GetNodeScope() { return {this, std::nullopt}; }
  ConditionScope GetCopyScope(ShardId shard) { return {this, shard}; }

  // Ordered by name and shard. Conditions that agree in both are merged into the more severe one.
  std::vector<ConditionReport> ListRaised() const;
  // How often each name was raised as kUnhealthy since the node started.
  std::map<std::string, uint64_t> GetUnhealthyCounts() const;

 private:
  friend class Condition;

  void Insert(const Condition* owner, ConditionReport report);
  void Erase(const Condition* owner);

  mutable std::mutex mutex_;
  std::vector<std::pair<const Condition*, ConditionReport>> reports_;
  std::map<std::string, uint64_t> unhealthy_counts_;
};

}  // namespace pinkv
