#pragma once

#include <CLI/App.hpp>

namespace lemark {

// Adds `submit` and `receipt extract`.
void register_submit_commands(CLI::App& app);

}  // namespace lemark
