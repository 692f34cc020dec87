#include "load/command_line.h"

#include <absl/strings/numbers.h>
#include <CLI/CLI.hpp>

#include <cmath>

#include "load/workload.h"

namespace pinkv::bench {
namespace {

constexpr uint32_t kMaxValueSize = 64 * kMiB;
constexpr double kMaxSeconds = 7 * 24 * 3600;

// Flags that are parsed after CLI11 has read them.
struct TextFlags {
  std::vector<std::string> seeds = {"127.0.0.1:7000"};
  ClientCredentialFlags credentials;
  std::string slots;
  std::string isolated_slots;
  std::string value_size;
};

// Parses "FIRST" or "FIRST-LAST".
Result<std::pair<uint32_t, uint32_t>> ParseRange(std::string_view flag, const std::string& text,
                                                 uint32_t min_value, uint32_t max_value) {
  const size_t separator = text.find('-');
  uint32_t first = 0;
  uint32_t last = 0;
  if (absl::SimpleAtoi(text.substr(0, separator), &first) &&
      absl::SimpleAtoi(text.substr(separator + 1), &last) && min_value <= first && first <= last &&
      last <= max_value) {
    return std::pair(first, last);
  }
  return MakeError(ErrorCode::kInvalidArgument, "{} {:?}: expected N or FIRST-LAST, from {} to {}",
                   flag, text, min_value, max_value);
}

Result<SlotRange> ParseSlotRange(std::string_view flag, const std::string& text) {
  ASSIGN_OR_RETURN(const auto range, ParseRange(flag, text, 0, kSlotCount - 1));
  return SlotRange{{static_cast<uint16_t>(range.first)}, {static_cast<uint16_t>(range.second)}};
}

void AddDurationFlag(CLI::App& app, const std::string& name, Duration& value, double min_seconds,
                     const std::string& description) {
  const auto store = [&value](double seconds) {
    value = std::chrono::round<Duration>(seconds * 1s);
  };
  const std::map<std::string, double> units = {{"ms", 1e-3}, {"s", 1}, {"m", 60}, {"h", 3600}};
  app.add_option_function<double>(name, store, description)
      ->transform(CLI::AsNumberWithUnit(units))
      ->check(CLI::Range(min_seconds, kMaxSeconds))
      ->option_text(fmt::format("TIME [{}s]", value / 1.0s));
}

void AddDatasetFlags(CLI::App& app, DatasetOptions& dataset, TextFlags& text) {
  const CLI::Range count_range(1U, kMaxKeyCount);
  app.option_defaults()->group("Dataset");
  CLI::Option* keys =
      app.add_option("--keys", dataset.key_count, "Keys of each family")->check(count_range);
  app.add_option("--data-size", dataset.data_bytes,
                 "Total size of values, such as 8GB; sets --keys")
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true))
      ->option_text("SIZE")
      ->excludes(keys);
  text.value_size =
      fmt::format("{}-{}", dataset.value_sizes.min_bytes, dataset.value_sizes.max_bytes);
  app.add_option("--value-size", text.value_size,
                 "Bytes per value or cart: N, or MIN-MAX (log-uniform)");
  app.add_option("--members", dataset.member_count, "Leaderboard members")->check(count_range);
  app.add_option("--counters", dataset.counter_count, "Keys of the incr workload")
      ->check(count_range);
  text.slots = SlotSet::All().ToString();
  app.add_option("--slots", text.slots, "Confine all keys to slots FIRST-LAST");
  app.add_option("--key-prefix", dataset.key_prefix, "Concurrent runs need different prefixes");
  app.add_option("--leaderboard-key", dataset.leaderboard_key,
                 "Default: a key in the first of --slots. The preload deletes it");
  app.add_option("--random-seed", dataset.random_seed, "Seed of values and requests");
}

void AddLoadFlags(CLI::App& app, Options& options, TextFlags& text) {
  const std::map<std::string, Durability> durabilities = {
      {"none", Durability::kNone}, {"waitaof", Durability::kWaitAof}, {"wait", Durability::kWait}};
  const std::map<std::string, ClientModel> client_models = {
      {"pooled", ClientModel::kPooled},
      {"blocking", ClientModel::kBlocking},
      {"multiplexing", ClientModel::kMultiplexing}};
  app.option_defaults()->group("Load");
  app.add_option("--workload", options.workload, "NAME[=WEIGHT],... of: " + ListWorkloadNames());
  app.add_option("--zipf", options.zipf_exponent, "Exponent of key popularity; 0 is uniform")
      ->check(CLI::Range(0.0, 5.0));
  app.add_option("--rate", options.requests_per_second,
                 "Open-loop requests per second; 0 is a closed loop")
      ->check(CLI::Range(0, 100'000'000));
  app.add_option("--phase-rates", options.phase_rates, "The --rate of phases 1, 2 and so on")
      ->delimiter(',')
      ->take_all()
      ->check(CLI::Range(1, 100'000'000));
  app.add_option("--clients", options.client_model, "How clients use their connections")
      ->transform(CLI::CheckedTransformer(client_models))
      ->option_text("pooled|blocking|multiplexing");
  AddDurationFlag(app, "--refusal-delay", options.refusal_delay, 0,
                  "Least wait before the retry of a refused request");
  AddDurationFlag(app, "--batch-interval", options.batch_interval, 0,
                  "Each thread sends its open-loop arrivals at most this often");
  AddDurationFlag(app, "--wakeup-interval", options.wakeup_interval, 0,
                  "Replies wake a busy thread at most this often");
  app.add_option("--threads", options.thread_count, "Load threads")->check(CLI::Range(1, 256));
  app.add_option("--connections", options.connection_count, "Connections to each server")
      ->check(CLI::Range(1, 16384));
  app.add_option("--pipeline", options.pipeline_depth, "Requests in flight per connection")
      ->check(CLI::Range(1, 4096));
  app.add_option("--loaded-servers", options.loaded_server_count,
                 "Multiplies the outstanding requests of a closed loop")
      ->check(CLI::Range(1, 4096));
  app.add_flag("--replica-reads", options.reads_from_replicas, "Send reads to replicas");
  app.add_option("--durability", options.durability, "Follow writes with WAITAOF 1 1 0 or WAIT 1 0")
      ->transform(CLI::CheckedTransformer(durabilities))
      ->option_text("none|waitaof|wait");
  app.add_option("--isolate-slots", text.isolated_slots,
                 "Slots FIRST-LAST get their own connections. Default: the leaderboard's slot");
}

void AddRunFlags(CLI::App& app, Options& options) {
  app.option_defaults()->group("Run");
  AddDurationFlag(app, "--duration", options.duration, 0, "Measured time; 0 sends no load");
  AddDurationFlag(app, "--warmup", options.warmup, 0, "Checked but unmeasured load");
  AddDurationFlag(app, "--interval", options.report_interval, 0.01, "Step of the time series");
  AddDurationFlag(app, "--timeout", options.request_timeout, 0.01,
                  "Limit for a request, with its retries");
  AddDurationFlag(app, "--replica-timeout", options.replica_timeout, 0.01,
                  "Silence after which a replica or former primary is disconnected");
  app.add_option("--json", options.json_path, "Write the report to this file");
  app.add_option("--model-file", options.model_path,
                 "Save the expected data here; if the file has it already, skip the preload");
  app.add_flag("--skip-read-back", options.skips_read_back, "Check only the replies to the load");
}

Status ApplyTextFlags(const TextFlags& text, Options& options) {
  DatasetOptions& dataset = options.dataset;
  for (const std::string& seed : text.seeds) {
    ASSIGN_OR_RETURN(options.seeds.emplace_back(), ParseEndpoint(seed));
  }
  ASSIGN_OR_RETURN(options.credentials, LoadClientCredentials(text.credentials));
  ASSIGN_OR_RETURN(dataset.slots, ParseSlotRange("--slots", text.slots));
  if (!text.isolated_slots.empty()) {
    ASSIGN_OR_RETURN(options.isolated_slots,
                     ParseSlotRange("--isolate-slots", text.isolated_slots));
  }
  ASSIGN_OR_RETURN(const auto sizes,
                   ParseRange("--value-size", text.value_size, kMinValueSize, kMaxValueSize));
  dataset.value_sizes = {sizes.first, sizes.second};
  return {};
}

Status ValidateKeyNames(const DatasetOptions& dataset) {
  if (dataset.key_prefix.contains('{')) {
    return MakeError(ErrorCode::kInvalidArgument, "--key-prefix {:?} must not contain a hash tag",
                     dataset.key_prefix);
  }
  const SlotId slot = ComputeSlot(dataset.leaderboard_key);
  if (!dataset.leaderboard_key.empty() &&
      (slot < dataset.slots.first || slot > dataset.slots.last)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "--leaderboard-key {:?} is in slot {}, outside --slots",
                     dataset.leaderboard_key, slot);
  }
  return {};
}

}  // namespace

Result<std::optional<Options>> ParseCommandLine(const std::vector<std::string>& arguments) {
  Options options{.arguments = arguments};
  TextFlags text;
  CLI::App app("Generates load for a Redis-protocol cluster or server and checks every answer.",
               "pinkv-bench");
  app.footer(
      "SIGINT or SIGTERM ends the load and starts the read-back. SIGUSR1 starts a new phase.");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", text.seeds, "HOST:PORT[,HOST:PORT]")->delimiter(',');
  app.option_defaults()->take_last();
  app.add_option("--user", text.credentials.user, "User for AUTH");
  app.add_option("--password-file", text.credentials.password_file,
                 "Its password (or PINKV_PASSWORD)")
      ->check(CLI::ExistingFile);
  app.add_option("--tls-ca-file", text.credentials.tls_ca_file,
                 "Use TLS with these authorities (or PINKV_TLS_CA_FILE)")
      ->check(CLI::ExistingFile);
  AddDatasetFlags(app, options.dataset, text);
  AddLoadFlags(app, options, text);
  AddRunFlags(app, options);
  try {
    app.parse(std::vector(arguments.rbegin(), arguments.rend()));
  } catch (const CLI::CallForHelp& request) {
    app.exit(request);
    return std::nullopt;
  } catch (const CLI::ParseError& error) {
    return MakeError(ErrorCode::kInvalidArgument, "{}", error.what());
  }
  if (std::isnan(options.zipf_exponent)) {
    return MakeError(ErrorCode::kInvalidArgument, "--zipf is not a number");
  }
  if (!options.phase_rates.empty() && options.requests_per_second == 0) {
    return MakeError(ErrorCode::kInvalidArgument, "--phase-rates requires --rate");
  }
  RETURN_IF_ERROR(ApplyTextFlags(text, options));
  RETURN_IF_ERROR(ValidateKeyNames(options.dataset));
  options.thread_count = std::min(options.thread_count, options.connection_count);
  return options;
}

}  // namespace pinkv::bench
