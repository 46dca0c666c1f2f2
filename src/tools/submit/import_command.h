#pragma once

#include <CLI/App.hpp>

namespace lemark {

// Adds `import-payments`.
void register_import_command(CLI::App& app);

}  // namespace lemark
