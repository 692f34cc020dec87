#include "server/resp/reply_writer.h"

#include <gtest/gtest.h>

#include <limits>

namespace pinkv {
namespace {

std::string WriteProtocolDependentTypes(Protocol protocol) {
  std::string output;
  ReplyWriter reply(output, protocol);
  reply.WriteMapHeader(50);
  reply.WriteSetHeader(2);
  reply.WriteDouble(1.5);
  reply.WriteNull();
  reply.WriteNullArray();
  reply.WriteVerbatimString("a");
  return output;
}

TEST(ReplyWriterTest, SelectsTypesByProtocol) {
  EXPECT_EQ(WriteProtocolDependentTypes(Protocol::kResp2),
            "*100\r\n*2\r\n$3\r\n1.5\r\n$-1\r\n*-1\r\n$1\r\na\r\n");
  EXPECT_EQ(WriteProtocolDependentTypes(Protocol::kResp3),
            "%50\r\n~2\r\n,1.5\r\n_\r\n_\r\n=5\r\ntxt:a\r\n");
}

TEST(ReplyWriterTest, WritesScalars) {
  std::string output;
  ReplyWriter reply(output, Protocol::kResp2);
  reply.WriteInteger(std::numeric_limits<int64_t>::min());
  reply.WriteBulkString("");
  reply.WriteError("ERR a\r\n+OK");
  EXPECT_EQ(output, ":-9223372036854775808\r\n$0\r\n\r\n-ERR a  +OK\r\n");
}

TEST(ReplyWriterTest, OffsetsExcludeEarlierOutput) {
  std::string output = "+earlier\r\n";
  ReplyWriter reply(output, Protocol::kResp2);
  reply.WriteInteger(7);
  const size_t offset = reply.size();
  reply.WriteOk();
  reply.Truncate(offset);
  EXPECT_EQ(reply.GetBytesFrom(0), ":7\r\n");
  EXPECT_EQ(output, "+earlier\r\n:7\r\n");
}

}  // namespace
}  // namespace pinkv
