#pragma once

// The configuration changes that a history file proves, and that the sources of a recovery lack.

#include "receipt/configuration_history.h"

namespace lemark {

// The configurations of `known_configurations` that `salvaged` lacks, in order.
std::vector<const Configuration*> list_lost_configurations(const ConfigurationHistory& known_configurations,
                                                           const ConfigurationHistory& salvaged);

// The parties of `next` with a key that only `salvaged` has, if it lacks a recovery of
// `known_configurations`. That recovery has merged its lost changes into one, which hides a key that they
// added and then revoked.
std::vector<std::string> list_unconfirmed_parties(const ConfigurationHistory& known_configurations,
                                                  const ConfigurationHistory& salvaged,
                                                  const Configuration& next);

// The members that have a key in each history which the other one never had.
std::vector<std::string> list_key_conflicts(const ConfigurationHistory& known_configurations,
                                            const ConfigurationHistory& salvaged);

// Returns a proposal on `salvaged` that repeats those changes, or a revoked key would pay again. It has
// no key that either history has revoked. Otherwise `salvaged` takes precedence where both changed a record,
// except for a member's key, which comes from the history with the later recovery.
// `pending_proposal` is repeated too, as the last change of `salvaged`.
Proposal repeat_lost_changes(const ConfigurationHistory& known_configurations,
                             const ConfigurationHistory& salvaged,
                             const std::optional<SignedProposal>& pending_proposal);

}  // namespace lemark
