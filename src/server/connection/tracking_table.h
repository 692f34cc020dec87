// Which clients of a port may have cached which keys, and the invalidations that they get. See
// journal/client-tracking.md.
#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>

#include "base/memory_quota.h"
#include "storage/store/key.h"

namespace pinkv {

struct ClientSession;

// The arguments of CLIENT TRACKING ON.
struct TrackingOptions {
  enum class Selection : uint8_t { kAllReads, kOptIn, kOptOut };

  uint64_t redirect_id = 0;  // 0 if the client gets its invalidations itself.
  bool is_broadcast = false;
  bool skips_own_writes = false;
  Selection selection = Selection::kAllReads;
  std::set<std::string, std::less<>> prefixes{};  // None is a prefix of another.
};

struct TrackingClient {
  TrackingOptions options;
  // Request numbers: of the one to which CLIENT CACHING applies, and of the last MULTI.
  std::optional<uint64_t> caching_request_number{};
  uint64_t multi_request_number = 0;
  bool is_redirect_broken = false;
};

class TrackingTable {
 public:
  using Sessions = std::map<uint64_t, ClientSession*>;

  TrackingTable(const Sessions& sessions, MemoryQuota& quota)
      : sessions_(sessions), reservation_(quota) {}

  size_t client_count() const { return clients_.size(); }
  size_t key_count() const { return keys_.size(); }
  bool has_prefixes() const { return !prefixes_.empty(); }

  // Null unless its tracking is on.
  TrackingClient* FindClient(uint64_t client_id);
  // Replaces the client's options.
  void EnableClient(uint64_t client_id, TrackingOptions options);
  void DisableClient(uint64_t client_id);

  // The client has read `name`. If the table is full, it invalidates other keys.
  void RecordRead(uint64_t client_id, ObjectId id, std::string_view name);
  // Whether InvalidateKey may send anything.
  bool IsTracked(ObjectId id) const { return has_prefixes() || keys_.contains({id.low, id.high}); }
  // Call it as the write executes, so that the writer's invalidation directly follows its reply,
  // instead of those of its later requests.
  void InvalidateForWriter(ObjectId id, std::string_view name, uint64_t writer_id);
  // Call it at the commit. Without `name`, the clients with prefixes lose all keys. `writer_id` is
  // 0 for an expiry.
  void InvalidateKey(ObjectId id, std::optional<std::string_view> name, uint64_t writer_id = 0);
  void InvalidateAllKeys();
  // Without `name`, it invalidates all keys of that client.
  void SendInvalidation(uint64_t client_id, std::optional<std::string_view> name);

 private:
  struct TrackedKey {
    std::string name;
    // By client id; some may have left. The value is true if that client has NOLOOP and has written
    // the key since its last read.
    absl::btree_map<uint64_t, bool> readers;
  };
  using TrackedKeys = absl::btree_map<std::pair<uint64_t, uint64_t>, TrackedKey>;

  void RemoveKey(TrackedKeys::iterator entry, uint64_t writer_id = 0);
  void ClearKeys();

  const Sessions& sessions_;
  std::map<uint64_t, TrackingClient> clients_;
  TrackedKeys keys_;
  std::map<std::string, std::set<uint64_t>, std::less<>> prefixes_;
  uint64_t size_bytes_ = 0;
  MemoryReservation reservation_;
};

}  // namespace pinkv
