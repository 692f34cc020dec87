// Each item of a cart is a register, and its quantity is a counter. The quantity is never deleted,
// so a cart always exists. A ticket has one element per field.

#include <algorithm>

#include "load/counter_model.h"
#include "load/expiry_model.h"
#include "load/keyspaces.h"
#include "load/value_model.h"

namespace pinkv::bench {
namespace {

using Access = RegisterModel::Access;

constexpr size_t kQuantity = kCartItemCount;
constexpr std::array<std::string_view, kCartItemCount + 1> kFieldNames = {
    "item0", "item1", "item2", "item3", "item4", "item5", "item6", "item7", "quantity"};

uint64_t ComputeRegisterId(uint32_t cart, size_t item) { return cart * kCartItemCount + item; }

ValueSizeRange ComputeItemSizes(ValueSizeRange cart_sizes) {
  return {cart_sizes.min_bytes / uint32_t{kCartItemCount},
          cart_sizes.max_bytes / uint32_t{kCartItemCount}};
}

class CartKeyspace final : public NumberedKeyspace {
 public:
  explicit CartKeyspace(const DatasetOptions& options)
      : NumberedKeyspace(options, "cart", options.key_count),
        items_(seed(), ComputeItemSizes(options.value_sizes), options.key_count * kCartItemCount),
        quantities_(options.key_count),
        expiries_(options.key_count) {}

  Ticket BeginCommand(const Command& command, EncodingBuffers& buffers) override {
    const uint32_t cart = command.index;
    const size_t item = command.cart_item;
    const uint64_t id = ComputeRegisterId(cart, item);
    const std::string_view key = FormatKey(cart, buffers.key);
    Ticket ticket{};
    switch (command.action) {
      case Action::kPreload:
        AppendInitialCart(cart, key, buffers);
        break;
      case Action::kHset:
        ticket[item] = items_.BeginAccess(id, Access::kStore);
        AppendRequest(buffers.output,
                      {"HSET", key, kFieldNames[item],
                       items_.codec().GenerateValue(id, ticket[item], buffers.value)});
        break;
      case Action::kHdel:
        ticket[item] = items_.BeginAccess(id, Access::kDelete);
        AppendRequest(buffers.output, {"HDEL", key, kFieldNames[item]});
        break;
      case Action::kHincrby:
        ticket[kQuantity] = quantities_.BeginIncrement(cart);
        AppendRequest(buffers.output, {"HINCRBY", key, kFieldNames[kQuantity], "1"});
        break;
      case Action::kExpire:
        AppendRequest(buffers.output, {"EXPIRE", key, kTtlArgument});
        break;
      case Action::kHgetall:
        ticket = BeginCartRead(cart);
        [[fallthrough]];
      default:
        AppendRequest(buffers.output, {GetActionName(command.action), key});
    }
    return ticket;
  }

  Verdict FinishCommand(const Command& command, const Ticket& ticket,
                        const Response& response) override {
    const uint32_t cart = command.index;
    const size_t item = command.cart_item;
    const uint64_t id = ComputeRegisterId(cart, item);
    switch (command.action) {
      case Action::kPreload:
        return CheckIntegerReply(response, 0, kFieldNames.size());
      case Action::kHset:
        return items_.FinishWithPresenceReply(id, Access::kStore, ticket[item], response, 0);
      case Action::kHdel:
        return items_.FinishWithPresenceReply(id, Access::kDelete, ticket[item], response, 1);
      case Action::kHincrby:
        return quantities_.FinishIncrement(cart, ticket[kQuantity], response.outcome,
                                           response.reply ? response.reply->integer() : 0);
      case Action::kExpire:
        if (response.reply) expiries_.RecordUpdate(cart, response.sent_at);
        return CheckIntegerReply(response, 1, 1);
      case Action::kHgetall:
        return FinishCartRead(cart, ticket, response);
      default:
        if (!response.reply) return {};
        return expiries_.CheckTtl(cart, response.reply->integer(), response.received_at);
    }
  }

  std::vector<Scan> ListReadBackScans() override {
    return {{this, Action::kHgetall, size()}, {this, Action::kTtl, size(), [this](uint32_t cart) {
                                                 return expiries_.HasUpdate(cart);
                                               }}};
  }

  void EncodeTo(std::string& output) const override {
    items_.EncodeTo(output);
    quantities_.EncodeTo(output);
    expiries_.EncodeTo(output);
  }
  void DecodeFrom(ByteReader& reader) override {
    items_.DecodeFrom(reader);
    quantities_.DecodeFrom(reader);
    expiries_.DecodeFrom(reader);
  }

 private:
  using FieldValues = std::array<std::optional<ReplyView>, kFieldNames.size()>;

  void AppendInitialCart(uint32_t cart, std::string_view key, EncodingBuffers& buffers) const {
    std::array<std::string, kCartItemCount> values;
    std::vector<std::string_view> arguments = {"HSET", key, kFieldNames[kQuantity], "0"};
    for (size_t item = 0; item < kCartItemCount; ++item) {
      arguments.push_back(kFieldNames[item]);
      arguments.push_back(
          items_.codec().GenerateValue(ComputeRegisterId(cart, item), 0, values[item]));
    }
    AppendRequest(buffers.output, arguments);
  }

  Ticket BeginCartRead(uint32_t cart) {
    Ticket ticket{};
    for (size_t item = 0; item < kCartItemCount; ++item) {
      ticket[item] = items_.BeginAccess(ComputeRegisterId(cart, item), Access::kRead);
    }
    ticket[kQuantity] = quantities_.GetLowerBound(cart);
    return ticket;
  }

  static Verdict ParseFields(ReplyView reply, FieldValues& values) {
    if (reply.type() != ReplyType::kArray || reply.size() % 2 != 0) {
      return MakeWrongAnswer("expected an array of fields and values");
    }
    for (size_t index = 0; index < reply.size(); index += 2) {
      const size_t field =
          std::ranges::find(kFieldNames, reply[index].text()) - kFieldNames.begin();
      if (field == kFieldNames.size() || values[field]) {
        return MakeWrongAnswer("field {} is unknown or repeated", reply[index].ToString());
      }
      values[field] = reply[index + 1];
    }
    return {};
  }

  Verdict FinishCartRead(uint32_t cart, const Ticket& ticket, const Response& response) {
    FieldValues values;
    Verdict verdict = response.reply ? ParseFields(*response.reply, values) : Verdict();
    for (size_t item = 0; item < kCartItemCount; ++item) {
      MergeVerdict(verdict, items_.FinishValueRead(ComputeRegisterId(cart, item), ticket[item],
                                                   response.outcome, values[item]));
    }
    if (values[kQuantity]) {
      MergeVerdict(verdict,
                   quantities_.CheckRead(cart, ticket[kQuantity], ParseCount(*values[kQuantity])));
    } else if (response.reply) {
      MergeVerdict(verdict, RejectMissingCounter(ticket[kQuantity]));
    }
    return verdict;
  }

  ValueModel items_;
  CounterModel quantities_;
  ExpiryModel expiries_;
};

}  // namespace

std::unique_ptr<Keyspace> CreateCartKeyspace(const DatasetOptions& options) {
  return std::make_unique<CartKeyspace>(options);
}

}  // namespace pinkv::bench
