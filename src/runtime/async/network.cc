#include "runtime/async/network.h"

#include <algorithm>
#include <charconv>
#include <coroutine>

#include "runtime/async/socket_buffers.h"

namespace pinkv {

Result<Endpoint> ParseEndpoint(std::string_view text) {
  // The other errors quote the text.
  if (text.contains('@')) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "invalid endpoint: expected HOST:PORT, without a user or a password");
  }
  const size_t separator = text.rfind(':');
  std::string_view host = text.substr(0, separator);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  const auto is_invalid = [](char byte) { return byte <= ' ' || byte > '~' || byte == '/'; };
  if (separator == std::string_view::npos || host.empty() ||
      std::ranges::any_of(host, is_invalid)) {
    return MakeError(ErrorCode::kInvalidArgument, "invalid endpoint {:?}: expected HOST:PORT",
                     text);
  }
  uint16_t port = 0;
  const auto [end, error] = std::from_chars(text.begin() + separator + 1, text.end(), port);
  if (error != std::errc() || end != text.end()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "invalid endpoint {:?}: the port must be a number from 0 to 65535", text);
  }
  return Endpoint{std::string(host), port};
}

Task<Status> Socket::ReceiveInto(std::span<char>& output) {
  while (true) {
    Consume(MoveToPrefix(input(), output));
    if (output.empty()) co_return {};
    CO_RETURN_IF_ERROR(co_await Receive());
  }
}

Task<> Socket::WaitForMoreInput(size_t /*byte_count*/) { co_await std::suspend_always(); }

}  // namespace pinkv
