#pragma once

namespace lemark {

// The subdirectory of a data directory whose files stop the tools of release 1.0.0. It holds no entries.
constexpr const char* tool_guard_directory_name = "not-for-lemark-1.0.0";

}  // namespace lemark
