#include "simulation/environment/simulated_machine.h"

#include "simulation/environment/simulation.h"

namespace pinkv {

// Each turn takes virtual time, so a task that yields in a loop cannot stop the clock.
constexpr Duration kMinTurnDuration = 2us;
constexpr Duration kMaxTurnDuration = 30us;

SimulatedMachine::SimulatedMachine(Simulation& simulation, std::string host)
    : simulation_(simulation),
      clock_(simulation.clock()),
      runtime_random_(simulation.GetGenerator("runtime of " + host)),
      turn_random_(simulation.GetGenerator("turns of " + host)),
      disk_(*this, clock_, simulation.GetGenerator("disk of " + host)),
      tcp_stack_(simulation.network(), *this, std::move(host), [this] { ScheduleTurn(); }) {
  MarkIdle();
}

MonotonicTime SimulatedMachine::Now() const {
  return clock_stop_time_.value_or(clock_.now()) - stopped_duration_;
}

UnixMillis SimulatedMachine::GetUnixTime() const {
  return (clock_.now().time_since_epoch() + wall_clock_offset_) / 1ms;
}

// Readings are far enough apart that time slices end and deficits arise.
MonotonicTime SimulatedMachine::ReadStopwatch() { return stopwatch_ += 40us; }

uint64_t SimulatedMachine::GetRandom() { return runtime_random_.DrawBits(); }

void SimulatedMachine::Post(std::move_only_function<void()> function) {
  posted_.push_back(std::move(function));
  ScheduleTurn();
}

Task<> SimulatedMachine::RunOnWorker(std::function<void(const std::stop_token&)> function) {
  co_await Yield();
  function({});
  co_await Yield();
}

void SimulatedMachine::ReachProbe(std::string_view name) { simulation_.RecordProbe(*this, name); }

void SimulatedMachine::CrashProcess() {
  posted_.clear();
  tcp_stack_.SendResets();
  disk_.CompletePendingOperations();
  Resume();
}

void SimulatedMachine::LosePower() {
  posted_.clear();
  tcp_stack_.LosePower();
  disk_.LosePower();
  Resume();
}

void SimulatedMachine::Pause(bool stop_clock) {
  is_paused_ = true;
  if (stop_clock && !clock_stop_time_) clock_stop_time_ = clock_.now();
}

void SimulatedMachine::Resume() {
  is_paused_ = false;
  if (clock_stop_time_) stopped_duration_ += clock_.now() - *clock_stop_time_;
  clock_stop_time_.reset();
  ScheduleTurn();
}

void SimulatedMachine::JumpMonotonicClock(Duration offset) {
  PINKV_CHECK(offset >= 0s, "a monotonic clock cannot jump by {} ms", offset / 1ms);
  stopped_duration_ -= offset;
  ScheduleTurn();
}

void SimulatedMachine::ScheduleTurn() {
  if (std::exchange(is_turn_scheduled_, true)) return;
  clock_.ScheduleAfter(turn_random_.DrawDuration(kMinTurnDuration, kMaxTurnDuration),
                       [this] { RunScheduledTurn(); });
}

void SimulatedMachine::ScheduleTimer() {
  const MonotonicTime deadline = GetNextDeadline();
  if (deadline == kNoDeadline || deadline + stopped_duration_ >= timer_event_time_) return;
  timer_event_time_ = deadline + stopped_duration_;
  clock_.ScheduleAt(timer_event_time_, [this, time = timer_event_time_] {
    if (time != timer_event_time_) return;
    timer_event_time_ = kNoDeadline;
    ScheduleTurn();
  });
}

void SimulatedMachine::RunScheduledTurn() {
  if (!is_paused_) {
    for (auto& function : std::exchange(posted_, {})) function();
    RunTurn();
    if (turn_observer_) turn_observer_();
  }
  // The turn may have paused the machine.
  if (!is_paused_) tcp_stack_.FlushOutput();
  is_turn_scheduled_ = false;
  if (is_paused_) return;
  if (HasReadyTasks() || !posted_.empty()) return ScheduleTurn();
  ScheduleTimer();
  MarkIdle();
}

}  // namespace pinkv
