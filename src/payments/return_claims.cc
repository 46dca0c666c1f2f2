#include "payments/return_claims.h"

#include "api/reference.h"
#include "common/text.h"
#include "ledger/payment_hold.h"
#include "payments/blocking_calls.h"
#include "payments/iso20022_schema.h"
#include "payments/resend_resolver.h"

namespace lemark {

// The payload of a hold.
struct ReturnClaims::Claim {
  std::string reference;
  std::string message_id;  // Empty for a placeholder.
  bool is_flagged = false;
  std::string repeated_reference;  // If it is set, the transaction was refused.

  static auto tie_fields(auto& self) {
    return std::tie(self.reference, self.message_id, self.is_flagged, self.repeated_reference);
  }
};

void ReturnClaims::add_transaction(const PaymentInstruction& instruction) {
  message_indexes_.emplace(normalize_reference(instruction.transfer.reference), instruction.message_index);
}

std::optional<ReturnClaims::Claim> ReturnClaims::read_claim(const std::string& hold_reference) {
  const std::optional<Receipt> hold = find_first_uses(client_, {hold_reference}).front();
  if (!hold) return std::nullopt;
  return decode_value<Claim>(client_.get_signed_transfer(hold->get_index()).payload);
}

bool ReturnClaims::may_repeat(const Claim& claim, const Claim& earlier, uint64_t message_index) const {
  const auto entry = message_indexes_.find(earlier.reference);
  if (entry != message_indexes_.end() && entry->second == message_index) return false;
  return claim.is_flagged || earlier.is_flagged ||
         (!claim.message_id.empty() && claim.message_id == earlier.message_id);
}

std::optional<InstructionAnswer> ReturnClaims::claim_return(const PaymentInstruction& instruction,
                                                            const Receipt& payment) {
  const TransferRequest& transfer = instruction.transfer;
  const TransferFields fields = payment.get_transfer().fields;
  if (transfer.amount_minor > fields.amount_minor / 2) return std::nullopt;
  const Digest key = compute_sha256({encode_fields(compute_transfer_digest(fields), transfer.amount_minor)});
  const std::string& message_id = instruction.identifiers.message_id;
  Claim claim{normalize_reference(transfer.reference), is_placeholder(message_id) ? "" : message_id,
              instruction.is_flagged()};
  const bool is_confirmed = confirmed_references_.contains(claim.reference);
  for (size_t number = 0;; ++number) {
    const std::string hold_reference =
        format_hold_reference(fmt::format("return/{:.24}", to_hex(key)), number);
    std::optional<Claim> stored = read_claim(hold_reference);
    if (!stored) {
      if (claim.repeated_reference.empty() && instruction.identifiers.resend_flag == ResendFlag::duplicate)
        return create_missing_original_answer();
      client_.submit_by_reference({.reference = hold_reference,
                                   .debtor_account = client_.get_name(),
                                   .creditor_account = client_.get_name(),
                                   .currency = transfer.currency,
                                   .payload = std::string(to_string_view(encode_fields(claim)))});
      // Another sender can have used the number first.
      stored = read_claim(hold_reference);
      if (!stored) throw_error(ErrorCode::unavailable, "the ledger has not recorded {}", hold_reference);
    }
    const bool is_refused = !stored->repeated_reference.empty();
    if (stored->reference != claim.reference) {
      if (!is_refused && !is_confirmed && may_repeat(claim, *stored, instruction.message_index))
        claim.repeated_reference = stored->reference;
    } else if (!is_refused) {
      return std::nullopt;
    } else if (!is_confirmed) {
      return InstructionAnswer{
          .reason_code = "AM05",
          .reason = fmt::format("it may repeat the return {}. If it is a separate one, send it "
                                "again with --confirm-new {} (gateway: confirm_new)",
                                stored->repeated_reference, claim.reference)};
    }
  }
}

}  // namespace lemark
