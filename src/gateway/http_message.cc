#include "gateway/http_message.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include "common/text.h"
#include "presentation/formats.h"

namespace lemark {
namespace {

// A plus sign stands for itself, since times and references contain it.
std::string decode_percent_escapes(absl::string_view text) {
  std::string decoded;
  for (size_t offset = 0; offset < text.size(); ++offset) {
    if (text[offset] != '%') {
      decoded += text[offset];
      continue;
    }
    if (offset + 2 >= text.size()) throw_error(ErrorCode::invalid_argument, "the URL ends inside a % escape");
    decoded += to_string_view(parse_hex({text.data() + offset + 1, 2}));
    offset += 2;
  }
  return decoded;
}

std::string_view get_error_name(HttpStatus status) {
  static const std::map<HttpStatus, std::string_view> names = {
      {HttpStatus::bad_request, "invalid_argument"},
      {HttpStatus::unauthorized, "unauthenticated"},
      {HttpStatus::forbidden, "permission_denied"},
      {HttpStatus::not_found, "not_found"},
      {HttpStatus::method_not_allowed, "method_not_allowed"},
      {HttpStatus::content_too_large, "content_too_large"},
      {HttpStatus::unsupported_media_type, "unsupported_media_type"},
      {HttpStatus::too_many_requests, "overloaded"},
      {HttpStatus::internal_error, "internal"},
      {HttpStatus::bad_gateway, "bad_signature"},
      {HttpStatus::unavailable, "unavailable"}};
  return names.at(status);
}

HttpStatus to_http_status(ErrorCode code) {
  switch (code) {
    case ErrorCode::invalid_argument:
      return HttpStatus::bad_request;
    case ErrorCode::permission_denied:
      return HttpStatus::forbidden;
    case ErrorCode::not_found:
      return HttpStatus::not_found;
    case ErrorCode::overloaded:
      return HttpStatus::too_many_requests;
    case ErrorCode::bad_signature:
      return HttpStatus::bad_gateway;
    case ErrorCode::not_leader:
    case ErrorCode::unavailable:
      return HttpStatus::unavailable;
    default:
      return HttpStatus::internal_error;
  }
}

}  // namespace

std::string remove_target_origin(std::string target) {
  if (absl::StartsWithIgnoreCase(target, "http://") || absl::StartsWithIgnoreCase(target, "https://"))
    target.erase(0, target.find_first_of("/?", target.find("//") + 2));
  return target;
}

RequestTarget parse_request_target(std::string_view target) {
  using TextPair = std::pair<absl::string_view, absl::string_view>;
  const TextPair path_and_query =
      absl::StrSplit(absl::string_view(target.data(), target.size()), absl::MaxSplits('?', 1));
  RequestTarget parsed;
  parsed.has_empty_component =
      absl::StrContains(path_and_query.first, "//") || absl::EndsWith(path_and_query.first, "/");
  for (const absl::string_view component : absl::StrSplit(path_and_query.first, '/', absl::SkipEmpty())) {
    parsed.components.push_back(decode_percent_escapes(component));
  }
  for (const absl::string_view parameter : absl::StrSplit(path_and_query.second, '&', absl::SkipEmpty())) {
    const TextPair name_and_value = absl::StrSplit(parameter, absl::MaxSplits('=', 1));
    const std::string name = decode_percent_escapes(name_and_value.first);
    if (name == "reference" && absl::StrContains(name_and_value.second, '+'))
      throw_error(ErrorCode::invalid_argument,
                  "a + in query parameter reference is ambiguous; write %2B or %20");
    if (!parsed.parameters.emplace(name, decode_percent_escapes(name_and_value.second)).second) {
      throw_error(ErrorCode::invalid_argument, "query parameter {} is repeated", quote_text(name));
    }
  }
  return parsed;
}

HttpResponse make_error_response(HttpStatus status, std::string_view message) {
  return make_error_response(status, get_error_name(status), message);
}

HttpResponse make_error_response(HttpStatus status, std::string_view code, std::string_view message) {
  const Json body = {{"error", {{"code", code}, {"message", message}}}};
  return {status, "application/json", body.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n"};
}

HttpResponse make_error_response(const std::exception& exception) {
  const auto* error = dynamic_cast<const Error*>(&exception);
  return make_error_response(
      error != nullptr ? to_http_status(error->get_code()) : HttpStatus::internal_error, exception.what());
}

}  // namespace lemark
