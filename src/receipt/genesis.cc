#include "common/file.h"
#include "receipt/configuration.h"
#include "receipt/record_toml.h"

namespace lemark {
namespace {

constexpr uint64_t genesis_version = 1;
constexpr size_t max_genesis_bytes = size_t{4} << 20;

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

template <typename Record>
std::string format_tables(std::string_view key, const std::vector<Record>& records,
                          std::string (*format_table)(const Record&)) {
  std::string text;
  for (const Record& record : records) text += fmt::format("\n[[{}]]\n{}", key, format_table(record));
  return text;
}

template <typename Record>
std::vector<Record> read_tables(TomlReader& document, std::string_view key,
                                Record (*read_table)(TomlReader&)) {
  std::vector<Record> records;
  for (TomlReader& table : document.get_tables(key)) records.push_back(read_table(table));
  return records;
}

}  // namespace

Configuration parse_genesis(std::string_view text, std::string_view source_name) {
  TomlReader document = TomlReader::parse_text(text, source_name);
  document.get_integer("version", genesis_version, genesis_version);
  Configuration genesis;
  genesis.origin = document.get_string("origin");
  genesis.rules_version =
      static_cast<uint32_t>(document.get_integer("rules_version", 1, UINT32_MAX, genesis.rules_version));
  genesis.duplicate_window_seconds =
      document.get_integer("duplicate_window_seconds", 1, INT64_MAX, genesis.duplicate_window_seconds);
  genesis.governor_threshold =
      static_cast<uint32_t>(document.get_integer("governor_threshold", 1, UINT32_MAX));
  genesis.currencies = read_tables(document, "currencies", read_currency_table);
  genesis.replicas = read_tables(document, "replicas", read_replica_table);
  genesis.members = read_tables(document, "members", read_member_table);
  genesis.governors = read_tables(document, "governors", read_party_table);
  genesis.auditors = read_tables(document, "auditors", read_party_table);
  genesis.operators = read_tables(document, "operators", read_party_table);
  genesis.validators = read_tables(document, "validators", read_party_table);
  document.reject_unknown_keys();
  try {
    validate_configuration(genesis);
  } catch (const Error& error) {
    throw_error(error.get_code(), "{}: {}", source_name, error.what());
  }
  return genesis;
}

Configuration load_genesis(const std::filesystem::path& path) {
  return parse_genesis(read_text_file(path, max_genesis_bytes), path.string());
}

std::string format_genesis(const Configuration& genesis) {
  return fmt::format(
             "version = {}\norigin = {}\nrules_version = {}\nduplicate_window_seconds = {}\n"
             "governor_threshold = {}\n",
             genesis_version, quote_toml_string(genesis.origin), genesis.rules_version,
             genesis.duplicate_window_seconds, genesis.governor_threshold) +
         format_tables("currencies", genesis.currencies, format_currency_table) +
         format_tables("replicas", genesis.replicas, format_replica_table) +
         format_tables("governors", genesis.governors, format_party_table) +
         format_tables("auditors", genesis.auditors, format_party_table) +
         format_tables("operators", genesis.operators, format_party_table) +
         format_tables("validators", genesis.validators, format_party_table) +
         format_tables("members", genesis.members, format_member_table);
}

}  // namespace lemark
