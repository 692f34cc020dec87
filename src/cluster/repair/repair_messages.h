// The messages of PeerService::kRepair. See docs/formats/peer-protocol.md.
//
// A connection carries any number of requests, one at a time. An error ends only its request.
#pragma once

#include <optional>
#include <string>
#include <variant>

#include "storage/store/store_repair.h"

namespace pinkv {

struct MemberRequest {
  MemberInterval interval;
};

struct BatchRequest {
  LogAddress address;
  uint64_t max_bytes = 0;
};

// From format level 4. The reply's `bytes` are an encoded MemberCandidates, or empty while the node
// is opening its closed copies.
struct CandidateRequest {
  MemberInterval interval;
};

// From format level 5. See RepairSource::FetchOutdatedMembers. The reply has only `members.page`.
struct OutdatedMemberRequest {
  MemberInterval interval;
  ChangePosition last_change;
};

struct RepairRequest {
  // Of the requester's applied log. A copy whose applied log contradicts it refuses.
  EpochHistory history;
  std::variant<RecordAddress, MemberRequest, BatchRequest, CandidateRequest, OutdatedMemberRequest>
      subject;
};

// All members of an interval, from blocks that may be those of a lost write. Version 0.4 has a
// second alternative, with some such members, which is ignored.
using UnverifiedPage = std::variant<VersionedPage>;

struct RepairReply {
  // Set if the copy has the data but cannot read it. For members, up to the end of their interval.
  std::optional<Error> damage;
  // The record or the batches. With `damage`: empty, or the record or an encoded UnverifiedPage
  // from a damaged chunk, which may be outdated.
  std::string bytes;
  // With `damage`: the members that the copy can prove. A node of version 0.4 sends none.
  VersionedPage members;
};

}  // namespace pinkv
