// A FileSystem whose files make blocking calls on worker threads.
#pragma once

#include "io/posix_file_system.h"

namespace pinkv {

class ThreadedFileSystem final : public PosixFileSystem {
 public:
  using PosixFileSystem::PosixFileSystem;

 private:
  std::unique_ptr<File> MakeFile(OpenedFile file) override;
};

}  // namespace pinkv
