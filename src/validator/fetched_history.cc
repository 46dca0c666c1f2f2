#include "validator/fetched_history.h"

#include "common/error.h"
#include "common/file.h"

namespace lemark {
namespace {

constexpr std::string_view file_name = "fetched-history.txt";

}  // namespace

ConfigurationHistory load_fetched_history(const Configuration& genesis,
                                          const std::filesystem::path& state_directory) {
  try {
    return load_optional_history(genesis, state_directory / file_name);
  } catch (const Error&) {
    return ConfigurationHistory(genesis);
  }
}

void save_fetched_history(const ConfigurationHistory& history, const std::filesystem::path& state_directory) {
  replace_file(state_directory / file_name, format_configuration_history(history));
}

bool extends_history(const ConfigurationHistory& fetched, const ConfigurationHistory& configured) {
  const Configuration& latest = configured.get_latest();
  return fetched.get_latest().number > latest.number &&
         compute_configuration_digest(*fetched.find_configuration(latest.number)) ==
             compute_configuration_digest(latest);
}

}  // namespace lemark
