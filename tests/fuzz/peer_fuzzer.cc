// Edits peer frames in transit during writes, a handover, a full sync and a migration, so that the
// requests and replies of every service reach live handlers. No process may abort.
#include <map>

#include "fuzz/fuzz_cluster.h"
#include "fuzz/mutation.h"

namespace pinkv {
namespace {

// See docs/formats/peer-protocol.md. The header starts with the size of the message.
constexpr size_t kFrameHeaderBytes = 16;
// Heartbeats would otherwise consume the whole input.
constexpr int kMaxCandidatesPerSize = 3;

class FrameEditor {
 public:
  explicit FrameEditor(FuzzedDataProvider& input) : input_(input) {}

  // `bytes` is a frame's header and message, a frame's payload, or client traffic.
  void operator()(std::string& bytes) {
    const bool is_payload = std::exchange(payload_size_, 0) == bytes.size() && !bytes.empty();
    const bool is_message = bytes.size() >= kFrameHeaderBytes &&
                            LoadFixed<uint32_t>(bytes.data()) == bytes.size() - kFrameHeaderBytes;
    if (is_message) payload_size_ = LoadFixed<uint32_t>(&bytes[sizeof(uint32_t)]);
    if ((!is_message && !is_payload) || ++candidate_counts_[bytes.size()] > kMaxCandidatesPerSize) {
      return;
    }
    const int choice = input_.ConsumeIntegralInRange(0, 31);
    if (choice < 24) return;
    if (is_payload || choice == 24) {
      const auto offset = input_.ConsumeIntegralInRange<size_t>(0, bytes.size() - 1);
      return OverwriteBytes(input_, bytes, offset);
    }
    std::string message = bytes.substr(kFrameHeaderBytes);
    EditBytes(input_, message);
    bytes.replace(kFrameHeaderBytes, std::string::npos, message);
    StoreFixed(bytes.data(), static_cast<uint32_t>(message.size()));
  }

 private:
  FuzzedDataProvider& input_;
  size_t payload_size_ = 0;
  std::map<size_t, int> candidate_counts_;
};

// Edited frames may make any request fail.
void StartOperation(FuzzedDataProvider& input, FuzzCluster& cluster) {
  SimulatedNode& primary = cluster.GetPrimaryNode(ShardId{0});
  if (cluster.options().shard_count > 1) {
    cluster.RunAdminCommand({"migrate", fmt::to_string(kFuzzSlot.value), "1"});
  } else if (input.ConsumeBool()) {
    primary.RequestShutdown();
  } else {
    primary.LosePower();
    if (input.ConsumeBool()) primary.disk().Wipe();
    primary.Start();
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  FuzzCluster cluster(/*shard_count=*/input.PickValueInArray<uint32_t>({1, 1, 2}));
  PINKV_CHECK(cluster.WriteKeys(1));
  cluster.simulation().network().options().edit_sent_bytes = FrameEditor(input);
  StartOperation(input, cluster);
  for (int version = 2; version < 6; ++version) {
    (void)cluster.WriteKeys(version);
    cluster.simulation().RunFor(version < 4 ? 20ms : 700ms);
  }
  return 0;
}

}  // namespace pinkv
