#include "service/ledger_time_monitor.h"

#include <algorithm>

#include "runtime/timeouts.h"

namespace lemark {
namespace {

// Whether `frame` refuses a transfer that this replica would have executed at `frame_time` and `clock_time`.
bool refuses_transfer_through(const Frame& frame, std::span<const SharedBatch> batches, Timestamp frame_time,
                              Timestamp clock_time) {
  // The other half of the allowance covers the difference between two correct replicas.
  const Timestamp time = frame_time + max_clock_skew.count() / 2;
  const std::vector<TransferResult> results = decode_results(frame.results.get_view());
  auto result = results.begin();
  for (const SharedBatch& batch : batches) {
    for (const BatchItem& item : batch->items) {
      if ((result++)->disposition == Disposition::in_future && item.fields.created_at <= time &&
          item.condition.deadline.value_or(clock_time) >= clock_time)
        return true;
    }
  }
  return false;
}

}  // namespace

LedgerTimeMonitor::LedgerTimeMonitor(Runtime& runtime, const Ledger& ledger, LedgerClock& ledger_clock,
                                     LeaderMonitor& leader_monitor, FrameLog& frame_log)
    : Component(runtime), ledger_(ledger), ledger_clock_(ledger_clock), leader_monitor_(leader_monitor) {
  frame_log.add_frame_observer(*this);
}

void LedgerTimeMonitor::handle_frame(const Frame& frame, std::span<const SharedBatch> batches,
                                     const FrameSummary& summary) {
  const ReplicaId leader = leader_monitor_.get_leader();
  // Without a leader, the frame is from the stored log or a peer's, and shows no member's present time.
  if (leader == no_replica) return;
  if (leader == runtime_.get_self()) return period_.reset();
  const std::span<const MemberTime> member_times = summary.member_times;
  ledger_clock_.record_member_times(member_times);
  const Timestamp wall_time = runtime_.environment.get_wall_time();
  const Duration monotonic_time = runtime_.environment.get_monotonic_time();
  // After a backward step, only the elapsed time shows that the frame lags.
  if (frame.get_clock_time() == 0 && frame.header.ledger_time + 2 * max_clock_skew.count() >=
                                         ledger_clock_.get_max_frame_time(wall_time, monotonic_time))
    return;
  if (!period_ || period_->leader != leader) period_ = {leader};
  const Duration now = runtime_.get_time();
  const Timestamp own_frame_time =
      ledger_clock_.select_frame_time({wall_time, wall_time}, member_times,
                                      ledger_.get_configuration()->duplicate_window_seconds, monotonic_time);
  if (!refuses_transfer_through(frame, batches, own_frame_time, wall_time)) return;
  if (!period_->first_refusal_time) period_->first_refusal_time = now;
  period_->last_refusal_time = now;
}

void LedgerTimeMonitor::handle_tick() {
  if (!period_ || !period_->first_refusal_time || period_->leader != leader_monitor_.get_leader()) return;
  const Duration election_timeout = runtime_.options.election_timeout;
  if (runtime_.get_time() - period_->last_refusal_time >
      election_timeout * timeouts::max_time_refusal_interval) {
    period_->first_refusal_time.reset();
  } else if (period_->last_refusal_time - *period_->first_refusal_time >
             election_timeout * timeouts::ledger_time_complaint) {
    leader_monitor_.send_complaint();
  }
}

}  // namespace lemark
