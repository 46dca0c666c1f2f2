#pragma once

// Finds the data directories and archives that the arguments of a command stand for.

#include <filesystem>
#include <vector>

namespace lemark {

// Throws Error(invalid_argument) if `path` is a symbolic link whose target cannot be reached.
void reject_dangling_link(const std::filesystem::path& path);

// Also true if the directory has lost its log.
bool is_data_directory(const std::filesystem::path& directory);

// Returns the data directories and archives at any depth of `directory`, which may be one itself. Throws
// Error(invalid_argument) if it has a part of a data directory that holds no frames, such as a snapshot,
// or a dangling symbolic link that may stand for a source or a part of one.
std::vector<std::filesystem::path> find_source_directories(const std::filesystem::path& directory);

// The same for each of `arguments`. Also throws if one of them yields nothing.
std::vector<std::filesystem::path> expand_directories(const std::vector<std::filesystem::path>& arguments);

}  // namespace lemark
