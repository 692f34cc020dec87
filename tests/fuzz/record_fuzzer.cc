// Whatever a decoder of records, index entries or inline collections accepts must survive being
// encoded and decoded again.
#include <string>
#include <vector>

#include "base/check.h"
#include "fuzz/mutation.h"
#include "server/commands/inline_collection.h"
#include "server/following/source_transactions.h"
#include "storage/keys/index_format.h"
#include "storage/log/record.h"
#include "storage/range/secondary_index.h"

namespace pinkv {
namespace {

void CheckRoundTrip(std::string_view bytes, const auto& read, const auto& append) {
  ByteReader reader(bytes);
  const auto value = read(reader);
  if (!reader.ok()) return;
  std::string encoded;
  append(encoded, value);
  ByteReader second_reader(encoded);
  std::string encoded_again;
  append(encoded_again, read(second_reader));
  PINKV_CHECK(second_reader.ok() && second_reader.empty() && encoded_again == encoded);
}

// Load checks only the header, so the members may be damaged.
void ReadInlineCollection(ValueType type, std::string_view bytes) {
  InlineCollection collection(type);
  if (!collection.Load(bytes)) return;
  const DeadlineBounds bounds = collection.ComputeDeadlineBounds();
  PINKV_CHECK(bounds.latest == kNoExpiry || bounds.earliest <= bounds.latest);
  collection.Find("a");
}

void WriteInlineHash(FuzzedDataProvider& input) {
  InlineCollection hash(ValueType::kHash);
  while (input.remaining_bytes() > 0) {
    const std::string name = input.ConsumeRandomLengthString(2);
    const std::string value(input.ConsumeIntegralInRange<size_t>(0, 1500), 'v');
    const UnixMillis expiry = input.ConsumeBool() ? input.ConsumeIntegral<UnixMillis>() : kNoExpiry;
    const bool exists = hash.Find(name).has_value();
    const bool is_written = hash.Write({.name = name, .value = value, .expiry = expiry}, exists);
    const std::optional<CollectionMember> member = hash.Find(name);
    PINKV_CHECK(member.has_value() == is_written);
    PINKV_CHECK(!member || (member->value == value && member->expiry == expiry));
  }
}

// Every group makes progress, and its commands lie within its arguments.
void ReadSourceTransactions(std::string_view bytes) {
  while (!bytes.empty()) {
    const size_t size = bytes.size();
    const auto group = following::ReadTransactionGroup(bytes, /*max_bytes=*/32);
    if (!group) return;
    PINKV_CHECK(bytes.size() < size &&
                (group->transaction_count == 1 || size - bytes.size() <= 32));
    for (const auto& [transaction_index, offset, count] : group->commands) {
      PINKV_CHECK(transaction_index < group->transaction_count && count > 0 &&
                  offset + count <= group->arguments.size());
    }
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);
  CheckRoundTrip(bytes, ReadRecord, AppendRecord);
  CheckRoundTrip(
      bytes, [](ByteReader& reader) { return ReadIndexEntry(reader); }, AppendIndexEntry);
  for (const ValueType type : {ValueType::kHash, ValueType::kSet, ValueType::kSortedSet}) {
    ReadInlineCollection(type, bytes);
  }
  for (const KeySpaceId index : {KeySpaceId::kByScore, KeySpaceId::kByDeadline}) {
    range::DeriveIndexKey(index, bytes.substr(size / 2), bytes.substr(0, size / 2));
  }
  ReadSourceTransactions(bytes);
  FuzzedDataProvider input(data, size);
  WriteInlineHash(input);
  return 0;
}

}  // namespace pinkv
