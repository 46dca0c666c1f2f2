#include "pipeline/catch_up_router.h"

#include "runtime/timeouts.h"

namespace lemark {
namespace {

constexpr size_t max_doubling_count = 5;

}  // namespace

ReplicaSet CatchUpRouter::get_lagging_replicas() const {
  ReplicaSet replicas = 0;
  for (ReplicaId replica = 0; replica < max_replica_count; ++replica) {
    if (backlog_monitor_.is_lagging(replica)) replicas |= to_replica_set(replica);
  }
  return replicas;
}

ReplicaId CatchUpRouter::select_source() const {
  size_t rank = 0;  // The lagging replicas with lower IDs.
  std::vector<ReplicaId> sources = {no_replica};
  for (ReplicaId peer = 0; peer < max_replica_count; ++peer) {
    const LinkReport* report = link_monitor_.find_report(peer);
    if (backlog_monitor_.is_lagging(peer)) {
      if (peer < runtime_.get_self()) ++rank;
    } else if (report != nullptr && report->can_lead && consensus_.is_voter(peer) &&
               peer != leader_monitor_.get_leader()) {
      sources.push_back(peer);
    }
  }
  return sources[(rank + failure_count_) % sources.size()];
}

// The commit index of a replica that catches up advances in steps that are too large for a comparison.
uint64_t CatchUpRouter::count_missing_entries() const {
  return commit_lag_.get_entry_count() + consensus_.get_commit_id().index - consensus_.get_last_id().index;
}

// Another source would not help a replica that cannot append the frames that it has. The frames of a former
// source count as progress: they may fill the link, and each further change would leave more of them.
bool CatchUpRouter::is_catching_up(const Check& check) const {
  const LocalStatus& status = runtime_.status;
  const LogIndex last_index = std::max(consensus_.get_last_id().index, check.last_index);
  const uint64_t abandoned_entry_count = (status.receiver.abandoned_bytes - check.abandoned_bytes) *
                                         (last_index - check.last_index) /
                                         (status.log.appended_bytes - check.appended_bytes + 1);
  const uint64_t entry_count = count_missing_entries();
  return entry_count < check.missing_entry_count + abandoned_entry_count || status.receiver.is_backlogged ||
         (entry_count == check.missing_entry_count && backlog_monitor_.has_slow_input());
}

// The lag alone cannot distinguish a full uplink of the leader from a full downlink of this replica.
bool CatchUpRouter::is_leader_slower_than_peers(ReplicaSet lagging_replicas) const {
  return source_ == no_replica && failure_count_ == 0 && !runtime_.status.receiver.is_backlogged &&
         (lagged_replicas_ & ~lagging_replicas) != 0;
}

void CatchUpRouter::handle_tick() {
  const Duration now = runtime_.get_time();
  const Duration election_timeout = runtime_.options.election_timeout;
  const ReplicaSet lagging_replicas = get_lagging_replicas();
  // The leader's uplink may be full while another replica lags, or with the frames of earlier subscriptions.
  if (lagging_replicas != 0) return_time_ = now + election_timeout * timeouts::min_catch_up_check_interval;
  // A source that lags has no new frames, and must not keep its subscriber from returning.
  if (source_ != no_replica && contains_replica(lagging_replicas, source_)) {
    source_ = no_replica;
    last_check_.reset();
    next_check_time_ = now;
  }
  lagged_replicas_ |= lagging_replicas;
  if (now >= return_time_) {
    source_ = no_replica;
    lagged_replicas_ = 0;
  }
  if (!contains_replica(lagging_replicas, runtime_.get_self())) {
    failure_count_ = 0;
    last_check_.reset();
    // Replicas that begin to lag together learn of each other before they select.
    next_check_time_ = now + election_timeout / 2;
  }
  const bool is_leader_slower = last_check_ && is_leader_slower_than_peers(lagging_replicas);
  // Replication pauses for a snapshot, so that lag shows nothing about the source.
  if (runtime_.status.fetch.is_replacing_log && last_check_) return schedule_check();
  if (now < next_check_time_ && !is_leader_slower) return;
  if (!last_check_) {
    // A backlog can be brief, so it only postpones the selection.
    if (runtime_.status.receiver.is_backlogged) return;
    if (source_ == no_replica) source_ = select_source();
  } else if (is_leader_slower || !is_catching_up(*last_check_)) {
    ++failure_count_;
    source_ = select_source();
  }
  schedule_check();
}

void CatchUpRouter::schedule_check() {
  last_check_ = {count_missing_entries(), consensus_.get_last_id().index, runtime_.status.log.appended_bytes,
                 runtime_.status.receiver.abandoned_bytes};
  next_check_time_ = runtime_.get_time() + runtime_.options.election_timeout *
                                               timeouts::min_catch_up_check_interval *
                                               (1 << std::min(failure_count_, max_doubling_count));
}

}  // namespace lemark
