// LCS: the longest common subsequence of two strings.
#include <algorithm>
#include <string>
#include <vector>

#include "server/commands/families.h"
#include "server/commands/handler_support.h"

namespace pinkv {
namespace {

constexpr uint64_t kMaxCellCount = 16 << 20;
constexpr uint64_t kCellsPerIteration = 1024;

struct SubsequenceOptions {
  bool returns_length = false;
  bool returns_matches = false;
  bool includes_match_length = false;
  int64_t minimum_match_length = 0;
};

// A run of the subsequence that is contiguous in both strings.
struct Match {
  size_t left_offset = 0;
  size_t right_offset = 0;
  size_t length = 0;
};

Result<SubsequenceOptions> ParseSubsequenceOptions(Arguments arguments) {
  SubsequenceOptions options;
  for (size_t index = 0; index < arguments.size(); ++index) {
    if (IsKeyword(arguments[index], "len")) {
      options.returns_length = true;
    } else if (IsKeyword(arguments[index], "idx")) {
      options.returns_matches = true;
    } else if (IsKeyword(arguments[index], "withmatchlen")) {
      options.includes_match_length = true;
    } else if (IsKeyword(arguments[index], "minmatchlen") && index + 1 < arguments.size()) {
      ASSIGN_OR_RETURN(options.minimum_match_length, ParseIntegerArgument(arguments[++index]));
    } else {
      return MakeUserError(kSyntaxError);
    }
  }
  if (options.returns_length && options.returns_matches) {
    return MakeUserError("ERR If you want both the length and indexes, please just use IDX.");
  }
  return options;
}

Status CheckCellCount(uint64_t cell_count) {
  if (cell_count <= kMaxCellCount) return {};
  return MakeError(ErrorCode::kLimitExceeded, "LCS needs {} table cells, and the limit is {}",
                   cell_count, kMaxCellCount);
}

// Returns the matches from last to first.
Task<Result<std::vector<Match>>> FindMatches(CommandContext& context, std::string_view left,
                                             std::string_view right) {
  const size_t column_count = right.size() + 1;
  const uint64_t cell_count = (left.size() + 1) * column_count;
  CO_RETURN_IF_ERROR(CheckCellCount(cell_count));
  // The cell (row, column) is the subsequence length for the prefixes of those sizes. The shorter
  // string, and so each length, is below the square root of kMaxCellCount.
  std::vector<uint16_t> lengths;
  std::optional<MemoryReservation> reservation;
  if (MemoryQuota* quota = context.reply.quota();
      quota != nullptr && !reservation.emplace(*quota).TryResize(left.size() + right.size() +
                                                                 cell_count * sizeof(uint16_t))) {
    co_return reservation->MakeRetryableError("LCS table");
  }
  lengths.reserve(cell_count);
  const auto get_length = [&](size_t row, size_t column) {
    return lengths[row * column_count + column];
  };
  const auto compute_length = [&](size_t row, size_t column) -> uint16_t {
    if (row == 0 || column == 0) return 0;
    if (left[row - 1] == right[column - 1]) return get_length(row - 1, column - 1) + 1;
    return std::max(get_length(row - 1, column), get_length(row, column - 1));
  };
  for (size_t row = 0; row <= left.size(); ++row) {
    for (size_t column = 0; column < column_count; ++column) {
      lengths.push_back(compute_length(row, column));
      if (lengths.size() % kCellsPerIteration == 0) CO_RETURN_IF_ERROR(co_await PaceLoop(context));
    }
  }

  std::vector<Match> matches;
  for (size_t row = left.size(), column = right.size(); get_length(row, column) > 0;) {
    size_t length = 0;
    for (; row > 0 && column > 0 && left[row - 1] == right[column - 1]; --row, --column) ++length;
    if (length > 0) {
      matches.push_back({row, column, length});
    } else {
      get_length(row - 1, column) > get_length(row, column - 1) ? --row : --column;
    }
    if ((row + column) % kCellsPerIteration == 0) CO_RETURN_IF_ERROR(co_await PaceLoop(context));
  }
  co_return matches;
}

void WriteMatches(ReplyWriter& reply, std::span<const Match> matches, bool includes_length) {
  reply.WriteArrayHeader(matches.size());
  for (const Match& match : matches) {
    reply.WriteArrayHeader(includes_length ? 3 : 2);
    for (const size_t offset : {match.left_offset, match.right_offset}) {
      reply.WriteArrayHeader(2);
      reply.WriteInteger(offset);
      reply.WriteInteger(offset + match.length - 1);
    }
    if (includes_length) reply.WriteInteger(match.length);
  }
}

Task<Result<std::string>> CopyString(Transaction& transaction, const Key& key) {
  if (!FindKey(transaction, key, ValueType::kString)) {
    co_return MakeUserError("ERR The specified keys must contain string values");
  }
  CO_ASSIGN_OR_RETURN(const auto stored, co_await ReadString(transaction, key));
  CO_RETURN_IF_ERROR(CheckCellCount(stored.value.value_or("").size() + 1));
  co_return std::string(stored.value.value_or(""));
}

Task<Status> HandleLongestCommonSubsequence(CommandContext& context) {
  CO_ASSIGN_OR_RETURN(const auto left, co_await CopyString(context.transaction, context.keys[0]));
  CO_ASSIGN_OR_RETURN(const auto right, co_await CopyString(context.transaction, context.keys[1]));
  CO_ASSIGN_OR_RETURN(const auto options, ParseSubsequenceOptions(context.arguments.subspan(3)));
  CO_ASSIGN_OR_RETURN(std::vector<Match> matches, co_await FindMatches(context, left, right));
  std::string subsequence;
  for (const Match& match : matches) subsequence.insert(0, left, match.left_offset, match.length);

  ReplyWriter& reply = context.reply;
  if (options.returns_matches) {
    std::erase_if(matches, [&](const Match& match) {
      return std::cmp_less(match.length, options.minimum_match_length);
    });
    reply.WriteMapHeader(2);
    reply.WriteBulkString("matches");
    WriteMatches(reply, matches, options.includes_match_length);
    reply.WriteBulkString("len");
    reply.WriteInteger(subsequence.size());
  } else if (options.returns_length) {
    reply.WriteInteger(subsequence.size());
  } else {
    reply.WriteBulkString(subsequence);
  }
  co_return {};
}

constexpr Command kCommands[] = {
    {"lcs", -3, kSlowRead, kTwoKeys, 0, HandleLongestCommonSubsequence},
};

}  // namespace

std::span<const Command> GetSubsequenceCommands() { return kCommands; }

}  // namespace pinkv
