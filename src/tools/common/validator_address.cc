#include "tools/common/validator_address.h"

#include "common/toml_reader.h"

namespace lemark {

void add_validator_option(CLI::App& command, std::string& validator_address) {
  command.add_option("--validator", validator_address,
                     "host:port of the live validator (default: that of the cluster in --directory)");
}

std::string find_validator_address(const ConnectionOptions& options, const std::string& validator_address) {
  const std::filesystem::path path = options.directory / "config" / "validator.toml";
  if (!validator_address.empty() || options.directory.empty() || !exists(path)) return validator_address;
  return TomlReader::load_file(path).get_string("listen_address");
}

}  // namespace lemark
