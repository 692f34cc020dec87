// Downloads a 1 GiB checkpoint over loopback, between two event loops with real files in TMPDIR.
// The reported CPU time is that of the whole process: both sides and the kernel's I/O workers.
#include <benchmark/benchmark.h>

#include <filesystem>
#include <future>
#include <thread>

#include "base/logging.h"
#include "runtime/uring/uring_runtime.h"
#include "unit/cluster/transfer/test_node.h"

namespace pinkv {
namespace {

constexpr uint64_t kCheckpointBytes = kGiB;

struct SourceDescription {
  PeerAddress address;
  uint64_t digest = 0;
};

void RunSource(UringRuntime& runtime, const TestNodeOptions& options, FileShape shape,
               std::promise<SourceDescription>& description) {
  auto node = runtime.RunTask(TestNode::Start(runtime, options));
  const uint64_t file_count = kCheckpointBytes / (shape.section_count * shape.section_bytes);
  runtime.RunTask(node->copy->ReplaceFiles(0, file_count, shape));
  description.set_value(
      {node->address, runtime.RunTask(ComputeContentDigest(node->copy->checkpoint()))});
  runtime.Run();
  node.reset();
  runtime.Shutdown();
}

void DownloadCheckpoint(benchmark::State& state) {
  SetLogLevel(LogLevel::kError);
  const uint64_t section_bytes = state.range(1) * kKiB;
  const FileShape shape{static_cast<uint16_t>(state.range(0) * kMiB / section_bytes),
                        section_bytes};
  const auto runtime = Unwrap(UringRuntime::Create());
  const auto source_runtime = Unwrap(UringRuntime::Create());
  const auto directory = std::filesystem::temp_directory_path() /
                         fmt::format("pinkv-transfer-{:x}", runtime->GetRandom());
  TestNodeOptions options{.endpoint = {"127.0.0.1", 0}, .directory = directory / "source"};
  options.max_transfer_bytes_per_second = state.range(2) * 1'000'000;

  std::promise<SourceDescription> description;
  std::jthread source_thread(RunSource, std::ref(*source_runtime), options, shape,
                             std::ref(description));
  const SourceDescription source = description.get_future().get();
  options.directory = directory / "receiver";
  const auto receiver = runtime->RunTask(TestNode::Start(*runtime, options));

  TransferProgress progress;
  Checkpoint checkpoint;
  for ([[maybe_unused]] auto iteration : state) {
    checkpoint = Unwrap(runtime->RunTask(receiver->transfers->DownloadCheckpoint(
        {.source = source.address, .lease = {.slots = SlotSet::All()}}, progress)));
  }
  PINKV_CHECK(runtime->RunTask(ComputeContentDigest(checkpoint)) == source.digest);
  state.counters["MB"] = {static_cast<double>(progress.bytes_received) / 1e6,
                          benchmark::Counter::kIsRate};

  source_runtime->Stop();
  source_thread.join();
  std::filesystem::remove_all(directory);
}

BENCHMARK(DownloadCheckpoint)
    ->ArgNames({"file_mib", "section_kib", "ceiling_mb"})
    ->Args({64, 1024, 0})
    ->Args({64, 4, 0})
    ->Args({1, 16, 0})
    ->Args({64, 1024, 150})
    ->Iterations(1)
    ->MeasureProcessCPUTime()
    ->UseRealTime()
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace pinkv
