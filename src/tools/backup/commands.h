#pragma once

#include <CLI/App.hpp>

namespace lemark {

// Adds `backup create`, `verify`, `restore` and `list`.
void register_backup_commands(CLI::App& app);

}  // namespace lemark
