#include "node/supervision/scrubber.h"

#include <algorithm>
#include <set>

#include "base/logging.h"
#include "cluster/transfer/file_verification.h"

namespace pinkv {
namespace {

Task<> ScrubFile(Store& store, RepairService& repair, FileSetEntry entry) {
  const FileRef file = entry.file->data_file();
  if (repair.HasReportedDamage(*file)) co_return;
  const Status status = co_await VerifyFile(store.context().files, std::move(entry));
  if (status) co_return;
  LogError("the scrubber found damage: {}", status.error());
  store.context().runtime.ReachProbe("scrubber.found_damage");
  repair.ReportDamage(file, status.error());
}

// Holds one file at a time, so that the others can become obsolete. Their successors were verified
// while they were written.
Task<> ScrubAllFiles(Store& store, RepairService& repair) {
  const FileSet& files = store.leases().current_checkpoint().files;
  const auto get_id = [](const FileSetEntry& entry) { return entry.file->data_file()->id(); };
  std::set<FileId> ids;
  std::ranges::transform(files, std::inserter(ids, ids.end()), get_id);
  for (const FileId id : ids) {
    const auto entry = std::ranges::find(files, id, get_id);
    if (entry != files.end()) co_await ScrubFile(store, repair, *entry);
  }
}

Task<> ScrubLogAndStateFiles(Store& store, Duration interval) {
  Runtime& runtime = store.context().runtime;
  StoreRepair repair(store);
  while (true) {
    co_await runtime.Sleep(interval);
    co_await repair.ScrubStateFiles();
    co_await repair.ScrubLog();
  }
}

}  // namespace

// Files are visited in the cyclic order of their checksums. That order is stable while files come
// and go, and its random start lets a node that restarts often still cover every file.
Task<> ScrubCopy(Store& store, RepairService& repair, Duration interval) {
  Runtime& runtime = store.context().runtime;
  TaskScope scope(runtime);
  scope.Spawn(ScrubLogAndStateFiles(store, interval));
  uint64_t cursor = runtime.GetRandom();
  while (true) {
    if (repair.is_scrub_requested()) {
      co_await ScrubAllFiles(store, repair);
      repair.FinishScrub();
    }
    const FileSet& files = store.leases().current_checkpoint().files;
    const auto file_count = static_cast<int64_t>(files.size());
    // The cap keeps an empty or small copy from sleeping through its growth.
    const MonotonicTime next_start =
        runtime.Now() + std::min<Duration>(interval / (file_count + 1), 10min);
    if (!files.empty()) {
      const FileSetEntry next = *std::ranges::min_element(
          files, {}, [&](const FileSetEntry& entry) { return entry.file->checksum() - cursor; });
      cursor = next.file->checksum() + 1;
      co_await ScrubFile(store, repair, next);
    }
    co_await repair.WaitForScrubRequest(next_start);
  }
}

}  // namespace pinkv
