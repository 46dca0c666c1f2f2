#pragma once

// What the handlers of GatewayApi share.

#include "common/text.h"
#include "gateway/gateway_api.h"
#include "presentation/formats.h"

namespace lemark {

struct GatewayApi::Call {
  HttpRequest request;
  RequestTarget target;
  HttpResponder respond;

  // The variable component of a route such as /v1/transfers/{reference}.
  const std::string& get_identifier() const { return target.components[2]; }
  std::optional<std::string> find_parameter(const std::string& name) const {
    const auto parameter = target.parameters.find(name);
    return parameter == target.parameters.end() ? std::nullopt : std::optional(parameter->second);
  }
  std::string get_text(const std::string& name) const { return find_parameter(name).value_or(""); }
  std::string get_reference() const {
    if (request.method == "GET" && target.components.size() > 2) {
      if (!target.has_empty_component) return get_identifier();
      throw_error(ErrorCode::invalid_argument,
                  "a slash in the path may be part of the reference; use the query parameter reference");
    }
    std::string reference = find_parameter("reference").value_or("");
    if (reference.empty()) throw_error(ErrorCode::invalid_argument, "query parameter reference is missing");
    return reference;
  }
  LogIndex get_min_commit_index() const {
    return parse_decimal("min_commit_index", find_parameter("min_commit_index").value_or("0"));
  }
  bool get_flag(const std::string& name) const {
    const std::string value = find_parameter(name).value_or("false");
    if (value != "true" && value != "false") {
      throw_error(ErrorCode::invalid_argument, "{} is {}, expected true or false", name, quote_text(value));
    }
    return value == "true";
  }
};

inline HttpResponse make_json_response(const Json& body, HttpStatus status = HttpStatus::ok) {
  return {status, "application/json", body.dump() + "\n"};
}

inline HttpStatus select_success_status(bool has_open_payment) {
  return has_open_payment ? HttpStatus::accepted : HttpStatus::ok;
}

inline Json describe_answer(const TransferAnswer& answer, bool include_receipt, ReceiptFormatter& formatter) {
  Json output = Json::object();
  if (answer.receipt) {
    output = describe_leaf(*answer.receipt->get_range().configuration, answer.receipt->get_leaf());
    if (include_receipt) output["receipt"] = formatter.format_receipt(*answer.receipt);
  } else if (answer.id) {
    output["transaction_id"] = format_transaction_id(*answer.id);
  }
  output["status"] = format_status(answer.status);
  if (answer.payment_state) output["payment_state"] = format_payment_state(*answer.payment_state);
  return output;
}

// Returns a client callback that responds with the error, or with format_response(value) on an HTTP thread.
template <typename Value, typename Formatter>
Callback<Value> make_response_callback(const HttpResponder& respond, Formatter format_response) {
  return [respond, format_response = std::move(format_response)](Result<Value> result) {
    respond([result = std::move(result), format_response] {
      const auto* error = std::get_if<Error>(&result);
      return error != nullptr ? make_error_response(*error) : format_response(std::get<Value>(result));
    });
  };
}

}  // namespace lemark
