#pragma once

// Derives the arguments of the answer steps from a request and its finished answer. It shares no logic with
// the code that produces answers. The free functions are thread-safe.

#include "api/requests.h"
#include "api/signed_transfer.h"
#include "api/watch.h"
#include "consensus/answer_summaries.h"
#include "ledger/ledger.h"
#include "pipeline/frame_log.h"

namespace lemark {

// One for each run of receipts with the same certificate.
using ReceiptSummaries = std::vector<ReceiptSummary>;

// True if the two differ at most in last_index.
bool can_merge_summaries(const ReceiptSummary& left, const ReceiptSummary& right);
ReceiptSummary summarize_certificate(SharedCertificate certificate);
// `link` answers a proposal. Unlike the others, this summary covers the signatures.
ReceiptSummaries summarize_link(const ConfigurationHistory& configurations, std::string_view link);
ReceiptSummaries summarize_receipts(const SignedBatch& batch, const SubmitUpdate& update);
ReceiptSummaries summarize_receipts(const StatusQuery& query, const StatusAnswer& answer);
ReceiptSummaries summarize_receipts(const WatchQuery& query, const WatchAnswer& answer);
ReceiptSummaries summarize_receipts(const SignedTransferQuery& query, const SignedTransferAnswer& answer);

// The non-zero hash by which confirm_absence and answer_expired identify a transfer.
uint64_t compute_trace_reference(std::string_view member, std::string_view reference, Timestamp created_at);

// Compares answers with the ledger, and with the leaves of the frames in memory.
class AnswerInspector {
 public:
  AnswerInspector(const Ledger& ledger, const FrameLog& frame_log) : ledger_(ledger), frame_log_(frame_log) {}

  QuerySummary summarize_answer(const BalanceQuery& query, const BalanceAnswer& answer) const;
  QuerySummary summarize_answer(const StatusQuery& query, const StatusAnswer& answer) const;
  // Looks for an omitted entry only next to the cursors and after the last entry.
  QuerySummary summarize_answer(const WatchQuery& query, const WatchAnswer& answer) const;
  // Verifies the proof only if the tree in memory has the old root.
  QuerySummary summarize_answer(const ConsistencyQuery& query, const ConsistencyAnswer& answer) const;
  // These two are for Error(not_found).
  QuerySummary summarize_absence(const BalanceQuery& query, LogIndex commit_index) const;
  QuerySummary summarize_absence(const SignedTransferQuery& query, LogIndex commit_index) const;
  // Compares only the first and the last transfer of `run`.
  PendingSummary summarize_run(const SignedBatch& batch, const PendingRun& run) const;
  // True if memory shows that the transfer has an entry at or before `max_index`.
  bool has_executed(const TransferFields& fields, LogIndex max_index) const;

 private:
  std::optional<Leaf> find_leaf(std::optional<LogIndex> index) const;
  bool matches_ledger(const ReferenceKey& key, bool is_first_use, const StatusAnswer& answer) const;
  // False if no entry before the use at `use_index` can be the latest use of `key`.
  bool may_yield_to_earlier_use(const ReferenceKey& key, LogIndex use_index, LogIndex commit_index) const;
  bool omits_entry(const WatchQuery& query, const WatchAnswer& answer, LogIndex index) const;

  const Ledger& ledger_;
  const FrameLog& frame_log_;
};

}  // namespace lemark
