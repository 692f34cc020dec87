#include "simulation/environment/simulated_bucket.h"

namespace pinkv {
namespace {

class SimulatedObjectStore final : public ObjectStore {
 public:
  SimulatedObjectStore(Simulation& simulation, SimulatedMachine& machine,
                       std::shared_ptr<SimulatedBucket> bucket, std::string prefix)
      : simulation_(simulation),
        machine_(machine),
        bucket_(std::move(bucket)),
        prefix_(std::move(prefix)) {}

  Task<Status> CreateObject(std::string name, std::shared_ptr<const std::string> content,
                            SendPacer /*pacer*/) override {
    return RunRequest<void>(
        name, /*is_write=*/true,
        [name = prefix_ + name, content](SimulatedBucket& bucket) -> Status {
          if (bucket.objects.contains(name) && !bucket.faults.ignores_create_only) {
            return MakeError(ErrorCode::kAlreadyExists, "{} exists", name);
          }
          bucket.objects[name] = *content;
          bucket.written_bytes += content->size();
          return {};
        });
  }

  Task<Result<std::string>> ReadObject(std::string name, uint64_t max_bytes) override {
    return RunRequest<std::string>(
        name, /*is_write=*/false,
        [name = prefix_ + name, max_bytes](SimulatedBucket& bucket) -> Result<std::string> {
          if (!bucket.objects.contains(name)) return MakeError(ErrorCode::kNotFound, "no {}", name);
          return bucket.objects.at(name).substr(0, max_bytes);
        });
  }

  Task<Result<std::vector<std::string>>> ListChildren(std::string directory) override {
    return RunRequest<std::vector<std::string>>(
        directory, /*is_write=*/false, [prefix = prefix_ + directory](auto& bucket) {
          std::set<std::string> children;
          for (auto entry = bucket.objects.lower_bound(prefix);
               entry != bucket.objects.end() && entry->first.starts_with(prefix); ++entry) {
            const std::string rest = entry->first.substr(prefix.size());
            children.insert(rest.substr(0, rest.find('/')));
          }
          return std::vector(children.begin(), children.end());
        });
  }

  Task<Status> DeleteObject(std::string name) override {
    return RunRequest<void>(name, /*is_write=*/true,
                            [name = prefix_ + name](SimulatedBucket& bucket) {
                              bucket.objects.erase(name);
                              return Status();
                            });
  }

 private:
  // The effect is an event of the simulation, so a cancellation or a crash does not withdraw it.
  template <typename T>
  Task<Result<T>> RunRequest(std::string name, bool is_write,
                             std::function<Result<T>(SimulatedBucket&)> effect) {
    const BucketFaults& faults = bucket_->faults;
    SeededRandom& random = simulation_.GetGenerator("bucket");
    ++bucket_->request_count;
    while (faults.blocked_hosts.contains(machine_.host())) co_await machine_.Sleep(100ms);
    for (BucketRequest request{&simulation_, machine_.host(), prefix_ + name, is_write};
         faults.blocks_request && faults.blocks_request(request); request.elapsed += 100ms) {
      co_await machine_.Sleep(100ms);
    }
    const Duration latency = random.DrawDuration(faults.max_latency / 4, faults.max_latency);
    const auto result = std::make_shared<std::optional<Result<T>>>();
    const bool is_delayed = random.DrawBool(faults.delay_probability);
    if (!faults.is_down && !random.DrawBool(faults.refusal_probability)) {
      simulation_.clock().ScheduleAfter(
          is_delayed ? random.DrawDuration(latency, latency + faults.max_delay) : latency / 2,
          [bucket = bucket_, effect = std::move(effect), result] { *result = effect(*bucket); });
    }
    co_await machine_.Sleep(latency);
    if (*result && !random.DrawBool(faults.lost_reply_probability)) co_return std::move(**result);
    co_return MakeError(ErrorCode::kUnavailable, "HTTP 503 SlowDown");
  }

  Simulation& simulation_;
  SimulatedMachine& machine_;
  std::shared_ptr<SimulatedBucket> bucket_;
  std::string prefix_;
};

Task<Result<OpenedObjectStore>> OpenSimulatedStore(Simulation& simulation,
                                                   std::shared_ptr<SimulatedBucket> bucket,
                                                   Runtime& runtime, ObjectLocation location) {
  co_return OpenedObjectStore{
      std::make_unique<SimulatedObjectStore>(simulation, dynamic_cast<SimulatedMachine&>(runtime),
                                             bucket, location.url + "/"),
      location.key_file.empty() ? "" : bucket->key_files.at(location.key_file)};
}

}  // namespace

ObjectStoreFactory MakeSimulatedStoreFactory(Simulation& simulation,
                                             std::shared_ptr<SimulatedBucket> bucket) {
  return std::bind_front(OpenSimulatedStore, std::ref(simulation), std::move(bucket));
}

}  // namespace pinkv
