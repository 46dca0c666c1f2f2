#pragma once

#include <istream>

#include "payments/instruction_checker.h"

namespace lemark {

// Throws Error(invalid_argument) if a spreadsheet may have replaced the reference `text`. Its transfer would
// be paid again under the right one.
void check_spreadsheet_damage(const std::string& text);

// Passes each row below the header row to `checker`. The header row determines the delimiter.
void read_csv_instructions(std::istream& input, InstructionChecker& checker);

}  // namespace lemark
