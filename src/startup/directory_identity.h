#pragma once

// Checks that a replica's directories are its own, before anything in them is changed.

#include "startup/server_config.h"

namespace lemark {

constexpr std::string_view identity_file_name = "identity";

// Throws Error(invalid_argument) if the data, signer or trace directory belongs to another ledger or has
// another purpose, or if the trace is not that of `public_key`. An empty directory passes, as does a copy of
// a peer's data. Also throws if a later build has written a format that this one cannot read. Changes no
// file.
void verify_directory_identities(const ServerConfig& config, const PublicKey& public_key);

// Writes the file `identity` into each of the three directories, unless it is intact. Requires that they
// exist and are verified.
void write_directory_identities(const ServerConfig& config, const PublicKey& public_key);

// The highest version in the identities of the signer and data directories. They state only versions from
// guarded_format_version on, so the result is otherwise initial_format_version.
FormatVersion read_directory_format_version(const ServerConfig& config);
// Requires write_directory_identities.
void write_directory_format_version(const ServerConfig& config, FormatVersion version);

}  // namespace lemark
