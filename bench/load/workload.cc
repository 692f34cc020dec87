#include "load/workload.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "base/serialization.h"
#include "load/keyspaces.h"

namespace pinkv::bench {
namespace {

// The families before kCounters share DatasetOptions::data_bytes.
enum Family : uint8_t { kStrings, kSessions, kCarts, kCounters, kLeaderboard };

constexpr std::array kKeyspaceFactories = {CreateStringKeyspace, CreateSessionKeyspace,
                                           CreateCartKeyspace, CreateCounterKeyspace,
                                           CreateLeaderboardKeyspace};

struct Operation {
  std::string_view name;
  Family family;
  Action action;
};

constexpr Operation kOperations[] = {
    {"set", kStrings, Action::kSet},
    {"get", kStrings, Action::kGet},
    {"session-set", kSessions, Action::kSet},
    {"session-get", kSessions, Action::kGet},
    {"session-expire", kSessions, Action::kExpire},
    {"session-del", kSessions, Action::kDel},
    {"hset", kCarts, Action::kHset},
    {"hincrby", kCarts, Action::kHincrby},
    {"hgetall", kCarts, Action::kHgetall},
    {"hdel", kCarts, Action::kHdel},
    {"cart-expire", kCarts, Action::kExpire},
    {"incr", kCounters, Action::kIncr},
    {"zincrby", kLeaderboard, Action::kZincrby},
    {"zscore", kLeaderboard, Action::kZscore},
    {"zrevrank", kLeaderboard, Action::kZrevrank},
    {"top100", kLeaderboard, Action::kTop100},
};

struct Preset {
  std::string_view name;
  std::string_view specification;
};

constexpr Preset kPresets[] = {
    {"mixed", "cart=40,session=40,leaderboard=20"},
    {"cart", "hset=30,hincrby=20,hgetall=35,hdel=10,cart-expire=5"},
    {"session", "session-set=30,session-get=50,session-expire=15,session-del=5"},
    {"leaderboard", "zincrby=70,zscore=15,zrevrank=10,top100=5"},
};

// Keys are indexes into kOperations; the values add up to 1.
using Shares = std::map<size_t, double>;

Result<Shares> ParseSpecification(std::string_view specification);

Result<Shares> ExpandName(std::string_view name) {
  const auto* preset = std::ranges::find(kPresets, name, &Preset::name);
  if (preset != std::end(kPresets)) return ParseSpecification(preset->specification);
  const auto* operation = std::ranges::find(kOperations, name, &Operation::name);
  if (operation != std::end(kOperations)) return Shares{{operation - kOperations, 1}};
  return MakeError(ErrorCode::kInvalidArgument, "unknown workload {:?}; expected one of: {}", name,
                   ListWorkloadNames());
}

Result<Shares> ParseSpecification(std::string_view specification) {
  Shares shares;
  double total_weight = 0;
  for (const auto term : absl::StrSplit(std::string(specification), ',')) {
    const std::vector<std::string> parts = absl::StrSplit(term, absl::MaxSplits('=', 1));
    double weight = 1;
    if (parts.size() > 1 && !(absl::SimpleAtod(parts[1], &weight) && weight > 0 && weight < 1e9)) {
      return MakeError(ErrorCode::kInvalidArgument, "workload weight {:?} is not between 0 and 1e9",
                       parts[1]);
    }
    ASSIGN_OR_RETURN(const Shares term_shares, ExpandName(parts[0]));
    for (const auto& [operation, share] : term_shares) shares[operation] += share * weight;
    total_weight += weight;
  }
  for (auto& [operation, share] : shares) share /= total_weight;
  return shares;
}

Result<uint32_t> ComputeKeyCount(const DatasetOptions& dataset, uint64_t family_mask) {
  const int family_count = std::popcount(family_mask & ((1U << kCounters) - 1));
  if (dataset.data_bytes == 0 || family_count == 0) return dataset.key_count;
  const double key_count = std::ceil(static_cast<double>(dataset.data_bytes) / family_count /
                                     dataset.value_sizes.ComputeMean());
  if (key_count > kMaxKeyCount) {
    return MakeError(ErrorCode::kInvalidArgument, "--data-size needs {} keys; the limit is {}",
                     key_count, kMaxKeyCount);
  }
  return static_cast<uint32_t>(key_count);
}

}  // namespace

std::string ListWorkloadNames() {
  std::vector<std::string_view> names;
  for (const Preset& preset : kPresets) names.push_back(preset.name);
  for (const Operation& operation : kOperations) names.push_back(operation.name);
  return fmt::format("{}", fmt::join(names, ", "));
}

Result<Workload> Workload::Create(const Options& options) {
  ASSIGN_OR_RETURN(const Shares shares, ParseSpecification(options.workload));
  Workload workload;
  for (const auto& [index, share] : shares)
    workload.family_mask_ |= 1U << kOperations[index].family;
  workload.dataset_ = options.dataset;
  ASSIGN_OR_RETURN(workload.dataset_.key_count,
                   ComputeKeyCount(options.dataset, workload.family_mask_));

  std::array<Keyspace*, kKeyspaceFactories.size()> keyspaces{};
  double cumulative_weight = 0;
  for (const auto& [index, share] : shares) {
    const Operation& operation = kOperations[index];
    Keyspace*& keyspace = keyspaces[operation.family];
    if (keyspace == nullptr) {
      workload.keyspaces_.push_back(kKeyspaceFactories[operation.family](workload.dataset_));
      keyspace = workload.keyspaces_.back().get();
    }
    cumulative_weight += share;
    workload.choices_.push_back({cumulative_weight, keyspace, operation.action,
                                 ZipfDistribution(keyspace->size(), options.zipf_exponent)});
  }
  workload.choices_.back().cumulative_weight = 1;
  if (keyspaces[kLeaderboard] != nullptr) {
    std::string buffer;
    workload.leaderboard_key_ = keyspaces[kLeaderboard]->FormatKey(0, buffer);
  }
  return workload;
}

Command Workload::DrawCommand(Random& random) const {
  const Choice& choice =
      *std::ranges::upper_bound(choices_, random.DrawFraction(), {}, &Choice::cumulative_weight);
  return {.keyspace = choice.keyspace,
          .action = choice.action,
          .cart_item = static_cast<uint8_t>(random.DrawBelow(kCartItemCount)),
          .index = choice.distribution.DrawIndex(random)};
}

std::string Workload::EncodeModel() const {
  std::string encoded = Encode(std::tie(dataset_, family_mask_, run_index_));
  for (const auto& keyspace : keyspaces_) keyspace->EncodeTo(encoded);
  return encoded;
}

Status Workload::DecodeModel(std::string_view encoded) {
  ByteReader reader(encoded);
  const std::string expected_header = Encode(std::tie(dataset_, family_mask_));
  if (reader.ReadBytes(expected_header.size()) != expected_header) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "--model-file was written with other key families or dataset options");
  }
  run_index_ = reader.ReadVarint() + 1;
  for (const auto& keyspace : keyspaces_) keyspace->DecodeFrom(reader);
  if (reader.ok() && reader.empty()) return {};
  return MakeError(ErrorCode::kMalformed, "--model-file is malformed");
}

}  // namespace pinkv::bench
