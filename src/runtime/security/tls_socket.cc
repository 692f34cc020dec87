// OpenSSL makes no system call here: its BIO reads from and appends to the memory buffers of the
// wrapped socket, the transport.
//
// Invariant: after the first failure of an SSL function, none is called again on that session. The
// peer's close_notify is no failure: like a FIN, it ends only the input.
#include "runtime/security/tls_socket.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <array>

#include "base/check.h"
#include "runtime/async/eager_start.h"
#include "runtime/async/socket_buffers.h"
#include "runtime/async/synchronization.h"
#include "runtime/async/task_scope.h"

namespace pinkv {
namespace {

// About 100 microseconds of encryption.
constexpr size_t kMaxEncryptedBytesPerStep = 256 * kKiB;
constexpr const char* kClosedByPeer = "closed by peer";

int ReadFromTransport(BIO* bio, char* data, size_t capacity, size_t* size) {
  auto& transport = *static_cast<Socket*>(BIO_get_data(bio));
  BIO_clear_retry_flags(bio);
  *size = transport.input().copy(data, capacity);
  transport.Consume(*size);
  if (*size > 0) return 1;
  BIO_set_retry_read(bio);
  return 0;
}

int WriteToTransport(BIO* bio, const char* data, size_t size, size_t* written_size) {
  static_cast<Socket*>(BIO_get_data(bio))->Send({data, size});
  *written_size = size;
  return 1;
}

OpenSslPointer<BIO_METHOD> CreateTransportMethod() {
  OpenSslPointer<BIO_METHOD> method(BIO_meth_new(BIO_TYPE_SOURCE_SINK, "transport"), BIO_meth_free);
  PINKV_CHECK(method != nullptr);
  BIO_meth_set_read_ex(method.get(), ReadFromTransport);
  BIO_meth_set_write_ex(method.get(), WriteToTransport);
  BIO_meth_set_ctrl(method.get(), [](BIO*, int command, int64_t, void*) -> int64_t {
    return command == BIO_CTRL_FLUSH ? 1 : 0;
  });
  return method;
}

class TlsSocket final : public Socket {
 public:
  TlsSocket(Executor& executor, std::unique_ptr<Socket> transport, OpenSslPointer<SSL> session)
      : executor_(executor),
        transport_(std::move(transport)),
        session_(std::move(session)),
        input_ended_(executor),
        output_queued_(executor),
        output_encrypted_(executor),
        scope_(executor) {
    // One table for all sockets stays in the CPU's cache. Sockets may outlive static objects.
    static const BIO_METHOD* const kTransportMethod = CreateTransportMethod().release();
    BIO* bio = BIO_new(kTransportMethod);
    PINKV_CHECK(bio != nullptr);
    BIO_set_data(bio, transport_.get());
    SSL_set_bio(session_.get(), bio, bio);
  }

  Task<Status> PerformHandshake() {
    while (true) {
      // A step takes up to a few milliseconds, and thousands of peers may be ready for one.
      if (executor_.IsTimeSliceOver()) co_await executor_.Yield();
      ERR_clear_error();
      const int result = SSL_do_handshake(session_.get());
      if (result == 1) break;
      if (SSL_get_error(session_.get(), result) != SSL_ERROR_WANT_READ) {
        RecordFailure();
        (void)co_await transport_->WaitForOutput(0);  // The alert tells the peer the cause.
        co_return status_;
      }
      if (const Status status = co_await transport_->Receive(); !status) {
        co_return MakeError(
            SSL_is_server(session_.get()) == 1 ? ErrorCode::kAborted : ErrorCode::kUnavailable,
            "TLS handshake: {}", status.error());
      }
    }
    ERR_clear_error();  // SSL_get_error requires an empty queue, and each later failure clears it.
    scope_.Spawn(EncryptOutput());
    co_return {};
  }

  bool HasRejectedCertificate() const { return SSL_get_verify_result(session_.get()) != X509_V_OK; }

  Task<Status> Receive() override {
    BeginReceive();
    for (DecryptInput(); input_.unpublished_size() == 0; DecryptInput()) {
      CO_RETURN_IF_ERROR(GetInputStatus());
      CO_RETURN_IF_ERROR(co_await transport_->Receive());
    }
    input_.Publish();
    co_return {};
  }

  ReceiveOutcome TryReceive(InputListener& listener) override {
    BeginReceive();
    for (DecryptInput(); input_.unpublished_size() == 0; DecryptInput()) {
      if (!IsInputOpen()) return ReceiveOutcome::kEnded;
      const ReceiveOutcome outcome = transport_->TryReceive(listener);
      if (outcome != ReceiveOutcome::kReceived) return outcome;
    }
    input_.Publish();
    return ReceiveOutcome::kReceived;
  }

  void CancelReceive() override { transport_->CancelReceive(); }
  void SetInputPaused(bool is_paused) override { transport_->SetInputPaused(is_paused); }

  Task<Status> ReceiveInto(std::span<char>& output) override {
    input_.MoveTo(output);
    for (DecryptInput(output); !output.empty(); DecryptInput(output)) {
      CO_RETURN_IF_ERROR(GetInputStatus());
      CO_RETURN_IF_ERROR(co_await transport_->Receive());
    }
    co_return {};
  }

  std::string_view input() const override { return input_.view(); }
  void Consume(size_t size) override { input_.Consume(size); }
  const InputTimer* FindInputTimer() const override { return transport_->FindInputTimer(); }

  Task<> WaitForPeerClose() override {
    bool is_transport_closed = false;
    const auto watch_transport = [&]() -> Task<> {
      co_await transport_->WaitForPeerClose();
      is_transport_closed = true;
      input_ended_.NotifyAll();
    };
    Task<> transport_watch = watch_transport();
    StartEagerly(transport_watch);
    while (IsInputOpen() && !is_transport_closed) co_await input_ended_.Wait();
  }

  size_t BufferInput(size_t byte_count) override {
    while (IsInputOpen() && input_.unpublished_size() < byte_count &&
           transport_->BufferInput(1) > 0) {
      transport_->PublishBufferedInput();
      DecryptInput();
    }
    return input_.unpublished_size();
  }

  Task<> WaitForMoreInput(size_t byte_count) override {
    if (input_.unpublished_size() > byte_count) co_return;
    co_await (IsInputOpen() ? transport_->WaitForMoreInput(0) : Socket::WaitForMoreInput(0));
  }

  void Send(std::string_view bytes) override {
    output_.Append(bytes);
    output_queued_.NotifyAll();
  }

  void SendBuffer(Buffer bytes) override {
    output_.AppendBuffer(std::move(bytes));
    output_queued_.NotifyAll();
  }

  bool HasUnacknowledgedOutput() const override {
    return !output_.empty() || transport_->HasUnacknowledgedOutput();
  }

  size_t queued_output_bytes() const override {
    return output_.size() + transport_->queued_output_bytes();
  }

  Task<Status> WaitForOutput(size_t max_queued_bytes) override {
    while (!output_.empty() && queued_output_bytes() > max_queued_bytes) {
      co_await output_encrypted_.Wait();
    }
    CO_RETURN_IF_ERROR(status_);
    co_return co_await transport_->WaitForOutput(max_queued_bytes);
  }

  void LimitUnsentBytes(size_t byte_count) override { transport_->LimitUnsentBytes(byte_count); }
  void LimitReceiveWindow(size_t byte_count) override {
    transport_->LimitReceiveWindow(byte_count);
  }

  Endpoint GetPeerEndpoint() const override { return transport_->GetPeerEndpoint(); }

 private:
  bool IsInputOpen() const { return status_ && !has_close_notify_; }

  Status GetInputStatus() const {
    return status_ && has_close_notify_ ? MakeConnectionError(kClosedByPeer) : status_;
  }

  void BeginReceive() {
    input_.InvalidateViews();
    if (input_.unpublished_size() > 0) transport_->PublishInputTimes();
  }

  // Returns the number of bytes written to `output`, which is 0 if the record is incomplete.
  size_t DecryptRecord(std::span<char> output) {
    size_t size = 0;
    const int result = SSL_read_ex(session_.get(), output.data(), output.size(), &size);
    has_pending_plaintext_ =
        result == 1 && size == output.size() && SSL_pending(session_.get()) > 0;
    if (result == 1) return size;
    const int error = SSL_get_error(session_.get(), 0);
    if (error == SSL_ERROR_ZERO_RETURN) {
      has_close_notify_ = true;
      input_ended_.NotifyAll();
    } else if (error != SSL_ERROR_WANT_READ) {
      RecordFailure();
    }
    return 0;
  }

  bool CanDecrypt() const {
    return IsInputOpen() && (has_pending_plaintext_ || !transport_->input().empty());
  }

  void DecryptInput() {
    std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> record;
    while (CanDecrypt()) input_.Append({record.data(), DecryptRecord(record)});
  }

  // The rest of the last record stays inside OpenSSL.
  void DecryptInput(std::span<char>& output) {
    while (!output.empty() && CanDecrypt()) output = output.subspan(DecryptRecord(output));
  }

  // Waits for the end of the turn, so that small messages share one record.
  Task<> EncryptOutput() {
    while (true) {
      while (output_.empty()) co_await output_queued_.Wait();
      co_await executor_.WaitForEndOfTurn();
      EncryptNextBytes();
      output_encrypted_.NotifyAll();
      if (output_.empty() && transport_->queued_output_bytes() <= kMaxEncryptedBytesPerStep)
        continue;
      if (!co_await transport_->WaitForOutput(kMaxEncryptedBytesPerStep)) output_.Clear();
      output_encrypted_.NotifyAll();
    }
  }

  void EncryptNextBytes() {
    for (size_t budget = kMaxEncryptedBytesPerStep; budget > 0 && status_ && !output_.empty();) {
      const iovec part = output_.GetNextParts().front();
      size_t size = 0;
      if (SSL_write_ex(session_.get(), part.iov_base, std::min(part.iov_len, budget), &size) != 1) {
        RecordFailure();
      }
      output_.Consume(size);
      budget -= size;
    }
    if (!status_) output_.Clear();
  }

  void RecordFailure() {
    std::string cause = ERR_peek_error() != 0 ? TakeOpenSslError() : kClosedByPeer;
    if (const auto result = SSL_get_verify_result(session_.get()); result != X509_V_OK) {
      cause += fmt::format(" ({})", X509_verify_cert_error_string(result));
    }
    status_ = MakeConnectionError(cause);
    input_ended_.NotifyAll();
  }

  Status MakeConnectionError(std::string_view cause) const {
    return MakeError(ErrorCode::kUnavailable, "TLS connection to {}: {}",
                     GetPeerEndpoint().ToString(), cause);
  }

  Executor& executor_;
  std::unique_ptr<Socket> transport_;
  OpenSslPointer<SSL> session_;
  Status status_;
  bool has_pending_plaintext_ = false;  // OpenSSL holds the rest of a decrypted record.
  bool has_close_notify_ = false;
  InputBuffer input_;
  OutputQueue output_;  // Not encrypted yet.
  Notifier input_ended_;
  Notifier output_queued_;
  Notifier output_encrypted_;
  TaskScope scope_;
};

Task<Result<std::unique_ptr<Socket>>> StartTls(Executor& executor,
                                               std::unique_ptr<Socket> transport,
                                               OpenSslPointer<SSL> session) {
  auto socket = std::make_unique<TlsSocket>(executor, std::move(transport), std::move(session));
  CO_RETURN_IF_ERROR(co_await socket->PerformHandshake());
  co_return socket;
}

}  // namespace

Task<Result<std::unique_ptr<Socket>>> SecureAcceptedSocket(Executor& executor,
                                                           std::unique_ptr<Socket> socket,
                                                           SharedTlsContext context) {
  if (!context) co_return socket;
  if (executor.IsTimeSliceOver()) co_await executor.Yield();
  co_return co_await StartTls(executor, std::move(socket), context->CreateServerSession());
}

Task<Result<std::unique_ptr<Socket>>> ConnectSocket(Runtime& runtime, Endpoint endpoint,
                                                    SharedTlsContext context) {
  CO_ASSIGN_OR_RETURN(auto socket, co_await runtime.network().Connect(endpoint));
  if (!context) co_return socket;
  CO_ASSIGN_OR_RETURN(auto session, context->CreateClientSession(endpoint.host));
  co_return co_await StartTls(runtime, std::move(socket), std::move(session));
}

Task<Status> CheckServerCertificate(Runtime& runtime, Endpoint endpoint, SharedTlsContext context) {
  auto transport = co_await runtime.network().Connect(endpoint);
  auto session = context->CreateClientSession(endpoint.host);
  if (!transport || !session) co_return {};
  TlsSocket socket(runtime, std::move(*transport), std::move(*session));
  const Status status = co_await socket.PerformHandshake();
  co_return socket.HasRejectedCertificate() ? status : Status();
}

}  // namespace pinkv
