#pragma once

#include <map>
#include <set>

#include "api/watch.h"
#include "simulation/context.h"
#include "simulation/ledger_model.h"

namespace lemark::simulation {

// Checks what clients send and receive against the ledger's promises. It uses neither the spec nor the
// traces, so it also finds a bug that the spec shares with the code. The record_* methods check what
// they can at once and report to the context; check_history does the rest against the final ledger.
class PromiseChecker {
 public:
  PromiseChecker(SimulationContext& context, const Configuration& genesis);

  // Certificates are verified against the configurations that were recorded.
  void record_configuration(const Configuration& configuration);
  // For an entry that no receipt shows. check_history compares it with the certified roots.
  void record_leaf(const Bytes& leaf) { leaves_.emplace(parse_leaf(leaf).id.index, leaf); }
  // Call it for each batch with a condition.
  void record_condition(const SharedBatch& batch);
  void record_submit_update(const SharedBatch& batch, const SubmitUpdate& update);
  // `required_index` is get_known_commit_index() at the time when the query was sent.
  void record_balance(const BalanceQuery& query, LogIndex required_index, const BalanceAnswer& answer);
  void record_status(const StatusQuery& query, LogIndex required_index, const StatusAnswer& answer);

  void record_feed_page(const WatchQuery& query, const WatchAnswer& answer);

  // The highest index that any receipt or answer has shown to be committed.
  LogIndex get_known_commit_index() const { return known_commit_index_; }
  // The highest index of a receipt's certificate that has the co-signature of `replica`.
  LogIndex get_certified_index(ReplicaId replica) const { return certified_indexes_.at(replica); }
  // Returns nothing if no receipt has shown the entry.
  std::optional<Leaf> find_leaf(LogIndex index) const;
  // The checkpoints of all receipts, by index.
  const std::map<LogIndex, Checkpoint>& get_checkpoints() const { return checkpoints_; }
  // The batches that a leader has reported as pending, in that order.
  std::vector<SharedBatch> list_appended_batches() const;

  // Requires a receipt for every index from 1 to `last_index`, which is at least the commit index of every
  // answer. Throws SimulationFailure.
  void check_history(LogIndex last_index) const;

 private:
  struct SubmittedTransfer {
    SharedBatch batch;
    size_t offset = 0;

    const TransferFields& get_fields() const { return batch->items.at(offset).fields; }
  };

  struct FeedPage {
    std::string member;
    LogIndex cursor = 0;
    LogIndex next_cursor = 0;
    std::vector<LogIndex> indexes;
  };

  SignedItem find_signed_item(const Leaf& leaf) const;
  TimeReport find_time_report(LogIndex index) const;
  // The batches directly before `batch` in its stream whose transfers all have entries from other batches.
  std::vector<const SignedBatch*> list_replayed_predecessors(
      const SignedBatch& batch, const LedgerModel& model,
      const std::set<const SignedBatch*>& batches_with_entries) const;
  void record_receipts(const ReceiptRange& range);
  void record_certificate(const CommitCertificate& certificate);
  void record_read_index(LogIndex required_index, LogIndex commit_index);
  void check_submit_answers(const LedgerModel& model) const;

  SimulationContext& context_;
  std::map<uint64_t, Configuration> configurations_;
  LogIndex known_commit_index_ = 0;
  std::array<LogIndex, max_replica_count> certified_indexes_{};
  std::map<LogIndex, Bytes> leaves_;
  std::map<LogIndex, Checkpoint> checkpoints_;
  std::vector<std::pair<SubmittedTransfer, EntryId>> pending_transfers_;
  std::vector<SubmittedTransfer> expired_transfers_;
  std::vector<std::pair<BalanceQuery, BalanceAnswer>> balance_reads_;
  std::vector<std::pair<StatusQuery, StatusAnswer>> status_reads_;
  std::vector<FeedPage> feed_pages_;
  std::map<Digest, SharedBatch> conditional_batches_;  // By signature commitment.
  // By member, stream ID and sequence.
  std::map<std::tuple<std::string_view, uint64_t, uint64_t>, const SignedBatch*> positioned_batches_;
};

}  // namespace lemark::simulation
