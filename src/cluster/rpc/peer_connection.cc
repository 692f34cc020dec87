#include "cluster/rpc/peer_connection.h"

#include "base/check.h"
#include "base/checksum.h"

namespace pinkv {
namespace {

// Below this size, copying a payload costs less than a separate element in the send.
constexpr size_t kMaxCopiedPayloadBytes = 4 * kKiB;
// A header alone allocates at most this much. A larger payload waits for the frame's checksum, and
// the buffer of a larger message grows as it fills.
constexpr uint64_t kMaxUnverifiedBytes = kMiB;
constexpr uint64_t kMessageGrowthFactor = 32;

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
  // The receiver must not take a failure of this copy's storage for one of its own.
  const bool is_local = IsStorageFailure(error.code) || error.code >= ErrorCode::kUnauthenticated;
  EncodeValue(frame_, is_local ? Error{ErrorCode::kUnavailable, error.message} : error);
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
  return requested_bytes_ - missing_bytes_.size() + socket_->input().size();
}

void PeerConnection::ExpectBytes(FramePart part, std::span<char> output) {
  part_ = part;
  missing_bytes_ = output;
  requested_bytes_ += output.size();
}

Status PeerConnection::BeginMessage() {
  const uint64_t body_size = uint64_t{header_.message_size} + header_.payload_size;
  if (sizeof(FrameHeader) + body_size > max_frame_bytes_) {
    return MakeError(ErrorCode::kInvalidArgument, "peer frame of {} bytes exceeds the limit of {}",
                     sizeof(FrameHeader) + body_size, max_frame_bytes_);
  }
  const bool includes_payload = body_size <= kMaxUnverifiedBytes && !allocator_;
  const uint64_t size =
      includes_payload ? body_size : std::min<uint64_t>(header_.message_size, kMaxUnverifiedBytes);
  if (size > 0) body_ = Buffer::Allocate(size);
  ExpectBytes(FramePart::kMessage, {body_.data(), body_.size()});
  return {};
}

void PeerConnection::ExtendMessage() {
  const size_t size = body_.size();
  const Buffer extended =
      Buffer::Allocate(std::min<uint64_t>(header_.message_size, size * kMessageGrowthFactor));
  body_.view().copy(extended.data(), size);
  body_ = extended;
  ExpectBytes(FramePart::kMessage, {body_.data() + size, body_.size() - size});
}

Status PeerConnection::BeginPayload() {
  if (header_.checksum !=
      ComputeFrameChecksum(header_, body_.view().substr(0, header_.message_size))) {
    return MakeError(ErrorCode::kInvalidArgument, "peer frame has a wrong checksum");
  }
  if (const size_t size = header_.payload_size; size > 0 && body_.size() == header_.message_size) {
    payload_buffer_ = allocator_ ? allocator_(size) : Buffer::Allocate(size);
  }
  ExpectBytes(FramePart::kPayload, {payload_buffer_.data(), payload_buffer_.size()});
  return {};
}

// The socket fills the buffers directly, so a large frame is not copied again.
Task<Result<std::string_view>> PeerConnection::ReceiveFrame() {
  payload_ = {};
  if (part_ == FramePart::kHeader) {
    body_ = payload_buffer_ = {};
    CO_RETURN_IF_ERROR(co_await socket_->ReceiveInto(missing_bytes_));
    CO_RETURN_IF_ERROR(BeginMessage());
  }
  while (part_ == FramePart::kMessage) {
    CO_RETURN_IF_ERROR(co_await socket_->ReceiveInto(missing_bytes_));
    if (body_.size() < header_.message_size) {
      ExtendMessage();
    } else {
      CO_RETURN_IF_ERROR(BeginPayload());
    }
  }
  if (!missing_bytes_.empty()) CO_RETURN_IF_ERROR(co_await socket_->ReceiveInto(missing_bytes_));
  ExpectBytes(FramePart::kHeader, GetHeaderBytes());
  const std::string_view message = body_.view().substr(0, header_.message_size);
  if (header_.is_error != 0) co_return std::unexpected(DecodeRemoteError(message));
  payload_ = payload_buffer_.empty() ? body_.view().substr(message.size()) : payload_buffer_.view();
  co_return message;
}

}  // namespace pinkv
