#include <cstdio>

#include "cli/command_line.h"

int main(int argc, char** argv) {
  // A script that reads through a pipe sees each line before a long wait, not after it.
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  return pinkv::RunCommandLine(argc, argv);
}
