#include "server/connection/access_control.h"

#include <set>

#include "client_fixture.h"
#include "node/admin/admin_client.h"
#include "server/connection/server_command.h"

namespace pinkv {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

class AccessControlTest : public ClientTest {
 protected:
  AccessControlTest() {
    security_.application_password = Secret::Parse("application\nrotated").value();
    security_.readonly_password = Secret::Parse("reader").value();
    security_.admin_password = Secret::Parse("administrator").value();
    security_.peers.cluster_secret = Secret::Parse("cluster").value();
  }

  TestClient LogIn(const std::string& credentials) {
    TestClient client = Connect(GetPrimary());
    EXPECT_EQ(client.Call("AUTH " + credentials), "OK");
    return client;
  }
};

TEST_F(AccessControlTest, PermitsOnlyTheHandshakeBeforeAuthentication) {
  const AccessControl access(security_, machine_.Now());
  const ServerCommandTable table;
  std::set<std::string_view> names;
  for (const CommandTable::Entry& entry : table.entries()) {
    if (entry.subcommands.empty() && access.Permits(entry.command))
      names.insert(entry.command.name);
    for (const Command& subcommand : entry.subcommands) {
      if (access.Permits(subcommand)) names.insert(subcommand.name);
    }
  }
  EXPECT_THAT(
      names, ElementsAre("auth", "hello", "nodeauth|challenge", "nodeauth|proof", "quit", "reset"));
  for (const Endpoint& endpoint : {GetPrimary(), Endpoint{"n1", 7000}}) {
    EXPECT_THAT(Connect(endpoint).CallPipeline(
                    {"GET b", "PING", "COMMAND", "HELLO", "HELLO 3", "MULTI", "PINKV STATUS"}),
                testing::Each(StartsWith("NOAUTH")));
  }
}

TEST_F(AccessControlTest, ChecksThePasswordOfTheNamedUser) {
  TestClient client = Connect(GetPrimary());
  EXPECT_THAT(
      client.CallPipeline({"AUTH applicatio", "AUTH ", "AUTH admin application",
                           "AUTH node cluster", "HELLO 3 AUTH default reader", "NODEAUTH PROOF x"}),
      testing::Each(StartsWith("WRONGPASS")));
  EXPECT_THAT(
      client.CallPipeline({"GET b", "AUTH rotated", "AUTH admin x", "ACL WHOAMI",
                           "HELLO 3 AUTH readonly reader", "CLIENT INFO", "RESET", "GET b"}),
      ElementsAre(StartsWith("NOAUTH"), "OK", StartsWith("WRONGPASS"), "default",
                  HasSubstr("proto 3"), HasSubstr("user=readonly"), "RESET", StartsWith("NOAUTH")));
}

TEST_F(AccessControlTest, ReservesAdministrationForTheAdministrator) {
  const std::vector<std::string> commands = {"PINKV STATUS", "FLUSHALL", "SLOWLOG GET",
                                             "CLIENT LIST"};
  TestClient application = LogIn("application");
  TestClient reader = LogIn("readonly reader");
  TestClient administrator = LogIn("admin administrator");
  EXPECT_THAT(application.CallPipeline(commands), testing::Each(StartsWith("NOPERM")));
  EXPECT_THAT(reader.CallPipeline(commands), testing::Each(StartsWith("NOPERM")));
  EXPECT_THAT(administrator.CallPipeline(commands), testing::Each(testing::Not(StartsWith("NO"))));
  EXPECT_EQ(administrator.Call("CLIENT KILL USER readonly"), "1");
  EXPECT_EQ(reader.Receive(), kClosed);
  EXPECT_EQ(application.Call("PING"), "PONG");
}

TEST_F(AccessControlTest, RefusesWritesOfTheReadOnlyUserInsideMulti) {
  ASSERT_EQ(LogIn("application").Call("SET b 1"), "OK");
  const auto refusal = StartsWith("NOPERM");
  EXPECT_THAT(
      LogIn("readonly reader")
          .CallPipeline({"SET b 2", "GETEX b PX 1", "MULTI", "GET b", "DEL b", "EXEC", "GET b"}),
      ElementsAre(refusal, refusal, "OK", "QUEUED", refusal, StartsWith("EXECABORT"), "1"));
}

TEST_F(AccessControlTest, RefusesWritesOfTheReadOnlyUserInsideScripts) {
  ASSERT_EQ(LogIn("application").Call("SET b 1"), "OK");
  const std::string arguments = " redis.call('DEL','b') 1 b";
  EXPECT_THAT(
      LogIn("readonly reader").CallPipeline({"EVAL" + arguments, "EVAL_RO" + arguments, "GET b"}),
      ElementsAre(StartsWith("NOPERM"), StartsWith("ERR Write commands are not allowed"), "1"));
}

TEST_F(AccessControlTest, LimitsRequestsUntilAuthentication) {
  for (const char* header : {"*11\r\n", "*2\r\n$4\r\nAUTH\r\n$16385\r\n"}) {
    TestClient client = Connect(GetPrimary());
    client.socket().Send(header);
    EXPECT_THAT(client.Receive(), StartsWith("ERR Protocol error"));
    EXPECT_EQ(client.Receive(), kClosed);
  }
  const Replies replies =
      Connect(GetPrimary()).CallPipeline(Replies(kMaxUnauthenticatedRequestCount + 1, "RESET"));
  EXPECT_EQ(std::ranges::count(replies, "RESET"), kMaxUnauthenticatedRequestCount);
  EXPECT_THAT(Connect(GetPrimary())
                  .CallPipeline({"AUTH application", "SET b " + std::string(20 * kKiB, 'x')}),
              ElementsAre("OK", "OK"));
}

TEST_F(AccessControlTest, ClosesAConnectionThatDoesNotAuthenticateInTime) {
  TestClient authenticated = LogIn("application");
  TestClient client = Connect(GetPrimary());
  simulation_.RunFor(kAuthenticationTimeout - 1s);
  EXPECT_EQ(client.Call("RESET"), "RESET");
  simulation_.RunFor(2s);
  EXPECT_EQ(client.Call("AUTH application"), kClosed);
  EXPECT_EQ(authenticated.Call("PING"), "PONG");
}

TEST_F(AccessControlTest, DelaysEveryLoginOfAnAddressThatGuessesOnAnyPortOfTheNode) {
  constexpr int kGuessCount = kLoginFailureBurst + 20;
  const Endpoint seed{GetPrimary().host, 7000};
  const MonotonicTime start_time = machine_.Now();
  for (int index = 0; index < kGuessCount; ++index) {
    const std::string command = index % 3 == 0 ? "HELLO 3 AUTH admin guess" : "AUTH admin guess";
    ASSERT_THAT(Connect(index % 2 == 0 ? seed : GetPrimary()).Call(command + std::to_string(index)),
                StartsWith("WRONGPASS"));
  }
  EXPECT_GE(machine_.Now() - start_time, 20 * kLoginFailureInterval);

  const auto measure_login = [&](SimulatedMachine& machine) {
    const MonotonicTime login_time = machine.Now();
    EXPECT_EQ(TestClient(simulation_, machine, seed).Call("AUTH admin administrator"), "OK");
    return machine.Now() - login_time;
  };
  EXPECT_LT(measure_login(simulation_.AddMachine("other")), 50ms);
  EXPECT_GT(measure_login(machine_), kLoginFailureInterval / 2);
}

TEST_F(AccessControlTest, ExecGuessesNoFasterThanOtherRequests) {
  Replies commands = {"MULTI"};
  for (int index = 0; index < 2 * kLoginFailureBurst; ++index) {
    commands.push_back(fmt::format("AUTH admin guess{}", index));
  }
  commands.insert(commands.end(), {"AUTH admin administrator", "EXEC", "ACL WHOAMI"});
  const Replies replies = LogIn("readonly reader").CallPipeline(commands);
  EXPECT_THAT(replies[replies.size() - 2], HasSubstr("too many failed logins from client"));
  EXPECT_EQ(replies.back(), "readonly");
}

TEST_F(AccessControlTest, ClosesOnlyTheConnectionsOfARemovedPassword) {
  TestClient outdated = LogIn("application");
  TestClient outdated_on_seed = Connect({"n1", 7000});
  ASSERT_THAT(outdated_on_seed.Call("HELLO 2 AUTH default application"), HasSubstr("proto"));
  TestClient renewed = LogIn("application");
  ASSERT_EQ(renewed.Call("AUTH rotated"), "OK");
  TestClient other_user = LogIn("application");
  ASSERT_EQ(other_user.Call("AUTH readonly reader"), "OK");
  TestClient current = LogIn("rotated");

  security_.application_password.ReplaceValues(Secret::Parse("new\nrotated").value());
  simulation_.RunFor(1s);
  EXPECT_EQ(outdated.Call("PING"), kClosed);
  EXPECT_EQ(outdated_on_seed.Call("PING"), kClosed);
  for (TestClient* client : {&renewed, &other_user, &current}) {
    EXPECT_EQ(client->Call("PING"), "PONG");
  }
}

TEST_F(AccessControlTest, AuthenticatesANodeWithTheClusterSecret) {
  const auto verify_shard = [&](std::string_view secret) {
    return simulation_.RunTask(machine_,
                               CallAdminCommand(machine_, {"n1", 7000}, {"verify", "0"}, 30s,
                                                {.cluster_secret = Secret::Parse(secret).value()}));
  };
  EXPECT_THAT(verify_shard("cluster").value(), testing::Not(HasSubstr("NOAUTH")));
  EXPECT_THAT(verify_shard("other").error().message, HasSubstr("secrets differ"));
  EXPECT_THAT(verify_shard("other\ncluster").error().message, StartsWith("WRONGPASS"));
}

}  // namespace
}  // namespace pinkv
