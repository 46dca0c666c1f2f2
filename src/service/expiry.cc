#include "service/expiry.h"

namespace lemark {

std::optional<ExpiryGuard::Sample> ExpiryGuard::create_sample() const {
  if (consensus_.is_leader())
    return Sample{consensus_.get_last_id(), runtime_.environment.get_monotonic_time()};
  const std::optional<Duration> time = link_monitor_.find_min_heartbeat_send_time();
  if (!time) return std::nullopt;
  return Sample{leader_monitor_.get_leader_last_id(), *time};
}

void ExpiryGuard::sample_leader_log() {
  const auto apply_commit = [this] {
    if (!uncommitted_sample_) return;
    const EntryId commit_id = consensus_.get_commit_id();
    const EntryId last_id = uncommitted_sample_->last_id;
    if (last_id.term != consensus_.get_term()) return uncommitted_sample_.reset();
    if (commit_id.term == last_id.term && commit_id.index >= last_id.index)
      committed_sample_ = std::exchange(uncommitted_sample_, std::nullopt);
  };
  apply_commit();
  if (!uncommitted_sample_) uncommitted_sample_ = create_sample();
  apply_commit();
}

std::optional<Error> ExpiryGuard::find_early_expiry_error(Timestamp created_at) const {
  const Duration now = runtime_.environment.get_monotonic_time();
  // A forward step may be undone.
  const Timestamp time = ledger_clock_.get_unstepped_time(runtime_.environment.get_wall_time(), now);
  if (created_at > time) {
    return Error(
        ErrorCode::unavailable,
        "created_at precedes the duplicate window, but is ahead of the replica's clock, apart from its "
        "forward steps; check the clocks and retry. A restart of the replica confirms a step");
  }
  // A reset lowers only a ledger time that is ahead.
  if (ledger_.get_committed_time() <= time + max_clock_skew.count()) return std::nullopt;
  // The other half of the allowance covers the difference between this clock and the leader's.
  if (committed_sample_ && committed_sample_->last_id.term == consensus_.get_term() &&
      now - committed_sample_->monotonic_time <= Duration(time - created_at) + Duration(max_clock_skew) / 2)
    return std::nullopt;
  return Error(ErrorCode::unavailable,
               "created_at precedes the duplicate window, but the leader may have an uncommitted reset of "
               "ledger time; retry");
}

}  // namespace lemark
