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

}  // namespace
}  // namespace pinkv
