// A FileSystem whose files make blocking calls on worker threads.
//
// It serves the commands other than `node`, whose files may be on any file system. So its files are
// buffered, and File::Allocate extends them without reserving space.
#pragma once

#include "runtime/posix/posix_file_system.h"

namespace pinkv {

class ThreadedFileSystem final : public PosixFileSystem {
 public:
  using PosixFileSystem::PosixFileSystem;

 private:
  std::unique_ptr<File> MakeFile(OpenedFile file) override;
  bool UsesDirectIo() const override { return false; }
};

}  // namespace pinkv
