#include "service/leader_stream.h"

#include <algorithm>
#include <unordered_set>

#include "liveness/omission_timer.h"
#include "pipeline/group_inbox.h"
#include "runtime/timeouts.h"
#include "service/refusals.h"

namespace lemark {
namespace {

SubmitUpdate create_stale_lookup_refusal() {
  SubmitUpdate refusal = create_refusal(
      {ErrorCode::unavailable, "a reference of the batch may have been used after lookup_index"});
  refusal.is_lookup_stale = true;
  return refusal;
}

// A joined submission without a position must not get out_of_order.
bool checks_predecessor(const OpenBatch& open, bool follows_dropped_batch) {
  return (follows_dropped_batch || std::ranges::any_of(open.submissions, &Submission::checks_predecessor)) &&
         std::ranges::all_of(open.submissions, [](const Submission& submission) {
           return submission.batch->stream.has_value();
         });
}

bool is_cancelled(const OpenBatch& open) { return !open.submissions.empty() && open.is_abandoned(); }

}  // namespace

SubmitUpdate LeaderStream::create_redirection() const {
  const ReplicaId leader = leader_monitor_.get_leader();
  return {
      .error = Error(ErrorCode::not_leader, format_replica_name(runtime_.get_self()) + " is not the leader"),
      .leader_hint = leader != no_replica ? leader : leadership_.get_successor(),
      .is_final = true};
}

OpenBatch& LeaderStream::enqueue_batch(const QueuedBatch& queued, uint8_t stream_number) {
  const auto open = open_batches_.add_batch(queued);
  queue_.push_batch(open, stream_number);
  runtime_.request_progress();
  return *open;
}

void LeaderStream::add_retry(const OpenBatches::SharedOpenBatch& open, uint8_t stream_number) {
  queue_.add_retry(open, stream_number);
}

// A member's only waiting batch can overtake nothing, and it stays so that the leader's timeout continues.
bool LeaderStream::try_drop_for_retry(OpenBatch& open, const SignedBatch& retry) {
  if (!open.is_waiting() || !open.is_abandoned() ||
      retry.signature_commitment == open.queued.batch->signature_commitment)
    return false;
  if (open.queued.sender == runtime_.get_self() && open.usage.waiting_bytes == open.get_total_bytes())
    return false;
  if (open.group_number) open_batches_.charge_wasted_bytes(open, open.queued.batch->encoded.size());
  drop_abandoned_batch(open);
  return true;
}

void LeaderStream::redirect_batches() {
  while (auto open = queue_.pop_any_batch()) window_.push_back(std::move(open));
  const SubmitUpdate redirection = create_redirection();
  for (const auto& open : std::exchange(window_, {})) open_batches_.refuse_batch(*open, redirection);
  next_send_offset_ = 0;
  omission_clock_.reset_wait_time();
}

// The oldest batch stays without a client, or a leader could omit it, and evade the complaint by sending this
// origin its frames late.
void LeaderStream::redirect_waiting_clients() {
  // The lag is then probably that batch's own frame, and another upload would take longer.
  const OpenBatch* oldest = find_oldest_batch();
  if (oldest != nullptr && oldest->is_waiting() && oldest->get_total_bytes() >= min_slow_link_bytes &&
      runtime_.status.replication.has_slow_origin_link) {
    return;
  }
  const SubmitUpdate redirection = create_redirection();
  const auto redirect_batch = [&](OpenBatch& open) {
    if (!open.is_waiting() || open.submissions.empty()) return;
    runtime_.environment.increment_counter("batch_redirected_for_lag");
    if (&open != oldest) return open_batches_.refuse_batch(open, redirection);
    for (const Submission& submission : std::exchange(open.submissions, {})) submission.callback(redirection);
  };
  for (const auto& open : window_) redirect_batch(*open);
  while (const auto open = queue_.pop_any_batch()) {
    redirect_batch(*open);
    open->initial_service_time = omission_clock_.get_service_time();
    window_.push_back(open);
  }
}

// Only entries that the quorum has committed count, so a slow quorum is no lag.
void LeaderStream::measure_lag() {
  const Duration now = runtime_.get_time();
  const EntryId certified_id = log_.get_highest_certified_id();
  const Duration max_lag = runtime_.options.election_timeout / 2;
  // The ticks of twice max_lag suffice.
  if (lag_samples_.size() > static_cast<size_t>(8 * max_lag / runtime_.options.heartbeat_interval))
    lag_samples_.pop_front();
  lag_samples_.emplace_back(now, certified_id);
  while (!lag_samples_.empty() && (lag_samples_.front().second <= consensus_.get_commit_id() ||
                                   lag_samples_.front().second > certified_id))
    lag_samples_.pop_front();
  const Duration lag = lag_samples_.empty() ? Duration() : now - lag_samples_.front().first;
  is_lagging_ = !proposer_.accepts_batches() && lag > (is_lagging_ ? max_lag / 2 : max_lag);
}

bool LeaderStream::expects_leader() const {
  return leader_monitor_.get_leader() != no_replica || runtime_.get_time() < leader_deadline_;
}

// Only a log that has reached the leader's term shows which batches the leader already has. That also
// holds for a candidate's own batches, since it discards its unsigned tail when it wins.
ReplicaId LeaderStream::select_leader() const {
  if (consensus_.get_last_id().term != consensus_.get_term()) return no_replica;
  return consensus_.is_leader() ? runtime_.get_self() : leader_monitor_.get_leader();
}

void LeaderStream::restart_stream(uint64_t first_group_number) {
  refuse_unrepeatable_batches();
  group_sender_.start_stream(stream_.first, stream_.second);
  for (const auto& open : window_) {
    const bool is_delivered = open->group_number && *open->group_number < first_group_number;
    open_batches_.set_group_number(*open, is_delivered ? std::optional<uint64_t>(0) : std::nullopt);
  }
  next_send_offset_ = 0;
}

void LeaderStream::handle_message(const Cause& cause, const GroupRequest& message) {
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

bool LeaderStream::has_stream_capacity() const {
  return open_batches_.get_totals().sent_bytes < origin_window_bytes;
}

// The leader takes an origin's batches in order. So a backlog stays here, where members take turns and
// cancelled batches are dropped.
OpenBatches::SharedOpenBatch LeaderStream::dequeue_batch() {
  const OpenBytes& totals = open_batches_.get_totals();
  // The leader executes its own batches at once. Their replication delays only other origins.
  const size_t used_bytes = consensus_.is_leader() && !open_batches_.has_other_origins()
                                ? totals.sent_bytes
                                : open_batches_.count_window_bytes();
  const CongestionWindow& congestion_window = open_batches_.get_congestion_window();
  const size_t limit_bytes = congestion_window.get_limit_bytes();
  const bool has_capacity =
      used_bytes < limit_bytes || congestion_window.is_burst(used_bytes + queue_.get_byte_count());
  const size_t share_bytes = limit_bytes / (open_batches_.get_member_count() + 1);
  // Each of many members could otherwise have a batch in flight that is far larger than its share.
  const bool may_exceed_share = used_bytes < max_window_multiple * limit_bytes;
  // Any other change that makes a skipped member eligible takes effect at the next tick.
  const std::tuple conditions(has_capacity, may_exceed_share, open_batches_.get_committed_bytes(),
                              last_tick_time_);
  if (std::exchange(dequeue_conditions_, conditions) != conditions) queue_.resume_members();
  return queue_.pop_batch([&](const MemberUsage& usage) {
    const size_t unsent_bytes = may_exceed_share ? 0 : usage.waiting_bytes - usage.sent_bytes;
    return (has_capacity || usage.in_flight_bytes + unsent_bytes < share_bytes) &&
           usage.repayment_time <= last_tick_time_ + max_waste_debt;
  });
}

bool LeaderStream::precedes_snapshot(std::optional<LogIndex> lookup_index) const {
  return lookup_index &&
         (*lookup_index & ~variants_only_flag) <
             (is_full_lookup(lookup_index) ? ledger_.get_stored_index() : ledger_.get_variant_base_index());
}

void LeaderStream::send_batch(const OpenBatches::SharedOpenBatch& shared_open) {
  OpenBatch& open = *shared_open;
  if (!open.is_waiting() || open.group_number) return;
  // Clients give up before the complaint timeout, so the oldest batch stays while this leader is timed.
  const bool is_timed = &open == window_.front().get() &&
                        omission_clock_.get_wait_time() > Duration::zero() &&
                        runtime_.status.disk.has_space_for_writes;
  const bool is_leader_new = !open.delivery || open.delivery->leader != stream_.first;
  if ((!is_timed && is_cancelled(open)) || (is_leader_new && open.is_abandoned()) || has_expired(open))
    return drop_abandoned_batch(open);
  open_batches_.replace_abandoned_signature(open);
  if (open.queued.sender == runtime_.get_self()) {
    if (auto results = ledger_.find_originals(*open.queued.batch, consensus_.get_last_id().index))
      return open_batches_.adopt_originals(shared_open, std::move(*results));
  }
  if (precedes_snapshot(open.queued.lookup_index))
    return open_batches_.refuse_batch(open, create_stale_lookup_refusal());
  std::vector<SharedBatch> replays = open_batches_.charge_predecessors(open);
  const SignedBatch& first_batch = replays.empty() ? *open.queued.batch : *replays.front();
  if (!open.delivery && checks_predecessor(open, dropped_positions_.contains_predecessor(first_batch)) &&
      open_batches_.lacks_predecessor(first_batch)) {
    runtime_.environment.increment_counter("batch_refused_out_of_order");
    dropped_positions_.add_batch(*open.queued.batch);
    return open_batches_.refuse_batch(open, create_out_of_order_refusal(open.queued.batch->items.size()));
  }
  open.send_time = runtime_.get_time();
  for (const Submission& submission : open.submissions) {
    if (submission.ticket) submission.ticket->record_departure(runtime_.environment.get_monotonic_time());
  }
  open.delivery = create_delivery(stream_.first, is_leader_new ? Duration::zero() : get_age(open));
  const uint64_t deadline_milliseconds = compute_deadline(open);
  for (SharedBatch& replay : replays) {
    runtime_.environment.increment_counter("replay_sent_for_successor");
    group_sender_.send_batch({std::move(replay), runtime_.get_self()}, deadline_milliseconds);
  }
  open_batches_.set_group_number(open, group_sender_.send_batch(open.queued, deadline_milliseconds) + 1);
}

void LeaderStream::send_waiting_batches() {
  LEMARK_CHECK(consensus_.get_last_id().term == stream_.second,
               "the log ends in term {}, but the stream is for term {}", consensus_.get_last_id().term,
               stream_.second);
  while (has_stream_capacity()) {
    if (next_send_offset_ == window_.size()) {
      auto open = dequeue_batch();
      if (!open) return;
      if (window_.empty()) omission_clock_.postpone_resend();
      open->initial_service_time = omission_clock_.get_service_time();
      window_.push_back(std::move(open));
    }
    send_batch(window_[next_send_offset_++]);
  }
}

// The leader drops these without a message.
void LeaderStream::refuse_unorderable_batches() {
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

OpenBatch::Delivery LeaderStream::create_delivery(ReplicaId leader, Duration age) const {
  return {leader, consensus_.get_term(), ledger_.get_configuration_state()->configuration.number,
          age_time_ - age};
}

Duration LeaderStream::get_age(const OpenBatch& open) const {
  return open.delivery ? age_time_ - open.delivery->initial_age_time : Duration::zero();
}

bool LeaderStream::has_expired(const OpenBatch& open) const {
  return get_age(open) > runtime_.options.election_timeout * timeouts::batch_abandonment &&
         open.is_abandoned();
}

uint64_t LeaderStream::compute_deadline(const OpenBatch& open) const {
  const std::optional<uint64_t> leader_time = link_monitor_.estimate_peer_time(stream_.first);
  if (!leader_time) return UINT64_MAX;
  const Duration age = open.is_abandoned() ? get_age(open) : Duration::zero();
  const Duration lifetime =
      (runtime_.options.election_timeout * timeouts::batch_abandonment - age) * busy_timeout_factor;
  return *leader_time + std::chrono::duration_cast<std::chrono::milliseconds>(lifetime).count();
}

void LeaderStream::drop_abandoned_batch(OpenBatch& open) {
  if (!open.submissions.empty()) runtime_.environment.increment_counter("cancelled_batch_dropped");
  if (!open.delivery) dropped_positions_.add_batch(*open.queued.batch);
  open_batches_.refuse_batch(
      open, create_refusal({ErrorCode::unavailable, open.delivery
                                                        ? "the batch was cancelled; it may still execute"
                                                        : "the batch was cancelled before it was ordered"}));
}

// A correct leader drops a batch if its lookup is stale or its member suspended, orders the later ones, and
// drops it again while that state lasts. After that, the batch would execute behind its successors. Any other
// overtaken batch stays, or a leader could restart its timeout by resigning and winning again.
void LeaderStream::refuse_unrepeatable_batches() {
  const OpenBatch::Delivery current = create_delivery(stream_.first, {});
  std::unordered_set<const MemberUsage*> executed_members;
  for (auto entry = window_.rbegin(); entry != window_.rend(); ++entry) {
    OpenBatch& open = **entry;
    if (open.execution) executed_members.insert(&open.usage);
    if (!open.is_waiting() || !open.delivery) continue;
    const bool has_state_changed =
        open.delivery->configuration_number != current.configuration_number ||
        (is_full_lookup(open.queued.lookup_index) && open.delivery->term != current.term);
    if (open.delivery->leader != current.leader && open.is_abandoned()) {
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

void LeaderStream::resend_batches() {
  // A busy leader probably still has the batches, and each copy would be stored.
  if (is_ledger_busy()) {
    refuse_unrepeatable_batches();
  } else {
    restart_stream(0);
  }
  next_send_offset_ = 0;
}

bool LeaderStream::is_waiting_for_links() const {
  const ReplicationStatus& replication = runtime_.status.replication;
  return replication.is_commit_waiting_for_links ||
         (!window_.empty() && window_.front()->queued.sender == runtime_.get_self() && has_large_output() &&
          replication.has_slow_origin_link);
}

void LeaderStream::handle_tick() {
  const ReplicaOptions& options = runtime_.options;
  const Duration now = runtime_.get_time();
  const Duration elapsed_time = now - std::exchange(last_tick_time_, now);
  const LogIndex commit_index = consensus_.get_commit_id().index;
  if (std::exchange(observed_commit_index_, commit_index) != commit_index ||
      log_.count_uncommitted_entries() > 0 || is_waiting_for_links()) {
    busy_deadline_ = now + options.election_timeout * timeouts::batch_resend_interval;
  }
  const ReplicaId leader = leader_monitor_.get_leader();
  if (leader != no_replica) leader_deadline_ = now + options.election_timeout * timeouts::origin_leader_wait;
  if (leader == runtime_.get_self() && !leadership_.has_disk_space())
    full_disk_deadline_ = now + options.heartbeat_interval;
  age_time_ += is_ledger_busy() ? elapsed_time / busy_timeout_factor : elapsed_time;
  if (queue_.empty()) dropped_positions_.clear();
  for (const auto& open : window_) {
    if (open->is_waiting() && has_expired(*open)) drop_abandoned_batch(*open);
  }
  measure_lag();
  if (is_lagging_) redirect_waiting_clients();
  if (leader != no_replica && leader == stream_.first) refuse_unorderable_batches();
}

void LeaderStream::remove_finished_batches() {
  if (window_.empty() || !window_.front()->is_finished) return;
  for (; !window_.empty() && window_.front()->is_finished; window_.pop_front()) {
    if (next_send_offset_ > 0) --next_send_offset_;
  }
  omission_clock_.time_next_batch(window_.empty() ? std::nullopt
                                                  : std::optional(window_.front()->initial_service_time));
}

void LeaderStream::make_progress() {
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
  if (consensus_.is_recovering() || (!is_leading && !expects_leader())) return redirect_batches();

  remove_finished_batches();
  const std::pair stream(select_leader(), consensus_.get_term());
  if (stream.first == no_replica) return;
  if (stream.first != stream_.first) omission_clock_.reset_wait_time();
  if (std::exchange(stream_, stream) != stream) restart_stream(0);
  send_waiting_batches();
}

}  // namespace lemark
