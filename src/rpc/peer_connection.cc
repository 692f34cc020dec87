#include "rpc/peer_connection.h"

#include "base/check.h"
#include "base/checksum.h"

namespace pinkv {
namespace {

struct FrameHeader {
  uint32_t message_size = 0;
  uint32_t payload_size = 0;
  uint32_t is_error = 0;
  uint32_t checksum = 0;
};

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

Task<Result<std::string_view>> PeerConnection::ReceiveFrame() {
  payload_ = {};
  while (socket_->input().size() < sizeof(FrameHeader)) {
    CO_RETURN_IF_ERROR(co_await socket_->Receive());
  }
  const auto header = LoadFixed<FrameHeader>(socket_->input().begin());
  const uint64_t frame_size = sizeof(FrameHeader) + header.message_size + header.payload_size;
  if (frame_size > max_frame_bytes_) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "peer frame of {} bytes exceeds the limit of {}", frame_size,
                        max_frame_bytes_);
  }
  while (socket_->input().size() < frame_size) CO_RETURN_IF_ERROR(co_await socket_->Receive());

  const std::string_view frame = socket_->input().substr(0, frame_size);
  const std::string_view message = frame.substr(sizeof(FrameHeader), header.message_size);
  if (header.checksum != ComputeFrameChecksum(header, message)) {
    co_return MakeError(ErrorCode::kInvalidArgument, "peer frame has a wrong checksum");
  }
  socket_->Consume(frame_size);
  consumed_bytes_ += frame_size;
  if (header.is_error != 0) co_return std::unexpected(DecodeRemoteError(message));
  payload_ = frame.substr(frame_size - header.payload_size);
  co_return message;
}

}  // namespace pinkv
