// The text form of `pinkv status`. Call these inside ParseJson: a missing field throws.
#pragma once

#include <string>

#include "cluster/metadata/json.h"

namespace pinkv {

// Unless `lists_all` is set, a large cluster's tables have only the rows that need attention.
std::string FormatClusterStatus(const Json& status, bool lists_all);

// For example "slots 0-99 to shard 2".
std::string DescribeOperation(const Json& operation);

// Lines that name the elements of `shards` with a "saturation", and their hot slots and keys.
std::string FormatSaturatedShards(const Json& shards);

}  // namespace pinkv
