#include "server/admin_client.h"

#include "io/combinators.h"
#include "resp/reply_parser.h"

namespace pinkv {
namespace {

Task<Result<std::string>> ExchangeMessages(Runtime& runtime, const Endpoint& endpoint,
                                           const std::vector<std::string>& arguments) {
  std::vector<std::string_view> command = {"PINKV"};
  command.insert(command.end(), arguments.begin(), arguments.end());
  std::string request;
  AppendRequest(request, command);
  CO_ASSIGN_OR_RETURN(const auto socket, co_await runtime.network().Connect(endpoint));
  socket->Send(request);
  ReplyParser parser;
  CO_ASSIGN_OR_RETURN(const ReplyView reply, co_await ReceiveReply(*socket, parser));
  std::string_view text = reply.text();
  if (reply.type() != ReplyType::kError) co_return std::string(text);
  if (text.starts_with("ERR ")) text.remove_prefix(4);
  co_return MakeError(ErrorCode::kAborted, "{}", text);
}

}  // namespace

Task<Result<std::string>> CallAdminCommand(Runtime& runtime, Endpoint endpoint,
                                           std::vector<std::string> arguments, Duration timeout) {
  auto reply =
      co_await WithTimeout(runtime, timeout, ExchangeMessages(runtime, endpoint, arguments));
  if (!reply && reply.error().code == ErrorCode::kTimeout) {
    co_return MakeError(ErrorCode::kTimeout, "{} did not answer within {} ms", endpoint.ToString(),
                        timeout / 1ms);
  }
  co_return reply;
}

}  // namespace pinkv
