#include "server/commands/errors.h"

namespace pinkv {

std::unexpected<Error> MakeUserError(std::string_view reply) {
  return std::unexpected(Error{ErrorCode::kUserError, std::string(reply)});
}

std::unexpected<Error> MakeArityError(std::string_view command_name) {
  return MakeUserError(fmt::format("ERR wrong number of arguments for '{}' command", command_name));
}

std::unexpected<Error> MakeSubcommandSyntaxError(std::string_view command_name,
                                                 std::string_view subcommand) {
  return MakeUserError(
      fmt::format("ERR unknown subcommand or wrong number of arguments for '{}'. Try {} HELP.",
                  subcommand, command_name));
}

bool IsUserError(const Error& error) { return error.code == ErrorCode::kUserError; }

std::string FormatErrorReply(const Error& error) {
  if (error.code == ErrorCode::kPermissionDenied) return "READONLY " + error.message;
  return (error.code == ErrorCode::kInProgress ? "LOADING " : "ERR ") + error.message;
}

std::unexpected<Error> ConvertToReply(const Error& error) {
  return MakeUserError(IsUserError(error) ? error.message : "ERR " + error.message);
}

}  // namespace pinkv
