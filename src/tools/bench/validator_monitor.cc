#include "tools/bench/validator_monitor.h"

#include "tools/common/validator_address.h"

namespace lemark {
namespace {

constexpr Duration final_catch_up_timeout = std::chrono::seconds(10);

size_t count_unbounded_windows(const ValidatorStatus& status) {
  size_t count = 0;
  for (const auto& window : status.report.at("lost_windows")) count += window.value("bounded", false) ? 0 : 1;
  return count;
}

}  // namespace

ValidatorMonitor::ValidatorMonitor(const BenchOptions& options, const Configuration& configuration,
                                   std::string_view party)
    : configuration_(configuration),
      address_(find_validator_address(options.connection, options.validator_address)),
      identity_(load_identity(options.connection, party)) {
  if (!address_.empty()) initial_status_ = fetch_status({});
}

ValidatorSummary ValidatorMonitor::summarize_run() const {
  if (!initial_status_) return {};
  const Result<ValidatorStatus> result = fetch_status(final_catch_up_timeout);
  if (std::holds_alternative<Error>(result)) return {"unreachable"};
  const auto& status = std::get<ValidatorStatus>(result);
  ValidatorSummary summary{status.report.at("verdict")};
  if (summary.verdict == "invalid") summary.detail = status.report_text;
  summary.lost_window_count = count_unbounded_windows(status);
  if (const auto* initial_status = std::get_if<ValidatorStatus>(&*initial_status_)) {
    summary.lag_p99_ms = compute_lag_quantile_ms(*initial_status, status, 0.99);
    const uint64_t final_count = status.report.at("event_count");
    summary.event_count =
        final_count - std::min<uint64_t>(final_count, initial_status->report.at("event_count"));
    summary.lost_window_count -=
        std::min(summary.lost_window_count, count_unbounded_windows(*initial_status));
  }
  return summary;
}

Result<ValidatorStatus> ValidatorMonitor::fetch_status(Duration catch_up_timeout) const {
  return capture_error(
      [&] { return fetch_validator_status(address_, configuration_, identity_.key, catch_up_timeout); });
}

}  // namespace lemark
