#include "simulation/environment/simulated_disk.h"

#include <algorithm>

#include "base/check.h"
#include "simulation/environment/simulated_file.h"

namespace pinkv {
namespace {

// Removes the first component from `path` and returns it; empty if there is none.
std::string_view PopComponent(std::string_view& path) {
  while (!path.empty()) {
    const std::string_view name = path.substr(0, path.find('/'));
    path.remove_prefix(std::min(name.size() + 1, path.size()));
    if (!name.empty() && name != ".") return name;
  }
  return {};
}

std::string GetBaseName(const std::string& path) { return path.substr(path.rfind('/') + 1); }
std::string GetParentPath(const std::string& path) { return path.substr(0, path.rfind('/') + 1); }

std::unexpected<Error> MakeNotFoundError(std::string_view path) {
  return MakeError(ErrorCode::kNotFound, "{}: No such file or directory", path);
}

}  // namespace

SimulatedDisk::SimulatedDisk(Executor& executor, SimulatedClock& clock, SeededRandom& random)
    : executor_(executor), clock_(clock), random_(random), operation_completed_(executor) {}

Task<Result<std::unique_ptr<File>>> SimulatedDisk::OpenFile(std::string path, OpenMode mode) {
  return Execute(0, [this, path = std::move(path), mode]() -> Result<std::unique_ptr<File>> {
    if (mode == OpenMode::kCreateNew) {
      if (Exists(path)) return MakeError(ErrorCode::kAlreadyExists, "{}: File exists", path);
      const std::shared_ptr<Inode> parent = FindInode(GetParentPath(path));
      if (!parent || !parent->is_directory()) return MakeNotFoundError(path);
      if (options_.is_out_of_inodes) {
        return MakeError(ErrorCode::kNoSpace, "{}: No space left on device", path);
      }
      parent->Relink("", GetBaseName(path), std::make_shared<Inode>(/*is_directory=*/false));
    }
    ASSIGN_OR_RETURN(auto inode, ResolvePath(path));
    if (inode->is_directory()) return MakeError(ErrorCode::kIo, "{}: Is a directory", path);
    return std::make_unique<SimulatedFile>(*this, path, std::move(inode));
  });
}

Task<Status> SimulatedDisk::Rename(std::string from, std::string to) {
  PINKV_CHECK(GetParentPath(from) == GetParentPath(to), "rename across directories: {} to {}", from,
              to);
  return Execute(0,
                 [this, from = std::move(from), to = std::move(to)] { return Unlink(from, to); });
}

Task<Status> SimulatedDisk::Link(std::string from, std::string to) {
  return Execute(0, [this, from = std::move(from), to = std::move(to)]() -> Status {
    ASSIGN_OR_RETURN(auto inode, ResolvePath(from));
    if (Exists(to)) return MakeError(ErrorCode::kAlreadyExists, "{}: File exists", to);
    ASSIGN_OR_RETURN(const auto parent, ResolvePath(GetParentPath(to)));
    parent->Relink("", GetBaseName(to), std::move(inode));
    return {};
  });
}

Task<Status> SimulatedDisk::Remove(std::string path) {
  return Execute(0, [this, path = std::move(path)] { return Unlink(path, ""); });
}

Status SimulatedDisk::Unlink(const std::string& path, const std::string& new_path) {
  ASSIGN_OR_RETURN(auto inode, ResolvePath(path));
  if (path == new_path) return {};
  const std::string& deleted_path = new_path.empty() ? path : new_path;
  if (const std::shared_ptr<Inode> deleted = FindInode(deleted_path)) {
    if (!deleted->entries().empty()) {
      return MakeError(ErrorCode::kIo, "{}: Directory not empty", deleted_path);
    }
    if (deleted->is_directory() != inode->is_directory()) {
      return MakeError(ErrorCode::kIo, "{} and {} have different file types", path, new_path);
    }
  }
  if (unlink_observer_) unlink_observer_(path, new_path);
  FindInode(GetParentPath(path))
      ->Relink(GetBaseName(path), GetBaseName(new_path), std::move(inode));
  return {};
}

Task<Status> SimulatedDisk::CreateDirectories(std::string path) {
  return Execute(0, [this, path = std::move(path)]() -> Status {
    std::shared_ptr<Inode> directory = root_;
    std::string_view remaining = path;
    for (auto name = PopComponent(remaining); !name.empty(); name = PopComponent(remaining)) {
      if (!directory->entries().contains(name)) {
        directory->Relink("", std::string(name), std::make_shared<Inode>(/*is_directory=*/true));
        if (!is_losing_power_) directory->Sync(directory->change_count());
      }
      directory = FindEntry(directory->entries(), name);
      if (!directory->is_directory()) return MakeError(ErrorCode::kIo, "{}: Not a directory", path);
    }
    return {};
  });
}

Task<Status> SimulatedDisk::SyncDirectory(std::string path) {
  CO_ASSIGN_OR_RETURN(const auto directory, ResolveDirectory(path));
  const uint64_t change_count = directory->change_count();
  co_return co_await Execute(0, [this, path, directory, change_count]() -> Status {
    if (is_losing_power_ || random_.DrawBool(options_.sync_error_probability)) {
      return MakeError(ErrorCode::kIo, "sync {}: Input/output error", path);
    }
    directory->Sync(change_count);
    ++counters_.sync_count;
    return {};
  });
}

Task<Result<std::vector<DirectoryEntry>>> SimulatedDisk::ListDirectory(std::string path) {
  return Execute(0, [this, path = std::move(path)]() -> Result<std::vector<DirectoryEntry>> {
    ASSIGN_OR_RETURN(const auto directory, ResolveDirectory(path));
    std::vector<DirectoryEntry> entries;
    for (const auto& [name, inode] : directory->entries()) {
      entries.push_back({name, inode->is_directory(), inode->content().size()});
    }
    return entries;
  });
}

Task<Result<FileSystemSpace>> SimulatedDisk::MeasureSpace(std::string path) {
  return Execute(0, [this, path = std::move(path)]() -> Result<FileSystemSpace> {
    RETURN_IF_ERROR(ResolvePath(path));
    return FileSystemSpace{options_.capacity_bytes, ComputeFreeBytes()};
  });
}

Task<> SimulatedDisk::WaitForCancelledOperations() {
  std::vector<uint64_t> cancelled_ids;
  for (const auto& [id, operation] : pending_) {
    if (operation.caller.expired()) cancelled_ids.push_back(id);
  }
  for (const uint64_t id : cancelled_ids) {
    while (pending_.contains(id)) co_await operation_completed_.Wait();
  }
}

void SimulatedDisk::Submit(uint64_t byte_count, PendingOperation operation) {
  const MonotonicTime start = std::max(clock_.now(), stalled_until_);
  const bool has_own_limit = operation.is_read && options_.reads_per_second > 0;
  MonotonicTime& busy_until = has_own_limit ? reads_busy_until_ : busy_until_;
  const uint64_t rate = has_own_limit ? options_.reads_per_second : options_.operations_per_second;
  busy_until = std::max(busy_until, start - options_.burst_duration) +
               std::max(ComputeServiceTime(byte_count, options_.bytes_per_second),
                        ComputeServiceTime(1, rate));
  const Duration latency = random_.DrawDuration(options_.min_latency, options_.max_latency);
  weighted_operation_count_ += WeighDiskOperation(byte_count);
  const uint64_t id = next_operation_id_++;
  pending_.emplace_hint(pending_.end(), id, std::move(operation));
  clock_.ScheduleAt(std::max(start, busy_until) + latency, [this, id] {
    if (is_hung_) return hung_operation_ids_.push_back(id);
    Complete(id);
  });
}

void SimulatedDisk::Complete(uint64_t operation_id) {
  if (const auto node = pending_.extract(operation_id)) {
    node.mapped().complete();
    operation_completed_.NotifyAll();
  }
}

void SimulatedDisk::Stall(Duration duration) { stalled_until_ = clock_.now() + duration; }

void SimulatedDisk::Resume() {
  is_hung_ = false;
  for (const uint64_t id : std::exchange(hung_operation_ids_, {})) Complete(id);
}

void SimulatedDisk::FlipBit(std::string_view path, uint64_t offset, int bit_index) {
  const std::shared_ptr<Inode> inode = FindInode(path);
  PINKV_CHECK(inode && offset < inode->content().size(), "path={} offset={}", path, offset);
  inode->FlipBit(offset, bit_index);
  ++damage_count_;
}

void SimulatedDisk::FailReads(std::string_view path, uint64_t begin, uint64_t end) {
  const std::shared_ptr<Inode> inode = FindInode(path);
  PINKV_CHECK(inode, "path={}", path);
  inode->AddUnreadableRange(begin, end);
  ++damage_count_;
}

void SimulatedDisk::RestoreSnapshot(const DiskSnapshot& snapshot) {
  CompletePendingOperations();
  root_ = snapshot->Clone();
  ++damage_count_;
}

void SimulatedDisk::CompletePendingOperations() {
  while (!pending_.empty()) Complete(pending_.begin()->first);
  busy_until_ = {};
}

void SimulatedDisk::LosePower() {
  is_losing_power_ = true;
  CompletePendingOperations();
  is_losing_power_ = false;
  root_->LosePower(random_);
}

std::map<std::string, uint64_t> SimulatedDisk::ListFiles(const std::string& directory) const {
  std::map<std::string, uint64_t> files;
  const std::shared_ptr<Inode> parent = FindInode(directory);
  if (!parent) return files;
  for (const auto& [name, inode] : parent->entries()) {
    const std::string path = fmt::format("{}/{}", directory, name);
    if (inode->is_directory()) {
      files.merge(ListFiles(path));
    } else {
      files.emplace(path, inode->content().size());
    }
  }
  return files;
}

uint64_t SimulatedDisk::GetUsedBytes(std::string_view path) const {
  const std::shared_ptr<Inode> inode = FindInode(path);
  return inode ? inode->ComputeUsedBytes() : 0;
}

uint64_t SimulatedDisk::ComputeFreeBytes() const {
  return options_.capacity_bytes - std::min(options_.capacity_bytes, GetUsedBytes());
}

std::optional<std::string> SimulatedDisk::ReadFile(std::string_view path) const {
  const std::shared_ptr<Inode> inode = FindInode(path);
  if (!inode || inode->is_directory()) return std::nullopt;
  std::string bytes(inode->content().size(), '\0');
  inode->content().Read(0, bytes.size(), bytes.data());
  return bytes;
}

std::shared_ptr<Inode> SimulatedDisk::FindInode(std::string_view path) const {
  std::shared_ptr<Inode> inode = root_;
  for (auto name = PopComponent(path); inode && !name.empty(); name = PopComponent(path)) {
    inode = FindEntry(inode->entries(), name);
  }
  return inode;
}

Result<std::shared_ptr<Inode>> SimulatedDisk::ResolvePath(std::string_view path) const {
  if (std::shared_ptr<Inode> inode = FindInode(path)) return inode;
  return MakeNotFoundError(path);
}

Result<std::shared_ptr<Inode>> SimulatedDisk::ResolveDirectory(std::string_view path) const {
  ASSIGN_OR_RETURN(auto inode, ResolvePath(path));
  if (!inode->is_directory()) return MakeError(ErrorCode::kIo, "{}: Not a directory", path);
  return inode;
}

}  // namespace pinkv
