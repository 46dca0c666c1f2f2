#pragma once

// The TOML tables of configuration records, as genesis.toml holds them. A formatter returns the keys of
// one table without its header. A reader rejects unknown keys.

#include "common/toml_reader.h"
#include "receipt/configuration.h"

namespace lemark {

std::string format_replica_table(const ReplicaRecord& replica);
std::string format_member_table(const MemberRecord& member);
std::string format_party_table(const PartyRecord& party);

ReplicaRecord read_replica_table(TomlReader& table);
MemberRecord read_member_table(TomlReader& table);
PartyRecord read_party_table(TomlReader& table);

PublicKey parse_public_key(std::string_view base64_text);

}  // namespace lemark
