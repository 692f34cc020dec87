#include "storage/store/rank_removal.h"

#include <optional>
#include <string>

#include "storage/range/range_index.h"

namespace pinkv {
namespace {

// Nullopt if `rank` is the number of keys.
Task<Result<std::optional<std::string>>> ReadKey(RangeIndex& index, range::KeySpace space,
                                                 uint64_t rank) {
  std::optional<std::string> found;
  const auto take_key = [&](std::string_view key, std::string_view /*value*/) {
    found = key;
    return false;
  };
  CO_RETURN_IF_ERROR(co_await index.ScanKeys(space, rank, Direction::kAscending, take_key));
  co_return found;
}

}  // namespace

// The interval reaches to the neighbors, so that repeated removals at one rank unite.
Task<Status> RemoveRanksByTombstone(Transaction& transaction, range::KeySpace space,
                                    uint64_t first_rank, uint64_t end_rank) {
  RangeIndex& index = transaction.range_index();
  std::string begin;
  if (first_rank > 0) {
    CO_ASSIGN_OR_RETURN(const auto previous, co_await ReadKey(index, space, first_rank - 1));
    begin = previous.value_or("") + '\0';
  }
  CO_ASSIGN_OR_RETURN(const auto end, co_await ReadKey(index, space, end_rank));
  // The reads of an aborted transaction are meaningless.
  CO_RETURN_IF_ERROR(transaction.CheckCanCommit());
  if (space.space_id == KeySpaceId::kByScore) {
    transaction.DescribeNextWrite(AnnotationKind::kFirstRank, first_rank);
  }
  transaction.WriteTombstone(space.collection.id, space.space_id, begin, end,
                             end_rank - first_rank);
  co_return {};
}

}  // namespace pinkv
