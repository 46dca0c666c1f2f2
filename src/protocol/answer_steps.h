#pragma once

#include "consensus/consensus.h"
#include "runtime/runtime.h"

namespace lemark {

// The steps that precede an answer to a client, which are the only ones that the service may take. If a step
// is illegal, it raises an alert and returns false or no token, and the caller must withhold the answer. A
// halt would let a client's failover carry one query through a majority of the replicas.
class AnswerSteps {
 public:
  AnswerSteps(Runtime& runtime, Consensus& consensus) : runtime_(runtime), consensus_(consensus) {}

  SharedReadGroup get_read_group() { return consensus_.get_read_group(); }
  [[nodiscard]] bool answer_query(const ReadGroup& group, LogIndex min_index, const QuerySummary& summary) {
    return check_result(consensus_.answer_query(group, min_index, summary));
  }
  [[nodiscard]] bool answer_pending(const PendingSummary& summary) {
    return check_result(consensus_.answer_pending(summary));
  }
  [[nodiscard]] bool answer_status(EntryId id, EntryStatus status) {
    return check_result(consensus_.answer_status(id, status));
  }
  [[nodiscard]] bool confirm_absence(uint64_t reference, Timestamp created_at, Timestamp horizon) {
    return check_result(consensus_.confirm_absence(reference, created_at, horizon));
  }
  [[nodiscard]] std::optional<ExpiryToken> answer_expired(uint64_t reference) {
    return check_result(consensus_.answer_expired(reference));
  }
  [[nodiscard]] std::optional<ReceiptToken> send_receipts(const ReceiptSummary& summary) {
    return check_result(consensus_.send_receipts(summary));
  }

  void report_withheld_answer(std::string_view reason);
  // Since the start of the process.
  uint64_t get_withheld_count() const { return withheld_count_; }
  // The error that replaces a withheld answer.
  Error create_withheld_error() const;

 private:
  template <typename StepResult>
  StepResult check_result(StepResult result) {
    if (!result) report_withheld_answer(consensus_.get_illegal_answer());
    return result;
  }

  Runtime& runtime_;
  Consensus& consensus_;
  uint64_t withheld_count_ = 0;
  Duration next_log_time_{};
};

}  // namespace lemark
