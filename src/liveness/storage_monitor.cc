#include "liveness/storage_monitor.h"

#include <algorithm>

#include "runtime/timeouts.h"

namespace lemark {
namespace {

// A sync counts for this many times its duration, which spans the pauses between the syncs of one commit.
constexpr int sync_lifetime_factor = 3;
// Rounding up by this part limits the notices while a sync is in progress.
constexpr int sync_rounding_divisor = 8;

}  // namespace

void StorageMonitor::handle_message(const Cause& cause, const StorageNotice& message) {
  notices_.at(cause.sender) = {
      message, runtime_.get_time() + runtime_.options.election_timeout * timeouts::notice_lifetime};
}

void StorageMonitor::handle_message(const Cause& cause, const SignerNotice& message) {
  unconfirmed_expiry_times_.at(cause.sender) =
      message.is_unconfirmed
          ? runtime_.get_time() + runtime_.options.election_timeout * timeouts::notice_lifetime
          : Duration{};
}

StorageNotice StorageMonitor::get_notice(ReplicaId replica) const {
  if (replica == runtime_.get_self()) return own_notice_;
  const ReceivedNotice& received = notices_.at(replica);
  return runtime_.get_time() < received.expiry_time ? received.notice : StorageNotice{};
}

void StorageMonitor::sample_sync_duration() {
  const Duration now = runtime_.get_time();
  const Duration age = std::max(runtime_.status.disk.log_stall_duration, signer_.get_save_duration());
  // Both disks have synced between two saved marks, so a fast cycle shows that earlier syncs are outdated.
  const EntryId mark = consensus_.get_saved_signer_state().mark;
  const bool has_new_mark = std::exchange(sampled_mark_, mark) != mark;
  if (now >= sync_expiry_time_ || (has_new_mark && max_cycle_age_ < sync_duration_ / 4)) sync_duration_ = {};
  max_cycle_age_ = has_new_mark ? age : std::max(max_cycle_age_, age);
  if (age <= runtime_.options.heartbeat_interval || age < sync_duration_ / 2) return;
  if (age > sync_duration_) sync_duration_ = age + age / sync_rounding_divisor;
  sync_expiry_time_ = now + std::min(sync_duration_ * sync_lifetime_factor,
                                     runtime_.options.election_timeout * timeouts::max_slow_sync_lifetime);
}

void StorageMonitor::update_own_notice() {
  const SignerState& state = consensus_.get_signer_state();
  const SignerState& saved_state = consensus_.get_saved_signer_state();
  const bool has_unsaved_vote =
      state.vote != no_replica && (state.term != saved_state.term || state.vote != saved_state.vote);
  const int64_t milliseconds = sync_duration_ / std::chrono::milliseconds(1);
  const StorageNotice notice{
      .sync_duration_milliseconds = static_cast<uint32_t>(std::min<int64_t>(milliseconds, UINT32_MAX)),
      .is_saving_vote = has_unsaved_vote && milliseconds > 0,
      .is_full = !runtime_.status.disk.has_space_for_frames,
      .is_recovering = consensus_.is_recovering(),
      .is_backfilling = runtime_.status.work.is_backfilling && !consensus_.is_voter(runtime_.get_self())};
  const bool has_changed = std::exchange(own_notice_, notice) != notice;
  if (!has_changed && (notice == StorageNotice{} || runtime_.get_time() < next_notice_time_)) return;
  next_notice_time_ = runtime_.get_time() + runtime_.options.election_timeout / 2;
  messenger_.broadcast_message(notice);
}

void StorageMonitor::send_signer_notice() {
  const bool is_unconfirmed = consensus_.is_signer_unconfirmed();
  const bool has_changed = std::exchange(was_unconfirmed_, is_unconfirmed) != is_unconfirmed;
  if (!has_changed && (!is_unconfirmed || runtime_.get_time() < next_signer_notice_time_)) return;
  next_signer_notice_time_ = runtime_.get_time() + runtime_.options.election_timeout / 2;
  messenger_.broadcast_message(SignerNotice{is_unconfirmed});
}

ReplicaSet StorageMonitor::get_unconfirmed_replicas() const {
  ReplicaSet replicas = consensus_.is_signer_unconfirmed() ? to_replica_set(runtime_.get_self()) : 0;
  const Duration now = runtime_.get_time();
  for (ReplicaId replica = 0; replica < max_replica_count; ++replica) {
    if (now < unconfirmed_expiry_times_[replica]) replicas |= to_replica_set(replica);
  }
  return replicas;
}

void StorageMonitor::update_status() {
  status_ = {};
  const ReplicaSet unconfirmed = get_unconfirmed_replicas();
  // A voter that cannot co-sign new transfers is the last to count toward a quorum.
  std::vector<std::tuple<bool, uint32_t, ReplicaId>> voters;
  ReplicaSet full_voters = 0;
  ReplicaSet other_voters = 0;
  for (ReplicaId replica = 0; replica < max_replica_count; ++replica) {
    if (!consensus_.is_voter(replica) || link_monitor_.find_report(replica) == nullptr) continue;
    const StorageNotice notice = get_notice(replica);
    voters.emplace_back(notice.is_full || notice.is_recovering, notice.sync_duration_milliseconds, replica);
    (notice.is_full ? full_voters : other_voters) |= to_replica_set(replica);
    status_.is_vote_pending = status_.is_vote_pending || notice.is_saving_vote;
  }
  if (!consensus_.has_quorum(full_voters | other_voters)) return;
  if (!consensus_.has_quorum(other_voters, unconfirmed)) status_.needed_full_voters = full_voters;
  std::ranges::sort(voters);
  ReplicaSet quorum = 0;
  for (const auto& [is_impaired, milliseconds, replica] : voters) {
    if (consensus_.has_quorum(quorum, unconfirmed)) break;
    quorum |= to_replica_set(replica);
    status_.quorum_sync_duration =
        std::max<Duration>(status_.quorum_sync_duration, std::chrono::milliseconds(milliseconds));
  }
}

void StorageMonitor::handle_tick() {
  sample_sync_duration();
  update_own_notice();
  send_signer_notice();
  update_status();
}

}  // namespace lemark
