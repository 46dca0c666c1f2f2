#pragma once

#include <CLI/App.hpp>

namespace lemark {

// Adds `key` and `approve`.
void register_key_commands(CLI::App& app);

void add_approve_commands(CLI::App& parent);

}  // namespace lemark
