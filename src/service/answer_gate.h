#pragma once

#include "api/payment_search.h"
#include "common/sampler.h"
#include "maintenance/fork_monitor.h"
#include "protocol/answer_steps.h"
#include "protocol/protocol_log.h"
#include "runtime/runtime.h"
#include "service/answer_inspector.h"
#include "service/feed_routes.h"
#include "service/submission.h"

namespace lemark {

// The only caller of the clients' callbacks. It derives steps from each finished answer and takes them before
// the answer leaves. The client gets Error(unavailable) instead if the specification forbids the answer, or
// if the replica has started to recover, has a proof of a fork, or has not committed a certificate of the
// answer.
class AnswerGate {
  struct AddressedUpdate {
    Submission submission;
    SubmitUpdate update;
  };

 public:
  // Sends final updates from any one thread, under one send_receipts step.
  class ReceiptGroup {
   public:
    // Withholds `update` unless it yields the step that was taken.
    void send_update(const Submission& submission, SubmitUpdate update);
    // Returns a completion that takes the steps of the withheld updates, or an empty one.
    Completion finish_group();

   private:
    friend class AnswerGate;

    ReceiptGroup(AnswerGate& gate, const std::optional<ReceiptToken>& token) : gate_(gate), token_(token) {}

    AnswerGate& gate_;
    std::optional<ReceiptToken> token_;  // Empty after a fork, or if the step was illegal.
    std::vector<AddressedUpdate> withheld_updates_;
  };

  struct PendingUpdate {
    const Submission& submission;
    std::vector<PendingRun> runs;
  };

  AnswerGate(Runtime& runtime, const ForkMonitor& fork_monitor, const Ledger& ledger,
             const Consensus& consensus, const ConfigurationChain& configurations, AnswerSteps& answer_steps,
             const ProtocolLog& log, const FrameLog& frame_log)
      : runtime_(runtime),
        fork_monitor_(fork_monitor),
        consensus_(consensus),
        configurations_(configurations),
        answer_steps_(answer_steps),
        log_(log),
        inspector_(ledger, frame_log) {}

  // Call these when a read arrives. The returned callback runs on the replica thread.
  Callback<BalanceAnswer> guard_callback(BalanceQuery query, Callback<BalanceAnswer> callback);
  Callback<StatusAnswer> guard_callback(StatusQuery query, Callback<StatusAnswer> callback);
  Callback<WatchAnswer> guard_callback(WatchQuery query, Callback<WatchAnswer> callback);
  Callback<SignedTransferAnswer> guard_callback(SignedTransferQuery query,
                                                Callback<SignedTransferAnswer> callback);
  Callback<PaymentAnswer> guard_callback(const PaymentQuery& query, Callback<PaymentAnswer> callback);
  Callback<OpenPaymentsAnswer> guard_callback(const OpenPaymentsQuery& query,
                                              Callback<OpenPaymentsAnswer> callback);
  Callback<ConsistencyAnswer> guard_callback(const ConsistencyQuery& query,
                                             Callback<ConsistencyAnswer> callback);
  // For the link that answers a proposal.
  Callback<std::string> guard_callback(Callback<std::string> callback);

  // Takes one answer_pending step per term.
  void send_pending_updates(std::vector<PendingUpdate> updates);
  // For receipts under the certificate of the commit, which must exist. The replica must not be recovering.
  ReceiptGroup open_receipt_group();
  // Takes the answer_expired step ahead of the update, directly after the search that found nothing.
  std::optional<ExpiryToken> record_expiry(const TransferFields& fields);
  void send_final_update(Submission submission, SubmitUpdate update,
                         std::span<const std::optional<ExpiryToken>> expiries = {});
  // All receipts of `updates` have the certificate of `summaries`. They state nothing about freshness, so
  // they take no answer_query step.
  void send_feed_updates(std::vector<RoutedUpdate> updates, const ReceiptSummaries& summaries);
  // Raises the alert for a response that decodes to another answer than the checked one.
  void record_misencoded_answer();

 private:
  // Every certificate was verified when it arrived, so this checks only a sample, at a bounded rate, until
  // one fails.
  bool passes_signature_check(const CommitCertificate& certificate);
  std::optional<ReceiptToken> record_summary(ReceiptSummary summary);
  // Takes the send_receipts steps, or else returns the error that replaces the answer.
  std::optional<Error> record_receipts(const ReceiptSummaries& summaries);
  // The same, with the answer_query step.
  std::optional<Error> record_answer(const ReadGroup& group, LogIndex min_index, const QuerySummary& summary,
                                     const ReceiptSummaries& summaries = {});
  // Returns false if a step is illegal.
  bool record_status(const StatusQuery& query, const StatusAnswer& answer);
  // Runs `job` and its completion at once if it hashes few receipts, and otherwise uses a pool thread.
  void run_inspection(size_t range_count, size_t leaf_count, Job job);

  Runtime& runtime_;
  const ForkMonitor& fork_monitor_;
  const Consensus& consensus_;
  const ConfigurationChain& configurations_;
  AnswerSteps& answer_steps_;
  const ProtocolLog& log_;
  AnswerInspector inspector_;
  Sampler certificate_sampler_{/*burst_count=*/1};
  bool has_invalid_certificate_ = false;
};

}  // namespace lemark
