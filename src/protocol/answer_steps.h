#pragma once

#include "consensus/consensus.h"

namespace lemark {

// The steps that precede an answer to a client, which are the only ones that the service may take.
class AnswerSteps {
 public:
  explicit AnswerSteps(Consensus& consensus) : consensus_(consensus) {}

  void answer_read() { consensus_.answer_read(); }
  EntryStatus answer_status(EntryId id) { return consensus_.answer_status(id); }
  void confirm_absence(uint64_t reference, Timestamp created_at, Timestamp horizon) {
    consensus_.confirm_absence(reference, created_at, horizon);
  }
  void answer_expired(uint64_t reference) { consensus_.answer_expired(reference); }
  void issue_receipts(LogIndex last_index) { consensus_.issue_receipts(last_index); }

 private:
  Consensus& consensus_;
};

}  // namespace lemark
