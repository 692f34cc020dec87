// CPU time per record, and memory per key, of the record log and the key index. Uses up to 4 GB of
// the temporary directory. Times are of the event loop's thread, including its system calls.
#include <benchmark/benchmark.h>

#include <cmath>
#include <ctime>
#include <filesystem>
#include <random>

#include "base/check.h"
#include "runtime/uring/uring_runtime.h"
#include "storage/keys/key_index.h"

namespace pinkv {
namespace {

constexpr uint64_t kKeyCount = 4 << 20;
constexpr size_t kValueBytes = 256;
constexpr size_t kBatchRecords = 2048;

template <typename T>
T Unwrap(Result<T> result) {
  PINKV_CHECK(result, "{}", result.error());
  return std::move(*result);
}

double ReadThreadNanoseconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) * 1e9 + static_cast<double>(time.tv_nsec);
}

class IndexBenchmark {
 public:
  using KeyDistribution = std::function<uint64_t()>;

  IndexBenchmark(benchmark::State& state, UringRuntime& runtime, const std::string& directory)
      : state_(state),
        runtime_(runtime),
        files_(Unwrap(runtime.RunTask(FileRegistry::Open(runtime, scheduler_, directory)))),
        log_(Unwrap(runtime.RunTask(RecordLog::Open(context_, 1, {}, log_changed_)))) {
    OpenIndex();
    files_->StartCollecting();
  }

  // Writes kKeyCount records, then flushes them.
  void MeasureWrites(const std::string& name, const KeyDistribution& draw_key) {
    const std::string value(kValueBytes, 'v');
    std::string records;
    for (uint64_t count = 0; count < kKeyCount; count += kBatchRecords) {
      DrawKeys(draw_key);
      records.clear();
      for (const Key& key : keys_) {
        AppendRecord(records, PutRecord{.slot = key.slot, .key = key.name, .value = value});
      }
      LogAddress address = log_->end().address + kBatchHeaderBytes;
      Measure(name + "_log_ns", [&] {
        log_->AppendRecords(Epoch{1}, 0, false, records);
        runtime_.RunUntil([&] { return log_->durable_address() == log_->end().address; });
      });
      const size_t size = records.size() / kBatchRecords;
      MeasureEachKey(name + "_apply_ns", [&](const Key& key) {
        index_->Apply({.slot = key.slot, .key = key.name, .value = value}, key.digest, address,
                      size);
        address = address + size;
      });
    }
    index_->Freeze(log_->end().address);
    Measure(name + "_flush_ns", [&] { snapshot_ = Unwrap(runtime_.RunTask(index_->Flush())); });
    log_->ReleaseBefore(log_->end().address);
  }

  void MeasureLookups(const KeyDistribution& draw_key) {
    for (uint64_t count = 0; count < kKeyCount; count += kBatchRecords) {
      DrawKeys(draw_key);
      MeasureEachKey("find_ns",
                     [&](const Key& key) { PINKV_CHECK(index_->Find(key.slot, key.digest)); });
    }
    state_.counters["bytes_per_key"] =
        static_cast<double>(index_->GetIndexMemoryBytes()) / kKeyCount;
  }

  void MeasureRestart() {
    index_.reset();
    Measure("load_ns", [&] { OpenIndex(); });
  }

 private:
  struct Key {
    std::string name;
    SlotId slot;
    KeyDigest digest;
  };

  void OpenIndex() {
    index_ =
        Unwrap(runtime_.RunTask(KeyIndex::Open(context_, *log_, snapshot_, log_->end().address)));
  }

  void DrawKeys(const KeyDistribution& draw_key) {
    for (Key& key : keys_) {
      key.name = fmt::format("key:{:010}", draw_key());
      key.digest = hasher_.ComputeDigest(key.name);
      key.slot.value = key.digest.words[2] % state_.range(0);
    }
  }

  void Measure(const std::string& counter, const auto& function) {
    const double start = ReadThreadNanoseconds();
    function();
    state_.counters[counter] += (ReadThreadNanoseconds() - start) / kKeyCount;
  }

  void MeasureEachKey(const std::string& counter, const auto& function) {
    Measure(counter, [&] {
      std::array<KeyLookup, 32> lookups;
      for (size_t first = 0; first < kBatchRecords; first += lookups.size()) {
        const auto window = std::span(keys_).subspan(first, lookups.size());
        std::ranges::transform(window, lookups.begin(),
                               [](const Key& key) { return KeyLookup{key.digest, key.slot}; });
        index_->Prefetch(lookups);
        for (const Key& key : window) function(key);
      }
    });
  }

  benchmark::State& state_;
  UringRuntime& runtime_;
  BackgroundScheduler scheduler_;
  const KeyHasher hasher_{"seed"};
  Notifier log_changed_{runtime_};
  std::unique_ptr<FileRegistry> files_;
  StorageContext context_{runtime_,  scheduler_,
                          *files_,   hasher_,
                          64 * kMiB, [](const Error& error) { FailCheck(error.message); }};
  std::unique_ptr<RecordLog> log_;
  KeyIndexSnapshot snapshot_;
  std::unique_ptr<KeyIndex> index_;
  std::vector<Key> keys_ = std::vector<Key>(kBatchRecords);
};

void MeasureKeyIndex(benchmark::State& state) {
  const auto runtime = Unwrap(UringRuntime::Create());
  const auto directory =
      std::filesystem::temp_directory_path() / fmt::format("pinkv-{:x}", runtime->GetRandom());
  std::mt19937_64 random(state.range(0));
  while (state.KeepRunning()) {
    IndexBenchmark benchmark(state, *runtime, directory);
    const auto draw_uniform = [&] { return random() % kKeyCount; };
    benchmark.MeasureWrites("insert", [number = uint64_t{0}]() mutable { return number++; });
    benchmark.MeasureLookups(draw_uniform);
    benchmark.MeasureRestart();
    // A log-uniform rank approximates Zipf's law with exponent 1.
    benchmark.MeasureWrites("zipf", [&] {
      return static_cast<uint64_t>(
          std::pow(kKeyCount, std::generate_canonical<double, 53>(random)));
    });
    benchmark.MeasureWrites("uniform", draw_uniform);
  }
  std::filesystem::remove_all(directory);
}

BENCHMARK(MeasureKeyIndex)
    ->ArgName("slots")
    ->Arg(68)
    ->Arg(kSlotCount)
    ->Iterations(1)
    ->Unit(benchmark::kSecond);

}  // namespace
}  // namespace pinkv
