#pragma once

#include <filesystem>

#include "history/catalog_entry.h"

namespace lemark {

// Returns the entries that the catalog in `data_directory` records as archived or evicted, and changes no
// file. Does not check the MACs of the entries.
std::vector<CatalogEntry> read_uploaded_entries(const std::filesystem::path& data_directory);
std::vector<IndexRange> read_uploaded_ranges(const std::filesystem::path& data_directory);

}  // namespace lemark
