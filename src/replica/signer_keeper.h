#pragma once

#include "replica/context.h"
#include "signer/signer.h"

namespace lemark {

// Signs with the replica's key, saves the signer state whenever it holds a new promise, and recovers
// from the loss of that state.
class SignerKeeper {
 public:
  // Records the first step of the process: restart, or lose_signer.
  explicit SignerKeeper(ReplicaContext& context);

  Signature sign_message(ByteView message) const { return signer_.get_key().sign_message(message); }
  const SigningKey& get_key() const { return signer_.get_key(); }
  bool is_saving() const { return is_saving_; }

  // Saves the current term even without a vote, so that no restart returns to an earlier one.
  void request_term_save() { required_term_ = context_.consensus.get_term(); }
  // Treats the state as lost if the verified `certificate` shows that it is stale.
  void check_freshness(const CommitCertificate& certificate, ReplicaSet signers, const Cause& cause);
  // For a removed replica, whose key must not outlive its membership.
  void erase_key();
  // Looks for this replica's nonce in a frame that it has just appended.
  void find_nonce(const Frame& frame, const Cause& cause);
  // True while the log must become durable through the commit index before it grows again.
  bool is_awaiting_sync() const;

  void handle_tick();
  void make_progress();

 private:
  void save_state();

  ReplicaContext& context_;
  Signer signer_;
  bool is_saving_ = false;
  Term required_term_ = 0;
  Duration next_nonce_request_time_{};
};

// The body of a nonce entry.
Bytes encode_nonce_entry(ReplicaId replica, uint64_t nonce);

}  // namespace lemark
