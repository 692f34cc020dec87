// Runs commands on a real store in the simulated environment. All keys are treated as one slot.
#pragma once

#include <gtest/gtest.h>

#include <string>
#include <string_view>
#include <vector>

#include "server/commands/command_table.h"
#include "server/commands/scan_options.h"
#include "unit/storage/store/store_fixture.h"

namespace pinkv {

using Request = std::vector<std::string>;

inline constexpr ValueType kCollectionTypes[] = {ValueType::kHash, ValueType::kSet,
                                                 ValueType::kSortedSet};

// For example "zscan" for a sorted set and "scan".
inline std::string MakeCommandName(ValueType type, const std::string& suffix) {
  return GetTypeName(type).front() + suffix;
}

// Splits an inline command.
Request ParseRequest(std::string_view line);

// The forms are +OK, -ERR text, :1, ,1.5, text, "", nil, [array], ~[set] and %[map].
std::string RenderEncodedReply(std::string_view encoded);

class CommandTest : public testing::Test {
 protected:
  // Runs the requests in one transaction, and returns the rendered array of their replies.
  Task<Result<std::string>> RunTransaction(std::vector<Request> requests);
  Result<std::string> ExecuteAll(std::vector<Request> requests);
  std::string ExecuteRequest(Request request);
  std::string Execute(std::string_view line) { return ExecuteRequest(ParseRequest(line)); }
  // The scalars of the reply, which must contain no space or bracket.
  std::vector<std::string> ExecuteAndFlatten(std::string_view line);

  // Each line is "request => expected reply".
  void CheckScript(std::string_view script);
  virtual void FinishScriptLine(const Request& /*request*/) {}

  // Both act on the members "m<index>" for index in [begin, end). The value or score is the index.
  void AddMembers(ValueType type, const std::string& key, size_t begin, size_t end);
  void RemoveMembers(ValueType type, const std::string& key, size_t begin, size_t end);

  StoreFixture fixture;
  CommandTable table;
  bool uses_format_level_5 = false;  // Lasts across restarts of the store.
  Protocol protocol = Protocol::kResp2;
  MemoryQuota client_memory{UINT64_MAX};
};

struct StorageLayout {
  bool is_indexed = false;
  bool is_on_disk = false;
};

// Brings the keys into the layout after each script line. Replies must not depend on it.
class ScriptTest : public CommandTest, public testing::WithParamInterface<StorageLayout> {
 protected:
  void FinishScriptLine(const Request& request) override;
};

}  // namespace pinkv
