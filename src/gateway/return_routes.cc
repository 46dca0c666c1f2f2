// The routes of returns and recalls.

#include "client/approval_list.h"
#include "client/payment_returns.h"
#include "gateway/gateway_call.h"
#include "payments/instruction_checker.h"

namespace lemark {

void GatewayApi::submit_related_request(const Call& call, Operation operation,
                                        std::function<TransferRequest(const Receipt&)> create_request,
                                        Callback<TransferAnswer> callback) const {
  const std::string payer =
      operation == Operation::recall_payment ? client_.get_name() : call.get_text("payer");
  validate_party_name("payer", payer);
  validate_reason_code(call.get_text("reason"));
  const ReferenceKey key = call.create_reference_key(payer, call.get_reference_parameter());
  client_.get_status_async(
      {key, true}, [&client = client_, operation, key, create_request = std::move(create_request),
                    callback = std::move(callback)](const Result<TransferAnswer>& status) {
        Result<TransferRequest> request = capture_error([&] {
          return create_request(select_settled_payment(client.get_name(), operation, key, status));
        });
        if (const auto* error = std::get_if<Error>(&request)) return callback(*error);
        client.submit_by_reference_async(
            std::get<TransferRequest>(std::move(request)), [callback](const Result<TransferAnswer>& result) {
              const auto* answer = std::get_if<TransferAnswer>(&result);
              if (answer == nullptr || answer->receipt) return callback(result);
              callback(
                  Error(ErrorCode::unavailable, "the request has expired; check the clock of the gateway"));
            });
      });
}

void GatewayApi::post_return(const Call& call) const {
  const ReturnOptions options{.reference = call.get_text("return_reference"),
                              .reason = call.get_text("reason")};
  check_unreserved_reference(normalize_reference(options.reference));
  const auto create_request = [&client = client_, options, amount = call.find_parameter("amount"),
                               approval = call.find_parameter("approval")](const Receipt& payment) {
    TransferRequest request = create_return_request(payment, options);
    if (amount) {
      request.amount_minor = parse_amount_option(
          *amount, get_minor_digits(*payment.get_range().configuration, request.currency));
    }
    if (approval) attach_approvals(client, parse_approval_token(*approval), std::array{&request});
    return request;
  };
  const auto format_response = [include_receipt = call.get_flag("receipt")](const TransferAnswer& answer) {
    ReceiptFormatter formatter;
    Json output = describe_answer(answer, include_receipt, formatter);
    output["is_replay"] = answer.is_replay;
    return make_json_response(output);
  };
  submit_related_request(call, Operation::return_payment, create_request,
                         make_response_callback<TransferAnswer>(call.respond, format_response));
}

void GatewayApi::post_recall(const Call& call) const {
  submit_related_request(
      call, Operation::recall_payment,
      [reason = call.get_text("reason")](const Receipt& payment) {
        return create_recall_request(payment, reason);
      },
      make_command_callback(call.respond, call.get_flag("receipt")));
}

void GatewayApi::post_recall_refusal(const Call& call) const {
  submit_related_request(
      call, Operation::answer_recall,
      [reason = call.get_text("reason")](const Receipt& payment) {
        return create_recall_refusal(payment, reason);
      },
      make_command_callback(call.respond, call.get_flag("receipt")));
}

}  // namespace lemark
