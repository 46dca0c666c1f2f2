#include "common/file.h"
#include "receipt/configuration.h"
#include "receipt/record_toml.h"

namespace lemark {
namespace {

constexpr uint64_t genesis_version = 1;
constexpr size_t max_genesis_bytes = size_t{4} << 20;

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
  genesis.expects_drill = document.get_boolean("drill", false);
  read_record_tables(document, genesis);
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
         (genesis.expects_drill ? "drill = true\n" : "") + format_record_tables(genesis);
}

}  // namespace lemark
