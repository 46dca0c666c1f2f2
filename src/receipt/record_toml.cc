#include "receipt/record_toml.h"

#include "common/text.h"
#include "receipt/batch.h"

namespace lemark {

std::string format_replica_table(const ReplicaRecord& replica) {
  return fmt::format("id = \"{}\"\nsite = {}\nverifier_key = {}\npeer_address = {}\nclient_address = {}\n{}",
                     format_replica_name(replica.id), quote_toml_string(replica.site),
                     quote_toml_string(format_verifier_key(replica)), quote_toml_string(replica.peer_address),
                     quote_toml_string(replica.client_address), replica.is_voter ? "" : "is_voter = false\n");
}

std::string format_member_table(const MemberRecord& member) {
  std::string text =
      fmt::format("name = {}\nbic = {}\npublic_key = \"{}\"\n{}debit_caps = [\n",
                  quote_toml_string(member.name), quote_toml_string(member.bic), to_base64(member.public_key),
                  member.is_suspended ? "is_suspended = true\n" : "");
  for (const DebitCap& cap : member.debit_caps) {
    text += fmt::format("  {{ currency = {}, amount_minor = {} }},\n", quote_toml_string(cap.currency),
                        cap.amount_minor);
  }
  return text + "]\n";
}

std::string format_party_table(const PartyRecord& party) {
  return fmt::format("name = {}\npublic_key = \"{}\"\n", quote_toml_string(party.name),
                     to_base64(party.public_key));
}

ReplicaRecord read_replica_table(TomlReader& table) {
  ReplicaRecord replica;
  replica.id = table.parse_string("id", parse_replica_name);
  replica.site = table.get_string("site");
  table.parse_string("verifier_key",
                     [&replica](std::string_view text) { parse_verifier_key(text, replica); });
  replica.peer_address = table.get_string("peer_address");
  replica.client_address = table.get_string("client_address");
  replica.is_voter = table.get_boolean("is_voter", true);
  table.reject_unknown_keys();
  return replica;
}

MemberRecord read_member_table(TomlReader& table) {
  MemberRecord member;
  member.name = table.get_string("name");
  member.bic = table.get_string("bic", "");
  member.public_key = table.parse_string("public_key", parse_public_key);
  member.is_suspended = table.get_boolean("is_suspended", false);
  for (TomlReader& cap : table.get_tables("debit_caps")) {
    DebitCap& debit_cap = member.debit_caps.emplace_back();
    debit_cap.currency = cap.get_string("currency");
    debit_cap.amount_minor = cap.get_integer("amount_minor", 0, max_amount_minor);
    cap.reject_unknown_keys();
  }
  table.reject_unknown_keys();
  return member;
}

PartyRecord read_party_table(TomlReader& table) {
  PartyRecord party;
  party.name = table.get_string("name");
  party.public_key = table.parse_string("public_key", parse_public_key);
  table.reject_unknown_keys();
  return party;
}

PublicKey parse_public_key(std::string_view base64_text) {
  return to_byte_array<PublicKey>("public key", parse_base64(base64_text));
}

}  // namespace lemark
