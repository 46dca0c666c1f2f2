#pragma once

#include <algorithm>
#include <optional>

#include "ledger/ledger_time.h"

namespace lemark {

// In the log, a clock step of up to max_confirmed_advance looks like an idle period, so several of them can
// raise LedgerTime::expiry_horizon by any amount. A running replica's monotonic clock tells them apart. This
// class applies the rule for jumps to every advance of ledger time beyond the elapsed time: it counts only
// once it has lasted for a duplicate window.
class StepFilter {
 public:
  // The replica's clock at its start is the only evidence of the time before it.
  StepFilter(Timestamp wall_time, Duration monotonic_time)
      : proven_offset_(Duration(wall_time) - monotonic_time) {}

  // `time` is the committed state, and `window` its duplicate window.
  void record_time(const LedgerTime& time, Duration window, Timestamp wall_time, Duration monotonic_time) {
    // A step that has been corrected is no longer evidence.
    const Duration max_offset = Duration(std::max(wall_time, time.ledger_time)) - monotonic_time;
    proven_offset_ = std::min(proven_offset_, max_offset);
    if (pending_) pending_->offset = std::min(pending_->offset, max_offset);
    if (pending_ && monotonic_time - pending_->start_time >= window) {
      proven_offset_ = std::max(proven_offset_, pending_->offset);
      pending_.reset();
    }
    const Duration offset = Duration(time.ledger_time) - monotonic_time;
    if (!pending_ && offset > proven_offset_) pending_ = PendingStep{offset, monotonic_time};
    horizon_ = compute_horizon(time, monotonic_time);
  }

  // Returns retention_horizon without the unproven steps. It is not below the result at any record_time.
  Timestamp compute_horizon(const LedgerTime& time, Duration monotonic_time) const {
    const Duration lead = std::max(Duration(time.ledger_time) - monotonic_time - proven_offset_, Duration());
    return std::max(horizon_,
                    time.retention_horizon - std::min<Timestamp>(time.retention_horizon, lead.count()));
  }

 private:
  // Later steps wait for it, so frequent ones cannot postpone all of them.
  struct PendingStep {
    Duration offset{};
    Duration start_time{};
  };

  Duration proven_offset_;  // Of the proven time from the monotonic clock.
  std::optional<PendingStep> pending_;
  Timestamp horizon_ = 0;
};

}  // namespace lemark
