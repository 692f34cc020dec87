// The functions of a script whose results do not come from keys.
#include "unit/node/client_fixture.h"

namespace pinkv {
namespace {

using ScriptEnvironmentTest = ClientTest;

// The expected numbers are those of Valkey 9.1.
TEST_F(ScriptEnvironmentTest, SeededRandomNumbersMatchValkey) {
  EXPECT_EQ(
      Connect(GetPrimary())
          .Call("EVAL local\tr={}for\ti=1,5\tdo\tmath.randomseed(i)r[i]=math.random(1000)end\t"
                "r[6]=math.random(-5,5)math.randomseed(-7)r[7]=math.random()*1e9\treturn(r) 0"),
      "[42 913 784 655 525 -2 75211875]");
}

TEST_F(ScriptEnvironmentTest, TimeStandsStillWithinAScript) {
  TestClient client = Connect(GetPrimary());
  ASSERT_EQ(client.Call("SET b " + std::string(8 * kMiB, 'v')), "OK");
  simulation_.RunFor(5s);
  EXPECT_EQ(
      client.Call("EVAL local\tstart=redis.call('TIME')for\ti=1,100\tdo\t"
                  "redis.call('GETRANGE','b',0,0)end\treturn(redis.call('TIME')[2]-start[2]) 1 b"),
      "0");
}

}  // namespace
}  // namespace pinkv
