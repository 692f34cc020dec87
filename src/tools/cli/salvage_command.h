// `pinkv salvage`. It needs no running cluster.
#pragma once

#include <string>
#include <vector>

#include "runtime/async/runtime.h"

namespace pinkv {

struct SalvageArguments {
  std::vector<std::string> copy_paths;
  std::string output_directory;
  // A data directory of the cluster. If empty, those that contain the copies are tried.
  std::string data_directory;
};

// Prints what was unreadable and what is lost. After a loss it fails with kDataLoss, although the
// backup is complete.
Task<Status> RunSalvage(Runtime& runtime, SalvageArguments arguments);

}  // namespace pinkv
