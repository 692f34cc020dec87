#include "unit/server/commands/command_fixture.h"

namespace pinkv {
namespace {

TEST_P(ScriptTest, SortedSetAddHonorsOptions) {
  CheckScript(R"(
    zadd z xx 1 a => :0
    zadd z 1 a nan b => -ERR value is not a valid float
    exists z => :0
    zadd z 1 a 2 b 3 a => :2
    zadd z nx 9 a -0 c => :1
    zadd z gt ch 2 a 5 b => :1
    zadd z lt incr 1 a => nil
    zadd z nx gt 1 a => -ERR GT, LT, and/or NX options at the same time are not compatible
    zincrby z inf a => inf
    zincrby z -inf a => -ERR resulting score is not a number (NaN)
    zmscore z a b c absent => [inf 5 0 nil]
    zrank z a => :2
    zrevrank z c withscore => [:2 0]
    zrank z absent => nil
    zrem z a b c => :3
    exists z => :0
  )");
}

TEST_P(ScriptTest, SortedSetRangesByRankAndScore) {
  CheckScript(R"(
    zadd z -inf a 0 c 0 b 1.5 d inf e => :5
    zrange z -100 1 => [a b]
    zrevrange z 1 2 withscores => [d 1.5 c 0]
    zrange z -1 9223372036854775807 rev => [a]
    zrange z 5 9 => []
    zrangebyscore z (-inf (inf => [b c d]
    zrangebyscore z -0 0 => [b c]
    zrevrangebyscore z +inf 0 limit 1 2 => [d c]
    zrange z (0 inf byscore limit 1 -1 => [e]
    zrangebyscore z -inf inf limit -1 2 => []
    zcount z (-5e-324 0 => :2
    zcount z inf inf => :1
    zcount z 2 1 => :0
    zcount z x 1 => -ERR min or max is not a float
    zrangestore z z 0 3 rev => :4
    zremrangebyscore z (0 2 => :1
    zremrangebyrank z 0 0 => :1
    zrange z 0 -1 => [c e]
    zremrangebyrank z 0 -1 => :2
    exists z => :0
  )");
}

TEST_P(ScriptTest, SortedSetRangesByName) {
  CheckScript(R"(
    zadd z 7 "" 7 a 7 "a\x00" 7 b 7 c 7 "\xff" => :6
    zrangebylex z - [a => ["" a]
    zlexcount z (a (b => :1
    zlexcount z (c + => :1
    zlexcount z + - => :0
    zrevrangebylex z [c - limit 0 2 => [c b]
    zrange z a b bylex => -ERR min or max not valid string range item
    zremrangebylex z ( [b => :3
    zcard z => :3
  )");
}

TEST_P(ScriptTest, SortedSetRangeByNameIsCompleteIfScoresAscendWithNames) {
  CheckScript(R"(
    zadd z 1 a 1 aa 2 b 3 c 3 cc 4 d inf e => :7
    zrange z [b [c bylex => [b c]
    zrange z (b (d bylex => [c cc]
    zrange z [aa [b bylex => [aa b]
    zrange z - (c bylex => [a aa b]
    zrange z [ca + bylex => [cc d e]
    zrange z [d (a bylex rev limit 1 2 => [cc c]
    zlexcount z [a [a => :1
    zlexcount z [d [b => :0
    zlexcount z (e + => :0
    zlexcount z + [e => :0
    zlexcount z [b - => :0
    zremrangebylex z [b [d => :4
    zrange z 0 -1 => [a aa e]
    zadd unordered 1 a 2 b 3 z 4 c 5 0 => :5
    zrangebylex unordered - [y => [a b]
    zrangebylex unordered [a + => [a b z c]
  )");
}

TEST_P(ScriptTest, SortedSetRangeByNameExcludesOtherNamesIfScoresDiffer) {
  CheckScript(R"(
    zadd z 1 c 1 x 2 a inf b => :4
    zlexcount z [zzz + => :0
    zrangebylex z [d + => [x]
    zrevrangebylex z + [c => [x c]
    zrangebylex z - + => [c x a b]
    zremrangebylex z [zzz + => :0
    zremrangebylex z (c + => :1
    zrange z 0 -1 => [c a b]
    zadd low -inf c -inf x 0 a => :3
    zrangebylex low [d + => [x]
    zadd high inf c inf x => :2
    zrangebylex high [d + => [x]
  )");
}

TEST_P(ScriptTest, SortedSetPopsFromBothEnds) {
  CheckScript(R"(
    zadd z 1 a 2 b 3 c 4 d 5 e => :5
    zpopmin z => [a 1]
    zpopmax z 2 => [e 5 d 4]
    zmpop 1 z min count 0 => -ERR count should be greater than 0
    zmpop 2 absent z max count 9 => [z [[c 3] [b 2]]]
    zmpop 1 z min => nil
    zpopmin z => []
  )");
}

TEST_P(ScriptTest, SortedSetAlgebraCombinesScores) {
  CheckScript(R"(
    zadd y 1 a 2 b inf c => :3
    zadd z 5 b -inf c => :2
    sadd s b d => :2
    zunion 3 y z s withscores => [c 0 a 1 d 1 b 8]
    zinter 2 y z weights 3 0 aggregate max withscores => [b 6 c inf]
    zdiff 2 y s withscores => [a 1 c inf]
    zdiff 1 y weights 1 => -ERR syntax error
    zunion 0 y => -ERR at least 1 input key is needed for 'zunion' command
    zintercard 2 y z => :2
    zunionstore y 2 y z aggregate min => :3
    zrange y 0 -1 withscores => [c -inf a 1 b 2]
    zinterstore s 2 s y => :1
    zscore s b => 3
    zdiffstore s 2 y y => :0
    exists s => :0
  )");
}

TEST_F(CommandTest, LargeSortedSetRangesStartAtTheirBounds) {
  AddMembers(ValueType::kSortedSet, "z", 0, 9000);
  fixture.Restart();
  RemoveMembers(ValueType::kSortedSet, "z", 4002, 5000);
  CheckScript(R"(
    zrangebyscore z 4000 8000 limit 0 3 => [m4000 m4001 m5000]
    zrangebyscore z (4000 8000 limit 1000 2 => [m5999 m6000]
    zrangebyscore z 4500 5001 => [m5000 m5001]
    zrevrangebyscore z 5001 1000 limit 0 3 => [m5001 m5000 m4001]
    zrevrangebyscore z (5001 1000 limit 1000 2 => [m3002 m3001]
    zremrangebyscore z 1000 7000 => :5003
    zrangebyscore z 999 7001 => [m999 m7001]
  )");
}

TEST_F(CommandTest, AlgebraOfLargeSortedSetsMatchesEveryMember) {
  AddMembers(ValueType::kSortedSet, "large", 0, 6000);
  // The names of the first size are looked up one by one, and those of the second by a scan.
  for (const size_t half_size : {100, 2000}) {
    AddMembers(ValueType::kSortedSet, "other", 6000 - half_size, 6000 + half_size);
    const auto expect_members = [&](size_t begin, size_t end, bool sums_scores) {
      ASSERT_EQ(Execute("zcard result"), fmt::format(":{}", end - begin));
      const auto scalars = ExecuteAndFlatten("zrange result 0 -1 withscores");
      for (size_t offset = 0; offset < scalars.size(); offset += 2) {
        const size_t index = std::stoul(scalars[offset].substr(1));
        const bool is_summed = sums_scores && index >= 6000 - half_size && index < 6000;
        ASSERT_TRUE(index >= begin && index < end) << index;
        ASSERT_EQ(scalars[offset + 1], std::to_string(is_summed ? 2 * index : index));
      }
    };
    Execute("zunionstore result 2 large other");
    expect_members(0, 6000 + half_size, true);
    Execute("zinterstore result 2 large other");
    expect_members(6000 - half_size, 6000, true);
    Execute("zdiffstore result 2 large other");
    expect_members(0, 6000 - half_size, false);
    Execute("del other");
  }
}

TEST_P(ScriptTest, SortedSetRepliesUseResp3Types) {
  protocol = Protocol::kResp3;
  CheckScript(R"(
    zadd z 1.5 a 2 b => :2
    zscore z a => ,1.5
    zrange z 0 -1 withscores => [[a ,1.5] [b ,2]]
    zpopmax z => [b ,2]
    zrandmember z 1 withscores => [[a ,1.5]]
    zscan z 0 => [0 [a 1.5]]
    zpopmax z 1 => [[a ,1.5]]
  )");
}

}  // namespace
}  // namespace pinkv
