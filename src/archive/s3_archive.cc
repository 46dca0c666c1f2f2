#include <curl/curl.h>
#include <openssl/evp.h>

#include <algorithm>
#include <mutex>
#include <pugixml.hpp>
#include <random>
#include <regex>
#include <thread>

#include "archive/archive.h"
#include "archive/lifecycle_rules.h"
#include "common/text.h"
#include "crypto/hash.h"

namespace lemark {
namespace {

constexpr size_t max_listing_bytes = size_t{4} << 20;
constexpr size_t max_listed_object_count = 1'000'000;
constexpr size_t max_listing_page_count = 10'000;
constexpr size_t max_inspected_key_count = 1000;
// A smaller object is the placeholder of a directory, or was written to test the access.
constexpr uint64_t min_inspected_object_bytes = 8;
constexpr size_t max_error_body_bytes = 4096;
constexpr long min_bytes_per_second = 1024;
constexpr unsigned max_attempt_count = 6;
// The delay before a retry is random, up to this value doubled for each earlier retry.
constexpr Duration base_retry_delay = std::chrono::milliseconds(50);
constexpr Duration max_rule_age = std::chrono::seconds(1);

using CurlHandle = std::unique_ptr<CURL, decltype(&curl_easy_cleanup)>;
using CurlHeaders = std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)>;
using CurlText = std::unique_ptr<char, decltype(&curl_free)>;

struct HttpRequest {
  std::string url;
  std::string range;  // "first-last", or empty.
  ByteView content;   // The request is a PUT unless this is empty.
  size_t max_response_bytes = 0;
  bool is_idempotent = true;
};

struct HttpResponse {
  CURLcode curl_code = CURLE_OK;
  long status = 0;
  Bytes body;
  size_t max_body_bytes = 0;
  curl_off_t modification_time = -1;  // From Last-Modified.
  bool has_expiration = false;        // A lifecycle rule of the bucket is going to delete the object.
};

size_t append_response_bytes(char* data, size_t /*element_size*/, size_t size, void* context) {
  auto& response = *static_cast<HttpResponse*>(context);
  if (response.body.size() + size > response.max_body_bytes) return 0;
  response.body.insert(response.body.end(), data, data + size);
  return size;
}

size_t copy_request_bytes(char* output, size_t element_size, size_t element_count, void* context) {
  auto& remaining = *static_cast<ByteView*>(context);
  const size_t size = std::min(remaining.size(), element_size * element_count);
  std::copy_n(remaining.begin(), size, output);
  remaining = remaining.subspan(size);
  return size;
}

std::string parse_error_code(const HttpResponse& response) {
  pugi::xml_document document;
  document.load_buffer(response.body.data(), response.body.size());
  return document.child("Error").child_value("Code");
}

// True for a transient failure after which the server cannot apply the request.
bool is_transient_rejection(const HttpResponse& response) {
  const std::string code = response.status >= 400 ? parse_error_code(response) : "";
  constexpr std::array unsent_codes{CURLE_COULDNT_RESOLVE_HOST, CURLE_COULDNT_RESOLVE_PROXY,
                                    CURLE_SSL_CONNECT_ERROR};
  return std::ranges::count(unsent_codes, response.curl_code) > 0 || response.status == 409 ||
         response.status == 429 || code == "SlowDown" || code == "RequestTimeout";
}

// The client's timeout or a refused connection is left to the caller, which has another copy.
bool is_transient_failure(const HttpResponse& response) {
  constexpr std::array transient_codes{
      CURLE_SEND_ERROR, CURLE_RECV_ERROR,   CURLE_GOT_NOTHING, CURLE_PARTIAL_FILE, CURLE_SEND_FAIL_REWIND,
      CURLE_HTTP2,      CURLE_HTTP2_STREAM, CURLE_HTTP3,       CURLE_AGAIN};
  constexpr std::array<long, 7> transient_statuses{408, 500, 502, 503, 504, 522, 524};
  return is_transient_rejection(response) || std::ranges::count(transient_codes, response.curl_code) > 0 ||
         std::ranges::count(transient_statuses, response.status) > 0;
}

CurlHeaders build_headers(const HttpRequest& request, const S3Credentials& credentials) {
  CurlHeaders headers(nullptr, curl_slist_free_all);
  const auto add_header = [&](const std::string& line) {
    headers.reset(curl_slist_append(headers.release(), line.c_str()));
  };
  add_header("x-amz-content-sha256: " + to_hex(compute_sha256({request.content})));
  if (!credentials.session_token.empty()) add_header("x-amz-security-token: " + credentials.session_token);
  // A bucket with an Object Lock retention refuses a PUT without this header.
  std::array<uint8_t, 16> md5{};
  if (!request.content.empty() && EVP_Digest(request.content.data(), request.content.size(), md5.data(),
                                             nullptr, EVP_md5(), nullptr) == 1) {
    add_header("content-md5: " + to_base64(md5));
  }
  return headers;
}

std::string escape_url_text(const std::string& text) {
  return CurlText(curl_easy_escape(nullptr, text.data(), static_cast<int>(text.size())), curl_free).get();
}

// Returns the bucket's URL, and the key prefix, which is empty or ends with '/'.
std::pair<std::string, std::string> split_bucket_url(std::string url) {
  const std::unique_ptr<CURLU, decltype(&curl_url_cleanup)> parsed(curl_url(), curl_url_cleanup);
  while (url.ends_with('/')) url.pop_back();
  char* path_text = nullptr;
  if ((url.starts_with("http://") || url.starts_with("https://")) &&
      curl_url_set(parsed.get(), CURLUPART_URL, url.c_str(), CURLU_DISALLOW_USER) == CURLUE_OK) {
    curl_url_get(parsed.get(), CURLUPART_PATH, &path_text, 0);
  }
  const std::string path = path_text != nullptr ? CurlText(path_text, curl_free).get() : "";
  const auto is_unreserved = [](unsigned char character) {
    return std::isalnum(character) != 0 || std::string_view("/-_.").find(static_cast<char>(character)) < 4;
  };
  if (path.size() < 2 || !url.ends_with(path) || !std::ranges::all_of(path, is_unreserved)) {
    throw_error(ErrorCode::invalid_argument,
                "expected an S3 URL of the form https://host/bucket/prefix, without credentials or a query, "
                "and with only letters, digits and \"/-_.\" in its path");
  }
  const size_t bucket_end = std::min(path.find('/', 1), path.size());
  const std::string prefix = (path + "/").substr(bucket_end + 1);
  return {url.substr(0, url.size() - path.size() + bucket_end), prefix};
}

class S3Archive final : public Archive {
 public:
  explicit S3Archive(S3Options options) : options_(std::move(options)) {
    static std::once_flag is_initialized;
    std::call_once(is_initialized, [] { curl_global_init(CURL_GLOBAL_DEFAULT); });
    std::tie(bucket_url_, key_prefix_) = split_bucket_url(options_.url);
  }

  std::string get_location() const override { return fmt::format("{}/{}", bucket_url_, key_prefix_); }

  void write_object(const std::string& name, ByteView content) override {
    LEMARK_CHECK(!content.empty(), "object {} is empty", name);
    // Some servers fix an object's expiry when it is written, so removing the rule would not save it.
    require_no_expiration(name, Duration::zero());
    // A gateway can apply a failed attempt after its retry, which would change Last-Modified.
    const bool is_marker =
        name.starts_with(archive_marker_directory) || name.starts_with(archive_generation_directory);
    const HttpRequest request{.url = get_location() + name, .content = content, .is_idempotent = !is_marker};
    require_success(request, send_request(request));
  }

  Bytes read_range(const std::string& name, uint64_t offset, size_t max_bytes) override {
    return fetch_range(name, offset, max_bytes).body;
  }

  Bytes read_back_object(const std::string& name, size_t max_bytes) override {
    return fetch_retained_object(name, max_bytes).body;
  }

  std::vector<std::string> list_objects(const std::string& directory) override {
    std::vector<std::string> names =
        list_keys(fmt::format("{}{}/", key_prefix_, directory), max_listed_object_count);
    for (std::string& name : names) name.erase(0, key_prefix_.size());
    return names;
  }

  std::string read_object_identity(const std::string& name) override {
    const HttpResponse response = fetch_retained_object(name, 1);
    // The registry takes "" for the record of an earlier release, and starts a refill once it differs.
    return response.modification_time < 0 ? "undated" : std::to_string(response.modification_time);
  }

  std::string find_foreign_object() override {
    static const std::regex expected_keys(
        R"((^|/)((claims|identity|(catalog|checks)-[0-9a-f]+)/[0-9a-f]{32}|(generations|refills)/\d{8}[/-]|\d+/\d{20}-\d{20}-))");
    for (const std::string& key : sample_bucket_keys()) {
      if (!std::regex_search(key, expected_keys)) return key;
    }
    return "";
  }

 private:
  HttpResponse fetch_range(const std::string& name, uint64_t offset, size_t max_bytes) {
    const HttpRequest request{.url = get_location() + name,
                              .range = fmt::format("{}-{}", offset, offset + max_bytes - 1),
                              .max_response_bytes = max_bytes};
    HttpResponse response = send_request(request);
    if (response.status == 416) return {};  // The object ends at or before `offset`.
    require_success(request, response);
    return response;
  }

  // A lifecycle rule can select objects by their prefix, size or tags, so each is checked.
  HttpResponse fetch_retained_object(const std::string& name, size_t max_bytes) {
    HttpResponse response = fetch_range(name, 0, max_bytes);
    if (response.has_expiration) {
      throw_error(ErrorCode::unavailable,
                  "a lifecycle rule of the bucket deletes {}; remove the expiration from {}", name,
                  get_location());
    }
    require_no_expiration(name, max_rule_age);
    return response;
  }

  // Uses rules that were requested at most `max_age` before the call.
  void require_no_expiration(const std::string& name, Duration max_age) {
    const auto call_time = std::chrono::steady_clock::now();
    std::unique_lock lock(mutex_);
    std::vector<ExpirationRule> rules = rules_;
    if (!rules_time_ || call_time - *rules_time_ > max_age) {
      lock.unlock();
      rules = fetch_expiration_rules();
      lock.lock();
      rules_ = rules;
      rules_time_ = call_time;
    }
    for (const ExpirationRule& rule : rules) {
      if (!(key_prefix_ + name).starts_with(rule.key_prefix)) continue;
      throw_error(ErrorCode::unavailable,
                  "the lifecycle rule {} may delete {}, or move it to offline storage, or is not understood; "
                  "remove its expiration "
                  "and such actions, or give it a prefix outside {}",
                  quote_text(rule.id), name, get_location());
    }
  }

  std::vector<ExpirationRule> fetch_expiration_rules() {
    const HttpRequest request{.url = bucket_url_ + "?lifecycle=", .max_response_bytes = max_listing_bytes};
    const HttpResponse response = send_request(request);
    const std::string code = parse_error_code(response);
    // A server that does not implement the call accepts no rules either.
    if (code == "NoSuchLifecycleConfiguration" || code == "NotImplemented") return {};
    // Garage has no body for a bucket without rules, only a status.
    if ((response.status == 404 || response.status == 204) && response.body.empty()) return {};
    if (response.status != 200) {
      throw_error(ErrorCode::unavailable,
                  "{} returned HTTP status {} with error code {}; reading the lifecycle rules needs the "
                  "permission s3:GetLifecycleConfiguration",
                  request.url, response.status, quote_text(code));
    }
    return parse_expiration_rules(response.body);
  }

  // A server that fails a listing without a prefix is asked for each initial letter and digit.
  std::vector<std::string> sample_bucket_keys() {
    std::vector<std::string> keys;
    if (describe_failure([&] {
          keys = list_keys("", max_inspected_key_count, min_inspected_object_bytes);
        }).empty())
      return keys;
    for (char initial = '0'; initial <= 'z' && keys.size() < max_inspected_key_count; ++initial) {
      if (std::isalnum(initial) != 0)
        std::ranges::move(list_keys({initial}, max_inspected_key_count, min_inspected_object_bytes),
                          std::back_inserter(keys));
    }
    return keys;
  }

  // Requests no further page once it has `max_count` keys. A page that is not the last may have no key.
  std::vector<std::string> list_keys(const std::string& prefix, size_t max_count, uint64_t min_bytes = 0) {
    std::vector<std::string> keys;
    std::string token;
    for (size_t page_count = 0; page_count < max_listing_page_count; ++page_count) {
      // libcurl signs the query as written, so its parameters must be sorted and escaped.
      HttpRequest request{
          .url = fmt::format("{}?{}list-type=2&prefix={}", bucket_url_,
                             token.empty() ? "" : "continuation-token=" + escape_url_text(token) + "&",
                             escape_url_text(prefix)),
          .max_response_bytes = max_listing_bytes};
      if (token.empty() && !keys.empty()) request.url += "&start-after=" + escape_url_text(keys.back());
      const HttpResponse response = send_request(request);
      require_success(request, response);
      pugi::xml_document document;
      const bool is_complete = document.load_buffer(response.body.data(), response.body.size());
      const auto listing = document.child("ListBucketResult");
      if (!is_complete || !listing)
        throw_error(ErrorCode::unavailable, "{} did not return an S3 listing", request.url);
      const size_t previous_count = keys.size();
      for (const auto object : listing.children("Contents")) {
        const std::string_view key = object.child_value("Key");
        if (key.starts_with(prefix) && object.child("Size").text().as_ullong(min_bytes) >= min_bytes)
          keys.emplace_back(key);
      }
      if (!listing.child("IsTruncated").text().as_bool() || keys.size() >= max_count) return keys;
      token = listing.child_value("NextContinuationToken");
      if (token.empty() && keys.size() == previous_count) break;
    }
    throw_error(ErrorCode::unavailable, "the listing of {}/{} does not end", bucket_url_, prefix);
  }

  static void require_success(const HttpRequest& request, const HttpResponse& response) {
    if (response.status / 100 == 2) return;
    const std::string code = parse_error_code(response);
    throw_error(code == "NoSuchKey" ? ErrorCode::not_found : ErrorCode::unavailable,
                "{} returned HTTP status {} with error code {}", request.url, response.status,
                quote_text(code));
  }

  // An idle handle keeps its connection open.
  CurlHandle take_handle() {
    const std::lock_guard lock(mutex_);
    if (idle_handles_.empty()) return {curl_easy_init(), curl_easy_cleanup};
    CurlHandle handle = std::move(idle_handles_.back());
    idle_handles_.pop_back();
    return handle;
  }

  void set_common_options(CURL* handle, size_t body_bytes) const {
    const auto timeout_seconds = static_cast<long>(options_.timeout_seconds);
    curl_easy_setopt(handle, CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", options_.region).c_str());
    if (!options_.ca_path.empty()) {
      curl_easy_setopt(handle, CURLOPT_CAINFO, options_.ca_path.c_str());
      curl_easy_setopt(handle, CURLOPT_CAPATH, nullptr);
    }
    curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
    curl_easy_setopt(handle, CURLOPT_FILETIME, 1L);
    curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT, timeout_seconds);
    curl_easy_setopt(handle, CURLOPT_LOW_SPEED_TIME, timeout_seconds);
    curl_easy_setopt(handle, CURLOPT_LOW_SPEED_LIMIT, min_bytes_per_second);
    curl_easy_setopt(handle, CURLOPT_TIMEOUT,
                     timeout_seconds + static_cast<long>(body_bytes / min_archive_bytes_per_second));
    curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, append_response_bytes);
    curl_easy_setopt(handle, CURLOPT_READFUNCTION, copy_request_bytes);
  }

  HttpResponse send_request(const HttpRequest& request) {
    HttpResponse response = send_attempt(request);
    const auto should_retry = request.is_idempotent ? is_transient_failure : is_transient_rejection;
    for (unsigned retry = 0; retry + 1 < max_attempt_count && should_retry(response); ++retry) {
      std::this_thread::sleep_for(Duration(std::random_device()() % (base_retry_delay.count() << retry)));
      response = send_attempt(request);
    }
    if (response.curl_code != CURLE_OK) {
      throw_error(ErrorCode::unavailable, "request to {} failed: {}", request.url,
                  curl_easy_strerror(response.curl_code));
    }
    return response;
  }

  HttpResponse send_attempt(const HttpRequest& request) {
    const S3Credentials credentials = options_.get_credentials();
    CurlHandle handle = take_handle();
    set_common_options(handle.get(), request.content.size() + request.max_response_bytes);
    curl_easy_setopt(handle.get(), CURLOPT_USERNAME, credentials.access_key_id.c_str());
    curl_easy_setopt(handle.get(), CURLOPT_PASSWORD, credentials.secret_access_key.c_str());
    const CurlHeaders headers = build_headers(request, credentials);
    HttpResponse response{.max_body_bytes = std::max(request.max_response_bytes, max_error_body_bytes)};
    ByteView remaining_content = request.content;
    curl_easy_setopt(handle.get(), CURLOPT_URL, request.url.c_str());
    curl_easy_setopt(handle.get(), CURLOPT_HTTPHEADER, headers.get());
    curl_easy_setopt(handle.get(), CURLOPT_WRITEDATA, &response);
    // libcurl itself repeats a request whose reused connection breaks.
    if (!request.is_idempotent) curl_easy_setopt(handle.get(), CURLOPT_FRESH_CONNECT, 1L);
    if (!request.range.empty()) curl_easy_setopt(handle.get(), CURLOPT_RANGE, request.range.c_str());
    if (!request.content.empty()) {
      curl_easy_setopt(handle.get(), CURLOPT_UPLOAD, 1L);
      curl_easy_setopt(handle.get(), CURLOPT_READDATA, &remaining_content);
      curl_easy_setopt(handle.get(), CURLOPT_INFILESIZE_LARGE,
                       static_cast<curl_off_t>(request.content.size()));
    }
    response.curl_code = curl_easy_perform(handle.get());
    curl_easy_getinfo(handle.get(), CURLINFO_RESPONSE_CODE, &response.status);
    if (response.curl_code != CURLE_OK) return response;
    // A server that fails after it has sent the status reports that in the body. No object is an XML error.
    if (response.status == 200 && response.body.size() <= max_error_body_bytes &&
        !parse_error_code(response).empty())
      response.status = 500;
    curl_easy_getinfo(handle.get(), CURLINFO_FILETIME_T, &response.modification_time);
    curl_header* header = nullptr;
    const auto has_header = [&](const char* name) {
      return curl_easy_header(handle.get(), name, 0, CURLH_HEADER, -1, &header) == CURLHE_OK;
    };
    response.has_expiration = has_header("x-goog-expiration") ||
                              (has_header("x-amz-expiration") &&
                               std::string_view(header->value).find("expiry-date") != std::string_view::npos);
    curl_easy_reset(handle.get());
    const std::lock_guard lock(mutex_);
    idle_handles_.push_back(std::move(handle));
    return response;
  }

  const S3Options options_;
  std::string bucket_url_;
  std::string key_prefix_;
  std::mutex mutex_;
  std::vector<CurlHandle> idle_handles_;
  std::vector<ExpirationRule> rules_;
  std::optional<std::chrono::steady_clock::time_point> rules_time_;
};

}  // namespace

std::shared_ptr<Archive> make_s3_archive(S3Options options) {
  return std::make_shared<S3Archive>(std::move(options));
}

}  // namespace lemark
