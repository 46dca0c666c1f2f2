#include "simulation/coverage.h"

#include "model/event_text.h"
#include "model/rules.h"

namespace lemark::simulation {
namespace {

// Each is frequent enough to occur in a few hundred seeds. Scenarios cover the rarer paths.
constexpr std::array required_counters{"barrier_repeated_for_new_quorum",
                                       "catalog_certified",
                                       "client.feed_page",
                                       "client.status_expired",
                                       "client.status_invalid",
                                       "client.status_pending",
                                       "client.transfer_expired",
                                       "configuration_change_finished_by_later_leader",
                                       "configuration_received_from_peer",
                                       "fault.crash_inside_job",
                                       "fault.crash_inside_step",
                                       "fault.reverted_disk",
                                       "fault.stop_on_disk_failure",
                                       "forwarded_batch_answered",
                                       "origin_stream_restarted",
                                       "block_requested",
                                       "frames_sent_from_disk",
                                       "handover_completed",
                                       "handover_for_full_disk",
                                       "handover_for_stalled_disk",
                                       "leader_lost_quorum",
                                       "leader_saw_higher_term",
                                       "log_rolled_back",
                                       "segment_backfilled",
                                       "segment_copy_repaired",
                                       "segment_repaired",
                                       "signer_lost_at_start",
                                       "signer_unused",
                                       "snapshot_installed",
                                       "snapshot_restored",
                                       "snapshot_transfer_failed",
                                       "stored_snapshot_invalid",
                                       "subscribed_to_relay",
                                       "subscribed_without_leader",
                                       "subscription_stalled",
                                       "truncated_below_mark",
                                       "validator.rebuilt_step",
                                       "write_refused_for_full_disk"};

std::vector<Step> list_steps() {
  std::vector<Step> steps;
  for (uint8_t value = 0; model::find_rule(static_cast<Step>(value)) != nullptr; ++value) {
    steps.push_back(static_cast<Step>(value));
  }
  return steps;
}

std::string format_step_counter(Step step) { return "step." + format_step_name(step); }

}  // namespace

Counters collect_counters(SimulatedCluster& cluster) {
  Counters counters = cluster.get_context().get_counters();
  for (const Step step : list_steps()) {
    for (const ReplicaId replica : list_replica_ids(cluster.get_configurations().get_used_replicas())) {
      if (!cluster.has_host(replica)) continue;
      if (const uint64_t count = cluster.get_host(replica).get_step_count(step))
        counters[format_step_counter(step)] += count;
    }
  }
  return counters;
}

std::vector<std::string> list_uncovered_counters(const Counters& counters) {
  std::vector<std::string> names(required_counters.begin(), required_counters.end());
  for (const Step step : list_steps()) {
    if (step == Step::answer_read || step == Step::issue_receipts) continue;  // Only release 1.0 takes them.
    if (step == Step::roll_back_signer) continue;  // A replica records it as a restart.
    // Only real clusters go through a disaster recovery.
    if (step == Step::load_recovery || step == Step::load_earlier_recovery) continue;
    // Only a bad replica causes these.
    if (step != Step::reject_message && step != Step::abandon_checkpoints)
      names.push_back(format_step_counter(step));
  }
  std::erase_if(names, [&](const std::string& name) { return counters.contains(name); });
  return names;
}

}  // namespace lemark::simulation
