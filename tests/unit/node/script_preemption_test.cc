// Long calls into Lua's C libraries yield, and can be abandoned at any of their yields.
#include <gtest/gtest.h>

#include "io/spawned_task.h"
#include "scripting/lua_interpreter.h"
#include "scripting/script_engine.h"
#include "simulation/environment/simulation.h"

namespace pinkv {
namespace {

// Each runs one long C function on ARGV[1], a JSON array of 50,000 numbers, or on its table.
constexpr const char* kCalls[] = {"ARGV[1]:upper()",
                                  "ARGV[1]:reverse()",
                                  "('x'):rep(2e6)",
                                  "('%q'):format(ARGV[1])",
                                  "cjson.decode(ARGV[1])",
                                  "redis.sha1hex(ARGV[1]:sub(1, -2))",
                                  "table.concat(array)",
                                  "table.insert(array, 1, 0)",
                                  "table.remove(array, 1)",
                                  "table.maxn(array)",
                                  "table.sort({unpack(array, 1, 4000)})",
                                  "cjson.encode(array)",
                                  "loadstring('return {' .. ARGV[1]:sub(2, -2) .. '}')"};

class ScriptPreemptionTest : public testing::Test {
 protected:
  ScriptPreemptionTest() {
    for (int index = 0; index < 50'000; ++index) json_ += "1234567890.1234567890123456789012345,";
    json_.back() = ']';
  }

  // Abandons the script after `max_step_count`. Returns the number of steps.
  Task<size_t> CountSteps(std::string call, size_t max_step_count) {
    const Script script =
        ParseScript("local array = cjson.decode(ARGV[2]) local result = " + call).value();
    const std::string_view arguments[] = {json_,
                                          call.contains("array") ? json_ : std::string_view("1")};
    std::string output;
    ReplyWriter reply(output, Protocol::kResp2);
    const auto ignore_command = [](const Command&, Arguments, ReplyWriter&) -> Task<> {
      co_return;
    };
    const SpawnedTask run(machine_,
                          engine_.Execute(script, {.arguments = arguments,
                                                   .reply = reply,
                                                   .execute_server_command = ignore_command}));
    size_t count = 0;
    for (; count < max_step_count && !run.is_finished(); ++count) co_await machine_.Yield();
    if (run.is_finished()) EXPECT_EQ(output, "$-1\r\n") << call;
    co_return count;
  }

  size_t Run(const std::string& call, size_t max_step_count = SIZE_MAX) {
    return simulation_.RunTask(machine_, CountSteps(call, max_step_count));
  }

  std::string json_ = "[";
  Simulation simulation_{1};
  SimulatedMachine& machine_ = simulation_.AddMachine("n1");
  CommandTable commands_;
  MemoryQuota quota_{kGiB};
  ScriptEngine engine_{machine_, commands_, quota_};
};

TEST_F(ScriptPreemptionTest, EachLibraryLoopYieldsAndCanBeAbandoned) {
  for (const std::string call : kCalls) {
    const size_t setup_step_count = Run(call.contains("array") ? "array" : "1");
    const size_t step_count = Run(call);
    EXPECT_GT(step_count, setup_step_count + 15) << call;
    Run(call, (setup_step_count + step_count) / 2);
    simulation_.RunFor(1s);
    EXPECT_EQ(quota_.used_bytes(), 0) << call;
  }
}

TEST_F(ScriptPreemptionTest, JsonDecodingEndsAtTheMemoryLimit) {
  std::string text = "[";
  for (int index = 0; index < 500'000; ++index) text += "[[]],";
  text.back() = ']';
  const std::string_view arguments[] = {text};
  std::string output;
  ReplyWriter reply(output, Protocol::kResp2);
  ScriptRun run{.digest = "digest",
                .code = "cjson.decode(ARGV[1])",
                .arguments = arguments,
                .reply = &reply,
                .random = decltype(ScriptRun::random)(machine_.GetRandom())};
  quota_.set_limit_bytes(8 * kMiB);
  LuaInterpreter interpreter(machine_, quota_);
  size_t decoding_step_count = 0;
  while (const auto event = interpreter.Resume(run)) {
    ASSERT_EQ(*event, LuaInterpreter::Event::kPreempted);
    ++decoding_step_count;
  }
  // Freeing takes steps in proportion to the heap, which must not have grown further.
  size_t closing_step_count = 0;
  while (!interpreter.ContinueClosing()) ++closing_step_count;
  EXPECT_LT(closing_step_count, 4 * decoding_step_count);
}

}  // namespace
}  // namespace pinkv
