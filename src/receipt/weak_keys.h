#pragma once

// Checks for where a key enters a ledger. Stored configurations are exempt, so that they still open: no
// signature or TLS handshake is accepted under a key of small order.

#include "receipt/configuration.h"

namespace lemark {

// Throws Error(invalid_argument) that names a party with a weak key, unless it has that key in `base` too.
void reject_weak_keys(const Configuration& configuration, const Configuration& base = {});

}  // namespace lemark
