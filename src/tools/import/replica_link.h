// A connection on which this process is a replica of one Redis or Valkey server.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <string>

#include "tools/redis/redis_connection.h"

namespace pinkv {

class ReplicaLink {
 public:
  struct Reply {
    std::string replication_id;
    std::optional<uint64_t> snapshot_offset;  // Set if a snapshot precedes the stream.
  };

  explicit ReplicaLink(RedisConnection connection);

  RedisConnection& connection() { return connection_; }

  // Both fail with kPermissionDenied if the server refuses PSYNC.
  Task<Result<Reply>> RequestSnapshot();
  Task<Result<Reply>> RequestStream(std::string replication_id, uint64_t received_offset);
  Task<Status> ReceiveSnapshot(absl::FunctionRef<Status(std::string_view)> append_bytes);
  // The server needs one to start the stream, and then one every few seconds.
  void SendAcknowledgement(uint64_t offset);

 private:
  Task<Result<Reply>> Synchronize(std::string replication_id, std::string offset);
  Task<Result<std::string>> ReceiveLine();
  std::unexpected<Error> MakeProtocolError(std::string_view line) const;

  RedisConnection connection_;
};

}  // namespace pinkv
