// Restores an edited DUMP of a stream, and uses the result. No copy may fail.
#include "fuzz/fuzz_cluster.h"
#include "fuzz/mutation.h"
#include "server/commands/rdb_payload.h"
#include "server/commands/rdb_stream.h"

namespace pinkv {
namespace {

using namespace std::string_literals;

// Two entries, a group, and a consumer for which both are pending.
const std::string kValue =
    "\x01\x10\0\0\0\0\0\0\0\x01\0\0\0\0\0\0\0\x01((\0\0\0\x0f\0\x02\x01\0\x01\x01\x01\x81"
    "a\x02\0\x01\x02\x01\0\x01\0\x01\x81"
    "b\x02\x04\x01\x02\x01\x01\x01\0\x01\x81"
    "b\x02\x04\x01\xff\x02\x02\x01\x01\x01\0\0\x02\x01\x01g\x02\x01\x02\x02"
    "\0\0\0\0\0\0\0\x01\0\0\0\0\0\0\0\x01\x07\0\0\0\0\0\0\0\x01"
    "\0\0\0\0\0\0\0\x02\0\0\0\0\0\0\0\x01\x07\0\0\0\0\0\0\0\x01\x01\x01"
    "c\x07\0\0\0\0\0\0\0\x07\0\0\0\0\0\0\0\x02"
    "\0\0\0\0\0\0\0\x01\0\0\0\0\0\0\0\x01\0\0\0\0\0\0\0\x02\0\0\0\0\0\0\0\x01"s;

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static FuzzCluster& cluster = *new FuzzCluster(/*shard_count=*/1);
  FuzzedDataProvider input(data, size);
  // The later type adds an empty list of released entries, and five fields about producers.
  std::string payload = input.ConsumeBool()
                            ? char{RdbStreamType::kWithActiveTimes} + kValue
                            : char{RdbStreamType::kWithReleasedEntries} + kValue + "\0\1\1\0\0\0"s;
  while (input.remaining_bytes() > 0 && !payload.empty()) EditBytes(input, payload);
  AppendFixed(payload, kRdbStreamVersion);
  AppendFixed(payload, ExtendRdbChecksum(0, payload));
  const Status status =
      cluster.ExecuteRequests({{"restore", "{b}s", "0", payload, "replace"},
                               {"xinfo", "stream", "{b}s", "full"},
                               {"xadd", "{b}s", "maxlen", "2", "*", "a", "b"},
                               {"xreadgroup", "group", "g", "c", "streams", "{b}s", ">"},
                               {"xautoclaim", "{b}s", "g", "d", "0", "0"},
                               {"dump", "{b}s"},
                               {"xgroup", "delconsumer", "{b}s", "g", "d"}});
  PINKV_CHECK(status, "{}", status.error());
  PINKV_CHECK(cluster.IsHealthy(), "{}", cluster.DescribeState());
  return 0;
}

}  // namespace pinkv
