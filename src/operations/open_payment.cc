#include "operations/open_payment.h"

#include "common/codec.h"

namespace lemark {

void validate_priority(Priority priority) {
  if (priority > Priority::normal) {
    throw_error(ErrorCode::invalid_argument, "priority is {}, expected 0 (urgent) to 2 (normal)",
                static_cast<unsigned>(priority));
  }
}

RecordKey get_payment_key(const Digest& transfer_digest) {
  RecordKey key;
  ByteReader(transfer_digest).read_fields(key.high, key.low);
  return key;
}

RecordKey compute_queue_key(std::string_view member) {
  return get_payment_key(compute_sha256({to_byte_view(member)}));
}

const OpenPayment* find_command_target(OperationState& state, const OperationFields& command,
                                       const Digest& transfer_digest) {
  const OpenPayment* payment = state.get_table<OpenPayment>().find_record(get_payment_key(transfer_digest));
  const bool is_target = payment != nullptr &&
                         payment->debtor_account.get_view() == command.debtor_account.name &&
                         payment->currency.get_view() == command.currency &&
                         !payment->has_ended_by(state.get_entry().ledger_time);
  return is_target ? payment : nullptr;
}

}  // namespace lemark
