#include "base/check.h"

#include <cstdlib>

#include "base/standard_error.h"

namespace pinkv {

void FailCheck(std::string_view condition, std::string_view detail, std::source_location location) {
  WriteToStandardError(fmt::format("{}:{}: check failed: {} {}\n", location.file_name(),
                                   location.line(), condition, detail));
  FlushStandardError();
  std::abort();
}

}  // namespace pinkv
