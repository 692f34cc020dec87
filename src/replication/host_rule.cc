#include "replication/host_rule.h"

#include <algorithm>

namespace pinkv {

std::set<CopyId> GetRemoteVoters(const ShardRecord& record, std::string_view host) {
  std::set<CopyId> voters;
  for (const Member& member : record.members) {
    if (member.is_voter && member.host != host) voters.insert(member.copy);
  }
  return voters;
}

std::set<CopyId> FindAwaitedRemoteVoters(const ShardRecord& activated,
                                         const std::set<CopyId>& holders) {
  std::set<CopyId> voters =
      GetRemoteVoters(activated, activated.FindMember(activated.primary)->host);
  if (std::ranges::any_of(voters, [&](CopyId copy) { return holders.contains(copy); })) return {};
  return voters;
}

}  // namespace pinkv
