#pragma once

#include <spdlog/common.h>

namespace lemark {

// Returns a sink that writes to `descriptor` and never waits for its reader: while a pipe, socket or terminal
// is full, it drops lines, and later logs their number. Standard error becomes non-blocking too, because
// libraries write to it directly.
spdlog::sink_ptr create_non_blocking_sink(int descriptor);

// Protobuf prints a line for each string that is not UTF-8, with which any client could fill the log. After
// this, it prints only fatal errors. Call it before other threads use protobuf.
void silence_protobuf_errors();

}  // namespace lemark
