#include "load/topology.h"

#include <gtest/gtest.h>

namespace pinkv::bench {
namespace {

class TopologyTest : public testing::Test {
 protected:
  // The node's host is empty, and its id is its port.
  static std::string FormatEntry(int first_slot, int last_slot, int port) {
    return fmt::format("*3\r\n:{0}\r\n:{1}\r\n*3\r\n+\r\n:{2}\r\n+{2}\r\n", first_slot, last_slot,
                       port);
  }
  Status ApplyReply(std::string_view encoded) {
    ReplyParser parser;
    return topology_.Update(parser.Parse(encoded).value().value(), source_);
  }

  Endpoint source_{"seed", 7000};
  Topology topology_;
};

TEST_F(TopologyTest, StandaloneServerOwnsAllSlots) {
  for (const char* reply : {"-ERR This instance has cluster support disabled\r\n",
                            "-ERR Cluster mode is not enabled\r\n"}) {
    ASSERT_TRUE(ApplyReply(reply));
    ASSERT_EQ(topology_.shards().size(), 1);
    EXPECT_EQ(topology_.shards()[0].primary, source_);
    EXPECT_EQ(topology_.GetAssignedSlots(), SlotSet::All());
  }
}

TEST_F(TopologyTest, ShardKeepsIndexWhenSlotsOrNodesChange) {
  ASSERT_TRUE(ApplyReply("*2\r\n" + FormatEntry(100, 199, 2) + FormatEntry(0, 99, 1)));
  ASSERT_TRUE(ApplyReply("*2\r\n" + FormatEntry(0, 9, 2) + FormatEntry(10, 199, 1)));
  ASSERT_TRUE(ApplyReply("*1\r\n" + FormatEntry(0, 9, 3)));
  ASSERT_EQ(topology_.shards().size(), 2);
  EXPECT_EQ(topology_.shards()[0].slots.ToString(), "10-199");
  EXPECT_EQ(topology_.shards()[1].primary, (Endpoint{"seed", 3}));
}

TEST_F(TopologyTest, RejectsErrorsAndMalformedReplies) {
  EXPECT_FALSE(ApplyReply("-LOADING\r\n"));
  EXPECT_FALSE(ApplyReply("*1\r\n*3\r\n:0\r\n:1\r\n:2\r\n"));
  EXPECT_FALSE(ApplyReply("*2\r\n" + FormatEntry(0, 9, 1) + FormatEntry(10, 16384, 2)));
  EXPECT_TRUE(topology_.shards().empty());
}

}  // namespace
}  // namespace pinkv::bench
