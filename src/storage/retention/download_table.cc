#include "storage/retention/download_table.h"

#include "base/check.h"
#include "base/logging.h"

namespace pinkv {
namespace {

constexpr uint32_t kFormatVersion = 1;
constexpr Duration kWriteDelay = 250ms;

using StoredDownloads = std::map<LeaseId, std::vector<StagedFile>>;

}  // namespace

DownloadTable::DownloadTable(FileRegistry& files)
    : files_(files),
      table_(files, "staging", kFormatVersion),
      changed_(files.runtime()),
      scope_(files.runtime()) {
  scope_.Spawn(RunWriter());
}

Task<Status> DownloadTable::Load() {
  auto stored = co_await table_.Read<StoredDownloads>();
  if (!stored && stored.error().code == ErrorCode::kCorruption) {
    LogWarning("discarding the staged downloads: {}", stored.error());
    co_return {};
  }
  CO_RETURN_IF_ERROR(stored);
  size_t missing_count = 0;
  for (auto& [download, staged_files] : *stored) {
    missing_count +=
        std::erase_if(staged_files, [&](const StagedFile& file) { return !files_.Find(file.id); });
    for (StagedFile& file : staged_files) {
      unverified_ids_.insert(file.id);
      Put(download, std::move(file));
    }
  }
  durable_version_ = version_;
  if (missing_count > 0) {
    ++version_;
    changed_.NotifyAll();
  }
  co_return {};
}

std::vector<LeaseId> DownloadTable::ListDownloads() const {
  std::vector<LeaseId> ids;
  ids.reserve(downloads_.size());
  for (const auto& [id, staged_files] : downloads_) ids.push_back(id);
  return ids;
}

std::vector<StagedFile> DownloadTable::ListFiles(LeaseId download) const {
  std::vector<StagedFile> staged_files;
  if (const auto found = downloads_.find(download); found != downloads_.end()) {
    for (const auto& [id, file] : found->second) staged_files.push_back(file);
  }
  return staged_files;
}

void DownloadTable::Put(LeaseId download, StagedFile file) {
  const FileId id = file.id;
  Result<FileRef> reference = files_.Find(id);
  PINKV_CHECK(reference, "{}", reference.error());
  references_[id] = std::move(*reference);
  downloads_[download][id] = std::move(file);
  ++version_;
  changed_.NotifyAll();
}

void DownloadTable::Remove(LeaseId download, FileId id) {
  const auto found = downloads_.find(download);
  if (found == downloads_.end() || found->second.erase(id) == 0) return;
  if (found->second.empty()) downloads_.erase(found);
  if (auto reference = references_.extract(id)) {
    removed_files_.push_back(std::move(reference.mapped()));
  }
  ++version_;
  changed_.NotifyAll();
}

void DownloadTable::MoveFiles(LeaseId from, LeaseId to) {
  auto moved = downloads_.extract(from);
  if (!moved) return;
  // Damage in one of them may be why the download `from` was abandoned.
  for (const auto& [id, file] : moved.mapped()) MarkUnverified(id);
  downloads_[to].merge(moved.mapped());
  ++version_;
  changed_.NotifyAll();
}

void DownloadTable::RequestWrite() {
  requested_version_ = version_;
  changed_.NotifyAll();
}

Task<Status> DownloadTable::WaitUntilDurable() {
  RequestWrite();
  co_return co_await WaitForScheduledWrite();
}

Task<Status> DownloadTable::WaitForScheduledWrite() {
  const uint64_t version = version_;
  while (write_status_ && durable_version_ < version) co_await changed_.Wait();
  co_return write_status_;
}

Task<> DownloadTable::RunWriter() {
  while (write_status_) {
    while (durable_version_ == version_) co_await changed_.Wait();
    const MonotonicTime deadline = files_.runtime().Now() + kWriteDelay;
    while (requested_version_ <= durable_version_ && co_await changed_.Wait(deadline)) {
    }
    write_status_ = co_await WriteTable();
    changed_.NotifyAll();
  }
}

Task<Status> DownloadTable::WriteTable() {
  const uint64_t version = version_;
  const auto removed_count = std::ssize(removed_files_);
  StoredDownloads stored;
  for (const LeaseId download : ListDownloads()) stored[download] = ListFiles(download);
  // Replace ends with a sync of the directory, which covers the names of the files too. Load skips
  // an entry whose name a power loss during that sync has undone.
  CO_RETURN_IF_ERROR(co_await table_.Replace(Encode(stored)));
  removed_files_.erase(removed_files_.begin(), removed_files_.begin() + removed_count);
  durable_version_ = version;
  co_return {};
}

}  // namespace pinkv
