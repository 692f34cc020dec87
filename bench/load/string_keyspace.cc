#include "load/expiry_model.h"
#include "load/keyspaces.h"
#include "load/value_model.h"

namespace pinkv::bench {
namespace {

using Access = RegisterModel::Access;

class StringKeyspace final : public NumberedKeyspace {
 public:
  StringKeyspace(const DatasetOptions& options, std::string_view family, bool has_ttl)
      : NumberedKeyspace(options, family, options.key_count),
        has_ttl_(has_ttl),
        values_(seed(), options.value_sizes, options.key_count),
        expiries_(has_ttl ? options.key_count : 0) {}

  Ticket BeginCommand(const Command& command, EncodingBuffers& buffers) override {
    const uint32_t index = command.index;
    const std::string_view key = FormatKey(index, buffers.key);
    switch (command.action) {
      case Action::kPreload:
      case Action::kSet: {
        const uint32_t version =
            command.action == Action::kSet ? values_.BeginAccess(index, Access::kStore) : 0;
        const std::string_view value = values_.codec().GenerateValue(index, version, buffers.value);
        const std::string_view arguments[] = {"SET", key, value, "EX", kTtlArgument};
        AppendRequest(buffers.output, std::span(arguments, has_ttl_ ? 5 : 3));
        return {version};
      }
      case Action::kDel:
        AppendRequest(buffers.output, {"DEL", key});
        return {values_.BeginAccess(index, Access::kDelete)};
      case Action::kExpire:
        AppendRequest(buffers.output, {"EXPIRE", key, kTtlArgument});
        return {values_.BeginAccess(index, Access::kRead)};
      case Action::kTtl:
        AppendRequest(buffers.output, {"TTL", key});
        return {};
      default:
        AppendRequest(buffers.output, {"GET", key});
        return {values_.BeginAccess(index, Access::kRead)};
    }
  }

  Verdict FinishCommand(const Command& command, const Ticket& ticket,
                        const Response& response) override {
    const uint32_t index = command.index;
    const std::optional<ReplyView>& reply = response.reply;
    switch (command.action) {
      case Action::kSet:
        RETURN_IF_ERROR(
            values_.FinishAccess(index, Access::kStore, ticket[0], response.outcome, {}));
        [[fallthrough]];
      case Action::kPreload:
        if (has_ttl_ && reply) expiries_.RecordUpdate(index, response.sent_at);
        return CheckOkReply(response);
      case Action::kDel:
        return values_.FinishWithPresenceReply(index, Access::kDelete, ticket[0], response, 1);
      case Action::kExpire:
        if (reply && reply->integer() == 1) expiries_.RecordUpdate(index, response.sent_at);
        return values_.FinishWithPresenceReply(index, Access::kRead, ticket[0], response, 1);
      case Action::kTtl:
        if (!reply) return {};
        return expiries_.CheckTtl(index, reply->integer(), response.received_at);
      default:
        return values_.FinishValueRead(index, ticket[0], response.outcome, reply);
    }
  }

  std::vector<Scan> ListReadBackScans() override {
    return {{this, Action::kGet, size()}, {this, Action::kTtl, has_ttl_ ? size() : 0}};
  }

  void EncodeTo(std::string& output) const override {
    values_.EncodeTo(output);
    expiries_.EncodeTo(output);
  }
  void DecodeFrom(ByteReader& reader) override {
    values_.DecodeFrom(reader);
    expiries_.DecodeFrom(reader);
  }

 private:
  bool has_ttl_;
  ValueModel values_;
  ExpiryModel expiries_;
};

}  // namespace

std::unique_ptr<Keyspace> CreateStringKeyspace(const DatasetOptions& options) {
  return std::make_unique<StringKeyspace>(options, "string", /*has_ttl=*/false);
}

std::unique_ptr<Keyspace> CreateSessionKeyspace(const DatasetOptions& options) {
  return std::make_unique<StringKeyspace>(options, "session", /*has_ttl=*/true);
}

}  // namespace pinkv::bench
