#include "payments/resend_status.h"

#include "api/reference.h"
#include "ledger/window_history.h"
#include "payments/blocking_calls.h"
#include "payments/field_parsers.h"
#include "payments/resolved_reference.h"
#include "receipt/recovery.h"

namespace lemark {
namespace {

bool selects_time(const ReferenceKey& key, Timestamp time) {
  return key.created_at ? *key.created_at == time
                        : key.created_day == time / Duration(std::chrono::days(1)).count();
}

// A CreDtTm without a UTC offset was in the sender's --time-zone, which the entry lacks.
bool selects_message_time(const ReferenceKey& key, const SignedTransfer& entry) try {
  const std::string text =
      PaymentPayload(to_string_view(entry.payload)).get_message().get_text("GrpHdr/CreDtTm");
  for (int offset_minutes = -12 * 60; offset_minutes <= 14 * 60; offset_minutes += 15) {
    const absl::TimeZone zone = absl::FixedTimeZone(60 * offset_minutes);
    if (selects_time(key, parse_localized_time(text, DateOrder::unspecified, zone))) return true;
  }
  return false;
} catch (const Error&) {
  return false;
}

// The entry of a postdated resend, or an alias entry, has another created_at than its message. True if `key`,
// which has found no entry and the status `status`, names that resend.
bool names_redated_resend(Client& client, const ReferenceKey& key, TransferStatus status,
                          const PaymentEntry& resend, const Receipt& payment) {
  const bool has_uuid = is_uuid(normalize_reference(key.reference));
  if (has_uuid && (status != TransferStatus::expired || (resend.alias && !resend.alias->is_expired)))
    return true;
  if (resend.alias) return selects_time(key, payment.get_transfer().fields.created_at);
  if (key.created_at) {
    // Other copies of the resend have other times, and no entry. As for an original, the result is `expired`
    // only for a time that could have had this answer before the entry.
    WindowHistory windows;
    windows.update_from(*client.get_context().get_configurations());
    if (windows.is_conflicting_use(resend.receipt.get_leaf(), *key.created_at)) return true;
    if (*key.created_at < resend.receipt.get_transfer().fields.created_at) return false;
    if (has_uuid) return true;
  }
  return selects_message_time(key, client.get_signed_transfer(resend.receipt.get_index()));
}

// True if `duplicate`, which follows the first use of its reference, only records another identity of it.
bool names_first_use(Client& client, const ReferenceKey& key, const Receipt& duplicate,
                     const ResolvedReference& use) {
  const SignedTransfer transfer = client.get_signed_transfer(duplicate.get_index());
  const std::optional<RecordedPayment> payment = PaymentEntry(transfer).payment;
  return transfer.condition && transfer.condition->duplicate_of &&
         (!(key.created_at || key.created_day) || (payment && use.has_transaction(payment->transaction)));
}

}  // namespace

bool may_be_resend_status(const Client& client, const StatusQuery& query, const TransferAnswer& answer) {
  const auto* key = std::get_if<ReferenceKey>(&query.key);
  if (key == nullptr || key->member != client.get_name()) return false;
  if (answer.receipt) return get_original_index(*answer.receipt) != 0 || may_be_alias_entry(*answer.receipt);
  return !answer.id && (key->created_at || key->created_day);
}

namespace {

TransferAnswer read_resend_status(Client& client, const StatusQuery& query, const TransferAnswer& answer) {
  const auto& key = std::get<ReferenceKey>(query.key);
  const std::optional<Receipt> first_use = find_first_uses(client, {key.reference}).front();
  if (!first_use || !(answer.receipt || may_be_resend_status(client, query, {.receipt = first_use})))
    return answer;
  PaymentEntryReader reader(client);
  const ResolvedReference use = resolve_used_references(reader, {first_use->get_index()}).begin()->second;
  const std::optional<Receipt> payment = use.find_payment();
  const Receipt& result = payment ? *payment : *first_use;
  const bool is_named = answer.receipt ? answer.receipt->get_index() == first_use->get_index() ||
                                             names_first_use(client, key, *answer.receipt, use)
                                       : use.is_resend() && names_redated_resend(client, key, answer.status,
                                                                                 use.first_entry, result);
  if (!is_named) return answer;
  // The outcome of an alias entry is not that of its resend.
  if (!payment && use.first_entry.alias) return {.commit_index = answer.commit_index};
  if (is_opening_event(result.get_leaf())) return client.get_payment_status(result);
  return {.status = TransferStatus::committed,
          .id = result.get_leaf().id,
          .receipt = result,
          .commit_index = answer.commit_index};
}

}  // namespace

// After a disaster recovery, an index of an earlier read can name another entry.
TransferAnswer resolve_resend_status(Client& client, const StatusQuery& query, const TransferAnswer& answer) {
  if (!may_be_resend_status(client, query, answer)) return answer;
  ClientContext& context = client.get_context();
  const uint64_t recovery_salt = get_last_recovery_salt(*context.get_configurations());
  Result<TransferAnswer> result = capture_error([&] { return read_resend_status(client, query, answer); });
  if (get_last_recovery_salt(*context.get_configurations()) != recovery_salt ||
      (answer.receipt && !context.is_receipt_valid(*answer.receipt)))
    throw_error(ErrorCode::unavailable, "a disaster recovery has interrupted the lookup; repeat it");
  if (const auto* error = std::get_if<Error>(&result)) throw *error;
  return std::get<TransferAnswer>(std::move(result));
}

}  // namespace lemark
