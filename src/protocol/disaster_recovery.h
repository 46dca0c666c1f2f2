#pragma once

// What the new replicas of a disaster recovery do differently. Their log is the old ledger through the
// resume checkpoint, which governors vouch for in place of a leader. There the new voters elect a leader,
// whose first frame holds the governors' proposal.

#include "consensus/consensus.h"
#include "ledger/ledger.h"
#include "protocol/configuration_chain.h"

namespace lemark {

class DisasterRecovery {
 public:
  DisasterRecovery(const Ledger& ledger, Consensus& consensus, const ConfigurationChain& configurations)
      : ledger_(ledger), consensus_(consensus), configurations_(configurations) {}

  // Takes load_recovery and load_earlier_recovery, if the known history has a disaster recovery.
  void load_latest_recovery();

  // At the resume checkpoint, moves to the recovery's base term, so that no transaction ID of a discarded
  // entry names another entry later.
  void skip_discarded_terms();

  // Throws Error(invalid_argument) if `frame`, which follows the last entry, passes a resume checkpoint.
  void reject_discarded_frame(const Frame& frame) const;

  // After a read barrier, only an index from before a disaster recovery can be above the commit index.
  std::optional<Error> find_revoked_index_error(LogIndex min_commit_index) const;

  // The quorum of `checkpoint`, which the ledger has just executed.
  Quorum get_checkpoint_quorum(const Checkpoint& checkpoint) const;

  // The governance entry for the first frame of a term, if the last checkpoint is a resume checkpoint.
  std::optional<ControlEntry> find_recovery_entry() const;

 private:
  const ConfigurationHistory& get_configurations() const;

  const Ledger& ledger_;
  Consensus& consensus_;
  const ConfigurationChain& configurations_;
};

}  // namespace lemark
