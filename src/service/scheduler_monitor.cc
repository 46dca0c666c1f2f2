#include "service/scheduler_monitor.h"

#include "runtime/timeouts.h"

namespace lemark {

void SchedulerMonitor::handle_tick() {
  const SchedulerStatus status = ledger_.get_scheduler_status();
  const ReplicaId leader = leader_monitor_.get_leader();
  // The leader's elapsed time can lead this replica's by a commit's delay.
  const Timestamp max_clock_time =
      max_clock_skew.count() + ledger_clock_.get_max_frame_time(runtime_.environment.get_wall_time(),
                                                                runtime_.environment.get_monotonic_time());
  const bool has_progressed =
      leader != leader_ || (status.run_count != run_count_ && status.clock_time <= max_clock_time);
  leader_ = leader;
  run_count_ = status.run_count;
  // A correct leader appends nothing while disks are full, or until a configuration change has committed.
  const bool is_run_due = status.open_payment_count > 0 && leader != no_replica &&
                          leader != runtime_.get_self() && runtime_.status.disk.has_space_for_writes &&
                          !ledger_.get_configuration_state()->pending;
  if (has_progressed || !is_run_due) wait_start_time_ = runtime_.get_time();
  if (runtime_.get_time() - wait_start_time_ >
      std::chrono::seconds(1) + runtime_.options.election_timeout * timeouts::scheduler_complaint)
    leader_monitor_.send_complaint();
}

}  // namespace lemark
