#pragma once

#include <array>
#include <bitset>
#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace lemark {

enum class HttpStatus : uint16_t {
  ok = 200,
  accepted = 202,
  bad_request = 400,
  unauthorized = 401,
  forbidden = 403,
  not_found = 404,
  method_not_allowed = 405,
  conflict = 409,
  content_too_large = 413,
  unsupported_media_type = 415,
  too_many_requests = 429,
  internal_error = 500,
  bad_gateway = 502,
  unavailable = 503,
};

enum class TokenScope : uint8_t { read, submit, metrics };
constexpr std::array<std::string_view, 3> token_scope_names = {"read", "submit", "metrics"};
using TokenScopes = std::bitset<token_scope_names.size()>;  // Indexed by TokenScope.

struct HttpRequest {
  std::string method;
  std::string target;
  std::string media_type;  // In lower case, without parameters.
  std::string body;
  TokenScopes scopes;
};

// These need no token, which would let a monitoring system spend money. Metrics need it unless the peer is
// local.
constexpr std::string_view health_target = "/healthz";
constexpr std::string_view metrics_target = "/metrics";

struct HttpResponse {
  HttpStatus status = HttpStatus::ok;
  std::string content_type;
  std::string body;
};

// Answers one request, once, from any thread. The server calls its argument on an HTTP thread, and turns
// an exception into an error response.
using HttpResponder = std::function<void(std::function<HttpResponse()>)>;
// May throw instead of calling the responder.
using HttpHandler = std::function<void(HttpRequest, const HttpResponder&)>;

// A request target after percent-decoding.
struct RequestTarget {
  std::vector<std::string> components;
  std::map<std::string, std::string> parameters;
  bool has_empty_component = false;  // `components` omits it.
};

// Removes the scheme and the host of a target in absolute form, which RFC 9112 requires a server to accept.
std::string remove_target_origin(std::string target);

// Throws Error(invalid_argument) for a malformed escape or a repeated parameter.
RequestTarget parse_request_target(std::string_view target);

// Has the body {"error": {"code": ..., "message": ...}}.
HttpResponse make_error_response(HttpStatus status, std::string_view message);
HttpResponse make_error_response(HttpStatus status, std::string_view code, std::string_view message);
HttpResponse make_error_response(const std::exception& exception);

}  // namespace lemark
