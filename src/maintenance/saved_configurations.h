#pragma once

#include "runtime/options.h"

namespace lemark {

// Where a replica saves its history. It is beside the key, so that it survives the loss of the data
// directory.
std::filesystem::path get_saved_configurations_path(const std::filesystem::path& signer_directory);
// Throws Error(invalid_argument), with the cause, unless the latest configuration has replica `id`.
const ReplicaRecord& get_current_replica(const ConfigurationHistory& history, ReplicaId id);
// The longer of options.configuration_history and the saved history.
ConfigurationHistory load_known_configurations(FileSystem& file_system, const ReplicaOptions& options);

}  // namespace lemark
