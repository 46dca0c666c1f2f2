#pragma once

#include "presentation/formats.h"
#include "receipt/proposal.h"

namespace lemark {

// Every field of `configuration`, with its digest. Records are objects keyed by name.
Json describe_configuration(const Configuration& configuration);
// Prints the digest and one line per replica and party.
void print_configuration(const Configuration& configuration, bool use_json);
// One line per field that `proposal` adds, removes or changes.
std::vector<std::string> describe_changes(const Configuration& base, const Proposal& proposal);

}  // namespace lemark
