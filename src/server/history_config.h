#pragma once

#include "common/toml_reader.h"
#include "replica/options.h"

namespace lemark {

// Reads [history] and [[archives]] into options.history. Requires options.id and options.data_directory.
void read_history_options(TomlReader& file, const std::filesystem::path& base_directory,
                          ReplicaOptions& options);

}  // namespace lemark
