#include "cluster/rpc/peer_network.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/environment/simulation.h"

namespace pinkv {
namespace {

constexpr uint64_t kClusterId = 9;
constexpr uint16_t kPort = 7011;

Task<> EchoRequest(std::unique_ptr<PeerConnection> connection) {
  Result<std::string> request = co_await connection->Receive<std::string>();
  if (request && request->empty()) request = MakeError(ErrorCode::kCorruption, "empty request");
  co_await connection->Reply(std::move(request));
}

class PeerNetworkTest : public testing::Test {
 protected:
  PeerNetworkTest() { scope_.Spawn(peers_.Serve(PeerService::kTransfer, EchoRequest)); }

  Result<std::string> Call(CopyId copy, PeerService service, std::string request) {
    return simulation_.RunTask(machine_, peers_.Call<std::string>({copy, {"host", kPort}}, service,
                                                                  std::move(request), 1s));
  }

  Task<Status> SendRawBytes(std::string bytes) {
    CO_ASSIGN_OR_RETURN(auto socket, co_await machine_.network().Connect({"host", kPort}));
    socket->Send(bytes);
    PeerConnection connection(std::move(socket));
    CO_RETURN_IF_ERROR(co_await connection.Receive<std::string>());
    co_return {};
  }

  Simulation simulation_{1};
  SimulatedMachine& machine_ = simulation_.AddMachine("host");
  PeerNetwork peers_{machine_, machine_.network().Listen({"host", kPort}).value(), kClusterId,
                     CopyId{1}};
  TaskScope scope_{machine_};
};

TEST_F(PeerNetworkTest, DeliversLargeMessage) {
  const std::string request(3 * kMiB, 'x');
  EXPECT_EQ(Call(CopyId{1}, PeerService::kTransfer, request).value(), request);
}

TEST_F(PeerNetworkTest, AllocatesPayloadOnlyForAFrameWithTheRightChecksum) {
  const auto listener = machine_.network().Listen({"host", 1}).value();
  auto socket = simulation_.RunTask(machine_, machine_.network().Connect({"host", 1})).value();
  Socket& raw_socket = *socket;
  PeerConnection sender(std::move(socket));
  PeerConnection receiver(simulation_.RunTask(machine_, listener->Accept()).value());
  std::vector<Buffer> buffers;
  receiver.set_payload_allocator(
      [&](size_t size) { return buffers.emplace_back(Buffer::Allocate(size)); });

  sender.Send(std::string("message"), Buffer::CopyPadded("payload").Slice(0, 7));
  EXPECT_EQ(simulation_.RunTask(machine_, receiver.Receive<std::string>()).value(), "message");
  ASSERT_EQ(buffers.size(), 1);
  EXPECT_EQ(receiver.payload(), "payload");
  EXPECT_EQ(receiver.payload().data(), buffers[0].data());

  const FrameHeader header{.payload_size = 300 * kMiB};
  raw_socket.Send({reinterpret_cast<const char*>(&header), sizeof(header)});
  EXPECT_EQ(simulation_.RunTask(machine_, receiver.Receive<std::string>()).error().message,
            "peer frame has a wrong checksum");
  EXPECT_EQ(buffers.size(), 1);
}

TEST_F(PeerNetworkTest, RejectsAnotherIncarnation) {
  EXPECT_EQ(Call(CopyId{2}, PeerService::kTransfer, "x").error().code, ErrorCode::kNotFound);
}

TEST_F(PeerNetworkTest, RemoteCorruptionIsNotLocalCorruption) {
  EXPECT_EQ(Call(CopyId{1}, PeerService::kTransfer, "").error(),
            (Error{ErrorCode::kUnavailable, "empty request"}));
}

TEST_F(PeerNetworkTest, IdleConnectionsDoNotKeepAPeerWaiting) {
  std::vector<std::unique_ptr<Socket>> idle_sockets(2000);
  for (auto& socket : idle_sockets) {
    socket = simulation_.RunTask(machine_, machine_.network().Connect({"host", kPort})).value();
  }
  EXPECT_EQ(Call(CopyId{1}, PeerService::kTransfer, "x"), "x");
}

TEST_F(PeerNetworkTest, UnservedServiceTimesOut) {
  EXPECT_EQ(Call(CopyId{1}, PeerService::kMigration, "x").error().code, ErrorCode::kTimeout);
}

class PeerAuthenticationTest : public PeerNetworkTest {
 protected:
  // The wire format of the first frame.
  struct Hello {
    uint32_t protocol_version = 1;
    uint64_t cluster_id = kClusterId;
    CopyId receiver{1};
    PeerService service = PeerService::kTransfer;
    std::string nonce = GenerateNonce();
  };
  struct ServerProof {
    std::string nonce;
    std::string proof;
  };

  PeerNetwork CreatePeer(uint16_t port, std::string_view secret) {
    return {machine_,
            machine_.network().Listen({"host", port}).value(),
            kClusterId,
            CopyId{1},
            {.cluster_secret = Secret::Parse(secret).value_or(Secret())}};
  }

  // Returns the reply or the error message.
  std::string CallWithSecrets(std::string_view client_secret, std::string_view server_secret) {
    PeerNetwork client = CreatePeer(1, client_secret);
    PeerNetwork server = CreatePeer(2, server_secret);
    const SpawnedTask task(machine_, server.Serve(PeerService::kTransfer, EchoRequest));
    const auto reply = simulation_.RunTask(
        machine_, client.Call<std::string>({CopyId{1}, {"host", 2}}, PeerService::kTransfer,
                                           std::string("echo"), 1s));
    return reply ? *reply : reply.error().message;
  }

  Task<Result<std::string>> CallWithReflectedProof() {
    CO_ASSIGN_OR_RETURN(auto socket, co_await machine_.network().Connect({"host", 2}));
    PeerConnection connection(std::move(socket));
    connection.Send(Hello{});
    CO_ASSIGN_OR_RETURN(const ServerProof reply, co_await connection.Receive<ServerProof>());
    connection.Send(reply.proof);
    connection.Send(std::string("echo"));
    co_return co_await connection.Receive<std::string>();
  }
};

TEST_F(PeerAuthenticationTest, RequiresTheSameSecretAtBothEnds) {
  EXPECT_EQ(CallWithSecrets("old", "old"), "echo");
  EXPECT_EQ(CallWithSecrets("old\nnew", "new\nold"), "echo");
  EXPECT_EQ(CallWithSecrets("", "old"), "the connecting node has no cluster secret");
  EXPECT_EQ(CallWithSecrets("old", ""), "the accepting node has no cluster secret");
  // In each of these, only one end can reject the other.
  EXPECT_THAT(CallWithSecrets("old", "new\nold"), testing::HasSubstr("secrets differ"));
  EXPECT_THAT(CallWithSecrets("new\nold", "old"), testing::HasSubstr("secrets differ"));
}

TEST_F(PeerAuthenticationTest, WarnsOfAWrongSecretButNotOfACancelledCall) {
  testing::internal::CaptureStderr();
  PeerNetwork client = CreatePeer(1, "secret");
  const PeerNetwork server = CreatePeer(2, "secret");
  for (Duration timeout = 0us; timeout < 2ms; timeout += 20us) {
    (void)simulation_.RunTask(
        machine_, WithTimeout(machine_, timeout,
                              client.Connect({CopyId{1}, {"host", 2}}, PeerService::kTransfer)));
    simulation_.RunFor(10ms);
  }
  EXPECT_EQ(testing::internal::GetCapturedStderr(), "");

  testing::internal::CaptureStderr();
  PeerNetwork other_client = CreatePeer(3, "other");
  EXPECT_FALSE(simulation_.RunTask(
      machine_, other_client.Connect({CopyId{1}, {"host", 2}}, PeerService::kTransfer)));
  simulation_.RunFor(10ms);
  EXPECT_THAT(testing::internal::GetCapturedStderr(), testing::HasSubstr("secrets differ"));
}

TEST_F(PeerAuthenticationTest, RejectsItsOwnProof) {
  PeerNetwork server = CreatePeer(2, "secret");
  const SpawnedTask task(machine_, server.Serve(PeerService::kTransfer, EchoRequest));
  const auto reply = simulation_.RunTask(machine_, CallWithReflectedProof());
  ASSERT_FALSE(reply);
  EXPECT_THAT(reply.error().message, testing::HasSubstr("secrets differ"));
}

TEST(PeerChallengeTest, BindsAProofToTheSubjectAndBothNonces) {
  using enum PeerChallenge::Role;
  const Secret secret = Secret::Parse("secret").value();
  const PeerChallenge challenge{"a", "b", "c"};
  const std::string proof = challenge.ComputeProof(secret, kClient);
  EXPECT_TRUE(challenge.VerifyProof(secret, kClient, proof));
  for (const PeerChallenge& other : std::vector<PeerChallenge>{
           {"x", "b", "c"}, {"a", "x", "c"}, {"a", "b", "x"}, {"ab", "", "c"}}) {
    EXPECT_FALSE(other.VerifyProof(secret, kClient, proof));
  }
}

TEST_F(PeerNetworkTest, RejectsRespClient) {
  const Status status =
      simulation_.RunTask(machine_, SendRawBytes("*2\r\n$3\r\nGET\r\n$1\r\nk\r\n"));
  EXPECT_EQ(status.error().code, ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace pinkv
