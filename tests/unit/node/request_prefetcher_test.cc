#include "server/connection/request_prefetcher.h"

#include <gtest/gtest.h>

#include "server/connection/server_command.h"
#include "server/resp/reply_parser.h"
#include "unit/storage/store/store_test_support.h"

namespace pinkv {
namespace {

class RequestPrefetcherTest : public testing::Test, public StoreFixture {
 protected:
  // No value of the keys "key0" to "key2" is cached.
  RequestPrefetcherTest() {
    for (const char* name : {"key0", "key1", "key2"}) RunOrDie(WriteKey(name));
    TakeCheckpoint();
    Restart();
    simulation().RunFor(500ms);
  }

  uint64_t CountPreparationReads(const std::vector<std::vector<std::string_view>>& requests) {
    std::string input;
    for (const auto& arguments : requests) AppendRequest(input, arguments);
    RequestBatch batch;
    EXPECT_EQ(batch.Parse(input, commands_, &store()), input.size());
    const uint64_t initial_count = machine().disk().counters().read_count;
    SchedulingGroup group;
    RequestPrefetcher stager(machine(), store(), group);
    StoreFixture::Run(stager.PrepareRequests(batch.requests()));
    return machine().disk().counters().read_count - initial_count;
  }

 private:
  Task<Result<TransactionOutcome>> WriteKey(std::string name) {
    KeyTransaction writer(store(), std::move(name));
    CO_RETURN_IF_ERROR(co_await writer->Begin());
    writer->Put(writer.key, {}, "value");
    co_return writer->Commit();
  }

  const ServerCommandTable commands_;
};

TEST_F(RequestPrefetcherTest, ReadsEachUncachedValueOnce) {
  EXPECT_EQ(CountPreparationReads({{"GET", "key0"}, {"GET", "key1"}, {"GET", "key0"}}), 2);
  EXPECT_EQ(CountPreparationReads({{"GET", "key0"}, {"GET", "absent"}, {"GET", "key2"}}), 1);
}

TEST_F(RequestPrefetcherTest, ReadsNoValueThatIsNotUsed) {
  EXPECT_EQ(CountPreparationReads({{"DEL", "key0"}, {"EXPIRE", "key1", "9"}, {"SET", "key2", "v"}}),
            0);
}

}  // namespace
}  // namespace pinkv
