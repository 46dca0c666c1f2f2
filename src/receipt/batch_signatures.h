#pragma once

#include <optional>

#include "common/error.h"
#include "common/parallel_loop.h"
#include "receipt/batch.h"

namespace lemark {

// Returns, for each batch, the error that verify_batch_signature would throw, or nullopt. The cost per
// signature falls with the size of the group, up to about 32. Thread-safe.
std::vector<std::optional<Error>> find_batch_signature_errors(std::string_view origin,
                                                              std::span<const SharedBatch> batches);
// Throws one of those errors. Each call of the body of `run_loop` verifies up to 64 batches.
void verify_batch_signatures(std::string_view origin, std::span<const SharedBatch> batches,
                             const ParallelLoop& run_loop = run_serial_loop);

}  // namespace lemark
