#pragma once

#include <map>

#include "consensus/consensus.h"
#include "protocol/checkpoint_survey.h"
#include "protocol/durable_signer.h"
#include "protocol/leadership.h"
#include "protocol/messenger.h"
#include "protocol/protocol_log.h"
#include "protocol/read_barrier.h"
#include "protocol/signature_checks.h"
#include "runtime/runtime.h"
#include "wire/messages.h"

namespace lemark {

// Co-signs durable checkpoints, assembles co-signatures into certificates, and commits on certificates.
// Co-signatures go to every replica, so each learns of a commit one trip after the signers' syncs.
class Certifier : public Component {
 public:
  Certifier(Runtime& runtime, Consensus& consensus, Messenger& messenger, const SignatureChecks& signatures,
            DurableSigner& signer, ProtocolLog& log, const CheckpointSurvey& survey, Leadership& leadership,
            ReadBarrier& read_barrier)
      : Component(runtime),
        consensus_(consensus),
        messenger_(messenger),
        signatures_(signatures),
        signer_(signer),
        log_(log),
        survey_(survey),
        leadership_(leadership),
        read_barrier_(read_barrier) {}

  void handle_message(const Cause& cause, const CoSignature& message) {
    receive_cosignature({cause, message});
  }
  void handle_message(const Cause& cause, const UnconfirmedCoSignature& message) {
    receive_cosignature({cause, message.cosignature, /*is_unconfirmed=*/true});
  }
  void handle_message(const Cause& cause, const CertificateNotice& message);

  // Verifies `certificate` if it is useful, and commits on it once the log holds its checkpoint.
  // Throws Error(bad_signature).
  void learn_certificate(const CommitCertificate& certificate, const Cause& cause);
  // A client's certificate may have a co-signature that this replica has forgotten. It causes no commit,
  // since a trace could not name its sender. Ignores one that does not verify.
  void check_signer_freshness(const CommitCertificate& certificate);
  // Sends the certificate to a leader that keeps announcing `commit_id` although this replica has passed it.
  // If the leader has missed the co-signatures, nobody repeats them, because their signers have committed.
  void observe_leader_commit(ReplicaId leader, EntryId commit_id);
  // Commits on the highest verified certificate whose checkpoint is in the log.
  void apply_certificates();
  // The latest certificate that each peer has sent since the previous call, verified or not.
  std::map<ReplicaId, CommitCertificate> take_peer_certificates() {
    return std::exchange(peer_certificates_, {});
  }
  // Returns null unless a verified certificate of `id` has not been applied.
  SharedCertificate find_early_certificate(EntryId id) const {
    const auto entry = early_certificates_.find(id);
    return entry == early_certificates_.end() ? nullptr : entry->second.certificate;
  }
  // True if the log has passed a certified checkpoint without holding it, so that its commit is or would be a
  // fork.
  bool has_conflicting_certificate() const;

  void handle_tick() override;
  void make_progress() override;

 private:
  struct VerifiedCertificate {
    SharedCertificate certificate;
    ReplicaSet signers = 0;
    Cause cause;
  };
  struct SignatureSet {
    Checkpoint checkpoint;
    std::vector<ReplicaSignature> signatures;
    ReplicaSet signers = 0;
    ReplicaSet unconfirmed_signers = 0;
    // The latest peer's co-signature. The commit cites it even if this replica's own completes the set, so
    // that the validator charges a signer whose trace lacks its co-signature, and not this replica.
    Cause peer_cause;
  };

  struct ReceivedCosignature {
    Cause cause;
    CoSignature message;
    bool is_unconfirmed = false;
  };
  struct PeerSignatures {
    EntryId last_checkpoint;
    std::deque<ReceivedCosignature> early_cosignatures;  // They have overtaken their frames.
    Duration next_verification_time{};
  };

  SignatureSet& get_signature_set(const Checkpoint& checkpoint);
  void receive_cosignature(const ReceivedCosignature& received);
  void verify_cosignature(const ReceivedCosignature& received);
  void apply_early_cosignatures();
  Bytes encode_checkpoint(const Checkpoint& checkpoint) const;
  void cosign_checkpoints();
  void raise_mark();
  void send_cosignature(const CoSignature& cosignature);
  void add_cosignature(const Checkpoint& checkpoint, const ReplicaSignature& signature, bool is_unconfirmed,
                       const Cause& cause);

  Consensus& consensus_;
  Messenger& messenger_;
  const SignatureChecks& signatures_;
  DurableSigner& signer_;
  ProtocolLog& log_;
  const CheckpointSurvey& survey_;
  Leadership& leadership_;
  ReadBarrier& read_barrier_;

  std::map<EntryId, VerifiedCertificate> early_certificates_;  // For checkpoints not yet in the log.
  std::map<EntryId, SignatureSet> cosignatures_;
  std::map<ReplicaId, PeerSignatures> peers_;
  std::map<ReplicaId, CommitCertificate> peer_certificates_;
  std::optional<EntryId> stale_leader_commit_id_;
  CoSignature last_cosignature_;
  bool is_cosignature_unconfirmed_ = false;
  Duration last_send_time_{};
};

}  // namespace lemark
