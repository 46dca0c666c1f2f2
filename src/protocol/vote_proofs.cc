#include "protocol/vote_proofs.h"

#include <algorithm>

namespace lemark {

// Returns nullptr if the evidence names no checkpoint that covers this replica's.
const Checkpoint* VoteProofs::verify_anchor(const VoteEvidence& evidence) const {
  const Checkpoint& own_checkpoint = consensus_.get_last_checkpoint();
  if (evidence.certificate && evidence.certificate->checkpoint.id.index == evidence.anchor_index &&
      evidence.certificate->checkpoint.id >= own_checkpoint.id) {
    signatures_.verify_certificate(*evidence.certificate);
    return &evidence.certificate->checkpoint;
  }
  const Ballot& ballot = evidence.election->ballot;
  if (ballot.term > own_checkpoint.id.term && ballot.checkpoint.id.index == evidence.anchor_index) {
    return &ballot.checkpoint;
  }
  const bool is_own_anchor =
      ballot.term == own_checkpoint.id.term && own_checkpoint.id.index == evidence.anchor_index;
  return is_own_anchor ? &own_checkpoint : nullptr;
}

VoteEvidence VoteProofs::build_vote_evidence(EntryId voter_checkpoint) const {
  const auto [proposal, election] = log_.get_last_proposal();
  if (!election) return {};
  const Checkpoint& checkpoint = proposal.checkpoint;
  VoteEvidence evidence{log_.copy_certificate(), *election, proposal.signature};
  if (evidence.certificate && evidence.certificate->checkpoint.id >= voter_checkpoint) {
    evidence.anchor_index = evidence.certificate->checkpoint.id.index;
  } else if (voter_checkpoint.term == checkpoint.id.term) {
    evidence.anchor_index = voter_checkpoint.index;
  } else {
    evidence.anchor_index = election->ballot.checkpoint.id.index;
  }
  // The tree may be pruned below the commit index. A lower anchor arises if a snapshot has left the candidate
  // without a certificate, or if voter_checkpoint is out of date. The voter then finds no suitable anchor.
  evidence.anchor_index =
      std::clamp(evidence.anchor_index, consensus_.get_commit_id().index, checkpoint.id.index);
  evidence.consistency_proof = build_consistency_proof(ledger_.get_tree().get_node_reader(),
                                                       evidence.anchor_index + 1, checkpoint.get_tree_size());
  return evidence;
}

bool VoteProofs::verify_vote_evidence(const Checkpoint& checkpoint, const VoteEvidence& evidence) const {
  if (checkpoint == consensus_.get_last_checkpoint()) return true;
  if (!evidence.election) {
    throw_error(ErrorCode::bad_signature, "checkpoint {} comes without its term's election",
                format_transaction_id(checkpoint.id));
  }
  signatures_.verify_election(*evidence.election);
  signatures_.verify_proposal(*evidence.election, {checkpoint, evidence.proposal_signature});
  const Checkpoint* anchor = verify_anchor(evidence);
  if (anchor == nullptr) return false;
  verify_consistency(anchor->get_tree_size(), anchor->root, checkpoint.get_tree_size(), checkpoint.root,
                     evidence.consistency_proof);
  return true;
}

}  // namespace lemark
