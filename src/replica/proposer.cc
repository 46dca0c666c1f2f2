#include "replica/proposer.h"

#include "replica/governance.h"
#include "replica/leader_monitor.h"
#include "replica/leadership.h"
#include "replica/log_writer.h"
#include "replica/signer_keeper.h"
#include "replica/submissions.h"

namespace lemark {
namespace {

// The frames on the pool. Fair queueing no longer reorders them, so the limits are a few milliseconds of
// work.
constexpr size_t max_pending_frame_count = 24;
constexpr size_t max_pending_bytes = size_t{6} << 20;
// Nothing commits before the next checkpoint, so until then a smaller frame would only add overhead.
constexpr size_t min_early_frame_bytes = size_t{128} << 10;
// Each frame costs every replica several wakeups, but followers cannot verify a batch before its frame closes
// (journal/single-signature.md).
constexpr size_t max_frame_batch_count = 64;

}  // namespace

std::optional<Error> find_member_error(const Configuration& configuration, const SignedBatch& batch) {
  if (is_batch_authorized(configuration, batch)) return std::nullopt;
  return Error(
      ErrorCode::permission_denied,
      fmt::format("the batch is not signed by the current key of an active member {}", batch.member));
}

SubmitUpdate create_stale_lookup_update() {
  return {.error =
              Error(ErrorCode::unavailable, "a reference of the batch may have been used after lookup_index"),
          .is_final = true,
          .is_lookup_stale = true};
}

std::optional<Error> Proposer::find_admission_error(const Submission& submission) const {
  if (auto error = find_member_error(*context_.ledger.get_configuration(), *submission.batch)) return error;
  if (const FormatVersion version = submission.batch->get_version();
      version > context_.log->get_format_version()) {
    return Error(ErrorCode::unavailable,
                 fmt::format("not every replica reads batch version {} yet", version));
  }
  if (!context_.leadership->has_disk_space()) {
    context_.environment.increment_counter("write_refused_for_full_disk");
    return Error(ErrorCode::unavailable, "writes are refused because the replicas' disks are nearly full");
  }
  auto error = queue_.find_overload_error(submission, context_.options.max_member_queue_bytes);
  if (error) context_.environment.increment_counter("write_refused_for_overload");
  return error;
}

bool Proposer::accepts_batches() const {
  return context_.consensus.is_leader() || context_.leader_monitor->is_taking_over();
}

void Proposer::submit_batch(Submission submission) {
  if (!accepts_batches()) return context_.submissions->redirect_submission(submission.callback);
  if (auto error = find_admission_error(submission)) {
    return submission.callback({.error = std::move(error), .is_final = true});
  }
  queue_.push_submission(std::move(submission));
}

void Proposer::handle_message(const Cause& cause, const NonceRequest& message) {
  Consensus& consensus = context_.consensus;
  Duration& next_nonce_time = next_nonce_times_.at(cause.sender);
  if (!consensus.is_leader() || context_.get_time() < next_nonce_time) return;
  next_nonce_time = context_.get_time() + context_.options.election_timeout / 2;
  consensus.append_nonce(cause.sender, message.nonce, consensus.get_last_id().index + 1, cause);
  append_control_entry({EntryKind::nonce, encode_nonce_entry(cause.sender, message.nonce)});
}

void Proposer::append_control_entry(ControlEntry entry) {
  append_draft({.control_entries = {std::move(entry)}, .ends_with_checkpoint = true});
}

std::vector<TransferResult> Proposer::append_draft(FrameDraft draft) {
  draft.ledger_time = context_.leadership->select_frame_time(draft.batches);
  if (draft.ends_with_checkpoint)
    next_checkpoint_time_ = context_.get_time() + context_.options.checkpoint_interval;
  return context_.log->append_frame(std::move(draft));
}

bool Proposer::is_checkpoint_due() const {
  return context_.get_time() >= next_checkpoint_time_ || context_.leadership->get_successor() != no_replica;
}

bool Proposer::should_close_frame() const {
  const ReplicaOptions& options = context_.options;
  if (queue_.empty() || pending_frames_.size() >= max_pending_frame_count ||
      pending_bytes_ >= max_pending_bytes || context_.leadership->get_successor() != no_replica ||
      !context_.log_writer->has_capacity() ||
      context_.log->count_bytes_after(context_.consensus.get_commit_id().index) >=
          options.max_uncommitted_bytes ||
      context_.log->count_uncommitted_entries() + pending_transfer_count_ >=
          options.max_uncommitted_entry_count) {
    return false;
  }
  if (queue_.get_byte_count() >= options.frame_target_bytes ||
      queue_.get_batch_count() >= max_frame_batch_count) {
    return true;
  }
  return pending_frames_.empty() && (is_checkpoint_due() || queue_.get_byte_count() >= min_early_frame_bytes);
}

void Proposer::close_frame() {
  const auto frame = pending_frames_.emplace_back(std::make_shared<PendingFrame>());
  const size_t target_bytes = std::min(context_.options.frame_target_bytes, max_frame_batch_bytes);
  size_t& byte_count = frame->byte_count;
  do {
    auto [batch, callback, forwarder, lookup_index] = queue_.pop_submission();
    frame->has_forwarded_batch |= forwarder != no_replica;
    byte_count += batch->encoded.size();
    frame->transfer_count += batch->items.size();
    frame->batches.push_back(std::move(batch));
    frame->callbacks.push_back(std::move(callback));
    frame->lookup_indexes.push_back(lookup_index);
  } while (!queue_.empty() && frame->batches.size() < max_frame_batch_count &&
           byte_count + queue_.get_next().batch->encoded.size() <= target_bytes);
  pending_transfer_count_ += frame->transfer_count;
  pending_bytes_ += byte_count;
  prepare_frame(frame);
}

Duration Proposer::get_preparation_duration() const {
  if (pending_frames_.empty() || pending_frames_.front()->compressed_batches) return {};
  return context_.get_time() - pending_frames_.front()->preparation_start_time;
}

// Compresses the frame unless that is done, and looks up its references.
void Proposer::prepare_frame(const std::shared_ptr<PendingFrame>& frame) {
  frame->preparation_start_time = context_.get_time();
  context_.submit_job(Lane::pool,
                      [frame, compressed = std::exchange(frame->compressed_batches, std::nullopt),
                       stored = context_.ledger.get_stored_references()]() -> Completion {
                        return
                            [frame, compressed = compressed ? *compressed : compress_batches(frame->batches),
                             lookups = try_look_up_batches(stored, frame->batches)]() mutable {
                              frame->compressed_batches = compressed;
                              frame->lookups = std::move(lookups);
                            };
                      });
}

bool Proposer::refuse_stale_batches(PendingFrame& frame) {
  const size_t batch_count = frame.batches.size();
  for (auto offset = std::ssize(frame.batches) - 1; offset >= 0; --offset) {
    const std::optional<LogIndex> lookup_index = frame.lookup_indexes[offset];
    if (!lookup_index || !context_.ledger.is_lookup_stale(*frame.batches[offset], *lookup_index)) continue;
    frame.callbacks[offset](create_stale_lookup_update());
    frame.batches.erase(frame.batches.begin() + offset);
    frame.callbacks.erase(frame.callbacks.begin() + offset);
    frame.lookup_indexes.erase(frame.lookup_indexes.begin() + offset);
  }
  return frame.batches.size() < batch_count;
}

void Proposer::append_pending_frame(PendingFrame& frame) {
  const bool is_last_ready = pending_frames_.empty() || !pending_frames_.front()->compressed_batches;
  const LogIndex first_index = context_.consensus.get_last_id().index + 1;
  const std::vector<TransferResult> results = append_draft(
      {.batches = frame.batches,
       .compressed_batches = std::move(*frame.compressed_batches),
       .lookups = std::move(frame.lookups),
       .ends_with_checkpoint = frame.has_forwarded_batch || (is_last_ready && is_checkpoint_due())});
  context_.submissions->track_frame(frame.batches, frame.callbacks, results, first_index);
}

void Proposer::refuse_waiting_batches() {
  for (const auto& frame : std::exchange(pending_frames_, {})) {
    for (const SubmitCallback& callback : frame->callbacks)
      context_.submissions->redirect_submission(callback);
  }
  pending_transfer_count_ = 0;
  pending_bytes_ = 0;
  while (!queue_.empty()) context_.submissions->redirect_submission(queue_.pop_submission().callback);
}

void Proposer::make_progress() {
  const Consensus& consensus = context_.consensus;
  if (!accepts_batches()) return refuse_waiting_batches();
  if (!consensus.is_leader() || context_.governance->is_change_pending()) return;
  for (const auto& frame : pending_frames_) {
    if (frame->compressed_batches && context_.should_repeat_lookups(frame->lookups)) prepare_frame(frame);
  }
  while (!pending_frames_.empty() && pending_frames_.front()->compressed_batches &&
         context_.are_lookups_current(pending_frames_.front()->lookups)) {
    const auto frame = pending_frames_.front();
    if (refuse_stale_batches(*frame) && !frame->batches.empty()) {
      frame->compressed_batches.reset();
      prepare_frame(frame);
      break;
    }
    pending_frames_.pop_front();
    pending_transfer_count_ -= frame->transfer_count;
    pending_bytes_ -= frame->byte_count;
    if (!frame->batches.empty()) append_pending_frame(*frame);
  }
  while (should_close_frame()) close_frame();

  const bool needs_checkpoint = consensus.get_last_id() != consensus.get_last_checkpoint().id ||
                                context_.submissions->needs_checkpoint();
  if (!is_checkpoint_due()) {
    if (needs_checkpoint || !queue_.empty()) schedule_wakeup();
  } else if (needs_checkpoint && pending_frames_.empty()) {
    append_draft({.ends_with_checkpoint = true});
  }
}

void Proposer::schedule_wakeup() {
  if (std::exchange(is_wakeup_scheduled_, true)) return;
  context_.schedule_callback(next_checkpoint_time_ - context_.get_time(),
                             [this] { is_wakeup_scheduled_ = false; });
}

}  // namespace lemark
