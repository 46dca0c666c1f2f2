#include "replica/batch_forwarder.h"

#include <algorithm>

#include "replica/leader_monitor.h"
#include "replica/log_writer.h"
#include "replica/proposer.h"
#include "replica/replicated_log.h"
#include "replica/submissions.h"

namespace lemark {
namespace {

// In election timeouts. All but the first are compared with wait_time_.
constexpr int resend_interval = 3;
constexpr int broadcast_timeout = 2;
constexpr int complaint_timeout = 16;
constexpr int abandon_timeout = 48;
// A leader that commits other entries may only be overloaded, so it gets this many times as long.
constexpr int busy_timeout_factor = 4;

// A leader could refuse every transfer as being in the future, by holding ledger time back.
bool is_refusal_unfounded(const SignedBatch& batch, std::span<const TransferResult> results,
                          Timestamp wall_time) {
  for (size_t offset = 0; offset < results.size(); ++offset) {
    if (results[offset].disposition == Disposition::in_future &&
        batch.items[offset].fields.created_at <= wall_time) {
      return true;
    }
  }
  return false;
}

// A replica of format version 1 knows neither ConditionalBatch nor lookup_index.
PeerMessage create_forwarding_message(const ReplicaContext& context, const Submission& submission) {
  if (submission.lookup_index && context.log->get_format_version() > initial_format_version)
    return ConditionalBatch{*submission.lookup_index, submission.batch->encoded};
  return ForwardedBatch{submission.batch->encoded};
}

}  // namespace

std::optional<Error> BatchForwarder::find_admission_error(const Submission& submission) const {
  if (auto error = find_member_error(*context_.ledger.get_configuration(), *submission.batch)) return error;
  if (!context_.log_writer->has_space_for_writes())
    return Error(ErrorCode::unavailable, "writes are refused because this replica's disk is nearly full");
  return queue_.find_overload_error(submission, context_.options.max_member_queue_bytes);
}

void BatchForwarder::forward_batch(Submission submission) {
  const ReplicaId leader = context_.leader_monitor->get_leader();
  if (leader == no_replica || context_.consensus.is_recovering())
    return context_.submissions->redirect_submission(submission.callback);
  if (std::exchange(leader_, leader) != leader) redirect_batches();
  if (auto error = find_admission_error(submission))
    return submission.callback({.error = std::move(error), .is_final = true});
  if (submission.forwarder != no_replica) {
    if (contains_replica(passing_peers_, submission.forwarder)) return;
    passing_peers_ |= to_replica_set(submission.forwarder);
  }
  queue_.push_submission(std::move(submission));
}

void BatchForwarder::observe_frame(const Frame& frame, std::span<const SharedBatch> batches) {
  if (window_.empty()) return;
  const std::vector<TransferResult> frame_results = decode_results(frame.results.get_view());
  std::span<const TransferResult> remaining_results = frame_results;
  LogIndex next_index = frame.header.first_index + frame.control_entries.size();
  for (const SharedBatch& batch : batches) {
    const auto results = remaining_results.first(batch->items.size());
    remaining_results = remaining_results.subspan(results.size());
    for (SentBatch& sent : window_) {
      if (sent.execution ||
          !std::ranges::equal(sent.submission.batch->encoded.get_view(), batch->encoded.get_view()) ||
          is_refusal_unfounded(*batch, results, sent.send_wall_time)) {
        continue;
      }
      sent.execution = {{results.begin(), results.end()}, next_index, frame.header.get_last_id().index};
    }
    next_index += std::ranges::count(results, Disposition::appended, &TransferResult::disposition);
  }
}

void BatchForwarder::forget_frames_after(LogIndex last_index) {
  for (SentBatch& sent : window_) {
    if (sent.execution && sent.execution->frame_last_index > last_index) sent.execution.reset();
  }
}

void BatchForwarder::finish_batch(SentBatch& sent, const std::optional<SubmitUpdate>& refusal) {
  sent.is_finished = true;
  auto& [batch, callback, forwarder, lookup_index] = sent.submission;
  if (forwarder != no_replica) {
    passing_peers_ &= ~to_replica_set(forwarder);
  } else if (refusal) {
    callback(*refusal);
  } else {
    context_.environment.increment_counter("forwarded_batch_answered");
    context_.submissions->answer_committed_batch(batch, std::move(callback), sent.execution->results,
                                                 sent.execution->first_index);
  }
}

void BatchForwarder::redirect_batches() {
  for (const SentBatch& sent : std::exchange(window_, {})) {
    if (!sent.is_finished) context_.submissions->redirect_submission(sent.submission.callback);
  }
  while (!queue_.empty()) context_.submissions->redirect_submission(queue_.pop_submission().callback);
  window_bytes_ = 0;
  passing_peers_ = 0;
  wait_time_ = {};
}

void BatchForwarder::answer_batches() {
  const auto configuration = context_.ledger.get_configuration();
  for (SentBatch& sent : window_) {
    if (sent.is_finished) continue;
    if (sent.execution) {
      if (sent.execution->frame_last_index <= context_.consensus.get_commit_id().index)
        finish_batch(sent, std::nullopt);
    } else if (const auto error = find_member_error(*configuration, *sent.submission.batch)) {
      finish_batch(sent, SubmitUpdate{.error = error, .is_final = true});
    }
  }
  for (; !window_.empty() && window_.front().is_finished; window_.pop_front()) {
    window_bytes_ -= window_.front().submission.batch->encoded.size();
    wait_time_ = {};
    next_resend_time_ = context_.get_time() + context_.options.election_timeout * resend_interval;
  }
}

void BatchForwarder::send_waiting_batches() {
  if (window_.empty())
    next_resend_time_ = context_.get_time() + context_.options.election_timeout * resend_interval;
  while (!queue_.empty() && window_bytes_ < forwarding_window_bytes &&
         window_.size() < forwarding_window_batch_count) {
    window_.push_back({queue_.pop_submission(), context_.environment.get_wall_time()});
    const Submission& submission = window_.back().submission;
    window_bytes_ += submission.batch->encoded.size();
    context_.send_message(leader_, create_forwarding_message(context_, submission));
  }
}

void BatchForwarder::resend_batches() {
  next_resend_time_ = context_.get_time() + context_.options.election_timeout * resend_interval;
  // A batch from a peer is not passed on again, so that it cannot circulate.
  const Submission& oldest = window_.front().submission;
  const bool should_broadcast =
      oldest.forwarder == no_replica && wait_time_ >= context_.options.election_timeout * broadcast_timeout;
  if (should_broadcast) context_.broadcast_message(create_forwarding_message(context_, oldest));
  // A busy leader probably still has the batches, and each copy would cost it a signature check.
  const size_t batch_count = context_.get_time() < busy_deadline_ ? 1 : window_.size();
  for (size_t offset = should_broadcast ? 1 : 0; offset < batch_count; ++offset) {
    const SentBatch& sent = window_[offset];
    if (!sent.is_finished && !sent.execution)
      context_.send_message(leader_, create_forwarding_message(context_, sent.submission));
  }
}

// The leader drops such a batch without a message.
void BatchForwarder::refuse_stale_batches() {
  for (SentBatch& sent : window_) {
    const auto& [batch, callback, forwarder, lookup_index] = sent.submission;
    if (!sent.is_finished && !sent.execution && lookup_index &&
        context_.ledger.is_lookup_stale(*batch, *lookup_index))
      finish_batch(sent, create_stale_lookup_update());
  }
}

void BatchForwarder::handle_tick() {
  const ReplicaOptions& options = context_.options;
  const Duration now = context_.get_time();
  const Duration elapsed_time = now - std::exchange(last_tick_time_, now);
  const LogIndex commit_index = context_.consensus.get_commit_id().index;
  if (std::exchange(observed_commit_index_, commit_index) != commit_index ||
      context_.log->count_uncommitted_entries() > 0) {
    busy_deadline_ = now + options.election_timeout * resend_interval;
  }
  if (window_.empty() || context_.leader_monitor->get_leader() != leader_) return;
  refuse_stale_batches();
  if (now >= next_resend_time_) resend_batches();
  // A correct leader refuses writes while a majority lacks space, so one of any majority is silent then.
  if (!context_.log_writer->has_space_for_writes()) return;
  wait_time_ += now < busy_deadline_ ? elapsed_time / busy_timeout_factor : elapsed_time;
  if (wait_time_ > options.election_timeout * complaint_timeout) context_.leader_monitor->send_complaint();
  if (wait_time_ > options.election_timeout * abandon_timeout && !window_.front().is_finished) {
    finish_batch(window_.front(),
                 SubmitUpdate{.error = Error(ErrorCode::unavailable,
                                             fmt::format("{} does not commit the forwarded batch",
                                                         format_replica_name(leader_))),
                              .is_final = true});
  }
}

void BatchForwarder::make_progress() {
  if (window_.empty() && queue_.empty()) return;
  const ReplicaId leader = context_.leader_monitor->get_leader();
  // Batches outlast an election, or a leader could restart their timeout by resigning and winning again.
  if ((leader != no_replica && leader != leader_) || context_.consensus.is_recovering())
    return redirect_batches();
  answer_batches();
  if (leader != no_replica) send_waiting_batches();
}

}  // namespace lemark
