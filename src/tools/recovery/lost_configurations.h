#pragma once

// The configuration changes that a history file proves, and that the sources of a recovery lack.

#include "receipt/configuration_history.h"

namespace lemark {

// The configurations of `known_configurations` that `salvaged` lacks, in order.
std::vector<const Configuration*> list_lost_configurations(const ConfigurationHistory& known_configurations,
                                                           const ConfigurationHistory& salvaged);

// Returns a proposal on `salvaged` that repeats those changes, or a revoked key would pay again. Where
// `salvaged` has changed the same record, it takes precedence.
Proposal repeat_lost_changes(const ConfigurationHistory& known_configurations,
                             const ConfigurationHistory& salvaged);

}  // namespace lemark
