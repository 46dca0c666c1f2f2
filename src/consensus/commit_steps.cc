#include "consensus/consensus.h"

namespace lemark {

bool Consensus::is_durable_checkpoint_of_term(EntryId checkpoint) const {
  return !is_recovering() && checkpoint.term == signer_.term && checkpoint.index <= durable_id_.index &&
         checkpoint.index > std::max(get_commit_id().index, resume_index_);
}

bool Consensus::can_raise_mark(EntryId checkpoint) const {
  return is_durable_checkpoint_of_term(checkpoint) && checkpoint > signer_.mark;
}

void Consensus::raise_mark(EntryId checkpoint) {
  set_mark(checkpoint);
  record_step(Step::raise_mark, {checkpoint.term, checkpoint.index});
}

bool Consensus::can_cosign_checkpoint(EntryId checkpoint) const {
  return is_durable_checkpoint_of_term(checkpoint) && checkpoint <= saved_signer_.mark;
}

CosignatureToken Consensus::cosign_checkpoint(const Checkpoint& checkpoint) {
  record_step(Step::cosign_checkpoint,
              {checkpoint.id.term, checkpoint.id.index, to_trace_root(checkpoint.root)});
  return CosignatureToken(checkpoint);
}

bool Consensus::can_advance_commit(const Checkpoint& checkpoint, ReplicaSet signers) const {
  const Checkpoint* own_checkpoint = find_checkpoint(checkpoint.id);
  return checkpoint.id.index > get_commit_id().index && own_checkpoint != nullptr &&
         *own_checkpoint == checkpoint && get_quorum_at(checkpoint.id.index).is_met_by(signers);
}

void Consensus::advance_commit(const Checkpoint& checkpoint, ReplicaSet signers, const Cause& cause) {
  while (checkpoints_.size() > 1 && checkpoints_.front().id.index < checkpoint.id.index)
    checkpoints_.pop_front();
  record_step(Step::advance_commit,
              {checkpoint.id.term, checkpoint.id.index, to_trace_root(checkpoint.root), signers}, cause);
}

void Consensus::report_state(LogIndex index, uint64_t executed_digest, uint64_t digest) {
  record_step(Step::report_state, {index, executed_digest, digest});
}

AttestationToken Consensus::attest_snapshot(const SnapshotId& snapshot) {
  record_step(Step::attest_snapshot,
              {snapshot.last_id.term, snapshot.last_id.index, to_trace_root(snapshot.manifest.digest)});
  return AttestationToken(snapshot);
}

bool Consensus::can_attest_catalog(const CatalogVersion& version) const {
  return version.last_index <= get_commit_id().index;
}

CatalogToken Consensus::attest_catalog(const CatalogVersion& version) {
  record_step(Step::attest_catalog, {version.last_index, to_trace_root(version.digest)});
  return CatalogToken(version);
}

}  // namespace lemark
