#pragma once

#include "common/toml_reader.h"
#include "runtime/options.h"

namespace lemark {

// Reads [history] and [[archives]] into options.history. Requires options.id and options.data_directory.
void read_history_options(TomlReader& file, const std::filesystem::path& base_directory,
                          ReplicaOptions& options);

// Registers whatever archive is now at `location`, the directory or URL of one in `options`.
void adopt_configured_archive(const ReplicaOptions& options, const std::string& location);

}  // namespace lemark
