#pragma once

#include <istream>

#include "payments/instruction_checker.h"

namespace lemark {

// Passes each transaction of the pacs.008 and pacs.009 messages in `input` to `checker`.
// Its payload is a message of the same version with the group header and that transaction alone,
// in UTF-8 and without namespace prefixes or indentation.
void read_iso20022_instructions(std::istream& input, InstructionChecker& checker);

}  // namespace lemark
