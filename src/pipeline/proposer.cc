#include "pipeline/proposer.h"

#include "common/codec.h"

namespace lemark {
namespace {

// The frames on the pool. Fair queueing no longer reorders them, so the limits are a few milliseconds of
// work.
constexpr size_t max_pending_frame_count = 24;
constexpr size_t max_pending_bytes = size_t{6} << 20;
constexpr size_t max_executed_frame_count = 8;
// Nothing commits before the next checkpoint, so until then a smaller frame would only add overhead.
constexpr size_t min_early_frame_bytes = size_t{128} << 10;
// Each frame costs every replica several wakeups, but followers cannot verify an unshared batch before its
// frame closes (journal/single-signature.md).
constexpr size_t max_frame_batch_count = 256;

// Lists the batches and the shared blocks in `preparation`, and returns the frame's blocks. The batches
// between two shared blocks become one block.
SharedBytes join_groups(std::span<const QueuedGroup> groups, FramePreparation& preparation) {
  std::vector<SharedBatch>& batches = preparation.batches;
  std::vector<SharedBytes> blocks;
  uint32_t byte_count = 0;
  size_t compressed_batch_count = 0;
  const auto add_block = [&](SharedBytes block) {
    byte_count += block.size();
    compressed_batch_count = batches.size();
    blocks.push_back(std::move(block));
  };
  const auto add_unshared_block = [&] {
    add_block(compress_batches(std::span(batches).subspan(compressed_batch_count)));
  };
  for (const QueuedGroup& group : groups) {
    if (!group.shared_block.empty()) add_unshared_block();
    batches.insert(batches.end(), group.batches.begin(), group.batches.end());
    if (group.shared_block.empty()) continue;
    preparation.block_references.push_back(
        {byte_count, static_cast<uint32_t>(group.shared_block.size()), group.sender, group.block_digest});
    add_block(group.shared_block);
  }
  add_unshared_block();
  if (blocks.size() == 1) return blocks.front();
  Bytes joined;
  joined.reserve(byte_count);
  for (const SharedBytes& block : blocks) ByteWriter(joined).write_raw(block.get_view());
  return SharedBytes(std::move(joined));
}

std::vector<SubmissionId> list_submission_ids(std::span<const QueuedGroup> groups) {
  std::vector<SubmissionId> submission_ids;
  for (const QueuedGroup& group : groups) {
    const size_t first_offset = submission_ids.size();
    submission_ids.insert(submission_ids.end(), group.submission_ids.begin(), group.submission_ids.end());
    submission_ids.resize(first_offset + group.batches.size(), no_submission_id);
  }
  return submission_ids;
}

}  // namespace

bool Proposer::accepts_batches() const { return consensus_.is_leader() || leader_monitor_.is_taking_over(); }

void QueuedGroup::remove_batch(ptrdiff_t offset) {
  removed_bytes += batches[offset]->encoded.size();
  batches.erase(batches.begin() + offset);
  lookup_indexes.erase(lookup_indexes.begin() + offset);
  if (!submission_ids.empty()) submission_ids.erase(submission_ids.begin() + offset);
  shared_block = {};
}

bool QueuedGroup::remove_stale_batches(const Ledger& ledger, std::span<const RecordKey>* identity_keys) {
  const size_t batch_count = batches.size();
  for (ptrdiff_t offset = 0; offset < std::ssize(batches); ++offset) {
    std::span<const RecordKey> keys;
    if (identity_keys != nullptr) {
      keys = identity_keys->first(batches[offset]->items.size());
      *identity_keys = identity_keys->subspan(keys.size());
    }
    const std::optional<LogIndex> lookup_index = lookup_indexes[offset];
    if (lookup_index && ledger.is_lookup_stale(*batches[offset], *lookup_index, keys)) remove_batch(offset--);
  }
  return batches.size() < batch_count;
}

void Proposer::enqueue_group(QueuedGroup group) {
  const ReplicaId sender = group.sender;
  const size_t byte_count = group.byte_count;
  queued_batch_count_ += group.batches.size();
  queued_bytes_.at(sender) += byte_count;
  queue_.push_value(sender, byte_count, std::move(group));
  runtime_.request_progress();
}

QueuedGroup Proposer::pop_group() {
  QueuedGroup group = queue_.pop_value();
  queued_batch_count_ -= group.batches.size();
  queued_bytes_[group.sender] -= group.byte_count;
  return group;
}

LogIndex Proposer::append_nonce(ReplicaId requester, uint64_t nonce, const Cause& cause) {
  frame_log_.flush_executed_frames();
  const LogIndex index = consensus_.get_last_id().index + 1;
  log_.append_nonce(requester, nonce, cause);
  append_control_entry({EntryKind::nonce, encode_nonce_entry(requester, nonce)});
  return index;
}

void Proposer::append_control_entry(ControlEntry entry) {
  append_draft({.control_entries = {std::move(entry)}, .ends_with_checkpoint = true});
}

std::shared_ptr<const std::vector<TransferResult>> Proposer::append_draft(
    FrameDraft draft, std::span<const MemberTime> member_times) {
  const FrameTimes times = leadership_.select_frame_times(member_times);
  draft.ledger_time = times.ledger_time;
  draft.clock_time = times.clock_time;
  draft.time_report = times.time_report;
  if (draft.ends_with_checkpoint)
    next_checkpoint_time_ = runtime_.get_time() + runtime_.batching_interval.get_interval();
  return frame_log_.append_frame(std::move(draft));
}

bool Proposer::is_checkpoint_due() const {
  return timer_.has_reached(next_checkpoint_time_) || leadership_.get_successor() != no_replica;
}

bool Proposer::should_append_idle_checkpoint() const {
  const bool is_time_due =
      leadership_.is_idle_checkpoint_due() && ledger_.get_time_state().confirmed_time != 0;
  return (is_time_due || frame_log_.can_activate_version_5()) &&
         consensus_.get_commit_id() == consensus_.get_last_id() &&
         leadership_.get_successor() == no_replica && log_writer_.has_capacity() &&
         leadership_.has_disk_space();
}

// The scheduler runs only at a checkpoint. Expiry and netting need one a second.
bool Proposer::should_run_scheduler() const {
  constexpr uint64_t max_uncommitted_count = 4096;
  const SchedulerStatus status = ledger_.get_scheduler_status();
  return status.open_payment_count > 0 &&
         (status.has_backlog || runtime_.get_time() >= next_checkpoint_time_ + std::chrono::seconds(1)) &&
         log_.count_uncommitted_entries() < max_uncommitted_count &&
         leadership_.get_successor() == no_replica && log_writer_.has_capacity() &&
         leadership_.has_disk_space();
}

bool Proposer::should_close_frame() const {
  const ReplicaOptions& options = runtime_.options;
  if (queue_.empty() || pending_frames_.size() >= max_pending_frame_count ||
      pending_bytes_ >= max_pending_bytes || leadership_.get_successor() != no_replica ||
      !log_writer_.has_capacity() ||
      frame_log_.count_bytes_after(consensus_.get_commit_id().index) >= options.max_uncommitted_bytes ||
      log_.count_uncommitted_entries() + frame_log_.count_executed_entries() + pending_transfer_count_ >=
          options.max_uncommitted_entry_count) {
    return false;
  }
  if (queue_.get_byte_count() >= options.frame_target_bytes || queued_batch_count_ >= max_frame_batch_count) {
    return true;
  }
  return pending_frames_.empty() && (is_checkpoint_due() || queue_.get_byte_count() >= min_early_frame_bytes);
}

// The followers already have a shared block, and the leader would have to send them what remains of it.
void Proposer::remove_copies(QueuedGroup& group) {
  copy_detector_.prefetch_slots(group.batches);
  for (ptrdiff_t offset = 0; offset < std::ssize(group.batches);) {
    const SignedBatch& batch = *group.batches[offset];
    if (copy_detector_.try_add_batch(batch, is_full_lookup(group.lookup_indexes[offset])) ||
        !group.shared_block.empty()) {
      ++offset;
      continue;
    }
    runtime_.environment.increment_counter("batch_copy_dropped");
    skipped_bytes_[group.sender] += batch.encoded.size();
    group.remove_batch(offset);
  }
}

void Proposer::close_frame() {
  copy_detector_.start_frame(pending_frames_.size(), consensus_.get_commit_id().index);
  const auto frame = pending_frames_.emplace_back(std::make_shared<PendingFrame>());
  const size_t target_bytes = std::min(runtime_.options.frame_target_bytes, max_frame_batch_bytes);
  size_t& byte_count = frame->byte_count;
  size_t batch_count = 0;
  do {
    QueuedGroup& group = frame->groups.emplace_back(pop_group());
    remove_copies(group);
    byte_count += group.byte_count;
    batch_count += group.batches.size();
    for (const SharedBatch& batch : group.batches) frame->transfer_count += batch->items.size();
  } while (!queue_.empty() && batch_count < max_frame_batch_count &&
           byte_count + queue_.get_next_byte_count() <= target_bytes);
  pending_transfer_count_ += frame->transfer_count;
  pending_bytes_ += byte_count;
  prepare_frame(frame);
}

Duration Proposer::get_preparation_duration() const {
  for (const auto& frame : pending_frames_) {
    if (!frame->compressed_batches) return runtime_.get_time() - frame->preparation_start_time;
  }
  return {};
}

// Compresses the frame unless that is done, and computes what its execution needs.
void Proposer::prepare_frame(const std::shared_ptr<PendingFrame>& frame) {
  frame->preparation_start_time = runtime_.get_time();
  runtime_.submit_job(
      JobQueue::pool,
      [frame, compressed = std::exchange(frame->compressed_batches, std::nullopt),
       stored = ledger_.get_stored_references(), basis = ledger_.get_preparation_basis()]() -> Completion {
        // The replica thread reads these fields only while compressed_batches is set.
        FramePreparation& preparation = frame->preparation;
        if (!compressed) preparation = {};
        const SharedBytes blocks = compressed ? *compressed : join_groups(frame->groups, preparation);
        preparation.lookup = try_look_up_batches(stored, preparation.batches);
        preparation.transfers = prepare_transfers(basis, preparation.batches);
        return [frame, blocks] { frame->compressed_batches = blocks; };
      });
}

// Removes the batches whose lookup the frame's own variants make stale. Returns true if there was one.
static bool remove_batches_after_variants(std::span<QueuedGroup> groups, const BatchLookup& lookup) {
  if (lookup.variants.empty()) return false;
  bool has_removed = false;
  size_t first_offset = 0;
  for (QueuedGroup& group : groups) {
    for (ptrdiff_t offset = 0; offset < std::ssize(group.batches); ++offset) {
      const size_t count = group.batches[offset]->items.size();
      if (group.lookup_indexes[offset] && lookup.follows_variant(first_offset, count)) {
        group.remove_batch(offset--);
        has_removed = true;
      }
      first_offset += count;
    }
  }
  return has_removed;
}

static bool has_lookup_index(const QueuedGroup& group) {
  return std::ranges::any_of(group.lookup_indexes, [](const auto& index) { return index.has_value(); });
}

bool Proposer::drop_stale_batches(PendingFrame& frame) {
  bool has_dropped = false;
  // Reading the batches costs a cache miss for each.
  if (std::ranges::any_of(frame.groups, has_lookup_index)) {
    std::span<const RecordKey> identity_keys = frame.preparation.lookup.value().identity_keys;
    for (QueuedGroup& group : frame.groups)
      has_dropped |= group.remove_stale_batches(ledger_, &identity_keys);
    if (!has_dropped) has_dropped = remove_batches_after_variants(frame.groups, *frame.preparation.lookup);
  }
  std::erase_if(frame.groups, [](const QueuedGroup& group) { return group.batches.empty(); });
  return has_dropped;
}

void Proposer::count_skipped_bytes(const PendingFrame& frame, std::span<const TransferResult> results) {
  const auto is_skipped = [](const TransferResult& result) {
    return result.disposition != Disposition::appended;
  };
  if (std::ranges::none_of(results, is_skipped)) return;
  for (const QueuedGroup& group : frame.groups) {
    for (const SharedBatch& batch : group.batches) {
      const size_t count = batch->items.size();
      // A position advances its stream only once, so an origin cannot repeat such a batch for free.
      if (!is_stream_advance(results.front())) {
        skipped_bytes_[group.sender] +=
            batch->encoded.size() * std::ranges::count_if(results.first(count), is_skipped) / count;
      }
      results = results.subspan(count);
    }
  }
}

void Proposer::append_pending_frame(PendingFrame& frame) {
  const bool is_last_ready = pending_frames_.empty() || !pending_frames_.front()->compressed_batches;
  const SharedPreparedTransfers transfers = frame.preparation.transfers;
  const auto results = append_draft({.preparation = std::move(frame.preparation),
                                     .compressed_batches = std::move(*frame.compressed_batches),
                                     .ends_with_checkpoint = is_last_ready && is_checkpoint_due(),
                                     .submission_ids = list_submission_ids(frame.groups)},
                                    transfers->summary.member_times);
  runtime_.record_stage("frame_preparation", frame.preparation_start_time);
  count_skipped_bytes(frame, *results);
}

void Proposer::drop_waiting_batches() {
  pending_frames_.clear();
  pending_transfer_count_ = 0;
  pending_bytes_ = 0;
  while (!queue_.empty()) pop_group();
}

void Proposer::make_progress() {
  if (consensus_.is_leader() && consensus_.has_nonce() && consensus_.get_nonce_index() == 0)
    log_.find_own_nonce(append_nonce(runtime_.get_self(), consensus_.get_nonce(), {}));
  if (!accepts_batches()) return drop_waiting_batches();
  if (!consensus_.is_leader() || ledger_.get_configuration_state()->pending) return;
  for (const auto& frame : pending_frames_) {
    if (frame->compressed_batches && frame_log_.should_repeat_lookup(frame->preparation.lookup))
      prepare_frame(frame);
  }
  while (!pending_frames_.empty() && pending_frames_.front()->compressed_batches &&
         frame_log_.is_lookup_current(pending_frames_.front()->preparation.lookup) &&
         frame_log_.get_executed_frame_count() < max_executed_frame_count) {
    const auto frame = pending_frames_.front();
    if (drop_stale_batches(*frame) && !frame->groups.empty()) {
      frame->compressed_batches.reset();
      prepare_frame(frame);
      break;
    }
    pending_frames_.pop_front();
    pending_transfer_count_ -= frame->transfer_count;
    pending_bytes_ -= frame->byte_count;
    if (frame->groups.empty()) continue;
    // The job that encodes the frame then frees its groups.
    runtime_.defer_release(frame);
    append_pending_frame(*frame);
  }
  while (should_close_frame()) close_frame();

  const bool needs_checkpoint =
      frame_log_.needs_checkpoint() || should_append_idle_checkpoint() || should_run_scheduler();
  if (!is_checkpoint_due()) {
    if (needs_checkpoint || !queue_.empty()) timer_.schedule_end(next_checkpoint_time_);
  } else if (needs_checkpoint && pending_frames_.empty()) {
    append_draft({.ends_with_checkpoint = true});
    if (should_run_scheduler()) timer_.schedule_end(next_checkpoint_time_);
  }
}

}  // namespace lemark
