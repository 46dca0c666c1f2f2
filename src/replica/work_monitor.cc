#include "replica/work_monitor.h"

#include "replica/components.h"

namespace lemark {

bool WorkMonitor::is_backfilling() const {
  const HistoryStatus status = components_.history_indexer.get_status();
  const bool lacks_entries = status.missing_entry_count > 0 || status.damaged_segment_count > 0;
  if (components_.consensus.is_voter(runtime_.get_self()))
    return lacks_entries && components_.history_backfill.has_exhausted_sources();
  return lacks_entries || status.single_copy_segment_count > 0 ||
         components_.history_verifier.get_unverified_count() > 0;
}

void WorkMonitor::handle_tick() {
  const Duration preparation_duration = components_.proposer.get_preparation_duration();
  status_ = {.pool_wait_duration =
                 std::max(preparation_duration, components_.group_inbox.get_verification_duration()),
             .has_write_backlog = components_.has_write_backlog(),
             .has_hung_query = components_.history_queries.is_blocked_by_hung_read(),
             .has_hung_frame = components_.history_queries.is_delayed_by_hung_read(preparation_duration),
             .is_backfilling = is_backfilling()};
}

// A learner that has just installed a snapshot must not report a whole history until the next tick.
void WorkMonitor::make_progress() {
  const LogIndex snapshot_index = components_.snapshotter.get_built_index();
  if (std::exchange(sampled_snapshot_index_, snapshot_index) != snapshot_index)
    status_.is_backfilling = is_backfilling();
}

}  // namespace lemark
