#pragma once

#include "tools/recovery/source_replay.h"

namespace lemark {

// The elections of the discarded ledger, whose number no source shows, must fit into these terms.
constexpr unsigned min_term_gap = 1U << 16;

// A recovery's first term derives from the digest of its configuration. If it discards a recovery of
// `known_configurations`, the IDs of that one are invalid only below a higher term. So this reorders the
// records of `proposal`, which follows `salvaged`, until their digest gives one, and warns if no order does.
void raise_first_term(const ConfigurationHistory& known_configurations, const ConfigurationHistory& salvaged,
                      Proposal& proposal, const WarningHandler& report_warning);

}  // namespace lemark
