#pragma once

#include <string>

#include "receipt/payment_identity.h"

namespace lemark {

// The options of the liquidity queue as a user writes them. An empty one has its default.
struct QueueOptions {
  std::string mode;
  std::string priority;
  std::string expires_at;
};

// Sets only `options` and `deadline`, and neither for the mode `immediate`. Throws Error(invalid_argument)
// for an invalid value.
TransferCondition parse_queue_options(const QueueOptions& options);

}  // namespace lemark
