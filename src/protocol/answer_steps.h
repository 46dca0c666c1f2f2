#pragma once

#include "consensus/consensus.h"

namespace lemark {

// The steps that precede an answer to a client, which are the only ones that the service may take.
class AnswerSteps {
 public:
  explicit AnswerSteps(Consensus& consensus) : consensus_(consensus) {}

  SharedReadGroup get_read_group() { return consensus_.get_read_group(); }
  void answer_query(const ReadGroup& group, LogIndex min_index, const QuerySummary& summary) {
    consensus_.answer_query(group, min_index, summary);
  }
  void answer_pending(const PendingSummary& summary) { consensus_.answer_pending(summary); }
  void answer_status(EntryId id, EntryStatus status) { consensus_.answer_status(id, status); }
  void confirm_absence(uint64_t reference, Timestamp created_at, Timestamp horizon) {
    consensus_.confirm_absence(reference, created_at, horizon);
  }
  ExpiryToken answer_expired(uint64_t reference) { return consensus_.answer_expired(reference); }
  ReceiptToken send_receipts(const ReceiptSummary& summary) { return consensus_.send_receipts(summary); }

 private:
  Consensus& consensus_;
};

}  // namespace lemark
