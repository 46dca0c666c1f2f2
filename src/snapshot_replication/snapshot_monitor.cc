#include "snapshot_replication/snapshot_monitor.h"

#include "runtime/timeouts.h"

namespace lemark {
namespace {

// It also allows for a leader whose snapshot interval is configured longer than this replica's.
constexpr uint64_t min_overdue_snapshot_count = 4;

}  // namespace

void SnapshotMonitor::handle_tick() {
  const bool is_leader = consensus_.is_leader();
  timer_.advance_timer(is_leader ? snapshotter_.is_build_behind_majority()
                                 : !snapshotter_.has_pending_build() && !consensus_.is_recovering() &&
                                       runtime_.status.disk.has_space_for_writes);
  // With a short interval, a load can keep snapshots overdue although they follow each other at once.
  const LogIndex index = is_leader ? snapshotter_.get_built_index() : snapshotter_.get_certified_index();
  if (std::exchange(snapshot_index_, index) != index ||
      snapshotter_.count_overdue_snapshots() < min_overdue_snapshot_count)
    return timer_.reset_timer();
  const Duration election_timeout = runtime_.options.election_timeout;
  if (!is_leader) {
    if (timer_.get_duration() > election_timeout * timeouts::snapshot_complaint)
      leader_monitor_.send_complaint();
  } else if (timer_.get_duration() > election_timeout * timeouts::snapshot_handover) {
    timer_.reset_timer();
    runtime_.environment.increment_counter("handover_for_slow_snapshot");
    leadership_.hand_over_leadership(no_replica, [](const Result<ReplicaId>& /*result*/) {});
  }
}

}  // namespace lemark
