// The routes under /v1/incoming-payments, /v1/incoming-recalls and /v1/outgoing-payments.

#include "api/foreign_transfers.h"
#include "api/reference.h"
#include "client/feed_payload.h"
#include "gateway/gateway_call.h"
#include "payload/payload_report.h"
#include "reports/camt054.h"

namespace lemark {
namespace {

std::optional<HttpResponse> find_revocation_response(const ConfigurationHistory& history, FeedCursor cursor) {
  const CursorCodec codec(history);
  const auto resume_cursor = codec.find_resume_cursor(cursor);
  if (!resume_cursor) return std::nullopt;
  HttpResponse response =
      make_json_response({{"error",
                           {{"code", "revoked_cursor"},
                            {"message", describe_failure([&] { codec.decode_cursor(cursor); })},
                            {"first_revoked_index", codec.decode_cursor(*resume_cursor) + 1},
                            {"resume_cursor", *resume_cursor}}}});
  response.status = HttpStatus::conflict;
  return response;
}

Json describe_incoming_payment(const Receipt& receipt, bool include_receipt) {
  ReceiptFormatter formatter;
  return describe_answer({TransferStatus::committed, std::nullopt, receipt}, include_receipt, formatter);
}

// The use that a lookup of `key` has found, if any, is no settled payment to `creditor`.
HttpResponse make_absence_response(const ReferenceKey& key, std::string_view creditor) {
  const std::string reference = quote_text(key.reference);
  if (!key.created_at && !is_uuid(normalize_reference(key.reference))) {
    return make_error_response(
        HttpStatus::conflict, "created_at_required",
        fmt::format("{} has not used the reference {}, or its latest use is no settled payment to {}; an "
                    "earlier use may be one, so pass created_at or read the feed",
                    key.member, reference, creditor));
  }
  return make_error_response(
      HttpStatus::not_found, "payment_not_found",
      fmt::format("no payment from {} to {} has settled with the reference {}{}", key.member, creditor,
                  reference, key.created_at ? " and that created_at" : ""));
}

}  // namespace

void GatewayApi::find_incoming_payment(const Call& call) const {
  validate_party_name("payer", call.get_identifier());
  const ReferenceKey key = call.create_reference_key(call.get_identifier(), call.get_reference_parameter());
  const auto handle_status = [&client = client_, key, respond = call.respond,
                              include_receipt = call.get_flag("receipt"),
                              include_payload =
                                  call.get_flag("payloads")](const Result<TransferAnswer>& status) {
    // A replica refuses the query both if the transfer does not exist and if it is between other members.
    if (const auto* error = std::get_if<Error>(&status);
        error != nullptr && !is_foreign_transfer_error(*error))
      return respond([error = *error] { return make_error_response(error); });
    const auto* answer = std::get_if<TransferAnswer>(&status);
    const std::optional<Receipt> receipt = answer != nullptr ? answer->receipt : std::nullopt;
    if (!receipt || !is_incoming_payment(client.get_name(), receipt->get_leaf()))
      return respond([key, creditor = client.get_name()] { return make_absence_response(key, creditor); });
    if (!include_payload) {
      return respond([payment = *receipt, include_receipt] {
        return make_json_response(describe_incoming_payment(payment, include_receipt));
      });
    }
    const auto format_response = [&context = client.get_context(), payment = *receipt,
                                  include_receipt](const SignedTransfer& transfer) {
      if (transfer.receipt.get_leaf().id != payment.get_leaf().id)
        throw_error(ErrorCode::unavailable,
                    "a disaster recovery has revoked the payment; repeat the request");
      Json output = describe_incoming_payment(payment, include_receipt);
      add_payload_report(*context.get_configurations(), *payment.get_range().configuration,
                         payment.get_leaf(), transfer.payload, output);
      return make_json_response(output);
    };
    client.get_signed_transfer_async(receipt->get_index(),
                                     make_response_callback<SignedTransfer>(respond, format_response));
  };
  client_.get_status_async({key, true, call.get_min_commit_index()}, handle_status);
}

void GatewayApi::get_incoming_payments(const Call& call) const {
  answer_feed_query(call, /*includes_events=*/false, is_incoming_payment);
}

void GatewayApi::get_incoming_recalls(const Call& call) const {
  answer_feed_query(call, /*includes_events=*/true, [](std::string_view member, const Leaf& leaf) {
    return leaf.kind == EntryKind::event && is_incoming_entry(member, leaf);
  });
}

void GatewayApi::get_outgoing_payments(const Call& call) const {
  answer_feed_query(call, call.get_flag("events"), [](std::string_view member, const Leaf& leaf) {
    const TransferFields& fields = std::get<TransferBody>(leaf.body).fields;
    return fields.member == member && (leaf.kind == EntryKind::event || moves_money(fields.operation));
  });
}

void GatewayApi::answer_feed_query(const Call& call, bool includes_events,
                                   bool (*selects_leaf)(std::string_view member, const Leaf&)) const {
  const std::string cursor = call.find_parameter("cursor").value_or("0");
  const bool is_camt054 = call.get_format({"json", "camt054"}) == "camt054";
  const WatchQuery query{
      .member = client_.get_name(),
      .cursor = cursor == "now" ? std::nullopt : std::optional(parse_decimal("cursor", cursor)),
      .max_count = call.get_limit(max_page_transfer_count),
      .wait = call.get_flag("wait") || call.get_flag("follow") ? max_watch_wait : Duration(),
      .includes_events = includes_events,
      .includes_payloads = call.get_flag("payloads") || is_camt054,
      .is_following = call.get_flag("follow")};
  const auto format_response = [query, selects_leaf, is_camt054, &context = client_.get_context(),
                                include_receipt = call.get_flag("receipt")](const TransferPage& page) {
    const std::string& member = query.member;
    if (is_camt054) {
      return HttpResponse{HttpStatus::ok,
                          "application/xml",
                          format_camt054(*context.get_configurations(), member,
                                         query.cursor.value_or(page.next_cursor), page),
                          {{"Lemark-Next-Cursor", std::to_string(page.next_cursor)},
                           {"Lemark-Is-At-End", page.is_at_end ? "true" : "false"}}};
    }
    Json payments = Json::array();
    ReceiptFormatter formatter;
    for (size_t offset = 0; offset < page.receipts.size(); ++offset) {
      const Receipt& receipt = page.receipts[offset];
      if (!selects_leaf(member, receipt.get_leaf())) continue;
      payments.push_back(
          describe_answer({TransferStatus::committed, std::nullopt, receipt}, include_receipt, formatter));
      payments.back()["cursor"] = page.get_cursor(receipt);
      if (page.payloads.empty()) continue;
      add_payload_report(*context.get_configurations(), *receipt.get_range().configuration,
                         receipt.get_leaf(), find_payload(page, offset), payments.back());
    }
    return make_json_response({{"payments", std::move(payments)},
                               {"next_cursor", page.next_cursor},
                               {"is_at_end", page.is_at_end}});
  };
  client_.read_transfers_async(
      query, [&context = client_.get_context(), first_cursor = query.cursor.value_or(0),
              respond = call.respond, format_response](Result<TransferPage> result) {
        if (std::holds_alternative<Error>(result)) {
          if (auto response = find_revocation_response(*context.get_configurations(), first_cursor))
            return respond([response] { return *response; });
        }
        make_response_callback<TransferPage>(respond, format_response)(std::move(result));
      });
}

}  // namespace lemark
