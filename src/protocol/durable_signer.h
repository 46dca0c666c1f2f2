#pragma once

#include "api/requests.h"
#include "consensus/consensus.h"
#include "protocol/configuration_chain.h"
#include "protocol/leader_monitor.h"
#include "protocol/messenger.h"
#include "runtime/runtime.h"
#include "signer/signer.h"
#include "wire/messages.h"

namespace lemark {

// Signs with the replica's key, saves the signer state whenever it holds a new promise, and recovers
// from the loss of that state. It also gets a state confirmed that no volatile record shows to be the latest.
class DurableSigner : public Component {
 public:
  // Records the first step of the process: restart, or lose_signer. suspect_signer may follow.
  DurableSigner(Runtime& runtime, Consensus& consensus, const ConfigurationChain& configurations,
                Messenger& messenger, LeaderMonitor& leader_monitor);

  Signature sign_statement(const VoteToken& token) const;
  Signature sign_statement(const ProposalToken& token) const;
  Signature sign_statement(const CosignatureToken& token) const;
  // A clock reading decides no vote or commit, so it is no step of the specification.
  Signature sign_statement(const ClockStatement& statement) const;
  // Any thread may call it.
  Signature attest_skips(std::string_view origin, const FrameContent& frame,
                         std::span<const SharedBatch> batches) const {
    return signer_.get_key().sign_message(encode_skip_statement(origin, frame, batches));
  }
  // Takes the attest_snapshot step first.
  SnapshotSignature attest_snapshot(const SnapshotId& snapshot);
  // Takes the attest_catalog step first. Returns nothing until the commit covers the catalog.
  std::optional<Signature> attest_catalog(const CatalogVersion& version);
  // The statement is a function of committed entries, so it needs no step.
  KeyImportSignature attest_key_import(const Digest& content_digest) const;
  bool is_saving() const { return is_saving_; }
  // How long the save in progress has taken so far, or zero.
  Duration get_save_duration() const {
    return is_saving_ ? runtime_.get_time() - save_start_time_ : Duration{};
  }

  // Saves the current term even without a vote, so that no restart returns to an earlier one.
  void request_term_save() { required_term_ = consensus_.get_term(); }
  // Treats the state as lost if the verified `certificate` shows that it is stale.
  void check_freshness(const CommitCertificate& certificate, ReplicaSet signers, const Cause& cause);
  // For a removed replica, whose key must not outlive its membership.
  void erase_key();
  // Looks for this replica's nonce in a frame that it has just appended.
  void find_nonce(const Frame& frame, const Cause& cause);
  // Ends the loss of the state, if the certificate of `commit_signers` covers the nonce.
  void restore_state(ReplicaSet commit_signers);
  // An operator states that no disk of this replica was restored. `callback` gets whether that confirmed the
  // state.
  void vouch_for_state(Callback<bool> callback);
  // True while the log must become durable through the commit index before it grows again.
  bool is_awaiting_sync() const;

  void handle_tick() override;
  void make_progress() override;

 private:
  // Requires that no save is in progress.
  void confirm_state();
  void save_state();
  // Returns the events so far, for the write of the state file that is submitted next.
  PendingBackup prepare_trace_backup();

  Consensus& consensus_;
  const ConfigurationChain& configurations_;
  Messenger& messenger_;
  LeaderMonitor& leader_monitor_;

  Signer signer_;
  bool is_saving_ = false;
  Duration save_start_time_{};
  Term required_term_ = 0;
  Duration next_nonce_request_time_{};
  std::vector<Callback<bool>> vouch_callbacks_;
};

// The body of a nonce entry.
Bytes encode_nonce_entry(ReplicaId replica, uint64_t nonce);

}  // namespace lemark
