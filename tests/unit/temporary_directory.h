// A directory that exists for the duration of a test.
#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>
#include <string>

#include "base/check.h"

namespace pinkv {

class TemporaryDirectory {
 public:
  TemporaryDirectory() { PINKV_CHECK(mkdtemp(path_.data()) != nullptr); }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  const std::string& path() const { return path_; }

 private:
  std::string path_ = std::filesystem::canonical(testing::TempDir()) / "pinkv-test-XXXXXX";
};

}  // namespace pinkv
