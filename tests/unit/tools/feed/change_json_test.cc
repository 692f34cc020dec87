#include "tools/feed/change_json.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
#include <random>

namespace pinkv {
namespace {

bool IsUtf8(const std::string& bytes) {
  const nlohmann::json text(bytes);
  using Handler = nlohmann::json::error_handler_t;
  return text.dump(-1, ' ', false, Handler::ignore) == text.dump(-1, ' ', false, Handler::replace);
}

TEST(ChangeJsonTest, AnyBytesSurviveAndOnlyInvalidTextIsEncoded) {
  // The bounds of each length of a character, of the surrogates, and of the escapes.
  constexpr uint8_t kBytes[] = {0,    0x1f, ' ',  '"',  '\\', 0x7f, 0x80, 0x8f, 0x90, 0x9f, 0xa0,
                                0xbf, 0xc1, 0xc2, 0xdf, 0xe0, 0xed, 0xef, 0xf0, 0xf4, 0xf5};
  std::mt19937 random(1);
  for (int iteration = 0; iteration < 200'000; ++iteration) {
    std::string bytes(random() % 6, '\0');
    for (char& byte : bytes) byte = static_cast<char>(kBytes[random() % std::size(kBytes)]);
    std::string output;
    AppendJsonBytes(output, bytes);
    const nlohmann::json value = nlohmann::json::parse(output);
    ASSERT_EQ(value, IsUtf8(bytes) ? nlohmann::json(bytes)
                                   : nlohmann::json({{"base64", absl::Base64Escape(bytes)}}));
  }
}

}  // namespace
}  // namespace pinkv
