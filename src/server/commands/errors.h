// How handlers fail.
//
// A handler returns a user error only before its first write; ExecuteCommand makes it the command's
// reply, and the transaction continues. Any other Error aborts the transaction, so a limit of pinkv
// fails with kLimitExceeded.
#pragma once

#include <string>
#include <string_view>

#include "base/result.h"

namespace pinkv {

inline constexpr std::string_view kSyntaxError = "ERR syntax error";
inline constexpr std::string_view kNotAnIntegerError =
    "ERR value is not an integer or out of range";
inline constexpr std::string_view kNotAFloatError = "ERR value is not a valid float";
inline constexpr std::string_view kInvalidKeyCountError = "ERR numkeys should be greater than 0";
inline constexpr std::string_view kWrongTypeError =
    "WRONGTYPE Operation against a key holding the wrong kind of value";
inline constexpr std::string_view kNoSuchKeyError = "ERR no such key";
inline constexpr std::string_view kBusyKeyError = "BUSYKEY Target key name already exists.";

// `reply` starts with an error code of the protocol, such as "ERR ".
[[nodiscard]] std::unexpected<Error> MakeUserError(std::string_view reply);
[[nodiscard]] std::unexpected<Error> MakeArityError(std::string_view command_name);
// `command_name` is in upper case, and `subcommand` as the request has it.
[[nodiscard]] std::unexpected<Error> MakeSubcommandSyntaxError(std::string_view command_name,
                                                               std::string_view subcommand);
bool IsUserError(const Error& error);
// The reply for an error of the store, with its code of the protocol.
std::string FormatErrorReply(const Error& error);
// For a failure outside a transaction, where the message of an error is the reply.
[[nodiscard]] std::unexpected<Error> ConvertToReply(const Error& error);

}  // namespace pinkv
