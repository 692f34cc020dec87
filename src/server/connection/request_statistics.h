// What the requests of one port were, and how long they took.
//
// Counts are exact. Times, slots and keys come from a random sample of about 500 requests per
// second, each weighted by the inverse of its probability, so that sums are unbiased. A request
// outside the sample touches two cache lines and reads no clock. See journal/request-statistics.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <memory>
#include <string_view>
#include <vector>

#include "server/connection/key_samples.h"
#include "server/connection/request_batch.h"
#include "server/connection/request_latencies.h"

namespace pinkv {

// Not a reply: the connection was closed because a write may or may not have been committed.
inline constexpr std::string_view kUnknownOutcomeCode = "UNKNOWNOUTCOME";
// A script can reply with any code, so the last element stands for all unlisted ones.
inline constexpr auto kErrorCodes = std::to_array<std::string_view>(
    {"ERR", "MOVED", "TRYAGAIN", "TRYAGAINLATER", "CLUSTERDOWN", kUnknownOutcomeCode, "WRONGTYPE",
     "CROSSSLOT", "EXECABORT", "NOAUTH", "NOPERM", "WRONGPASS", "NOPROTO", "NOSCRIPT", "NOTBUSY",
     "READONLY", "BUSYKEY", "OTHER"});
// Parallel to kErrorCodes.
using ErrorCounts = std::array<uint64_t, kErrorCodes.size()>;

// The intervals between the times of a LatencySample and its reply. See docs/monitoring.md.
inline constexpr auto kRequestStageNames =
    std::to_array<std::string_view>({"tick", "load", "execute", "commit"});
// Parallel to kRequestStageNames.
using StageSeconds = std::array<double, kRequestStageNames.size()>;

struct CommandStatistics {
  const Command* command = nullptr;
  uint64_t call_count = 0;      // Includes the failed calls, but not the rejected ones.
  uint64_t rejected_count = 0;  // Redirected or refused, and so not executed.
  uint64_t failed_count = 0;
  RequestLatencies latencies;
  StageSeconds stage_seconds{};
};

struct SlotStatistics {
  Duration execution_time{};
  uint64_t input_bytes = 0;
  uint64_t output_bytes = 0;
};

// A sampled request whose reply is not sent yet.
struct LatencySample {
  const Command* command = nullptr;
  uint32_t weight = 0;
  MonotonicTime arrival_time;
  MonotonicTime receive_time{};
  MonotonicTime execution_start_time{};
  MonotonicTime execution_end_time{};
};

class RequestStatistics {
 public:
  explicit RequestStatistics(const CommandTable& table)
      : counters_(table.command_count()), details_(table.command_count()), table_(table) {}

  // Returns the request's weight if it is in the sample, and otherwise 0.
  uint32_t CountRequest(const Command& command, MonotonicTime now) {
    if (now >= window_start_ + kWindow) [[unlikely]]
      StartWindow(now);
    ++window_request_count_;
    CommandCounter& counter = counters_[command.index];
    if (counter.request_count++ < counter.exact_sample_end) return 1;
    return (GenerateRandom() & (period_ - 1)) == 0 ? TakeSample() : 0;
  }
  void CountInput(size_t byte_count) { input_bytes_ += byte_count; }
  // `reply` is encoded. Returns false if it says that the command was not executed.
  bool CountReply(const Command& command, std::string_view reply) {
    output_bytes_ += reply.size();
    return !reply.starts_with('-') || CountErrorReply(command, reply.substr(1));
  }
  // For an error that is not the reply of a counted request. Returns the code of `message`.
  std::string_view CountError(std::string_view message);

  // These three take sampled requests.
  void AddLatency(const LatencySample& sample, MonotonicTime reply_time);
  void AddKeys(const Request& request, uint32_t weight, MonotonicTime now);
  // Returns the estimated size of the request.
  size_t AddSlotUsage(SlotId slot, Arguments arguments, uint32_t weight, Duration execution_time,
                      size_t reply_bytes);

  // A fixed sequence, so that sampling does not change the runs of the simulator.
  uint32_t GenerateRandom() {
    random_state_ = random_state_ * 6364136223846793005 + 1442695040888963407;
    return static_cast<uint32_t>(random_state_ >> 32);
  }

  // The commands that were received at least once.
  std::vector<CommandStatistics> ListCommands() const;
  SlotStatistics GetSlotStatistics(SlotId slot) const;
  const KeySamples& key_samples() const { return key_samples_; }
  const ErrorCounts& error_counts() const { return error_counts_; }
  uint64_t input_bytes() const { return input_bytes_; }
  uint64_t output_bytes() const { return output_bytes_; }
  // In the last complete window, which ends with a request.
  uint64_t requests_per_second() const { return requests_per_second_; }

 private:
  static constexpr Duration kWindow = 1s;

  struct CommandCounter {
    uint64_t request_count = 0;
    // The first requests in each window are all sampled, so that no rare command is missed.
    uint64_t exact_sample_end = 0;
  };

  void StartWindow(MonotonicTime now);
  uint32_t TakeSample();
  bool CountErrorReply(const Command& command, std::string_view message);
  CommandStatistics& GetDetails(const Command& command);

  // The first cache line has what every request uses.
  MonotonicTime window_start_ = MonotonicTime::min();
  uint64_t random_state_ = 0;
  uint32_t period_ = 1;  // A power of two. Each request is sampled with probability 1 / period_.
  uint32_t window_sample_count_ = 0;
  uint64_t window_request_count_ = 0;
  uint64_t input_bytes_ = 0;
  uint64_t output_bytes_ = 0;
  // Both are indexed by Command::index. Details are allocated at their first use.
  std::vector<CommandCounter> counters_;
  std::vector<std::unique_ptr<CommandStatistics>> details_;

  const CommandTable& table_;
  uint64_t requests_per_second_ = 0;
  ErrorCounts error_counts_{};
  absl::flat_hash_map<uint16_t, SlotStatistics> slots_;
  KeySamples key_samples_;
};

}  // namespace pinkv
