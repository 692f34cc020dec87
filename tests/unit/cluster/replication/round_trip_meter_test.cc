#include "cluster/replication/round_trip_meter.h"

#include <gtest/gtest.h>

#include "simulation/environment/simulation.h"

namespace pinkv {
namespace {

class RoundTripMeterTest : public testing::Test {
 protected:
  // The primary sends a message, and the replica answers at once. Each way takes `delay`. Returns
  // the round trip that the replica reports for the next message.
  std::optional<Duration> ExchangeMessages(Duration delay, Duration fastest_round_trip) {
    replica.RecordTimestamps(Send(primary, delay), /*has_waiting_clients=*/true);
    primary.RecordTimestamps(Send(replica, delay), /*has_waiting_clients=*/true,
                             fastest_round_trip);
    return replica.RecordTimestamps(Send(primary, delay), /*has_waiting_clients=*/true);
  }

  StreamTimestamps Send(const RoundTripMeter& sender, Duration delay) {
    const StreamTimestamps timestamps = sender.MakeTimestamps();
    simulation.RunFor(delay);
    return timestamps;
  }

  Simulation simulation{1};
  SimulatedMachine& machine = simulation.AddMachine("a");
  BackgroundScheduler scheduler;
  RoundTripMeter primary{machine, scheduler};
  RoundTripMeter replica{machine, scheduler};
};

TEST_F(RoundTripMeterTest, SlowerReplicaReportsItsTrueRoundTripOrNone) {
  EXPECT_EQ(ExchangeMessages(1200us, /*fastest_round_trip=*/2ms), 2400us);
  EXPECT_EQ(ExchangeMessages(8ms, /*fastest_round_trip=*/2ms), std::nullopt);
  EXPECT_EQ(ExchangeMessages(8ms, /*fastest_round_trip=*/16ms), 16ms);
}

}  // namespace
}  // namespace pinkv
