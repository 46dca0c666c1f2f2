#include "service/open_batches.h"

#include <algorithm>

#include "ledger/prefetch.h"

namespace lemark {
namespace {

// A quarter of the leader's allowance for an origin: 2 MiB a second with the default max_uncommitted_bytes.
constexpr Duration waste_allowance_interval = std::chrono::seconds(128);

// After the loss of a site, each commit waits for the slowest remaining machine. That time is no queue, so a
// lower window would only lower the rate (journal/window-without-spare-voter.md).
constexpr Duration slowest_voter_allowance = std::chrono::milliseconds(150);

// Origins, and the processes of one origin, count from different values. The result does not reveal `secret`.
SubmissionId derive_first_submission_id(uint64_t secret) {
  const Digest digest = compute_sha256({encode_fields(secret)});
  return ByteReader(digest).read_value<SubmissionId>();
}

bool has_same_signature(const OpenBatch& open, const Submission& submission) {
  return submission.batch->signature_commitment == open.queued.batch->signature_commitment;
}

// The submission that opened the batch can have been redirected. Its client then claims the entry by its
// signature.
bool is_replay_for(const OpenBatch& open, const Submission& submission) {
  return open.execution.value().is_replay || !has_same_signature(open, submission);
}

// Overlaps the cache misses of a pass over some SharedOpenBatch values, which may be null. Each was last used
// a round trip ago.
template <typename Iterator>
void prefetch_open_batches(Iterator begin, Iterator end) {
  const auto visit_batches = [&](const auto& visit_batch) {
    for (Iterator entry = begin; entry != end; ++entry) {
      if (*entry) visit_batch(**entry);
    }
  };
  visit_batches([](const OpenBatch& open) { prefetch_bytes(get_object_bytes(std::span(&open, 1))); });
  visit_batches([](const OpenBatch& open) {
    if (open.is_finished) return;
    prefetch_bytes(get_object_bytes(std::span(open.queued.batch.get(), 1)));
    prefetch_bytes(get_object_bytes(open.submissions));
    if (open.execution) prefetch_address(open.execution->results.data());
  });
  visit_batches([](const OpenBatch& open) {
    if (!open.submissions.empty()) prefetch_address(open.submissions.front().ticket.get());
  });
}

}  // namespace

OpenBatches::OpenBatches(Runtime& runtime, const Ledger& ledger, const Consensus& consensus,
                         const LeaderMonitor& leader_monitor, const LinkMonitor& link_monitor,
                         FrameLog& frame_log, BatchAnswers& batch_answers)
    : Component(runtime),
      ledger_(ledger),
      consensus_(consensus),
      leader_monitor_(leader_monitor),
      link_monitor_(link_monitor),
      frame_log_(frame_log),
      batch_answers_(batch_answers),
      batches_(0, BatchKeyHash{runtime_.environment.draw_random_number() | 1}),
      last_submission_id_(derive_first_submission_id(batches_.hash_function().odd_multiplier)) {
  // Most batches of a frame are not open, and an empty bucket shows that without another cache miss.
  batches_.max_load_factor(0.25);
  frame_log_.add_frame_observer(*this);
}

OpenBatches::SharedOpenBatch OpenBatches::find_batch(const Digest& key) const {
  const auto entry = batches_.find(key);
  return entry == batches_.end() ? nullptr : entry->second;
}

size_t OpenBatches::get_waiting_bytes(std::string_view member) const {
  const auto entry = usages_.find(std::string(member));
  return entry == usages_.end() ? 0 : entry->second.waiting_bytes;
}

void OpenBatches::count_batch(const OpenBatch& open, int sign) {
  if (open.is_finished) return;
  const size_t change = sign * open.get_total_bytes();
  for (OpenBytes* sums : {&totals_, static_cast<OpenBytes*>(&open.usage)}) {
    if (!open.execution) sums->waiting_bytes += change;
    if (!open.execution && open.group_number) sums->sent_bytes += change;
    if (open.execution ? open.execution->was_sent : open.group_number.has_value())
      sums->in_flight_bytes += change;
  }
  if (sent_positions_) count_position(open, sign);
}

void OpenBatches::count_position(const OpenBatch& open, int sign) {
  const std::optional<StreamPosition>& position = open.queued.batch->stream;
  if (!position || open.execution || !open.group_number) return;
  if (sign > 0) {
    sent_positions_->emplace(position->stream_id, position->sequence);
  } else {
    const bool was_counted = !sent_positions_->extract({position->stream_id, position->sequence}).empty();
    LEMARK_CHECK(was_counted, "sent_positions_ lacks sequence {} of a sent batch", position->sequence);
  }
}

bool OpenBatches::lacks_predecessor(const SignedBatch& batch) {
  if (!batch.stream || !batch.stream->follows_previous) return false;
  has_read_positions_ = true;
  if (!sent_positions_) {
    sent_positions_.emplace();
    for (const auto& [key, open] : batches_) count_position(*open, 1);
  }
  const uint64_t previous_sequence = batch.stream->sequence - 1;
  return !sent_positions_->contains({batch.stream->stream_id, previous_sequence}) &&
         ledger_.find_stream_sequence(batch.member, batch.stream->stream_id) < previous_sequence;
}

SubmissionId OpenBatches::create_submission_id() {
  if (++last_submission_id_ == no_submission_id) ++last_submission_id_;
  return last_submission_id_;
}

// A replica before format version 3 drops the ID, so a batch that this origin has sent then counts as its
// own.
bool OpenBatches::is_own_submission(const OpenBatch& open, SubmissionId submission_id) const {
  if (open.queued.sender != runtime_.get_self()) return false;
  return submission_id == no_submission_id ? open.delivery.has_value()
                                           : submission_id == open.queued.submission_id;
}

OpenBatches::SharedOpenBatch OpenBatches::add_batch(const QueuedBatch& queued) {
  // A peer's replays must not use up the member's share.
  MemberUsage& usage = usages_[std::string(queued.sender == runtime_.get_self() ? queued.batch->member : "")];
  const Digest key = compute_batch_key(*queued.batch);
  const auto [entry, is_new] =
      batches_.emplace(key, std::make_shared<OpenBatch>(OpenBatch{queued, runtime_.get_time(), usage, key}));
  LEMARK_CHECK(is_new, "a batch of {} is already open", queued.batch->member);
  ++batch_counts_.at(queued.sender);
  if (usage.batch_count++ == 0) ++member_count_;
  count_batch(*entry->second, 1);
  return entry->second;
}

void OpenBatches::set_group_number(OpenBatch& open, std::optional<uint64_t> group_number) {
  count_batch(open, -1);
  open.group_number = group_number;
  count_batch(open, 1);
}

void OpenBatches::replace_abandoned_signature(OpenBatch& open) {
  auto replacement = open.submissions.end();
  for (auto submission = open.submissions.begin(); submission != open.submissions.end(); ++submission) {
    if (submission->is_abandoned()) continue;
    if (has_same_signature(open, *submission)) return;
    replacement = submission;
  }
  if (replacement == open.submissions.end() || open.queued.sender != runtime_.get_self()) return;
  count_batch(open, -1);
  open.queued = {replacement->batch, runtime_.get_self(), replacement->lookup_index, create_submission_id()};
  count_batch(open, 1);
  std::rotate(open.submissions.begin(), replacement, replacement + 1);
}

void OpenBatches::set_execution(const SharedOpenBatch& open, OpenBatch::Execution execution) {
  count_batch(*open, -1);
  open->execution = std::move(execution);
  count_batch(*open, 1);
  for (const Submission& submission : open->submissions) {
    if (submission.ticket) submission.ticket->leave_queue();
  }
  if (open->execution->was_sent) executed_bytes_ += open->get_total_bytes();
  executed_batches_.push_back(open);
}

// No leader would check the lookup_index of a replay.
void OpenBatches::record_replay(const SharedBatch& batch, std::optional<LogIndex> lookup_index,
                                bool is_committed) {
  if (!lookup_index) replayed_batches_.add_batch({batch, is_committed});
}

std::vector<SharedBatch> OpenBatches::charge_predecessors(OpenBatch& open) {
  // A replay whose original was dropped or rolled back would execute, although its client may have gone.
  const auto is_required = [this](const ReplayedBatches::Replay& replay) {
    const SignedBatch& batch = *replay.batch;
    const StreamPosition& position = batch.stream.value();
    if (ledger_.find_stream_sequence(batch.member, position.stream_id) >= position.sequence) return false;
    if (replay.is_committed || ledger_.find_originals(batch, consensus_.get_last_id().index)) return true;
    const SharedOpenBatch original = find_batch(batch);
    return original && original->is_waiting() && original->group_number;
  };
  std::vector<SharedBatch> predecessors =
      replayed_batches_.list_predecessors(*open.queued.batch, is_required);
  count_batch(open, -1);
  open.predecessor_bytes = 0;
  for (const SharedBatch& batch : predecessors) open.predecessor_bytes += get_charged_bytes(*batch);
  count_batch(open, 1);
  return predecessors;
}

void OpenBatches::adopt_originals(const SharedOpenBatch& open, std::vector<TransferResult> results) {
  record_replay(open->queued.batch, open->queued.lookup_index);
  LogIndex last_index = executed_batches_.empty() ? 0 : executed_batches_.back()->execution->frame_last_index;
  for (const TransferResult& retry : results)
    last_index = std::max(last_index, static_cast<LogIndex>(retry.result.detail));
  set_execution(open, {.results = std::move(results), .frame_last_index = last_index});
  runtime_.request_progress();
}

// The members that exceed the allowance share it.
void OpenBatches::charge_wasted_bytes(const OpenBatch& open, size_t byte_count) {
  // Each peer has its own limit, and must not delay the batches of the others.
  if (open.queued.sender != runtime_.get_self()) return;
  MemberUsage& usage = open.usage;
  const Duration now = runtime_.get_time();
  runtime_.environment.increment_counter("batch_sent_in_vain");
  usage.repayment_time = std::max(usage.repayment_time, now) +
                         Duration(byte_count * std::max<size_t>(indebted_member_count_, 1) *
                                  waste_allowance_interval.count() / runtime_.options.max_uncommitted_bytes);
  indebted_member_count_ = std::max<size_t>(indebted_member_count_, 1);
}

// The caller holds a reference count of `open`.
void OpenBatches::finish_batch(OpenBatch& open) {
  count_batch(open, -1);
  open.is_finished = true;
  --batch_counts_[open.queued.sender];
  if (--open.usage.batch_count == 0) --member_count_;
  batches_.erase(open.key);
  open.queued.batch = nullptr;
  LEMARK_CHECK(!batches_.empty() || totals_.in_flight_bytes == 0,
               "{} bytes are in flight without an open batch", totals_.in_flight_bytes);
}

void OpenBatches::refuse_batch(OpenBatch& open, const SubmitUpdate& refusal) {
  if (open.is_finished) return;
  for (const Submission& submission : std::exchange(open.submissions, {})) submission.callback(refusal);
  finish_batch(open);
}

void OpenBatches::refuse_submissions(const std::function<bool(const Submission&)>& is_selected,
                                     const SubmitUpdate& refusal) {
  for (auto entry = batches_.begin(); entry != batches_.end();) {
    const SharedOpenBatch open = (entry++)->second;
    const size_t refused_count = std::erase_if(open->submissions, [&](const Submission& submission) {
      if (!is_selected(submission)) return false;
      submission.callback(refusal);
      return true;
    });
    if (refused_count > 0 && open->submissions.empty()) finish_batch(*open);
  }
}

void OpenBatches::handle_frame(const Frame& frame, std::span<const SharedBatch> batches,
                               const FrameSummary& summary) {
  if (batches_.empty()) return;
  prefetch_bytes(get_object_bytes(summary.batches));
  std::vector<SharedOpenBatch> matches(batches.size());
  for (size_t offset = 0; offset < batches.size(); ++offset)
    matches[offset] = find_batch(summary.batches[offset].key);
  prefetch_open_batches(matches.begin(), matches.end());
  const std::vector<TransferResult> frame_results = decode_results(frame.results.get_view());
  std::span<const TransferResult> remaining_results = frame_results;
  LogIndex next_index = frame.header.first_index + frame.control_entries.size();
  const size_t first_offset = executed_batches_.size();
  const Duration activity_deadline = runtime_.get_time() + runtime_.options.election_timeout;
  for (size_t offset = 0; offset < batches.size(); ++offset) {
    const SharedBatch& batch = batches[offset];
    const auto& [key, transfer_count, byte_count] = summary.batches[offset];
    const auto results = remaining_results.first(transfer_count);
    remaining_results = remaining_results.subspan(results.size());
    ledger_bytes_ += byte_count + batch_allowance_bytes;
    const SharedOpenBatch& open = matches[offset];
    if (!open) other_origin_deadline_ = activity_deadline;
    if (other_member_deadline_ < activity_deadline && batch->member != last_member_) {
      last_member_ = batch->member;
      other_member_deadline_ = activity_deadline;
    }
    const size_t appended_count =
        std::ranges::count(results, Disposition::appended, &TransferResult::disposition);
    const bool has_other_signature =
        open && batch->signature_commitment != open->queued.batch->signature_commitment;
    // That result concerns the position of the other signature.
    const bool is_unrelated = has_other_signature && results.front().disposition == Disposition::out_of_order;
    if (open && open->is_waiting() && !is_unrelated) {
      if (has_other_signature) record_replay(open->queued.batch, open->queued.lookup_index);
      const SubmissionId submission_id =
          offset < frame.submission_ids.size() ? frame.submission_ids[offset] : no_submission_id;
      const bool is_replay = has_other_signature || !is_own_submission(*open, submission_id);
      set_execution(open, {.results = {results.begin(), results.end()},
                           .first_index = next_index,
                           .frame_last_index = frame.header.get_last_id().index,
                           .was_sent = open->group_number.has_value(),
                           .is_replay = is_replay,
                           .has_other_signature = has_other_signature});
      const size_t wasted_count = results.size() - (has_other_signature ? 0 : appended_count);
      const bool advances_stream =
          has_other_signature ? open->queued.batch->stream.has_value() : is_stream_advance(results.front());
      if (open->group_number && wasted_count > 0 && !advances_stream)
        charge_wasted_bytes(*open, byte_count * wasted_count / results.size());
    }
    next_index += appended_count;
  }
  if (executed_batches_.size() == first_offset) return;
  const size_t sample_offset =
      first_offset + frame.header.ledger_time % (executed_batches_.size() - first_offset);
  executed_batches_[sample_offset]->execution->sample_time = runtime_.get_time();
}

void OpenBatches::handle_rollback(LogIndex last_index) {
  while (!executed_batches_.empty() && executed_batches_.back()->execution->frame_last_index > last_index) {
    count_batch(*executed_batches_.back(), -1);
    executed_batches_.back()->execution.reset();
    count_batch(*executed_batches_.back(), 1);
    executed_batches_.pop_back();
  }
  reported_batch_count_ = std::min(reported_batch_count_, executed_batches_.size());
  // A snapshot replaces the log, and may cover any batch that was sent, or only its successors.
  if (last_index > 0) return;
  for (auto entry = batches_.begin(); entry != batches_.end();) {
    const SharedOpenBatch open = (entry++)->second;
    if (!open->delivery) continue;
    refuse_batch(*open, {.error = Error(ErrorCode::unavailable,
                                        "the replica has replaced its log; the batch may have executed"),
                         .is_final = true});
  }
}

// A relay could forge an unsigned tail, in which a transaction ID would name a transfer that never has it.
void OpenBatches::report_pending_batches() {
  const EntryId trusted_id =
      consensus_.is_leader() ? consensus_.get_last_id() : consensus_.get_last_checkpoint().id;
  for (; reported_batch_count_ < executed_batches_.size(); ++reported_batch_count_) {
    OpenBatch& open = *executed_batches_[reported_batch_count_];
    if (open.execution->frame_last_index > trusted_id.index) return;
    for (Submission& submission : open.submissions) {
      if (std::exchange(submission.omits_pending, true)) continue;
      batch_answers_.report_pending(
          submission, {open.execution->results, open.execution->first_index,
                       &submission != open.submissions.data() || is_replay_for(open, submission)});
    }
  }
}

void OpenBatches::record_stages(const OpenBatch& open) {
  if (!consensus_.is_leader() && !open.submissions.empty())
    runtime_.environment.increment_counter("forwarded_batch_answered");
  runtime_.environment.record_stage("origin_queue", open.send_time - open.arrival_time);
  runtime_.environment.record_stage("ordering", *open.execution->sample_time - open.send_time);
  runtime_.record_stage("commit", *open.execution->sample_time);
  if (!open.execution->is_replay)
    congestion_window_.record_latency(std::max(
        runtime_.get_time() - open.send_time - runtime_.status.storage.get_sync_allowance(), Duration()));
}

Duration OpenBatches::estimate_network_latency() const {
  const ReplicaSet voters = ledger_.get_configuration_state()->configuration.get_voters();
  const LinkReport* report = link_monitor_.find_report(runtime_.get_self());
  Duration leader_round_trip{};
  std::vector<Duration> round_trips(contains_replica(voters, runtime_.get_self()) ? 1 : 0);
  for (const auto& [peer, round_trip, queueing_delay] : report->links) {
    if (peer == leader_monitor_.get_leader()) leader_round_trip = Duration(round_trip);
    if (contains_replica(voters, peer)) round_trips.emplace_back(round_trip);
  }
  std::ranges::sort(round_trips);
  const size_t quorum_offset = std::popcount(voters) / 2;
  const Duration quorum_round_trip =
      quorum_offset < round_trips.size() ? round_trips[quorum_offset] : Duration();
  const bool has_lost_spare_voters =
      round_trips.size() <= quorum_offset + 1 && std::ssize(round_trips) < std::popcount(voters);
  return leader_round_trip + quorum_round_trip + runtime_.batching_interval.get_interval() +
         (has_lost_spare_voters ? slowest_voter_allowance : Duration());
}

size_t OpenBatches::count_window_bytes() const {
  const size_t syncing_bytes =
      execution_samples_.empty() ? 0 : executed_bytes_ - execution_samples_.front().second;
  return std::max(totals_.sent_bytes,
                  totals_.in_flight_bytes - std::min(totals_.in_flight_bytes, syncing_bytes));
}

void OpenBatches::handle_tick() {
  const Duration now = runtime_.get_time();
  if (!std::exchange(has_read_positions_, false)) sent_positions_.reset();
  const Duration disk_delay = runtime_.status.storage.get_sync_allowance();
  execution_samples_.emplace_back(now, executed_bytes_);
  while (!execution_samples_.empty() && execution_samples_.front().first <= now - disk_delay)
    execution_samples_.pop_front();
  congestion_window_.update_limit(
      {.time = now,
       .network_latency = estimate_network_latency(),
       .committed_bytes = committed_bytes_,
       .ledger_bytes = ledger_bytes_,
       .demand_bytes = totals_.waiting_bytes - totals_.sent_bytes + count_window_bytes(),
       .has_several_members = now < other_member_deadline_,
       .voter_count = std::popcount(ledger_.get_configuration_state()->configuration.get_voters()),
       .is_leader = consensus_.is_leader()});
  // Only charge_wasted_bytes adds a debt, so a tick normally visits no member.
  if (indebted_member_count_ == 0) return;
  indebted_member_count_ = std::ranges::count_if(
      usages_, [&](const auto& entry) { return entry.second.repayment_time > now + max_waste_debt / 2; });
}

void OpenBatches::make_progress() {
  const LogIndex commit_index = consensus_.get_commit_id().index;
  const auto is_committed = [commit_index](const SharedOpenBatch& open) {
    return open->execution->frame_last_index <= commit_index;
  };
  prefetch_open_batches(executed_batches_.begin(), std::ranges::find_if_not(executed_batches_, is_committed));
  for (; !executed_batches_.empty() && is_committed(executed_batches_.front());
       executed_batches_.pop_front()) {
    if (reported_batch_count_ > 0) --reported_batch_count_;
    OpenBatch& open = *executed_batches_.front();
    if (open.is_finished) continue;
    if (open.execution->was_sent) committed_bytes_ += open.get_total_bytes();
    if (open.execution->sample_time && open.group_number) record_stages(open);
    bool has_original = false;
    for (Submission& submission : std::exchange(open.submissions, {})) {
      const bool is_replay = is_replay_for(open, submission) || std::exchange(has_original, true);
      const bool has_other_signature =
          open.execution->has_other_signature || !has_same_signature(open, submission);
      batch_answers_.answer_committed_batch(
          std::move(submission),
          {open.execution->results, open.execution->first_index, is_replay, has_other_signature});
    }
    finish_batch(open);
  }
  batch_answers_.send_receipts();
  report_pending_batches();
  batch_answers_.send_pending_updates();
}

}  // namespace lemark
