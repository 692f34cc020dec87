#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>

#include "tools/cli/files.h"
#include "tools/cli/node_configuration.h"
#include "tools/cli/progress_meter.h"
#include "tools/cli/quantities.h"
#include "unit/temporary_directory.h"

namespace pinkv {
namespace {

using testing::HasSubstr;

constexpr std::string_view kRequiredSettings =
    "name = 'a'\ndata-dir = '/d'\netcd = 'http://e:1'\nport = 7000\n";

Result<NodeConfiguration> LoadFile(std::string_view text, NodeFlags flags = {}) {
  const TemporaryDirectory directory;
  flags[kConfigFlag] = directory.path() + "/node.toml";
  RETURN_IF_ERROR(WriteTextFile(flags[kConfigFlag], text));
  return LoadNodeConfiguration(flags);
}

TEST(QuantitiesTest, ParsesUnits) {
  EXPECT_EQ(ParseSize("4096"), 4096U);
  EXPECT_EQ(ParseSize("150MB"), 150'000'000U);
  EXPECT_EQ(ParseSize(" 1.5 gib "), 1536 * kMiB);
  for (const char* text : {"", "GiB", "-1", "2G", "1,5GiB", "1e3", "nan", "inf", "99999999TiB"})
    EXPECT_FALSE(ParseSize(text)) << text;
  EXPECT_EQ(ParseDuration("0.25s"), 250ms);
  EXPECT_EQ(ParseDuration("2m"), 120s);
  for (const char* text : {"120", "s", "1m30s", "-1s"}) EXPECT_FALSE(ParseDuration(text)) << text;
}

TEST(QuantitiesTest, ParsesLimitsAndRates) {
  EXPECT_EQ(ParseSizeLimit("10B"), 10U);
  EXPECT_EQ(ParseSizeLimit("4194304"), 4 * kMiB);
  EXPECT_EQ(ParseRate("0"), 0U);
  EXPECT_EQ(ParseRate("0.1B"), 1U);
  for (const char* text : {"150MB", "150 MB/s", "150mb", "150000000"})
    EXPECT_EQ(ParseRate(text), 150'000'000U) << text;
  EXPECT_EQ(ParseDuration("7d"), 168h);
}

TEST(NodeConfigurationTest, NoTypoInTheFileEndsTheProcess) {
  const std::string text =
      "etcd = [\"http://a:1\",]\n[t.u]\n[[v]]\nw = {x = 1.5e3, y = 0x1f}\n"
      "z = 2027-01-09T05:00:00Z\ns = ''"
      "'a''"
      "'\n";
  for (size_t index = 0; index < text.size(); ++index) {
    for (const char typo : std::string_view("{}[],=.'\"#\\\n -+:_0T\x01\xc3")) {
      std::string changed = text;
      changed[index] = typo;
      EXPECT_FALSE(LoadFile(changed)) << changed;
    }
    EXPECT_FALSE(LoadFile(text.substr(0, index))) << index;
  }
  EXPECT_THAT(LoadFile("etcd = [\"http://a:1\",}\n").error().message, HasSubstr("invalid TOML"));
  EXPECT_FALSE(LoadFile("etcd = " + std::string(100'000, '[')));
  std::string dotted_key;
  for (int count = 0; count < 500'000; ++count) dotted_key += "a.";
  EXPECT_FALSE(LoadFile(dotted_key + "a = 1"));
}

TEST(NodeConfigurationTest, RefusesAnAmbiguousValueInTheFileAndAsAFlag) {
  const std::vector<std::array<std::string, 3>> cases = {
      {"lease-cap", "10", "has no unit"},
      {"lease-cap", "0", "has no unit"},
      {"lease-cap", "102400", "has no unit"},
      {"max-transfer-rate", "150", "has no unit"},
      {"max-transfer-rate", "0.4", "has no unit"},
      {"min-transfer-rate", "100Mb", "bits or bytes"},
      {"min-transfer-rate", "100Mbit", "expected a size"},
      {"segment-size", "64", "expected 64.0 KiB to"},
      {"scrub-interval", "1M", "minutes or months"},
      {"data-dir", "~/pinkv", "starts with ~"},
      {"data-dir", "~pinkv/data", "starts with ~"},
      {"data-dir", "$HOME/pinkv", "has a variable"},
      {"data-dir", "/srv/${NAME}/", "has a variable"},
      {"data-dir", "%APPDATA%/pinkv", "has a variable"},
      {"data-dir", "C:\\pinkv", "has a backslash"},
      {"data-dir", "file:///srv/pinkv", "URL scheme"},
      {"data-dir", "\"/srv/pinkv\"", "includes quotes"},
      {"data-dir", " /srv/pinkv", "whitespace"},
      {"data-dir", "/srv/pinkv ", "whitespace"},
      {"admin-password-file", "~/password", "starts with ~"},
  };
  for (const auto& [name, value, expected] : cases) {
    for (const auto& configuration : {LoadFile(fmt::format("{} = '{}'", name, value)),
                                      LoadFile(kRequiredSettings, {{name, value}})}) {
      ASSERT_FALSE(configuration) << value;
      EXPECT_THAT(configuration.error().message, HasSubstr(name));
      EXPECT_THAT(configuration.error().message, HasSubstr(expected));
    }
  }
}

TEST(NodeConfigurationTest, AcceptsAnUnusualPathThatExists) {
  const TemporaryDirectory directory;
  const std::string parent = directory.path() + "/$HOME";
  EXPECT_FALSE(CheckPathSyntax(parent + "/data"));
  std::filesystem::create_directory(parent);
  EXPECT_TRUE(CheckPathSyntax(parent + "/data"));
  EXPECT_TRUE(CheckPathSyntax(directory.path() + "/my data/a~b/"));
}

TEST(NodeConfigurationTest, FormattingKeepsASmallLimit) {
  const auto configuration = LoadFile(kRequiredSettings, {{"lease-cap", "64KiB"}});
  const auto reloaded = LoadFile(FormatNodeConfiguration(configuration.value()));
  EXPECT_EQ(reloaded.value().node.lease_cap_bytes, 64 * kKiB);
}

TEST(NodeConfigurationTest, NamesTheEncodingOfAUtf16File) {
  EXPECT_THAT(LoadFile({"\xff\xfe#\0", 4}).error().message,
              HasSubstr("node.toml: it has NUL bytes, so it is UTF-16"));
}

TEST(NodeConfigurationTest, FlagsOverrideAFileWithByteOrderMarkAndCrlf) {
  const auto configuration = LoadFile(
      "\xef\xbb\xbfname = \"a\"\r\ndata-dir = '/d/'\r\netcd = ['http://e:1', 'f:2']\r\n"
      "port = 7000\r\nmemory = '1GiB'  # comment\r\nbind = '127.0.0.2'\r\n",
      {{"memory", "3GiB"}, {"segment-size", "1MB"}, {"zone", "z"}, {"threads", "2"}});
  ASSERT_TRUE(configuration) << configuration.error().message;
  EXPECT_EQ(configuration->node.name, "a");
  EXPECT_EQ(configuration->node.data_directory, "/d");
  EXPECT_EQ(configuration->node.memory_bytes, 3 * kGiB);
  EXPECT_EQ(configuration->node.segment_size_bytes, 245 * 4096);
  EXPECT_EQ(configuration->node.advertised_host, "127.0.0.2");
  EXPECT_EQ(configuration->etcd_endpoints, (std::vector<Endpoint>{{"e", 1}, {"f", 2}}));
  const std::string text = FormatNodeConfiguration(*configuration);
  EXPECT_EQ(FormatNodeConfiguration(LoadFile(text).value()), text);
}

TEST(NodeConfigurationTest, FormattingKeepsAFractionalCommitInterval) {
  const auto configuration = LoadFile(kRequiredSettings, {{"commit-interval", "0.5ms"}});
  const auto reloaded = LoadFile(FormatNodeConfiguration(configuration.value()));
  EXPECT_EQ(reloaded.value().node.group_commit.interval, 500us);
}

TEST(NodeConfigurationTest, BindsToLoopbackByDefault) {
  EXPECT_EQ(LoadFile(kRequiredSettings).value().node.bind_address, "127.0.0.1");
}

TEST(NodeConfigurationTest, AnErrorNamesTheSettingAndItsOrigin) {
  const std::map<std::string, std::string> expected_errors = {
      {"memroy = '1GiB'", "node.toml:5: \"memroy\": unknown setting"},
      {"[node]", "node.toml:5: \"node\": unknown setting"},
      {"memory = 2GiB", "node.toml:5: invalid TOML"},
      {"memory = true", "\"memory\": expected a string or an integer"},
      {"memory = 2", "\"memory\": expected 32.0 MiB to"},
      {"threads = 0", "\"threads\": expected 1 to 1024, got 0"},
      {"checkpoint-interval = 120", "expected a duration with the unit"},
      {"advertise = 'host:7000'", "expected a host without a port"},
      {"bind = '0.0.0.0'", "set --advertise"},
      {"bind = '::0'", "set --advertise"},
      {"bind = '0'", "set --advertise"},
      {"advertise = '0x0'", "set --advertise"},
      {"advertise = '::ffff:0.0.0.0'", "set --advertise"},
      {"advertise = '::%lo'", "set --advertise"},
      {"zone = 'a/b'", "\"zone\": expected 1 to 63 letters"},
  };
  for (const auto& [line, expected] : expected_errors) {
    const auto configuration = LoadFile(std::string(kRequiredSettings) + line);
    ASSERT_FALSE(configuration) << line;
    EXPECT_THAT(configuration.error().message, HasSubstr(expected));
  }
  EXPECT_THAT(LoadFile(kRequiredSettings, {{"port", "65530"}}).error().message,
              HasSubstr("--port: "));
  EXPECT_THAT(LoadFile("name = 'a'").error().message, HasSubstr("--data-dir is required"));
}

TEST(ProgressMeterTest, EstimatesTheTimeLeftFromRecentProgress) {
  ProgressMeter meter;
  const MonotonicTime start;
  EXPECT_EQ(meter.AddSample(start, 0, kGiB), "0 B of 1.0 GiB (0%)");
  EXPECT_EQ(meter.AddSample(start + 2s, 16 * kMiB, kGiB),
            "16.0 MiB of 1.0 GiB (1%), 8.0 MiB/s, 2 min 6 s left");
  EXPECT_EQ(meter.AddSample(start + 20s, 16 * kMiB, kGiB), "16.0 MiB of 1.0 GiB (1%)");
  EXPECT_EQ(meter.AddSample(start + 21s, kMiB, kGiB), "1.0 MiB of 1.0 GiB (0%)");
}

}  // namespace
}  // namespace pinkv
