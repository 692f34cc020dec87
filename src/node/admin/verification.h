// Compares the content digests of a shard's copies at one log address.
#pragma once

#include <string>
#include <vector>

#include "cluster/metadata/json.h"
#include "node/loops/node_loop.h"

namespace pinkv {

struct CopyDigest {
  std::string node;
  uint64_t key_count = 0;
  std::string digest;  // Hexadecimal. Empty while it is being computed, and after an error.
  std::string error;
  uint64_t lost_count = 0;    // Keys whose value, or some of whose members, no copy could read.
  bool was_repaired = false;  // It found damage during this verification, and has repaired it.
  bool was_aborted = false;   // `error` is a conflict with a checkpoint or the lease cap.
};

struct ShardVerification {
  LogAddress address;
  std::vector<CopyDigest> copies;

  // True if there are copies, each one was checked, and all have the same content.
  bool IsConsistent() const;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(CopyDigest, node, key_count, digest, error,
                                                lost_count, was_repaired, was_aborted)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ShardVerification, address, copies)

// On any copy: postpones its checkpoints, and waits a few seconds for the running one. Returns true
// if none was running. Fails if the disk has stopped.
Task<Result<bool>> PrepareDigest(NodeLoop& loop, ServedCopy& copy);
// On a primary: commits the record that makes every copy compute a digest, and returns its address.
Task<Result<LogAddress>> OrderDigest(ServedCopy& copy);
// On any copy: waits a few seconds for that digest. Fails if the copy is in a full sync by then,
// if it has not applied the record and has made no progress towards it, or if its disk has stopped.
// If the digest finds damage, this waits for the repair instead.
Task<Result<CopyDigest>> PollDigest(NodeLoop& loop, ServedCopy& copy, LogAddress address);

// Calls the three above on the shard's client ports. A placed copy that is not a member, or that
// stops answering, has an error. Fails if the shard has no primary for several seconds.
// Within that time it starts again if a copy has skipped the digest, for example on a full disk.
// It also starts again, a few times, after a repair or an aborted digest.
Task<Result<ShardVerification>> VerifyShard(NodeLoop& loop, ShardId shard);

}  // namespace pinkv
