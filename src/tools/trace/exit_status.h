#pragma once

// The exit status of the commands that print a verdict.

#include "tools/common/options.h"

namespace lemark {

// Adds --allow-partial, and a footer that explains the exit statuses.
void add_allow_partial_option(CLI::App& command, bool& allow_partial);
// Throws CLI::RuntimeError unless `verdict` is accepted.
void require_accepted_verdict(std::string_view verdict, bool allow_partial);

}  // namespace lemark
