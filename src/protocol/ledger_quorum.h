#pragma once

#include "consensus/consensus.h"
#include "ledger/ledger.h"

namespace lemark {

// The quorum of a checkpoint that the ledger has just executed.
inline Quorum get_ledger_quorum(const Ledger& ledger) {
  const ConfigurationState& state = *ledger.get_configuration_state();
  const ReplicaSet voters = state.configuration.get_voters();
  return {voters, state.pending ? state.pending->next_configuration.get_voters() : voters};
}

}  // namespace lemark
