#pragma once

#include <spdlog/common.h>

namespace lemark {

// Returns a sink that writes to `descriptor` and never waits for its reader: while a pipe, socket or terminal
// is full, it drops lines, and later logs their number. Standard error becomes non-blocking too, because
// libraries write to it directly.
spdlog::sink_ptr create_non_blocking_sink(int descriptor);

}  // namespace lemark
