#pragma once

#include "audit/epoch_tree.h"

namespace lemark {

// What the inputs of a recovery show about governance.
struct GovernanceInputs {
  const Epoch* highest_epoch = nullptr;
  const Epoch* salvaged_epoch = nullptr;
  std::vector<const Epoch*> epochs;  // Including those two.
  // Of a governance entry of the salvaged epoch whose configuration entry no input has.
  std::optional<SignedProposal> pending_proposal;
  // Frozen by suspended members, which creates no link.
  std::vector<PublicKey> salvaged_frozen_keys;
  std::vector<PublicKey> other_frozen_keys;
};

// Returns a proposal on `salvaged` with the last configuration of the highest epoch. Other branches only
// restrict it, by their revoked keys, freezes, suspensions and shorter duplicate windows: a key that only one
// of them has may have been revoked by changes that no input shows. Appends each omitted grant to `losses`.
Proposal propose_recovered_configuration(const ConfigurationHistory& salvaged, const GovernanceInputs& inputs,
                                         std::vector<std::string>& losses);

// The member keys whose freeze some input shows.
std::set<PublicKey> collect_frozen_keys(const ConfigurationHistory& salvaged, const GovernanceInputs& inputs);

}  // namespace lemark
