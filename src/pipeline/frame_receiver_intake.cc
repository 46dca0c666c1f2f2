// The frames of a subscription: queueing, verifying on the pool, resolving a divergence, and appending.

#include "pipeline/frame_receiver.h"
#include "pipeline/frame_window.h"

namespace lemark {
namespace {

// Bounds the memory of decompressed frames.
constexpr size_t max_verified_frame_count = 32;
// A replica that catches up verifies one embedded certificate per this many entries or checkpoints.
constexpr uint64_t entries_per_commit = 10'000;
constexpr size_t checkpoints_per_commit = 32;
// Multiples of max_uncommitted_bytes, which a correct leader exceeds by only a few frames.
constexpr uint64_t tail_limit_factor = 2;
constexpr uint64_t uncommitted_limit_factor = 4;
// About 0.5 ms of work, which is worth a thread's wakeup.
constexpr size_t signature_groups_per_thread = 4;

// A known block counts only where a reader of the log finds a block with the same bounds.
std::vector<SharedBatch> verify_unknown_blocks(SignatureCache& signatures, const Frame& frame,
                                               const KnownBlocks& known, const ParallelLoop& run_loop) {
  size_t next_offset = 0;
  return read_blocks(frame.batches.get_view(), [&](ByteView block) {
    if (next_offset < known.references.size() && block.size() == known.references[next_offset].size &&
        block.data() == frame.batches.data() + known.references[next_offset].offset) {
      return *known.batches[next_offset++];
    }
    std::vector<SharedBatch> batches = decompress_block(block);
    signatures.verify_signatures(batches, run_loop);
    return batches;
  });
}

FramePreparation prepare_frame(Environment& environment, SignatureCache& signatures, const Frame& frame,
                               const KnownBlocks& known, const PreparationBasis& basis) {
  const auto run_loop = [&](size_t count, const LoopBody& body) {
    environment.run_parallel_loop(count, count / signature_groups_per_thread, body);
  };
  FramePreparation preparation{.batches = known.references.empty()
                                              ? decompress_batches(frame.batches)
                                              : verify_unknown_blocks(signatures, frame, known, run_loop),
                               .block_references = known.references};
  if (known.references.empty()) signatures.verify_signatures(preparation.batches, run_loop);
  preparation.transfers = prepare_transfers(basis, preparation.batches);
  preparation.stated_leaves = hash_stated_leaves(frame, preparation.batches);
  return preparation;
}

Error make_branch_error(EntryId id) {
  return {ErrorCode::invalid_argument,
          fmt::format("the two logs do not both end a frame at {}", format_transaction_id(id))};
}

}  // namespace

void FrameReceiver::handle_message(const Cause& cause, const FrameDelivery& message) {
  if (!is_current(cause, message.subscription_id))
    return observe_stale_frame(cause.sender, message.tail.size());
  if (subscription_.is_awaiting_blocks) observe_source_input(message.tail.size());
  enqueue_frame(cause, parse_frame(message.tail), {});
}

void FrameReceiver::enqueue_frame(const Cause& cause, SharedFrame frame, KnownBlocks known_blocks) {
  if (frame->header.first_index <= subscription_.appended_index) return;
  const EntryId last_id = consensus_.get_last_id();
  if (frame->header.term == last_id.term && frame->header.first_index <= last_id.index &&
      frame->header.get_last_id().index > last_id.index) {
    return reject_stream(cause, FrameDelivery::name, make_branch_error(last_id));
  }
  if (subscription_.queued_bytes >= max_window_bytes + max_frame_bytes ||
      subscription_.frames.size() > max_window_frame_count) {
    throw_error(ErrorCode::invalid_argument, "the source exceeds its send window");
  }
  auto& incoming = subscription_.frames[frame->header.first_index];
  if (incoming) return;
  subscription_.queued_bytes += frame->encoded.size();
  incoming = std::make_shared<IncomingFrame>(
      IncomingFrame{std::move(frame), cause, runtime_.get_time(), std::move(known_blocks)});
}

void FrameReceiver::handle_message(const Cause& cause, const Divergence& message) {
  if (!is_current(cause, message.subscription_id) || subscription_.appended_index != 0) return;
  if (message.certificate) certifier_.learn_certificate(*message.certificate, cause);
  // A leader that has restarted may have lost the entries of its term.
  const bool is_from_leader =
      cause.sender == leader_monitor_.get_leader() && message.source_checkpoint.term == consensus_.get_term();
  if (!is_from_leader &&
      (!consensus_.is_recovering() || message.source_checkpoint <= consensus_.get_last_checkpoint().id)) {
    return abandon_source();
  }
  if (message.common_id == consensus_.get_last_id() || subscription_.truncation) return;
  if (message.common_id.index > consensus_.get_commit_id().index &&
      consensus_.find_checkpoint(message.common_id) == nullptr) {
    return reject_stream(cause, Divergence::name, make_branch_error(message.common_id));
  }
  if (!consensus_.can_truncate_log(message.common_id, log_.get_highest_certified_id()) &&
      message.common_id < consensus_.get_signer_state().mark) {
    log_.lower_mark(message, cause);
  }
  subscription_.truncation = {message.common_id, cause};
}

void FrameReceiver::apply_truncation() {
  const auto [checkpoint, cause] = *subscription_.truncation;
  if (consensus_.can_truncate_log(checkpoint, log_.get_highest_certified_id())) {
    if (checkpoint < consensus_.get_signer_state().mark)
      runtime_.environment.increment_counter("truncated_below_mark");
    log_.truncate_log(checkpoint, cause);
  } else if (consensus_.get_signer_state().mark != consensus_.get_saved_signer_state().mark) {
    return;
  }
  subscription_.truncation.reset();
}

void FrameReceiver::start_verifications() {
  size_t frame_count = 0;
  for (const auto& [first_index, incoming] : subscription_.frames) {
    if (++frame_count > max_verified_frame_count || verifying_frame_count_ >= max_verified_frame_count)
      return;
    const auto* preparation = incoming->is_verified ? std::get_if<0>(&incoming->preparation) : nullptr;
    if (!std::exchange(incoming->is_started, true) ||
        (preparation != nullptr && frame_log_.should_repeat_lookup(preparation->lookup))) {
      start_verification(incoming);
    }
  }
}

// For a verified frame, it only repeats the lookup.
void FrameReceiver::start_verification(const std::shared_ptr<IncomingFrame>& incoming) {
  const bool was_verified = std::exchange(incoming->is_verified, incoming->frame->batches.empty());
  if (incoming->is_verified) return;
  ++verifying_frame_count_;
  runtime_.submit_job(JobQueue::pool,
                      [this, incoming, was_verified, stored = ledger_.get_stored_references(),
                       basis = ledger_.get_preparation_basis()]() -> Completion {
                        if (!was_verified) {
                          incoming->preparation = capture_error([&] {
                            return prepare_frame(
                                runtime_.environment,
                                runtime_.get_frame_signatures(incoming->frame->header.first_index),
                                *incoming->frame, incoming->known_blocks, basis);
                          });
                        }
                        if (auto* preparation = std::get_if<0>(&incoming->preparation))
                          preparation->lookup = try_look_up_batches(stored, preparation->batches);
                        return [this, incoming] {
                          --verifying_frame_count_;
                          incoming->is_verified = true;
                        };
                      });
}

FrameReceiver::IncomingFrame* FrameReceiver::find_next_frame() const {
  if (subscription_.frames.empty() || subscription_.truncation) return nullptr;
  IncomingFrame& incoming = *subscription_.frames.begin()->second;
  return incoming.frame->header.get_previous_id() == consensus_.get_last_id() ? &incoming : nullptr;
}

// Through the resume checkpoint of a disaster recovery, the governors' signatures stand for a certificate.
// Without a leader, a recovering replica may know none, but it has accepted the times through its mark
// before.
bool FrameReceiver::try_accept_time(const SharedFrame& frame) const {
  const EntryId last_id = frame->header.get_last_id();
  if (consensus_.is_recovering() && last_id.index <= consensus_.get_signer_state().mark.index) return true;
  return last_id <= log_.get_highest_certified_id() || last_id.index <= consensus_.get_resume_index() ||
         time_gate_.try_admit_frame(frame);
}

// Reads wait for every frame that a voter has co-signed. The leader refuses writes while every quorum needs a
// full disk, so only the frames in flight use the reserve.
bool FrameReceiver::may_use_disk_reserve() const {
  return contains_replica(runtime_.status.storage.needed_full_voters, runtime_.get_self()) &&
         runtime_.get_time() - certified_time_ > runtime_.options.election_timeout &&
         leader_monitor_.get_leader_last_id().index <=
             consensus_.get_last_id().index + runtime_.options.max_uncommitted_entry_count;
}

bool FrameReceiver::has_capacity_for(const Frame& frame) const {
  const bool has_space = frame.batches.empty() || log_writer_.has_space_for_frames() ||
                         (may_use_disk_reserve() && log_writer_.can_store_frame(frame));
  return log_writer_.has_capacity() && has_space && !signer_.is_awaiting_sync() &&
         runtime_.status.snapshots.has_capacity;
}

// A certified frame commits soon, and a new term's first frame lets its leader commit the backlog.
bool FrameReceiver::exceeds_uncommitted_limit(const FrameHeader& header) const {
  const uint64_t uncommitted_bytes = frame_log_.count_bytes_after(consensus_.get_commit_id().index);
  return uncommitted_bytes > runtime_.options.max_uncommitted_bytes * uncommitted_limit_factor &&
         header.term == header.previous_term && header.get_last_id() > log_.get_highest_certified_id();
}

void FrameReceiver::reject_stream(const Cause& cause, std::string_view message_name, const Error& error) {
  messenger_.reject_message(cause, message_name, error);
  abandon_source();
  log_.drop_unsigned_tail();
  // The source may be correct, if an earlier leader has signed two logs and this replica has the one that
  // was not certified. The logs' terms do not show where they differ, so it starts again from its commit.
  const EntryId commit_id = consensus_.get_commit_id();
  if (consensus_.get_last_id().term < consensus_.get_term() &&
      consensus_.can_truncate_log(commit_id, log_.get_highest_certified_id())) {
    runtime_.environment.increment_counter("uncommitted_log_discarded");
    log_.truncate_log(commit_id, {});
  } else if (cause.sender == leader_monitor_.get_leader()) {
    leader_monitor_.distrust_replica(cause.sender);
  }
}

void FrameReceiver::append_frames() {
  while (IncomingFrame* next = find_next_frame()) {
    if (!next->is_verified || !has_capacity_for(*next->frame) || !try_accept_time(next->frame)) break;
    const auto* preparation = std::get_if<0>(&next->preparation);
    if ((preparation != nullptr && !frame_log_.is_lookup_current(preparation->lookup)) ||
        exceeds_uncommitted_limit(next->frame->header))
      break;
    const auto incoming = std::move(subscription_.frames.begin()->second);
    subscription_.frames.erase(subscription_.frames.begin());
    runtime_.defer_release(incoming);
    try {
      append_frame(*incoming);
    } catch (const Error& error) {
      return reject_stream(incoming->cause, FrameDelivery::name, error);
    }
  }
  if (subscription_.unacknowledged_bytes >= max_window_bytes / 8 ||
      subscription_.unacknowledged_frame_count >= max_window_frame_count / 8) {
    acknowledge_frames();
  }
}

void FrameReceiver::append_frame(const IncomingFrame& incoming) {
  if (const auto* error = std::get_if<Error>(&incoming.preparation)) throw *error;
  const Frame& frame = *incoming.frame;
  const uint64_t tail_bytes = frame_log_.count_bytes_after(consensus_.get_last_checkpoint().id.index);
  if (tail_bytes > runtime_.options.max_uncommitted_bytes * tail_limit_factor) {
    throw_error(ErrorCode::invalid_argument, "the unsigned tail has {} bytes", tail_bytes);
  }
  const bool needs_commit = log_.count_uncommitted_entries() >= entries_per_commit ||
                            consensus_.get_checkpoints().size() >= checkpoints_per_commit;
  if (frame.certificate &&
      (needs_commit || frame.certificate->checkpoint.id > log_.get_highest_certified_id())) {
    certifier_.learn_certificate(*frame.certificate, incoming.cause);
  }
  frame_log_.accept_frame(incoming.frame, std::get<FramePreparation>(incoming.preparation), incoming.cause);
  runtime_.record_stage("frame_verification", incoming.arrival_time);
  if (frame.proposal) certifier_.apply_certificates();

  stall_count_ = 0;
  status_.append_time = runtime_.get_time();
  restart_frame_wait();
  subscription_.appended_index = frame.header.get_last_id().index;
  subscription_.queued_bytes -= frame.encoded.size();
  subscription_.unacknowledged_bytes += frame.encoded.size();
  ++subscription_.unacknowledged_frame_count;
}

}  // namespace lemark
