#pragma once

#include <filesystem>

namespace lemark {

// Like std::filesystem::weakly_canonical, but it returns within seconds and throws nothing if a volume hangs
// or fails. The part of `location` within that volume then stays unresolved.
std::filesystem::path resolve_archive_path(const std::filesystem::path& location);

}  // namespace lemark
