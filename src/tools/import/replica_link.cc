#include "tools/import/replica_link.h"

#include <algorithm>
#include <utility>

#include "server/resp/numbers.h"

namespace pinkv {
namespace {

// Redis' own default. A primary sends a line break every second while it prepares a snapshot, and
// a PING every 10 s in the stream.
constexpr Duration kSilenceTimeout = 60s;
constexpr size_t kReplicationIdBytes = 40;
constexpr size_t kEndMarkerBytes = 40;
constexpr size_t kMaxLineBytes = 4 * kKiB;
// Without it, Valkey 9 writes an older format, and fails on a hash with field TTLs.
constexpr std::string_view kAnnouncedValkeyVersion = "9.0.0";

bool ConsumePrefix(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

}  // namespace

ReplicaLink::ReplicaLink(RedisConnection connection) : connection_(std::move(connection)) {
  connection_.set_receive_timeout(kSilenceTimeout);
}

Task<Result<ReplicaLink::Reply>> ReplicaLink::RequestSnapshot() {
  CO_ASSIGN_OR_RETURN(Reply reply, co_await Synchronize("?", "-1"));
  if (!reply.snapshot_offset) co_return MakeProtocolError("+CONTINUE");
  co_return reply;
}

Task<Result<ReplicaLink::Reply>> ReplicaLink::RequestStream(std::string replication_id,
                                                            uint64_t received_offset) {
  return Synchronize(std::move(replication_id), fmt::to_string(received_offset + 1));
}

Task<Result<ReplicaLink::Reply>> ReplicaLink::Synchronize(std::string replication_id,
                                                          std::string offset) {
  // An error reply to these only means that the server lacks the option.
  connection_.Send({"CLIENT", "SETNAME", kImportClientName});
  connection_.Send({"REPLCONF", "capa", "eof", "capa", "psync2"});
  connection_.Send({"REPLCONF", "version", kAnnouncedValkeyVersion});
  for (int index = 0; index < 3; ++index) CO_RETURN_IF_ERROR(co_await connection_.ReceiveReply());

  connection_.Send({"PSYNC", replication_id, offset});
  CO_ASSIGN_OR_RETURN(const std::string line, co_await ReceiveLine());
  std::string_view rest = line;
  if (ConsumePrefix(rest, "+CONTINUE ") && rest.size() == kReplicationIdBytes) {
    co_return Reply{.replication_id = std::string(rest)};
  }
  if (ConsumePrefix(rest, "+FULLRESYNC ") && rest.size() > kReplicationIdBytes) {
    const int64_t snapshot_offset = ParseInteger(rest.substr(kReplicationIdBytes + 1)).value_or(-1);
    if (snapshot_offset >= 0) {
      co_return Reply{std::string(rest.substr(0, kReplicationIdBytes)), snapshot_offset};
    }
  }
  if (!line.starts_with('-')) co_return MakeProtocolError(line);
  const Error error = ClassifyErrorReply(line.substr(1));
  if (IsTransientError(error)) co_return std::unexpected(error);
  co_return MakeError(ErrorCode::kPermissionDenied,
                      "{} refuses PSYNC: {}. If it cannot allow replicas, stop its writers and add "
                      "--scan",
                      connection_.endpoint().ToString(), error);
}

Task<Status> ReplicaLink::ReceiveSnapshot(
    absl::FunctionRef<Status(std::string_view)> append_bytes) {
  CO_ASSIGN_OR_RETURN(const std::string line, co_await ReceiveLine());
  std::string_view marker = line;
  const bool has_marker = ConsumePrefix(marker, "$EOF:");
  const int64_t size = has_marker ? 0 : ParseInteger(line.substr(1)).value_or(0);
  if (has_marker ? marker.size() != kEndMarkerBytes : !line.starts_with('$') || size <= 0) {
    co_return MakeProtocolError(line);
  }
  uint64_t remaining_size = size;
  for (Socket& socket = connection_.socket();;) {
    const std::string_view input = socket.input();
    // Nothing follows the marker until the first acknowledgement.
    const bool is_complete = has_marker ? input.ends_with(marker) : input.size() >= remaining_size;
    const size_t part_size = has_marker ? input.size() - std::min(input.size(), kEndMarkerBytes)
                                        : std::min(input.size(), remaining_size);
    CO_RETURN_IF_ERROR(append_bytes(input.substr(0, part_size)));
    socket.Consume(has_marker && is_complete ? input.size() : part_size);
    if (!has_marker) remaining_size -= part_size;
    if (is_complete) co_return {};
    CO_RETURN_IF_ERROR(co_await connection_.ReceiveBytes());
  }
}

void ReplicaLink::SendAcknowledgement(uint64_t offset) {
  connection_.Send({"REPLCONF", "ACK", fmt::format_int(offset).c_str()});
}

// Skips the line breaks that keep the connection alive.
Task<Result<std::string>> ReplicaLink::ReceiveLine() {
  for (Socket& socket = connection_.socket();;) {
    socket.Consume(std::min(socket.input().find_first_not_of("\r\n"), socket.input().size()));
    const std::string_view input = socket.input();
    if (const size_t size = input.find("\r\n"); size != std::string_view::npos) {
      socket.Consume(size + 2);
      co_return std::string(input.substr(0, size));
    }
    if (input.size() > kMaxLineBytes) co_return MakeProtocolError(input);
    CO_RETURN_IF_ERROR(co_await connection_.ReceiveBytes());
  }
}

std::unexpected<Error> ReplicaLink::MakeProtocolError(std::string_view line) const {
  return MakeError(ErrorCode::kMalformed, "{} has answered PSYNC with {:?}",
                   connection_.endpoint().ToString(), line.substr(0, 200));
}

}  // namespace pinkv
