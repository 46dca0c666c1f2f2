#pragma once

#include "consensus/consensus.h"
#include "ledger/ledger.h"
#include "service/answer_gate.h"
#include "service/expiry.h"
#include "service/receipt_lookup.h"
#include "service/submission.h"
#include "wire/frame.h"

namespace lemark {

struct BatchExecution {
  std::span<const TransferResult> results;
  LogIndex first_index = 0;          // Of the batch's first new entry.
  bool is_replay = false;            // An earlier submission of the same batch has caused the execution.
  bool has_other_signature = false;  // The results may be those of a differently signed copy.
};

// Turns the execution of a batch into its client's answers.
class BatchAnswers {
 public:
  BatchAnswers(Runtime& runtime, const Ledger& ledger, const ExpiryGuard& expiry_guard,
               const Consensus& consensus, AnswerGate& answer_gate, ReceiptLookup& receipt_lookup)
      : runtime_(runtime),
        ledger_(ledger),
        expiry_guard_(expiry_guard),
        consensus_(consensus),
        answer_gate_(answer_gate),
        receipt_lookup_(receipt_lookup) {}

  // The update leaves with the next send_pending_updates, until which `submission` must not move.
  void report_pending(const Submission& submission, const BatchExecution& execution);
  void send_pending_updates();
  // A batch whose transfers are all new entries is answered only by the next send_receipts.
  void answer_committed_batch(Submission submission, const BatchExecution& execution);
  void send_receipts();

 private:
  struct AppendedBatch {
    Submission submission;
    PendingRun run;
  };
  // A transfer without a new entry, which the history may have.
  struct SkippedOffset {
    uint32_t offset = 0;
    Disposition disposition = Disposition::too_old;
  };
  struct TrackedBatch {
    Submission submission;
    std::vector<PendingRun> runs;
    std::vector<SkippedOffset> skipped_offsets;
    SubmitUpdate final_update;
    std::vector<std::optional<ExpiryToken>> expiries;  // Of final_update.expired_offsets.
    size_t started_lookup_count = 0;                   // Among `runs` and then `skipped_offsets`.
    size_t lookup_count = 0;                           // In progress.
    bool is_starting_lookups = false;
  };
  using SharedTrackedBatch = std::shared_ptr<TrackedBatch>;

  std::vector<PendingRun> list_runs(const BatchExecution& execution) const;
  // Starts the next lookups, or sends the final update once none remains.
  void answer_batch(const SharedTrackedBatch& tracked);
  // Its first read has at most `max_count` receipts.
  void resolve_run(const SharedTrackedBatch& tracked, const PendingRun& run, uint32_t max_count = UINT32_MAX);
  void resolve_old_transfer(const SharedTrackedBatch& tracked, SkippedOffset skipped);
  void resolve_used_reference(const SharedTrackedBatch& tracked, uint32_t offset);
  void finish_lookup(const SharedTrackedBatch& tracked);

  Runtime& runtime_;
  const Ledger& ledger_;
  const ExpiryGuard& expiry_guard_;
  const Consensus& consensus_;
  AnswerGate& answer_gate_;
  ReceiptLookup& receipt_lookup_;

  std::vector<AnswerGate::PendingUpdate> pending_updates_;
  std::vector<AppendedBatch> appended_batches_;  // In log order.
};

}  // namespace lemark
