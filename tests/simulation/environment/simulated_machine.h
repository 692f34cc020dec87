// The simulated Runtime.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "runtime/async/runtime.h"
#include "simulation/environment/simulated_disk.h"
#include "simulation/environment/tcp_stack.h"

namespace pinkv {

class Simulation;

// One host with one event loop, one disk and one network address (its name).
class SimulatedMachine final : public Runtime {
 public:
  SimulatedMachine(Simulation& simulation, std::string host);

  MonotonicTime Now() const override;
  UnixMillis GetUnixTime() const override;
  uint64_t GetRandom() override;
  FileSystem& file_system() override { return disk_; }
  Network& network() override { return tcp_stack_; }
  void Post(std::move_only_function<void()> function) override;
  Task<> RunOnWorker(std::function<void(const std::stop_token&)> function) override;
  void ReachProbe(std::string_view name) override;

  const std::string& host() const { return tcp_stack_.host(); }
  // Disk faults and inspection.
  SimulatedDisk& disk() { return disk_; }
  // Payload bytes that this machine's sockets have transmitted.
  uint64_t sent_bytes() const { return tcp_stack_.sent_bytes(); }

  // For the next two, the caller first destroys the objects that run on this machine, and does not
  // run the simulation in between. Both end a pause and drop posted functions.

  // Peers get a reset. Pending disk operations complete; unsynced changes stay unsynced.
  void CrashProcess();
  // Loses or tears unsynced writes and undoes unsynced directory changes. Peers get no reset, and
  // no answer to a connection attempt, until this machine next listens or connects.
  void LosePower();

  // No further turn runs until Resume; the disk and the socket buffers keep working. When called
  // during a turn, as by a probe observer, that turn's output is held back too. With `stop_clock`,
  // the monotonic clock does not count the pause, as in a suspended virtual machine.
  void Pause(bool stop_clock = true);
  void Resume();
  bool is_paused() const { return is_paused_; }

  // `offset` may be negative.
  void JumpWallClock(Duration offset) { wall_clock_offset_ += offset; }
  // Leaves the wall clock alone. `offset` is not negative. The timers that it passes fire.
  void JumpMonotonicClock(Duration offset);

  // Called after each turn, outside of every task and before the turn's output is sent.
  void SetTurnObserver(std::function<void()> observer) { turn_observer_ = std::move(observer); }

 private:
  MonotonicTime ReadStopwatch() override;
  void HandleActivation() override { ScheduleTurn(); }
  void ScheduleTurn();
  void ScheduleTimer();
  void RunScheduledTurn();

  Simulation& simulation_;
  SimulatedClock& clock_;
  SeededRandom& runtime_random_;
  SeededRandom& turn_random_;
  SimulatedDisk disk_;
  TcpStack tcp_stack_;

  // Also set while the turn runs.
  bool is_turn_scheduled_ = false;
  // The simulation time of the earliest timer event in the clock's queue.
  MonotonicTime timer_event_time_ = kNoDeadline;
  MonotonicTime stopwatch_;
  bool is_paused_ = false;
  std::optional<MonotonicTime> clock_stop_time_;
  Duration stopped_duration_ = 0s;  // Less the jumps of the monotonic clock.
  Duration wall_clock_offset_ = 1'800'000'000s;
  std::vector<std::move_only_function<void()>> posted_;
  std::function<void()> turn_observer_;
};

}  // namespace pinkv
