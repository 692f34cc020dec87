// The settings of one benchmark run. `pinkv-bench --help` describes each.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/slots.h"
#include "base/units.h"
#include "load/value_codec.h"
#include "runtime/async/network.h"
#include "server/resp/client_login.h"

namespace pinkv::bench {

// The limit for keys per family, and for members.
inline constexpr uint32_t kMaxKeyCount = 2'000'000'000;

// What determines the preloaded data.
struct DatasetOptions {
  uint64_t random_seed = 1;
  std::string key_prefix = "bench";
  SlotRange slots{SlotId{0}, SlotId{kSlotCount - 1}};
  uint32_t key_count = 100'000;  // Of each of strings, sessions and carts.
  uint64_t data_bytes = 0;       // If nonzero, it determines the key counts.
  ValueSizeRange value_sizes;
  uint32_t counter_count = 1;
  uint32_t member_count = 100'000;
  std::string leaderboard_key;  // If empty, a key in `slots` is generated.
};

enum class Durability { kNone, kWaitAof, kWait };

// How the application's clients use their connections. All but kPooled enforce the timeout on each
// request, and reconnect after it.
enum class ClientModel {
  kPooled,        // Requests queue for a connection with room in its pipeline.
  kBlocking,      // A connection sends one pipeline of up to `pipeline_depth`, and waits for it.
  kMultiplexing,  // A connection takes any number of requests at any time.
};

struct Options {
  std::vector<std::string> arguments;  // The command line, for the report.
  std::vector<Endpoint> seeds;
  ClientCredentials credentials;
  DatasetOptions dataset;
  std::string workload = "mixed";
  double zipf_exponent = 0.99;

  size_t thread_count = 4;
  size_t connection_count = 64;  // Per server, over all threads. At least thread_count.
  size_t pipeline_depth = 16;
  size_t loaded_server_count = 1;     // A closed loop fills the connections of this many servers.
  uint32_t requests_per_second = 0;   // 0 selects a closed loop.
  Duration batch_interval = 0s;       // Least time between one thread's open-loop sends.
  Duration wakeup_interval = 0s;      // Least time between wakeups of a busy thread by replies.
  std::vector<uint32_t> phase_rates;  // Replace `requests_per_second` in phases 1, 2 and so on.
  ClientModel client_model = ClientModel::kPooled;
  Duration refusal_delay = 0s;  // Least wait before the retry of a refused request.
  bool reads_from_replicas = false;
  Durability durability = Durability::kNone;
  std::optional<SlotRange> isolated_slots;  // By default the leaderboard's slot.

  Duration warmup = 1s;
  Duration duration = 10s;
  Duration report_interval = 1s;
  Duration request_timeout = 30s;
  // A paused former primary never closes its connections or redirects.
  Duration replica_timeout = 250ms;

  bool skips_read_back = false;
  std::string model_path;
  std::string json_path;
};

}  // namespace pinkv::bench
