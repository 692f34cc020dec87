// The files that one upload serves: a leased checkpoint, an import, or a running download.
#pragma once

#include <functional>
#include <memory>

#include "cluster/transfer/download_state.h"
#include "cluster/transfer/transfer_store.h"

namespace pinkv::transfer {

class FileSource {
 public:
  virtual ~FileSource() = default;

  virtual Offer BuildOffer() const = 0;
  // Waits until the file is available. Requires an index into the offer.
  virtual Task<Result<FileSetEntry>> GetFile(size_t file_index) = 0;
  // Waits for a frame of a running download. Returns nullopt if the caller must use GetFile.
  virtual Task<std::optional<RelayedFrame>> TakeRelayedFrame(FramePosition /*position*/) {
    co_return std::nullopt;
  }
  virtual Status RecordProgress() = 0;
  virtual void RecordSentBytes(uint64_t /*byte_count*/) {}
  virtual Status ReleaseFile(size_t file_index) = 0;
  virtual FinishReply Finish(bool is_abandoned) = 0;
  // Returns the error with which the upload ends after a read of `file` has failed with `error`.
  virtual Error HandleReadError(const FileRef& file, Error error) = 0;
  // Returns the reason why the upload must stop.
  virtual Task<Status> WaitUntilInvalid() = 0;
};

// Waits for a suitable checkpoint and for admission. Calls `on_queued` with each refusal.
Task<Result<std::unique_ptr<FileSource>>> OpenCheckpointSource(
    TransferStore& store, CheckpointLeaseRequest request, bool is_repair,
    std::function<void(const Error&)> on_queued);

// Fails with kNotFound if the copy neither has the import nor is obtaining it from its origin.
Task<Result<std::unique_ptr<FileSource>>> OpenImportSource(TransferStore& store,
                                                           const RunningDownloads& downloads,
                                                           ImportRequest request);

}  // namespace pinkv::transfer
