// Invariants:
//   - A chunk is written or relayed only after it has matched its checksum.
//   - A file is confirmed to the source or returned only once both it and its entry in the staging
//     table are durable. One of an earlier attempt is confirmed, relayed or returned only after
//     its verification.
#include "cluster/transfer/download.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <span>
#include <utility>
#include <vector>

#include "base/checksum.h"
#include "base/huge_page_retention.h"
#include "base/logging.h"
#include "cluster/transfer/frame_compression.h"
#include "cluster/transfer/staged_file_reuse.h"
#include "cluster/transfer/staged_file_writer.h"
#include "cluster/transfer/striped_connection.h"
#include "cluster/transfer/throughput_meter.h"
#include "storage/log/repair_source.h"
#include "storage/retention/disk_space_manager.h"

namespace pinkv::transfer {
namespace {

constexpr size_t kMaxWritesInFlight = 4;
constexpr size_t kMaxFinishingFiles = 8;
// A power loss costs at most 1/kSyncsPerTransfer of the transfer, plus what is in flight.
constexpr uint64_t kSyncsPerTransfer = 64;
// Every message to this node waits behind what its downloads have in the network. Together they get
// the larger of these two windows.
constexpr uint64_t kNodeWindowBytes = kMiB;
constexpr Duration kWindowDuration = 8ms;
constexpr uint64_t kMinWindowBytes = 2 * kChunkBytes;
// After a frame that arrived this quickly, the window admits a whole one, which saves wakeups.
constexpr Duration kMaxFastFrameDuration = 2ms;
// A smaller download uses one connection.
constexpr uint64_t kMinStripedSegments = 4;

bool IsMigration(const OpenRequest& request) {
  const auto* checkpoint = std::get_if<CheckpointRequest>(&request.subject);
  return checkpoint == nullptr || checkpoint->lease.pins_log;
}

// Every copy needs exactly an import's files, so the repair cannot replace one, and a staged file
// may be from a much earlier migration. The second pass of a relayed import has just written its
// own.
bool MustVerifyReusedFiles(const OpenRequest& request) {
  const auto* import = std::get_if<ImportRequest>(&request.subject);
  return import == nullptr ? IsMigration(request) : import->accepts_relay;
}

class Download {
 public:
  Download(TransferStore& store, OpenRequest request, LeaseId id, DownloadState& state,
           TransferProgress& progress)
      : context_(store.context()),
        runtime_(context_.runtime),
        staging_(store.leases().staging()),
        request_(std::move(request)),
        id_(id),
        state_(state),
        progress_(progress),
        pipeline_{context_.files, state.is_repair ? WorkClass::kRepair : request_.work_class,
                  Semaphore(runtime_, kMaxWritesInFlight)},
        reuse_(store, {id, IsMigration(request_), MustVerifyReusedFiles(request_)}, offer_,
               pipeline_, progress),
        finishing_permits_(runtime_, kMaxFinishingFiles),
        file_finished_(runtime_),
        finishing_files_(runtime_) {}
  Download(const Download&) = delete;
  Download& operator=(const Download&) = delete;

  Task<Result<DownloadOutcome>> Run(PeerNetwork& peers, PeerAddress source) {
    peers_ = &peers;
    source_ = std::move(source);
    source_name_ = source_.endpoint.ToString();
    CO_RETURN_IF_ERROR(co_await OpenStripe());
    connection_.first().Send(
        request_, EncodePayload(OpenOptions{.accepts_compression = IsMigration(request_)}));
    co_return co_await Race(runtime_, DownloadOffer(), MonitorConnection());
  }

 private:
  Task<Status> OpenStripe() {
    CO_ASSIGN_OR_RETURN(auto stripe,
                        co_await WithTimeout(runtime_, kSilenceTimeout,
                                             peers_->Connect(source_, PeerService::kTransfer)));
    stripe->DisableReadAhead();
    stripe->set_payload_allocator([this](size_t size) {
      payload_start_time_ = runtime_.Now();
      return payload_ = AllocatePayload(size);
    });
    connection_.AddStripe(std::move(stripe));
    co_return {};
  }

  // Chunks are received into the buffer from which they are written, unless they may be compressed.
  Buffer AllocatePayload(size_t size) const {
    const bool may_be_compressed = is_file_compressible_ && size <= kBackgroundStepBytes;
    if (writer_ == nullptr || may_be_compressed || size > kMaxFrameBytes) {
      return Buffer::Allocate(size);
    }
    return writer_->ReserveBytes(size);
  }

  Task<Status> JoinStripes() {
    const uint64_t missing_bytes = progress_.bytes_total - progress_.bytes_done;
    if (missing_bytes < kMinStripedSegments * context_.segment_size_bytes) {
      co_return {};
    }
    const size_t stripe_count =
        StripedConnection::kMaxStripeCount / context_.scheduler.download_count();
    while (connection_.stripes().size() < stripe_count) {
      CO_RETURN_IF_ERROR(co_await OpenStripe());
      PeerConnection& stripe = *connection_.stripes().back();
      stripe.Send(OpenRequest{JoinRequest{token_}});
      const Result<SourceMessage> reply =
          co_await WithTimeout(runtime_, kSilenceTimeout, stripe.Receive<SourceMessage>());
      if (!reply && reply.error().code == ErrorCode::kConflict) {
        // The upload has ended, and the earlier stripes deliver the cause.
        connection_.RemoveLastStripe();
        break;
      }
      CO_RETURN_IF_ERROR(reply);
      runtime_.ReachProbe("transfer.stripe_joined");
    }
    co_return {};
  }

  uint64_t CountReceivedBytes() const {
    uint64_t byte_count = 0;
    for (const auto& stripe : connection_.stripes()) byte_count += stripe->received_bytes();
    return byte_count;
  }

  // Reports local progress to the source. Returns only an error.
  Task<Result<DownloadOutcome>> MonitorConnection() {
    // Counting intervals keeps a pause of this process from being taken for the source's silence.
    for (Duration silence = 0s; silence < kSilenceTimeout;) {
      const uint64_t received_bytes = CountReceivedBytes();
      const uint64_t completed_io_count = pipeline_.completed_io_count;
      co_await runtime_.Sleep(kHeartbeatInterval);
      if (pipeline_.completed_io_count != completed_io_count) Send(ProgressReport{});
      const bool is_silent = is_receiving_ && CountReceivedBytes() == received_bytes;
      silence = is_silent ? silence + kHeartbeatInterval : 0s;
    }
    co_return MakeError(ErrorCode::kTimeout, "{} sent nothing for {} s", source_name_,
                        kSilenceTimeout / 1s);
  }

  Task<Result<DownloadOutcome>> DownloadOffer() {
    CO_ASSIGN_OR_RETURN(offer_, co_await Receive<Offer>());
    token_ = connection_.previous().payload();
    CO_RETURN_IF_ERROR(co_await reuse_.OpenFiles(state_.update.open_files));
    if (DetectLostFile()) co_return DownloadOutcome::kReleasedFileLost;
    // The copies that wait for the offer then verify their own files at the same time.
    if (IsRelayed() && progress_.unverified_bytes > 0) PublishOffer();
    CO_RETURN_IF_ERROR(co_await reuse_.ResumePartialFiles());
    CO_RETURN_IF_ERROR(co_await staging_.WaitUntilDurable());
    const std::vector<size_t> missing_indexes = reuse_.ListMissingIndexes();
    const uint64_t missing_bytes = progress_.bytes_total - progress_.bytes_done;
    const auto& check_offer = state_.update.check_offer;
    Status accepted = check_offer ? check_offer(offer_.cut_address, missing_bytes) : Status{};
    if (accepted) accepted = co_await ReserveSpace(missing_indexes);
    if (!accepted) {
      (void)co_await FinishSession(/*is_abandoned=*/true);
      co_return std::unexpected(accepted.error());
    }
    PublishOffer();

    const MonotonicTime start_time = runtime_.Now();
    LogInfo("{}: downloading {} files at address {} from {}: {} of {} bytes are missing",
            context_.files.directory(), offer_.files.size(), offer_.cut_address, source_name_,
            missing_bytes, progress_.bytes_total);
    ++context_.scheduler.download_count();
    const absl::Cleanup end_download = [this] { --context_.scheduler.download_count(); };
    const HugePageRetention buffer_pages;
    CO_RETURN_IF_ERROR(co_await JoinStripes());
    finishing_files_.Spawn(RunVerification());
    CO_RETURN_IF_ERROR(co_await ReceiveFiles(missing_indexes));
    if (!reuse_.damaged_indexes().empty()) {
      CO_RETURN_IF_ERROR(co_await staging_.WaitUntilDurable());
      if (DetectLostFile()) co_return DownloadOutcome::kReleasedFileLost;
      CO_RETURN_IF_ERROR(co_await ReserveSpace(reuse_.damaged_indexes()));
      CO_RETURN_IF_ERROR(co_await ReceiveFiles(reuse_.damaged_indexes()));
    }
    // The files are complete even without a reply. The source's lease then expires.
    const Result<FinishReply> reply = co_await FinishSession(/*is_abandoned=*/false);
    LogInfo("{}: downloaded {} bytes from {} in {} ms; checkpoints published during its lease: {}",
            context_.files.directory(), missing_bytes, source_name_,
            (runtime_.Now() - start_time) / 1ms,
            reply ? std::to_string(reply->published_checkpoint_count) : "unknown");
    co_return DownloadOutcome::kComplete;
  }

  // True if the source has released a file that is not staged.
  bool DetectLostFile() {
    if (std::ranges::none_of(offer_.files, &OfferedFile::is_released)) return false;
    runtime_.ReachProbe("transfer.released_file_lost");
    return true;
  }

  // It publishes no file, because they may be unverified.
  void PublishOffer() {
    if (state_.offer) return;
    state_.offer = offer_;
    for (const OfferedFile& offered : offer_.files) {
      state_.files.push_back({nullptr, offered.dropped_slots, offered.tag});
    }
    state_.changed.NotifyAll();
  }

  // It needs only the disk, so it runs beside the download of the missing files.
  Task<> RunVerification() {
    Status status = co_await reuse_.VerifyCompleteFiles([this](size_t index, SectionFileRef file) {
      state_.files[index].file = std::move(file);
      state_.changed.NotifyAll();
      Send(FileConfirmation{index});
    });
    if (finish_status_) finish_status_ = std::move(status);
    file_finished_.NotifyAll();
  }

  // FetchImport serves a record that may be committed. A backup has no store, and so no reserve.
  SpacePriority ChooseSpacePriority() const {
    if (request_.work_class == WorkClass::kRepair) return SpacePriority::kRepair;
    const bool is_backup = context_.disk_space->GetSpace().demand.reserve_bytes == 0;
    return context_.is_seeding || is_backup ? SpacePriority::kSync : SpacePriority::kImport;
  }

  Task<Status> ReserveSpace(std::span<const size_t> indexes) {
    uint64_t required_bytes = 0;
    for (const size_t index : indexes) {
      if (!reuse_.partial_files().contains(index)) required_bytes += EstimateDiskBytes(index);
    }
    CO_ASSIGN_OR_RETURN(reservation_, co_await context_.disk_space->Reserve(
                                          runtime_, ChooseSpacePriority(), required_bytes));
    co_return {};
  }

  // The node's voters grow without regard to what ReserveSpace has reserved, and an offer does
  // not state the size of the index copies.
  Task<Status> CheckSpaceForFile(size_t index, std::string_view encoded_directory) {
    if (context_.disk_pressure == DiskPressure::kLow) co_return {};
    uint64_t file_bytes = EstimateDiskBytes(index);
    if (const Result<SectionDirectory> directory = SectionDirectory::Decode(encoded_directory)) {
      file_bytes += directory->ComputeTrailerOffset() - directory->GetIndexCopyOffset();
    }
    co_return co_await context_.disk_space->CheckAllocation(runtime_, ChooseSpacePriority(),
                                                            file_bytes);
  }

  uint64_t EstimateDiskBytes(size_t index) const {
    return AlignUp(offer_.files[index].live_bytes, kBlockSize) + kBlockSize;
  }

  void UpdateReceiveWindow(uint64_t received_bytes) {
    throughput_.RecordBytes(runtime_.Now(), received_bytes);
    const uint64_t window_bytes = std::max(kNodeWindowBytes / context_.scheduler.download_count(),
                                           throughput_.EstimateBytesIn(kWindowDuration));
    const bool is_link_fast = runtime_.Now() - payload_start_time_ <= kMaxFastFrameDuration;
    connection_.previous().LimitReceiveWindow(
        std::max({kMinWindowBytes, window_bytes / connection_.stripes().size(),
                  is_link_fast ? received_bytes + kChunkBytes : 0}));
  }

  // Also waits for RunVerification. Only the first call relays frames.
  Task<Status> ReceiveFiles(std::span<const size_t> indexes) {
    pipeline_.sync_interval_bytes =
        std::max(kBackgroundStepBytes,
                 std::max(progress_.bytes_total, state_.transfer_bytes) / kSyncsPerTransfer);
    for (const size_t index : indexes) {
      const auto partial = reuse_.partial_files().find(index);
      RequestFile(index, partial == reuse_.partial_files().end()
                             ? 0
                             : partial->second.writer->verified_chunk_count());
    }
    unsynced_file_count_ = indexes.size();
    if (!IsRelayed()) state_.relay.Close();
    for (const size_t index : indexes) {
      CO_RETURN_IF_ERROR(finish_status_);
      if (IsRelayed()) state_.relay.SkipTo({index});
      CO_ASSIGN_OR_RETURN(PartialFile file, co_await BeginFile(index));
      while (file.writer->verified_bytes() < file.writer->data_bytes()) {
        if (runtime_.IsTimeSliceOver()) co_await runtime_.Yield();
        CO_RETURN_IF_ERROR(co_await ReceiveChunks(index, *file.writer));
      }
      Semaphore::Permit permit = co_await finishing_permits_.Acquire();
      finishing_files_.Spawn(RunFinishFile(index, std::move(file), std::move(permit)));
    }
    state_.relay.Close();
    has_closed_relay_ = true;
    while (finish_status_ && !finishing_files_.empty()) co_await file_finished_.Wait();
    co_return finish_status_;
  }

  bool IsRelayed() const {
    return state_.is_relayable && IsMigration(request_) && !has_closed_relay_;
  }

  // Receives one frame.
  Task<Status> ReceiveChunks(size_t index, StagedFileWriter& writer) {
    writer_ = &writer;
    payload_ = {};
    Result<SourceMessage> message = co_await ReceiveMessage();
    writer_ = nullptr;
    CO_RETURN_IF_ERROR(message);
    Buffer chunks = payload_;
    if (!std::holds_alternative<FileData>(*message)) {
      CO_RETURN_IF_ERROR(ExtractMessage<CompressedFileData>(*message));
      CO_ASSIGN_OR_RETURN(chunks, DecompressFrame(payload_.view()));
    }
    progress_.bytes_received += chunks.size();
    UpdateReceiveWindow(payload_.size());

    const size_t first_chunk = writer.verified_chunk_count();
    const Status status = co_await writer.AppendChunks(chunks.view());
    if (writer.verified_chunk_count() == first_chunk && file_options_.skips_checksums) {
      runtime_.ReachProbe("transfer.checksum_mismatch");
      Send(ChecksumMismatch{index, first_chunk});
      while (true) CO_RETURN_IF_ERROR(co_await ReceiveMessage());
    }
    CO_RETURN_IF_ERROR(status);
    progress_.bytes_done += chunks.size();
    if (!IsRelayed()) co_return {};
    const FramePosition next_position = writer.verified_bytes() < writer.data_bytes()
                                            ? FramePosition{index, writer.verified_chunk_count()}
                                            : FramePosition{index + 1};
    co_await state_.relay.Push(
        {{index, first_chunk}, next_position, std::move(*message), payload_, chunks.size()});
    co_return {};
  }

  Task<Result<PartialFile>> BeginFile(size_t index) {
    CO_ASSIGN_OR_RETURN(FileHeader header, co_await Receive<FileHeader>());
    if (header.file_index != index ||
        (header.kind != FileKind::kValueSegment && header.kind != FileKind::kRangeRun)) {
      co_return MakeError(ErrorCode::kInvalidArgument,
                          "{} sent file {} of kind {}, expected section file {}", source_name_,
                          header.file_index, std::to_underlying(header.kind), index);
    }
    file_options_ = Decode<FileOptions>(connection_.previous().payload()).value_or(FileOptions{});
    is_file_compressible_ = IsMigration(request_) && header.kind == FileKind::kRangeRun;
    if (IsRelayed()) co_await state_.relay.Push({{index}, {index, 0}, header, Buffer()});
    if (auto partial = reuse_.partial_files().extract(index)) {
      const StagedFile& staged = partial.mapped().staged;
      if (staged.checksum == ComputeChecksum(header.directory))
        co_return std::move(partial.mapped());
      staging_.Remove(id_, staged.id);
      co_return MakeError(ErrorCode::kConflict, "file {} differs from its staged part", index);
    }

    CO_RETURN_IF_ERROR(co_await CheckSpaceForFile(index, header.directory));
    const OfferedFile& offered = offer_.files[index];
    CO_ASSIGN_OR_RETURN(
        auto writer, co_await StagedFileWriter::Create(pipeline_, header.kind, offered.live_bytes,
                                                       std::move(header.directory)));
    reservation_.MarkAllocated(EstimateDiskBytes(index));
    const StagedFile staged{.id = writer->file_id(),
                            .checksum = writer->checksum(),
                            .source_checksum = offered.checksum,
                            .omitted_slots = offered.dropped_slots};
    staging_.Put(id_, staged);
    unsaved_bytes_ += offered.live_bytes;
    if (unsaved_bytes_ >= pipeline_.sync_interval_bytes) {
      unsaved_bytes_ = 0;
      staging_.RequestWrite();
    }
    co_return PartialFile{staged, std::move(writer)};
  }

  Task<> RunFinishFile(size_t index, PartialFile file, Semaphore::Permit permit) {
    Status status = co_await FinishFile(index, std::move(file));
    permit.reset();
    if (status) status = co_await ConfirmFile(index);
    if (finish_status_) finish_status_ = std::move(status);
    file_finished_.NotifyAll();
  }

  Task<Status> FinishFile(size_t index, PartialFile file) {
    CO_ASSIGN_OR_RETURN(state_.files[index].file, co_await file.writer->Finish());
    state_.changed.NotifyAll();
    file.staged.is_complete = true;
    staging_.Put(id_, file.staged);
    if (--unsynced_file_count_ == 0 ||
        offer_.files[index].live_bytes >= pipeline_.sync_interval_bytes) {
      staging_.RequestWrite();
    }
    co_return {};
  }

  Task<Status> ConfirmFile(size_t index) {
    CO_RETURN_IF_ERROR(co_await staging_.WaitForScheduledWrite());
    Send(FileConfirmation{index});
    runtime_.ReachProbe("transfer.file_staged");
    co_return {};
  }

  Task<Result<FinishReply>> FinishSession(bool is_abandoned) {
    Send(FinishRequest{is_abandoned});
    return WithTimeout(runtime_, kHeartbeatInterval, Receive<FinishReply>());
  }

  void Send(const ReceiverMessage& message) { connection_.first().Send(message); }

  void RequestFile(size_t index, size_t first_chunk) {
    connection_.first().Send(ReceiverMessage(FileRequest{index, first_chunk}),
                             EncodePayload(FileOptions{.skips_checksums = true}));
  }

  template <typename Message>
  Task<Result<Message>> Receive() {
    CO_ASSIGN_OR_RETURN(SourceMessage message, co_await ReceiveMessage());
    co_return ExtractMessage<Message>(std::move(message));
  }

  template <typename Message>
  Result<Message> ExtractMessage(SourceMessage message) const {
    if (auto* expected = std::get_if<Message>(&message)) return std::move(*expected);
    return MakeError(ErrorCode::kInvalidArgument, "{} sent an unexpected message of type {}",
                     source_name_, message.index());
  }

  // Skips heartbeats.
  Task<Result<SourceMessage>> ReceiveMessage() {
    while (true) {
      is_receiving_ = true;
      CO_ASSIGN_OR_RETURN(auto message, co_await connection_.next().Receive<SourceMessage>());
      is_receiving_ = false;
      const auto* heartbeat = std::get_if<Heartbeat>(&message);
      if (heartbeat == nullptr) connection_.CountMessage();
      progress_.queue_reason = heartbeat != nullptr ? heartbeat->queue_reason : "";
      progress_.is_queued = !progress_.queue_reason.empty();
      if (heartbeat == nullptr) co_return message;
    }
  }

  StorageContext& context_;
  Runtime& runtime_;
  DownloadTable& staging_;
  OpenRequest request_;
  LeaseId id_;
  DownloadState& state_;
  TransferProgress& progress_;

  PeerNetwork* peers_ = nullptr;
  PeerAddress source_;
  StripedConnection connection_;
  std::string token_;
  std::string source_name_;
  bool is_receiving_ = false;
  ThroughputMeter throughput_;
  Buffer payload_;  // Of the last frame that had one.
  MonotonicTime payload_start_time_;

  // These describe the file that is being received. `writer_` is set only while chunks are due.
  StagedFileWriter* writer_ = nullptr;
  FileOptions file_options_;
  bool is_file_compressible_ = false;

  Offer offer_;
  bool has_closed_relay_ = false;
  DiskReservation reservation_;
  WritePipeline pipeline_;
  StagedFileReuse reuse_;
  uint64_t unsaved_bytes_ = 0;  // Of the files begun since the last requested write of `staging_`.
  size_t unsynced_file_count_ = 0;  // Missing or being written.
  Semaphore finishing_permits_;
  Status finish_status_;
  Notifier file_finished_;
  TaskScope finishing_files_;
};

}  // namespace

Task<Result<DownloadOutcome>> RunDownload(TransferStore& store, PeerNetwork& peers,
                                          PeerAddress source, OpenRequest request, LeaseId id,
                                          DownloadState& state, TransferProgress& progress) {
  CO_RETURN_IF_ERROR(store.CheckHealthy());
  Download download(store, std::move(request), id, state, progress);
  const uint64_t earlier_bytes = progress.bytes_received;
  const Result<DownloadOutcome> outcome = co_await download.Run(peers, std::move(source));
  if (!outcome && progress.bytes_received > earlier_bytes) {
    LogInfo("{}: downloaded {} bytes before an error", store.context().files.directory(),
            progress.bytes_received - earlier_bytes);
    // The next attempt may be much later. One without progress keeps what it has verified.
    DownloadTable& staging = store.leases().staging();
    for (const StagedFile& file : staging.ListFiles(id)) staging.MarkUnverified(file.id);
  }
  progress.is_queued = false;
  if (!outcome) store.ReportIfLocalFailure(outcome.error());
  co_return outcome;
}

}  // namespace pinkv::transfer

namespace pinkv {

std::string DescribeVerification(const TransferProgress& progress) {
  return fmt::format("verifying the files of an earlier attempt: {} bytes remain",
                     progress.unverified_bytes);
}

}  // namespace pinkv
