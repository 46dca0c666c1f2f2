#pragma once

#include <CLI/App.hpp>

namespace lemark {

// Adds `gateway`.
void register_gateway_commands(CLI::App& app);

}  // namespace lemark
