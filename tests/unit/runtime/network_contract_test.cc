#include "runtime/async/combinators.h"
#include "unit/runtime/test_environment.h"

namespace pinkv {
namespace {

Task<Status> ReceiveAtLeast(Socket& socket, size_t size) {
  while (socket.input().size() < size) CO_RETURN_IF_ERROR(co_await socket.Receive());
  co_return Status();
}

class NetworkContractTest : public RuntimeContractTest {
 protected:
  Network& network = runtime().network();
  std::unique_ptr<Listener> listener = network.Listen({"127.0.0.1", 0}).value();
  const Endpoint endpoint{"127.0.0.1", listener->port()};
  std::unique_ptr<Socket> client = RunTask(network.Connect(endpoint)).value();
  std::unique_ptr<Socket> server = RunTask(listener->Accept()).value();
};

TEST_P(NetworkContractTest, ReportsPeerEndpoints) {
  EXPECT_EQ(client->GetPeerEndpoint(), endpoint);
  EXPECT_EQ(server->GetPeerEndpoint().host, "127.0.0.1");
  EXPECT_EQ(RunTask(network.Connect({"localhost", endpoint.port})).value()->GetPeerEndpoint(),
            endpoint);
}

TEST_P(NetworkContractTest, PortIsUnusedOnceItsListenerIsClosed) {
  EXPECT_FALSE(RunTask(network.IsPortUnused(endpoint)));
  listener.reset();
  EXPECT_TRUE(RunTask(network.IsPortUnused(endpoint)));
  EXPECT_TRUE(network.Listen(endpoint));
}

TEST_P(NetworkContractTest, RefusalAtAnotherAddressThanLoopbackProvesNoUnusedPort) {
  listener.reset();
  // Linux refuses this connection at once, as a firewall would for a remote address.
  const Endpoint other{"0.0.0.0", endpoint.port};
  ASSERT_FALSE(RunTask(network.Connect(other)));
  EXPECT_FALSE(RunTask(network.IsPortUnused(other)));
}

TEST_P(NetworkContractTest, PreservesOrderOfCopiedAndReferencedBytes) {
  const std::string expected = MakeRandomBytes(24 * kMiB);
  const Buffer source = Buffer::CopyPadded(expected);
  SeededRandom random(1);
  const auto send = [&]() -> Task<Status> {
    for (size_t offset = 0, size = 0; offset < expected.size(); offset += size) {
      size = std::min(expected.size() - offset, random.DrawBelow(4000));
      if (random.DrawBool(0.5)) {
        client->Send(source.view().substr(offset, size));
      } else {
        client->SendBuffer(source.Slice(offset, size));
      }
      if (random.DrawBool(0.0005)) CO_RETURN_IF_ERROR(co_await client->WaitForOutput(kMiB));
    }
    co_return Status();
  };
  const SpawnedTask sender(runtime(), send());
  std::string actual;
  while (actual.size() + server->input().size() < expected.size()) {
    ASSERT_TRUE(RunTask(server->Receive()));
    const size_t size = random.DrawBelow(server->input().size() + 1);
    actual += server->input().substr(0, size);
    server->Consume(size);
    if (random.DrawBool(0.2)) RunFor(100us);
  }
  actual += server->input();
  EXPECT_TRUE(actual == expected);
}

TEST_P(NetworkContractTest, DeferredInputIsCompleteAfterBackpressureAndBeforeItsEnd) {
  const auto sender = RunTask(network.Connect(endpoint)).value();
  const auto receiver = RunTask(listener->Accept()).value();
  receiver->DeferInputToTick();
  const std::string expected = MakeRandomBytes(16 * kMiB);
  sender->Send(expected);
  RunFor(20ms);
  ASSERT_TRUE(RunTask(ReceiveAtLeast(*receiver, expected.size())));
  EXPECT_TRUE(receiver->input() == expected);

  auto closing_sender = RunTask(network.Connect(endpoint)).value();
  const auto late_receiver = RunTask(listener->Accept()).value();
  late_receiver->DeferInputToTick();
  closing_sender->Send("last");
  ASSERT_TRUE(RunTask(closing_sender->WaitForOutput(0)));
  closing_sender.reset();
  RunTask(late_receiver->WaitForPeerClose());
  EXPECT_EQ(GetErrorCode(RunTask(ReceiveAtLeast(*late_receiver, 5))), ErrorCode::kUnavailable);
  EXPECT_EQ(late_receiver->input(), "last");
}

TEST_P(NetworkContractTest, BufferedInputRevealsACloseAndKeepsViewsAndOrder) {
  if (GetParam() == RuntimeKind::kPoll) GTEST_SKIP() << "only a node's sockets buffer input";
  for (const bool is_paused : {false, true}) {
    auto sender = RunTask(network.Connect(endpoint)).value();
    const auto receiver = RunTask(listener->Accept()).value();
    receiver->DeferInputToTick();
    sender->Send("first");
    ASSERT_TRUE(RunTask(ReceiveAtLeast(*receiver, 5)));
    const std::string_view view = receiver->input();
    receiver->SetInputPaused(is_paused);
    const std::string expected = MakeRandomBytes(16 * kMiB);
    sender->Send(expected);
    const auto buffer_input = [&]() -> Task<> {
      for (size_t size = 0;; co_await runtime().Yield()) {
        co_await receiver->WaitForMoreInput(size);
        size = receiver->BufferInput(size + 64 * kKiB);
      }
    };
    TaskScope scope(runtime());
    scope.Spawn(buffer_input());
    ASSERT_TRUE(RunTask(sender->WaitForOutput(0)));
    sender.reset();
    RunTask(receiver->WaitForPeerClose());
    scope.CancelAll();
    EXPECT_EQ(view, "first");
    EXPECT_EQ(receiver->input(), "first");
    receiver->Consume(5);
    ASSERT_TRUE(RunTask(ReceiveAtLeast(*receiver, expected.size())));
    EXPECT_TRUE(receiver->input() == expected);
  }
}

TEST_P(NetworkContractTest, CallsListenerOnceAfterPendingReceive) {
  struct CountingListener final : InputListener {
    void HandleReadableSocket() override { ++call_count; }
    int call_count = 0;
  } input_listener;
  const auto send_and_wait = [&](std::string_view bytes) {
    client->Send(bytes);
    ASSERT_TRUE(RunTask(client->WaitForOutput(0)));
    RunFor(20ms);
  };
  EXPECT_EQ(server->TryReceive(input_listener), ReceiveOutcome::kPending);
  send_and_wait("a");
  send_and_wait("b");
  EXPECT_EQ(input_listener.call_count, 1);
  EXPECT_EQ(server->TryReceive(input_listener), ReceiveOutcome::kReceived);
  EXPECT_EQ(server->input(), "ab");

  EXPECT_EQ(server->TryReceive(input_listener), ReceiveOutcome::kPending);
  server->CancelReceive();
  send_and_wait("c");
  EXPECT_EQ(input_listener.call_count, 1);
  EXPECT_EQ(server->TryReceive(input_listener), ReceiveOutcome::kReceived);

  EXPECT_EQ(server->TryReceive(input_listener), ReceiveOutcome::kPending);
  client.reset();
  RunTask(server->WaitForPeerClose());
  RunFor(1ms);
  EXPECT_EQ(input_listener.call_count, 2);
  EXPECT_EQ(server->TryReceive(input_listener), ReceiveOutcome::kEnded);
  EXPECT_EQ(server->input(), "abc");
}

// With send threads, these are bursts: complete, partial, blocked, and pending at the close.
TEST_P(NetworkContractTest, ManyClientsGetTheirRepliesInOrder) {
  constexpr size_t kClientCount = 100;
  std::vector<std::unique_ptr<Socket>> clients;
  std::vector<std::unique_ptr<Socket>> servers;
  for (size_t index = 0; index < kClientCount; ++index) {
    clients.push_back(RunTask(network.Connect(endpoint)).value());
    servers.push_back(RunTask(listener->Accept()).value());
    servers.back()->DeferInputToTick();
    servers.back()->LimitUnsentBytes(16 * kKiB);
  }
  std::string expected;
  for (const size_t size : {size_t{10}, 3 * kKiB, kMiB, size_t{1}}) {
    const std::string bytes = MakeRandomBytes(size);
    expected += bytes;
    for (const auto& socket : servers) socket->Send(bytes);
    RunFor(10ms);
  }
  for (const auto& socket : clients) {
    ASSERT_TRUE(RunTask(ReceiveAtLeast(*socket, expected.size())));
    EXPECT_TRUE(socket->input() == expected);
  }
  for (const auto& socket : servers) socket->Send(expected);
  RunFor(0s);
  servers.clear();
  for (const auto& socket : clients) {
    EXPECT_EQ(GetErrorCode(RunTask(ReceiveAtLeast(*socket, SIZE_MAX))), ErrorCode::kUnavailable);
  }
}

TEST_P(NetworkContractTest, FillsOutputsInOrderWithoutReadAhead) {
  const std::string expected = MakeRandomBytes(24 * kMiB);
  client->Send(std::string_view(expected).substr(0, 100));
  ASSERT_TRUE(RunTask(server->Receive()));
  server->DisableReadAhead();
  client->Send(std::string_view(expected).substr(100));
  std::string actual(expected.size(), '\0');
  SeededRandom random(1);
  for (size_t offset = 0, size = 0; offset < expected.size(); offset += size) {
    size =
        std::min(expected.size() - offset, random.DrawBelow(random.DrawBool(0.2) ? 3 * kMiB : 50));
    std::span<char> output(actual.data() + offset, size);
    server->LimitReceiveWindow(128 * kKiB);
    (void)RunTask(WithTimeout(runtime(), 1us, server->ReceiveInto(output)));
    ASSERT_TRUE(RunTask(server->ReceiveInto(output)));
  }
  EXPECT_TRUE(actual == expected);

  client->Send("end");
  ASSERT_TRUE(RunTask(client->WaitForOutput(0)));
  std::span<char> output(actual.data(), 1000);
  StartAndCancel(server->ReceiveInto(output));
  client.reset();
  EXPECT_EQ(GetErrorCode(RunTask(server->ReceiveInto(output))), ErrorCode::kUnavailable);
  EXPECT_TRUE(actual.starts_with("end"));
  server.reset();
}

TEST_P(NetworkContractTest, AccumulatesLargeInput) {
  const std::string expected = MakeRandomBytes(64 * kMiB);
  client->Send(expected);
  ASSERT_TRUE(RunTask(ReceiveAtLeast(*server, expected.size())));
  EXPECT_TRUE(server->input() == expected);
}

TEST_P(NetworkContractTest, ViewsStayValidUntilNextReceive) {
  client->Send("first");
  ASSERT_TRUE(RunTask(ReceiveAtLeast(*server, 5)));
  const std::string_view view = server->input();
  server->Consume(4);
  client->Send(std::string(100'000, 'x'));
  RunFor(10ms);
  EXPECT_EQ(view, "first");
  EXPECT_EQ(server->input(), "t");
}

TEST_P(NetworkContractTest, CancelledReceiveAndAcceptLoseNothing) {
  StartAndCancel(listener->Accept());
  client = RunTask(network.Connect(endpoint)).value();
  server = RunTask(listener->Accept()).value();
  StartAndCancel(server->Receive());
  client->Send("x");
  RunFor(5ms);
  ASSERT_TRUE(RunTask(server->Receive()));
  EXPECT_EQ(server->input(), "x");
}

TEST_P(NetworkContractTest, ReceiverThatStopsBlocksSenderUntilItResumes) {
  constexpr size_t kSize = 64 * kMiB;
  client->Send(std::string(kSize, 'x'));
  ASSERT_TRUE(RunTask(server->Receive()));
  EXPECT_EQ(GetErrorCode(RunTask(WithTimeout(runtime(), 200ms, client->WaitForOutput(0)))),
            ErrorCode::kTimeout);
  ASSERT_TRUE(RunTask(ReceiveAtLeast(*server, kSize)));
  EXPECT_TRUE(RunTask(client->WaitForOutput(0)));
}

TEST_P(NetworkContractTest, CloseDeliversOnlyAcceptedOutput) {
  client->Send("accepted");
  ASSERT_TRUE(RunTask(client->WaitForOutput(0)));
  client->Send("discarded");
  client.reset();
  EXPECT_EQ(GetErrorCode(RunTask(ReceiveAtLeast(*server, 100))), ErrorCode::kUnavailable);
  EXPECT_EQ(server->input(), "accepted");
  EXPECT_EQ(GetErrorCode(RunTask(server->Receive())), ErrorCode::kUnavailable);
}

TEST_P(NetworkContractTest, BlockedSenderFailsWhenPeerCloses) {
  client->Send(std::string(32 * kMiB, 'x'));
  RunFor(10ms);
  server.reset();
  EXPECT_EQ(GetErrorCode(RunTask(client->WaitForOutput(0))), ErrorCode::kUnavailable);
  EXPECT_EQ(GetErrorCode(RunTask(client->Receive())), ErrorCode::kUnavailable);
  client->Send("dropped");
  EXPECT_EQ(client->queued_output_bytes(), 0);
}

TEST_P(NetworkContractTest, ClosingBlockedSenderEndsStream) {
  client->Send(std::string(32 * kMiB, 'x'));
  RunFor(10ms);
  client.reset();
  EXPECT_EQ(GetErrorCode(RunTask(ReceiveAtLeast(*server, 32 * kMiB))), ErrorCode::kUnavailable);
}

TEST_P(NetworkContractTest, DestroyedListenerReleasesPortAtOnce) {
  EXPECT_EQ(GetErrorCode(network.Listen(endpoint)), ErrorCode::kAlreadyExists);
  StartAndCancel(listener->Accept());
  listener.reset();
  EXPECT_TRUE(network.Listen(endpoint));
  EXPECT_EQ(GetErrorCode(RunTask(network.Connect(endpoint))), ErrorCode::kUnavailable);
}

TEST_P(NetworkContractTest, ServesMoreConnectionsThanReceiveBuffers) {
  std::vector<std::unique_ptr<Socket>> clients;
  std::vector<std::unique_ptr<Socket>> servers;
  for (int index = 0; index < 300; ++index) {
    clients.push_back(RunTask(network.Connect(endpoint)).value());
    servers.push_back(RunTask(listener->Accept()).value());
  }
  const auto exchange_message = [&](size_t index) -> Task<Status> {
    const std::string message = MakeRandomBytes(40'000);
    clients[index]->Send(message);
    CO_RETURN_IF_ERROR(co_await ReceiveAtLeast(*servers[index], message.size()));
    EXPECT_TRUE(servers[index]->input() == message);
    co_return Status();
  };
  EXPECT_TRUE(
      RunTask(RunConcurrently(runtime(), clients.size(), clients.size(), exchange_message)));
}

INSTANTIATE_TEST_SUITE_P(, NetworkContractTest,
                         testing::Values(RuntimeKind::kUring, RuntimeKind::kSimulated,
                                         RuntimeKind::kSendThreads, RuntimeKind::kPoll),
                         testing::PrintToStringParamName());

TEST(ParseEndpointTest, AcceptsNamesAndAddresses) {
  EXPECT_EQ(ParseEndpoint("node-1:7000").value(), (Endpoint{"node-1", 7000}));
  EXPECT_EQ(ParseEndpoint("[::1]:65535").value(), (Endpoint{"::1", 65535}));
  EXPECT_EQ(ParseEndpoint(Endpoint{"::1", 1}.ToString()).value(), (Endpoint{"::1", 1}));
}

TEST(ParseEndpointTest, PasswordIsRefusedAndNotQuoted) {
  for (const char* text : {"redis://:hunter2@a:1", "user:hunter2@a:1"}) {
    const Result<Endpoint> endpoint = ParseEndpoint(text);
    ASSERT_EQ(GetErrorCode(endpoint), ErrorCode::kInvalidArgument) << text;
    EXPECT_FALSE(endpoint.error().message.contains("hunter2")) << text;
  }
}

TEST(ParseEndpointTest, RejectsMalformedText) {
  for (const char* text :
       {"", "a", "a:", ":1", "[]:1", "a:65536", "a:-1", "a:1x", "a b:1", "http://a:1"}) {
    EXPECT_EQ(GetErrorCode(ParseEndpoint(text)), ErrorCode::kInvalidArgument) << text;
  }
}

}  // namespace
}  // namespace pinkv
