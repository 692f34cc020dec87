// EtcdClient against real etcd processes.
#include "cluster/metadata/etcd_client.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cluster/metadata/http_connection.h"
#include "cluster/metadata/json.h"
#include "cluster/metadata/record_access.h"
#include "runtime/uring/uring_runtime.h"
#include "unit/cluster/metadata/etcd_cluster.h"

namespace pinkv {
namespace {

using testing::HasSubstr;

class EtcdClientTest : public testing::Test {
 protected:
  explicit EtcdClientTest(size_t member_count = 1,
                          EtcdTimeouts timeouts = {.connect = 30s, .request = 30s})
      : etcd_(*runtime_, member_count),
        client_(*runtime_, etcd_.GetEndpoints(), std::move(timeouts)) {}

  void SetUp() override { ASSERT_TRUE(WaitUntilReadable()); }

  bool WaitUntil(const std::function<bool()>& condition) {
    const auto sleep = [](Runtime& runtime) -> Task<> { co_await runtime.Sleep(10ms); };
    for (int attempt = 0; attempt < 6000; ++attempt) {
      runtime_->RunTask(sleep(*runtime_));
      if (condition()) return true;
    }
    return false;
  }

  bool WaitUntilReadable() {
    return WaitUntil([&] { return Get("/probe").has_value(); });
  }

  Result<MetadataEntry> Get(std::string key) {
    return runtime_->RunTask(client_.Get(std::move(key)));
  }

  Result<Revision> Commit(MetadataTransaction transaction) {
    return runtime_->RunTask(client_.Commit(std::move(transaction)));
  }

  Task<Error> Watch(Revision revision) {
    return client_.Watch("/a/", revision,
                         [this](auto entries) { deliveries_.push_back(std::move(entries)); });
  }

  Result<std::string> CallGateway(std::string_view path, std::string_view body) {
    const Endpoint endpoint = etcd_.GetEndpoints()[0];
    HttpConnection connection(*runtime_, endpoint,
                              runtime_->RunTask(runtime_->network().Connect(endpoint)).value());
    connection.SendPost(path, body, /*token=*/"");
    return runtime_->RunTask(connection.ReceiveBody());
  }

  void CompactHistory(Revision revision) {
    ASSERT_TRUE(CallGateway("/v3/kv/compaction",
                            fmt::format(R"({{"revision":"{}","physical":true}})", revision)));
  }

  uint64_t ReadRaftIndex() {
    const Json status = Json::parse(CallGateway("/v3/maintenance/status", "{}").value());
    return std::stoull(status.at("raftIndex").get<std::string>());
  }

  std::unique_ptr<UringRuntime> runtime_ = UringRuntime::Create().value();
  EtcdCluster etcd_;
  EtcdClient client_;
  std::vector<std::vector<MetadataEntry>> deliveries_;
};

TEST_F(EtcdClientTest, AppliesATransactionOnlyIfEveryConditionHolds) {
  const std::string binary("\0\xff\n\"", 4);
  const Revision first =
      Commit({{{"/a/1", 0}}, {{"/a/1", binary}, {"/a/2", ""}, {"/a0", "x"}}}).value();
  EXPECT_EQ(Get("/a/1")->value, binary);
  EXPECT_EQ(Get("/a/1")->revision, first);
  EXPECT_EQ(Get("/a/2")->value, "");
  EXPECT_EQ(Get("/a/3")->value, std::nullopt);

  EXPECT_EQ(Commit({{{"/a/1", first}, {"/a/2", 0}}, {{"/a/1", "lost"}}}).error().code,
            ErrorCode::kConflict);
  EXPECT_EQ(Commit({{{"/a/1", first}}, {{"/a/2", std::nullopt}}}), first + 1);

  const MetadataSnapshot snapshot = runtime_->RunTask(client_.List("/a/")).value();
  EXPECT_EQ(snapshot.revision, first + 1);
  ASSERT_EQ(snapshot.entries.size(), 1);
  EXPECT_EQ(snapshot.entries[0].value, binary);
}

// A starting copy relies on this to confirm the records that it has read.
TEST_F(EtcdClientTest, DeletingAnAbsentKeyPassesThroughTheLogWithoutANewRevision) {
  const Revision revision = Commit({{}, {{"/a/1", "x"}}}).value();
  const uint64_t raft_index = ReadRaftIndex();
  EXPECT_EQ(Commit({{{"/a/1", revision}}, {{"/a/absent", std::nullopt}}}), revision);
  EXPECT_GT(ReadRaftIndex(), raft_index);
  EXPECT_EQ(Commit({{{"/a/1", revision - 1}}, {{"/a/absent", std::nullopt}}}).error().code,
            ErrorCode::kConflict);
}

TEST_F(EtcdClientTest, ListsAndWatchesMoreThanTheDefaultGrpcMessageSize) {
  const SpawnedTask<Error> watch(*runtime_, Watch(1));
  for (int batch = 0; batch < 6; ++batch) {
    MetadataTransaction transaction;
    for (size_t index = 0; index < MetadataTransaction::kMaxOperations; ++index) {
      transaction.writes.push_back({fmt::format("/a/{}/{}", batch, index), std::string(6000, 'v')});
      transaction.conditions.push_back({transaction.writes.back().key, 0});
    }
    ASSERT_TRUE(Commit(transaction));
  }
  const auto snapshot = runtime_->RunTask(client_.List("/a/"));
  ASSERT_TRUE(snapshot) << snapshot.error().message;
  EXPECT_EQ(snapshot->entries.size(), 6 * MetadataTransaction::kMaxOperations);
  ASSERT_TRUE(WaitUntil([&] {
    return !deliveries_.empty() && deliveries_.back().back().revision == snapshot->revision;
  }));
  for (const auto& entries : deliveries_)
    EXPECT_EQ(entries.size() % MetadataTransaction::kMaxOperations, 0);
}

TEST_F(EtcdClientTest, ReportsARejectedTransactionWithItsCause) {
  const Error error = Commit({{}, {{"/a/1", "x"}, {"/a/1", "y"}}}).error();
  EXPECT_EQ(error.code, ErrorCode::kUnavailable);
  EXPECT_THAT(error.message, HasSubstr("duplicate key"));
  EXPECT_TRUE(Get("/a/1"));
}

TEST_F(EtcdClientTest, WatchDeliversChangesAfterItsRevision) {
  const Revision start = Commit({{}, {{"/a/old", "x"}}}).value();
  ASSERT_TRUE(Commit({{}, {{"/a/new", "y"}, {"/b/other", "z"}}}));
  const SpawnedTask<Error> watch(*runtime_, Watch(start));
  ASSERT_TRUE(WaitUntil([&] { return deliveries_.size() == 1; }));
  ASSERT_TRUE(Commit({{}, {{"/a/old", std::nullopt}}}));
  ASSERT_TRUE(WaitUntil([&] { return deliveries_.size() == 2; }));
  EXPECT_THAT(deliveries_[0], testing::ElementsAre(testing::FieldsAre("/a/new", "y", start + 1)));
  EXPECT_THAT(deliveries_[1],
              testing::ElementsAre(testing::FieldsAre("/a/old", std::nullopt, start + 2)));

  etcd_.KillMember(0);
  EXPECT_TRUE(WaitUntil([&] { return watch.is_finished(); }));
}

TEST_F(EtcdClientTest, WatchFailsAtACompactedRevision) {
  for (int count = 0; count < 4; ++count) ASSERT_TRUE(Commit({{}, {{"/a/1", "x"}}}));
  CompactHistory(5);
  EXPECT_THAT(runtime_->RunTask(Watch(1)).message, HasSubstr("before revision 5 is compacted"));
}

TEST_F(EtcdClientTest, WatchDoesNotSkipADeletionAtTheCompactedRevision) {
  const Revision start = Commit({{}, {{"/a/1", "x"}}}).value();
  const Revision deletion = Commit({{}, {{"/a/1", std::nullopt}}}).value();
  ASSERT_TRUE(Commit({{}, {{"/a/2", "y"}}}));
  CompactHistory(deletion);
  const SpawnedTask<Error> watch(*runtime_, Watch(start));
  ASSERT_TRUE(WaitUntil([&] { return watch.is_finished() || !deliveries_.empty(); }));
  EXPECT_TRUE(deliveries_.empty() || deliveries_[0][0].revision == deletion);
}

TEST_F(EtcdClientTest, DoesNotSendOnAConnectionThatClosedWhileIdle) {
  etcd_.KillMember(0);
  etcd_.StartMember(0);
  EtcdClient other_client(*runtime_, etcd_.GetEndpoints());
  ASSERT_TRUE(WaitUntil([&] { return runtime_->RunTask(other_client.Get("/probe")).has_value(); }));
  EXPECT_TRUE(Commit({{}, {{"/a/1", "x"}}}));
}

TEST_F(EtcdClientTest, ConcurrentOperationsGetDistinctIds) {
  std::vector<uint64_t> ids;
  const auto create = [&](size_t /*index*/) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const OperationId id, co_await CreateOperation(client_, {}));
    ids.push_back(id.value);
    co_return {};
  };
  ASSERT_TRUE(runtime_->RunTask(RunConcurrently(*runtime_, 8, 8, create)));
  EXPECT_THAT(ids, testing::UnorderedElementsAre(1, 2, 3, 4, 5, 6, 7, 8));
}

class EtcdFailoverTest : public EtcdClientTest {
 protected:
  EtcdFailoverTest() : EtcdClientTest(3, {.request = 1s, .watch_silence = 100ms}) {}
};

TEST_F(EtcdFailoverTest, CallsAndWatchesLeaveAPausedMember) {
  ASSERT_TRUE(WaitUntil([&] { return Commit({{}, {{"/a/1", "before"}}}).has_value(); }));
  // A new client starts with the first member.
  EtcdClient watcher(*runtime_, etcd_.GetEndpoints(), {.request = 1s, .watch_silence = 100ms});
  std::optional<std::string> last_value;
  const auto watch_repeatedly = [&]() -> Task<> {
    while (true) {
      (void)co_await watcher.Watch("/a/", 1,
                                   [&](const auto& entries) { last_value = entries.back().value; });
      co_await runtime_->Sleep(10ms);
    }
  };
  const SpawnedTask<void> watch(*runtime_, watch_repeatedly());
  ASSERT_TRUE(WaitUntil([&] { return last_value == "before"; }));
  etcd_.PauseMember(0);
  ASSERT_TRUE(WaitUntil([&] { return Commit({{}, {{"/a/1", "after"}}}).has_value(); }));
  EXPECT_TRUE(WaitUntil([&] { return last_value == "after"; }));
}

}  // namespace
}  // namespace pinkv
