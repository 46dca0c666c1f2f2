#pragma once

#include <atomic>
#include <filesystem>
#include <memory>

#include "receipt/configuration_history.h"

namespace lemark {

// Maps the file in `state_directory` that holds the highest receipted index of this ledger, so that all
// processes with that directory count as one client. A disaster recovery can discard entries, so it
// starts a new file. Throws Error(io_failure), or Error(corrupt_data) for an unknown version.
std::shared_ptr<std::atomic<LogIndex>> map_commit_index_file(const std::filesystem::path& state_directory,
                                                             const ConfigurationHistory& history);

}  // namespace lemark
