#include "simulation/environment/simulated_metadata.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/check.h"

namespace pinkv {

class SimulatedMetadata::Client final : public MetadataStore {
 public:
  Client(SimulatedMetadata& server, Runtime& runtime) : server_(server), runtime_(runtime) {}

  Task<Result<MetadataEntry>> Get(std::string key) override {
    ++server_.request_count_;
    CO_RETURN_IF_ERROR(co_await TransmitMessage());
    if (const Duration delay = server_.log_sync_end_ - server_.host_.Now(); delay > 0s) {
      co_await runtime_.Sleep(delay);
    }
    MetadataEntry entry = server_.Get(key);
    if (const auto& stale = server_.stale_snapshot_) {
      const auto found = std::ranges::find(stale->entries, key, &MetadataEntry::key);
      entry = found == stale->entries.end() ? MetadataEntry{.key = key} : *found;
    }
    CO_RETURN_IF_ERROR(co_await TransmitMessage());
    co_return entry;
  }

  Task<Result<MetadataSnapshot>> List(std::string prefix) override {
    ++server_.request_count_;
    CO_RETURN_IF_ERROR(co_await TransmitMessage());
    MetadataSnapshot snapshot = server_.stale_snapshot_.value_or(server_.List(prefix));
    std::erase_if(snapshot.entries,
                  [&](const MetadataEntry& entry) { return !entry.key.starts_with(prefix); });
    CO_RETURN_IF_ERROR(co_await TransmitMessage());
    co_return snapshot;
  }

  Task<Result<Revision>> Commit(MetadataTransaction transaction) override {
    ++server_.request_count_;
    ++server_.transaction_count_;
    has_unconfirmed_commit_ = true;
    server_.log_sync_end_ = server_.host_.Now() + server_.faults_.log_sync_duration;
    if (!server_.alarms_.empty() || !server_.is_writable_) {
      CO_RETURN_IF_ERROR(co_await TransmitMessage());
      co_return MakeError(ErrorCode::kUnavailable, "simulated etcd refuses writes");
    }
    if (DrawMessageLoss()) co_return std::unexpected(co_await FailAfter(DrawFailureDelay()));
    const auto outcome = std::make_shared<Outcome>();
    if (server_.DrawBoolean(server_.faults_.late_write_probability)) {
      const Duration failure_delay = DrawFailureDelay();
      const Duration lateness = server_.DrawDuration(0s, server_.faults_.max_late_write_delay);
      server_.scope_.Spawn(
          server_.CommitAfter(failure_delay + lateness, std::move(transaction), outcome));
      co_return std::unexpected(co_await FailAfter(failure_delay));
    }
    const Duration latency = server_.DrawLatency();
    server_.scope_.Spawn(server_.CommitAfter(latency, std::move(transaction), outcome));
    while (!*outcome) co_await runtime_.Sleep(latency + 1us);
    CO_RETURN_IF_ERROR(co_await TransmitMessage());
    has_unconfirmed_commit_ = false;
    co_return **outcome;
  }

  Task<Result<std::vector<std::string>>> ListAlarms() override {
    ++server_.request_count_;
    CO_RETURN_IF_ERROR(co_await TransmitMessage());
    co_return server_.alarms_;
  }

  bool has_unconfirmed_commit() const override { return has_unconfirmed_commit_; }

  Task<Error> Watch(std::string prefix, Revision revision,
                    std::function<void(std::vector<MetadataEntry>)> deliver) override {
    Watcher watcher(runtime_);
    server_.watchers_.push_back(watcher);
    const auto is_rolled_back = [&, count = server_.rollback_count_] {
      return server_.rollback_count_ != count;
    };
    while (true) {
      while (server_.revision_ <= revision && !is_rolled_back()) co_await watcher.changed.Wait();
      co_await runtime_.Sleep(server_.DrawLatency());
      if (!server_.IsReachable(runtime_) || server_.stale_snapshot_ || is_rolled_back() ||
          server_.DrawBoolean(server_.faults_.broken_watch_probability)) {
        co_return co_await FailAfter(DrawFailureDelay());
      }
      const auto& history = server_.history_;
      std::vector<MetadataEntry> changes;
      std::copy_if(std::ranges::upper_bound(history, revision, {}, &MetadataEntry::revision),
                   history.end(), std::back_inserter(changes),
                   [&](const MetadataEntry& entry) { return entry.key.starts_with(prefix); });
      revision = server_.revision_;
      if (!changes.empty()) deliver(std::move(changes));
    }
  }

 private:
  bool DrawMessageLoss() {
    return !server_.IsReachable(runtime_) ||
           server_.DrawBoolean(server_.faults_.lost_message_probability / 2);
  }

  Duration DrawFailureDelay() { return server_.DrawDuration(1ms, server_.faults_.timeout); }

  Task<Error> FailAfter(Duration delay) {
    co_await runtime_.Sleep(delay);
    co_return Error{ErrorCode::kTimeout, "simulated etcd did not answer"};
  }

  Task<Status> TransmitMessage() {
    if (DrawMessageLoss()) co_return std::unexpected(co_await FailAfter(DrawFailureDelay()));
    co_await runtime_.Sleep(server_.DrawLatency());
    co_return {};
  }

  SimulatedMetadata& server_;
  Runtime& runtime_;
  bool has_unconfirmed_commit_ = false;
};

std::unique_ptr<MetadataStore> SimulatedMetadata::CreateClient(Runtime& runtime) {
  return std::make_unique<Client>(*this, runtime);
}

void SimulatedMetadata::SetReachable(const Runtime& runtime, bool is_reachable) {
  if (is_reachable) {
    disconnected_.erase(&runtime);
  } else {
    disconnected_.insert(&runtime);
  }
}

void SimulatedMetadata::RollBack(const MetadataSnapshot& snapshot) {
  ++rollback_count_;
  revision_ = snapshot.revision;
  entries_.clear();
  for (const MetadataEntry& entry : snapshot.entries) entries_[entry.key] = entry;
  std::erase_if(history_, [&](const MetadataEntry& entry) { return entry.revision > revision_; });
  for (Watcher& watcher : watchers_) watcher.changed.NotifyAll();
}

MetadataEntry SimulatedMetadata::Get(const std::string& key) const {
  const auto entry = entries_.find(key);
  return entry == entries_.end() ? MetadataEntry{.key = key} : entry->second;
}

MetadataSnapshot SimulatedMetadata::List(const std::string& prefix) const {
  MetadataSnapshot snapshot{.revision = revision_};
  for (const auto& [key, entry] : entries_) {
    if (key.starts_with(prefix)) snapshot.entries.push_back(entry);
  }
  return snapshot;
}

Result<Revision> SimulatedMetadata::Commit(const MetadataTransaction& transaction) {
  PINKV_CHECK(std::max(transaction.conditions.size() + transaction.minimum_revision.has_value(),
                       transaction.writes.size()) <= MetadataTransaction::kMaxOperations);
  for (const auto& [key, expected_revision] : transaction.conditions) {
    if (const Revision revision = Get(key).revision; revision != expected_revision) {
      return MakeError(ErrorCode::kConflict, "key {:?} has revision {}, expected {}", key, revision,
                       expected_revision);
    }
  }
  if (const auto& entry = transaction.required_entry;
      entry && Get(entry->first).value != entry->second) {
    return MakeError(ErrorCode::kConflict, "key {:?} has another value", entry->first);
  }
  if (const auto& minimum = transaction.minimum_revision;
      minimum && Get(minimum->key).revision < minimum->expected_revision) {
    return MakeError(ErrorCode::kConflict, "key {:?} is below revision {}", minimum->key,
                     minimum->expected_revision);
  }
  const auto has_effect = [&](const MetadataTransaction::Write& write) {
    return write.value || entries_.contains(write.key);
  };
  if (std::ranges::none_of(transaction.writes, has_effect)) return revision_;
  ++revision_;
  for (const auto& [key, value] : transaction.writes) {
    if (value) {
      history_.push_back(entries_[key] = {key, value, revision_});
    } else if (entries_.erase(key) > 0) {
      history_.push_back({key, std::nullopt, revision_});
    }
  }
  for (Watcher& watcher : watchers_) watcher.changed.NotifyAll();
  return revision_;
}

bool SimulatedMetadata::IsReachable(const Runtime& runtime) const {
  return is_available_ && !disconnected_.contains(&runtime);
}

bool SimulatedMetadata::DrawBoolean(double probability) {
  return std::bernoulli_distribution(probability)(random_);
}

Duration SimulatedMetadata::DrawDuration(Duration minimum, Duration maximum) {
  return Duration(std::uniform_int_distribution(minimum.count(), maximum.count())(random_));
}

Task<> SimulatedMetadata::CommitAfter(Duration delay, MetadataTransaction transaction,
                                      std::shared_ptr<Outcome> outcome) {
  co_await host_.Sleep(delay);
  *outcome = Commit(transaction);
}

}  // namespace pinkv
