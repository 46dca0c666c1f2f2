#pragma once

#include <functional>
#include <optional>
#include <string_view>

#include "common/error.h"

namespace lemark {

constexpr size_t read_window_size = 512;

using RequestCompletion = std::function<void(std::optional<Error>)>;

// Calls `start_request` for each index below `request_count`, with at most `window_size` unfinished, and
// returns when all have called their completion. Stops at the first error, and throws it.
// `activity` labels the progress line and the error.
void run_parallel_requests(std::string_view activity, size_t request_count, size_t window_size,
                           const std::function<void(size_t index, RequestCompletion)>& start_request);

}  // namespace lemark
