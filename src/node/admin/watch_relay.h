// Shares one etcd watch among a group of nodes, so that etcd's output does not grow with the square
// of a large cluster. See journal/watch-relays.md.
//
// Invariants:
//   - A node gets the same changes in the same order as from its own watch.
//   - A relay only forwards what it has from etcd itself, so there are no chains or cycles.
//   - A node whose relay fails, is silent or falls behind etcd watches etcd itself.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "node/loops/node_loop.h"

namespace pinkv {

// The nodes of each zone form groups of 16 in name order, so the loss of a zone leaves
// the other groups intact. The first running node of a group is its relay. Null if there is
// none, and in a small cluster.
const NodeRecord* SelectWatchRelay(const ClusterView& view, const std::string& node_name,
                                   size_t max_node_count_without_relays);

// The reply to `PINKV CHANGES`: the encoded changes after `revision`, or none after a short wait.
Task<Result<std::string>> ServeChanges(NodeLoop& loop, uint64_t cluster_id, Revision revision);

// The control loop's MetadataStore with a Watch that uses the relay. It runs one Watch at a time,
// of kMetadataPrefix.
class RelayedMetadata final : public MetadataStore {
 public:
  using Lister = std::function<Task<Result<MetadataSnapshot>>()>;

  // `list_records` lists kMetadataPrefix.
  RelayedMetadata(NodeLoop& control_loop, Lister list_records)
      : loop_(control_loop), list_records_(std::move(list_records)) {}

  Task<Result<MetadataEntry>> Get(std::string key) override {
    return loop_.metadata->Get(std::move(key));
  }
  Task<Result<MetadataSnapshot>> List(std::string prefix) override {
    return prefix == kMetadataPrefix ? list_records_() : loop_.metadata->List(std::move(prefix));
  }
  Task<Result<Revision>> Commit(MetadataTransaction transaction) override {
    return loop_.metadata->Commit(std::move(transaction));
  }
  Task<Error> Watch(std::string prefix, Revision revision,
                    std::function<void(std::vector<MetadataEntry>)> deliver) override;
  Task<Result<std::vector<std::string>>> ListAlarms() override {
    return loop_.metadata->ListAlarms();
  }
  bool has_unconfirmed_commit() const override { return loop_.metadata->has_unconfirmed_commit(); }

 private:
  NodeLoop& loop_;
  Lister list_records_;
};

}  // namespace pinkv
