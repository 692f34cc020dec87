#include "simulation/environment/simulated_file.h"

#include <algorithm>

namespace pinkv {

SimulatedFile::SimulatedFile(SimulatedDisk& disk, std::string path, std::shared_ptr<Inode> inode)
    : descriptor_(std::make_shared<Descriptor>(disk, std::move(path), std::move(inode))),
      size_(descriptor_->inode->content().size()) {}

Task<Result<Buffer>> SimulatedFile::Read(uint64_t offset, size_t size) {
  return descriptor_->disk.Execute(
      size, [=, file = descriptor_] { return file->Read(offset, size); }, /*is_read=*/true);
}

Task<Status> SimulatedFile::Write(uint64_t offset, Buffer data, WriteMode mode) {
  CheckWriteAlignment(descriptor_->path, offset, data);
  if (data.empty()) co_return Status();
  CO_RETURN_IF_ERROR(co_await descriptor_->disk.Execute(
      data.size(), [=, file = descriptor_] { return file->Write(offset, data.view(), mode); }));
  size_ = std::max(size_, offset + data.size());
  co_return Status();
}

Task<Status> SimulatedFile::Allocate(uint64_t size) {
  CO_RETURN_IF_ERROR(co_await descriptor_->disk.Execute(0, [size, file = descriptor_] {
    return size > file->inode->content().size() ? file->Resize(size) : Status();
  }));
  size_ = std::max(size_, size);
  co_return Status();
}

Task<Status> SimulatedFile::Truncate(uint64_t size) {
  CO_RETURN_IF_ERROR(co_await descriptor_->disk.Execute(
      0, [size, file = descriptor_] { return file->Resize(size); }));
  size_ = size;
  co_return Status();
}

Task<Status> SimulatedFile::Sync() {
  const uint64_t change_count = descriptor_->inode->change_count();
  co_return co_await descriptor_->disk.Execute(
      0, [change_count, file = descriptor_] { return file->Sync(change_count); });
}

Result<Buffer> SimulatedFile::Descriptor::Read(uint64_t offset, size_t size) {
  if (size == 0) return Buffer();
  RETURN_IF_ERROR(InjectError("read", disk.options_.read_error_probability));
  if (!inode->IsReadable(offset, offset + size)) RETURN_IF_ERROR(InjectError("read", 1));
  const FileContent& content = inode->content();
  if (offset > content.size() || size > content.size() - offset) {
    return MakeError(ErrorCode::kCorruption, "read {}: {} bytes at offset {} exceed the size {}",
                     path, size, offset, content.size());
  }
  // As with direct I/O, the result is aligned only if `offset` is.
  const size_t padding = offset % kBlockSize;
  Buffer buffer = Buffer::Allocate(padding + size).Slice(padding, size);
  content.Read(offset, size, buffer.data());
  if (disk.counters_.read_count == disk.options_.corrupt_read_index) buffer.data()[0] ^= 1;
  ++disk.counters_.read_count;
  disk.counters_.read_bytes += size;
  return buffer;
}

Status SimulatedFile::Descriptor::Write(uint64_t offset, std::string_view bytes, WriteMode mode) {
  RETURN_IF_ERROR(CheckCapacity(offset + bytes.size()));
  if (Status status = InjectError("write", disk.options_.write_error_probability); !status) {
    const size_t block_count = disk.random_.DrawBelow(bytes.size() / kBlockSize + 1);
    inode->Write(offset, bytes.substr(0, block_count * kBlockSize), /*is_durable=*/false);
    return status;
  }
  const bool is_durable = mode == WriteMode::kDurable && !disk.is_losing_power_;
  inode->Write(offset, bytes, is_durable);
  if (is_durable && disk.durable_write_observer_) disk.durable_write_observer_(path, offset, bytes);
  ++disk.counters_.write_count;
  disk.counters_.written_bytes += bytes.size();
  return {};
}

Status SimulatedFile::Descriptor::Resize(uint64_t size) {
  RETURN_IF_ERROR(CheckCapacity(size));
  inode->Resize(size);
  return {};
}

Status SimulatedFile::Descriptor::Sync(uint64_t change_count) {
  if (disk.is_losing_power_) return {};
  if (Status status = InjectError("sync", disk.options_.sync_error_probability); !status) {
    inode->FailSync(disk.random_);
    return status;
  }
  inode->Sync(change_count);
  ++disk.counters_.sync_count;
  return {};
}

Status SimulatedFile::Descriptor::CheckCapacity(uint64_t size) const {
  // Computing the free bytes visits every file.
  if (disk.options().capacity_bytes == UINT64_MAX) return {};
  const uint64_t old_size = inode->content().size();
  if (size <= old_size || size - old_size <= disk.ComputeFreeBytes()) return {};
  return MakeError(ErrorCode::kNoSpace, "extend {}: No space left on device", path);
}

Status SimulatedFile::Descriptor::InjectError(std::string_view operation, double probability) {
  if (!disk.random_.DrawBool(probability)) return {};
  return MakeError(ErrorCode::kIo, "{} {}: Input/output error", operation, path);
}

}  // namespace pinkv
