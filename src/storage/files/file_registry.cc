#include "storage/files/file_registry.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstring>
#include <optional>
#include <utility>

#include "base/check.h"
#include "base/logging.h"
#include "runtime/async/combinators.h"
#include "storage/files/descriptor_cache.h"
#include "storage/files/file_removal.h"

namespace pinkv {
namespace {

// Indexed by FileKind.
constexpr std::array<std::string_view, 4> kExtensions = {"log", "values", "range", "spare"};
constexpr int kRandomIdBits = 24;
constexpr size_t kOpenConcurrency = 16;
constexpr size_t kRegisteredFilesPerStep = 16;
constexpr Duration kDeletionRetryDelay = 1s;
// Log segments that stay open take this fraction of DescriptorBudget::shared_limit.
constexpr size_t kOpenSegmentDivisor = 3;
// A copy's newest segments, which its log may still write, stay open beyond that.
constexpr size_t kMinOpenSegmentCount = 3;

struct DataFileName {
  FileId id;
  FileKind kind{};
  uint64_t size_bytes = 0;
};

bool IsSectionFile(FileKind kind) {
  return kind == FileKind::kValueSegment || kind == FileKind::kRangeRun;
}

bool IsCached(const DataFile& file) { return dynamic_cast<CachedFile*>(&file.file()) != nullptr; }

bool IsOpenSegmentLimitReached(const FileSystem& file_system) {
  const DescriptorBudget& budget = *file_system.descriptor_budget();
  return budget.segment_count >= budget.shared_limit / kOpenSegmentDivisor;
}

std::string FormatFileName(FileId id, FileKind kind) {
  return fmt::format("{:016x}.{}", id, kExtensions.at(std::to_underlying(kind)));
}

std::optional<DataFileName> ParseFileName(const std::string& name) {
  FileId id;
  std::from_chars(name.data(), name.data() + name.size(), id.value, 16);
  for (size_t index = 0; index < kExtensions.size(); ++index) {
    const auto kind = static_cast<FileKind>(index);
    if (name == FormatFileName(id, kind)) return DataFileName{id, kind};
  }
  return std::nullopt;
}

}  // namespace

FileRegistry::FileRegistry(Runtime& runtime, BackgroundScheduler& scheduler, std::string directory)
    : runtime_(runtime),
      scheduler_(scheduler),
      directory_(std::move(directory)),
      self_(std::make_shared<FileRegistry*>(this)),
      descriptors_(std::make_shared<DescriptorCache>(runtime)),
      changed_(runtime),
      scope_(runtime) {}

FileRegistry::~FileRegistry() {
  *self_ = nullptr;
  runtime_.file_system().descriptor_budget()->segment_count -= std::ranges::count_if(
      segment_ids_, [&](FileId id) { return !IsCached(*entries_.at(id).file); });
}

Task<Result<std::unique_ptr<FileRegistry>>> FileRegistry::Open(Runtime& runtime,
                                                               BackgroundScheduler& scheduler,
                                                               std::string directory,
                                                               OpenMode mode) {
  FileSystem& file_system = runtime.file_system();
  co_await file_system.WaitForCancelledOperations();
  if (mode != OpenMode::kReadOnly) {
    CO_RETURN_IF_ERROR(co_await file_system.CreateDirectories(directory));
    // After a process crash, the listing can contain names that a power loss would still undo.
    CO_RETURN_IF_ERROR(co_await file_system.SyncDirectory(directory));
  }
  CO_ASSIGN_OR_RETURN(const auto listing, co_await file_system.ListDirectory(directory));
  std::vector<DataFileName> names;
  for (const DirectoryEntry& entry : listing) {
    const auto name = ParseFileName(entry.name);
    if (name && !entry.is_directory) names.push_back({name->id, name->kind, entry.size_bytes});
  }

  std::unique_ptr<FileRegistry> files(new FileRegistry(runtime, scheduler, std::move(directory)));
  const auto open_file = [&](size_t index) -> Task<Status> {
    const auto [id, kind, size_bytes] = names[index];
    const std::string path = files->MakePath(id, kind);
    std::unique_ptr<File> file;
    if (IsSectionFile(kind) || IsOpenSegmentLimitReached(file_system)) {
      file = std::make_unique<CachedFile>(files->descriptors_, path, mode, size_bytes);
      if ((index + 1) % kRegisteredFilesPerStep == 0) co_await runtime.Yield();
    } else {
      CO_ASSIGN_OR_RETURN(file, co_await file_system.OpenFile(path, mode));
    }
    if (files->entries_.contains(id)) {
      co_return MakeError(ErrorCode::kCorruption, "two files in {} have the id {:016x}",
                          files->directory_, id);
    }
    files->recovered_files_.push_back(files->Register(id, kind, std::move(file)));
    files->last_id_ = std::max(files->last_id_, id);
    co_return {};
  };
  CO_RETURN_IF_ERROR(co_await RunConcurrently(runtime, names.size(), kOpenConcurrency, open_file));
  co_return files;
}

uint64_t FileRegistry::GetDiskBytes() const {
  uint64_t disk_bytes = descriptors_->total_bytes();
  for (const FileId id : segment_ids_) {
    const DataFile& segment = *entries_.at(id).file;
    if (!IsCached(segment)) disk_bytes += segment.file().size();
  }
  for (const auto& segment : recycled_) disk_bytes += segment->file().size();
  return disk_bytes;
}

Result<FileRef> FileRegistry::Find(FileId id) const {
  if (const auto entry = entries_.find(id); entry != entries_.end()) {
    if (FileRef file = entry->second.reference.lock()) return file;
  }
  return MakeError(ErrorCode::kCorruption, "data file {:016x} is missing from {}", id, directory_);
}

std::vector<FileRef> FileRegistry::List(FileKind kind) const {
  std::vector<FileRef> files;
  const auto add_file = [&](const Entry& entry) {
    if (entry.file->kind() != kind) return;
    if (FileRef file = entry.reference.lock()) files.push_back(std::move(file));
  };
  if (IsSectionFile(kind)) {
    for (const auto& [id, entry] : entries_) add_file(entry);
  } else {
    for (const FileId id : segment_ids_) add_file(entries_.at(id));
  }
  return files;
}

Task<Result<FileRef>> FileRegistry::Create(FileKind kind) {
  return RunDespiteCancellation(CreateAndRegister(kind));
}

Task<Result<FileRef>> FileRegistry::CreateAndRegister(FileKind kind) {
  const FileId id = AllocateId();
  CO_ASSIGN_OR_RETURN(auto file, co_await runtime_.file_system().OpenFile(MakePath(id, kind),
                                                                          OpenMode::kCreateNew));
  if (unlinks_new_files_)
    CO_RETURN_IF_ERROR(co_await runtime_.file_system().Remove(MakePath(id, kind)));
  // A CachedFile is reopened by its name.
  if (!IsSectionFile(kind) || unlinks_new_files_) co_return Register(id, kind, std::move(file));
  auto cached =
      std::make_unique<CachedFile>(descriptors_, MakePath(id, kind), OpenMode::kExisting, 0);
  cached->Adopt(std::move(file));
  co_return Register(id, kind, std::move(cached));
}

Task<Result<FileRef>> FileRegistry::AcquireLogSegment(uint64_t size) {
  PINKV_CHECK(size > 0 && size % kBlockSize == 0, "size={}", size);
  segment_size_ = size;
  FileRef segment = TakeRecycledSegment(size);
  if (segment) {
    // A cancelled write of the previous user must not complete after the next user's writes.
    co_await runtime_.file_system().WaitForCancelledOperations();
    runtime_.ReachProbe("collector.segment_recycled");
  } else {
    CO_ASSIGN_OR_RETURN(segment, co_await CreateZeroedSegment(size));
  }
  co_return co_await RunDespiteCancellation(RenameToLogSegment(std::move(segment)));
}

bool FileRegistry::SetRecyclingLimit(uint64_t extra_bytes) {
  extra_recycled_bytes_ = extra_bytes;
  const size_t previous_count = recycled_.size();
  // Dropping the reference queues the segment for deletion.
  while (recycled_.size() > GetMaxRecycledCount() && TakeRecycledSegment(segment_size_)) {
  }
  return recycled_.size() < previous_count;
}

size_t FileRegistry::GetMaxRecycledCount() const {
  return kMaxRecycledSegments + (segment_size_ == 0 ? 0 : extra_recycled_bytes_ / segment_size_);
}

Task<Result<FileRef>> FileRegistry::RenameToLogSegment(FileRef segment) {
  const FileId id = AllocateId();
  CO_RETURN_IF_ERROR(
      co_await runtime_.file_system().Rename(segment->path(), MakePath(id, FileKind::kLogSegment)));
  Unregister(segment->id());
  segment = Register(id, FileKind::kLogSegment, std::move(segment->file_));
  if (IsOpenSegmentLimitReached(runtime_.file_system())) {
    // A lease or a full sync can retain more segments than the process has descriptors.
    const std::vector<FileRef> segments = List(FileKind::kLogSegment);
    for (size_t index = 0; index + kMinOpenSegmentCount < segments.size(); ++index) {
      DataFile& old_segment = *segments[index];
      if (IsCached(old_segment)) continue;
      auto cached =
          std::make_unique<CachedFile>(descriptors_, old_segment.path(), OpenMode::kExisting, 0);
      --runtime_.file_system().descriptor_budget()->segment_count;
      cached->Adopt(std::move(old_segment.file_));
      old_segment.file_ = std::move(cached);
    }
  }
  CO_RETURN_IF_ERROR(co_await SyncDirectory());
  co_return segment;
}

Task<Status> FileRegistry::SyncDirectory() {
  return runtime_.file_system().SyncDirectory(directory_);
}

void FileRegistry::StartCollecting() {
  if (phase_ != Phase::kRecovering) return;
  phase_ = Phase::kCollecting;
  recovered_files_.clear();
  // Leftovers of a crash may belong to a revoked lease that no cap counts any more.
  scope_.Spawn(WaitForUnreferencedFiles());
  scope_.Spawn(RunCollector());
  scope_.Spawn(descriptors_->CloseExcessFilesPeriodically(runtime_));
}

void FileRegistry::StopCollecting() {
  phase_ = Phase::kStopped;
  changed_.NotifyAll();
}

void FileRegistry::ReportFailure(const Error& error) {
  StopCollecting();
  if (failure_handler_) failure_handler_(error);
}

Task<> FileRegistry::WaitForCollection(std::vector<FileId> ids, MonotonicTime reader_deadline) {
  ++collection_waiter_count_;
  const absl::Cleanup resume_pacing = [this] { --collection_waiter_count_; };
  changed_.NotifyAll();
  while (!ids.empty() && phase_ == Phase::kCollecting) {
    const auto entry = entries_.find(ids.back());
    const bool is_referenced = entry != entries_.end() && !entry->second.reference.expired();
    if (entry == entries_.end() || (is_referenced && runtime_.Now() >= reader_deadline)) {
      ids.pop_back();
    } else {
      co_await changed_.Wait(is_referenced ? reader_deadline : kNoDeadline);
    }
  }
}

Task<> FileRegistry::WaitForUnreferencedFiles() {
  std::vector<FileId> ids(unreferenced_.begin(), unreferenced_.end());
  return WaitForCollection(std::move(ids), runtime_.Now());
}

Task<Result<FileRef>> FileRegistry::RunDespiteCancellation(Task<Result<FileRef>> operation) {
  using SharedResult = std::shared_ptr<std::optional<Result<FileRef>>>;
  const auto run = [](Task<Result<FileRef>> task, SharedResult output,
                      Notifier& finished) -> Task<> {
    *output = co_await task;
    finished.NotifyAll();
  };
  const auto result = std::make_shared<SharedResult::element_type>();
  scope_.Spawn(run(std::move(operation), result, changed_));
  while (!result->has_value()) co_await changed_.Wait();
  co_return std::move(**result);
}

FileId FileRegistry::AllocateId() {
  const uint64_t sequence = (last_id_.value >> kRandomIdBits) + 1;
  last_id_ = FileId{sequence << kRandomIdBits | runtime_.GetRandom() >> (64 - kRandomIdBits)};
  return last_id_;
}

std::string FileRegistry::MakePath(FileId id, FileKind kind) const {
  return fmt::format("{}/{}", directory_, FormatFileName(id, kind));
}

FileRef FileRegistry::Register(FileId id, FileKind kind, std::unique_ptr<File> file) {
  auto owner = std::make_shared<DataFile>(id, kind, MakePath(id, kind), std::move(file));
  FileRef reference(owner.get(), [owner, registry = self_](DataFile* released) mutable {
    if (*registry != nullptr) (*registry)->QueueForCollection(released->id());
    owner.reset();  // The deleter itself lives as long as any weak_ptr.
  });
  entries_.emplace(id, Entry{std::move(owner), reference});
  if (!IsSectionFile(kind) && segment_ids_.insert(id).second && !IsCached(*reference)) {
    ++runtime_.file_system().descriptor_budget()->segment_count;
  }
  return reference;
}

void FileRegistry::Unregister(FileId id) {
  if (segment_ids_.erase(id) > 0 && !IsCached(*entries_.at(id).file)) {
    --runtime_.file_system().descriptor_budget()->segment_count;
  }
  entries_.erase(id);
}

void FileRegistry::QueueForCollection(FileId id) {
  if (!entries_.contains(id)) return;  // AcquireLogSegment has renamed it.
  unreferenced_.push_back(id);
  changed_.NotifyAll();
}

FileRef FileRegistry::TakeRecycledSegment(uint64_t size) {
  while (phase_ == Phase::kCollecting && !recycled_.empty()) {
    DataFile& recycled = *recycled_.front();
    FileRef segment = Register(recycled.id(), recycled.kind(), std::move(recycled.file_));
    recycled_.erase(recycled_.begin());
    // List must not return it, because the rename moves its File to another DataFile.
    segment->kind_ = FileKind::kSpareSegment;
    if (segment->file().size() == size) return segment;
  }
  return nullptr;
}

Task<Result<FileRef>> FileRegistry::CreateZeroedSegment(uint64_t size) {
  CO_ASSIGN_OR_RETURN(FileRef segment, co_await Create(FileKind::kSpareSegment));
  File& file = segment->file();
  CO_RETURN_IF_ERROR(co_await file.Allocate(size));
  const Buffer zeros = Buffer::Allocate(std::min(size, kBackgroundStepBytes));
  std::memset(zeros.data(), 0, zeros.size());
  for (uint64_t offset = 0; offset < size; offset += zeros.size()) {
    const uint64_t step_bytes = std::min(zeros.size(), size - offset);
    co_await scheduler_.Acquire(runtime_, WorkClass::kFlush, step_bytes);
    CO_RETURN_IF_ERROR(
        co_await file.Write(offset, zeros.Slice(0, step_bytes), WriteMode::kUnsynced));
  }
  CO_RETURN_IF_ERROR(co_await file.Sync());
  co_return segment;
}

Task<> FileRegistry::RunCollector() {
  while (phase_ == Phase::kCollecting) {
    if (unreferenced_.empty()) {
      co_await changed_.Wait();
      continue;
    }
    const FileId id = unreferenced_.front();
    const Status status = co_await CollectFile(id);
    unreferenced_.pop_front();
    if (!status) {
      LogWarning("cannot delete a data file, retrying: {}", status.error());
      unreferenced_.push_back(id);
      co_await runtime_.Sleep(kDeletionRetryDelay);
    }
    changed_.NotifyAll();
  }
}

Task<Status> FileRegistry::CollectFile(FileId id) {
  const std::shared_ptr<DataFile> file = entries_.at(id).file;
  // A CachedFile cannot be renamed.
  if (file->kind() == FileKind::kLogSegment && !IsCached(*file) &&
      file->file().size() == segment_size_ && recycled_.size() < GetMaxRecycledCount()) {
    recycled_.push_back(file);
    Unregister(id);
    co_return {};
  }

  const auto wait_for_scheduler = [&]() -> Task<bool> {
    // An unlink writes metadata only, so it costs one step whatever the file's size.
    co_await scheduler_.Acquire(runtime_, WorkClass::kMaintenance,
                                std::min(file->file().size(), kBackgroundStepBytes));
    co_return true;
  };
  const auto wait_for_waiter = [&]() -> Task<bool> {
    while (collection_waiter_count_ == 0) co_await changed_.Wait();
    co_return true;
  };
  co_await Race(runtime_, wait_for_waiter(), wait_for_scheduler());
  // Without a descriptor, the removal frees the whole file at once.
  if (IsCached(*file)) (void)co_await static_cast<CachedFile&>(file->file()).KeepOpen();
  if (phase_ != Phase::kCollecting) co_return {};

  const Status status = co_await runtime_.file_system().Remove(file->path());
  if (!status && status.error().code != ErrorCode::kNotFound) co_return status;
  if (const Status shrunk = co_await ShrinkRemovedFile(runtime_, directory_, file->file());
      !shrunk) {
    ReportFailure(shrunk.error());
  }
  Unregister(id);
  runtime_.ReachProbe("collector.file_deleted");
  co_return {};
}

}  // namespace pinkv
