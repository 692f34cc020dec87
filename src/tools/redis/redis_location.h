// The address and the credentials of a Redis or Valkey server or cluster.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "server/resp/client_login.h"

namespace pinkv {

struct RedisLocation {
  std::vector<Endpoint> seeds;  // Not empty.
  ClientCredentials credentials;
  std::optional<uint32_t> database;  // Set if the URL names one.
};

// The command-line form of RedisLocation. An empty member is not set.
struct RedisLocationFlags {
  // redis[s]://[USER@]HOST[:PORT][,HOST[:PORT]...][/DATABASE]
  std::string url;
  std::string password_file;
  std::string tls_ca_file;  // With rediss, the default is the system's authorities.
  std::string tls_cert_file;
  std::string tls_key_file;
};

// The password comes from the file, or else from `password_variable`. A URL with a password is
// refused, and no error message quotes the URL. Blocks.
Result<RedisLocation> LoadRedisLocation(const RedisLocationFlags& flags,
                                        const char* password_variable);

}  // namespace pinkv
