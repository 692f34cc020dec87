// Server commands in a MULTI block take effect only together with its transaction.
#include "unit/node/client_fixture.h"

namespace pinkv {
namespace {

class ExecEffectsTest : public ClientTest {
 protected:
  void SetUp() override {
    ClientTest::SetUp();
    for (auto* client : {&owner_, &other_, &victim_}) client->emplace(Connect(GetPrimary()));
    EXPECT_EQ(other_->Call(fmt::format("SET {{b}}large {}", std::string(8 * kMiB, 'v'))), "OK");
    old_digest_ = other_->Call("SCRIPT LOAD return(1)");
    new_digest_ = other_->Call("EVAL return(redis.sha1hex('return(2)')) 0");
    simulation_.RunFor(5s);
  }

  // The block's last command reads the disk for over 10 ms.
  void StartExec() {
    const std::string kill = "CLIENT KILL ID " + victim_->Call("CLIENT ID");
    const std::string slow_script =
        "EVAL for\ti=1,100\tdo\tredis.call('GETRANGE','{b}large',0,0)end 1 {b}large";
    ASSERT_EQ(owner_
                  ->CallPipeline({"WATCH b", "MULTI", "CLIENT SETNAME changed", "SCRIPT FLUSH",
                                  "SCRIPT LOAD return(2)", GetExistsCommand(), kill, slow_script})
                  .back(),
              "QUEUED");
    owner_->Send("EXEC");
    simulation_.RunFor(1ms);
  }
  std::string GetExistsCommand() const {
    return fmt::format("SCRIPT EXISTS {} {}", old_digest_, new_digest_);
  }

  std::optional<TestClient> owner_;
  std::optional<TestClient> other_;
  std::optional<TestClient> victim_;
  std::string old_digest_;
  std::string new_digest_;
};

TEST_F(ExecEffectsTest, LimitOfAServerCommandRollsBackTheBlock) {
  const std::string long_script(kMiB + 1, '-');
  for (const std::string& command : {"CLIENT SETNAME " + std::string(kKiB + 1, 'n'),
                                     "SCRIPT LOAD " + long_script, "EVAL " + long_script + " 0"}) {
    EXPECT_THAT(owner_->CallPipeline({"MULTI", "DECR b", command, "EXEC"}).back(),
                testing::ContainsRegex("^ERR [^E]*exceed"));
    EXPECT_EQ(owner_->Call("DEL b"), "0");
  }
}

TEST_F(ExecEffectsTest, LimitErrorOutsideATransactionHasItsErrorCode) {
  const std::string long_name(kMaxKeyBytes + 1, 'k');
  for (const std::string& command : {"GET " + long_name, "CLUSTER KEYSLOT " + long_name,
                                     "SCAN 0 MATCH " + long_name, "SSCAN b 0 MATCH " + long_name}) {
    owner_->Call("SADD b member");
    EXPECT_THAT(owner_->Call(command), testing::ContainsRegex("^ERR [^E]*exceeds the limit"));
  }
}

TEST_F(ExecEffectsTest, AbortedBlockHasNoEffect) {
  StartExec();
  ASSERT_EQ(other_->Call("SET b 1"), "OK");
  ASSERT_EQ(owner_->Receive(), "nil");
  EXPECT_EQ(owner_->Call("CLIENT GETNAME"), "nil");
  EXPECT_EQ(owner_->Call(GetExistsCommand()), "[1 0]");
  EXPECT_EQ(victim_->Call("PING"), "PONG");
}

TEST_F(ExecEffectsTest, OnlyTheBlockSeesItsEffectsBeforeTheCommit) {
  StartExec();
  EXPECT_EQ(other_->Call(GetExistsCommand()), "[1 0]");
  EXPECT_EQ(owner_->Receive(), fmt::format("[OK OK {} [0 1] 1 nil]", new_digest_));
  EXPECT_EQ(owner_->Call("CLIENT GETNAME"), "changed");
  EXPECT_EQ(other_->Call(GetExistsCommand()), "[0 1]");
  EXPECT_NE(victim_->Call("PING"), "PONG");
}

}  // namespace
}  // namespace pinkv
