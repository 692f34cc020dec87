// Edits the keys and values of real etcd records, and runs the decisions that depend on them.
#include "cluster/membership/membership_policy.h"
#include "cluster/membership/seal_rule.h"
#include "cluster/metadata/record_codec.h"
#include "fuzz/fuzz_cluster.h"
#include "fuzz/mutation.h"

namespace pinkv {
namespace {

std::vector<MetadataEntry> CreateEntries() {
  FuzzCluster cluster(/*shard_count=*/2);
  cluster.RunAdminCommand({"migrate", "1-5", "1"});
  cluster.WaitUntilSettled();
  return cluster.metadata().List(std::string(kMetadataPrefix)).entries;
}

template <typename Id, typename Record>
void CheckRoundTrips(const std::map<Id, Versioned<Record>>& records) {
  for (const auto& [id, versioned] : records) {
    const std::string encoded = EncodeRecord(versioned.record);
    const Result<Record> decoded = DecodeRecord<Record>(GetRecordKey(versioned.record), encoded);
    PINKV_CHECK(decoded && EncodeRecord(*decoded) == encoded, "{}", encoded);
  }
}

void RunMembershipDecisions(const ShardRecord& shard, const PlacementRecord& placement) {
  MemberHealthMap health;
  for (const Member& member : shard.members) health[member.copy] = MemberHealth::kCaughtUp;
  (void)CheckSealRule(shard, {});
  PlanMembershipChange(shard, placement, health);
  ChooseSuccessor(shard, placement, health, /*must_leave=*/true);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const std::vector<MetadataEntry> kEntries = CreateEntries();
  FuzzedDataProvider input(data, size);
  MetadataEntry entry = kEntries[input.ConsumeIntegralInRange<size_t>(0, kEntries.size() - 1)];
  for (int edit_count = input.ConsumeIntegralInRange(1, 4); edit_count > 0; --edit_count) {
    EditBytes(input, input.ConsumeIntegralInRange(0, 7) == 7 ? entry.key : entry.value.value());
  }
  if (const auto ports = DecodeRecord<PortRecord>(entry.key, *entry.value)) {
    CheckRoundTrips(std::map<int, Versioned<PortRecord>>{{0, {*ports}}});
  }
  ClusterView view;
  view.ApplyChanges({&entry, 1});
  CheckRoundTrips(view.nodes);
  CheckRoundTrips(view.shards);
  CheckRoundTrips(view.placements);
  CheckRoundTrips(view.routes);
  CheckRoundTrips(view.operations);
  for (const auto& [id, shard] : view.shards) {
    RunMembershipDecisions(shard.record, {.nodes = {"n0", "n1", "n2"}});
  }
  return 0;
}

}  // namespace pinkv
