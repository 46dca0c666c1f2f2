#pragma once

#include <optional>

#include "api/lost_entries.h"
#include "ledger/ledger.h"
#include "protocol/protocol_log.h"
#include "runtime/runtime.h"
#include "service/step_filter.h"

namespace lemark {

// Decides whether a transfer that precedes the duplicate window may be answered `expired`, which is final.
class ExpiryGuard final : public LogObserver {
 public:
  ExpiryGuard(Runtime& runtime, const Ledger& ledger, ProtocolLog& log)
      : runtime_(runtime),
        ledger_(ledger),
        step_filter_(runtime.environment.get_wall_time(), runtime.environment.get_monotonic_time()) {
    log.add_observer(*this);
  }

  void handle_commit(LogIndex /*first_index*/) override {
    const LedgerTime& time = ledger_.get_committed_time_state();
    if (time.confirmed_time == 0) return;
    const uint64_t window_seconds =
        std::min(ledger_.get_committed_configuration_state()->configuration.duplicate_window_seconds,
                 max_timestamp / 1'000'000);
    step_filter_.record_time(time, std::chrono::seconds(window_seconds), runtime_.environment.get_wall_time(),
                             runtime_.environment.get_monotonic_time());
  }

  // Returns the error that the transfer gets instead, if a reset or a disaster recovery could still let it
  // execute, or its key can be lost. Call it before the search that shows the transfer's absence.
  std::optional<Error> find_early_expiry_error(Timestamp created_at) const {
    const KeyImportProgress& key_import = ledger_.get_committed_key_import();
    if (key_import.lacks_keys() && created_at <= key_import.lost_key_time + max_clock_skew.count()) {
      return Error(ErrorCode::unavailable,
                   fmt::format("created_at precedes the duplicate window, and references of that time{}",
                               lost_entries_suffix));
    }
    const LedgerTime& time = ledger_.get_committed_time_state();
    // Before format version 4, a leader of release 1.2.0 can reset any ledger time that is ahead.
    const bool is_horizon_final =
        time.confirmed_time != 0
            ? created_at < step_filter_.compute_horizon(time, runtime_.environment.get_monotonic_time())
            : time.ledger_time <= runtime_.environment.get_wall_time() + max_clock_skew.count();
    if (is_horizon_final && created_at < time.get_expiry_horizon()) return std::nullopt;
    return Error(ErrorCode::unavailable,
                 "created_at precedes the duplicate window, but only since a jump of ledger time that "
                 "a reset or a disaster recovery can still undo; the transfer has not executed, but may "
                 "later, so retry it and do not pay it under another reference");
  }

 private:
  Runtime& runtime_;
  const Ledger& ledger_;
  StepFilter step_filter_;
};

}  // namespace lemark
