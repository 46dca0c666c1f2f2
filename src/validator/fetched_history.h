#pragma once

// The configuration history that the live validator has fetched from the replicas, in its state directory.

#include "receipt/configuration_history.h"

namespace lemark {

// Returns only genesis if the file is missing or does not verify, because the replicas can send it again.
ConfigurationHistory load_fetched_history(const Configuration& genesis,
                                          const std::filesystem::path& state_directory);
void save_fetched_history(const ConfigurationHistory& history, const std::filesystem::path& state_directory);

// Whether `fetched` continues `configured`. It does not if a disaster recovery has discarded its end.
bool extends_history(const ConfigurationHistory& fetched, const ConfigurationHistory& configured);

}  // namespace lemark
