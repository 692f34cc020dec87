// Each object is one PUT, far below the limit of 5 GB, so there are no multipart uploads to abort.
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <map>

#include "base/units.h"
#include "runtime/objects/blocking_store.h"
#include "runtime/objects/curl_library.h"
#include "runtime/objects/object_store.h"
#include "runtime/objects/s3_protocol.h"

namespace pinkv {
namespace {

constexpr long kConnectTimeoutSeconds = 5;
// A request fails once it has moved less than kMinBytesPerSecond for this long.
constexpr long kStallTimeoutSeconds = 10;
constexpr long kMinBytesPerSecond = 1024;
constexpr long kCurlBufferBytes = 512 * kKiB;
// Above the largest object, which holds one batch of the maximum size.
constexpr uint64_t kMaxReplyBytes = 512 * kMiB;
constexpr long kRangeNotSatisfiable = 416;

struct Request {
  const char* method;
  std::string key{};                           // Empty for the bucket.
  std::map<std::string, std::string> query{};  // Sorted, as the signature requires.
  std::vector<std::string> headers{};
  std::string_view body{};
  SendGate gate{};
};

struct Response {
  long http_status = 0;
  std::string body;
};

bool IsUnreserved(char character) {
  return absl::ascii_isalnum(character) || std::string_view("-._~").contains(character);
}

std::string EncodeQueryValue(std::string_view value) {
  std::string encoded;
  for (const char character : value) {
    encoded += IsUnreserved(character) ? std::string(1, character)
                                       : fmt::format("%{:02X}", static_cast<uint8_t>(character));
  }
  return encoded;
}

std::string ComputePayloadHash(std::string_view body) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(body.data()), body.size(), digest.data());
  return absl::BytesToHexString({reinterpret_cast<const char*>(digest.data()), digest.size()});
}

// Each thread keeps a handle, and with it a connection.
CURL* GetThreadHandle(const CurlLibrary& curl) {
  thread_local const std::unique_ptr<CURL, decltype(curl.easy_cleanup)> handle(curl.easy_init(),
                                                                               curl.easy_cleanup);
  return handle.get();
}

size_t AppendReply(char* data, size_t /*item_size*/, size_t size, void* output) {
  auto& body = *static_cast<std::string*>(output);
  if (body.size() + size > kMaxReplyBytes) return 0;
  body.append(data, size);
  return size;
}

struct ProgressContext {
  const std::stop_token& stop;
  const SendGate& gate;
};

// A nonzero result aborts the request.
int HandleProgress(void* context, curl_off_t /*unused*/, curl_off_t /*unused*/,
                   curl_off_t /*unused*/, curl_off_t sent_bytes) {
  const auto& [stop, gate] = *static_cast<const ProgressContext*>(context);
  if (gate) gate(static_cast<uint64_t>(sent_bytes));
  return stop.stop_requested() ? 1 : 0;
}

class S3Store final : public BlockingStore {
 public:
  S3Store(CurlLibrary curl, std::string bucket_url, std::string prefix, const std::string& region)
      : curl_(curl),
        bucket_url_(std::move(bucket_url)),
        prefix_(std::move(prefix)),
        signature_scope_(fmt::format("aws:amz:{}:s3", region)),
        ca_file_(GetVariable("AWS_CA_BUNDLE")) {}

  Status CreateObject(const std::string& name, std::string_view content, const SendGate& gate,
                      const std::stop_token& stop) const override {
    RETURN_IF_ERROR(
        Execute({.method = "PUT",
                 .key = prefix_ + name,
                 .headers = {"If-None-Match: *", "Content-Type: application/octet-stream"},
                 .body = content,
                 .gate = gate},
                stop));
    return {};
  }

  Result<std::string> ReadObject(const std::string& name, uint64_t max_bytes,
                                 const std::stop_token& stop) const override {
    Request request{.method = "GET", .key = prefix_ + name};
    if (max_bytes != kWholeObject) {
      request.headers.push_back(fmt::format("Range: bytes=0-{}", max_bytes - 1));
    }
    ASSIGN_OR_RETURN(std::string content, Execute(std::move(request), stop));
    if (content.size() > max_bytes) content.resize(max_bytes);
    return content;
  }

  Result<std::vector<std::string>> ListChildren(const std::string& directory,
                                                const std::stop_token& stop) const override {
    const std::string prefix = prefix_ + directory;
    Request request{.method = "GET", .query = {{"list-type", "2"}, {"delimiter", "/"}}};
    if (!prefix.empty()) request.query["prefix"] = prefix;
    std::vector<std::string> children;
    while (true) {
      ASSIGN_OR_RETURN(const std::string body, Execute(request, stop));
      ASSIGN_OR_RETURN(S3ListingPage page, ParseListingPage(body));
      for (std::string& name : page.names) {
        if (name.ends_with('/')) name.pop_back();
        if (name.size() > prefix.size()) children.push_back(name.substr(prefix.size()));
      }
      if (page.continuation_token.empty()) break;
      request.query["continuation-token"] = std::move(page.continuation_token);
    }
    std::ranges::sort(children);
    return children;
  }

  Status DeleteObject(const std::string& name, const std::stop_token& stop) const override {
    const auto reply = Execute({.method = "DELETE", .key = prefix_ + name}, stop);
    if (reply || reply.error().code == ErrorCode::kNotFound) return {};
    return std::unexpected(reply.error());
  }

 private:
  // Returns the body of a successful reply.
  Result<std::string> Execute(Request request, const std::stop_token& stop) const {
    std::string url = fmt::format("{}/{}", bucket_url_, request.key);
    const std::string description = fmt::format("{} {}", request.method, url);
    for (char separator = '?'; const auto& [name, value] : request.query) {
      url += fmt::format("{}{}={}", std::exchange(separator, '&'), name, EncodeQueryValue(value));
    }
    Result<Response> response = Exchange(url, std::move(request), stop);
    if (response && response->http_status / 100 == 2) return std::move(response->body);
    if (response && response->http_status == kRangeNotSatisfiable) return "";  // An empty object.
    const Error error =
        response ? ClassifyS3Failure(response->http_status, response->body) : response.error();
    return MakeError(error.code, "{}: {}", description, error);
  }

  Result<Response> Exchange(const std::string& url, Request request,
                            const std::stop_token& stop) const {
    // Read for each request, so that a rewritten credentials file takes effect.
    ASSIGN_OR_RETURN(const S3Credentials credentials, LoadS3Credentials());
    request.headers.push_back("x-amz-content-sha256: " + ComputePayloadHash(request.body));
    if (!credentials.session_token.empty()) {
      request.headers.push_back("x-amz-security-token: " + credentials.session_token);
    }
    std::unique_ptr<curl_slist, decltype(curl_.slist_free_all)> headers(nullptr,
                                                                        curl_.slist_free_all);
    for (const std::string& header : request.headers) {
      headers.reset(curl_.slist_append(headers.release(), header.c_str()));
    }

    Response response;
    const ProgressContext progress{stop, request.gate};
    std::array<char, CURL_ERROR_SIZE> error_text{};
    CURL* handle = GetThreadHandle(curl_);
    curl_.easy_setopt(handle, CURLOPT_URL, url.c_str());
    curl_.easy_setopt(handle, CURLOPT_CUSTOMREQUEST, request.method);
    curl_.easy_setopt(handle, CURLOPT_HTTPHEADER, headers.get());
    curl_.easy_setopt(handle, CURLOPT_AWS_SIGV4, signature_scope_.c_str());
    curl_.easy_setopt(handle, CURLOPT_USERNAME, credentials.access_key_id.c_str());
    curl_.easy_setopt(handle, CURLOPT_PASSWORD, credentials.secret_access_key.c_str());
    if (!ca_file_.empty()) {
      curl_.easy_setopt(handle, CURLOPT_CAINFO, ca_file_.c_str());
      // Otherwise libcurl also trusts its built-in directory of authorities.
      curl_.easy_setopt(handle, CURLOPT_CAPATH, static_cast<const char*>(nullptr));
    }
    if (!request.body.empty()) {
      // NOLINTNEXTLINE(bugprone-suspicious-stringview-data-usage): the next option has the size.
      curl_.easy_setopt(handle, CURLOPT_POSTFIELDS, request.body.data());
      curl_.easy_setopt(handle, CURLOPT_POSTFIELDSIZE_LARGE,
                        static_cast<curl_off_t>(request.body.size()));
    }
    curl_.easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
    curl_.easy_setopt(handle, CURLOPT_CONNECTTIMEOUT, kConnectTimeoutSeconds);
    curl_.easy_setopt(handle, CURLOPT_LOW_SPEED_TIME, kStallTimeoutSeconds);
    curl_.easy_setopt(handle, CURLOPT_LOW_SPEED_LIMIT, kMinBytesPerSecond);
    curl_.easy_setopt(handle, CURLOPT_BUFFERSIZE, kCurlBufferBytes);
    curl_.easy_setopt(handle, CURLOPT_UPLOAD_BUFFERSIZE, long{kSendStepBytes});
    curl_.easy_setopt(handle, CURLOPT_WRITEFUNCTION, AppendReply);
    curl_.easy_setopt(handle, CURLOPT_WRITEDATA, &response.body);
    curl_.easy_setopt(handle, CURLOPT_NOPROGRESS, 0L);
    curl_.easy_setopt(handle, CURLOPT_XFERINFOFUNCTION, HandleProgress);
    curl_.easy_setopt(handle, CURLOPT_XFERINFODATA, &progress);
    curl_.easy_setopt(handle, CURLOPT_ERRORBUFFER, error_text.data());
    const CURLcode result = curl_.easy_perform(handle);
    curl_.easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &response.http_status);
    curl_.easy_reset(handle);  // Keeps the connection.
    if (result == CURLE_OK) return response;
    const bool is_permanent = result == CURLE_URL_MALFORMAT ||
                              result == CURLE_PEER_FAILED_VERIFICATION ||
                              result == CURLE_SSL_CACERT_BADFILE;
    return MakeError(is_permanent ? ErrorCode::kInvalidArgument : ErrorCode::kUnavailable, "{}",
                     error_text[0] != '\0' ? error_text.data() : curl_.easy_strerror(result));
  }

  CurlLibrary curl_;
  std::string bucket_url_;
  std::string prefix_;  // Empty, or ends with '/'.
  std::string signature_scope_;
  std::string ca_file_;
};

// The server signs the path after it has encoded it again, so these characters need no encoding.
bool IsPlainPath(std::string_view path) {
  const std::string enclosed = fmt::format("/{}/", path);
  return std::ranges::all_of(path, [](char c) { return IsUnreserved(c) || c == '/'; }) &&
         !enclosed.contains("//") && !enclosed.contains("/./") && !enclosed.contains("/../");
}

}  // namespace

Result<std::unique_ptr<BlockingStore>> MakeS3Store(std::string_view path, std::string endpoint) {
  while (path.ends_with('/')) path.remove_suffix(1);
  if (!IsPlainPath(path)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the URL is \"s3://{}\", expected s3://BUCKET/PREFIX with only letters, "
                     "digits and -._~/",
                     path);
  }
  const std::string_view bucket = path.substr(0, path.find('/'));
  const std::string prefix = fmt::format("{}/", path).substr(bucket.size() + 1);
  const std::string region = GetVariable("AWS_REGION", GetVariable("AWS_DEFAULT_REGION"));
  if (endpoint.empty())
    endpoint = GetVariable("AWS_ENDPOINT_URL_S3", GetVariable("AWS_ENDPOINT_URL"));
  if (endpoint.empty()) {
    if (region.empty()) {
      return MakeError(ErrorCode::kInvalidArgument, "s3://{} needs --endpoint or AWS_REGION", path);
    }
    endpoint = fmt::format("https://s3.{}.amazonaws.com", region);
  }
  while (endpoint.ends_with('/')) endpoint.pop_back();
  const bool has_scheme = endpoint.starts_with("http://") || endpoint.starts_with("https://");
  if (!has_scheme || endpoint.find_first_of("/@?#", endpoint.find("//") + 2) != std::string::npos) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the endpoint must have the form http[s]://HOST[:PORT]");
  }
  ASSIGN_OR_RETURN(const CurlLibrary curl, LoadCurlLibrary());
  return std::make_unique<S3Store>(curl, fmt::format("{}/{}", endpoint, bucket), prefix,
                                   region.empty() ? "us-east-1" : region);
}

}  // namespace pinkv
