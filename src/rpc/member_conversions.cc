#include "rpc/member_conversions.h"

#include "common/codec.h"
#include "common/text.h"

namespace lemark {
namespace {

PaymentIdentity parse_payment_identity(std::string_view encoded) {
  const auto identity = decode_value<PaymentIdentity>(to_byte_view(encoded));
  validate_payment_identity(identity);
  return identity;
}

}  // namespace

v1::WatchRequest to_proto(const WatchQuery& query) {
  v1::WatchRequest message;
  message.set_member(query.member);
  message.set_cursor(query.cursor.value_or(0));
  message.set_is_cursor_checked(true);
  message.set_start_at_end(!query.cursor);
  message.set_last_index(query.last_index.value_or(0));
  message.set_account(query.account);
  message.set_currency(query.currency);
  message.set_settled_only(query.is_settled_only);
  message.set_include_events(query.includes_events);
  message.set_incoming_only(query.is_incoming_only);
  message.set_include_payloads(query.includes_payloads);
  message.set_max_count(query.max_count);
  message.set_wait_ms(
      std::chrono::ceil<std::chrono::milliseconds>(std::min(query.wait, max_watch_wait)).count());
  message.set_min_commit_index(query.min_commit_index);
  return message;
}

WatchQuery from_proto(const v1::WatchRequest& message) {
  if (message.member() != all_members) validate_party_name("member", message.member());
  if (!message.account().empty() || !message.currency().empty()) {
    validate_currency_code(message.currency());
    if (get_account_owner(message.account()) != message.member()) {
      throw_error(ErrorCode::invalid_argument, "account {} does not belong to {}",
                  quote_text(message.account()), message.member());
    }
  }
  if (message.last_index() != 0 && (message.start_at_end() || message.last_index() <= message.cursor())) {
    throw_error(ErrorCode::invalid_argument, "last_index {} requires a cursor below it",
                message.last_index());
  }
  return {.member = message.member(),
          .cursor = message.start_at_end() ? std::nullopt : std::optional(message.cursor()),
          .last_index = message.last_index() == 0 ? std::nullopt : std::optional(message.last_index()),
          .account = message.account(),
          .currency = message.currency(),
          .is_settled_only = message.settled_only(),
          .max_count = message.max_count() == 0 ? max_page_transfer_count
                                                : std::min(message.max_count(), max_page_transfer_count),
          .wait = std::min<Duration>(std::chrono::milliseconds(message.wait_ms()), max_watch_wait),
          .min_commit_index = message.min_commit_index(),
          .includes_events = message.include_events(),
          .is_incoming_only = message.incoming_only(),
          .includes_payloads = message.include_payloads()};
}

v1::WatchResponse to_proto(const WatchAnswer& answer) {
  v1::WatchResponse message;
  for (const ReceiptRange& range : answer.ranges) *message.add_receipts() = to_proto(range);
  for (const Bytes& payload : answer.payloads) message.add_payloads(payload.data(), payload.size());
  message.set_next_cursor(answer.next_cursor);
  message.set_commit_index(answer.commit_index);
  return message;
}

WatchAnswer from_proto(const v1::WatchResponse& message) {
  WatchAnswer answer{.next_cursor = message.next_cursor(), .commit_index = message.commit_index()};
  for (const v1::ReceiptRange& range : message.receipts()) answer.ranges.push_back(from_proto(range));
  for (const std::string& payload : message.payloads())
    answer.payloads.push_back(to_bytes(to_byte_view(payload)));
  return answer;
}

v1::FollowResponse to_proto(FeedUpdate update) {
  v1::FollowResponse message;
  if (!update.page.ranges.empty())
    *message.mutable_certificate() = to_proto(*update.page.ranges.front().certificate);
  for (ReceiptRange& range : update.page.ranges) range.certificate.reset();
  *message.mutable_page() = to_proto(update.page);
  message.mutable_indexes()->Add(update.indexes.begin(), update.indexes.end());
  return message;
}

FeedUpdate from_proto(const v1::FollowResponse& message) {
  const v1::WatchResponse& page = message.page();
  FeedUpdate update{{.next_cursor = page.next_cursor(), .commit_index = page.commit_index()},
                    {message.indexes().begin(), message.indexes().end()}};
  if (page.receipts().empty()) return update;
  const auto certificate = std::make_shared<const CommitCertificate>(from_proto(message.certificate()));
  for (const v1::ReceiptRange& range : page.receipts())
    update.page.ranges.push_back(from_proto(range, certificate));
  for (const std::string& payload : page.payloads())
    update.page.payloads.push_back(to_bytes(to_byte_view(payload)));
  return update;
}

v1::GetSignedTransferRequest to_proto(const SignedTransferQuery& query) {
  v1::GetSignedTransferRequest message;
  message.set_index(query.index);
  message.set_min_commit_index(query.min_commit_index);
  return message;
}

SignedTransferQuery from_proto(const v1::GetSignedTransferRequest& message) {
  return {message.index(), message.min_commit_index()};
}

v1::GetSignedTransferResponse to_proto(const SignedTransferAnswer& answer) {
  const auto to_string = [](ByteView bytes) { return std::string(to_string_view(bytes)); };
  const Authorization& authorization = answer.authorization;
  v1::GetSignedTransferResponse message;
  *message.mutable_receipt() = to_proto(answer.receipt);
  message.set_payload(to_string(answer.payload));
  message.set_public_key(to_string(authorization.public_key));
  message.set_signature(to_string(authorization.signature));
  message.set_transfer_count(authorization.transfer_count);
  message.set_batch_root(to_string(authorization.batch_root));
  message.set_offset(authorization.offset);
  for (const Digest& hash : authorization.proof) message.add_proof(to_string(hash));
  if (answer.condition) message.set_condition(to_string(encode_fields(*answer.condition)));
  message.set_commit_index(answer.commit_index);
  return message;
}

SignedTransferAnswer from_proto(const v1::GetSignedTransferResponse& message) {
  Authorization authorization{to_byte_array<PublicKey>("public_key", to_byte_view(message.public_key())),
                              to_byte_array<Signature>("signature", to_byte_view(message.signature())),
                              message.transfer_count(), message.offset(),
                              to_byte_array<Digest>("batch_root", to_byte_view(message.batch_root()))};
  for (const std::string& hash : message.proof())
    authorization.proof.push_back(to_byte_array<Digest>("proof hash", to_byte_view(hash)));
  std::optional<ConditionProof> condition;
  if (!message.condition().empty())
    condition = decode_value<ConditionProof>(to_byte_view(message.condition()));
  return {from_proto(message.receipt()), to_bytes(to_byte_view(message.payload())), std::move(authorization),
          message.commit_index(), condition};
}

v1::FindPaymentsRequest to_proto(const PaymentQuery& query) {
  v1::FindPaymentsRequest message;
  message.set_member(query.member);
  for (const SearchedPayment& payment : query.payments) {
    auto* element = message.add_payments();
    element->set_identity(std::string(to_string_view(encode_fields(payment.identity))));
    element->set_same_message_or_flagged(payment.same_message_or_flagged);
  }
  message.set_first_index(query.first_index);
  message.set_min_commit_index(query.min_commit_index);
  return message;
}

PaymentQuery from_proto(const v1::FindPaymentsRequest& message) {
  validate_party_name("member", message.member());
  if (const size_t count = message.payments_size(); count == 0 || count > max_searched_payment_count) {
    throw_error(ErrorCode::invalid_argument, "payments has {} elements, expected 1 to {}", count,
                max_searched_payment_count);
  }
  PaymentQuery query{message.member(), {}, message.first_index(), message.min_commit_index()};
  for (const auto& payment : message.payments()) {
    query.payments.push_back({parse_payment_identity(payment.identity()), payment.same_message_or_flagged()});
  }
  return query;
}

v1::FindPaymentsResponse to_proto(const PaymentAnswer& answer) {
  v1::FindPaymentsResponse message;
  for (const PaymentCandidate& candidate : answer.candidates) {
    auto* element = message.add_candidates();
    element->set_index(candidate.index);
    element->set_identity(std::string(to_string_view(encode_fields(candidate.identity))));
    element->set_is_marker(candidate.is_marker);
  }
  *message.mutable_searched_id() = to_proto(answer.searched_id);
  message.set_commit_index(answer.commit_index);
  return message;
}

PaymentAnswer from_proto(const v1::FindPaymentsResponse& message) {
  PaymentAnswer answer{{}, from_proto(message.searched_id()), message.commit_index()};
  for (const auto& candidate : message.candidates()) {
    answer.candidates.push_back(
        {candidate.index(), parse_payment_identity(candidate.identity()), candidate.is_marker()});
  }
  return answer;
}

v1::ListOpenPaymentsRequest to_proto(const OpenPaymentsQuery& query) {
  v1::ListOpenPaymentsRequest message;
  message.set_member(query.member);
  message.set_after_index(query.after_index);
  message.set_max_count(query.max_count);
  message.set_min_commit_index(query.min_commit_index);
  return message;
}

OpenPaymentsQuery from_proto(const v1::ListOpenPaymentsRequest& message) {
  validate_party_name("member", message.member());
  return {message.member(), message.after_index(),
          message.max_count() == 0 ? max_listed_payment_count
                                   : std::min(message.max_count(), max_listed_payment_count),
          message.min_commit_index()};
}

v1::ListOpenPaymentsResponse to_proto(const OpenPaymentsAnswer& answer) {
  v1::ListOpenPaymentsResponse message;
  for (const ListedPayment& payment : answer.payments) {
    auto* element = message.add_payments();
    element->set_index(payment.index);
    element->set_reference(payment.reference);
    element->set_created_at(payment.created_at);
    element->set_debtor_account(payment.debtor_account);
    element->set_creditor_account(payment.creditor_account);
    element->set_amount_minor(payment.amount_minor);
    element->set_currency(payment.currency);
    element->set_payload_digest(std::string(to_string_view(payment.payload_digest)));
    element->set_state(static_cast<v1::PaymentState>(payment.state));
    element->set_priority(static_cast<uint32_t>(payment.priority));
    element->set_position(payment.position);
    element->set_expires_at(payment.expires_at);
  }
  message.set_has_more(answer.has_more);
  message.set_pause_id(answer.pause_id);
  message.set_commit_index(answer.commit_index);
  return message;
}

OpenPaymentsAnswer from_proto(const v1::ListOpenPaymentsResponse& message) {
  OpenPaymentsAnswer answer{{}, message.has_more(), message.pause_id(), message.commit_index()};
  for (const auto& element : message.payments()) {
    const auto priority = static_cast<Priority>(std::min<uint32_t>(element.priority(), UINT8_MAX));
    validate_priority(priority);
    answer.payments.push_back(
        {element.index(), element.reference(), element.created_at(), element.debtor_account(),
         element.creditor_account(), element.amount_minor(), element.currency(),
         to_byte_array<Digest>("payload_digest", to_byte_view(element.payload_digest())),
         parse_payment_state(element.state()), priority, element.position(), element.expires_at()});
  }
  if (answer.has_more && answer.payments.empty())
    throw_error(ErrorCode::invalid_argument, "has_more is set on an empty page");
  return answer;
}

v1::CheckReferencesRequest to_proto(const ReferenceQuery& query) {
  v1::CheckReferencesRequest message;
  message.set_transfers(std::string(to_string_view(encode_fields(query.items))));
  return message;
}

ReferenceQuery from_proto(const v1::CheckReferencesRequest& message) {
  ReferenceQuery query{decode_value<std::vector<ReferenceQuery::Item>>(to_byte_view(message.transfers()))};
  if (query.items.empty() || query.items.size() > max_batch_transfer_count) {
    throw_error(ErrorCode::invalid_argument, "transfers has {} elements, expected 1 to {}",
                query.items.size(), max_batch_transfer_count);
  }
  for (const ReferenceQuery::Item& item : query.items)
    validate_text_field("reference", item.reference, max_reference_bytes);
  return query;
}

v1::CheckReferencesResponse to_proto(const ReferenceAnswer& answer) {
  v1::CheckReferencesResponse message;
  message.set_format_version(answer.format_version);
  message.set_check_time(answer.check_time);
  for (const auto& [offset, spelling] : answer.used_references) {
    auto* used = message.add_used_references();
    used->set_offset(offset);
    used->set_spelling(spelling);
  }
  return message;
}

ReferenceAnswer from_proto(const v1::CheckReferencesResponse& message) {
  ReferenceAnswer answer{message.format_version(), message.check_time()};
  for (const auto& used : message.used_references())
    answer.used_references.push_back({used.offset(), used.spelling()});
  return answer;
}

}  // namespace lemark
