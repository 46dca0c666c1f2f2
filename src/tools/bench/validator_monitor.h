#pragma once

#include "tools/bench/options.h"
#include "trace_stream/validator_status.h"

namespace lemark {

struct ValidatorSummary {
  // The validator's verdict; `unreachable`; or `none` if it has no known address.
  std::string verdict = "none";
  std::string detail;                // The violations.
  std::optional<double> lag_p99_ms;  // Over the events of the run.
  uint64_t event_count = 0;
  size_t lost_window_count = 0;  // Of the trace tails that were lost during the run.
};

// Asks the live validator for its state at construction, and again after the run.
class ValidatorMonitor {
 public:
  ValidatorMonitor(const BenchOptions& options, const Configuration& configuration, std::string_view party);

  ValidatorSummary summarize_run() const;

 private:
  Result<ValidatorStatus> fetch_status(Duration catch_up_timeout) const;

  const Configuration& configuration_;
  const std::string address_;
  const Identity identity_;
  std::optional<Result<ValidatorStatus>> initial_status_;
};

}  // namespace lemark
