// Secret and PEM files as editors and shells save them.
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

#include <fstream>
#include <random>

#include "runtime/security/secret.h"
#include "runtime/security/secret_text.h"
#include "runtime/security/tls_context.h"
#include "unit/certificate_support.h"
#include "unit/temporary_directory.h"

namespace pinkv {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

std::string EncodeUtf16(std::string_view ascii_text, std::string prefix = "\xff\xfe") {
  for (const char byte : ascii_text) prefix += {byte, '\0'};
  return prefix;
}

std::vector<std::string> ParseValues(std::string_view text) {
  return Secret::Parse(text).value_or(Secret()).RevealAllValues();
}

TEST(SecretFileTest, IgnoresLineEndingsAndBlankLines) {
  for (const char* text : {"hunter2", "hunter2\n", "hunter2\r\n", "hunter2\r", "hunter2\r\r\n",
                           "\n\nhunter2\n\n", " \r\nhunter2\r\n\t \r\n"}) {
    EXPECT_THAT(ParseValues(text), ElementsAre("hunter2")) << text;
  }
  EXPECT_THAT(ParseValues("old\r\n\r\nnew\r\n"), ElementsAre("old", "new"));
}

TEST(SecretFileTest, AcceptsPunctuationPassphrasesAndUnicode) {
  for (const char* value : {"a#b", "correct horse battery staple", "it's", "\"half",
                            "c2VjcmV0==", "//A+base64", "pässwörd", "密码", "a=b:c"}) {
    EXPECT_THAT(ParseValues(value), ElementsAre(value));
  }
}

TEST(SecretFileTest, RefusesAShortFragmentAfterALineOfAnyWidth) {
  for (const char symbol : {'a', 'z', '_'}) {
    for (size_t width = 16; width <= 200; ++width) {
      for (size_t size = 1; size < 16; ++size) {
        const std::string text = "1" + std::string(width - 1, symbol) + "\n";
        ASSERT_FALSE(Secret::Parse(text + std::string(size, '1'))) << width << " + " << size;
        ASSERT_EQ(ParseValues(text + "#literal:" + std::string(size, '1')).size(), 2);
      }
    }
  }
}

TEST(SecretFileTest, RefusesAFragmentOfAnySizeAtTheWidthsOfGenerators) {
  for (const auto& [width, symbol] : {std::pair{60U, 'a'}, {64U, 'z'}, {76U, 'z'}, {76U, 'a'}}) {
    for (size_t size = 1; size <= width; ++size) {
      ASSERT_FALSE(Secret::Parse(std::string(width, symbol) + "\r\n" + std::string(size, symbol)))
          << width << " + " << size;
    }
  }
}

TEST(SecretFileTest, AcceptsARotationBetweenGeneratedValues) {
  const std::string values[] = {std::string(64, 'a'), std::string(32, 'b'), std::string(20, 'z'),
                                std::string(43, 'z') + "="};
  for (const std::string& first : values) {
    for (const std::string& second : values) {
      EXPECT_THAT(ParseValues(fmt::format("{}\n{}\n", first, second)), ElementsAre(first, second));
    }
  }
}

TEST(SecretFileTest, RefusesAnAmbiguousLineWithoutQuotingIt) {
  const std::map<std::string, std::string> expected_errors = {
      {"#\nhunter2", "line 1 starts with #"},
      {"#hunter2", "line 1 starts with #"},
      {"hunter2\r\n\r\n  # note\r\n", "line 3 starts with #"},
      {";note\nhunter2", "line 1 starts with # or ;"},
      {"// note\nhunter2", "line 1 looks like a title or a comment"},
      {"Admin password\nhunter2", "line 1 looks like a title"},
      {"hunter2\n-----", "line 2 looks like a title"},
      {"hunter2 # since May", "end with a comment"},
      {"hunter2 \n", "ends with whitespace"},
      {"hunter2\t", "ends with whitespace"},
      {"hunter2\u00a0", "ends with whitespace"},
      {"  hunter2", "starts with whitespace"},
      {"\u00a0", "starts with whitespace"},
      {"\"hunter2\"", "enclosed in quotes"},
      {"'hunter2'\r\n", "enclosed in quotes"},
      {"\u201chunter2\u201d", "enclosed in quotes"},
      {"\ufeffhunter2", "line 1 starts with a byte order mark"},
      {"old\n\ufeffhunter2", "line 2 starts with a byte order mark"},
      {"hunter2\u200b", "invisible character"},
      {"hunter2\n\x1a", "line 2 has a control character"},
      {"hunter2\xe9", "not valid UTF-8"},
      {EncodeUtf16("hunter2\r\n"), "UTF-16"},
      {EncodeUtf16("hunter2", ""), "UTF-16"},
      {"export PINKV_PASSWORD=hunter2", "name of a setting"},
      {"password: hunter2", "name of a setting"},
      {std::string(57, 'z') + "hunter2\nZg==\n", "line 2 seems to continue a wrapped value"},
      {" \n\t\n", "is empty"},
      {"#literal:", "must have 1 to 512 bytes"},
  };
  for (const auto& [text, expected] : expected_errors) {
    const Result<Secret> secret = Secret::Parse(text);
    ASSERT_FALSE(secret) << text;
    EXPECT_THAT(secret.error().message, HasSubstr(expected)) << text;
    EXPECT_THAT(secret.error().message, Not(HasSubstr("hunter2")));
  }
}

TEST(SecretFileTest, KeepsTheValuesOfRelease020OrRefusesTheFile) {
  const std::vector<std::string> fragments = {"abc",  "Z9", "#",  " ",      "\"",   "\n",
                                              "\r\n", "=",  "\t", "\ufeff", "\xff", {'\0'}};
  std::mt19937 random(1);
  size_t accepted_count = 0;
  for (int iteration = 0; iteration < 20'000; ++iteration) {
    std::string text;
    for (size_t count = 1 + random() % 6; count > 0; --count) {
      text += fragments[random() % fragments.size()];
    }
    const std::vector<std::string> released_values =
        absl::StrSplit(text, absl::ByAnyChar("\r\n"), absl::SkipWhitespace());
    if (const Result<Secret> secret = Secret::Parse(text)) {
      ASSERT_EQ(secret->RevealAllValues(), released_values);
      ++accepted_count;
    }
    std::string prefixed_text;
    for (const std::string& value : released_values) {
      prefixed_text += fmt::format("{}{}\n", kLiteralPrefix, value);
    }
    ASSERT_EQ(ParseValues(prefixed_text), released_values);
  }
  EXPECT_GT(accepted_count, 1000);
}

TEST(SecretFileTest, TakesAVariableOfOneLineExactly) {
  const auto load_variable = [](const char* text) {
    setenv("PINKV_TEST_SECRET", text, 1);
    SettingFiles files;
    return Secret::Load(files, "", "PINKV_TEST_SECRET");
  };
  EXPECT_THAT(load_variable("#a b \r\n").value().RevealAllValues(), ElementsAre("#a b "));
  EXPECT_THAT(load_variable("a\nb").value().RevealAllValues(), ElementsAre("a", "b"));
  EXPECT_THAT(load_variable("#\nb").error().message, HasSubstr("PINKV_TEST_SECRET is ambiguous"));
  EXPECT_THAT(load_variable("").error().message, HasSubstr("PINKV_TEST_SECRET is empty"));
}

class PemFileTest : public testing::Test {
 protected:
  // Returns the error message, or "" on success.
  std::string LoadFiles(const std::string& authorities, const PemCertificate& own) {
    const TlsOptions options{directory_.path() + "/ca", directory_.path() + "/certificate",
                             directory_.path() + "/key", "127.0.0.1"};
    std::ofstream(options.ca_file) << authorities;
    std::ofstream(options.certificate_file) << own.certificate;
    std::ofstream(options.key_file) << own.key;
    SettingFiles files;
    const auto context = TlsContext::Load(files, options);
    return context ? "" : context.error().message;
  }

  TemporaryDirectory directory_;
  const PemCertificate own_ = CreateSelfSignedCertificate();
  const std::string other_ = CreateSelfSignedCertificate({.common_name = "other"}).certificate;
};

TEST_F(PemFileTest, AcceptsAByteOrderMarkCrlfAndComments) {
  for (const std::string prefix : {"\ufeff", "# renewed in May\r\n\r\n"}) {
    const auto convert = [&](const std::string& text) {
      return prefix + absl::StrReplaceAll(text, {{"\n", " \r\n"}});
    };
    EXPECT_EQ(LoadFiles(convert(other_) + convert(own_.certificate),
                        {convert(own_.certificate), convert(own_.key)}),
              "");
  }
}

TEST_F(PemFileTest, NamesTheFileAndTheCause) {
  const std::string& authority = own_.certificate;
  EXPECT_THAT(LoadFiles(EncodeUtf16(authority), own_), HasSubstr("/ca: it has NUL bytes"));
  EXPECT_THAT(LoadFiles(authority + "  " + other_, own_), HasSubstr("/ca: whitespace"));
  EXPECT_THAT(LoadFiles(authority + other_.substr(0, 200), own_), HasSubstr("/ca: bad end line"));
  EXPECT_THAT(LoadFiles(authority, {own_.key, own_.key}),
              HasSubstr("/certificate: it has no line"));
  EXPECT_THAT(LoadFiles(authority, {authority, own_.key.substr(0, 100)}),
              HasSubstr("/key: it has no complete"));
}

}  // namespace
}  // namespace pinkv
