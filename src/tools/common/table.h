#pragma once

#include "presentation/formats.h"

namespace lemark {

// Prints the fields `column_names` of each object in `rows` as aligned columns, under a heading.
// A missing or null field prints as "-".
void print_table(const Json& rows, const std::vector<std::string>& column_names);

}  // namespace lemark
