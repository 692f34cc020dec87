#include "tools/redis/redis_location.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tools/redis/redis_connection.h"
#include "unit/result_support.h"

namespace pinkv {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

Result<RedisLocation> LoadUrl(std::string url) {
  return LoadRedisLocation({.url = std::move(url)}, "PINKV_UNSET_VARIABLE");
}

TEST(RedisLocationTest, HostAloneHasTheDefaults) {
  const RedisLocation location = Unwrap(LoadUrl("redis://cache"));
  EXPECT_THAT(location.seeds, ElementsAre(Endpoint{"cache", 6379}));
  EXPECT_EQ(location.credentials.user, "default");
  EXPECT_TRUE(location.credentials.password.empty());
  EXPECT_EQ(location.credentials.tls, nullptr);
  EXPECT_EQ(location.database, std::nullopt);
}

TEST(RedisLocationTest, EveryPartIsParsed) {
  const RedisLocation location = Unwrap(LoadUrl("redis://a%3ab#@/%25 @one:1,[::1],[::2]:3/7"));
  EXPECT_THAT(location.seeds,
              ElementsAre(Endpoint{"one", 1}, Endpoint{"::1", 6379}, Endpoint{"::2", 3}));
  EXPECT_EQ(location.credentials.user, "a:b#@/% ");
  EXPECT_EQ(location.database, 7);
}

TEST(RedisLocationTest, PasswordIsRefusedAndNotQuoted) {
  for (const char* url :
       {"redis://:hunter2@host", "redis://user:hunter2@host", "http://:hunter2@host",
        "redis://:hunter2@", "redis://user:hunter2", "redis://:hunter2%g0@host",
        "redis://:hunter2%@host", "redis://:hunter2@host/x", "redis://:hunter2@host:99999"}) {
    const Result<RedisLocation> location = LoadUrl(url);
    ASSERT_EQ(GetErrorCode(location), ErrorCode::kInvalidArgument) << url;
    EXPECT_THAT(location.error().message, Not(HasSubstr("hunter2")));
  }
}

TEST(RedisLocationTest, TlsFilesWithoutTlsAreRefused) {
  EXPECT_EQ(GetErrorCode(LoadRedisLocation({.url = "redis://host", .tls_ca_file = "ca.pem"}, "X")),
            ErrorCode::kInvalidArgument);
}

TEST(RedisInfoTest, FieldIsFoundByItsWholeName) {
  constexpr std::string_view kInfo = "# A\r\nmaster_replid2:b\r\nmaster_replid:a\r\n";
  EXPECT_EQ(FindInfoField(kInfo, "master_replid"), "a");
  EXPECT_EQ(FindInfoField(kInfo, "master"), std::nullopt);
}

}  // namespace
}  // namespace pinkv
