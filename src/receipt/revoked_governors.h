#pragma once

// A branch can start at any earlier configuration, so its links verify from genesis even if the governor keys
// that signed them have been revoked since.

#include "receipt/configuration_history.h"

namespace lemark {

// Whether a link of `proved` that `known` lacks reaches its threshold only with keys that `known` has
// revoked.
bool depends_on_revoked_governors(const ConfigurationHistory& proved, const ConfigurationHistory& known);

// Throws Error(permission_denied) if `proved` has a recovery that `known` lacks, and depends on such keys.
void reject_revoked_governors(const ConfigurationHistory& proved, const ConfigurationHistory& known);

}  // namespace lemark
