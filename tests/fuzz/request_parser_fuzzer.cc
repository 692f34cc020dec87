// The parser must return the same requests however its input is split.
#include <string>
#include <vector>

#include "base/check.h"
#include "fuzz/mutation.h"
#include "server/resp/request_parser.h"

namespace pinkv {
namespace {

struct ParsedStream {
  std::vector<std::vector<std::string>> requests;
  bool has_error = false;

  bool operator==(const ParsedStream&) const = default;
};

ParsedStream ParseStream(std::string_view stream, size_t chunk_size) {
  ParsedStream parsed;
  RequestParser parser;
  for (size_t received_size = chunk_size; !stream.empty();) {
    // An exact allocation lets AddressSanitizer detect a read past the received bytes.
    const std::string_view prefix = stream.substr(0, received_size);
    const std::vector<char> received(prefix.begin(), prefix.end());
    std::vector<std::string_view> arguments;
    const Result<size_t> size = parser.Parse({received.data(), received.size()}, arguments);
    parsed.has_error = !size;
    if (!size || (*size == 0 && received_size >= stream.size())) break;
    if (*size > 0) parsed.requests.emplace_back(arguments.begin(), arguments.end());
    stream.remove_prefix(*size);
    received_size = *size > 0 ? chunk_size : received_size + chunk_size;
  }
  return parsed;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  const auto chunk_size = input.ConsumeIntegralInRange<size_t>(1, 32);
  const std::string stream = input.ConsumeRemainingBytesAsString();
  PINKV_CHECK(ParseStream(stream, chunk_size) == ParseStream(stream, stream.size()));
  return 0;
}

}  // namespace pinkv
