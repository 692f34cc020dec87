#include "transfer/upload.h"

#include <absl/cleanup/cleanup.h>

#include <bit>
#include <deque>
#include <utility>

#include "base/logging.h"
#include "io/combinators.h"
#include "transfer/chunks.h"
#include "transfer/file_source.h"
#include "transfer/frame_compression.h"
#include "transfer/striped_connection.h"
#include "transfer/throughput_meter.h"

namespace pinkv::transfer {
namespace {

constexpr uint64_t kMaxPendingBytes = 8 * kBackgroundStepBytes;
constexpr size_t kMaxPendingFrames = kMaxPendingBytes / kChunkBytes;
// Each frame wakes both event loops, but delays the commits behind it on the link.
constexpr Duration kMaxFrameDuration = 3ms;
constexpr uint64_t kMaxQueuedOutputBytes = 2 * kBackgroundStepBytes;
// At this rate compression takes a third of a core, and the link is not the limit.
constexpr uint64_t kMaxCompressedBytesPerSecond = 150 * kMiB;
constexpr uint64_t kMaxRequestBytes = 256 * kKiB;

class Upload {
 public:
  Upload(TransferStore& store, const RunningDownloads& downloads, StripedConnection& connection,
         OpenRequest request, std::string token)
      : store_(store),
        runtime_(store.context().runtime),
        downloads_(downloads),
        connection_(connection),
        request_(std::move(request)),
        token_(std::move(token)),
        options_(Decode<OpenOptions>(connection.first().payload()).value_or(OpenOptions{})),
        changed_(runtime_) {}

  Task<Status> Run() {
    if (request_.work_class != WorkClass::kRepair && request_.work_class != WorkClass::kRebalance) {
      co_return MakeError(ErrorCode::kInvalidArgument, "work_class {} is not one of a transfer",
                          std::to_underlying(request_.work_class));
    }
    TaskScope scope(runtime_);
    scope.Spawn(SendHeartbeats());
    const Status status = co_await Race(runtime_, ReceiveMessages(), ServeFiles());
    if (sent_bytes_ > 0) {
      LogInfo("{}: an upload sent {} bytes", store_.context().files.directory(), sent_bytes_);
    }
    co_return status;
  }

 private:
  struct PendingFrame {
    SourceMessage message;
    std::optional<Result<Buffer>> payload;  // Unset while it is being read.
    bool is_scheduled = true;
  };

  struct DataFrame {
    PendingFrame* frame;
    uint64_t size;
  };

  Task<> SendHeartbeats() {
    while (true) {
      co_await runtime_.Sleep(kHeartbeatInterval);
      SendHeartbeat();
    }
  }

  void SendHeartbeat() {
    for (const auto& stripe : connection_.stripes()) {
      if (stripe->queued_output_bytes() == 0) stripe->Send(SourceMessage(Heartbeat{queue_reason_}));
    }
  }

  void Send(const SourceMessage& message, Buffer payload = {}) {
    connection_.next().Send(message, std::move(payload));
    connection_.CountMessage();
  }

  Task<Status> ReceiveMessages() {
    while (true) {
      CO_ASSIGN_OR_RETURN(const auto message,
                          co_await connection_.first().Receive<ReceiverMessage>());
      if (!source_) co_return MakeError(ErrorCode::kInvalidArgument, "message before the offer");
      if (const auto* request = std::get_if<FileRequest>(&message)) {
        CO_RETURN_IF_ERROR(QueueRequest(*request));
      } else if (const auto* confirmation = std::get_if<FileConfirmation>(&message)) {
        CO_RETURN_IF_ERROR(source_->ReleaseFile(confirmation->file_index));
      } else if (const auto* finish = std::get_if<FinishRequest>(&message)) {
        Send(source_->Finish(finish->is_abandoned));
        co_return {};
      } else {
        CO_RETURN_IF_ERROR(source_->RecordProgress());
      }
    }
  }

  Status QueueRequest(const FileRequest& request) {
    if (request.file_index >= file_count_ || file_requests_.size() >= file_count_) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "invalid request for file {}: {} files were offered and {} are requested",
                       request.file_index, file_count_, file_requests_.size());
    }
    file_requests_.push_back(request);
    changed_.NotifyAll();
    return {};
  }

  Task<Result<std::unique_ptr<FileSource>>> OpenSource() {
    if (const auto* import = std::get_if<ImportRequest>(&request_.subject)) {
      return OpenImportSource(store_, downloads_, *import);
    }
    return OpenCheckpointSource(store_, std::get<CheckpointRequest>(request_.subject).lease,
                                [this](const Error& refusal) {
                                  queue_reason_ = refusal.message;
                                  SendHeartbeat();
                                });
  }

  // Returns only an error.
  Task<Status> ServeFiles() {
    CO_ASSIGN_OR_RETURN(source_, co_await OpenSource());
    queue_reason_.clear();
    Offer offer = source_->BuildOffer();
    file_count_ = offer.files.size();
    uses_relay_rate_ = offer.is_relayed && !store_.context().scheduler.has_transfer_ceiling();
    Send(std::move(offer), Buffer::CopyPadded(token_).Slice(0, token_.size()));
    runtime_.ReachProbe("transfer.offered");
    const Status status = co_await Race(runtime_, source_->WaitUntilInvalid(),
                                        Race(runtime_, ReadFiles(), SendFrames()));
    store_.ReportIfLocalFailure(status.error());
    co_return status;
  }

  Task<Status> ReadFiles() {
    TaskScope reads(runtime_);
    while (true) {
      while (file_requests_.empty()) co_await changed_.Wait();
      CO_RETURN_IF_ERROR(co_await StartReads(file_requests_.front(), reads));
      file_requests_.pop_front();
    }
  }

  Task<Status> StartReads(FileRequest request, TaskScope& reads) {
    CO_ASSIGN_OR_RETURN(const FileSetEntry entry, co_await source_->GetFile(request.file_index));
    const FileRef& file = entry.file->data_file();
    const Result<SectionDirectory> stored = co_await entry.file->ReadDirectory();
    if (!stored) co_return std::unexpected(source_->HandleReadError(file, stored.error()));
    const SectionDirectory directory = stored->DropSlots(entry.dropped_slots);
    const std::vector<Chunk> chunks = ListChunks(directory);
    if (request.first_chunk > chunks.size()) {
      co_return MakeError(ErrorCode::kInvalidArgument, "first_chunk {} exceeds the chunk count {}",
                          request.first_chunk, chunks.size());
    }
    co_await WaitForFrameCapacity();
    frames_.push_back({FileHeader{request.file_index, file->kind(), directory.Encode()}, Buffer()});
    changed_.NotifyAll();

    for (auto remaining = std::span(chunks).subspan(request.first_chunk); !remaining.empty();) {
      const std::span<const Chunk> selected =
          SelectContiguousChunks(remaining, std::max(kBackgroundStepBytes, ChooseFrameBytes()));
      remaining = remaining.subspan(selected.size());
      co_await WaitForFrameCapacity();
      reads.Spawn(
          ReadChunks(file, {selected.begin(), selected.end()}, QueueFrames(selected, reads)));
    }
    co_return {};
  }

  uint64_t ChooseFrameBytes() const {
    const uint64_t byte_count = throughput_.EstimateBytesIn(kMaxFrameDuration);
    return byte_count < kBackgroundStepBytes ? kChunkBytes
                                             : std::min(std::bit_floor(byte_count), kMaxFrameBytes);
  }

  // On a slow link, one read is sent as several paced frames.
  std::vector<DataFrame> QueueFrames(std::span<const Chunk> chunks, TaskScope& scope) {
    const uint64_t frame_bytes = ChooseFrameBytes();
    pending_bytes_ += CountBytes(chunks);
    std::vector<DataFrame> frames;
    while (!chunks.empty()) {
      const std::span<const Chunk> selected = SelectContiguousChunks(chunks, frame_bytes);
      chunks = chunks.subspan(selected.size());
      frames_.push_back({.message = FileData{}, .is_scheduled = uses_relay_rate_});
      frames.push_back({&frames_.back(), CountBytes(selected)});
      if (!uses_relay_rate_) scope.Spawn(ScheduleFrame(frames.back()));
    }
    return frames;
  }

  // One acquisition covers the send and the read, which is at most kMaxPendingBytes ahead.
  Task<> ScheduleFrame(DataFrame data) {
    co_await store_.context().scheduler.Acquire(runtime_, request_.work_class, data.size);
    data.frame->is_scheduled = true;
    changed_.NotifyAll();
  }

  Task<> WaitForFrameCapacity() {
    while (frames_.size() >= kMaxPendingFrames || pending_bytes_ >= kMaxPendingBytes) {
      co_await changed_.Wait();
    }
  }

  Task<> ReadChunks(FileRef file, std::vector<Chunk> chunks, std::vector<DataFrame> frames) {
    Result<Buffer> bytes = co_await ReadVerifiedChunks(*file, chunks);
    if (!bytes) bytes = std::unexpected(source_->HandleReadError(file, bytes.error()));
    for (uint64_t offset = 0; const auto& [frame, size] : frames) {
      frame->payload = bytes ? Result<Buffer>(bytes->Slice(offset, size)) : bytes;
      offset += size;
    }
    changed_.NotifyAll();
  }

  // Only range runs are compressed: their sorted keys share prefixes, whatever the values are.
  void SendFrame(const SourceMessage& message, Buffer payload) {
    if (const auto* header = std::get_if<FileHeader>(&message)) {
      compresses_file_ = options_.accepts_compression && header->kind == FileKind::kRangeRun;
    } else if (compresses_file_ && payload.size() <= kBackgroundStepBytes &&
               throughput_.EstimateBytesIn(1s) < kMaxCompressedBytesPerSecond) {
      if (std::optional<Buffer> compressed = CompressFrame(payload.view())) {
        return Send(CompressedFileData{}, std::move(*compressed));
      }
    }
    Send(message, std::move(payload));
  }

  Task<Status> SendFrames() {
    while (true) {
      while (frames_.empty() || !frames_.front().payload || !frames_.front().is_scheduled) {
        co_await changed_.Wait();
      }
      CO_ASSIGN_OR_RETURN(Buffer payload, std::move(*frames_.front().payload));
      if (uses_relay_rate_) {
        co_await store_.context().scheduler.AcquireForRelay(runtime_, payload.size());
      }
      CO_RETURN_IF_ERROR(store_.CheckHealthy());
      sent_bytes_ += payload.size();
      pending_bytes_ -= payload.size();
      throughput_.RecordBytes(runtime_.Now(), payload.size());
      SendFrame(frames_.front().message, std::move(payload));
      frames_.pop_front();
      changed_.NotifyAll();
      CO_RETURN_IF_ERROR(co_await connection_.previous().WaitForOutput(
          kMaxQueuedOutputBytes / connection_.stripes().size()));
      CO_RETURN_IF_ERROR(source_->RecordProgress());
    }
  }

  TransferStore& store_;
  Runtime& runtime_;
  const RunningDownloads& downloads_;
  StripedConnection& connection_;
  OpenRequest request_;
  std::string token_;
  OpenOptions options_;
  bool uses_relay_rate_ = false;
  bool compresses_file_ = false;  // The one that is being sent.
  std::string queue_reason_;
  std::unique_ptr<FileSource> source_;
  size_t file_count_ = 0;
  uint64_t sent_bytes_ = 0;
  uint64_t pending_bytes_ = 0;  // In `frames_`.
  ThroughputMeter throughput_;
  std::deque<FileRequest> file_requests_;
  std::deque<PendingFrame> frames_;  // In sending order.
  Notifier changed_;
};

// Closing a socket with unread input resets it, which can discard the last message.
Task<Status> WaitForClose(PeerConnection& connection) {
  while (co_await connection.Receive<ReceiverMessage>()) {
  }
  co_return co_await connection.WaitForOutput(0);
}

// By the token in their offers.
using RunningUploads = std::map<std::string, StripedConnection*>;

Task<> ServeConnection(TransferStore& store, const RunningDownloads& downloads,
                       RunningUploads& uploads, std::unique_ptr<PeerConnection> stripe) {
  Runtime& runtime = store.context().runtime;
  stripe->set_max_frame_bytes(kMaxRequestBytes);
  // A lower rate takes effect only after the kernel has sent what it holds.
  stripe->LimitUnsentBytes(kBackgroundStepBytes);
  auto request = co_await WithTimeout(runtime, kSilenceTimeout, stripe->Receive<OpenRequest>());
  if (!request) co_return co_await stripe->Reply<SourceMessage>(std::unexpected(request.error()));
  if (const auto* join = std::get_if<JoinRequest>(&request->subject)) {
    const auto upload = uploads.find(join->token);
    if (upload == uploads.end() || !upload->second->CanAddStripe()) {
      co_return co_await stripe->Reply<SourceMessage>(
          MakeError(ErrorCode::kConflict, "the upload has ended or accepts no more connections"));
    }
    stripe->Send(SourceMessage(Heartbeat{}));
    co_return upload->second->AddStripe(std::move(stripe));
  }

  StripedConnection connection;
  connection.AddStripe(std::move(stripe));
  const std::string token = Encode(runtime.GetRandom());
  uploads.emplace(token, &connection);
  absl::Cleanup remove_token = [&] { uploads.erase(token); };
  const Status status =
      co_await Upload(store, downloads, connection, std::move(*request), token).Run();
  std::move(remove_token).Invoke();
  for (const auto& each : connection.stripes()) {
    if (!status) each->SendError(status.error());
  }
  (void)co_await WithTimeout(runtime, kSilenceTimeout, WaitForClose(connection.first()));
}

}  // namespace

Task<> ServeUploads(TransferStore& store, const RunningDownloads& downloads, PeerNetwork& peers) {
  RunningUploads uploads;
  co_await peers.Serve(PeerService::kTransfer, [&](std::unique_ptr<PeerConnection> connection) {
    return ServeConnection(store, downloads, uploads, std::move(connection));
  });
}

}  // namespace pinkv::transfer
