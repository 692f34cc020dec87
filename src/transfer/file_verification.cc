#include "transfer/file_verification.h"

#include "transfer/chunks.h"

namespace pinkv {

Task<Status> VerifyFile(FileRegistry& files, FileSetEntry entry, uint64_t* read_count) {
  CO_ASSIGN_OR_RETURN(const SectionDirectory directory, co_await entry.file->ReadDirectory());
  const std::vector<transfer::Chunk> chunks =
      transfer::ListChunks(directory.DropSlots(entry.dropped_slots));
  for (auto remaining = std::span(chunks); !remaining.empty();) {
    const std::span<const transfer::Chunk> selected =
        SelectContiguousChunks(remaining, kBackgroundStepBytes);
    remaining = remaining.subspan(selected.size());
    co_await files.scheduler().Acquire(files.runtime(), WorkClass::kMaintenance,
                                       CountBytes(selected));
    CO_RETURN_IF_ERROR(co_await ReadVerifiedChunks(*entry.file->data_file(), selected));
    if (read_count != nullptr) ++*read_count;
  }
  co_return {};
}

}  // namespace pinkv
