#pragma once

// Selects the active mutant in a program that links a target of lemark_add_mutants.

#include <cstdlib>
#include <string>
#include <string_view>

namespace lemark::mutation {

// Initially the value of the environment variable LEMARK_MUTANT. Empty selects the original code.
// Assign it only while no other thread runs.
inline std::string& get_active_mutant() {
  static std::string name = std::getenv("LEMARK_MUTANT") != nullptr ? std::getenv("LEMARK_MUTANT") : "";
  return name;
}

inline bool is_mutant_active(std::string_view name) { return get_active_mutant() == name; }

}  // namespace lemark::mutation
