#pragma once

#include <cstddef>
#include <string_view>

namespace lemark {

// Returns text.find(pattern, offset). It is several times faster if the first byte of `pattern` is frequent
// in `text`, as that of an element's name is in XML.
size_t find_substring(std::string_view text, std::string_view pattern, size_t offset = 0);

}  // namespace lemark
