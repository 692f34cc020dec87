#include "server/connection/field_expiry.h"

#include <array>

#include "runtime/async/combinators.h"
#include "server/commands/field_expiry_commands.h"
#include "server/connection/internal_client.h"

namespace pinkv {
namespace {

// A large hash needs several disk reads.
constexpr size_t kConcurrentHashCount = 4;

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
