#pragma once

#include <map>

#include "consensus/consensus.h"
#include "ledger/ledger.h"
#include "protocol/configuration_chain.h"
#include "protocol/disaster_recovery.h"
#include "protocol/durable_signer.h"
#include "protocol/leader_monitor.h"
#include "protocol/signature_checks.h"
#include "wire/messages.h"

namespace lemark {

using SharedElection = std::shared_ptr<const ElectionCertificate>;
using SharedCertificate = std::shared_ptr<const CommitCertificate>;

// A checkpoint with the proof that its term's leader proposed it. Genesis has no election.
struct ProposedCheckpoint {
  CheckpointProposal proposal;
  SharedElection election;
};

// The effects of the protocol's steps on the log. Each directly follows its step.
class LogObserver {
 public:
  virtual ~LogObserver() = default;

  // The entries from `first_index` through the commit index have committed.
  virtual void handle_commit(LogIndex first_index) = 0;
  virtual void handle_truncation(LogIndex /*last_index*/) {}
  // This replica has won `election`, and the term's first frame is due.
  virtual void handle_term_start(const ElectionCertificate& /*election*/, Timestamp /*ledger_time*/) {}
};

// The log as the protocol sees it: checkpoints with their proposals, and certificates. It takes every step
// that changes the log, and holds no frame.
class ProtocolLog {
 public:
  ProtocolLog(const Ledger& ledger, Consensus& consensus, ConfigurationChain& configurations,
              const SignatureChecks& signatures, DisasterRecovery& recovery, LeaderMonitor& leader_monitor,
              DurableSigner& signer);

  // Observers are called in the order of their addition, which is that of their dependencies.
  void add_observer(LogObserver& observer) { observers_.push_back(&observer); }

  // As the leader. The ledger has just executed the frame.
  void start_term(ElectionCertificate election, Timestamp ledger_time, const Cause& cause);
  CheckpointProposal propose_checkpoint(const Checkpoint& checkpoint);
  const DurableSigner& get_signer() const { return signer_; }
  void append_unsigned_frame(LogIndex last_index);
  // Precedes the frame that starts with the nonce entry.
  void append_nonce(ReplicaId requester, uint64_t nonce, const Cause& cause);
  // Precedes the messages that pass the nonce of a peer's request to the leader.
  void forward_nonce(const Cause& cause) { consensus_.forward_nonce(cause); }
  // The leader has appended its own nonce at `index`.
  void find_own_nonce(LogIndex index) { consensus_.find_nonce({consensus_.get_term(), index}, {}); }

  // As a follower. Throws an Error unless the leader of its term may have sent `frame`, which follows the
  // last entry. Returns the election of that term.
  SharedElection verify_frame(const Frame& frame, std::span<const SharedBatch> batches) const;
  // The ledger has just executed the verified `frame`, with the results and the root that it states.
  void accept_frame(const Frame& frame, SharedElection election, const Cause& cause);
  void recheck_signature(bool is_valid) { consensus_.recheck_signature(is_valid); }
  // Lowers the mark to the common entry. Throws an Error unless the leader's `message` proves that this is
  // safe.
  void lower_mark(const Divergence& message, const Cause& cause);

  // `stored_index` is LogStore::get_synced_index.
  void record_sync(EntryId last_id, LogIndex stored_index);
  // Requires Consensus::can_truncate_log.
  void truncate_log(EntryId checkpoint, const Cause& cause);
  void drop_unsigned_tail();
  // Truncates entries that a source may have sent, so that a subscription must start again.
  void abandon_branch(EntryId checkpoint);
  uint64_t get_abandoned_branch_count() const { return abandoned_branch_count_; }
  // The ledger has just been replaced by the snapshot at `proposal`, at which `terms` ends.
  void install_snapshot(ProposedCheckpoint proposal, TermRuns terms, const Cause& cause);
  // Requires Consensus::can_advance_commit.
  void commit_checkpoint(SharedCertificate certificate, ReplicaSet signers, const Cause& cause);
  void record_certified_id(EntryId id) { highest_certified_id_ = std::max(highest_certified_id_, id); }

  // `index` is that of a checkpoint in Consensus::get_checkpoints.
  const ProposedCheckpoint& get_proposal(LogIndex index) const { return proposals_.at(index); }
  const ProposedCheckpoint& get_last_proposal() const { return proposals_.rbegin()->second; }
  // The certificate of the committed checkpoint, or nullptr if the replica has none.
  const SharedCertificate& get_certificate() const { return certificate_; }
  std::optional<CommitCertificate> copy_certificate() const;
  ReplicaSet get_commit_signers() const { return commit_signers_; }
  // The highest checkpoint with a verified certificate, whether or not the log holds it.
  EntryId get_highest_certified_id() const { return highest_certified_id_; }
  uint64_t count_uncommitted_entries() const;

 private:
  SharedElection verify_leadership(const Frame& frame) const;
  void verify_divergence(const Divergence& message) const;
  void add_proposal(ProposedCheckpoint proposal);
  void discard_entries_after(LogIndex last_index);

  const Ledger& ledger_;
  Consensus& consensus_;
  ConfigurationChain& configurations_;
  const SignatureChecks& signatures_;
  DisasterRecovery& recovery_;
  LeaderMonitor& leader_monitor_;
  DurableSigner& signer_;

  std::vector<LogObserver*> observers_;
  std::map<LogIndex, ProposedCheckpoint> proposals_;  // From the committed checkpoint on.
  SharedElection own_election_;                       // The last that this replica has won.
  SharedCertificate certificate_;
  ReplicaSet commit_signers_ = 0;
  EntryId highest_certified_id_;
  uint64_t abandoned_branch_count_ = 0;
};

}  // namespace lemark
