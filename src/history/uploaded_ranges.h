#pragma once

#include <filesystem>

#include "history/catalog_entry.h"

namespace lemark {

// Returns the ranges that the catalog in `data_directory` records as archived or evicted, and changes no
// file. Does not check the MACs of the entries.
std::vector<IndexRange> read_uploaded_ranges(const std::filesystem::path& data_directory);

}  // namespace lemark
