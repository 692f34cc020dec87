// The options that name a Redis or Valkey server or cluster.
#pragma once

#include <CLI/CLI.hpp>

#include <string>

#include "tools/redis/redis_location.h"

namespace pinkv {

inline constexpr const char* kRedisPasswordVariable = "PINKV_REDIS_PASSWORD";

// Adds `url_option`, which it returns, and --redis-password-file and --redis-tls-*. `flags`
// outlives `command`'s parsing.
CLI::Option* AddRedisOptions(CLI::App& command, const std::string& url_option,
                             RedisLocationFlags& flags);

}  // namespace pinkv
