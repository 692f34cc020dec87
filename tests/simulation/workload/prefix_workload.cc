#include "simulation/workload/prefix_workload.h"

namespace pinkv {
namespace {

constexpr size_t kKeysPerHashTag = 3;
constexpr size_t kMaxPipelineSize = 4;
constexpr double kScriptProbability = 0.05;
constexpr Duration kRetryDelay = 50ms;

}  // namespace

PrefixWorkload::PrefixWorkload(Traffic& traffic)
    : traffic_(traffic),
      random_(traffic.cluster().random()),
      checker_(traffic.hash_tags().size() * kKeysPerHashTag) {
  for (const HashTag& tag : traffic.hash_tags()) {
    for (size_t index = 0; index < kKeysPerHashTag; ++index) {
      key_names_.push_back(fmt::format("{}sequence{}", tag.text, key_names_.size()));
    }
  }
}

void PrefixWorkload::SpawnClients(TaskScope& scope) {
  for (const bool is_reader : {false, true}) scope.Spawn(RunClient(is_reader));
}

Task<> PrefixWorkload::ReadAndWriteAllSlots() {
  SimulatedClient client(traffic_, /*uses_replicas=*/false);
  for (const bool is_reader : {true, false}) {
    for (const HashTag& tag : traffic_.hash_tags()) {
      while (!co_await RunPipeline(client, tag, is_reader)) {
        co_await traffic_.cluster().client_machine().Sleep(kRetryDelay);
      }
    }
  }
}

Task<> PrefixWorkload::RunClient(bool is_reader) {
  SimulatedClient client(traffic_, /*uses_replicas=*/is_reader);
  while (const HashTag* tag = co_await client.WaitForNextHashTag()) {
    co_await RunPipeline(client, *tag, is_reader);
  }
}

Task<bool> PrefixWorkload::RunPipeline(SimulatedClient& client, const HashTag& tag,
                                       bool is_reader) {
  if (!co_await client.Connect(tag, is_reader)) co_return false;
  Word required_number = checker_.visible_number();
  std::vector<ClientRequest> requests;
  for (size_t count = random_.DrawBetween(1, kMaxPipelineSize); count > 0; --count) {
    const HashTag& next_tag = requests.empty() ? tag : client.DrawColocatedHashTag();
    requests.push_back(is_reader ? MakeRead(next_tag, required_number) : DrawWrite(next_tag));
  }
  co_return co_await client.Exchange(std::move(requests));
}

ClientRequest PrefixWorkload::DrawWrite(const HashTag& tag) {
  ClientRequest request{.is_script = random_.DrawBool(kScriptProbability)};
  const Word number = ++last_number_;
  const size_t key_count = random_.DrawBool(0.3) ? 2 : 1;
  const size_t offset = random_.DrawBelow(kKeysPerHashTag);
  for (size_t index = 0; index < key_count; ++index) {
    const size_t key_index = GetFirstKeyIndex(tag) + (offset + index) % kKeysPerHashTag;
    request.commands.push_back({"SET", key_names_[key_index], FormatWord(number)});
    checker_.BeginWrite(key_index, number);
    request.completions.emplace_back([=, this](CommandOutcome outcome, auto /*reply*/) {
      const Status status = checker_.FinishWrite(key_index, number, outcome);
      PINKV_CHECK(status, "P2: {}", status.error());
    });
  }
  return request;
}

ClientRequest PrefixWorkload::MakeRead(const HashTag& tag, Word& required_number) {
  const size_t first_index = GetFirstKeyIndex(tag);
  std::vector<std::string> arguments = {"MGET"};
  std::copy_n(&key_names_[first_index], kKeysPerHashTag, std::back_inserter(arguments));
  ClientRequest request{.commands = {arguments}, .is_script = random_.DrawBool(kScriptProbability)};
  request.completions.emplace_back(
      [this, first_index, &required_number](auto /*outcome*/, std::optional<ReplyView> reply) {
        if (!reply) return;
        Result<Words> numbers = ParseWords(*reply);
        PINKV_CHECK(numbers && numbers->size() == kKeysPerHashTag, "MGET: {}", reply->ToString());
        std::ranges::replace(*numbers, kNullWord, 0);
        required_number = std::max(required_number, std::ranges::max(*numbers));
        for (size_t index = 0; index < kKeysPerHashTag; ++index) {
          const Status status =
              checker_.RecordRead(first_index + index, (*numbers)[index], required_number);
          PINKV_CHECK(status, "P2: {}", status.error());
        }
      });
  return request;
}

size_t PrefixWorkload::GetFirstKeyIndex(const HashTag& tag) const {
  return (&tag - traffic_.hash_tags().data()) * kKeysPerHashTag;
}

}  // namespace pinkv
