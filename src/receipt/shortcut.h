#pragma once

// A shortcut proves one configuration from an earlier one that has the same voters and governors as its
// predecessor. So a proof file needs one per change of those, however many other changes there were.

#include "receipt/configuration_history.h"

namespace lemark {

struct SplitLink {
  ByteView prefix;
  Bytes content;  // The leaf of a receipt, or the proposal of a recovery.
  ByteView suffix;
};

// `link` must be one of a ConfigurationHistory. The result points into it.
SplitLink split_link(std::string_view link);
std::string join_link(const SplitLink& link);

// The proposal of the link to configuration `number`.
SignedProposal get_link_proposal(const ConfigurationHistory& history, uint64_t number);
// Whether `history` has the link of `proposal`. Two resets of ledger time create equal configurations.
bool has_executed(const ConfigurationHistory& history, const Proposal& proposal);

// Whether configuration `number` has other voters, governors or governor_threshold than its predecessor.
bool changes_signers(const ConfigurationHistory& history, uint64_t number);
// True for a recovery and a freeze, which verify only against configuration `number` - 1.
bool requires_predecessor(const ConfigurationHistory& history, uint64_t number);

// Encodes the link to configuration `number` as its difference from configuration `base_number`.
Bytes encode_shortcut(const ConfigurationHistory& history, uint64_t number, uint64_t base_number);
// Verifies a shortcut and adds its configuration, unless `history` has that number. Throws an Error.
void apply_shortcut(ConfigurationHistory& history, ByteView encoded);

}  // namespace lemark
