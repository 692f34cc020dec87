#include "cluster/transfer/staged_file_reuse.h"

#include <algorithm>
#include <utility>

#include "base/logging.h"
#include "cluster/transfer/file_verification.h"
#include "cluster/transfer/staged_file_matcher.h"
#include "storage/log/repair_source.h"

namespace pinkv::transfer {
namespace {

constexpr size_t kOpenConcurrency = 8;

}  // namespace

StagedFileReuse::StagedFileReuse(TransferStore& store, Options options, Offer& offer,
                                 WritePipeline& pipeline, TransferProgress& progress)
    : context_(store.context()),
      staging_(store.leases().staging()),
      options_(options),
      offer_(offer),
      pipeline_(pipeline),
      progress_(progress) {}

Task<Status> StagedFileReuse::OpenFiles(const FileSet& open_files) {
  StagedFileMatcher matcher(staging_.ListFiles(options_.id));
  for (const FileSetEntry& entry : open_files) {
    open_files_.emplace(entry.file->data_file()->id(), entry.file);
  }
  for (const OfferedFile& offered : offer_.files) {
    complete_files_.push_back({nullptr, offered.dropped_slots, offered.tag});
  }
  co_await context_.runtime.file_system().WaitForCancelledOperations();
  const auto open_file = [&](size_t index) -> Task<Status> {
    const OfferedFile offered = offer_.files[index];
    std::optional<StagedFile> staged = matcher.TakeMatch(offered, options_.is_migration);
    if (!staged) co_return {};
    if (options_.is_migration) OmitSlots(*staged, offered.dropped_slots);
    const Status status = co_await OpenFile(index, *staged);
    if (!status) co_return UnstageIfCorrupt(staged->id, status);
    if (!staged->is_complete || options_.verifies_every_file || !staging_.IsVerified(staged->id)) {
      const uint64_t byte_count = offer_.files[index].live_bytes;
      (staged->is_complete ? complete_matches_ : partial_matches_)
          .push_back({index, *staged, offered, byte_count});
      progress_.unverified_bytes += byte_count;
    }
    co_return {};
  };
  CO_RETURN_IF_ERROR(
      co_await RunConcurrently(context_.runtime, offer_.files.size(), kOpenConcurrency, open_file));
  for (const auto& [file_id, staged] : matcher.unmatched()) staging_.Remove(options_.id, file_id);
  // A copy that is relayed to lacks the last files, if any.
  std::ranges::sort(complete_matches_, std::greater(), &Match::index);
  progress_.bytes_total = progress_.bytes_done = 0;
  for (size_t index = 0; index < offer_.files.size(); ++index) {
    progress_.bytes_total += offer_.files[index].live_bytes;
    if (complete_files_[index].file) progress_.bytes_done += offer_.files[index].live_bytes;
  }
  co_return {};
}

Task<Status> StagedFileReuse::ResumePartialFiles() { return VerifyMatches(partial_matches_); }

Task<Status> StagedFileReuse::VerifyCompleteFiles(FileHandler handle_file) {
  handle_file_ = std::move(handle_file);
  for (size_t index = 0; index < complete_files_.size(); ++index) {
    if (complete_files_[index].file &&
        !std::ranges::binary_search(complete_matches_, index, std::greater(), &Match::index)) {
      handle_file_(index, complete_files_[index].file);
    }
  }
  co_return co_await VerifyMatches(complete_matches_);
}

std::vector<size_t> StagedFileReuse::ListMissingIndexes() const {
  std::vector<size_t> indexes;
  for (size_t index = 0; index < complete_files_.size(); ++index) {
    if (!complete_files_[index].file) indexes.push_back(index);
  }
  return indexes;
}

Task<Status> StagedFileReuse::VerifyMatches(std::span<const Match> matches) {
  const auto verify_file = [&](size_t match_index) -> Task<Status> {
    const Match& match = matches[match_index];
    const Status status =
        co_await (match.staged.is_complete ? VerifyCompleteFile(match) : ResumePartialFile(match));
    progress_.unverified_bytes -= match.byte_count;
    co_return UnstageIfCorrupt(match.staged.id, status);
  };
  co_return co_await RunConcurrently(context_.runtime, matches.size(), kOpenConcurrency,
                                     verify_file);
}

Status StagedFileReuse::UnstageIfCorrupt(FileId id, Status status) {
  if (status || status.error().code != ErrorCode::kCorruption) return status;
  staging_.Remove(options_.id, id);
  return {};
}

// An import's files stay staged. A later run of the migration must not take one of them for the
// sections that this import drops, or the store would list that file twice.
void StagedFileReuse::OmitSlots(StagedFile& staged, const SlotSet& slots) {
  if ((slots - staged.omitted_slots).empty()) return;
  staged.omitted_slots = staged.omitted_slots | slots;
  staging_.Put(options_.id, staged);
}

Task<Status> StagedFileReuse::OpenFile(size_t index, StagedFile staged) {
  CO_ASSIGN_OR_RETURN(const FileRef file, context_.files.Find(staged.id));
  if (!staged.is_complete) co_return {};
  if (const auto open_file = open_files_.find(staged.id); open_file != open_files_.end()) {
    complete_files_[index].file = open_file->second;
  } else {
    CO_ASSIGN_OR_RETURN(complete_files_[index].file,
                        co_await SectionFile::Open(file, staged.checksum));
  }
  offer_.files[index].live_bytes = CountLiveBytes(complete_files_[index]);
  offer_.files[index].is_released = false;
  context_.runtime.ReachProbe("transfer.file_reused");
  co_return {};
}

Task<Status> StagedFileReuse::VerifyCompleteFile(Match match) {
  const Status status =
      co_await VerifyStagedFile(context_.files, complete_files_[match.index], pipeline_.work_class,
                                pipeline_.completed_io_count);
  if (status) {
    staging_.MarkVerified(match.staged.id);
    handle_file_(match.index, complete_files_[match.index].file);
  }
  if (status || !IsMediaError(status.error())) co_return status;
  LogWarning("downloading a staged file again: {}", status.error());
  complete_files_[match.index].file = nullptr;
  offer_.files[match.index] = match.offered;
  damaged_indexes_.push_back(match.index);
  progress_.bytes_done -= match.byte_count;
  staging_.Remove(options_.id, match.staged.id);
  co_return {};
}

Task<Status> StagedFileReuse::ResumePartialFile(Match match) {
  CO_ASSIGN_OR_RETURN(const FileRef file, context_.files.Find(match.staged.id));
  CO_ASSIGN_OR_RETURN(auto writer,
                      co_await StagedFileWriter::Resume(pipeline_, file, match.staged.checksum));
  if (writer->data_bytes() == match.offered.live_bytes) {
    progress_.bytes_done += writer->verified_bytes();
    partial_files_[match.index] = {std::move(match.staged), std::move(writer)};
    context_.runtime.ReachProbe("transfer.file_resumed");
  } else {
    staging_.Remove(options_.id,
                    match.staged.id);  // The source no longer sends some of its sections.
  }
  co_return {};
}

}  // namespace pinkv::transfer
