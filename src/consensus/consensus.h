#pragma once

#include <deque>
#include <initializer_list>
#include <map>

#include "consensus/quorum.h"
#include "consensus/step_token.h"
#include "consensus/term_runs.h"
#include "receipt/checkpoint.h"
#include "signer/signer.h"
#include "trace/event.h"

namespace lemark {

// The status of a transaction ID, in the order of the spec's Status type.
enum class EntryStatus : uint8_t { unknown, pending, committed, invalid };

// The protocol state of one replica. It does no I/O and verifies no signature.
//
// The can_ methods are the protocol's decisions. Each step method is the rule of spec/lemark.m with
// the same name: it changes the state and records one trace event. A step does not repeat its rule's
// guard, because the code generated from the spec checks every event independently. A signature needs the
// token that its step returns.
class Consensus {
 public:
  Consensus(ReplicaId self, const Checkpoint& genesis, uint64_t incarnation, TraceSink& trace_sink);

  ReplicaId get_self() const { return self_; }
  Role get_role() const { return role_; }
  bool is_leader() const { return role_ == Role::leader; }
  Term get_term() const { return signer_.term; }
  const SignerState& get_signer_state() const { return signer_; }
  const SignerState& get_saved_signer_state() const { return saved_signer_; }
  bool is_signer_lost() const { return is_signer_lost_; }
  // True while the signer state may have been rolled back. The replica then answers no read, and its votes
  // and co-signatures count only in a quorum that does not need them.
  bool is_signer_unconfirmed() const { return is_signer_unconfirmed_; }
  // Whether the replica waits for the commit of get_nonce().
  bool has_nonce() const { return is_signer_lost_ || is_signer_unconfirmed_; }
  // True until the first vote or mark after the signer directory was initialised.
  bool is_signer_unused() const;
  uint64_t get_nonce() const { return nonce_; }
  // Returns 0 unless the log holds the current nonce.
  LogIndex get_nonce_index() const { return terms_.holds_entry(nonce_id_) ? nonce_id_.index : 0; }
  // A recovering replica does not vote, stand, co-sign or answer.
  bool is_recovering() const {
    return is_signer_lost_ || durable_id_ < signer_.mark || durable_id_.index < resume_index_;
  }
  // The checkpoint from which the latest disaster recovery resumed, or 0.
  LogIndex get_resume_index() const { return resume_index_; }
  // The resume checkpoints of all disaster recoveries, the latest first.
  const std::vector<EntryId>& get_resume_ids() const { return resume_ids_; }

  const TermRuns& get_terms() const { return terms_; }
  EntryId get_last_id() const { return terms_.get_last_id(); }
  EntryId get_durable_id() const { return durable_id_; }
  EntryId get_commit_id() const { return checkpoints_.front().id; }
  // The committed checkpoint, then the uncommitted ones in order.
  const std::deque<Checkpoint>& get_checkpoints() const { return checkpoints_; }
  const Checkpoint& get_last_checkpoint() const { return checkpoints_.back(); }
  // Returns nullptr unless `id` is in get_checkpoints().
  const Checkpoint* find_checkpoint(EntryId id) const;
  EntryStatus get_entry_status(EntryId id) const;

  // The quorum of the checkpoint at `index`, which is at or above the commit index.
  const Quorum& get_quorum_at(LogIndex index) const { return std::prev(quorums_.upper_bound(index))->second; }
  // Takes ConfigurationHistory::list_reassigned_ids, before any message of a new holder.
  void set_reassigned_ids(std::map<uint64_t, ReplicaSet> ids) { reassigned_ids_ = std::move(ids); }
  // The IDs that a quorum of the log may use for another replica than their present holder. Such a replica
  // counts toward no quorum here until the removal of the earlier holder has committed.
  ReplicaSet get_ambiguous_replicas() const;
  bool is_voter_at(LogIndex index, ReplicaId replica) const {
    return get_quorum_at(index).has_voter(replica) && !contains_replica(get_ambiguous_replicas(), replica);
  }
  // These three use the last checkpoint, committed or not.
  const Quorum& get_quorum() const { return quorums_.rbegin()->second; }
  bool is_voter(ReplicaId replica) const { return is_voter_at(get_last_id().index, replica); }
  bool has_quorum(ReplicaSet replicas, ReplicaSet unconfirmed = 0) const {
    return get_quorum().tolerates_rollback(replicas & ~get_ambiguous_replicas(), unconfirmed);
  }
  // A demoted voter counts until its demotion commits, because it may have the only log that can win.
  bool is_eligible_to_lead() const { return is_voter(self_) || is_voter_at(get_commit_id().index, self_); }

  // The stamp for outgoing messages, and the Lamport clock update for incoming ones.
  const Stamp& get_stamp() const { return stamp_; }
  void observe_stamp(const Stamp& stamp);

  // Start and signer state.
  void restart(const SignerState& state);
  void lose_signer(uint64_t nonce, bool is_restart, const Cause& cause);
  void load_configuration(ReplicaSet voters);
  void load_recovery(EntryId resume_checkpoint);
  // `resume_checkpoint` precedes get_resume_ids().back(), and is zero if no earlier recovery exists.
  void load_earlier_recovery(EntryId resume_checkpoint);
  void save_signer();
  void append_nonce(ReplicaId requester, uint64_t nonce, LogIndex index, const Cause& cause);
  void forward_nonce(const Cause& cause);
  void find_nonce(EntryId id, const Cause& cause);
  bool can_restore_signer(ReplicaSet commit_signers) const;
  void restore_signer(ReplicaSet commit_signers);
  void suspect_signer(uint64_t nonce);
  // Whether confirm_signer lacks only a mark, which the committed checkpoint can provide.
  bool can_raise_mark_to_nonce() const;
  bool can_confirm_signer() const;
  void confirm_signer();
  void vouch_for_signer();

  // Elections.
  void observe_term(Term term, const Cause& cause);
  void step_down();
  bool can_start_election() const { return !is_leader() && !is_recovering() && is_eligible_to_lead(); }
  void start_election();
  // Whether a candidate with this last checkpoint may have this replica's vote, if it is unspent.
  bool can_support_candidate(EntryId checkpoint) const;
  bool can_grant_vote(ReplicaId candidate, EntryId checkpoint) const;
  void grant_vote(ReplicaId candidate, EntryId checkpoint, const Cause& cause);
  bool can_send_vote(ReplicaId candidate, EntryId checkpoint) const;
  VoteToken send_vote(const Ballot& ballot);
  void become_leader(ReplicaSet voters, const Cause& cause);

  // The log. `checkpoint` is nullptr unless the frame ends with one.
  // stage_quorum precedes each step that adds a checkpoint. It records an event only if `quorum` is new.
  void stage_quorum(const Quorum& quorum);
  void append_frame(LogIndex last_index);
  ProposalToken append_frame(const Checkpoint& checkpoint);
  void accept_frame(EntryId previous_id, EntryId last_id, const Checkpoint* checkpoint, const Cause& cause);
  void recheck_signature(bool is_valid);
  // `stored_index` is LogStore::get_synced_index.
  void sync_log(EntryId id, LogIndex stored_index);
  bool can_lower_mark(EntryId checkpoint) const;
  void lower_mark(EntryId checkpoint, const Cause& cause);
  // False if the log holds `checkpoint`, or if that precedes the commit and so cannot be compared.
  bool lacks_checkpoint(const Checkpoint& checkpoint) const;
  bool can_deny_checkpoint(const Checkpoint& checkpoint) const;
  void deny_checkpoint(const Checkpoint& checkpoint, const Cause& cause);
  // `first` is an uncommitted checkpoint of the log, which `witnesses` have denied.
  bool can_abandon_checkpoints(EntryId first, ReplicaSet witnesses) const;
  // Lowers the mark to `kept`, the checkpoint before `first`.
  void abandon_checkpoints(EntryId kept, EntryId first, ReplicaSet witnesses, const Cause& cause);
  // `certified` is the highest checkpoint for which the replica has verified a certificate.
  bool can_truncate_log(EntryId checkpoint, EntryId certified) const;
  void truncate_log(EntryId checkpoint, EntryId certified, const Cause& cause);
  // `terms` ends at `checkpoint`, which is committed and durable.
  void install_snapshot(const Checkpoint& checkpoint, TermRuns terms, const Cause& cause);

  // Co-signatures and commit.
  bool can_raise_mark(EntryId checkpoint) const;
  void raise_mark(EntryId checkpoint);
  bool can_cosign_checkpoint(EntryId checkpoint) const;
  CosignatureToken cosign_checkpoint(const Checkpoint& checkpoint);
  bool can_advance_commit(const Checkpoint& checkpoint, ReplicaSet signers) const;
  void advance_commit(const Checkpoint& checkpoint, ReplicaSet signers, const Cause& cause);
  void report_state(LogIndex index, uint64_t executed_digest, uint64_t digest);
  AttestationToken attest_snapshot(const SnapshotId& snapshot);
  bool can_attest_catalog(const CatalogVersion& version) const;
  CatalogToken attest_catalog(const CatalogVersion& version);

  // Reads and answers.
  bool can_answer() const {
    return !is_recovering() && !is_signer_unused() && !is_signer_unconfirmed_ &&
           get_commit_id().index >= resume_index_;
  }
  // The group of a read that arrives now.
  SharedReadGroup get_read_group();
  void start_barrier(uint64_t nonce);
  // The current barrier stays in flight, and the steps below apply to it again after resume_barrier.
  void suspend_barrier();
  void resume_barrier(uint64_t nonce);
  // True if the quorum has changed since the last start_barrier. Every barrier must then start again.
  bool is_barrier_void() const { return is_barrier_void_; }
  // Returns the highest checkpoint that this replica may have co-signed.
  EntryId answer_barrier(ReplicaId requester, uint64_t nonce, const Cause& cause);
  bool can_confirm_barrier(EntryId highest_signed) const;
  void confirm_barrier(ReplicaId responder, EntryId highest_signed, const Cause& cause);
  bool can_finish_barrier(ReplicaSet responders) const { return has_quorum(responders); }
  void finish_barrier();
  // An answer changes no protocol state. So an illegal one of these steps is not taken: it returns false or
  // no token, and get_illegal_answer describes it.
  bool answer_query(const ReadGroup& group, LogIndex min_index, const QuerySummary& summary);
  bool answer_pending(const PendingSummary& summary);
  bool answer_status(EntryId id, EntryStatus status);
  // `reference` is a non-zero hash that identifies the transfer.
  bool confirm_absence(uint64_t reference, Timestamp created_at, Timestamp horizon);
  std::optional<ExpiryToken> answer_expired(uint64_t reference);
  std::optional<ReceiptToken> send_receipts(const ReceiptSummary& summary);
  const std::string& get_illegal_answer() const { return illegal_answer_; }
  void reject_message(const Cause& cause);

 private:
  // An integer or a Term.
  struct StepArgument {
    // NOLINTNEXTLINE(google-explicit-constructor)
    StepArgument(auto argument) : value(static_cast<uint64_t>(argument)) {}
    uint64_t value;
  };

  bool is_durable_checkpoint_of_term(EntryId checkpoint) const;
  bool is_nonce_committed_in_term() const;
  void set_mark(EntryId checkpoint);
  void extend_log(EntryId last_id, const Checkpoint* checkpoint);
  void cut_log(EntryId checkpoint);
  void adopt_staged_quorum(LogIndex index);
  TraceEvent create_event(Step step, std::initializer_list<StepArgument> arguments, const Cause& cause) const;
  void record_step(Step step, std::initializer_list<StepArgument> arguments, const Cause& cause = {});
  bool try_record_step(Step step, std::initializer_list<StepArgument> arguments);

  ReplicaId self_;
  TraceSink& trace_sink_;
  Stamp stamp_;  // Of the latest event.
  uint64_t observed_lamport_time_ = 0;

  Role role_ = Role::follower;
  std::map<LogIndex, Quorum> quorums_ = {{0, {}}};  // By the index of the first checkpoint that has each.
  Quorum staged_quorum_;
  std::map<uint64_t, ReplicaSet> reassigned_ids_;
  SignerState signer_;
  SignerState saved_signer_;
  bool is_signer_lost_ = false;
  bool is_signer_unconfirmed_ = false;
  uint64_t nonce_ = 0;
  EntryId nonce_id_;

  TermRuns terms_;
  std::deque<Checkpoint> checkpoints_;
  EntryId durable_id_;
  LogIndex resume_index_ = 0;
  std::vector<EntryId> resume_ids_;

  uint64_t barrier_nonce_ = 0;
  uint64_t highest_barrier_nonce_ = 0;
  std::deque<std::shared_ptr<ReadGroup>> waiting_read_groups_;  // Oldest first.
  bool is_barrier_void_ = false;
  std::string illegal_answer_;
};

}  // namespace lemark
