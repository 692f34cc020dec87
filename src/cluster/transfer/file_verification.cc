#include "cluster/transfer/file_verification.h"

#include "cluster/transfer/chunks.h"

namespace pinkv {

Task<Status> VerifyFile(FileRegistry& files, FileSetEntry entry, uint64_t* read_count) {
  CO_ASSIGN_OR_RETURN(const auto directory, co_await transfer::ReadLiveDirectory(entry));
  const std::vector<transfer::Chunk> chunks = transfer::ListChunks(directory);
  for (auto remaining = std::span(chunks); !remaining.empty();) {
    const uint64_t step_bytes = files.scheduler().ChooseStepBytes(files.runtime());
    const auto selected =
        TakeContiguousChunks(remaining, std::min(step_bytes, transfer::kMaxFrameBytes));
    co_await files.scheduler().Acquire(files.runtime(), WorkClass::kMaintenance,
                                       CountBytes(selected));
    CO_RETURN_IF_ERROR(co_await ReadVerifiedChunks(files, *entry.file->data_file(), selected));
    if (read_count != nullptr) ++*read_count;
  }
  co_return co_await entry.file->VerifyRedundantParts(files);
}

}  // namespace pinkv
