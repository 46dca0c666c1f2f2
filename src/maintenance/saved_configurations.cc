#include "maintenance/saved_configurations.h"

#include <spdlog/spdlog.h>

#include "common/error.h"

namespace lemark {

std::filesystem::path get_saved_configurations_path(const std::filesystem::path& signer_directory) {
  return signer_directory / "history.txt";
}

ConfigurationHistory load_known_configurations(FileSystem& file_system, const ReplicaOptions& options) {
  ConfigurationHistory history =
      options.configuration_history.value_or(ConfigurationHistory(options.genesis));
  const std::filesystem::path path = get_saved_configurations_path(options.signer_directory);
  if (!file_system.has_path(path)) return history;
  try {
    ConfigurationHistory saved =
        parse_configuration_history(options.genesis, to_string_view(read_file(file_system, path)));
    if (saved.get_latest().number > history.get_latest().number) return saved;
  } catch (const Error& error) {
    spdlog::warn("ignored {}: {}", path.string(), error.what());
  }
  return history;
}

const ReplicaRecord& get_current_replica(const ConfigurationHistory& history, ReplicaId id) {
  if (const ReplicaRecord* record = history.get_latest().find_replica(id)) return *record;
  throw_error(ErrorCode::invalid_argument, "r{} is not in configuration {}: {}", id,
              history.get_latest().number,
              contains_replica(history.get_used_replicas(), id)
                  ? "governors have removed it"
                  : "it needs a history that was exported after governors added it");
}

}  // namespace lemark
