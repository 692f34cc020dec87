#include "tools/salvage/member_selection.h"

#include <algorithm>

namespace pinkv::salvage {

// An intersection of gaps begins with one.
bool AreGapsCovered(std::span<const MemberVersions> sources) {
  return std::ranges::all_of(sources, [&](const MemberVersions& source) {
    return std::ranges::all_of(source.gaps, [&](const MemberVersions::Gap& gap) {
      return std::ranges::any_of(sources, [&](const MemberVersions& other) {
        return other.IsFinal(gap.interval.begin, 0);
      });
    });
  });
}

KeyInterval EncloseCommonGaps(std::span<const MemberVersions> sources) {
  KeyInterval common;
  for (const MemberVersions& source : sources) {
    KeyInterval enclosing = source.gaps.at(0).interval;
    for (const MemberVersions::Gap& gap : source.gaps) enclosing.Enclose(gap.interval);
    common.begin = std::max(common.begin, enclosing.begin);
    if (enclosing.end && common.Contains(*enclosing.end)) common.end = enclosing.end;
  }
  return common;
}

const std::string* SelectValue(std::span<const MemberVersions> sources, size_t fallback_index,
                               std::string_view key, bool& is_final) {
  const MemberVersions::Version* selected = nullptr;
  for (const MemberVersions& source : sources) {
    const auto entry = source.versions.find(key);
    const auto* version = entry == source.versions.end() ? nullptr : &entry->second;
    is_final = source.IsFinal(key, version != nullptr ? version->layer : 0);
    if (is_final || (selected == nullptr && &source >= &sources[fallback_index]))
      selected = version;
    if (is_final) break;
  }
  return selected != nullptr && selected->value ? &*selected->value : nullptr;
}

MemberCandidates CollectCandidates(std::span<const MemberVersions> sources, size_t excluded_index) {
  MemberCandidates candidates;
  for (const MemberVersions& source : sources) {
    if (&source == &sources[excluded_index]) continue;
    for (const auto& [key, value] : source.unverified_versions) candidates.AddVersion(key, value);
    for (const auto& [key, version] : source.versions) candidates.AddVersion(key, version.value);
  }
  return candidates;
}

MemberVersions FindAgreement(const MemberVersions& first, const MemberVersions& second) {
  MemberVersions agreement{.gaps = first.gaps};
  agreement.gaps.insert(agreement.gaps.end(), second.gaps.begin(), second.gaps.end());
  for (const MemberVersions* source : {&first, &second}) {
    for (const auto& [key, version] : source->versions) {
      bool is_first_final = false;
      bool is_second_final = false;
      const std::string* value = SelectValue({&first, 1}, 0, key, is_first_final);
      const std::string* other_value = SelectValue({&second, 1}, 0, key, is_second_final);
      const bool are_equal = value != nullptr && other_value != nullptr ? *value == *other_value
                                                                        : value == other_value;
      if (is_first_final && is_second_final && are_equal) {
        agreement.versions[key] = {version.value, SIZE_MAX};
      } else if (agreement.IsFinal(key, 0)) {
        agreement.gaps.push_back({{key, key + '\0'}, SIZE_MAX});
      }
    }
  }
  return agreement;
}

}  // namespace pinkv::salvage
