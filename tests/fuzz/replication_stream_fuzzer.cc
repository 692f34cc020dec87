// Translates commands whose words the fuzzer picks. Each result must stay in one slot.
#include <fuzzer/FuzzedDataProvider.h>

#include "base/check.h"
#include "tools/import/command_translator.h"

namespace pinkv {
namespace {

constexpr std::string_view kWords[] = {"select", "flushdb",
                                       "multi",  "eval",
                                       "px",     "ex",
                                       "pxat",   "nx",
                                       "ifeq",   "absttl",
                                       "limit",  "maxlen",
                                       "=",      "db",
                                       "gt",     "fields",
                                       "setid",  "0",
                                       "1",      "2",
                                       "-1",     "{t}a",
                                       "{t}b",   "c",
                                       "",       "9223372036854775807"};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const CommandTable kTable;
  static const SourceScope kScope(~SlotSet(ComputeSlot("c")), 0);
  FuzzedDataProvider input(data, size);
  CommandTranslator translator(kScope, 0);
  while (input.remaining_bytes() > 0) {
    const size_t index = input.ConsumeIntegralInRange<size_t>(0, kTable.entries().size() - 1);
    std::vector<std::string_view> arguments = {input.ConsumeBool()
                                                   ? kTable.entries()[index].command.name
                                                   : input.PickValueInArray(kWords)};
    for (int count = input.ConsumeIntegralInRange(0, 9); count > 0; --count) {
      arguments.push_back(input.PickValueInArray(kWords));
    }
    if (input.ConsumeIntegral<uint8_t>() == 1) arguments.resize(4200, arguments.back());
    size_t part_count = 0;
    const auto check_part = [&](SlotId slot, Arguments part) {
      PINKV_CHECK(++part_count < arguments.size() && slot != ComputeSlot("c"));
      std::vector<std::string_view> keys;
      if (const auto command = kTable.Resolve(part);
          command && AppendKeyNames(**command, part, keys)) {
        for (const std::string_view key : keys) PINKV_CHECK(ComputeSlot(key) == slot);
      }
    };
    std::ignore = translator.TranslateCommand(arguments, [] { return 1000; }, check_part);
  }
  return 0;
}

}  // namespace pinkv
