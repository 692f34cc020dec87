// CPU time from the bytes of a request to the bytes of its reply, on one cached key. Each write is
// rolled back, so the log, the index update and replication are not included.
#include <benchmark/benchmark.h>

#include <absl/strings/str_split.h>

#include "server/commands/command_table.h"
#include "server/resp/reply_parser.h"
#include "server/resp/request_parser.h"
#include "unit/storage/store/store_fixture.h"

namespace pinkv {
namespace {

std::string EncodeRequest(const std::string& line) {
  const std::vector<std::string> words = absl::StrSplit(line, ' ');
  std::string request;
  AppendRequest(request, std::vector<std::string_view>(words.begin(), words.end()));
  return request;
}

class RequestRunner {
 public:
  explicit RequestRunner(StoreFixture& fixture) : fixture_(fixture) {}

  Task<Status> RunRequest(std::string_view request, bool commits) {
    arguments_.clear();
    output_.clear();
    CO_RETURN_IF_ERROR(parser_.Parse(request, arguments_));
    CO_ASSIGN_OR_RETURN(const Command* command, table_.Resolve(arguments_));
    const SlotId slot = ComputeSlot(arguments_[1]);
    const Key keys[] = {PrepareKey(fixture_.store(), slot, arguments_[1])};
    Transaction transaction(fixture_.store(), slot, keys);
    PINKV_CHECK(transaction.TryBegin());
    ReplyWriter reply(output_, Protocol::kResp2);
    CommandContext context{transaction, arguments_, keys, reply};
    CO_RETURN_IF_ERROR(co_await ExecuteCommand(*command, context));
    PINKV_CHECK(output_.front() != '-', "{}", output_);
    if (!commits) co_return {};
    CO_ASSIGN_OR_RETURN(const TransactionOutcome outcome, transaction.Commit());
    co_return co_await fixture_.WaitUntilApplied(outcome.required_address);
  }

  Task<Status> RunIterations(benchmark::State& state, std::string request) {
    for (auto _ : state) CO_RETURN_IF_ERROR(co_await RunRequest(request, /*commits=*/false));
    co_return {};
  }

 private:
  StoreFixture& fixture_;
  CommandTable table_;
  RequestParser parser_;
  std::vector<std::string_view> arguments_;
  std::string output_;
};

// The benchmark's argument is the number of members in the hash and in the sorted set.
void MeasureCommand(benchmark::State& state, const std::string& line) {
  std::string hash = "hset cart";
  std::string sorted_set = "zadd board";
  for (int64_t index = 0; index < state.range(0); ++index) {
    // The requests name member 0, which is in the middle.
    const int64_t id = (index + state.range(0) / 2) % state.range(0);
    hash += fmt::format(" sku:{:08} 1234567890123456", id);
    sorted_set += fmt::format(" {} player:{:08}", index * 100, id);
  }
  StoreOptions options = MakeTestStoreOptions();
  options.memory_budget_bytes = 256 * kMiB;
  StoreFixture fixture(1, options);
  RequestRunner runner(fixture);
  for (const std::string& setup :
       {hash, sorted_set, "mset count 7 text " + std::string(256, 'x')}) {
    fixture.RunOrDie(runner.RunRequest(EncodeRequest(setup), /*commits=*/true));
  }
  fixture.TakeCheckpoint();
  fixture.RunOrDie(runner.RunIterations(state, EncodeRequest(line)));
}

void AddMemberCounts(benchmark::internal::Benchmark* benchmark) {
  benchmark->Arg(8)->Arg(32)->Arg(128)->Arg(129);
}

BENCHMARK_CAPTURE(MeasureCommand, set, "set text " + std::string(256, 'y'))->Arg(1);
BENCHMARK_CAPTURE(MeasureCommand, get, "get text")->Arg(1);
BENCHMARK_CAPTURE(MeasureCommand, incr, "incr count")->Arg(1);
BENCHMARK_CAPTURE(MeasureCommand, expire, "expire text 1800")->Arg(1);
BENCHMARK_CAPTURE(MeasureCommand, hset, "hset cart sku:00000000 2")->Apply(AddMemberCounts);
BENCHMARK_CAPTURE(MeasureCommand, hincrby, "hincrby cart sku:00000000 1")->Apply(AddMemberCounts);
BENCHMARK_CAPTURE(MeasureCommand, hgetall, "hgetall cart")->Apply(AddMemberCounts);
BENCHMARK_CAPTURE(MeasureCommand, zincrby, "zincrby board 150 player:00000000")
    ->Apply(AddMemberCounts);
BENCHMARK_CAPTURE(MeasureCommand, zrevrank, "zrevrank board player:00000000")
    ->Apply(AddMemberCounts);
BENCHMARK_CAPTURE(MeasureCommand, zrevrange, "zrevrange board 0 99 withscores")
    ->Apply(AddMemberCounts);

}  // namespace
}  // namespace pinkv
