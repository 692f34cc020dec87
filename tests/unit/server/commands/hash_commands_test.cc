#include "unit/server/commands/command_fixture.h"

namespace pinkv {
namespace {

TEST_P(ScriptTest, HashFieldsAreSetAndDeleted) {
  CheckScript(R"(
    hset h a 1 b 2 a 3 => :2
    hset h c 1 d => -ERR wrong number of arguments for 'hset' command
    hmset h b longer "" "" => +OK
    hsetnx h b x => :0
    hsetnx h c 4 => :1
    hmget h a b absent "" => [3 longer nil ""]
    hlen h => :4
    hstrlen h b => :6
    hexists h absent => :0
    hgetdel h fields 3 a a "" => [3 nil ""]
    hdel h b b absent => :1
    hgetall h => [c 4]
    hkeys h => [c]
    hvals h => [4]
    hscan h 0 novalues => [0 [c]]
    hrandfield h -2 withvalues => [c 4 c 4]
    hdel h c => :1
    exists h => :0
    hrandfield h => nil
  )");
}

TEST_P(ScriptTest, HashCountersRejectInvalidValues) {
  CheckScript(R"(
    hincrby h a x => -ERR value is not an integer or out of range
    exists h => :0
    hincrby h a 9 => :9
    hincrby h a 1 => :10
    hincrby h a 9223372036854775807 => -ERR increment or decrement would overflow
    hincrbyfloat h a 0.5 => 10.5
    hincrby h a 1 => -ERR hash value is not an integer
    hset h b text => :1
    hincrbyfloat h b 1 => -ERR hash value is not a float
    hget h a => 10.5
  )");
}

TEST_P(ScriptTest, HashRepliesUseResp3Types) {
  protocol = Protocol::kResp3;
  CheckScript(R"(
    hgetall h => %[]
    hset h a 1 => :1
    hgetall h => %[a 1]
    hrandfield h 5 withvalues => [[a 1]]
  )");
}

}  // namespace
}  // namespace pinkv
