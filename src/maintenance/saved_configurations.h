#pragma once

#include "runtime/options.h"

namespace lemark {

// Where a replica saves its history. It is beside the key, so that it survives the loss of the data
// directory.
std::filesystem::path get_saved_configurations_path(const std::filesystem::path& signer_directory);
// Throws Error(invalid_argument), with the cause, unless the latest configuration has replica `id`.
const ReplicaRecord& get_current_replica(const ConfigurationHistory& history, ReplicaId id);
// options.configuration_history, extended by the valid links of the saved history.
ConfigurationHistory load_known_configurations(FileSystem& file_system, const ReplicaOptions& options);
// Erases the key in options.signer_directory if options.configuration_history shows that governors have
// removed it, other than by a disaster recovery. Returns whether it did.
bool erase_removed_key(FileSystem& file_system, const ReplicaOptions& options);
// Appends the links after `saved_number` to the file, which ends with that link, or replaces it if that is 0.
void save_configurations(FileSystem& file_system, const std::filesystem::path& signer_directory,
                         const ConfigurationHistory& history, uint64_t saved_number);

}  // namespace lemark
