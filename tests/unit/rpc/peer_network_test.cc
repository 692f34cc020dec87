#include "rpc/peer_network.h"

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

TEST_F(PeerNetworkTest, RejectsAnotherIncarnation) {
  EXPECT_EQ(Call(CopyId{2}, PeerService::kTransfer, "x").error().code, ErrorCode::kNotFound);
}

TEST_F(PeerNetworkTest, RemoteCorruptionIsNotLocalCorruption) {
  EXPECT_EQ(Call(CopyId{1}, PeerService::kTransfer, "").error(),
            (Error{ErrorCode::kUnavailable, "empty request"}));
}

TEST_F(PeerNetworkTest, UnservedServiceTimesOut) {
  EXPECT_EQ(Call(CopyId{1}, PeerService::kMigration, "x").error().code, ErrorCode::kTimeout);
}

TEST_F(PeerNetworkTest, RejectsRespClient) {
  const Status status =
      simulation_.RunTask(machine_, SendRawBytes("*2\r\n$3\r\nGET\r\n$1\r\nk\r\n"));
  EXPECT_EQ(status.error().code, ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace pinkv
