#pragma once

// The TOML tables of a configuration's records, as genesis.toml and public key files hold them.

#include "common/toml_reader.h"
#include "receipt/configuration.h"

namespace lemark {

// The [[currencies]], [[replicas]], [[members]] and party tables of `configuration`.
std::string format_record_tables(const Configuration& configuration);
// Appends those tables of `document` to `configuration`, without validating the result.
void read_record_tables(TomlReader& document, Configuration& configuration);

PublicKey parse_public_key(std::string_view base64_text);

}  // namespace lemark
