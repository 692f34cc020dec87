#include "io/tls_socket.h"

#include <gmock/gmock.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "io/combinators.h"
#include "unit/io/test_environment.h"
#include "unit/temporary_directory.h"

namespace pinkv {
namespace {

using testing::HasSubstr;

class TlsSocketTest : public RuntimeContractTest {
 protected:
  // Returns the path of a file with a key and its self-signed certificate.
  std::string CreateCertificate(const char* alternative_name = "IP:127.0.0.1",
                                int lifetime_seconds = 3600) {
    const OpenSslPointer<EVP_PKEY> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"),
                                       EVP_PKEY_free);
    const OpenSslPointer<X509> certificate(X509_new(), X509_free);
    const std::string name = fmt::format("certificate{}", ++certificate_count_);
    X509_NAME* subject = X509_get_subject_name(certificate.get());
    X509_NAME_add_entry_by_txt(subject, "CN", MBSTRING_ASC,
                               reinterpret_cast<const uint8_t*>(name.c_str()), -1, -1, 0);
    X509_set_issuer_name(certificate.get(), subject);
    X509_set_version(certificate.get(), X509_VERSION_3);
    X509_gmtime_adj(X509_getm_notBefore(certificate.get()), -7200);
    X509_gmtime_adj(X509_getm_notAfter(certificate.get()), lifetime_seconds);
    X509_set_pubkey(certificate.get(), key.get());
    const OpenSslPointer<X509_EXTENSION> extension(
        X509V3_EXT_conf_nid(nullptr, nullptr, NID_subject_alt_name, alternative_name),
        X509_EXTENSION_free);
    X509_add_ext(certificate.get(), extension.get(), -1);
    EXPECT_GT(X509_sign(certificate.get(), key.get(), EVP_sha256()), 0);
    std::string path = fmt::format("{}/{}", directory_.path(), name);
    const OpenSslPointer<BIO> file(BIO_new_file(path.c_str(), "w"), BIO_free_all);
    PEM_write_bio_X509(file.get(), certificate.get());
    PEM_write_bio_PrivateKey(file.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr);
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
      const auto context = TlsContext::Load(index == 0 ? client_options : server_options).value();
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
