#pragma once

// Delegated keys as users read and write them.

#include "api/member_keys.h"
#include "presentation/formats.h"
#include "receipt/key_certificate.h"

namespace lemark {

// Throws Error(invalid_argument) unless each name is in key_role_names, in any letter case.
KeyRoles parse_key_roles(const std::vector<std::string>& names);

Json describe_key_grant(const Configuration& configuration, const KeyGrant& grant);
Json describe_listed_key(const Configuration& configuration, const ListedKey& key);
// The key's grant, with that of its administrator in `added_by`, or only `public_key` for a configuration
// key.
Json describe_key_chain(const Configuration& configuration, const KeyChain& chain);

// Each takes a result of the functions above. For example: "submit; EUR: 10.00 each, 500.00 a day".
std::string format_key_rights(const Json& grant);
std::string format_key_chain(const Json& chain);

}  // namespace lemark
