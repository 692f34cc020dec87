#include "server/connection/request_statistics.h"

#include <algorithm>
#include <bit>

namespace pinkv {
namespace {

// The period gives at most this many at a steady rate. A burst doubles it after twice as many.
constexpr uint32_t kSamplesPerWindow = 512;
constexpr uint32_t kMaxPeriod = 1 << 16;
constexpr uint64_t kExactSamplesPerCommand = 8;
constexpr size_t kMaxMeasuredArgumentCount = 1024;
constexpr size_t kMaxErrorCodeBytes = 32;
constexpr std::string_view kRejectionCodes[] = {
    "MOVED", "TRYAGAIN", "TRYAGAINLATER", "CLUSTERDOWN", "CROSSSLOT", "NOAUTH", "NOPERM"};

// The size of a header such as "$12\r\n".
size_t GetHeaderSize(size_t number) { return fmt::format_int(number).size() + 3; }

// Extrapolates from the first arguments of a long request.
size_t EstimateEncodedSize(Arguments arguments) {
  const Arguments measured = arguments.first(std::min(arguments.size(), kMaxMeasuredArgumentCount));
  size_t size = 0;
  for (const std::string_view argument : measured) {
    size += GetHeaderSize(argument.size()) + argument.size() + 2;
  }
  return GetHeaderSize(arguments.size()) + size * arguments.size() / measured.size();
}

}  // namespace

void RequestStatistics::StartWindow(MonotonicTime now) {
  if (window_request_count_ > 0) {
    requests_per_second_ = window_request_count_ * 1000 / ((now - window_start_) / 1ms);
  }
  period_ = std::bit_ceil(static_cast<uint32_t>(
      std::min<uint64_t>(requests_per_second_ / kSamplesPerWindow + 1, kMaxPeriod)));
  window_start_ = now;
  window_request_count_ = 0;
  window_sample_count_ = 0;
  for (CommandCounter& counter : counters_) {
    counter.exact_sample_end = counter.request_count + kExactSamplesPerCommand;
  }
}

uint32_t RequestStatistics::TakeSample() {
  const uint32_t weight = period_;
  if (++window_sample_count_ % (2 * kSamplesPerWindow) == 0) {
    period_ = std::min(2 * period_, kMaxPeriod);
  }
  return weight;
}

std::string_view RequestStatistics::CountError(std::string_view message) {
  const std::string_view prefix = message.substr(0, kMaxErrorCodeBytes);
  const auto* code = std::find(kErrorCodes.begin(), kErrorCodes.end() - 1,
                               prefix.substr(0, prefix.find_first_of(" \r")));
  ++error_counts_[code - kErrorCodes.begin()];
  return *code;
}

bool RequestStatistics::CountErrorReply(const Command& command, std::string_view message) {
  const bool is_rejected = std::ranges::count(kRejectionCodes, CountError(message)) > 0;
  CommandStatistics& details = GetDetails(command);
  ++(is_rejected ? details.rejected_count : details.failed_count);
  return !is_rejected;
}

CommandStatistics& RequestStatistics::GetDetails(const Command& command) {
  std::unique_ptr<CommandStatistics>& details = details_[command.index];
  if (!details) details = std::make_unique<CommandStatistics>();
  return *details;
}

void RequestStatistics::AddLatency(const LatencySample& sample, MonotonicTime reply_time) {
  CommandStatistics& details = GetDetails(*sample.command);
  details.latencies.Add(reply_time - sample.arrival_time, sample.weight);
  const std::array end_times = {sample.receive_time, sample.execution_start_time,
                                sample.execution_end_time, reply_time};
  MonotonicTime start_time = sample.arrival_time;
  for (size_t index = 0; index < end_times.size(); ++index) {
    const MonotonicTime end_time = std::max(start_time, end_times[index]);
    details.stage_seconds[index] += ToFractionalSeconds(end_time - start_time) * sample.weight;
    start_time = end_time;
  }
}

void RequestStatistics::AddKeys(const Request& request, uint32_t weight, MonotonicTime now) {
  key_samples_.Add({.time = now,
                    .weight = weight,
                    .key_count = static_cast<uint32_t>(request.keys.size()),
                    .slot = request.slot,
                    .is_write = (request.command->flags & CommandFlag::kWrite) != 0},
                   request.keys[GenerateRandom() % request.keys.size()]);
}

size_t RequestStatistics::AddSlotUsage(SlotId slot, Arguments arguments, uint32_t weight,
                                       Duration execution_time, size_t reply_bytes) {
  SlotStatistics& statistics = slots_[slot.value];
  statistics.execution_time += execution_time * weight;
  const size_t request_bytes = EstimateEncodedSize(arguments);
  statistics.input_bytes += request_bytes * weight;
  statistics.output_bytes += reply_bytes * weight;
  return request_bytes;
}

std::vector<CommandStatistics> RequestStatistics::ListCommands() const {
  std::vector<CommandStatistics> commands;
  const auto add_command = [&](const Command& command) {
    const uint64_t request_count = counters_[command.index].request_count;
    if (request_count == 0) return;
    CommandStatistics& statistics = commands.emplace_back();
    if (details_[command.index]) statistics = *details_[command.index];
    statistics.command = &command;
    statistics.call_count = request_count - statistics.rejected_count;
  };
  for (const CommandTable::Entry& entry : table_.entries()) {
    add_command(entry.command);
    std::ranges::for_each(entry.subcommands, add_command);
  }
  return commands;
}

SlotStatistics RequestStatistics::GetSlotStatistics(SlotId slot) const {
  const auto entry = slots_.find(slot.value);
  return entry != slots_.end() ? entry->second : SlotStatistics{};
}

}  // namespace pinkv
