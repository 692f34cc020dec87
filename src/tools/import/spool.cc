#include "tools/import/spool.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>

#include "base/units.h"

namespace pinkv {
namespace {

constexpr size_t kMaxMemoryBytes = 1 * kMiB;
constexpr size_t kReadBytes = 256 * kKiB;
constexpr uint64_t kFreeingStepBytes = 16 * kMiB;
constexpr uint64_t kMappedBytes = 1024 * kGiB;

}  // namespace

void SpoolFile::Unmapper::operator()(char* address) const { munmap(address, kMappedBytes); }

Result<SpoolFile> SpoolFile::Create(const std::string& directory) {
  std::string path = directory + "/pinkv-import-XXXXXX";
  SpoolFile file(FileDescriptor(mkostemp(path.data(), O_CLOEXEC)), directory);
  if (!file.descriptor_.is_valid() || unlink(path.c_str()) != 0) {
    return MakeFileError(errno, "create", file.name_);
  }
  return file;
}

Status SpoolFile::Append(std::string_view bytes) {
  if (mapping_ && size_ + bytes.size() > kMappedBytes) return MakeFileError(EFBIG, "write", name_);
  while (!bytes.empty()) {
    const ssize_t count = write(descriptor_.get(), bytes.data(), bytes.size());
    if (count < 0) return MakeFileError(errno, "write", name_);
    bytes.remove_prefix(count);
    size_ += count;
  }
  return {};
}

Status SpoolFile::TakeBytes(uint64_t offset, size_t size, std::string& output) {
  output.resize(output.size() + size);
  const ssize_t count = pread(descriptor_.get(), output.data() + output.size() - size, size,
                              static_cast<off_t>(offset));
  if (count != static_cast<ssize_t>(size)) {
    return MakeFileError(count < 0 ? errno : EIO, "read", name_);
  }
  if (const uint64_t end = AlignDown(offset + size, kFreeingStepBytes); end > freed_size_) {
    // A file system without holes frees the space when the file is closed.
    fallocate(descriptor_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
              static_cast<off_t>(freed_size_), static_cast<off_t>(end - freed_size_));
    freed_size_ = end;
  }
  return {};
}

Status SpoolFile::Map() {
  void* address = mmap(nullptr, kMappedBytes, PROT_READ, MAP_SHARED, descriptor_.get(), 0);
  if (address == MAP_FAILED) return MakeFileError(errno, "map", name_);
  mapping_.reset(static_cast<char*>(address));
  return {};
}

void SpoolFile::ReleasePages() const { madvise(mapping_.get(), size_, MADV_DONTNEED); }

void StreamSpool::Clear() {
  memory_.clear();
  file_.reset();
}

Status StreamSpool::Append(std::string_view bytes) {
  if (!file_ && memory_.size() + bytes.size() <= kMaxMemoryBytes) {
    memory_ += bytes;
    return {};
  }
  if (file_) return file_->Append(bytes);
  ASSIGN_OR_RETURN(SpoolFile file, SpoolFile::Create(directory_));
  file_offset_ = 0;
  return file_.emplace(std::move(file)).Append(bytes);
}

Status StreamSpool::TakeBytes(std::string& output) {
  if (!memory_.empty() || !file_) {
    output += memory_;
    memory_.clear();
    return {};
  }
  const size_t size = std::min<uint64_t>(kReadBytes, file_->size() - file_offset_);
  RETURN_IF_ERROR(file_->TakeBytes(file_offset_, size, output));
  file_offset_ += size;
  if (file_offset_ == file_->size()) file_.reset();
  return {};
}

}  // namespace pinkv
