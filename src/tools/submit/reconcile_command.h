#pragma once

#include <CLI/App.hpp>

namespace lemark {

// Adds `reconcile`.
void register_reconcile_command(CLI::App& app);

}  // namespace lemark
