#include "cluster/election/stored_vote.h"

#include <algorithm>
#include <string>

#include "base/logging.h"
#include "base/serialization.h"
#include "runtime/async/state_file.h"

namespace pinkv {
namespace {

constexpr uint32_t kVoteFormatVersion = 1;

std::string GetFileName(size_t index) { return fmt::format("vote-{}", index); }

}  // namespace

StoredVote::StoredVote(CopyContext& context)
    : context_(context), write_finished_(context.runtime), writer_(context.runtime) {}

Epoch StoredVote::epoch() const { return std::ranges::max(file_epochs_).value_or(Epoch{}); }

Task<Status> StoredVote::Load() {
  for (size_t index = 0; index < file_epochs_.size(); ++index) {
    StateFile file(context_.runtime, context_.directory, GetFileName(index), kVoteFormatVersion);
    const auto content = co_await file.Read();
    if (content && *content) {
      CO_ASSIGN_OR_RETURN(file_epochs_.at(index), Decode<Epoch>(**content));
    } else if (!content) {
      const ErrorCode code = content.error().code;
      if (code != ErrorCode::kCorruption && code != ErrorCode::kIo) {
        co_return std::unexpected(content.error());
      }
      LogInfo("{}: ignores a torn or damaged vote: {}", context_.GetName(), content.error());
    }
  }
  requested_epoch_ = epoch();
  writer_.Spawn(WriteRequestedEpochs());
  co_return {};
}

Task<Status> StoredVote::Store(Epoch vote_epoch) {
  if (epoch() >= vote_epoch) co_return {};
  requested_epoch_ = std::max(requested_epoch_, vote_epoch);
  if (writer_.empty()) {
    write_status_ = {};
    writer_.Spawn(WriteRequestedEpochs());
  }
  while (epoch() < vote_epoch && write_status_) co_await write_finished_.Wait();
  co_return epoch() < vote_epoch ? write_status_ : Status{};
}

// It also creates the missing files.
Task<> StoredVote::WriteRequestedEpochs() {
  while (write_status_) {
    const size_t index = file_epochs_[1] < file_epochs_[0] ? 1 : 0;
    if (file_epochs_.at(index) && epoch() >= requested_epoch_) break;
    const Epoch vote_epoch = requested_epoch_;
    write_status_ = co_await WriteFile(index, vote_epoch);
    if (write_status_) file_epochs_.at(index) = vote_epoch;
    write_finished_.NotifyAll();
  }
}

Task<Status> StoredVote::WriteFile(size_t index, Epoch epoch) {
  const auto file = co_await context_.runtime.file_system().OpenFile(
      context_.directory + "/" + GetFileName(index), OpenMode::kExisting);
  if (file && (*file)->size() == kBlockSize) {
    co_return co_await (*file)->Write(0, EncodeStateFile(kVoteFormatVersion, Encode(epoch), 0),
                                      WriteMode::kDurable);
  }
  StateFile new_file(context_.runtime, context_.directory, GetFileName(index), kVoteFormatVersion);
  co_return co_await new_file.Write(Encode(epoch));
}

}  // namespace pinkv
