#include "client/payment_commands.h"

#include "api/reference.h"
#include "client/errors.h"
#include "common/clock.h"
#include "common/codec.h"
#include "common/text.h"
#include "crypto/random_text.h"

namespace lemark {
namespace {

TransferRequest create_command(Operation operation, std::string_view account, std::string_view currency,
                               const Bytes& payload) {
  return {.operation = operation,
          .reference = generate_random_hex(16),
          .created_at = get_current_timestamp(),
          .debtor_account = std::string(account),
          .currency = std::string(currency),
          .payload = std::string(to_string_view(payload))};
}

}  // namespace

StatusQuery create_payment_query(const Receipt& opening) {
  const TransferFields fields = opening.get_transfer().fields;
  return {.key = ReferenceKey{std::string(fields.member), std::string(fields.reference), fields.created_at},
          .include_receipt = true};
}

Result<TransferAnswer> check_payment_status(const Receipt& opening, Result<TransferAnswer> result) {
  if (const auto* error = std::get_if<Error>(&result)) return mark_outcome_unknown(*error);
  const std::optional<Receipt>& receipt = std::get<TransferAnswer>(result).receipt;
  if (receipt && receipt->get_transfer().fields == opening.get_transfer().fields) return result;
  return Error(ErrorCode::unavailable, "a disaster recovery has discarded the payment; send it again");
}

Result<TransferAnswer> check_named_payment(const ReferenceKey& key, Result<TransferAnswer> result) {
  const auto* answer = std::get_if<TransferAnswer>(&result);
  if (answer == nullptr || !answer->receipt || !key.created_at) return result;
  const Timestamp created_at = answer->receipt->get_transfer().fields.created_at;
  // A UUID names one payment, and a replay of it can have any created_at.
  if (created_at == *key.created_at || is_uuid(normalize_reference(key.reference))) return result;
  return Error(
      ErrorCode::not_found,
      fmt::format("no payment with the reference {} has created_at {}; transaction {} has {}",
                  quote_text(key.reference), format_timestamp(*key.created_at),
                  format_transaction_id(answer->receipt->get_leaf().id), format_timestamp(created_at)));
}

TransferRequest create_cancel_request(const TransferFields& payment) {
  return create_command(Operation::cancel_payment, payment.debtor_account, payment.currency,
                        encode_fields(compute_transfer_digest(payment)));
}

TransferRequest create_amend_request(const TransferFields& payment, std::optional<Priority> priority,
                                     std::optional<Timestamp> expires_at) {
  return create_command(Operation::amend_payment, payment.debtor_account, payment.currency,
                        encode_fields(Amendment{compute_transfer_digest(payment), priority, expires_at}));
}

TransferRequest create_resume_request(std::string_view member, std::string_view currency, uint64_t pause_id) {
  return create_command(Operation::resume_payments, member, currency, encode_fields(pause_id));
}

}  // namespace lemark
