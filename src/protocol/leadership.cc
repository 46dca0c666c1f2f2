// Heartbeats, and what their replies show: the clocks, the lags and the health of the term.

#include "protocol/leadership.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "receipt/leaf.h"
#include "runtime/timeouts.h"

namespace lemark {
namespace {

// An idle period must not look like a jump.
constexpr Duration idle_checkpoint_interval = max_confirmed_advance / 2;
constexpr size_t max_announced_index_count = 256;
constexpr Timestamp max_wall_time = Timestamp{1} << 62;

}  // namespace

void Leadership::start_term(const ElectionCertificate& election, const Cause& cause) {
  spdlog::info("leading term {}", election.ballot.term);
  election_ = election;
  uncommitted_time_ = ledger_.get_time();
  term_start_time_ = last_commit_time_ = runtime_.get_time();
  relay_plan_ =
      RelayPlan(runtime_.options.topology, runtime_.options.election_timeout * timeouts::min_relay_duration);
  announced_indexes_.clear();
  successor_ = no_replica;
  log_.start_term(election, select_frame_times({}).ledger_time, cause);
  send_heartbeats();
}

void Leadership::observe_clock(ReplicaId peer, Timestamp wall_time) {
  Follower& follower = followers_.at(peer);
  follower.wall_time = std::min(wall_time, max_wall_time);
  follower.wall_time_arrival = runtime_.environment.get_monotonic_time();
}

// Until a new ledger has committed a time, the one in the leader's log limits a step of the clocks.
Timestamp Leadership::get_reference_time() const {
  const Timestamp committed_time = ledger_.get_committed_time();
  return committed_time != 0 ? committed_time : uncommitted_time_;
}

bool Leadership::is_reset_pending() const {
  const std::optional<PendingChange>& pending = ledger_.get_configuration_state()->pending;
  return pending && ledger_.get_time() < parse_leaf(pending->leaf).ledger_time;
}

void Leadership::update_ledger_clock(Duration monotonic_time) {
  if (uncommitted_time_ == 0 && consensus_.is_leader()) uncommitted_time_ = ledger_.get_time();
  ledger_clock_.observe_times(get_reference_time(), runtime_.environment.get_wall_time(), monotonic_time);
}

FrameTimes Leadership::select_frame_times(std::span<const MemberTime> member_times) {
  const Duration now = runtime_.environment.get_monotonic_time();
  update_ledger_clock(now);
  const VoterTimes voters = get_voter_times();
  const uint64_t window_seconds = ledger_.get_configuration()->duplicate_window_seconds;
  Timestamp time = can_clocks_set_first_time(now)
                       ? voters.majority_time
                       : ledger_clock_.select_frame_time(voters, member_times, window_seconds, now);
  const bool has_time = get_reference_time() != 0;
  const Timestamp expected_time = ledger_clock_.get_expected_time(voters, window_seconds, now);
  Timestamp elapsed_time = 0;  // Set if the clocks may have stepped back.
  if (has_time && voters.majority_time != 0 &&
      voters.majority_time + max_clock_skew.count() < expected_time &&
      ledger_.get_scheduler_status().open_payment_count > 0) {
    const int margin = ledger_clock_.count_last_votes(voters.majority_time, expected_time, now);
    if (margin >= 0) elapsed_time = expected_time;
    // Open payments ask for the later time as a transfer does, unless that would confirm a jump.
    if (margin > 0 && member_times.empty() && ledger_.get_time_state().confirmed_time == ledger_.get_time())
      time = expected_time;
  }
  if (time + max_clock_skew.count() < voters.majority_time)
    runtime_.environment.increment_counter("clock_step_ignored");
  idle_checkpoint_time_ = runtime_.get_time() + idle_checkpoint_interval;
  // WindowHistory reads the result of a reset from the frame that follows it. Without tokens, the advance
  // grows until there are enough, or until it is a jump, which needs none.
  const bool may_advance = !is_reset_pending() && pacer_.try_take_tokens(ledger_.get_time_state(), time, now,
                                                                         ConfirmationPacer::leader_reserve);
  const Timestamp ledger_time = may_advance ? time : 0;
  const Timestamp clock_time =
      std::max(time, voters.majority_time != 0 ? voters.majority_time : ledger_clock_.get_own_time(now));
  const auto keep_if_later = [&](Timestamp candidate) {
    return candidate > std::max(ledger_time, ledger_.get_time()) ? candidate : 0;
  };
  return {ledger_time,
          keep_if_later(clock_time),
          {keep_if_later(std::max(clock_time, elapsed_time)),
           has_time && ledger_time > expected_time + max_clock_skew.count()}};
}

// Only a ledger's first frame can take its time from the clocks alone. If they disagree then, a later
// agreement may be a shared step, or the silence of the right clock, so LedgerClock waits for a member.
bool Leadership::can_clocks_set_first_time(Duration now) const {
  if (consensus_.get_last_id().index != 0) return false;
  const auto clocks = list_voter_clocks();
  const auto [earliest_time, latest_time] =
      std::minmax({clocks.front().first, clocks.back().first, ledger_clock_.get_own_time(now)});
  return Duration(latest_time - earliest_time) <= max_confirmed_advance;
}

std::vector<std::pair<Timestamp, ReplicaId>> Leadership::list_voter_clocks() const {
  std::vector<std::pair<Timestamp, ReplicaId>> clocks = {
      {runtime_.environment.get_wall_time(), runtime_.get_self()}};
  const Duration now = runtime_.environment.get_monotonic_time();
  for (ReplicaId peer = 0; peer < max_replica_count; ++peer) {
    // Extrapolating an old report would let this replica's monotonic clock speak for the majority.
    const Follower& follower = followers_[peer];
    const Duration age = now - follower.wall_time_arrival;
    if (follower.wall_time != 0 && age <= runtime_.options.election_timeout * timeouts::check_quorum &&
        consensus_.is_voter(peer)) {
      clocks.emplace_back(follower.wall_time + age.count(), peer);
    }
  }
  std::ranges::sort(clocks, std::greater());
  return clocks;
}

VoterTimes Leadership::get_voter_times() const {
  const auto clocks = list_voter_clocks();
  VoterTimes times{.earliest_time = clocks.back().first};
  ReplicaSet supporters = 0;
  for (const auto& [time, replica] : clocks) {
    supporters |= to_replica_set(replica);
    if (times.majority_time == 0 && consensus_.has_quorum(supporters)) times.majority_time = time;
  }
  return times;
}

void Leadership::record_reply(const Cause& cause, const HeartbeatReply& message) {
  Follower& follower = followers_.at(cause.sender);
  follower.reply = message;
  follower.reply_time = runtime_.get_time();
  observe_clock(cause.sender, message.wall_time);
  // A process that starts with a slow clock cannot co-sign until a commit shows it the present time.
  if (std::exchange(follower.incarnation, cause.stamp.incarnation) != cause.stamp.incarnation &&
      follower.wall_time + max_clock_skew.count() < runtime_.environment.get_wall_time())
    idle_checkpoint_time_ = {};
}

bool Leadership::resign_for_reelection() {
  const Duration first_time =
      term_start_time_ + runtime_.options.election_timeout * timeouts::min_term_duration;
  if (runtime_.get_time() < std::max(first_time, next_reelection_time_)) return false;
  next_reelection_time_ =
      runtime_.get_time() + runtime_.options.election_timeout * timeouts::reelection_interval;
  runtime_.environment.increment_counter("leader_saw_higher_term");
  resign_leadership(runtime_.get_self());
  return true;
}

ReplicaSet Leadership::get_responsive_followers(Duration max_silence) const {
  ReplicaSet followers = 0;
  const Duration now = runtime_.get_time();
  for (ReplicaId peer = 0; peer < max_replica_count; ++peer) {
    const Follower& follower = followers_[peer];
    if (follower.reply.term == election_.ballot.term && !follower.reply.is_recovering &&
        now - follower.reply_time <= max_silence) {
      followers |= to_replica_set(peer);
    }
  }
  return followers;
}

FollowerLags Leadership::measure_lags(Duration max_silence) const {
  FollowerLags lags;
  const ReplicaSet followers = get_responsive_followers(max_silence);
  for (ReplicaId peer = 0; peer < max_replica_count; ++peer) {
    const HeartbeatReply& reply = followers_[peer].reply;
    if (!contains_replica(followers, peer) || reply.last_id.term < election_.ballot.term) continue;
    const auto first_missing = std::ranges::upper_bound(announced_indexes_, reply.last_id.index);
    lags[peer] = {static_cast<size_t>(announced_indexes_.end() - first_missing), reply.is_backlogged};
  }
  return lags;
}

ReplicaSet Leadership::get_caught_up_followers(Duration max_lag) const {
  const size_t max_heartbeat_count =
      std::max<size_t>(min_significant_lag, max_lag / runtime_.options.heartbeat_interval);
  ReplicaSet followers = 0;
  for (const auto& [peer, lag] : measure_lags(runtime_.options.heartbeat_interval * min_significant_lag)) {
    if (lag.heartbeat_count < max_heartbeat_count) followers |= to_replica_set(peer);
  }
  return followers;
}

bool Leadership::has_whole_history() const {
  const ReplicaSet followers = get_responsive_followers(runtime_.options.election_timeout);
  for (ReplicaId peer = 0; peer < max_replica_count; ++peer) {
    if (contains_replica(followers, peer) && consensus_.is_voter(peer) && !is_backfilling(peer)) return true;
  }
  return !runtime_.status.work.is_backfilling;
}

bool Leadership::has_disk_space() const {
  ReplicaSet replicas = 0;
  for (ReplicaId peer = 0; peer < max_replica_count; ++peer) {
    const HeartbeatReply& reply = followers_[peer].reply;
    if (reply.has_disk_space || reply.term != election_.ballot.term) replicas |= to_replica_set(peer);
  }
  // A silent voter stores no frame, so its space does not count while the others can commit without it.
  const ReplicaSet responsive_replicas =
      get_responsive_followers(runtime_.options.election_timeout * timeouts::check_quorum) |
      to_replica_set(runtime_.get_self());
  if (consensus_.has_quorum(responsive_replicas)) replicas &= responsive_replicas;
  // The last condition also covers the larger quorums of unconfirmed replicas.
  return runtime_.status.disk.has_space_for_writes && consensus_.has_quorum(replicas) &&
         runtime_.status.storage.needed_full_voters == 0;
}

void Leadership::send_heartbeats() {
  const ReplicaOptions& options = runtime_.options;
  const LogIndex last_index = consensus_.get_last_id().index;
  const auto configuration = configurations_.get_latest();
  if (runtime_.get_time() >= next_heartbeat_time_ || announced_indexes_.empty()) {
    next_heartbeat_time_ = runtime_.get_time() + options.heartbeat_interval;
    announced_indexes_.push_back(last_index);
    if (announced_indexes_.size() > max_announced_index_count) announced_indexes_.pop_front();
  }
  if (options.topology == Topology::adaptive) {
    const uint64_t direct_bytes = runtime_.status.log.appended_bytes * (configuration->replicas.size() - 1);
    relay_plan_.set_topology(topology_selector_.select_topology(
        direct_bytes, options.max_direct_bytes_per_second, runtime_.get_time()));
  }
  relay_plan_.update_relays(*configuration, measure_lags(options.election_timeout), runtime_.get_time());
  Heartbeat heartbeat{election_, log_.copy_certificate(), last_index};
  for (const ReplicaRecord& replica : configuration->replicas) {
    if (replica.id == runtime_.get_self()) continue;
    heartbeat.relay = relay_plan_.get_relay(replica);
    messenger_.send_message(replica.id, heartbeat);
  }
}

void Leadership::handle_tick() {
  update_ledger_clock(runtime_.environment.get_monotonic_time());
  if (!consensus_.is_leader()) return;
  if (runtime_.status.fork.has_proof) return resign_leadership(no_replica);
  if (runtime_.get_time() >= next_heartbeat_time_ || successor_ != no_replica) send_heartbeats();
  check_health();
}

void Leadership::check_health() {
  const Duration now = runtime_.get_time();
  const Duration election_timeout = runtime_.options.election_timeout;
  const StorageStatus& storage = runtime_.status.storage;
  const LogIndex commit_index = consensus_.get_commit_id().index;
  if (std::exchange(last_commit_index_, commit_index) != commit_index ||
      commit_index == consensus_.get_last_checkpoint().id.index ||
      runtime_.status.replication.is_commit_waiting_for_links || storage.needed_full_voters != 0) {
    last_commit_time_ = now;
  }
  const Duration max_silence = election_timeout * timeouts::check_quorum;
  const bool has_lost_quorum =
      now - term_start_time_ > max_silence &&
      !consensus_.has_quorum(get_responsive_followers(max_silence) | to_replica_set(runtime_.get_self()));
  if (has_lost_quorum ||
      now - last_commit_time_ > election_timeout * timeouts::leader_commit + storage.get_sync_allowance()) {
    spdlog::warn("stepping down in term {}: {}", consensus_.get_term(),
                 has_lost_quorum ? "no majority responds" : "checkpoints do not commit");
    runtime_.environment.increment_counter(has_lost_quorum ? "leader_lost_quorum" : "leader_commit_timeout");
    return resign_leadership(no_replica);
  }

  // It may be unable to execute the waiting frames, and so to drain them for a handover.
  if (std::min(runtime_.status.snapshots.repair_duration, now - term_start_time_) >
      election_timeout * timeouts::disk_stall) {
    runtime_.environment.increment_counter("leader_resigned_for_repair");
    return resign_leadership(select_successor());
  }

  // The minimum term limits the rate of elections if a shared disk hangs for all.
  if (((runtime_.status.work.has_hung_query && now - term_start_time_ > election_timeout) ||
       runtime_.status.work.has_hung_frame) &&
      select_successor() != no_replica) {
    spdlog::warn("stepping down in term {}: a read of the local disk has not returned",
                 consensus_.get_term());
    runtime_.environment.increment_counter("leader_resigned_for_hung_read");
    return resign_leadership(select_successor());
  }

  // No candidate is backlogged, and a former leader's backoff limits the elections if every pool is slow.
  if (runtime_.status.work.pool_wait_duration > election_timeout * timeouts::pool_stall &&
      !runtime_.status.replication.is_busy && find_best_candidate() != no_replica) {
    spdlog::warn("stepping down in term {}: the thread pool does not run its jobs", consensus_.get_term());
    runtime_.environment.increment_counter("leader_resigned_for_stalled_pool");
    return resign_leadership(find_best_candidate());
  }

  // Hand over only to a follower that is better off, since a shared disk stalls or fills for all.
  const bool is_disk_stalled = runtime_.status.disk.log_stall_duration >
                               election_timeout * timeouts::disk_stall + storage.get_sync_allowance();
  const bool is_disk_full = !runtime_.status.disk.has_space_for_writes;
  if (successor_ != no_replica || (!is_disk_stalled && !is_disk_full)) return;
  const ReplicaId successor = select_successor();
  if (successor == no_replica) return;
  const HeartbeatReply& reply = followers_.at(successor).reply;
  if (reply.has_disk_space && (is_disk_full || commit_index > consensus_.get_durable_id().index)) {
    runtime_.environment.increment_counter(is_disk_full ? "handover_for_full_disk"
                                                        : "handover_for_stalled_disk");
    start_handover(successor);
  }
}

}  // namespace lemark
