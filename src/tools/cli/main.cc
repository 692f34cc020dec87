#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
#include <string_view>

#include "base/standard_error.h"
#include "tools/cli/command_line.h"
#include "tools/cli/node_process.h"

namespace {

// Otherwise a data file, socket or eventfd gets the number of a closed stream, and with it the
// stream's output. The opposite access mode keeps every use of the stream failing.
bool ReserveStandardDescriptors() {
  for (int descriptor = STDIN_FILENO; descriptor <= STDERR_FILENO; ++descriptor) {
    if (fcntl(descriptor, F_GETFD) >= 0) continue;
    if (open("/dev/null", descriptor == STDIN_FILENO ? O_WRONLY : O_RDONLY) < 0) return false;
  }
  return true;
}

}  // namespace

int main(int argc, char** argv) {
  if (!ReserveStandardDescriptors()) {
    pinkv::WriteToStandardError("pinkv: error: cannot open /dev/null for a closed stream\n");
    return 1;
  }
  if (argc > 1 && std::string_view(argv[1]) == "node") pinkv::BlockReloadSignal();
  // A script that reads through a pipe sees each line before a long wait, not after it.
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const int exit_code = pinkv::RunCommandLine(argc, argv);
  pinkv::FlushStandardError();
  return exit_code;
}
