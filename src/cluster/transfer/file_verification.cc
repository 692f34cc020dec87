#include "cluster/transfer/file_verification.h"

#include <functional>
#include <utility>

#include "cluster/transfer/chunks.h"

namespace pinkv {
namespace {

Task<Status> VerifyChunks(FileRegistry& files, FileSetEntry entry,
                          std::function<Task<>(uint64_t byte_count)> pace_read) {
  CO_ASSIGN_OR_RETURN(const auto directory, co_await transfer::ReadLiveDirectory(entry));
  const std::vector<transfer::Chunk> chunks = transfer::ListChunks(directory);
  for (auto remaining = std::span(chunks); !remaining.empty();) {
    const uint64_t step_bytes = files.scheduler().ChooseStepBytes(files.runtime());
    const auto selected =
        TakeContiguousChunks(remaining, std::min(step_bytes, transfer::kMaxFrameBytes));
    co_await pace_read(CountBytes(selected));
    CO_RETURN_IF_ERROR(co_await ReadVerifiedChunks(files, *entry.file->data_file(), selected));
  }
  co_return co_await entry.file->VerifyRedundantParts(files);
}

}  // namespace

Task<Status> VerifyFile(FileRegistry& files, FileSetEntry entry) {
  return VerifyChunks(files, std::move(entry), [&files](uint64_t byte_count) {
    return files.scheduler().Acquire(files.runtime(), WorkClass::kMaintenance, byte_count);
  });
}

Task<Status> VerifyStagedFile(FileRegistry& files, FileSetEntry entry, WorkClass work_class,
                              uint64_t& read_count) {
  return VerifyChunks(
      files, std::move(entry), [&files, work_class, &read_count](uint64_t byte_count) {
        ++read_count;
        return files.scheduler().AcquireForVerification(files.runtime(), work_class, byte_count);
      });
}

}  // namespace pinkv
