#pragma once

#include "api/open_payments.h"
#include "service/lost_range_reads.h"

namespace lemark {

// Answers what concerns open payments. A reference leads to a payment's opening event, which says nothing
// about its present state. So such an answer becomes `pending`, or the payment's final leaf.
class OpenPaymentReads {
 public:
  OpenPaymentReads(const Ledger& ledger, const Consensus& consensus, ReadBarrier& read_barrier,
                   ReceiptLookup& receipt_lookup, LostRangeReads& status_reads, AnswerGate& answer_gate)
      : ledger_(ledger),
        consensus_(consensus),
        read_barrier_(read_barrier),
        receipt_lookup_(receipt_lookup),
        status_reads_(status_reads),
        answer_gate_(answer_gate) {}

  void read_status(StatusQuery query, Callback<StatusAnswer> callback);
  void list_payments(OpenPaymentsQuery query, Callback<OpenPaymentsAnswer> callback);

 private:
  // `query` asks for the receipt only if the caller does. `opening` has one leaf.
  void read_payment_state(StatusQuery query, ReceiptRange opening, Callback<StatusAnswer> callback);
  // `includes_receipt` may be true although `query` asks for none.
  void read_entry(StatusQuery query, bool includes_receipt, Callback<StatusAnswer> callback);

  const Ledger& ledger_;
  const Consensus& consensus_;
  ReadBarrier& read_barrier_;
  ReceiptLookup& receipt_lookup_;
  LostRangeReads& status_reads_;
  AnswerGate& answer_gate_;
};

}  // namespace lemark
