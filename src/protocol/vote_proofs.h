#pragma once

// A replica with a valid key could claim any checkpoint to win an election and erase committed entries.
// So a vote request proves that the candidate's checkpoint was proposed by its term's elected leader,
// and that it extends an anchor which covers every entry that the voter may have helped to commit:
//   - a certified checkpoint at or beyond the voter's last checkpoint;
//   - the voter's last checkpoint itself; or
//   - the checkpoint that a later term's leader was elected with.
// Each anchor is at or after the candidate's commit index, so the proof needs no old tree nodes.

#include "consensus/consensus.h"
#include "ledger/ledger.h"
#include "protocol/protocol_log.h"
#include "protocol/signature_checks.h"
#include "wire/messages.h"

namespace lemark {

class VoteProofs {
 public:
  VoteProofs(const Ledger& ledger, const Consensus& consensus, const SignatureChecks& signatures,
             ProtocolLog& log)
      : ledger_(ledger), consensus_(consensus), signatures_(signatures), log_(log) {}

  // `voter_checkpoint` is the voter's last checkpoint as far as the candidate knows.
  VoteEvidence build_vote_evidence(EntryId voter_checkpoint) const;

  // Returns false if the evidence has no anchor that suits this replica, in which case the candidate
  // can try again. Throws Error(bad_signature) if it is forged.
  bool verify_vote_evidence(const Checkpoint& checkpoint, const VoteEvidence& evidence) const;

 private:
  const Checkpoint* verify_anchor(const VoteEvidence& evidence) const;

  const Ledger& ledger_;
  const Consensus& consensus_;
  const SignatureChecks& signatures_;
  ProtocolLog& log_;
};

}  // namespace lemark
