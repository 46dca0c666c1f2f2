#pragma once

#include <CLI/App.hpp>

namespace lemark {

// Adds `evidence export` and `evidence verify`.
void register_evidence_commands(CLI::App& app);

}  // namespace lemark
