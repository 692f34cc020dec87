#include "runtime/security/tls_socket.h"

#include <gmock/gmock.h>

#include <fstream>

#include "runtime/async/combinators.h"
#include "unit/certificate_support.h"
#include "unit/runtime/test_environment.h"
#include "unit/temporary_directory.h"

namespace pinkv {
namespace {

using testing::HasSubstr;

class TlsSocketTest : public RuntimeContractTest {
 protected:
  // Returns the path of a file with a key and its self-signed certificate.
  std::string CreateCertificate(const char* alternative_name = "IP:127.0.0.1",
                                int lifetime_seconds = 3600) {
    const std::string name = fmt::format("certificate{}", ++certificate_count_);
    const PemCertificate pem =
        CreateSelfSignedCertificate({.common_name = name,
                                     .alternative_name = alternative_name,
                                     .expiry_offset = lifetime_seconds * 1s});
    std::string path = fmt::format("{}/{}", directory_.path(), name);
    std::ofstream(path) << pem.certificate << pem.key;
    return path;
  }

  static TlsOptions MakeOptions(const std::string& path) {
    return {.ca_file = path, .certificate_file = path, .key_file = path};
  }

  // Sets `client_` and `server_`. Returns the errors of both handshakes.
  std::string ConnectPair(const TlsOptions& client_options, const TlsOptions& server_options) {
    const auto listener = runtime().network().Listen({"127.0.0.1", 0}).value();
    std::string errors;
    const auto open_socket = [&](size_t index) -> Task<Status> {
      SettingFiles files;
      const auto context =
          TlsContext::Load(files, index == 0 ? client_options : server_options).value();
      Result<std::unique_ptr<Socket>> socket;
      if (index == 0) {
        socket = co_await ConnectSocket(runtime(), {"127.0.0.1", listener->port()}, context);
      } else {
        socket = co_await SecureAcceptedSocket(runtime(), (co_await listener->Accept()).value(),
                                               context);
      }
      if (socket) {
        (index == 0 ? client_ : server_) = std::move(*socket);
      } else {
        errors += socket.error().message;
      }
      co_return {};
    };
    EXPECT_TRUE(RunTask(RunConcurrently(runtime(), 2, 2, open_socket)));
    return errors;
  }

  TemporaryDirectory directory_;
  size_t certificate_count_ = 0;
  TlsOptions options_ = MakeOptions(CreateCertificate());
  std::unique_ptr<Socket> client_;
  std::unique_ptr<Socket> server_;
};

// Counts handshakes per turn, so that the machine's speed and load do not matter.
TEST_P(TlsSocketTest, BurstOfHandshakesIsSpreadOverTurns) {
  if (GetParam() != RuntimeKind::kUring) GTEST_SKIP() << "only a node's loop has time slices";
  constexpr size_t kConnectionCount = 200;
  SettingFiles files;
  const auto context = TlsContext::Load(files, options_).value();
  const auto listener = runtime().network().Listen({"127.0.0.1", 0}).value();
  const Endpoint endpoint{"127.0.0.1", listener->port()};
  const SpawnedTask client(runtime(), ConnectSocket(runtime(), endpoint, context));
  const auto recorder = RunTask(listener->Accept()).value();
  ASSERT_TRUE(RunTask(recorder->Receive()));
  const std::string client_hello(recorder->input());

  std::vector<std::unique_ptr<Socket>> senders;
  std::vector<std::unique_ptr<Socket>> receivers;
  for (size_t index = 0; index < kConnectionCount; ++index) {
    senders.push_back(RunTask(runtime().network().Connect(endpoint)).value());
    senders.back()->Send(client_hello);
    receivers.push_back(RunTask(listener->Accept()).value());
    ASSERT_TRUE(RunTask(receivers.back()->Receive()));
  }
  std::vector<const Socket*> transports;
  TaskScope scope(runtime());
  const auto accept = [&](std::unique_ptr<Socket> socket) -> Task<> {
    (void)co_await SecureAcceptedSocket(runtime(), std::move(socket), context);
  };
  for (auto& receiver : receivers) {
    transports.push_back(receiver.get());
    scope.Spawn(accept(std::move(receiver)));
  }
  const auto count_started = [&] {
    return std::ranges::count_if(transports, [](auto* socket) { return socket->input().empty(); });
  };
  RunTask([]() -> Task<> { co_return; }());
  EXPECT_LT(count_started(), kConnectionCount / 2);
  while (std::cmp_less(count_started(), kConnectionCount)) RunFor(1ms);
}

TEST_P(TlsSocketTest, DeliversAllOutputInOrderUnderBackpressure) {
  ASSERT_EQ(ConnectPair({.ca_file = options_.ca_file}, options_), "");
  const std::string block = MakeRandomBytes(12 * kMiB);
  client_->Send("a");
  client_->SendBuffer(Buffer::CopyPadded(block));
  client_->Send(block);
  client_->Send("z");
  EXPECT_EQ(GetErrorCode(RunTask(WithTimeout(runtime(), 50ms, client_->WaitForOutput(0)))),
            ErrorCode::kTimeout);
  const auto flush_and_close = [&]() -> Task<> {
    EXPECT_TRUE(co_await client_->WaitForOutput(0));
    client_.reset();
  };
  const SpawnedTask sender(runtime(), flush_and_close());
  std::string received;
  while (RunTask(server_->Receive())) {
    received += server_->input();
    server_->Consume(server_->input().size());
  }
  EXPECT_TRUE(received == "a" + block + block + "z");
}

TEST_P(TlsSocketTest, FillsOutputsThatEndWithinRecords) {
  ASSERT_EQ(ConnectPair(options_, options_), "");
  const std::string expected = MakeRandomBytes(kMiB);
  client_->Send(expected);
  std::string actual(expected.size() - 10, '\0');
  for (size_t offset = 0, size = 1; offset < actual.size(); offset += size, size = 2 * size + 1) {
    std::span<char> output =
        std::span(actual).subspan(offset, std::min(size, actual.size() - offset));
    ASSERT_TRUE(RunTask(server_->ReceiveInto(output)));
  }
  ASSERT_TRUE(RunTask(server_->Receive()));
  EXPECT_TRUE(actual + std::string(server_->input()) == expected);
}

TEST_P(TlsSocketTest, LosesNoBytesWhenReceiveIsCancelled) {
  ASSERT_EQ(ConnectPair(options_, options_), "");
  StartAndCancel(server_->Receive());
  client_->Send("request");
  ASSERT_TRUE(RunTask(server_->Receive()));
  EXPECT_EQ(server_->input(), "request");
}

TEST_P(TlsSocketTest, DropsOutputWhenThePeerHasClosed) {
  ASSERT_EQ(ConnectPair(options_, options_), "");
  server_.reset();
  client_->Send(std::string(24 * kMiB, 'x'));
  EXPECT_EQ(GetErrorCode(RunTask(client_->WaitForOutput(0))), ErrorCode::kUnavailable);
  EXPECT_EQ(client_->queued_output_bytes(), 0);
}

TEST_P(TlsSocketTest, VerifiesTheCertificateOfTheServer) {
  const TlsOptions other_host = MakeOptions(CreateCertificate("IP:127.0.0.2"));
  const TlsOptions expired = MakeOptions(CreateCertificate("IP:127.0.0.1", -3600));
  EXPECT_THAT(ConnectPair(other_host, other_host), HasSubstr("IP address mismatch"));
  EXPECT_THAT(ConnectPair(expired, expired), HasSubstr("certificate has expired"));
  EXPECT_THAT(ConnectPair(other_host, options_), HasSubstr("self-signed certificate"));
}

TEST_P(TlsSocketTest, VerifiesTheCertificateOfTheClient) {
  options_.requires_client_certificate = true;
  TlsOptions untrusted = MakeOptions(CreateCertificate());
  untrusted.ca_file = options_.ca_file;
  EXPECT_THAT(ConnectPair({.ca_file = options_.ca_file}, options_),
              HasSubstr("did not return a certificate"));
  EXPECT_THAT(ConnectPair(untrusted, options_), HasSubstr("self-signed certificate"));
  EXPECT_EQ(ConnectPair(options_, options_), "");
}

INSTANTIATE_TEST_SUITE_P(Runtimes, TlsSocketTest, kAllRuntimes);

}  // namespace
}  // namespace pinkv
