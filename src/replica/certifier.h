#pragma once

#include <map>

#include "replica/replicated_log.h"

namespace lemark {

// Co-signs durable checkpoints, assembles co-signatures into certificates, and commits on certificates.
class Certifier {
 public:
  explicit Certifier(ReplicaContext& context) : context_(context) {}

  void handle_message(const Cause& cause, const CoSignature& message);
  void handle_message(const Cause& cause, const CertificateNotice& message);

  // Verifies `certificate` if it is useful, and commits on it once the log holds its checkpoint.
  // Throws Error(bad_signature).
  void learn_certificate(const CommitCertificate& certificate, const Cause& cause);
  // Commits on the highest verified certificate whose checkpoint is in the log.
  void apply_certificates();
  // The highest checkpoint with a verified certificate, whether or not the log holds it.
  EntryId get_highest_certified_id() const { return highest_certified_id_; }

  void handle_tick();
  void make_progress();

 private:
  struct VerifiedCertificate {
    SharedCertificate certificate;
    ReplicaSet signers = 0;
    Cause cause;
  };
  struct SignatureSet {
    std::vector<ReplicaSignature> signatures;
    ReplicaSet signers = 0;
  };

  Bytes encode_checkpoint(const Checkpoint& checkpoint) const;
  void cosign_checkpoints();
  void raise_mark();
  void send_cosignature(const CoSignature& cosignature);
  void add_cosignature(const Checkpoint& checkpoint, const ReplicaSignature& signature, const Cause& cause);

  ReplicaContext& context_;
  EntryId highest_certified_id_;
  std::map<EntryId, VerifiedCertificate> early_certificates_;  // For checkpoints not yet in the log.
  std::map<EntryId, SignatureSet> cosignatures_;
  CoSignature last_cosignature_;
  Duration last_send_time_{};
};

}  // namespace lemark
