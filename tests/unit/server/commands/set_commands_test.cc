#include "unit/server/commands/command_fixture.h"

namespace pinkv {
namespace {

TEST_P(ScriptTest, SetMembersAreAddedMovedAndPopped) {
  CheckScript(R"(
    sadd s a b a c => :3
    srem s c absent => :1
    smismember s a c => [:1 :0]
    set text x => +OK
    smove s text a => -WRONGTYPE Operation against a key holding the wrong kind of value
    smove absent text a => :0
    smove s s a => :1
    scard s => :2
    smove s t a => :1
    sismember s a => :0
    smembers t => [a]
    srandmember t -2 => [a a]
    sscan t 0 match b* => [0 []]
    spop s 0 => []
    spop s -1 => -ERR value is out of range, must be positive
    spop s => b
    spop s => nil
    spop t 5 => [a]
    exists s t => :0
  )");
}

TEST_P(ScriptTest, SetAlgebraRepliesUseResp3Types) {
  protocol = Protocol::kResp3;
  CheckScript(R"(
    sadd s a b => :2
    sadd t b c => :2
    sinter s t => ~[b]
    sdiff s t absent => ~[a]
    sunion absent => ~[]
    sunionstore u s t => :3
    sintercard 2 u u => :3
    sintercard 2 u u limit 2 => :2
    sintercard 3 u u => -ERR Number of keys can't be greater than number of args
    expire u 1000 => :1
    sdiffstore u u s => :1
    smembers u => ~[c]
    ttl u => :-1
    sinterstore u s absent => :0
    exists u => :0
  )");
}

}  // namespace
}  // namespace pinkv
