#include "receipt/record_toml.h"

#include "common/text.h"
#include "receipt/batch.h"

namespace lemark {
namespace {

std::string format_currency_table(const CurrencyRecord& currency) {
  return fmt::format("code = {}\nminor_digits = {}\n", quote_toml_string(currency.code),
                     currency.minor_digits);
}

CurrencyRecord read_currency_table(TomlReader& table) {
  CurrencyRecord currency;
  currency.code = table.get_string("code");
  currency.minor_digits = static_cast<uint8_t>(table.get_integer("minor_digits", 0, UINT8_MAX));
  table.reject_unknown_keys();
  return currency;
}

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

template <typename Record>
std::string format_tables(std::string_view key, const std::vector<Record>& records,
                          std::string (*format_table)(const Record&)) {
  std::string text;
  for (const Record& record : records) text += fmt::format("\n[[{}]]\n{}", key, format_table(record));
  return text;
}

template <typename Record>
void read_tables(TomlReader& document, std::string_view key, Record (*read_table)(TomlReader&),
                 std::vector<Record>& records) {
  for (TomlReader& table : document.get_tables(key)) records.push_back(read_table(table));
}

}  // namespace

std::string format_record_tables(const Configuration& configuration) {
  return format_tables("currencies", configuration.currencies, format_currency_table) +
         format_tables("replicas", configuration.replicas, format_replica_table) +
         format_tables("governors", configuration.governors, format_party_table) +
         format_tables("auditors", configuration.auditors, format_party_table) +
         format_tables("operators", configuration.operators, format_party_table) +
         format_tables("validators", configuration.validators, format_party_table) +
         format_tables("members", configuration.members, format_member_table);
}

void read_record_tables(TomlReader& document, Configuration& configuration) {
  read_tables(document, "currencies", read_currency_table, configuration.currencies);
  read_tables(document, "replicas", read_replica_table, configuration.replicas);
  read_tables(document, "governors", read_party_table, configuration.governors);
  read_tables(document, "auditors", read_party_table, configuration.auditors);
  read_tables(document, "operators", read_party_table, configuration.operators);
  read_tables(document, "validators", read_party_table, configuration.validators);
  read_tables(document, "members", read_member_table, configuration.members);
}

PublicKey parse_public_key(std::string_view base64_text) {
  return to_byte_array<PublicKey>("public key", parse_base64(base64_text));
}

}  // namespace lemark
