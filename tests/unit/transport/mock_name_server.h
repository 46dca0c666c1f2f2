#pragma once

// Replaces getaddrinfo in this test program, so that no lookup leaves the process.

#include <string>
#include <vector>

namespace lemark {

// Without `ip_addresses`, lookups of `name` fail.
void set_mock_addresses(const std::string& name, const std::vector<std::string>& ip_addresses);
// Lookups of `name` never return.
void block_mock_lookups(const std::string& name);

}  // namespace lemark
