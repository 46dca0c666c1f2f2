#pragma once

#include <optional>

#include "api/lost_entries.h"
#include "ledger/ledger.h"
#include "runtime/runtime.h"

namespace lemark {

// Decides whether a transfer that precedes the duplicate window may be answered `expired`, which is final.
class ExpiryGuard {
 public:
  ExpiryGuard(Runtime& runtime, const Ledger& ledger) : runtime_(runtime), ledger_(ledger) {}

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
        time.confirmed_time != 0 ||
        time.ledger_time <= runtime_.environment.get_wall_time() + max_clock_skew.count();
    if (is_horizon_final && created_at < time.get_expiry_horizon()) return std::nullopt;
    return Error(ErrorCode::unavailable,
                 "created_at precedes the duplicate window, but only since a jump of ledger time that "
                 "a reset or a disaster recovery can still undo; check the clocks and retry, and do not pay "
                 "it under another reference");
  }

 private:
  Runtime& runtime_;
  const Ledger& ledger_;
};

}  // namespace lemark
