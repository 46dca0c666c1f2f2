#pragma once

#include <CLI/App.hpp>

namespace lemark {

void register_audit_commands(CLI::App& app);

}  // namespace lemark
