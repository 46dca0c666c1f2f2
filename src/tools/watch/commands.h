#pragma once

#include <CLI/App.hpp>

namespace lemark {

// Adds `watch`.
void register_watch_commands(CLI::App& app);

}  // namespace lemark
