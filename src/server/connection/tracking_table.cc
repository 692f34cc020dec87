#include "server/connection/tracking_table.h"

#include <algorithm>

#include "server/connection/client_session.h"

namespace pinkv {
namespace {

constexpr uint64_t kBytesPerKey = 160;
constexpr uint64_t kBytesPerClient = 16;
// The keys of one port take at most this part of the node's client memory.
constexpr uint64_t kQuotaDivisor = 16;

}  // namespace

TrackingClient* TrackingTable::FindClient(uint64_t client_id) {
  const auto entry = clients_.find(client_id);
  return entry != clients_.end() ? &entry->second : nullptr;
}

void TrackingTable::EnableClient(uint64_t client_id, TrackingOptions options) {
  for (const std::string& prefix : options.prefixes) prefixes_[prefix].insert(client_id);
  clients_[client_id] = {std::move(options)};
}

void TrackingTable::DisableClient(uint64_t client_id) {
  const auto client = clients_.extract(client_id);
  if (!client) return;
  for (const std::string& prefix : client.mapped().options.prefixes) {
    const auto entry = prefixes_.find(prefix);
    entry->second.erase(client_id);
    if (entry->second.empty()) prefixes_.erase(entry);
  }
  if (clients_.empty()) ClearKeys();
}

void TrackingTable::RecordRead(uint64_t client_id, ObjectId id, std::string_view name) {
  const std::pair index(id.low, id.high);
  // Two names can share a digest in a cluster of a release before 0.4.
  if (const auto entry = keys_.find(index); entry != keys_.end() && entry->second.name != name) {
    RemoveKey(entry);
  }
  const auto [entry, is_new] = keys_.try_emplace(index);
  if (is_new) {
    entry->second.name = name;
    size_bytes_ += kBytesPerKey + name.size();
  }
  if (entry->second.readers.insert_or_assign(client_id, false).second)
    size_bytes_ += kBytesPerClient;
  while (size_bytes_ > reservation_.quota().limit_bytes() / kQuotaDivisor ||
         !reservation_.TryResize(size_bytes_)) {
    // The order is that of a hash, so the next key is a random one.
    const auto next = keys_.upper_bound(index);
    RemoveKey(next != keys_.end() ? next : keys_.begin());
  }
}

void TrackingTable::InvalidateForWriter(ObjectId id, std::string_view name, uint64_t writer_id) {
  const TrackingClient* client = FindClient(writer_id);
  if (client == nullptr) return;
  const auto entry = keys_.find({id.low, id.high});
  const bool has_read = entry != keys_.end() && entry->second.readers.contains(writer_id);
  const TrackingOptions& options = client->options;
  if (options.skips_own_writes) {
    // It stays a reader until the commit: its write may fail, or follow an uncommitted one.
    if (has_read) entry->second.readers[writer_id] = true;
    return;
  }
  if (has_read) {
    entry->second.readers.erase(writer_id);
    size_bytes_ -= kBytesPerClient;
  }
  const auto has_prefix = [&](std::string_view prefix) { return name.starts_with(prefix); };
  const bool is_cached =
      options.is_broadcast ? std::ranges::any_of(options.prefixes, has_prefix) : has_read;
  if (is_cached) SendInvalidation(writer_id, name);
}

void TrackingTable::InvalidateKey(ObjectId id, std::optional<std::string_view> name,
                                  uint64_t writer_id) {
  if (const auto entry = keys_.find({id.low, id.high}); entry != keys_.end()) {
    RemoveKey(entry, writer_id);
    reservation_.Resize(size_bytes_);
  }
  for (const auto& [prefix, client_ids] : prefixes_) {
    if (name && !name->starts_with(prefix)) continue;
    for (const uint64_t client_id : client_ids) {
      if (client_id != writer_id) SendInvalidation(client_id, name);
    }
  }
}

void TrackingTable::InvalidateAllKeys() {
  ClearKeys();
  for (const auto& [client_id, client] : clients_) SendInvalidation(client_id, std::nullopt);
}

void TrackingTable::SendInvalidation(uint64_t client_id, std::optional<std::string_view> name) {
  TrackingClient* client = &clients_.at(client_id);
  const uint64_t redirect_id = client->options.redirect_id;
  const auto target = sessions_.find(redirect_id != 0 ? redirect_id : client_id);
  if (target == sessions_.end()) {
    client->is_redirect_broken = true;
    ClientSession& session = *sessions_.at(client_id);
    if (session.protocol != Protocol::kResp3) return;
    return session.AddPush([&](ReplyWriter& push) {
      push.WritePushHeader(2);
      push.WriteBulkString("tracking-redir-broken");
      push.WriteInteger(redirect_id);
    });
  }
  ClientSession& session = *target->second;
  if (session.protocol != Protocol::kResp3 && (redirect_id == 0 || !session.subscriber)) return;
  session.AddPush([&](ReplyWriter& push) {
    push.WritePushHeader(push.is_resp3() ? 2 : 3);
    if (!push.is_resp3()) push.WriteBulkString("message");
    push.WriteBulkString(push.is_resp3() ? "invalidate" : "__redis__:invalidate");
    if (!name) return push.WriteNull();
    push.WriteArrayHeader(1);
    push.WriteBulkString(*name);
  });
}

void TrackingTable::RemoveKey(TrackedKeys::iterator entry, uint64_t writer_id) {
  const auto& [name, readers] = entry->second;
  for (const auto& [client_id, has_own_write] : readers) {
    if (has_own_write && client_id == writer_id) continue;
    const TrackingClient* client = FindClient(client_id);
    if (client != nullptr && !client->options.is_broadcast) {
      SendInvalidation(client_id, name);
    }
  }
  size_bytes_ -= kBytesPerKey + name.size() + kBytesPerClient * readers.size();
  keys_.erase(entry);
}

void TrackingTable::ClearKeys() {
  keys_.clear();
  size_bytes_ = 0;
  reservation_.Resize(0);
}

}  // namespace pinkv
