#include "service/intake.h"

#include <algorithm>
#include <unordered_set>

#include "pipeline/group_inbox.h"
#include "runtime/timeouts.h"

namespace lemark {
namespace {

// While slow links explain the wait, wait_time_ runs this many times more slowly, and nothing is sent again
// before slow_link_resend_timeout, because each copy would lengthen the queues of those links.
constexpr int slow_link_timeout_factor = 8;
// Copies of fewer bytes are harmless, so the leader's claim of a slow link does not delay them.
constexpr size_t min_slow_link_bytes = size_t{32} << 10;

SubmitUpdate create_refusal(Error error) { return {.error = std::move(error), .is_final = true}; }

SubmitUpdate create_stale_lookup_refusal() {
  SubmitUpdate refusal = create_refusal(
      {ErrorCode::unavailable, "a reference of the batch may have been used after lookup_index"});
  refusal.is_lookup_stale = true;
  return refusal;
}

Error create_full_disk_error() {
  return {ErrorCode::unavailable, "writes are refused because the replicas' disks are nearly full"};
}

std::optional<Error> find_member_error(const Configuration& configuration, const SignedBatch& batch) {
  if (is_batch_authorized(configuration, batch)) return std::nullopt;
  return Error(
      ErrorCode::permission_denied,
      fmt::format("the batch is not signed by the current key of an active member {}", batch.member));
}

bool is_abandoned(const OpenBatch& open) {
  return std::ranges::all_of(open.submissions, [](const Submission& submission) {
    return submission.is_cancelled && *submission.is_cancelled;
  });
}

bool is_cancelled(const OpenBatch& open) { return !open.submissions.empty() && is_abandoned(open); }

}  // namespace

// A follower that lags would set its clients' latency, which the quorum otherwise hides.
bool Intake::accepts_submissions(bool may_forward) const {
  if (runtime_.status.fork.has_proof) return false;
  if (proposer_.accepts_batches()) return true;
  const bool is_lagging = log_.get_highest_certified_id() > consensus_.get_commit_id() &&
                          commit_lag_.get_duration() > runtime_.options.election_timeout / 2;
  return may_forward && !consensus_.is_recovering() && !is_lagging &&
         !runtime_.status.log.is_outdated(consensus_.get_last_id()) &&
         (leader_monitor_.get_leader() != no_replica || runtime_.get_time() < leader_deadline_);
}

SubmitUpdate Intake::create_redirection() const {
  const ReplicaId leader = leader_monitor_.get_leader();
  return {
      .error = Error(ErrorCode::not_leader, format_replica_name(runtime_.get_self()) + " is not the leader"),
      .leader_hint = leader != no_replica ? leader : leadership_.get_successor(),
      .is_final = true};
}

std::optional<Error> Intake::find_admission_error(const SignedBatch& batch) const {
  if (batch.get_version() > frame_log_.get_format_version()) {
    return Error(ErrorCode::unavailable,
                 fmt::format("not every replica reads batch version {} yet", batch.get_version()));
  }
  if (!runtime_.status.disk.has_space_for_writes || runtime_.get_time() < full_disk_deadline_) {
    runtime_.environment.increment_counter("write_refused_for_full_disk");
    return create_full_disk_error();
  }
  const size_t waiting_bytes = open_batches_.get_waiting_bytes(batch.member);
  if (waiting_bytes < runtime_.options.max_member_queue_bytes) return std::nullopt;
  runtime_.environment.increment_counter("write_refused_for_overload");
  return Error(ErrorCode::overloaded,
               fmt::format("{} bytes from {} are waiting", waiting_bytes, batch.member));
}

void Intake::submit_batch(Submission submission, const BatchLookup& lookup) {
  if (!accepts_submissions(submission.may_forward)) return submission.callback(create_redirection());
  const SignedBatch& batch = *submission.batch;
  if (auto error = find_member_error(ledger_.get_configuration_state()->configuration, batch))
    return submission.callback(create_refusal(std::move(*error)));
  if (const auto open = open_batches_.find_batch(batch)) {
    queue_.add_retry(open, submission.stream_number);
    if (batch.signature_commitment != open->queued.batch->signature_commitment)
      open_batches_.record_replay(submission.batch, submission.lookup_index);
    return open->submissions.push_back(std::move(submission));
  }
  if (const auto results = ledger_.find_originals(batch, consensus_.get_commit_id().index, lookup)) {
    open_batches_.record_replay(submission.batch, submission.lookup_index, /*is_committed=*/true);
    return batch_answers_.answer_committed_batch(std::move(submission), {*results});
  }
  if (auto error = find_admission_error(batch)) return submission.callback(create_refusal(std::move(*error)));

  if (!batch.salt_seed && batch.items.size() > 1)
    runtime_.environment.increment_counter("unsalted_batch_admitted");
  const QueuedBatch queued{submission.batch, runtime_.get_self(), submission.lookup_index,
                           open_batches_.create_submission_id()};
  OpenBatch& open = enqueue_batch(queued, submission.stream_number);
  open.submissions.push_back(std::move(submission));
}

// The peer waits to see the batch in its log, so even a committed one is ordered again.
void Intake::forward_batch(const QueuedBatch& queued, ReplicaId leader, Duration age) {
  const size_t max_batch_count = proposer_.accepts_batches() ? forwarding_window_batch_count : 1;
  const SignedBatch& batch = *queued.batch;
  if (leader != get_leader() || !accepts_submissions(true) ||
      open_batches_.get_batch_count(queued.sender) >= max_batch_count || open_batches_.find_batch(batch) ||
      find_member_error(*ledger_.get_configuration(), batch) || find_admission_error(batch)) {
    return;
  }
  if (!proposer_.accepts_batches()) {
    Duration& next_forward_time = next_forward_times_.at(queued.sender);
    if (runtime_.get_time() < next_forward_time)
      return runtime_.environment.increment_counter("forwarded_batch_dropped");
    next_forward_time =
        runtime_.get_time() + runtime_.options.election_timeout * timeouts::min_batch_forward_interval;
  }
  enqueue_batch(queued, queued.sender).delivery = create_delivery(leader, age);
}

ReplicaId Intake::get_leader() const {
  return proposer_.accepts_batches() ? runtime_.get_self() : leader_monitor_.get_leader();
}

OpenBatch& Intake::enqueue_batch(const QueuedBatch& queued, uint8_t stream_number) {
  const auto open = open_batches_.add_batch(queued);
  queue_.push_batch(open, stream_number);
  runtime_.request_progress();
  return *open;
}

void Intake::redirect_batches() {
  while (auto open = queue_.pop_batch([](const MemberUsage& /*usage*/) { return true; }))
    window_.push_back(std::move(open));
  const SubmitUpdate redirection = create_redirection();
  for (const auto& open : std::exchange(window_, {})) open_batches_.refuse_batch(*open, redirection);
  next_send_offset_ = 0;
  wait_time_ = {};
}

// Only a log that has reached the leader's term shows which batches the leader already has.
ReplicaId Intake::select_leader() const {
  if (proposer_.accepts_batches()) return runtime_.get_self();
  return consensus_.get_last_id().term == consensus_.get_term() ? leader_monitor_.get_leader() : no_replica;
}

void Intake::restart_stream(uint64_t first_group_number) {
  refuse_unrepeatable_batches();
  group_sender_.start_stream(stream_.first, stream_.second);
  for (const auto& open : window_) {
    const bool is_delivered = open->group_number && *open->group_number < first_group_number;
    open_batches_.set_group_number(*open, is_delivered ? std::optional<uint64_t>(0) : std::nullopt);
  }
  next_send_offset_ = 0;
}

void Intake::handle_message(const Cause& cause, const GroupRequest& message) {
  if (cause.sender != stream_.first || message.stream_id != group_sender_.get_stream_id()) return;
  runtime_.environment.increment_counter("origin_stream_restarted");
  restart_stream(message.next_sequence + 1);
  if (!message.is_disk_full) return;
  // The oldest batch stays, so that a leader which only claims this is replaced.
  full_disk_deadline_ = runtime_.get_time() + runtime_.options.election_timeout;
  for (const auto& open : window_) {
    if (open != window_.front() && open->is_waiting() && !open->group_number)
      open_batches_.refuse_batch(*open, create_refusal(create_full_disk_error()));
  }
}

bool Intake::has_stream_capacity() const {
  return open_batches_.get_totals().sent_bytes < origin_window_bytes;
}

// The leader takes an origin's batches in order. So a backlog stays here, where members take turns and
// cancelled batches are dropped.
OpenBatches::SharedOpenBatch Intake::dequeue_batch() {
  const OpenBytes& totals = open_batches_.get_totals();
  // The leader executes its own batches at once. Their replication delays only other origins.
  const size_t used_bytes = consensus_.is_leader() && !open_batches_.has_other_origins()
                                ? totals.sent_bytes
                                : totals.in_flight_bytes;
  const CongestionWindow& congestion_window = open_batches_.get_congestion_window();
  const size_t limit_bytes = congestion_window.get_limit_bytes();
  const bool has_capacity =
      used_bytes < limit_bytes || congestion_window.is_burst(used_bytes + queue_.get_byte_count());
  const size_t share_bytes = limit_bytes / (queue_.get_member_count() + 1);
  return queue_.pop_batch([&](const MemberUsage& usage) {
    return (has_capacity || usage.in_flight_bytes < share_bytes) &&
           usage.repayment_time <= last_tick_time_ + max_waste_debt;
  });
}

bool Intake::precedes_snapshot(std::optional<LogIndex> lookup_index) const {
  return lookup_index &&
         (*lookup_index & ~variants_only_flag) <
             (is_full_lookup(lookup_index) ? ledger_.get_stored_index() : ledger_.get_variant_base_index());
}

void Intake::send_batch(const OpenBatches::SharedOpenBatch& shared_open) {
  OpenBatch& open = *shared_open;
  if (!open.is_waiting() || open.group_number) return;
  // Clients give up before the complaint timeout, so the oldest batch stays while this leader is timed.
  const bool is_timed = &open == window_.front().get() && wait_time_ > Duration::zero() &&
                        runtime_.status.disk.has_space_for_writes;
  const bool is_leader_new = !open.delivery || open.delivery->leader != stream_.first;
  if ((!is_timed && is_cancelled(open)) || (is_leader_new && is_abandoned(open)) || has_expired(open))
    return drop_abandoned_batch(open);
  if (open.queued.sender == runtime_.get_self()) {
    if (auto results = ledger_.find_originals(*open.queued.batch, consensus_.get_last_id().index))
      return open_batches_.adopt_originals(shared_open, std::move(*results));
  }
  if (precedes_snapshot(open.queued.lookup_index))
    return open_batches_.refuse_batch(open, create_stale_lookup_refusal());
  open.send_time = runtime_.get_time();
  open.delivery = create_delivery(stream_.first, is_leader_new ? Duration::zero() : get_age(open));
  const uint64_t deadline_milliseconds = compute_deadline(open);
  for (SharedBatch& replay : open_batches_.charge_predecessors(open)) {
    runtime_.environment.increment_counter("replay_sent_for_successor");
    group_sender_.send_batch({std::move(replay), runtime_.get_self()}, deadline_milliseconds);
  }
  open_batches_.set_group_number(open, group_sender_.send_batch(open.queued, deadline_milliseconds) + 1);
}

void Intake::send_waiting_batches() {
  while (has_stream_capacity()) {
    if (next_send_offset_ == window_.size()) {
      auto open = dequeue_batch();
      if (!open) return;
      if (window_.empty())
        next_resend_time_ =
            runtime_.get_time() + runtime_.options.election_timeout * timeouts::batch_resend_interval;
      open->initial_service_time = service_time_;
      window_.push_back(std::move(open));
    }
    send_batch(window_[next_send_offset_++]);
  }
}

// The leader drops these without a message.
void Intake::refuse_unorderable_batches() {
  constexpr size_t max_checked_batch_count = 256;
  const Configuration& configuration = ledger_.get_configuration_state()->configuration;
  const Duration overdue_time = runtime_.get_time() - runtime_.options.heartbeat_interval;
  size_t checked_batch_count = 0;
  for (const auto& open : window_) {
    if (!open->is_waiting()) continue;
    if (open->send_time > overdue_time || ++checked_batch_count > max_checked_batch_count) return;
    const auto& [batch, sender, lookup_index, submission_id] = open->queued;
    if (auto error = find_member_error(configuration, *batch)) {
      open_batches_.refuse_batch(*open, create_refusal(std::move(*error)));
    } else if (lookup_index && ledger_.is_lookup_stale(*batch, *lookup_index)) {
      // A snapshot is no fault of the member, and a debt would delay its next batches until the next
      // snapshot.
      if (!precedes_snapshot(lookup_index)) open_batches_.charge_wasted_bytes(*open, batch->encoded.size());
      open_batches_.refuse_batch(*open, create_stale_lookup_refusal());
    }
  }
}

OpenBatch::Delivery Intake::create_delivery(ReplicaId leader, Duration age) const {
  return {leader, consensus_.get_term(), ledger_.get_configuration_state()->configuration.number,
          age_time_ - age};
}

Duration Intake::get_age(const OpenBatch& open) const {
  return open.delivery ? age_time_ - open.delivery->initial_age_time : Duration::zero();
}

bool Intake::has_expired(const OpenBatch& open) const {
  return get_age(open) > runtime_.options.election_timeout * timeouts::batch_abandonment &&
         is_abandoned(open);
}

uint64_t Intake::compute_deadline(const OpenBatch& open) const {
  const std::optional<uint64_t> leader_time = link_monitor_.estimate_peer_time(stream_.first);
  if (!leader_time) return UINT64_MAX;
  const Duration age = is_abandoned(open) ? get_age(open) : Duration::zero();
  const Duration lifetime =
      (runtime_.options.election_timeout * timeouts::batch_abandonment - age) * busy_timeout_factor;
  return *leader_time + std::chrono::duration_cast<std::chrono::milliseconds>(lifetime).count();
}

void Intake::drop_abandoned_batch(OpenBatch& open) {
  if (!open.submissions.empty()) runtime_.environment.increment_counter("cancelled_batch_dropped");
  open_batches_.refuse_batch(
      open, create_refusal({ErrorCode::unavailable, open.delivery
                                                        ? "the batch was cancelled; it may still execute"
                                                        : "the batch was cancelled before it was ordered"}));
}

// A correct leader drops a batch if its lookup is stale or its member suspended, orders the later ones, and
// drops it again while that state lasts. After that, the batch would execute behind its successors. Any other
// overtaken batch stays, or a leader could restart its timeout by resigning and winning again.
void Intake::refuse_unrepeatable_batches() {
  const OpenBatch::Delivery current = create_delivery(stream_.first, {});
  std::unordered_set<const MemberUsage*> executed_members;
  for (auto entry = window_.rbegin(); entry != window_.rend(); ++entry) {
    OpenBatch& open = **entry;
    if (open.execution) executed_members.insert(&open.usage);
    if (!open.is_waiting() || !open.delivery) continue;
    const bool has_state_changed =
        open.delivery->configuration_number != current.configuration_number ||
        (is_full_lookup(open.queued.lookup_index) && open.delivery->term != current.term);
    if (open.delivery->leader != current.leader && is_abandoned(open)) {
      drop_abandoned_batch(open);
    } else if (const auto index = open.queued.lookup_index;
               index && (*index & ~variants_only_flag) < ledger_.get_stored_index()) {
      // A leader that has started from that snapshot lacks the variants before it, although this replica has
      // them.
      open_batches_.refuse_batch(open, create_stale_lookup_refusal());
    } else if (has_state_changed && executed_members.contains(&open.usage)) {
      runtime_.environment.increment_counter("overtaken_batch_refused");
      open_batches_.refuse_batch(
          open, create_refusal({ErrorCode::unavailable, "the leader has ordered a later batch instead"}));
    }
  }
}

void Intake::send_single_batch(ReplicaId peer, const OpenBatch& open) {
  // A copy of a batch whose client still waits must last until its holder can complain.
  const Duration age = is_abandoned(open) ? get_age(open) : std::min(get_age(open), wait_time_);
  messenger_.send_message(
      peer, AddressedBatch{stream_.first, static_cast<uint64_t>(age.count()), open.queued.lookup_index,
                           open.queued.batch->encoded, open.queued.submission_id,
                           link_monitor_.estimate_peer_time(peer)});
}

void Intake::resend_batches() {
  next_resend_time_ =
      runtime_.get_time() + runtime_.options.election_timeout * timeouts::batch_resend_interval;
  // A busy leader probably still has the batches, and each copy would be stored.
  if (runtime_.get_time() >= busy_deadline_) {
    restart_stream(0);
  } else {
    refuse_unrepeatable_batches();
  }
  next_send_offset_ = 0;
  OpenBatch& oldest = *window_.front();
  if (!oldest.is_waiting()) return;
  if (stream_.first == runtime_.get_self()) return open_batches_.set_group_number(oldest, std::nullopt);
  // A batch from a peer is not passed on again, so that it cannot circulate.
  if (oldest.queued.sender == runtime_.get_self() &&
      wait_time_ >= runtime_.options.election_timeout * timeouts::batch_broadcast) {
    for (const ReplicaRecord& replica : ledger_.get_configuration_state()->configuration.replicas) {
      if (replica.id != runtime_.get_self()) send_single_batch(replica.id, oldest);
    }
  } else if (oldest.group_number) {
    send_single_batch(stream_.first, oldest);
  }
}

bool Intake::is_waiting_for_links() const {
  return runtime_.status.replication.is_commit_waiting_for_links ||
         (!window_.empty() && window_.front()->queued.sender == runtime_.get_self() &&
          open_batches_.get_totals().sent_bytes >= min_slow_link_bytes &&
          runtime_.status.replication.has_slow_origin_link);
}

// Small groups that queue on this replica's own uplink cause no notice of a slow link.
bool Intake::is_delay_explained() const {
  return was_log_full_ || runtime_.status.replication.is_busy ||
         (open_batches_.get_totals().sent_bytes >= min_slow_link_bytes &&
          ordered_flow_.is_flowing(runtime_.get_time()));
}

void Intake::bypass_slow_link() {
  const OpenBatch& oldest = *window_.front();
  const Duration now = runtime_.get_time();
  const Duration election_timeout = runtime_.options.election_timeout;
  if (!oldest.is_waiting() || !oldest.group_number || oldest.queued.sender != runtime_.get_self() ||
      now < std::max(next_bypass_time_,
                     oldest.send_time + election_timeout * timeouts::batch_resend_interval) ||
      !runtime_.status.replication.has_slow_origin_link) {
    return;
  }
  ReplicaSet followers = 0;
  for (ReplicaId peer = 0; peer < max_replica_count; ++peer) {
    if (peer != stream_.first && link_monitor_.find_report(peer) != nullptr)
      followers |= to_replica_set(peer);
  }
  const ReplicaId follower = bandwidth_monitor_.poll_fast_receiver(followers);
  if (follower == no_replica) return;
  next_bypass_time_ = now + election_timeout * timeouts::slow_link_resend * slow_link_timeout_factor;
  send_single_batch(follower, oldest);
}

void Intake::handle_tick() {
  const ReplicaOptions& options = runtime_.options;
  const Duration now = runtime_.get_time();
  const Duration elapsed_time = now - std::exchange(last_tick_time_, now);
  const LogIndex commit_index = consensus_.get_commit_id().index;
  const bool has_slow_link = is_waiting_for_links();
  ordered_flow_.record_total(open_batches_.get_committed_bytes(), now, options.election_timeout);
  if (std::exchange(observed_commit_index_, commit_index) != commit_index ||
      log_.count_uncommitted_entries() > 0 || has_slow_link) {
    busy_deadline_ = now + options.election_timeout * timeouts::batch_resend_interval;
  }
  was_log_full_ = was_log_full_ || log_.count_uncommitted_entries() >= options.max_uncommitted_entry_count;
  const ReplicaId leader = leader_monitor_.get_leader();
  if (leader != no_replica) leader_deadline_ = now + options.election_timeout * timeouts::origin_leader_wait;
  if (leader == runtime_.get_self() && !leadership_.has_disk_space())
    full_disk_deadline_ = now + options.heartbeat_interval;
  const Duration counted_time = now < busy_deadline_ ? elapsed_time / busy_timeout_factor : elapsed_time;
  age_time_ += counted_time;
  for (const auto& open : window_) {
    if (open->is_waiting() && has_expired(*open)) drop_abandoned_batch(*open);
  }
  if (window_.empty() || leader == no_replica || leader != stream_.first) return;
  refuse_unorderable_batches();
  if (has_slow_link && wait_time_ < options.election_timeout * timeouts::slow_link_resend)
    next_resend_time_ = now + options.election_timeout * timeouts::batch_resend_interval;
  if (now >= next_resend_time_) resend_batches();
  if (leader == runtime_.get_self()) return;

  if (has_slow_link && !runtime_.status.replication.is_commit_waiting_for_links) bypass_slow_link();
  if (open_batches_.get_totals().sent_bytes > 0) group_sender_.probe_stream();
  // A correct leader refuses writes while a majority lacks space, so one of any majority is silent then. It
  // also orders nothing until the first entry of a configuration change has committed.
  const bool is_changing = ledger_.get_configuration_state() != ledger_.get_committed_configuration_state();
  if (!runtime_.status.disk.has_space_for_writes || is_changing) return;
  Duration waited_time = is_delay_explained() ? counted_time : elapsed_time;
  if (has_slow_link) waited_time = elapsed_time / slow_link_timeout_factor;
  service_time_ += waited_time;
  wait_time_ += waited_time;
  if (wait_time_ > options.election_timeout * timeouts::batch_complaint) leader_monitor_.send_complaint();
  if (wait_time_ > options.election_timeout * timeouts::batch_abandonment) {
    open_batches_.refuse_batch(
        *window_.front(),
        create_refusal({ErrorCode::unavailable,
                        fmt::format("{} does not commit the forwarded batch", format_replica_name(leader))}));
  }
}

// Every batch is timed from its sending, or a leader could order just one per timeout. Only a full log, which
// stops a correct leader too, restarts the time.
void Intake::remove_finished_batches() {
  if (window_.empty() || !window_.front()->is_finished) return;
  for (; !window_.empty() && window_.front()->is_finished; window_.pop_front()) {
    if (next_send_offset_ > 0) --next_send_offset_;
  }
  if (std::exchange(was_log_full_, false) || window_.empty()) {
    wait_time_ = {};
  } else {
    wait_time_ = std::min(wait_time_, service_time_ - window_.front()->initial_service_time);
  }
  next_resend_time_ =
      runtime_.get_time() + runtime_.options.election_timeout * timeouts::batch_resend_interval;
  next_bypass_time_ = std::min(next_bypass_time_, next_resend_time_);
}

void Intake::make_progress() {
  const bool is_leading = proposer_.accepts_batches();
  if (std::exchange(was_leading_, is_leading) && !is_leading) {
    stream_.first = no_replica;
    // What has committed gets its receipts, and not a redirection.
    open_batches_.make_progress();
    open_batches_.refuse_submissions([](const Submission& submission) { return !submission.may_forward; },
                                     create_redirection());
  }
  if (window_.empty() && queue_.empty()) return;
  // Batches outlast an election, or a leader could restart their timeout by resigning and winning again.
  const bool has_leader = is_leading || leader_monitor_.get_leader() != no_replica;
  if (consensus_.is_recovering() || (!has_leader && runtime_.get_time() >= leader_deadline_))
    return redirect_batches();

  remove_finished_batches();
  const std::pair stream(select_leader(), consensus_.get_term());
  if (stream.first == no_replica) return;
  if (stream.first != stream_.first) wait_time_ = {};
  if (std::exchange(stream_, stream) != stream) restart_stream(0);
  send_waiting_batches();
}

}  // namespace lemark
