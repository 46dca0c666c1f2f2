#include "payments/lost_payments.h"

#include "ledger/ledger_time.h"
#include "ledger/payment_hold.h"
#include "payments/blocking_calls.h"
#include "receipt/recovery.h"

namespace lemark {

std::string HistoryLoss::format_reconciliation_reference() const {
  return fmt::format("{}{}", reconciliation_reference_prefix, configuration_number);
}

std::optional<HistoryLoss> find_history_loss(const Client& client) {
  HistoryLoss loss;
  for (const Recovery& recovery : list_recoveries(*client.get_context().get_configurations())) {
    for (const LostRange& range : recovery.lost_ranges)
      loss = {recovery.configuration_number, std::max(loss.last_index, range.last_index)};
  }
  return loss.last_index == 0 ? std::nullopt : std::optional(loss);
}

// No later entry has an earlier ledger time, and the reconciliation is one.
Timestamp LostPayments::fetch_max_created_at() const {
  const HistoryLoss& loss = loss_.value();
  if (!find_first_uses(client_, {loss.format_reconciliation_reference()}).front()) return UINT64_MAX;
  WatchQuery query{
      .member = client_.get_name(),
      .cursor = CursorCodec(*client_.get_context().get_configurations()).encode_index(loss.last_index)};
  while (true) {
    const TransferPage page = client_.read_transfers(query);
    if (!page.receipts.empty()) return page.receipts.front().get_leaf().ledger_time + max_clock_skew.count();
    if (page.is_at_end) throw_error(ErrorCode::unavailable, "the feed lacks the entry of the reconciliation");
    query.cursor = page.next_cursor;
  }
}

std::optional<InstructionAnswer> LostPayments::find_refusal(const PaymentInstruction& instruction) {
  if (!loss_) return std::nullopt;
  if (!max_created_at_) max_created_at_ = fetch_max_created_at();
  if (instruction.transfer.created_at > *max_created_at_) return std::nullopt;
  return InstructionAnswer{
      .reason_code = "AM05",
      .reason = fmt::format("it may repeat a payment that a disaster recovery has lost{}. If your records "
                            "show that it is unpaid, "
                            "send it again with --confirm-new {} (gateway: confirm_new)",
                            *max_created_at_ == UINT64_MAX ? ", and `lemark reconcile` has not run" : "",
                            instruction.transfer.reference)};
}

InstructionAnswer create_lost_entry_answer(const Error& error) {
  return {
      .reason_code = "AM05",
      .reason = fmt::format("it may repeat a lost payment ({}). If your records show that it is unpaid, send "
                            "it with a new UETR, MsgId and TxId, and no flag",
                            error.what())};
}

InstructionAnswer create_lost_row_answer(const Error& error) {
  return {.reason_code = "AM05",
          .reason = fmt::format("it may have been paid ({}). If your records show that it is unpaid, send it "
                                "with a new reference",
                                error.what())};
}

}  // namespace lemark
