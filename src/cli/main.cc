#include <cstdio>
#include <string_view>

#include "cli/command_line.h"
#include "cli/node_process.h"

int main(int argc, char** argv) {
  if (argc > 1 && std::string_view(argv[1]) == "node") pinkv::BlockReloadSignal();
  // A script that reads through a pipe sees each line before a long wait, not after it.
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  return pinkv::RunCommandLine(argc, argv);
}
