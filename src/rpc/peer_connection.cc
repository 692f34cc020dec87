#include "rpc/peer_connection.h"

#include "base/check.h"
#include "base/checksum.h"

namespace pinkv {
namespace {

// Below this size, copying a payload costs less than a separate element in the send.
constexpr size_t kMaxCopiedPayloadBytes = 4 * kKiB;

uint32_t ComputeFrameChecksum(const FrameHeader& header, std::string_view message) {
  return static_cast<uint32_t>(
      ComputeChecksum(message, uint64_t{header.payload_size} << 32 | header.is_error));
}

Error DecodeRemoteError(std::string_view message) {
  Error error = Decode<Error>(message).value_or(
      Error{ErrorCode::kInvalidArgument, "peer sent a malformed error"});
  if (IsStorageFailure(error.code)) error.code = ErrorCode::kUnavailable;
  return error;
}

}  // namespace

void PeerConnection::SendError(const Error& error) {
  BeginFrame();
  // Release 0.2.0 knows neither kMalformed nor kInternal.
  EncodeValue(frame_,
              IsStorageFailure(error.code) ? Error{ErrorCode::kUnavailable, error.message} : error);
  SendFrame(/*is_error=*/true, {});
}

void PeerConnection::BeginFrame() { frame_.resize(sizeof(FrameHeader)); }

void PeerConnection::SendFrame(bool is_error, Buffer payload) {
  const std::string_view message = std::string_view(frame_).substr(sizeof(FrameHeader));
  PINKV_CHECK(frame_.size() + payload.size() <= kMaxFrameBytes);
  FrameHeader header{.message_size = static_cast<uint32_t>(message.size()),
                     .payload_size = static_cast<uint32_t>(payload.size()),
                     .is_error = is_error};
  header.checksum = ComputeFrameChecksum(header, message);
  StoreFixed(frame_.data(), header);
  socket_->Send(frame_);
  if (payload.size() > kMaxCopiedPayloadBytes) {
    socket_->SendBuffer(std::move(payload));
  } else if (!payload.empty()) {
    socket_->Send(payload.view());
  }
}

uint64_t PeerConnection::received_bytes() const {
  const uint64_t requested_bytes = sizeof(FrameHeader) + (has_header_ ? body_.size() : 0);
  return finished_frame_bytes_ + requested_bytes - missing_bytes_.size() + socket_->input().size();
}

// The socket fills the body directly, so a large frame is copied only once.
Task<Result<std::string_view>> PeerConnection::ReceiveFrame() {
  payload_ = {};
  if (!has_header_) {
    body_ = {};
    CO_RETURN_IF_ERROR(co_await socket_->ReceiveInto(missing_bytes_));
    const uint64_t body_size = uint64_t{header_.message_size} + header_.payload_size;
    if (sizeof(FrameHeader) + body_size > max_frame_bytes_) {
      co_return MakeError(ErrorCode::kInvalidArgument,
                          "peer frame of {} bytes exceeds the limit of {}",
                          sizeof(FrameHeader) + body_size, max_frame_bytes_);
    }
    if (body_size > 0) body_ = Buffer::Allocate(body_size);
    missing_bytes_ = {body_.data(), body_.size()};
    has_header_ = true;
  }
  CO_RETURN_IF_ERROR(co_await socket_->ReceiveInto(missing_bytes_));
  const std::string_view message = body_.view().substr(0, header_.message_size);
  if (header_.checksum != ComputeFrameChecksum(header_, message)) {
    co_return MakeError(ErrorCode::kInvalidArgument, "peer frame has a wrong checksum");
  }
  has_header_ = false;
  missing_bytes_ = GetHeaderBytes();
  finished_frame_bytes_ += sizeof(FrameHeader) + body_.size();
  if (header_.is_error != 0) co_return std::unexpected(DecodeRemoteError(message));
  payload_ = body_.view().substr(message.size());
  co_return message;
}

}  // namespace pinkv
