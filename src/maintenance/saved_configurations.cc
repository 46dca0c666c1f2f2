#include "maintenance/saved_configurations.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/error.h"
#include "signer/signer.h"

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
    history.append_file_text(to_string_view(read_file(file_system, path)));
  } catch (const Error& error) {
    spdlog::warn("ignored the rest of {}: {}", path.string(), error.what());
  }
  return history;
}

bool erase_removed_key(FileSystem& file_system, const ReplicaOptions& options) {
  const auto key = capture_error([&] { return Signer::load_key(file_system, options.signer_directory); });
  if (std::holds_alternative<Error>(key)) return false;
  const auto has_key = [public_key =
                            std::get<SigningKey>(key).get_public_key()](const Configuration* configuration) {
    return std::ranges::count(configuration->replicas, public_key, &ReplicaRecord::public_key) > 0;
  };
  const ConfigurationHistory& history = options.configuration_history.value();
  if (has_key(&history.get_latest())) return false;
  std::optional<uint64_t> last_number;
  for (const Configuration* configuration : history.list_configurations()) {
    if (has_key(configuration)) last_number = configuration->number;
  }
  // No replica commits a recovery, so it can still be abandoned if the old replicas return.
  if (!last_number || history.find_resume_checkpoint(*last_number) != nullptr) return false;
  Signer::erase_key(file_system, options.signer_directory);
  return true;
}

void save_configurations(FileSystem& file_system, const std::filesystem::path& signer_directory,
                         const ConfigurationHistory& history, uint64_t saved_number) {
  const std::filesystem::path path = get_saved_configurations_path(signer_directory);
  if (saved_number == 0 || !file_system.has_path(path))
    return replace_file(file_system, path, to_byte_view(format_configuration_history(history)));
  std::string links;
  for (uint64_t number = saved_number + 1; number <= history.get_latest().number; ++number)
    links += history.get_link(number);
  const auto file = file_system.open_file(path, OpenMode::read_write);
  file->write_at(file->get_size(), to_byte_view(links));
  file->sync_data();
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
