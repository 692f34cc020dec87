// Commands that hashes, sets and sorted sets have in common.
#pragma once

#include "server/commands/collection.h"
#include "server/commands/command.h"
#include "server/commands/member_writer.h"

namespace pinkv {

// After the first key has failed to open with `error`: the size of an inline collection whose value
// is lost, if that is known. Otherwise it fails with `error`.
Task<Status> WriteLostMemberCount(CommandContext& context, Error error);
// HLEN, SCARD, ZCARD.
Task<Status> HandleMemberCount(CommandContext& context, ValueType type);
// HGET, SISMEMBER, ZSCORE.
Task<Status> HandleMemberLookup(CommandContext& context, ValueType type);
// HMGET, SMISMEMBER, ZMSCORE.
Task<Status> HandleMultiMemberLookup(CommandContext& context, ValueType type);
// HGETALL, HKEYS, HVALS, SMEMBERS.
Task<Status> HandleAllMembers(CommandContext& context, ValueType type, MemberParts parts);
// HDEL, SREM, ZREM.
Task<Status> HandleMemberRemoval(CommandContext& context, ValueType type);
// HSCAN, SSCAN, ZSCAN.
Task<Status> HandleMemberScan(CommandContext& context, ValueType type);
// HRANDFIELD, SRANDMEMBER, ZRANDMEMBER.
Task<Status> HandleRandomMembers(CommandContext& context, ValueType type);

// The optional count of SPOP, ZPOPMIN and ZPOPMAX.
Result<std::optional<uint64_t>> ParsePopCount(Arguments arguments);

// Visits a uniform sample of `sample_count` distinct members out of all `member_count`.
Task<Status> SampleDistinctMembers(CommandContext& context, Collection& collection,
                                   uint64_t member_count, uint64_t sample_count,
                                   Collection::Visitor visit);

}  // namespace pinkv
