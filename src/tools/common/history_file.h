#pragma once

#include "receipt/configuration_history.h"

namespace lemark {

// Makes the file at `path` hold at least `history`. It replaces a history file only by an extension, or by a
// later epoch, which keeps the file's discarded links in `path`.discarded-DIGEST. A file that extends
// `history` within its last epoch stays. Throws Error(invalid_argument) for any other history file, also
// between a drill and production. `recovery_time` is when the last recovery of `history` was prepared.
void save_history_file(const ConfigurationHistory& history, const std::filesystem::path& path,
                       std::optional<Timestamp> recovery_time = std::nullopt);

}  // namespace lemark
