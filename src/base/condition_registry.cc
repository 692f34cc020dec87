#include "base/condition_registry.h"

#include <algorithm>
#include <tuple>

namespace pinkv {

std::vector<ConditionReport> ConditionRegistry::ListRaised() const {
  std::vector<ConditionReport> reports;
  {
    const std::scoped_lock lock(mutex_);
    for (const auto& [owner, report] : reports_) reports.push_back(report);
  }
  std::ranges::sort(reports, {}, [](const ConditionReport& report) {
    return std::tuple(std::string_view(report.name), report.shard,
                      report.severity != Severity::kUnhealthy, std::string_view(report.detail));
  });
  const auto duplicates = std::ranges::unique(reports, {}, [](const ConditionReport& report) {
    return std::tie(report.name, report.shard);
  });
  reports.erase(duplicates.begin(), duplicates.end());
  return reports;
}

std::map<std::string, uint64_t> ConditionRegistry::GetUnhealthyCounts() const {
  const std::scoped_lock lock(mutex_);
  return unhealthy_counts_;
}

void ConditionRegistry::Insert(const Condition* owner, ConditionReport report) {
  const std::scoped_lock lock(mutex_);
  const bool is_new =
      std::erase_if(reports_, [&](const auto& entry) { return entry.first == owner; }) == 0;
  if (is_new && report.severity == Severity::kUnhealthy) ++unhealthy_counts_[report.name];
  reports_.emplace_back(owner, std::move(report));
}

void ConditionRegistry::Erase(const Condition* owner) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(reports_, [&](const auto& entry) { return entry.first == owner; });
}

}  // namespace pinkv
