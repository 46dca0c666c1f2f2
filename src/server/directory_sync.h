#pragma once

#include <filesystem>
#include <vector>

namespace lemark {

// Makes every file and name below `directories` durable. A restore or a killed process can leave any of them
// only in the page cache, although the replica's later promises depend on them.
void sync_directory_trees(const std::vector<std::filesystem::path>& directories);

}  // namespace lemark
