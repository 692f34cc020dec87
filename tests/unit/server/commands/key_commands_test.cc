#include "unit/server/commands/command_fixture.h"

namespace pinkv {
namespace {

TEST_P(ScriptTest, DeleteAndExistsCountKeys) {
  CheckScript(R"(
    mset a 1 b 2 => +OK
    zadd z 1 x => :1
    exists a a z absent => :3
    touch a absent => :1
    type z => +zset
    del a a z absent => :2
    unlink b => :1
    type z => +none
    zadd z 2 y => :1
    zrange z 0 -1 => [y]
  )");
}

TEST_P(ScriptTest, RenameMovesMembersAndExpiry) {
  CheckScript(R"(
    rename absent b => -ERR no such key
    hset a f v => :1
    expireat a 9000000000 => :1
    zadd b 1 x => :1
    renamenx a b => :0
    rename a a => +OK
    rename a b => +OK
    exists a => :0
    hgetall b => [f v]
    expiretime b => :9000000000
    renamenx b c => :1
    hget c f => v
  )");
}

TEST_P(ScriptTest, CopyIsIndependentOfItsSource) {
  CheckScript(R"(
    zadd a 1 x 2 y => :2
    expireat a 9000000000 => :1
    set b old => +OK
    copy a b => :0
    copy absent b replace => :0
    copy a a => -ERR source and destination objects are the same
    copy a b db 99 => -ERR DB index is out of range
    copy a b db 0 replace => :1
    zrem a x => :1
    zrange b 0 -1 withscores => [x 1 y 2]
    expiretime b => :9000000000
  )");
}

TEST_P(ScriptTest, ExpireHonorsConditions) {
  CheckScript(R"(
    expire a 100 => :0
    ttl a => :-2
    sadd a x => :1
    pttl a => :-1
    expireat a 9000000000 xx => :0
    expireat a 9000000000 gt => :0
    expireat a 9000000000 lt => :1
    expireat a 9000000001 nx => :0
    expireat a 9000000000 gt => :0
    pexpireat a 9000000000500 gt => :1
    sadd a y => :1
    expiretime a => :9000000001
    pexpiretime a => :9000000000500
    expire a 1 nx gt => -ERR NX and XX, GT or LT options at the same time are not compatible
    expire a 1 lt gt => -ERR GT and LT options at the same time are not compatible
    expire a 1 soon => -ERR Unsupported option soon
    EXPIRE a 9223372036854775807 => -ERR invalid expire time in 'expire' command
    persist a => :1
    persist a => :0
    pexpireat a 0 => :1
    exists a => :0
  )");
}

}  // namespace
}  // namespace pinkv
