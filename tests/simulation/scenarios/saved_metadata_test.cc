// A node's saved copy of the records in etcd.
#include "node/supervision/saved_metadata.h"

#include <gtest/gtest.h>

#include "simulation/scenarios/scenario.h"

namespace pinkv {
namespace {

TEST(SavedMetadataTest, RecordsAreSavedOnAFullDisk) {
  Simulation simulation(1);
  SimulatedMachine& machine = simulation.AddMachine("node");
  ASSERT_TRUE(simulation.RunTask(machine, machine.disk().CreateDirectories("/data")));
  Revision revision = 0;
  for (const bool is_full : {false, true, true, false, true}) {
    machine.disk().options().capacity_bytes = is_full ? 0 : kGiB;
    SavedMetadata saved(machine, "/data");
    ClusterView loaded;
    loaded.ApplyChanges(simulation.RunTask(machine, saved.Load()).value());
    EXPECT_EQ(loaded.cluster_revision, revision);
    ClusterViewCache cluster(machine);
    TaskScope scope(machine);
    scope.Spawn(saved.SaveChanges(cluster));
    for (int change = 0; change < 2; ++change) {
      ++revision;
      cluster.Update(
          std::make_shared<ClusterView>(ClusterView{.revision = revision,
                                                    .cluster = ClusterRecord{.cluster_id = 1},
                                                    .cluster_revision = revision}));
      simulation.RunFor(1s);
    }
  }

  // Damage in the reserve leaves the records of the last save with free space.
  machine.disk().FlipBit("/data/metadata", kBlockSize + 30);
  SavedMetadata saved(machine, "/data");
  EXPECT_EQ(simulation.RunTask(machine, saved.Load()).value().at(0).revision, revision - 2);
}

}  // namespace
}  // namespace pinkv
