#include "storage/keys/index_format.h"

namespace pinkv {

void AppendIndexEntry(std::string& output, const IndexEntry& entry) {
  const KeyInfo& info = entry.info;
  const bool has_expiry = info.expiry != kNoExpiry;
  const bool has_collection = info.collection != CollectionId{};
  const bool has_member_count = entry.member_count != 0;
  const bool is_extended = entry.kind == IndexEntryKind::kPut && RequiresFormatLevel5(info);
  const bool has_deadlines = is_extended && !info.field_deadlines.empty();
  const unsigned kind_and_type =
      is_extended
          ? index_flags::kExtendedPut | (has_deadlines ? index_flags::kHasFieldDeadlines : 0)
          : static_cast<unsigned>(entry.kind) |
                (static_cast<unsigned>(info.type) & index_flags::kTypeMask)
                    << index_flags::kTypeShift;
  output.push_back(static_cast<char>(kind_and_type | (has_expiry ? index_flags::kHasExpiry : 0) |
                                     (has_collection ? index_flags::kHasCollection : 0) |
                                     (entry.is_lost ? index_flags::kIsLost : 0) |
                                     (has_member_count ? index_flags::kHasMemberCount : 0)));
  AppendFixed(output, entry.digest);
  if (is_extended) AppendFixed(output, info.type);
  if (has_deadlines) AppendFixed(output, info.field_deadlines);
  if (entry.kind == IndexEntryKind::kPut) AppendVarint(output, entry.record_size);
  if (has_expiry) AppendFixed(output, info.expiry);
  if (has_collection) AppendFixed(output, info.collection);
  if (has_member_count) AppendFixed(output, entry.member_count);
}

}  // namespace pinkv
