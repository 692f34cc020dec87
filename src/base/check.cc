#include "base/check.h"

#include <cstdio>
#include <cstdlib>

namespace pinkv {

void FailCheck(std::string_view condition, std::string_view detail, std::source_location location) {
  fmt::print(stderr, "{}:{}: check failed: {} {}\n", location.file_name(), location.line(),
             condition, detail);
  std::abort();
}

}  // namespace pinkv
