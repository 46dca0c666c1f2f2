#pragma once

#include <optional>

#include "common/error.h"
#include "receipt/batch.h"

namespace lemark {

// Returns, for each batch, the error that verify_batch_signature would throw, or nullopt. The cost per
// signature falls with the size of the group, up to about 32. Thread-safe.
std::vector<std::optional<Error>> find_batch_signature_errors(std::string_view origin,
                                                              std::span<const SharedBatch> batches);
// Throws the first of those errors.
void verify_batch_signatures(std::string_view origin, std::span<const SharedBatch> batches);

}  // namespace lemark
