// Sends data and server commands to a primary. Replies must be well-formed, and no copy may fail.
//
// Inputs share one cluster, and each starts from the same keys.
#include "fuzz/fuzz_cluster.h"
#include "fuzz/mutation.h"
#include "server/commands/command_table.h"
#include "server/commands/rdb_payload.h"

namespace pinkv {
namespace {

constexpr const char* kServerCommands[] = {
    "client", "cluster", "command", "config", "dbsize",    "discard", "echo",     "exec",
    "hello",  "info",    "keys",    "multi",  "randomkey", "reset",   "readonly", "scan",
    "select", "slowlog", "unwatch", "wait",   "waitaof",   "watch",   "flushall"};

// clang-format off
constexpr const char* kKeywords[] = {
    "nx", "xx", "gt", "lt", "ch", "incr", "get", "ex", "px", "exat", "pxat", "keepttl", "persist",
    "withscores", "withscore", "withvalues", "novalues", "byscore", "bylex", "rev", "limit", "match",
    "count", "type", "weights", "aggregate", "min", "max", "sum", "replace", "absttl", "encoding",
    "info", "list", "getkeys", "docs", "slots", "shards", "nodes", "keyslot", "getkeysinslot",
    "countkeysinslot", "setname", "setinfo", "id", "set", "incrby", "overflow", "sat", "fail", "i64",
    "u7", "bit", "and", "not", "left", "right", "before", "after", "rank", "maxlen"};
constexpr const char* kOperands[] = {
    "", "a", "b", "*", "-", "+", "[a", "(b", "0", "1", "2", "3", "-1", "-2", "(1", "1.5", "-0",
    "inf", "-inf", "nan", "1e308", "3300", "16384", "9223372036854775807", "-9223372036854775808"};
// clang-format on

// A RESTORE payload of either format, with a valid version and checksum.
std::string ConsumeDumpPayload(FuzzedDataProvider& input) {
  const bool is_legacy = input.ConsumeBool();
  std::string payload = is_legacy ? "\x01" : "";
  payload += input.ConsumeIntegralInRange<char>(0, is_legacy ? 5 : 25);
  payload += input.ConsumeBytesAsString(input.ConsumeIntegralInRange<size_t>(0, 40));
  if (!is_legacy) AppendFixed(payload, input.PickValueInArray<uint16_t>({9, 80}));
  AppendFixed(payload, is_legacy ? ComputeChecksum(payload) : ExtendRdbChecksum(0, payload));
  return payload;
}

std::string ConsumeArgument(FuzzedDataProvider& input) {
  switch (input.ConsumeIntegralInRange(0, 7)) {
    case 0:
      return input.PickValueInArray(kFuzzKeys);
    case 1:
      return input.ConsumeRandomLengthString(5);
    case 2:
    case 3:
      return input.PickValueInArray(kKeywords);
    default:
      return input.PickValueInArray(kOperands);
  }
}

FuzzRequest ConsumeRequest(FuzzedDataProvider& input) {
  static const CommandTable kTable;
  FuzzRequest request;
  int arity = -1;
  if (input.ConsumeIntegralInRange(0, 5) == 0) {
    request = {input.PickValueInArray(kServerCommands)};
  } else {
    const auto index = input.ConsumeIntegralInRange<size_t>(0, kTable.entries().size() - 1);
    const Command& command = kTable.entries()[index].command;
    request = {std::string(command.name), input.PickValueInArray(kFuzzKeys)};
    arity = command.arity;
    if (command.name == "restore") request.insert(request.end(), {"0", ConsumeDumpPayload(input)});
    if (input.ConsumeIntegralInRange(0, 7) == 0) request[1] = ConsumeArgument(input);
  }
  const size_t size = arity > 0 ? arity : input.ConsumeIntegralInRange(0, 5) - arity;
  while (request.size() < size) request.push_back(ConsumeArgument(input));
  return request;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static FuzzCluster& cluster = *new FuzzCluster(/*shard_count=*/1);
  PINKV_CHECK(cluster.ExecuteRequests({{"flushall"}}) && cluster.WriteKeys(1), "{}",
              cluster.DescribeState());

  FuzzedDataProvider input(data, size);
  std::vector<FuzzRequest> requests;
  while (input.remaining_bytes() > 0) requests.push_back(ConsumeRequest(input));
  // A command may block, and CLIENT KILL may close the connection.
  const Status status = cluster.ExecuteRequests(requests);
  PINKV_CHECK(status || status.error().code == ErrorCode::kTimeout ||
                  status.error().code == ErrorCode::kUnavailable,
              "{}", status.error());
  PINKV_CHECK(cluster.IsHealthy(), "{}", cluster.DescribeState());
  return 0;
}

}  // namespace pinkv
