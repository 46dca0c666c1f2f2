#include "service/omission_monitor.h"

#include "liveness/omission_timer.h"
#include "runtime/timeouts.h"
#include "service/refusals.h"

namespace lemark {

void OmissionMonitor::send_single_batch(ReplicaId peer, const OpenBatch& open) {
  // A copy of a batch whose client still waits must last until its holder can complain.
  const Duration age =
      open.is_abandoned() ? stream_.get_age(open) : std::min(stream_.get_age(open), clock_.get_wait_time());
  messenger_.send_message(
      peer, AddressedBatch{stream_.get_receiver(), static_cast<uint64_t>(age.count()),
                           open.queued.lookup_index, open.queued.batch->encoded, open.queued.submission_id,
                           link_monitor_.estimate_peer_time(peer)});
}

void OmissionMonitor::resend_batches(OpenBatch& oldest) {
  clock_.postpone_resend();
  stream_.resend_batches();
  if (!oldest.is_waiting()) return;
  if (stream_.get_receiver() == runtime_.get_self())
    return open_batches_.set_group_number(oldest, std::nullopt);
  // A batch from a peer is not passed on again, so that it cannot circulate.
  if (oldest.queued.sender == runtime_.get_self() &&
      clock_.get_wait_time() >= runtime_.options.election_timeout * timeouts::batch_broadcast) {
    for (const ReplicaRecord& replica : ledger_.get_configuration_state()->configuration.replicas) {
      if (replica.id != runtime_.get_self()) send_single_batch(replica.id, oldest);
    }
  } else if (oldest.group_number) {
    send_single_batch(stream_.get_receiver(), oldest);
  }
}

// Small groups that queue on this replica's own uplink cause no notice of a slow link.
bool OmissionMonitor::is_delay_explained() const {
  return clock_.was_log_full() || runtime_.status.replication.is_busy ||
         (stream_.has_large_output() && ordered_flow_.is_flowing(runtime_.get_time()));
}

ReplicaSet OmissionMonitor::get_responsive_followers() const {
  ReplicaSet followers = 0;
  for (ReplicaId peer = 0; peer < max_replica_count; ++peer) {
    if (peer != stream_.get_receiver() && link_monitor_.find_report(peer) != nullptr)
      followers |= to_replica_set(peer);
  }
  return followers;
}

// The leader can claim a slow link, and can restart the stream. It controls neither the probes of its
// followers nor the batch's age, which runs at the rate of a busy ledger meanwhile.
bool OmissionMonitor::is_upload_in_progress(const OpenBatch& oldest) {
  const Duration duration = stream_.get_age(oldest) * busy_timeout_factor;
  return duration < runtime_.options.election_timeout * timeouts::batch_resend_interval ||
         duration < bandwidth_monitor_.poll_upload_timeout(get_responsive_followers(),
                                                           open_batches_.get_totals().sent_bytes);
}

void OmissionMonitor::bypass_slow_link(const OpenBatch& oldest) {
  const Duration election_timeout = runtime_.options.election_timeout;
  if (!oldest.is_waiting() || !oldest.group_number || oldest.queued.sender != runtime_.get_self() ||
      !clock_.is_bypass_due() ||
      runtime_.get_time() < oldest.send_time + election_timeout * timeouts::batch_resend_interval ||
      !runtime_.status.replication.has_slow_origin_link) {
    return;
  }
  const ReplicaId follower = bandwidth_monitor_.poll_fast_receiver(get_responsive_followers());
  if (follower == no_replica) return;
  clock_.postpone_bypass(election_timeout * timeouts::slow_link_bypass_interval);
  send_single_batch(follower, oldest);
}

void OmissionMonitor::time_leader(OpenBatch& oldest, Duration elapsed_time, bool has_slow_link) {
  // A correct leader refuses writes while a majority lacks space, so one of any majority is silent then. It
  // also orders nothing until the first entry of a configuration change has committed.
  const bool is_changing = ledger_.get_configuration_state() != ledger_.get_committed_configuration_state();
  if (!runtime_.status.disk.has_space_for_writes || is_changing) return;
  if (runtime_.status.replication.is_commit_waiting_for_links ||
      (has_slow_link && is_upload_in_progress(oldest)))
    return;
  const int busy_factor = stream_.is_ledger_busy() && is_delay_explained() ? busy_timeout_factor : 1;
  clock_.advance_clock(elapsed_time / busy_factor);
  // Slow syncs make replication busy, so one sync counted here stands for the four of a commit.
  const Duration wait_time = clock_.get_wait_time() - runtime_.status.storage.quorum_sync_duration;
  const Duration election_timeout = runtime_.options.election_timeout;
  if (wait_time > election_timeout * timeouts::batch_complaint) leader_monitor_.send_complaint();
  if (wait_time > election_timeout * timeouts::batch_abandonment) {
    open_batches_.refuse_batch(
        oldest,
        create_refusal({ErrorCode::unavailable, fmt::format("{} does not commit the forwarded batch",
                                                            format_replica_name(stream_.get_receiver()))}));
  }
}

void OmissionMonitor::handle_tick() {
  const ReplicaOptions& options = runtime_.options;
  const Duration now = runtime_.get_time();
  const Duration elapsed_time = now - std::exchange(last_tick_time_, now);
  ordered_flow_.record_total(open_batches_.get_committed_bytes(), now, options.election_timeout);
  if (log_.count_uncommitted_entries() >= options.max_uncommitted_entry_count) clock_.record_full_log();
  OpenBatch* oldest = stream_.find_oldest_batch();
  const ReplicaId leader = leader_monitor_.get_leader();
  if (oldest == nullptr || leader == no_replica || leader != stream_.get_receiver()) return;

  const bool has_slow_link = stream_.is_waiting_for_links();
  // Each copy would lengthen the queues of the slow links.
  if (has_slow_link && clock_.get_wait_time() < options.election_timeout * timeouts::slow_link_resend)
    clock_.postpone_resend();
  if (clock_.is_resend_due()) resend_batches(*oldest);
  if (leader == runtime_.get_self()) return;
  if (has_slow_link && !runtime_.status.replication.is_commit_waiting_for_links) bypass_slow_link(*oldest);
  if (open_batches_.get_totals().sent_bytes > 0) group_sender_.probe_stream();
  time_leader(*oldest, elapsed_time, has_slow_link);
}

}  // namespace lemark
