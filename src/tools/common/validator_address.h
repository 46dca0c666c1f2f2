#pragma once

#include "tools/common/options.h"

namespace lemark {

void add_validator_option(CLI::App& command, std::string& validator_address);
// Returns `validator_address` if it is set, else that of the cluster in --directory, else nothing.
std::string find_validator_address(const ConnectionOptions& options, const std::string& validator_address);

}  // namespace lemark
