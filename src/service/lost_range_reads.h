#pragma once

#include "service/status_reads.h"

namespace lemark {

// Corrects two statuses of a reference on a ledger with a lost range. The record with which `lemark
// reconcile` uses up a reference says nothing about its payment. And a lost opening event does not hide its
// final leaf.
class LostRangeReads {
 public:
  LostRangeReads(const Ledger& ledger, const History& history, const Consensus& consensus,
                 ReadBarrier& read_barrier, ReceiptLookup& receipt_lookup, StatusReads& status_reads,
                 AnswerGate& answer_gate)
      : ledger_(ledger),
        history_(history),
        consensus_(consensus),
        read_barrier_(read_barrier),
        receipt_lookup_(receipt_lookup),
        status_reads_(status_reads),
        answer_gate_(answer_gate) {}

  // Like StatusReads::read_status. The answer can have a receipt although `query` asks for none.
  void read_status(StatusQuery query, Callback<StatusAnswer> callback);

 private:
  // Answers with the use before the record at `record_time`, which a restored segment can have.
  void read_earlier_use(StatusQuery query, Timestamp record_time, Callback<StatusAnswer> callback);
  // Answers with an entry that follows the lost ranges, or else with `loss`.
  void read_later_use(StatusQuery query, const Error& loss, Callback<StatusAnswer> callback);

  const Ledger& ledger_;
  const History& history_;
  const Consensus& consensus_;
  ReadBarrier& read_barrier_;
  ReceiptLookup& receipt_lookup_;
  StatusReads& status_reads_;
  AnswerGate& answer_gate_;
};

}  // namespace lemark
