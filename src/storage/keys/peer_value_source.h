// Cold reads that the shard's other copies serve. See journal/peer-reads.md.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/checksum.h"
#include "base/identifiers.h"
#include "runtime/async/synchronization.h"
#include "runtime/pacing/read_load_meter.h"

namespace pinkv {

// Larger records cost more link bandwidth than they save disk operations.
inline constexpr uint64_t kMaxPeerRecordBytes = 32 * kKiB;

// The requests for one version of one key.
struct PeerRead {
  explicit PeerRead(Executor& executor) : changed(executor) {}

  std::string record;  // An encoded PutRecord without an expiry. Empty until a copy sends it.
  Notifier changed;    // Also after a miss or a failure.
};

class PeerValueSource {
 public:
  enum class Reason {
    kNewRead,  // Asks a copy only if its disk is less busy than this node's.
    kLateRead  // The local disk has not answered in time.
  };

  explicit PeerValueSource(ReadLoadMeter& meter) : meter_(meter) {}
  virtual ~PeerValueSource() = default;

  // That of the node. It outlives the store.
  ReadLoadMeter& meter() const { return meter_; }
  // False if no other copy has a disk of its own and can serve reads.
  virtual bool HasPeers() const = 0;
  // Asks another copy for exactly the record that the key has now, and returns the time after which
  // the reply is late. Returns nullopt if it asks none.
  virtual std::optional<Duration> RequestRecord(SlotId slot, const KeyDigest& digest, Reason reason,
                                                const std::shared_ptr<PeerRead>& read) = 0;

  // Until then another copy is expected to go on filling its cache from this one's.
  MonotonicTime cache_transfer_deadline() const { return cache_transfer_deadline_; }
  void set_cache_transfer_deadline(MonotonicTime deadline) { cache_transfer_deadline_ = deadline; }

 private:
  MonotonicTime cache_transfer_deadline_;
  ReadLoadMeter& meter_;
};

}  // namespace pinkv
