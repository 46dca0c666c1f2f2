// The routes under /v1/open-payments.

#include "api/lost_entries.h"
#include "client/payment_commands.h"
#include "gateway/gateway_call.h"
#include "payments/listed_payments.h"

namespace lemark {
namespace {

// Without `is_applied`, the status is 409, so that no caller takes a late command for a successful one.
HttpResponse format_command_response(const TransferAnswer& answer, bool is_applied, bool include_receipt) {
  ReceiptFormatter formatter;
  const Json entry = describe_answer(answer, include_receipt, formatter);
  if (is_applied) return make_json_response(entry, select_success_status(answer.is_open()));
  const std::string message = fmt::format(
      "the request has changed nothing: {}",
      entry.value("reason", answer.is_open() ? "the payment is still open" : "the payment has settled"));
  return make_json_response({{"error", {{"code", "not_applied"}, {"message", message}, {"entry", entry}}}},
                            HttpStatus::conflict);
}

// Calls `callback` with an error, or with an answer that has a receipt.
void submit_command(Client& client, const TransferRequest& command, Callback<TransferAnswer> callback) {
  client.submit_transfer_async(
      command, [callback = std::move(callback)](const Result<TransferAnswer>& result) {
        const auto* answer = std::get_if<TransferAnswer>(&result);
        if (answer == nullptr || answer->receipt) return callback(result);
        callback(Error(ErrorCode::unavailable, "the command has expired; check the clock of the gateway"));
      });
}

bool has_outcome(const TransferAnswer& answer, Outcome outcome) {
  return answer.receipt.value().get_transfer().result.outcome == outcome;
}

Callback<TransferAnswer> make_command_callback(const HttpResponder& respond, bool include_receipt) {
  return make_response_callback<TransferAnswer>(respond, [include_receipt](const TransferAnswer& answer) {
    return format_command_response(answer, has_outcome(answer, Outcome::settled), include_receipt);
  });
}

}  // namespace

void GatewayApi::get_open_payments(const Call& call) const {
  const uint64_t limit = parse_decimal("limit", call.find_parameter("limit").value_or("1000"));
  if (limit == 0 || limit > max_listed_payment_count)
    throw_error(ErrorCode::invalid_argument, "limit is {}, expected 1 to {}", limit,
                max_listed_payment_count);
  const OpenPaymentsQuery query{
      .after_index = parse_decimal("after_index", call.find_parameter("after_index").value_or("0")),
      .max_count = static_cast<uint32_t>(limit),
      .min_commit_index = call.get_min_commit_index()};
  const auto format_response = [&context = client_.get_context()](const OpenPaymentsAnswer& page) {
    const auto configuration = context.get_configuration();
    Json output = {{"payments", Json::array()}, {"has_more", page.has_more}};
    for (const ListedPayment& payment : page.payments)
      output["payments"].push_back(describe_open_payment(*configuration, payment));
    // As a JSON number, it could lose digits in a caller's parser.
    if (page.pause_id != 0) output["pause_id"] = std::to_string(page.pause_id);
    return make_json_response(output);
  };
  client_.list_open_payments_async(query,
                                   make_response_callback<OpenPaymentsAnswer>(call.respond, format_response));
}

// Only the list of open payments has one whose opening event is lost.
void GatewayApi::look_up_payment(const Call& call, std::function<void(const TransferAnswer&)> handle_payment,
                                 std::function<void(const ListedPayment&)> handle_listed_payment) const {
  const ReferenceKey key = parse_reference_key(call);
  read_status({key, true}, [&client = client_, key, respond = call.respond,
                            handle_payment = std::move(handle_payment),
                            handle_listed_payment =
                                std::move(handle_listed_payment)](Result<TransferAnswer> lookup_result) {
    const Result<TransferAnswer> result = check_named_payment(key, std::move(lookup_result));
    const auto* answer = std::get_if<TransferAnswer>(&result);
    if (answer != nullptr && answer->receipt) return handle_payment(*answer);
    if (const auto* loss = std::get_if<Error>(&result); loss != nullptr && is_lost_entries_error(*loss)) {
      return find_listed_payment_async(
          client, key,
          [respond, handle_listed_payment, loss = *loss](const Result<std::optional<ListedPayment>>& listed) {
            const auto* payment = std::get_if<std::optional<ListedPayment>>(&listed);
            if (payment != nullptr && *payment) return handle_listed_payment(**payment);
            respond([error = payment != nullptr ? loss : std::get<Error>(listed)] {
              return make_error_response(error);
            });
          });
    }
    make_response_callback<TransferAnswer>(respond, [](const TransferAnswer& status) {
      return make_error_response(HttpStatus::not_found,
                                 fmt::format("the reference has no committed payment: its status is {}",
                                             format_status(status.status)));
    })(result);
  });
}

// The response describes the payment, since only its state says whether the cancellation came in time.
void GatewayApi::post_cancellation(const Call& call) const {
  const auto callback = make_response_callback<TransferAnswer>(
      call.respond, [include_receipt = call.get_flag("receipt")](const TransferAnswer& payment) {
        const bool is_applied =
            payment.payment_state == PaymentState::cancelling || has_outcome(payment, Outcome::cancelled);
        return format_command_response(payment, is_applied, include_receipt);
      });
  const auto cancel_payment = [&client = client_, callback](const TransferAnswer& payment) {
    if (!payment.is_open()) return callback(payment);
    const Receipt opening = payment.receipt.value();
    submit_command(client, create_cancel_request(opening.get_transfer().fields),
                   [&client, opening, callback](const Result<TransferAnswer>& result) {
                     if (std::holds_alternative<Error>(result)) return callback(result);
                     client.get_payment_status_async(opening, callback);
                   });
  };
  look_up_payment(
      call, cancel_payment,
      [&client = client_, callback = make_command_callback(call.respond, call.get_flag("receipt"))](
          const ListedPayment& payment) {
        submit_command(client, create_cancel_request(payment.get_fields()), callback);
      });
}

void GatewayApi::post_amendment(const Call& call) const {
  std::optional<Priority> priority;
  std::optional<Timestamp> expires_at;
  if (const auto text = call.find_parameter("priority")) priority = parse_priority(*text);
  if (const auto text = call.find_parameter("expires_at")) expires_at = parse_timestamp(*text);
  if (!priority && !expires_at)
    throw_error(ErrorCode::invalid_argument, "query parameter priority or expires_at is required");
  const auto amend_payment = [&client = client_, priority, expires_at,
                              callback = make_command_callback(call.respond, call.get_flag("receipt"))](
                                 const TransferFields& fields) {
    submit_command(client, create_amend_request(fields, priority, expires_at), callback);
  };
  look_up_payment(
      call,
      [amend_payment](const TransferAnswer& payment) {
        amend_payment(payment.receipt.value().get_transfer().fields);
      },
      [amend_payment](const ListedPayment& payment) { amend_payment(payment.get_fields()); });
}

// The caller names the pause whose payments it has checked.
void GatewayApi::post_resumption(const Call& call) const {
  const uint64_t pause_id = parse_decimal("pause_id", call.get_text("pause_id"));
  const std::string currency = client_.get_context().get_configuration()->currencies.front().code;
  submit_command(client_, create_resume_request(client_.get_name(), currency, pause_id),
                 make_command_callback(call.respond, call.get_flag("receipt")));
}

}  // namespace lemark
