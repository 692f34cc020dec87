#include "load/counter_model.h"
#include "load/keyspaces.h"

namespace pinkv::bench {
namespace {

class CounterKeyspace final : public NumberedKeyspace {
 public:
  explicit CounterKeyspace(const DatasetOptions& options)
      : NumberedKeyspace(options, "counter", options.counter_count),
        counters_(options.counter_count) {}

  Ticket BeginCommand(const Command& command, EncodingBuffers& buffers) override {
    const std::string_view key = FormatKey(command.index, buffers.key);
    if (command.action == Action::kPreload) {
      AppendRequest(buffers.output, {"SET", key, "0"});
      return {};
    }
    AppendRequest(buffers.output, {GetActionName(command.action), key});
    return {command.action == Action::kIncr ? counters_.BeginIncrement(command.index)
                                            : counters_.GetLowerBound(command.index)};
  }

  Verdict FinishCommand(const Command& command, const Ticket& ticket,
                        const Response& response) override {
    if (command.action == Action::kPreload) return CheckOkReply(response);
    const int64_t value = response.reply ? ParseCount(*response.reply) : 0;
    if (command.action == Action::kIncr) {
      return counters_.FinishIncrement(command.index, ticket[0], response.outcome, value);
    }
    if (!response.reply) return {};
    if (response.reply->type() == ReplyType::kNull) return RejectMissingCounter(ticket[0]);
    return counters_.CheckRead(command.index, ticket[0], value);
  }

  std::vector<Scan> ListReadBackScans() override { return {{this, Action::kGet, size()}}; }

  void EncodeTo(std::string& output) const override { counters_.EncodeTo(output); }
  void DecodeFrom(ByteReader& reader) override { counters_.DecodeFrom(reader); }

 private:
  CounterModel counters_;
};

}  // namespace

std::unique_ptr<Keyspace> CreateCounterKeyspace(const DatasetOptions& options) {
  return std::make_unique<CounterKeyspace>(options);
}

}  // namespace pinkv::bench
