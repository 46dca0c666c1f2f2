#include "protocol/certifier.h"

namespace lemark {
namespace {

constexpr size_t max_early_certificate_count = 64;
constexpr size_t max_early_cosignature_count = 64;  // Per sender.

}  // namespace

Bytes Certifier::encode_checkpoint(const Checkpoint& checkpoint) const {
  return to_bytes(to_byte_view(format_checkpoint_text(runtime_.get_origin(), checkpoint)));
}

void Certifier::receive_cosignature(const ReceivedCosignature& received) {
  const Cause& cause = received.cause;
  const CoSignature& message = received.message;
  leadership_.observe_cosignature(cause.sender, message.checkpoint);
  PeerSignatures& peer = peers_[cause.sender];
  const bool is_repeated = std::exchange(peer.last_checkpoint, message.checkpoint) == message.checkpoint;
  if (message.checkpoint > consensus_.get_last_checkpoint().id) {
    if (is_repeated) return;
    if (peer.early_cosignatures.size() == max_early_cosignature_count) peer.early_cosignatures.pop_front();
    return peer.early_cosignatures.push_back(received);
  }
  // A signer may have crashed after it reached some peers, who then committed without signing.
  if (is_repeated && message.checkpoint <= consensus_.get_commit_id() && log_.get_certificate())
    return messenger_.send_message(cause.sender, CertificateNotice{*log_.get_certificate()});
  verify_cosignature(received);
}

void Certifier::apply_early_cosignatures() {
  for (auto& [replica, peer] : peers_) {
    auto& queue = peer.early_cosignatures;
    for (; !queue.empty() && queue.front().message.checkpoint <= consensus_.get_last_checkpoint().id;
         queue.pop_front()) {
      try {
        verify_cosignature(queue.front());
      } catch (const Error& error) {
        messenger_.reject_message(queue.front().cause, CoSignature::name, error);
      }
    }
  }
}

// After an equivocation, a truncation can replace a checkpoint by another with the same ID.
Certifier::SignatureSet& Certifier::get_signature_set(const Checkpoint& checkpoint) {
  SignatureSet& set = cosignatures_[checkpoint.id];
  if (set.checkpoint != checkpoint) set = {checkpoint};
  return set;
}

void Certifier::verify_cosignature(const ReceivedCosignature& received) {
  const auto& [cause, message, is_unconfirmed] = received;
  const Checkpoint* checkpoint = consensus_.find_checkpoint(message.checkpoint);
  if (checkpoint == nullptr || message.checkpoint <= consensus_.get_commit_id()) return;
  // A signer repeats its co-signature once it is confirmed.
  const SignatureSet& set = get_signature_set(*checkpoint);
  if (contains_replica(set.signers & ~(is_unconfirmed ? 0 : set.unconfirmed_signers), cause.sender)) return;
  if (!consensus_.is_voter_at(message.checkpoint.index, cause.sender)) return;
  // A correct peer may be on another branch, so a failure causes a pause and never enough rejections to
  // throttle it.
  Duration& next_verification_time = peers_[cause.sender].next_verification_time;
  if (runtime_.get_time() < next_verification_time) return;
  next_verification_time = runtime_.get_time() + runtime_.options.heartbeat_interval;
  signatures_.verify_replica_signature(*checkpoint, cause.sender, encode_checkpoint(*checkpoint),
                                       message.signature);
  next_verification_time = {};
  add_cosignature(*checkpoint, {cause.sender, message.signature}, is_unconfirmed, cause);
}

void Certifier::handle_message(const Cause& cause, const CertificateNotice& message) {
  learn_certificate(message.certificate, cause);
}

void Certifier::add_cosignature(const Checkpoint& checkpoint, const ReplicaSignature& signature,
                                bool is_unconfirmed, const Cause& cause) {
  SignatureSet& set = get_signature_set(checkpoint);
  const ReplicaSet signer = to_replica_set(signature.replica);
  if ((set.signers & signer) == 0) set.signatures.push_back(signature);
  set.signers |= signer;
  if (cause.sender != no_replica) set.peer_cause = cause;
  set.unconfirmed_signers =
      is_unconfirmed ? set.unconfirmed_signers | signer : set.unconfirmed_signers & ~signer;
  if (!consensus_.can_advance_commit(checkpoint, set.signers)) return;
  if (set.unconfirmed_signers != 0 && !consensus_.get_quorum_at(checkpoint.id.index)
                                           .tolerates_rollback(set.signers, set.unconfirmed_signers)) {
    return;
  }
  const auto certificate =
      std::make_shared<const CommitCertificate>(CommitCertificate{checkpoint, std::move(set.signatures)});
  signer_.check_freshness(*certificate, set.signers, cause);
  log_.commit_checkpoint(certificate, set.signers, Cause(set.peer_cause));
}

void Certifier::learn_certificate(const CommitCertificate& certificate, const Cause& cause) {
  if (cause.sender != no_replica && certificate.checkpoint != consensus_.get_checkpoints().front())
    peer_certificates_[cause.sender] = certificate;
  const EntryId id = certificate.checkpoint.id;
  if (id <= consensus_.get_commit_id() || early_certificates_.contains(id)) return;
  if (id <= log_.get_highest_certified_id() && consensus_.find_checkpoint(id) == nullptr) return;
  const ReplicaSet signers = signatures_.verify_certificate(certificate);
  log_.record_certified_id(id);
  signer_.check_freshness(certificate, signers, cause);
  // A lagging replica keeps the certificates that it reaches first, and the newest.
  if (early_certificates_.size() == max_early_certificate_count) {
    early_certificates_.erase(std::prev(early_certificates_.end(), 2));
  }
  early_certificates_[id] = {std::make_shared<const CommitCertificate>(certificate), signers, cause};
  apply_certificates();
}

void Certifier::check_signer_freshness(const CommitCertificate& certificate) {
  if (certificate.checkpoint.id <= consensus_.get_signer_state().highest_signed ||
      !contains_replica(collect_replicas(certificate.signatures), runtime_.get_self()))
    return;
  const auto signers = capture_error([&] { return signatures_.verify_certificate(certificate); });
  if (const auto* verified_signers = std::get_if<ReplicaSet>(&signers))
    signer_.check_freshness(certificate, *verified_signers, {});
}

void Certifier::observe_leader_commit(ReplicaId leader, EntryId commit_id) {
  if (commit_id >= consensus_.get_commit_id() || !log_.get_certificate()) return;
  if (std::exchange(stale_leader_commit_id_, commit_id) == commit_id)
    messenger_.send_message(leader, CertificateNotice{*log_.get_certificate()});
}

void Certifier::apply_certificates() {
  auto entry = early_certificates_.upper_bound(consensus_.get_last_checkpoint().id);
  while (entry != early_certificates_.begin()) {
    const auto& [certificate, signers, cause] = (--entry)->second;
    if (consensus_.can_advance_commit(certificate->checkpoint, signers)) {
      log_.commit_checkpoint(certificate, signers, cause);
      break;
    }
  }
  early_certificates_.erase(early_certificates_.begin(),
                            early_certificates_.upper_bound(consensus_.get_commit_id()));
}

bool Certifier::has_conflicting_certificate() const {
  const EntryId last_id = consensus_.get_last_checkpoint().id;
  return runtime_.status.fork.has_proof ||
         std::any_of(early_certificates_.lower_bound({last_id.term, 0}),
                     early_certificates_.upper_bound(last_id), [this](const auto& entry) {
                       return consensus_.lacks_checkpoint(entry.second.certificate->checkpoint);
                     });
}

void Certifier::make_progress() {
  cosignatures_.erase(cosignatures_.begin(), cosignatures_.upper_bound(consensus_.get_commit_id()));
  signer_.restore_state(log_.get_commit_signers());
  apply_early_cosignatures();
  if (!consensus_.is_voter(runtime_.get_self())) return;
  if (!runtime_.status.replay.is_checked) return;
  if (!survey_.can_support_leader() || has_conflicting_certificate()) return;
  if (std::exchange(is_cosignature_unconfirmed_, consensus_.is_signer_unconfirmed()) !=
      consensus_.is_signer_unconfirmed()) {
    last_cosignature_ = {};
  }
  if (consensus_.get_saved_signer_state().mark > last_cosignature_.checkpoint) cosign_checkpoints();
  // A mark that changed during every save would never become durable.
  if (!signer_.is_saving()) raise_mark();
}

// A certificate needs a majority on one checkpoint, so the replica signs every one that a save covers.
void Certifier::cosign_checkpoints() {
  std::vector<Checkpoint> checkpoints;
  for (const Checkpoint& checkpoint : consensus_.get_checkpoints()) {
    if (checkpoint.id > last_cosignature_.checkpoint && consensus_.can_cosign_checkpoint(checkpoint.id) &&
        consensus_.is_voter_at(checkpoint.id.index, runtime_.get_self())) {
      checkpoints.push_back(checkpoint);
    }
  }
  if (!checkpoints.empty()) read_barrier_.prepare_cosignature(checkpoints.back().id.index);
  for (const Checkpoint& checkpoint : checkpoints) {
    last_cosignature_ = {checkpoint.id, signer_.sign_statement(consensus_.cosign_checkpoint(checkpoint))};
    send_cosignature(last_cosignature_);
    add_cosignature(checkpoint, {runtime_.get_self(), last_cosignature_.signature},
                    is_cosignature_unconfirmed_, {});
  }
}

void Certifier::raise_mark() {
  const std::deque<Checkpoint>& checkpoints = consensus_.get_checkpoints();
  for (auto checkpoint = checkpoints.rbegin(); checkpoint != checkpoints.rend(); ++checkpoint) {
    if (checkpoint->id.index > consensus_.get_durable_id().index) continue;
    if (consensus_.can_raise_mark(checkpoint->id)) consensus_.raise_mark(checkpoint->id);
    return;
  }
}

void Certifier::send_cosignature(const CoSignature& cosignature) {
  last_send_time_ = runtime_.get_time();
  if (is_cosignature_unconfirmed_) return messenger_.broadcast_message(UnconfirmedCoSignature{cosignature});
  messenger_.broadcast_message(cosignature);
}

void Certifier::handle_tick() {
  const EntryId checkpoint = last_cosignature_.checkpoint;
  if (consensus_.can_cosign_checkpoint(checkpoint) &&
      runtime_.get_time() - last_send_time_ >= runtime_.options.heartbeat_interval) {
    send_cosignature(last_cosignature_);
  }
}

}  // namespace lemark
