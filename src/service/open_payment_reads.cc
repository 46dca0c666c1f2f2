#include "service/open_payment_reads.h"

namespace lemark {

void OpenPaymentReads::read_status(StatusQuery query, Callback<StatusAnswer> callback) {
  if (query.first_use || std::holds_alternative<EntryId>(query.key))
    return status_reads_.read_status(std::move(query), std::move(callback));
  const bool includes_receipt = query.include_receipt;
  read_entry(std::move(query), includes_receipt, std::move(callback));
}

void OpenPaymentReads::read_entry(StatusQuery query, bool includes_receipt, Callback<StatusAnswer> callback) {
  StatusQuery entry_query = query;
  entry_query.include_receipt = includes_receipt;
  auto handle_entry = [this, query = std::move(query), includes_receipt,
                       callback = std::move(callback)](Result<StatusAnswer> result) {
    auto* answer = std::get_if<StatusAnswer>(&result);
    if (answer == nullptr || answer->status != TransferStatus::committed) return callback(std::move(result));
    if (!includes_receipt && ledger_.has_queued_payments(std::get<ReferenceKey>(query.key).member))
      return read_entry(query, /*includes_receipt=*/true, callback);
    if (answer->receipt && is_opening_event(parse_leaf(answer->receipt->leaves.get_leaf(0))))
      return read_payment_state(query, std::move(*answer->receipt), callback);
    if (!query.include_receipt) answer->receipt.reset();
    callback(std::move(result));
  };
  status_reads_.read_status(std::move(entry_query), std::move(handle_entry));
}

void OpenPaymentReads::read_payment_state(StatusQuery query, ReceiptRange opening,
                                          Callback<StatusAnswer> callback) {
  const TransferFields key_fields =
      std::get<TransferBody>(parse_leaf(opening.leaves.get_leaf(0)).body).fields;
  query.key =
      ReferenceKey{std::string(key_fields.member), std::string(key_fields.reference), key_fields.created_at};
  query.min_commit_index = std::max(query.min_commit_index, opening.first_index);
  // The gate checks the state against the receipt.
  callback = [includes_receipt = std::exchange(query.include_receipt, true),
              callback = std::move(callback)](Result<StatusAnswer> result) {
    if (auto* answer = std::get_if<StatusAnswer>(&result); answer != nullptr && !includes_receipt)
      answer->receipt.reset();
    callback(std::move(result));
  };
  auto answer_query = [this, party = query.caller_name, opening = std::move(opening),
                       callback = answer_gate_.guard_callback(query, std::move(callback))](
                          const std::optional<Error>& barrier_error) {
    if (barrier_error) return callback(*barrier_error);
    const Leaf leaf = parse_leaf(opening.leaves.get_leaf(0));
    const TransferFields& fields = std::get<TransferBody>(leaf.body).fields;
    const LogIndex commit_index = consensus_.get_commit_id().index;
    if (const std::optional<PaymentState> state = ledger_.find_committed_payment_state(fields)) {
      return callback(StatusAnswer{.status = TransferStatus::pending,
                                   .id = leaf.id,
                                   .receipt = opening,
                                   .commit_index = commit_index,
                                   .payment_state = state});
    }
    receipt_lookup_.find_reference(
        party, create_payment_search(fields, /*is_final_leaf=*/true),
        [callback, commit_index](Result<std::optional<ReceiptRange>> result) {
          if (const auto* error = std::get_if<Error>(&result)) return callback(*error);
          auto& receipt = std::get<std::optional<ReceiptRange>>(result);
          if (!receipt)
            return callback(Error(ErrorCode::unavailable, "the history lacks the final leaf of the payment"));
          const EntryId id = parse_leaf(receipt->leaves.get_leaf(0)).id;
          callback(StatusAnswer{TransferStatus::committed, id, std::move(receipt),
                                std::max(commit_index, id.index)});
        });
  };
  read_barrier_.wait_for_barrier(query.min_commit_index, std::move(answer_query));
}

void OpenPaymentReads::list_payments(OpenPaymentsQuery query, Callback<OpenPaymentsAnswer> callback) {
  const LogIndex min_commit_index = query.min_commit_index;
  callback = answer_gate_.guard_callback(query, std::move(callback));
  read_barrier_.wait_for_barrier(
      min_commit_index,
      [this, query = std::move(query), callback = std::move(callback)](const std::optional<Error>& error) {
        if (error) return callback(*error);
        callback(ledger_.list_committed_payments(query));
      });
}

}  // namespace lemark
