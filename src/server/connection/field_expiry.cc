#include "server/connection/field_expiry.h"

#include <array>

#include "runtime/async/combinators.h"
#include "server/commands/field_expiry_commands.h"

namespace pinkv {
namespace {

// A large hash needs several disk reads.
constexpr size_t kConcurrentHashCount = 4;

// It has no pipeline, and nobody waits for its replies.
class InternalClient final : public ClientState {
 public:
  explicit InternalClient(ClientPort& port) : port_(port) {}

 private:
  const Refusal* FindRefusal(std::optional<SlotId>, ServingRole) const override { return nullptr; }
  void RecordRefusal(std::optional<SlotId>, const Refusal&, bool) override {}
  bool HasBarrierBefore(WriterGeneration) const override { return false; }
  Task<> WaitForEarlierReplies() override { co_return; }
  bool TryRefuseBatch() override { return false; }
  Task<Status> ExecuteObserved(const Command& command, CommandContext& context) override {
    return port_.observer.ExecuteWrite(/*client_id=*/0, command, context);
  }

  ClientPort& port_;
};

// After a refusal or an error, the store reports the hash again.
Task<> RemoveFieldsOfHash(ClientPort& port, DueHash hash) {
  const Command& command = GetFieldRemovalCommand();
  const std::array<std::string_view, 2> arguments{command.name, hash.name};
  const Key key = PrepareKey(*port.FindStore(), hash.slot, hash.name);
  for (bool has_due_fields = true; has_due_fields;) {
    InternalClient client(port);
    std::string bytes;
    ReplyWriter reply(bytes, Protocol::kResp2);
    co_await port.executor.Execute(client, {&command, arguments, {&key, 1}, hash.slot}, reply);
    has_due_fields = bytes == ":1\r\n";
    co_await port.context.runtime.Yield();
  }
}

}  // namespace

Task<> RemoveExpiredFields(ClientPort& port) {
  (void)co_await RunConcurrently(port.context.runtime, kConcurrentHashCount, kConcurrentHashCount,
                                 [&](size_t) -> Task<Status> {
                                   while (true)
                                     co_await RemoveFieldsOfHash(
                                         port, co_await port.FindStore()->TakeDueHash());
                                 });
}

}  // namespace pinkv
