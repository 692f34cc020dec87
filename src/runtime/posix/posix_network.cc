#include "runtime/posix/posix_network.h"

#include <arpa/inet.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "runtime/posix/host_cache.h"

namespace pinkv {

struct SocketAddress {
  sockaddr* get() { return reinterpret_cast<sockaddr*>(&storage); }
  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }

  Endpoint ToEndpoint() const {
    std::array<char, NI_MAXHOST> host{};
    getnameinfo(get(), size, host.data(), host.size(), nullptr, 0, NI_NUMERICHOST);
    static_assert(offsetof(sockaddr_in, sin_port) == offsetof(sockaddr_in6, sin6_port));
    return {host.data(), ntohs(storage.sin6_port)};
  }

  sockaddr_in6 storage{};  // Or a sockaddr_in.
  socklen_t size = sizeof(storage);
};

namespace {

constexpr size_t kMaxAcceptsPerTurn = 16;
constexpr Duration kMaxBacklogTime = 500ms;
constexpr int kShortBacklogLength = 128;
constexpr Duration kAcceptErrorDelay = 10ms;

// On success the result is not empty, and IPv4 addresses come first. `missing_code` is the error
// code for a name that does not exist.
Result<std::vector<SocketAddress>> ResolveEndpoint(
    const Endpoint& endpoint, int flags, ErrorCode missing_code = ErrorCode::kUnavailable) {
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* list = nullptr;
  const std::string port = std::to_string(endpoint.port);
  if (const int error = getaddrinfo(endpoint.host.c_str(), port.c_str(), &hints, &list)) {
    return MakeError(error == EAI_NONAME ? missing_code : ErrorCode::kUnavailable,
                     "resolve {:?}: {}", endpoint.host, gai_strerror(error));
  }
  std::vector<SocketAddress> addresses;
  for (const int family : {AF_INET, AF_INET6}) {
    for (const addrinfo* entry = list; entry != nullptr; entry = entry->ai_next) {
      if (entry->ai_family != family) continue;
      addresses.push_back({.size = entry->ai_addrlen});
      std::memcpy(&addresses.back().storage, entry->ai_addr, entry->ai_addrlen);
    }
  }
  freeaddrinfo(list);
  return addresses;
}

HostCache::Addresses FormatHosts(const std::vector<SocketAddress>& addresses) {
  HostCache::Addresses numeric_hosts;
  for (const SocketAddress& address : addresses) numeric_hosts.push_back(address.ToEndpoint().host);
  return numeric_hosts;
}

Result<HostCache::Addresses> LookUpHost(const std::string& host) {
  ASSIGN_OR_RETURN(const auto addresses, ResolveEndpoint({host, 0}, 0, ErrorCode::kNotFound));
  return FormatHosts(addresses);
}

HostCache& GetHostCache() {
  static HostCache cache(LookUpHost);
  return cache;
}

Task<Result<std::vector<SocketAddress>>> ResolveWithCache(Executor& executor, Endpoint endpoint) {
  if (auto addresses = ResolveEndpoint(endpoint, AI_NUMERICHOST)) co_return addresses;
  CO_ASSIGN_OR_RETURN(const auto hosts,
                      co_await GetHostCache().ResolveHost(executor, endpoint.host));
  std::vector<SocketAddress> addresses;
  for (const std::string& host : hosts) {
    CO_ASSIGN_OR_RETURN(const auto parsed, ResolveEndpoint({host, endpoint.port}, AI_NUMERICHOST));
    addresses.push_back(parsed.front());
  }
  co_return addresses;
}

// Sets errno on failure. Accepted sockets inherit the options from their listener.
FileDescriptor CreateSocket(const SocketAddress& address) {
  struct Option {
    int level;
    int name;
    int value;
  };
  // Keepalive detects a dead peer of an idle connection after 30 seconds.
  static constexpr std::array<Option, 6> kOptions = {{{SOL_SOCKET, SO_REUSEADDR, 1},
                                                      {IPPROTO_TCP, TCP_NODELAY, 1},
                                                      {SOL_SOCKET, SO_KEEPALIVE, 1},
                                                      {IPPROTO_TCP, TCP_KEEPIDLE, 15},
                                                      {IPPROTO_TCP, TCP_KEEPINTVL, 5},
                                                      {IPPROTO_TCP, TCP_KEEPCNT, 3}}};
  FileDescriptor descriptor(
      socket(address.storage.sin6_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const auto set_option = [&](const Option& option) {
    return setsockopt(descriptor.get(), option.level, option.name, &option.value, sizeof(int)) == 0;
  };
  if (descriptor.is_valid() && std::ranges::all_of(kOptions, set_option)) return descriptor;
  return FileDescriptor(-1);
}

Endpoint GetLocalEndpoint(int descriptor) {
  SocketAddress address;
  getsockname(descriptor, address.get(), &address.size);
  return address.ToEndpoint();
}

}  // namespace

std::unexpected<Error> MakeConnectionError(int error_number, const Endpoint& peer) {
  if (error_number == 0) {
    return MakeError(ErrorCode::kUnavailable, "connection to {}: closed by peer", peer.ToString());
  }
  return MakeSystemError(ErrorCode::kUnavailable, error_number, "connection to", peer.ToString());
}

Result<std::string> ResolveListenAddress(const std::string& host) {
  ASSIGN_OR_RETURN(const auto addresses, ResolveEndpoint({host, 0}, 0));
  return addresses.front().ToEndpoint().host;
}

void PrefetchHostAddresses(const std::string& host) {
  if (!ResolveEndpoint({host, 0}, AI_NUMERICHOST)) GetHostCache().PrefetchHost(host);
}

bool IsLoopbackHost(const std::string& host) {
  if (in_addr address{}; inet_pton(AF_INET, host.c_str(), &address) == 1) {
    return ntohl(address.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
  }
  return host == "::1" || host == "localhost";
}

class PosixListener final : public Listener {
 public:
  PosixListener(PosixNetwork& network, FileDescriptor descriptor)
      : network_(network),
        descriptor_(std::move(descriptor)),
        endpoint_(GetLocalEndpoint(descriptor_.get())) {}

  // A poll whose cancellation is not submitted yet keeps the socket open, but no longer listening.
  ~PosixListener() override { shutdown(descriptor_.get(), SHUT_RDWR); }

  Task<Result<std::unique_ptr<Socket>>> Accept() override {
    if (++accept_count_ % kMaxAcceptsPerTurn == 0) co_await network_.executor_.Yield();
    while (true) {
      SocketAddress peer;
      FileDescriptor accepted(
          accept4(descriptor_.get(), peer.get(), &peer.size, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (accepted.is_valid()) {
        if (accept_count_ % kMaxAcceptsPerTurn == 0) ShortenBacklogIfLate(accepted.get());
        co_return network_.MakeSocket(std::move(accepted), peer.ToEndpoint());
      }
      if (const int error = errno; error != EAGAIN && error != EINTR && error != ECONNABORTED) {
        // Errors such as EMFILE persist, and a caller that retries must not occupy the loop.
        co_await network_.executor_.Sleep(kAcceptErrorDelay);
        co_return MakeSystemError(ErrorCode::kUnavailable, error, "accept on",
                                  endpoint_.ToString());
      }
      LengthenBacklog();
      co_await network_.WaitForEvents(descriptor_.get(), POLLIN);
    }
  }

  uint16_t port() const override { return endpoint_.port; }

 private:
  // A client in the backlog has sent its request already. If it times out there and reconnects, a
  // long backlog holds only clients that have left. Beyond a short one they wait in connect
  // instead.
  void ShortenBacklogIfLate(int accepted_descriptor) {
    tcp_info info{};
    socklen_t size = sizeof(info);
    getsockopt(accepted_descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
    // Nothing has been sent since the handshake.
    if (info.tcpi_last_data_sent * 1ms > kMaxBacklogTime) SetBacklog(kShortBacklogLength);
  }

  // Called when the backlog is empty. It doubles for each interval since its last change.
  void LengthenBacklog() {
    if (backlog_length_ == SOMAXCONN) return;
    const int64_t count = (network_.executor_.Now() - backlog_change_time_) / kMaxBacklogTime;
    if (count > 0) SetBacklog(std::min(backlog_length_ << std::min<int64_t>(count, 8), SOMAXCONN));
  }

  void SetBacklog(int length) {
    backlog_change_time_ = network_.executor_.Now();
    if (std::exchange(backlog_length_, length) != length) listen(descriptor_.get(), length);
  }

  PosixNetwork& network_;
  FileDescriptor descriptor_;
  Endpoint endpoint_;
  size_t accept_count_ = 0;
  int backlog_length_ = SOMAXCONN;
  MonotonicTime backlog_change_time_;
};

PosixNetwork::PosixNetwork(Runtime& runtime) : executor_(runtime) {}

Result<std::unique_ptr<Listener>> PosixNetwork::Listen(const Endpoint& endpoint) {
  ASSIGN_OR_RETURN(const auto addresses, ResolveEndpoint(endpoint, 0));
  const SocketAddress& address = addresses.front();
  FileDescriptor descriptor = CreateSocket(address);
  if (!descriptor.is_valid() || bind(descriptor.get(), address.get(), address.size) != 0 ||
      listen(descriptor.get(), SOMAXCONN) != 0) {
    const int error = errno;
    return MakeSystemError(
        error == EADDRINUSE ? ErrorCode::kAlreadyExists : ErrorCode::kUnavailable, error,
        "listen on", endpoint.ToString());
  }
  return std::make_unique<PosixListener>(*this, std::move(descriptor));
}

Task<Result<std::unique_ptr<Socket>>> PosixNetwork::Connect(Endpoint endpoint) {
  CO_ASSIGN_OR_RETURN(const auto addresses, co_await ResolveWithCache(executor_, endpoint));
  int error = 0;
  for (const SocketAddress& address : addresses) {
    FileDescriptor descriptor = CreateSocket(address);
    error = descriptor.is_valid() ? co_await ConnectDescriptor(descriptor.get(), address) : errno;
    if (error == 0) co_return MakeSocket(std::move(descriptor), address.ToEndpoint());
  }
  co_return MakeSystemError(ErrorCode::kUnavailable, error, "connect to", endpoint.ToString());
}

Task<bool> PosixNetwork::IsPortUnused(Endpoint endpoint) {
  if (!IsLoopbackHost(endpoint.host)) co_return false;
  const auto addresses = co_await ResolveWithCache(executor_, endpoint);
  if (!addresses) co_return false;
  // Listen uses the first address too. With SO_REUSEADDR, this socket does not make it fail.
  const SocketAddress& address = addresses->front();
  const FileDescriptor descriptor = CreateSocket(address);
  co_return descriptor.is_valid() && bind(descriptor.get(), address.get(), address.size) == 0;
}

Task<int> PosixNetwork::ConnectDescriptor(int descriptor, const SocketAddress& address) {
  // Repeating the call reports the outcome of the attempt in progress.
  while (connect(descriptor, address.get(), address.size) != 0) {
    if (errno != EINPROGRESS && errno != EALREADY) co_return errno;
    co_await WaitForEvents(descriptor, POLLOUT);
  }
  // Without a listener, a local ephemeral port can connect to itself by TCP simultaneous open.
  co_return GetLocalEndpoint(descriptor) == address.ToEndpoint() ? ECONNREFUSED : 0;
}

bool HasUnacknowledgedBytes(int descriptor) {
  int byte_count = 0;
  return ioctl(descriptor, TIOCOUTQ, &byte_count) != 0 || byte_count > 0;
}

}  // namespace pinkv
