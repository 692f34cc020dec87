#include "unit/server/commands/command_fixture.h"

namespace pinkv {
namespace {

TEST_P(ScriptTest, SetHonorsOptions) {
  CheckScript(R"(
    set a 1 xx => nil
    set a 1 nx get => nil
    set a 2 nx get => 1
    set a 2 ifeq 0 => nil
    set a 2 ifeq 1 exat 9000000000 => +OK
    set a 3 keepttl get => 2
    expiretime a => :9000000000
    getset a 4 => 3
    ttl a => :-1
    set a 5 nx xx => -ERR syntax error
    set a 5 ex 1 px 1 => -ERR syntax error
    set a 5 ex 0 => -ERR invalid expire time in 'set' command
    setex a -1 5 => -ERR invalid expire time in 'setex' command
    setnx a 5 => :0
    get a => 4
    set a 5 pxat 1 => +OK
    get a => nil
    hset a f v => :1
    set a 1 get => -WRONGTYPE Operation against a key holding the wrong kind of value
    set a "" => +OK
    get a => ""
  )");
}

TEST_P(ScriptTest, GetVariantsChangeTheKey) {
  CheckScript(R"(
    set a 1 => +OK
    getex a exat 9000000000 => 1
    getex a => 1
    expiretime a => :9000000000
    getex a persist => 1
    ttl a => :-1
    getex a keepttl => -ERR syntax error
    getex a pxat 1 => 1
    getdel a => nil
    mset a 1 b 2 => +OK
    getdel a => 1
    delifeq b 1 => :0
    delifeq b 2 => :1
    exists a b => :0
  )");
}

TEST_P(ScriptTest, MultiKeySetsAreAllOrNothing) {
  CheckScript(R"(
    mset a 1 b => -ERR wrong number of arguments for 'mset' command
    mset a 1 a 2 => +OK
    msetnx b 1 a 3 => :0
    sadd s x => :1
    mget a b s => [2 nil nil]
    msetex 2 a 4 b 4 xx => :0
    msetex 2 b 5 c 6 nx exat 9000000000 => :1
    msetex 2 a 1 => -ERR syntax error
    mget a b c => [2 5 6]
    expiretime c => :9000000000
  )");
}

TEST_P(ScriptTest, CountersDetectOverflow) {
  CheckScript(R"(
    incr a => :1
    decrby a 3 => :-2
    expireat a 9000000000 => :1
    decr a => :-3
    incrby a -9223372036854775807 => -ERR increment or decrement would overflow
    decrby a -9223372036854775808 => -ERR decrement would overflow
    incrbyfloat a 13.6 => 10.6
    incrbyfloat a inf => -ERR increment would produce NaN or Infinity
    incr a => -ERR value is not an integer or out of range
    expiretime a => :9000000000
  )");
}

TEST_P(ScriptTest, SubstringsAreClampedAndPadded) {
  CheckScript(R"(
    setrange a 5 "" => :0
    exists a => :0
    append a hello => :5
    setrange a 3 ping => :7
    getrange a -4 100 => ping
    substr a 3 1 => ""
    setrange a -1 x => -ERR offset is out of range
    setrange a 999999999 x => -ERR string exceeds maximum allowed size (proto-max-bulk-len)
    setrange b 2 x => :3
    delifeq b "\x00\x00x" => :1
    strlen a => :7
  )");
}

TEST_P(ScriptTest, LongestCommonSubsequenceReportsMatches) {
  CheckScript(R"(
    mset a shoppingcart b hopcard => +OK
    lcs a b => hopcar
    lcs a b len => :6
    lcs a b idx minmatchlen 3 withmatchlen => [matches [[[:8 :10] [:3 :5] :3]] len :6]
    lcs a absent => ""
  )");
}

}  // namespace
}  // namespace pinkv
