#pragma once

#include <istream>

#include "payments/instruction_checker.h"

namespace lemark {

// Passes each row below the header row to `checker`. The header row determines the delimiter.
void read_csv_instructions(std::istream& input, InstructionChecker& checker);

}  // namespace lemark
