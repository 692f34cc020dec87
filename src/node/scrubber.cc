#include "node/scrubber.h"

#include <algorithm>

#include "base/logging.h"
#include "metadata/record_access.h"
#include "transfer/file_verification.h"

namespace pinkv {
namespace {

// A read error may be transient, and a good copy must not be discarded for it.
constexpr int kMaxReadAttempts = 5;
constexpr Duration kReadRetryDelay = 1min;

struct Damage {
  Error error;
  std::weak_ptr<const SectionFile> file;
};

Task<Status> VerifyWithRetries(FileRegistry& files, FileSetEntry entry) {
  for (int attempt = 1;; ++attempt) {
    Status status = co_await VerifyFile(files, entry);
    if (status || status.error().code == ErrorCode::kCorruption || attempt == kMaxReadAttempts) {
      co_return status;
    }
    // A file that becomes obsolete meanwhile is not kept on disk.
    const std::weak_ptr<const SectionFile> file = std::exchange(entry.file, nullptr);
    co_await files.runtime().Sleep(kReadRetryDelay);
    entry.file = file.lock();
    if (!entry.file) co_return {};
  }
}

// Files are visited in the cyclic order of their checksums. That order is stable while files come
// and go, and its random start lets a node that restarts often still cover every file.
Task<Damage> FindDamage(Runtime& runtime, Store& store, Duration interval) {
  uint64_t cursor = runtime.GetRandom();
  while (true) {
    const FileSet& files = store.leases().current_checkpoint().files;
    const auto file_count = static_cast<int64_t>(files.size());
    // The cap keeps an empty or small copy from sleeping through its growth.
    const MonotonicTime next_start =
        runtime.Now() + std::min<Duration>(interval / (file_count + 1), 10min);
    if (!files.empty()) {
      FileSetEntry next = *std::ranges::min_element(
          files, {}, [&](const FileSetEntry& entry) { return entry.file->checksum() - cursor; });
      cursor = next.file->checksum() + 1;
      const std::weak_ptr<const SectionFile> file = next.file;
      const Status status = co_await VerifyWithRetries(store.context().files, std::move(next));
      if (!status) co_return Damage{status.error(), file};
    }
    co_await runtime.SleepUntil(next_start);
  }
}

// The cached view does not suffice: without etcd it can name voters that have stopped, and the
// shard could not replace this copy.
Task<> WaitForTwoOtherVoters(CopyContext& context) {
  const auto is_other_voter = [&](const Member& member) {
    return member.is_voter && member.copy != context.self.copy;
  };
  while (true) {
    const auto shard = co_await FetchRecord<ShardRecord>(context.metadata, context.shard);
    if (shard && std::ranges::count_if(shard->record.members, is_other_voter) >= 2) co_return;
    co_await context.runtime.Sleep(1s);
  }
}

}  // namespace

Task<> ScrubCopy(CopyContext& context, Replicator& replicator, Duration interval) {
  while (true) {
    const Damage damage = co_await FindDamage(context.runtime, context.store, interval);
    LogError("{}: the scrubber found damage: {}", context.GetName(), damage.error);
    context.runtime.ReachProbe("scrubber.found_damage");
    co_await WaitForTwoOtherVoters(context);
    // Compaction verifies what it copies, so the copy is intact again once the file is gone.
    if (damage.file.expired()) continue;
    // If the handover fails, stopping the copy causes a failover instead.
    (void)co_await replicator.Resign();
    co_await WaitForTwoOtherVoters(context);
    context.store.context().report_failure(
        damage.file.expired() ? Error{ErrorCode::kAborted,
                                      "it has resigned because of a damaged file that is now gone"}
                              : Error{ErrorCode::kCorruption, damage.error.message});
    co_return;
  }
}

}  // namespace pinkv
