#pragma once

#include <nlohmann/json.hpp>

#include "http2/tls_context.h"
#include "receipt/configuration.h"

namespace lemark {

struct ValidatorStatus {
  // Has `valid`, `verdict`, `lag_ms`, `event_count` and `violations`, among others.
  nlohmann::ordered_json report;
  std::string report_text;
  // Element N counts the events whose check ended N to N + 1 ms after they were recorded.
  std::vector<uint64_t> lag_counts;
};

// The key of the validator that replicas stream to. Throws Error(not_found) if there is none.
const PublicKey& get_validator_key(const Configuration& configuration);

// `own_key` is that of any party. The validator first takes up to `catch_up_timeout` to check all that was
// recorded before the call. Throws Error(unavailable) if it does not answer.
ValidatorStatus fetch_validator_status(const std::string& address, const Configuration& configuration,
                                       const SigningKey& own_key, Duration catch_up_timeout = {});
// For repeated calls: with an external key, each new `tls_context` needs a signature.
ValidatorStatus fetch_validator_status(const std::string& address, const Configuration& configuration,
                                       const http2::TlsContext& tls_context, Duration catch_up_timeout = {});

// An upper bound of the `fraction` quantile of the lag of the events that were checked between two statuses.
double compute_lag_quantile_ms(const ValidatorStatus& earlier, const ValidatorStatus& later, double fraction);

}  // namespace lemark
