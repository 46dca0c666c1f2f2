#pragma once

#include <CLI/App.hpp>

namespace lemark {

// Adds `export postgres`.
void register_export_commands(CLI::App& app);

}  // namespace lemark
