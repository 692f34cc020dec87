// The FileSystem of a node's event loop.
#pragma once

#include "runtime/uring/uring_file.h"

namespace pinkv {

class UringFileSystem final : public PosixFileSystem {
 public:
  UringFileSystem(Runtime& runtime, IoRing& ring, ReadThread& read_thread)
      : PosixFileSystem(runtime), context_{runtime, ring, read_thread, workers(), shield()} {}

 private:
  std::unique_ptr<File> MakeFile(OpenedFile file) override {
    return MakeUringFile(context_, std::move(file));
  }

  UringFileContext context_;
};

}  // namespace pinkv
