#include "simulation/workload/traffic.h"

#include "simulation/cluster/protocol_steps.h"

namespace pinkv {

HashTag DrawHashTag(SeededRandom& random) {
  const std::string text = fmt::format("{{{:x}}}", random.DrawBits());
  return {text, ComputeSlot(text)};
}

Traffic::Traffic(SimulatedCluster& cluster, TrafficOptions options)
    : cluster_(cluster), options_(options), changed_(cluster.client_machine()) {
  for (size_t index = 0; index < options.hash_tag_count; ++index) {
    hash_tags_.push_back(DrawHashTag(cluster.random()));
  }
  cluster.AddProbeObserver([this, previous_step = std::string()](SimulatedNode& /*node*/,
                                                                 std::string_view name) mutable {
    if (name == previous_step || !IsProtocolStep(name)) return;
    previous_step = name;
    remaining_burst_size_ = options_.burst_size;
    changed_.NotifyAll();
  });
}

Task<bool> Traffic::WaitForNextPipeline(bool skips_pause) {
  if (is_stopped_ || skips_pause) co_return !is_stopped_;
  const MonotonicTime deadline =
      cluster_.client_machine().Now() + cluster_.random().DrawDuration(0s, 2 * options_.think_time);
  while (!is_stopped_ && remaining_burst_size_ == 0 && co_await changed_.Wait(deadline)) {
  }
  if (remaining_burst_size_ > 0) {
    --remaining_burst_size_;
    co_await cluster_.client_machine().Sleep(cluster_.random().DrawDuration(0s, 500us));
  }
  co_return !is_stopped_;
}

Task<bool> Traffic::WaitForProtocolStep(Duration max_delay) {
  SeededRandom& random = cluster_.random();
  const MonotonicTime deadline =
      cluster_.client_machine().Now() + random.DrawDuration(0s, max_delay);
  while (!is_stopped_ && co_await changed_.Wait(deadline) && random.DrawBool(0.9)) {
  }
  co_return !is_stopped_;
}

void Traffic::Stop() {
  is_stopped_ = true;
  changed_.NotifyAll();
}

}  // namespace pinkv
