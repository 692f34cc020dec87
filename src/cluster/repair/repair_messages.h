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

struct RepairRequest {
  // Of the requester's applied log. A copy whose applied log contradicts it refuses.
  EpochHistory history;
  std::variant<RecordAddress, MemberRequest, BatchRequest, CandidateRequest> subject;
};

// What a copy knows about an interval with damage: all members, from blocks that may be outdated,
// or some of them.
using UnverifiedPage = std::variant<VersionedPage, VersionedPartialPage>;

struct RepairReply {
  // Set if the copy has the data but cannot read it. For members, up to the end of their interval.
  std::optional<Error> damage;
  // The record or the batches. With `damage`: empty, or the record or an encoded UnverifiedPage
  // from a damaged chunk, which may be outdated.
  std::string bytes;
  VersionedPage members;
};

}  // namespace pinkv
