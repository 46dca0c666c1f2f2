#pragma once

#include <CLI/App.hpp>

namespace lemark {

// Adds `statement export` and `statement verify`.
void register_statement_commands(CLI::App& app);

}  // namespace lemark
