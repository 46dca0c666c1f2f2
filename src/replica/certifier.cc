#include "replica/certifier.h"

#include "replica/leadership.h"
#include "replica/signature_checks.h"
#include "replica/signer_keeper.h"
#include "replica/snapshot_keeper.h"

namespace lemark {
namespace {

constexpr size_t max_early_certificate_count = 64;

}  // namespace

Bytes Certifier::encode_checkpoint(const Checkpoint& checkpoint) const {
  return to_bytes(to_byte_view(format_checkpoint_text(context_.get_origin(), checkpoint)));
}

void Certifier::handle_message(const Cause& cause, const CoSignature& message) {
  context_.leadership->observe_cosignature(cause.sender, message.checkpoint);
  const Checkpoint* checkpoint = context_.consensus.find_checkpoint(message.checkpoint);
  if (checkpoint == nullptr || message.checkpoint <= context_.consensus.get_commit_id()) return;
  if (contains_replica(cosignatures_[message.checkpoint].signers, cause.sender)) return;
  if (!context_.consensus.get_quorum_at(message.checkpoint.index).has_voter(cause.sender)) return;
  verify_replica_signature(context_, *checkpoint, cause.sender, encode_checkpoint(*checkpoint),
                           message.signature);
  add_cosignature(*checkpoint, {cause.sender, message.signature}, cause);
}

void Certifier::handle_message(const Cause& cause, const CertificateNotice& message) {
  learn_certificate(message.certificate, cause);
}

void Certifier::add_cosignature(const Checkpoint& checkpoint, const ReplicaSignature& signature,
                                const Cause& cause) {
  SignatureSet& set = cosignatures_[checkpoint.id];
  set.signatures.push_back(signature);
  set.signers |= to_replica_set(signature.replica);
  if (!context_.consensus.can_advance_commit(checkpoint, set.signers)) return;
  const CertificateNotice notice{{checkpoint, std::move(set.signatures)}};
  highest_certified_id_ = std::max(highest_certified_id_, checkpoint.id);
  context_.log->commit_checkpoint(std::make_shared<const CommitCertificate>(notice.certificate), set.signers,
                                  cause);
  context_.broadcast_message(notice);
}

void Certifier::learn_certificate(const CommitCertificate& certificate, const Cause& cause) {
  const Consensus& consensus = context_.consensus;
  const EntryId id = certificate.checkpoint.id;
  if (id <= consensus.get_commit_id() || early_certificates_.contains(id)) return;
  if (id <= highest_certified_id_ && consensus.find_checkpoint(id) == nullptr) return;
  const ReplicaSet signers = verify_certificate(context_, certificate);
  highest_certified_id_ = std::max(highest_certified_id_, id);
  context_.signer->check_freshness(certificate, signers, cause);
  // A lagging replica keeps the certificates that it reaches first, and the newest.
  if (early_certificates_.size() == max_early_certificate_count) {
    early_certificates_.erase(std::prev(early_certificates_.end(), 2));
  }
  early_certificates_[id] = {std::make_shared<const CommitCertificate>(certificate), signers, cause};
  apply_certificates();
}

void Certifier::apply_certificates() {
  const Consensus& consensus = context_.consensus;
  auto entry = early_certificates_.upper_bound(consensus.get_last_checkpoint().id);
  while (entry != early_certificates_.begin()) {
    const auto& [certificate, signers, cause] = (--entry)->second;
    if (consensus.can_advance_commit(certificate->checkpoint, signers)) {
      context_.log->commit_checkpoint(certificate, signers, cause);
      break;
    }
  }
  early_certificates_.erase(early_certificates_.begin(),
                            early_certificates_.upper_bound(consensus.get_commit_id()));
}

void Certifier::make_progress() {
  const Consensus& consensus = context_.consensus;
  cosignatures_.erase(cosignatures_.begin(), cosignatures_.upper_bound(consensus.get_commit_id()));
  if (!consensus.is_voter(context_.get_self())) return;
  if (!context_.snapshot_keeper->get_replay_check().is_finished()) return;
  if (consensus.get_saved_signer_state().mark > last_cosignature_.checkpoint) cosign_checkpoints();
  // A mark that changed during every save would never become durable.
  if (!context_.signer->is_saving()) raise_mark();
}

// A certificate needs a majority on one checkpoint, so the replica signs every one that a save covers.
void Certifier::cosign_checkpoints() {
  Consensus& consensus = context_.consensus;
  std::vector<Checkpoint> checkpoints;
  for (const Checkpoint& checkpoint : consensus.get_checkpoints()) {
    if (checkpoint.id > last_cosignature_.checkpoint && consensus.can_cosign_checkpoint(checkpoint.id) &&
        consensus.get_quorum_at(checkpoint.id.index).has_voter(context_.get_self())) {
      checkpoints.push_back(checkpoint);
    }
  }
  for (const Checkpoint& checkpoint : checkpoints) {
    consensus.cosign_checkpoint(checkpoint);
    last_cosignature_ = {checkpoint.id, context_.signer->sign_message(encode_checkpoint(checkpoint))};
    send_cosignature(last_cosignature_);
    add_cosignature(checkpoint, {context_.get_self(), last_cosignature_.signature}, {});
  }
}

void Certifier::raise_mark() {
  Consensus& consensus = context_.consensus;
  const std::deque<Checkpoint>& checkpoints = consensus.get_checkpoints();
  for (auto checkpoint = checkpoints.rbegin(); checkpoint != checkpoints.rend(); ++checkpoint) {
    if (checkpoint->id.index > consensus.get_durable_id().index) continue;
    if (consensus.can_raise_mark(checkpoint->id)) consensus.raise_mark(checkpoint->id);
    return;
  }
}

void Certifier::send_cosignature(const CoSignature& cosignature) {
  last_send_time_ = context_.get_time();
  const ReplicaId leader = context_.log->get_last_proposal().election->ballot.candidate;
  if (leader != context_.get_self()) context_.send_message(leader, cosignature);
}

void Certifier::handle_tick() {
  const Consensus& consensus = context_.consensus;
  const EntryId checkpoint = last_cosignature_.checkpoint;
  if (consensus.can_cosign_checkpoint(checkpoint) &&
      context_.get_time() - last_send_time_ >= context_.options.heartbeat_interval) {
    send_cosignature(last_cosignature_);
  }
}

}  // namespace lemark
