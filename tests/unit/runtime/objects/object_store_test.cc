#include "runtime/objects/object_store.h"

#include <gmock/gmock.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>

#include "runtime/async/combinators.h"
#include "runtime/objects/blocking_store.h"
#include "runtime/objects/s3_protocol.h"
#include "runtime/poll/poll_runtime.h"
#include "unit/result_support.h"
#include "unit/temporary_directory.h"

namespace pinkv {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class DirectoryStoreTest : public testing::Test {
 protected:
  Result<OpenedObjectStore> Open(ObjectLocation location) {
    return runtime_->RunTask(OpenObjectStore(*runtime_, std::move(location)));
  }
  Task<Status> CreateObject(std::string name, std::string content) {
    return store_->CreateObject(std::move(name), std::make_shared<std::string>(std::move(content)),
                                {});
  }
  std::vector<std::string> ListChildren(std::string directory) {
    return Unwrap(runtime_->RunTask(store_->ListChildren(std::move(directory))));
  }

  TemporaryDirectory directory_;
  const std::string url_ = "file://" + directory_.path() + "/new";
  std::unique_ptr<PollRuntime> runtime_ = Unwrap(PollRuntime::Create());
  std::unique_ptr<ObjectStore> store_ = Unwrap(Open({url_})).store;
};

TEST_F(DirectoryStoreTest, CreatesReadsListsAndDeletes) {
  EXPECT_THAT(ListChildren(""), IsEmpty());
  for (const char* name : {"a/2", "a/1", "b"}) Unwrap(runtime_->RunTask(CreateObject(name, name)));
  EXPECT_THAT(ListChildren(""), ElementsAre("a", "b"));
  EXPECT_THAT(ListChildren("a/"), ElementsAre("1", "2"));
  EXPECT_EQ(runtime_->RunTask(store_->ReadObject("a/1", kWholeObject)), "a/1");
  EXPECT_EQ(runtime_->RunTask(store_->ReadObject("a/1", 2)), "a/");
  for (const char* name : {"a/1", "a/1", "a/2"})
    Unwrap(runtime_->RunTask(store_->DeleteObject(name)));
  EXPECT_THAT(ListChildren(""), ElementsAre("b"));
  EXPECT_EQ(GetErrorCode(runtime_->RunTask(store_->ReadObject("a/1", 1))), ErrorCode::kNotFound);
}

TEST_F(DirectoryStoreTest, UrlWithCredentialsIsRefusedAndNotQuoted) {
  for (const char* url : {"s3://key:hunter2@bucket/shop", "https://key:hunter2@host/bucket",
                          "s3://bucket/shop?secret=hunter2"}) {
    const Result<OpenedObjectStore> store = Open({url});
    ASSERT_EQ(GetErrorCode(store), ErrorCode::kInvalidArgument) << url;
    EXPECT_THAT(store.error().message, testing::Not(testing::HasSubstr("hunter2")));
  }
}

TEST_F(DirectoryStoreTest, ObjectsOfRootBelongToTheOwnerOfTheDirectory) {
  constexpr uid_t kNodeUser = 65534;
  if (chown(directory_.path().c_str(), kNodeUser, kNodeUser) != 0) GTEST_SKIP() << "needs root";
  Unwrap(runtime_->RunTask(CreateObject("a/b", "content")));
  for (const char* name : {"/new", "/new/a", "/new/a/b"}) {
    struct stat status{};
    ASSERT_EQ(stat((directory_.path() + name).c_str(), &status), 0);
    EXPECT_EQ(status.st_uid, kNodeUser) << name;
  }
}

TEST_F(DirectoryStoreTest, OneOfConcurrentCreationsSucceeds) {
  std::vector<std::string> created_contents;
  const auto create = [&](size_t index) -> Task<Status> {
    const std::string content(10'000, static_cast<char>(index));
    const Status status = co_await CreateObject("a/b/c", content);
    if (status) created_contents.push_back(content);
    co_return GetErrorCode(status) == ErrorCode::kAlreadyExists ? Status() : status;
  };
  Unwrap(runtime_->RunTask(RunConcurrently(*runtime_, 16, 16, create)));
  EXPECT_THAT(created_contents,
              ElementsAre(Unwrap(runtime_->RunTask(store_->ReadObject("a/b/c", kWholeObject)))));
}

TEST_F(DirectoryStoreTest, AbsentMountTakesNoObjectAndIsNoEmptyStore) {
  const std::string root_name(kRootObjectName);
  for (const std::string& name : {root_name, std::string("a/1")}) {
    Unwrap(runtime_->RunTask(CreateObject(name, "content")));
  }
  Unwrap(runtime_->RunTask(store_->ReadObject(root_name, kWholeObject)));
  const std::filesystem::path mount_point = directory_.path() + "/new";
  const std::filesystem::path volume = directory_.path() + "/volume";
  std::filesystem::rename(mount_point, volume);
  std::filesystem::create_directory(mount_point);
  EXPECT_EQ(GetErrorCode(runtime_->RunTask(CreateObject("a/2", "2"))), ErrorCode::kUnavailable);
  EXPECT_EQ(GetErrorCode(runtime_->RunTask(store_->ReadObject("a/1", 1))), ErrorCode::kUnavailable);
  EXPECT_EQ(GetErrorCode(runtime_->RunTask(store_->ListChildren("a/"))), ErrorCode::kUnavailable);
  EXPECT_EQ(GetErrorCode(runtime_->RunTask(store_->DeleteObject("a/1"))), ErrorCode::kUnavailable);
  ASSERT_TRUE(std::filesystem::is_empty(mount_point));

  std::filesystem::rename(volume, mount_point);
  Unwrap(runtime_->RunTask(CreateObject("a/2", "2")));
  EXPECT_THAT(ListChildren("a/"), ElementsAre("1", "2"));
}

TEST_F(DirectoryStoreTest, RejectsBadLocationsAndKeys) {
  const std::string key_file = directory_.path() + "/key";
  std::ofstream(key_file) << "short\n";
  const std::string endpoint = "http://127.0.0.1:1";
  for (const ObjectLocation& location :
       std::vector<ObjectLocation>{{"/plain/path"},
                                   {"file://relative"},
                                   {url_, endpoint},
                                   {"s3://", endpoint},
                                   {"s3://bucket/a b", endpoint},
                                   {"s3://bucket/../other", endpoint},
                                   {"s3://bucket", "127.0.0.1:1"},
                                   {"s3://bucket", "http://user:secret@127.0.0.1:1"},
                                   {url_, "", key_file},
                                   {url_, "", key_file + "-absent"}}) {
    EXPECT_EQ(GetErrorCode(Open(location)), ErrorCode::kInvalidArgument) << location.url;
  }
  std::ofstream(key_file) << std::string(32, 'k') << "\n";
  EXPECT_EQ(Unwrap(Open({url_, "", key_file})).key, std::string(32, 'k'));
}

TEST(S3StoreTest, SendsAtMostOneStepMoreThanThePacerHasAllowed) {
  constexpr uint64_t kContentBytes = 4 * kMiB;
  constexpr uint64_t kMaxHeaderBytes = 4 * kKiB;
  for (const char* name : {"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"}) setenv(name, "test", 1);
  setenv("no_proxy", "*", 1);
  const auto runtime = Unwrap(PollRuntime::Create());
  const auto listener = Unwrap(runtime->network().Listen({"127.0.0.1", 0}));
  const ObjectLocation location{"s3://bucket",
                                fmt::format("http://127.0.0.1:{}", listener->port())};
  const auto store = Unwrap(runtime->RunTask(OpenObjectStore(*runtime, location))).store;
  uint64_t allowed_bytes = 0;
  const SendPacer pacer = [&](uint64_t byte_count) -> Task<> {
    co_await runtime->Sleep(10ms);
    allowed_bytes += byte_count;
  };
  const auto serve_request = [&]() -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const auto socket, co_await listener->Accept());
    socket->Send("HTTP/1.1 100 Continue\r\n\r\n");
    // The last byte of the content is the only zero.
    for (uint64_t received_bytes = 0; !socket->input().ends_with('\0');) {
      socket->Consume(socket->input().size());
      CO_RETURN_IF_ERROR(co_await socket->Receive());
      received_bytes += socket->input().size();
      EXPECT_LE(received_bytes, kMaxHeaderBytes + allowed_bytes + kSendStepBytes);
    }
    socket->Send("HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n");
    co_await socket->WaitForPeerClose();
    co_return MakeError(ErrorCode::kAborted, "the client has closed its connection");
  };
  const auto content = std::make_shared<std::string>(std::string(kContentBytes - 1, 'x') + '\0');
  Unwrap(
      runtime->RunTask(Race(*runtime, store->CreateObject("a", content, pacer), serve_request())));
  EXPECT_GE(allowed_bytes, kContentBytes - kSendStepBytes);
}

TEST(S3ProtocolTest, ReadsOneProfileOfTheCredentialsFile) {
  constexpr std::string_view kText =
      "[default]\naws_access_key_id=a\naws_secret_access_key=b\n"
      "[ other ]\r\n# aws_session_token = x\r\nAWS_ACCESS_KEY_ID = c\r\n"
      "aws_secret_access_key = d=\r\naws_session_token = e\r\n[partial]\naws_access_key_id=f";
  EXPECT_EQ(ParseCredentialsFile(kText, "default"), (S3Credentials{"a", "b", ""}));
  EXPECT_EQ(ParseCredentialsFile(kText, "other"), (S3Credentials{"c", "d=", "e"}));
  EXPECT_EQ(ParseCredentialsFile(kText, "partial"), std::nullopt);
}

TEST(S3ProtocolTest, NeverTakesAnIncompleteListingForAWholeOne) {
  const S3ListingPage page = Unwrap(ParseListingPage(
      R"(<?xml version="1.0"?><ListBucketResult xmlns="x"><Prefix>p/</Prefix>)"
      "<IsTruncated>true</IsTruncated><NextContinuationToken>a&amp;b</NextContinuationToken>"
      "<Contents><Key>p/1</Key></Contents><CommonPrefixes><Prefix>p/2/</Prefix></CommonPrefixes>"
      "</ListBucketResult>"));
  EXPECT_THAT(page.names, ElementsAre("p/1", "p/2/"));
  EXPECT_EQ(page.continuation_token, "a&b");
  std::string nested;
  for (int depth = 0; depth < 1'000'000; ++depth) nested += "<a>";
  for (const std::string& body : std::vector<std::string>{
           "", "<html/>", "<ListBucketResult><Contents><Key>1</Key></Contents>", nested,
           "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"}) {
    EXPECT_FALSE(ParseListingPage(body)) << body.substr(0, 80);
  }
}

TEST(S3ProtocolTest, ClassifiesFailures) {
  const auto classify = [](long http_status, std::string_view name) {
    return ClassifyS3Failure(http_status, fmt::format("<Error><Code>{}</Code></Error>", name)).code;
  };
  EXPECT_EQ(classify(404, "NoSuchKey"), ErrorCode::kNotFound);
  EXPECT_EQ(classify(404, "NoSuchBucket"), ErrorCode::kInvalidArgument);
  EXPECT_EQ(classify(301, "PermanentRedirect"), ErrorCode::kInvalidArgument);
  EXPECT_EQ(classify(501, "NotImplemented"), ErrorCode::kInvalidArgument);
  EXPECT_EQ(classify(412, "PreconditionFailed"), ErrorCode::kAlreadyExists);
  EXPECT_EQ(classify(403, "AccessDenied"), ErrorCode::kPermissionDenied);
  EXPECT_EQ(classify(409, "ConditionalRequestConflict"), ErrorCode::kUnavailable);
  EXPECT_EQ(classify(503, "SlowDown"), ErrorCode::kUnavailable);
  EXPECT_EQ(classify(400, "RequestTimeout"), ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace pinkv
