#pragma once

// A key that its member has frozen never pays again. These checks are for new proposals only, because a
// stored history may have resumed such a key.

#include "common/error.h"
#include "receipt/configuration_history.h"

namespace lemark {

// Whether a link of `history` is a freeze that was signed with `public_key`.
bool is_key_frozen(const ConfigurationHistory& history, const PublicKey& public_key);

Error create_frozen_key_error(const MemberRecord& member);

// Throws Error(invalid_argument) if `next` activates a member with a frozen key.
void reject_frozen_keys(const ConfigurationHistory& history, const Configuration& next);

}  // namespace lemark
