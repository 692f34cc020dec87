// Edits of valid encodings, chosen by the fuzzer's input.
#pragma once

#include <fuzzer/FuzzedDataProvider.h>

#include <cstddef>
#include <string>

namespace pinkv {

// Changes bytes from `offset`, which is below bytes.size(), and keeps the size.
void OverwriteBytes(FuzzedDataProvider& input, std::string& bytes, size_t offset);

// Overwrites, inserts or erases bytes at any offset.
void EditBytes(FuzzedDataProvider& input, std::string& bytes);

}  // namespace pinkv
