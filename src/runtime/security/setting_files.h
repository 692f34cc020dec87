// Blocking reads of configuration, secret and certificate files. Not for a running node's loops.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "base/result.h"

namespace pinkv {

inline constexpr std::string_view kUtf8ByteOrderMark = "\xef\xbb\xbf";

// The content from `offset` on. Fails with kNotFound, or with kLimitExceeded beyond 4 MiB. The
// message of an error is only the cause, without `path`.
Result<std::string> ReadSmallFile(const std::string& path, uint64_t offset = 0);

// Fails if `text` is UTF-16, UTF-32 or binary data. The message is only the cause.
Status CheckByteEncoding(std::string_view text);

// Reads each file at most once, so that everything loaded through it sees the same content.
class SettingFiles {
 public:
  // The result of ReadSmallFile. The reference is valid until DiscardContents.
  const Result<std::string>& Read(const std::string& path);
  // Makes Read open the files again. A pipe can be read only once, so its content is retained.
  void DiscardContents();

 private:
  struct Entry {
    Result<std::string> content;
    bool is_stream = false;
  };

  std::map<std::string, Entry> entries_;
};

// The message is "cannot load `description` from `path`: `cause`".
std::unexpected<Error> MakeLoadError(std::string_view description, std::string_view path,
                                     std::string_view cause);

}  // namespace pinkv
