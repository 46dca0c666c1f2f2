#include "replica/vote_evidence.h"

#include <algorithm>

#include "replica/replicated_log.h"
#include "replica/signature_checks.h"

namespace lemark {
namespace {

// Returns nullptr if the evidence names no checkpoint that covers this replica's.
const Checkpoint* verify_anchor(const ReplicaContext& context, const VoteEvidence& evidence) {
  const Checkpoint& own_checkpoint = context.consensus.get_last_checkpoint();
  if (evidence.certificate && evidence.certificate->checkpoint.id.index == evidence.anchor_index &&
      evidence.certificate->checkpoint.id >= own_checkpoint.id) {
    verify_certificate(context, *evidence.certificate);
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

}  // namespace

VoteEvidence build_vote_evidence(const ReplicaContext& context, EntryId voter_checkpoint) {
  const auto [proposal, election] = context.log->get_last_proposal();
  if (!election) return {};
  const Checkpoint& checkpoint = proposal.checkpoint;
  VoteEvidence evidence{context.log->copy_certificate(), *election, proposal.signature};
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
      std::clamp(evidence.anchor_index, context.consensus.get_commit_id().index, checkpoint.id.index);
  evidence.consistency_proof = build_consistency_proof(context.ledger.get_tree().get_node_reader(),
                                                       evidence.anchor_index + 1, checkpoint.get_tree_size());
  return evidence;
}

bool verify_vote_evidence(const ReplicaContext& context, const Checkpoint& checkpoint,
                          const VoteEvidence& evidence) {
  if (checkpoint == context.consensus.get_last_checkpoint()) return true;
  if (!evidence.election) {
    throw_error(ErrorCode::bad_signature, "checkpoint {} comes without its term's election",
                format_transaction_id(checkpoint.id));
  }
  verify_election(context, *evidence.election);
  verify_proposal(context, *evidence.election, {checkpoint, evidence.proposal_signature});
  const Checkpoint* anchor = verify_anchor(context, evidence);
  if (anchor == nullptr) return false;
  verify_consistency(anchor->get_tree_size(), anchor->root, checkpoint.get_tree_size(), checkpoint.root,
                     evidence.consistency_proof);
  return true;
}

}  // namespace lemark
