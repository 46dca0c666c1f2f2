#include "pipeline/frame_sender.h"

#include <spdlog/spdlog.h>

#include "runtime/timeouts.h"

namespace lemark {
namespace {

constexpr size_t stored_read_bytes = size_t{2} << 20;

// As opposed to a frame that the log does not have.
bool is_read_failure(const Error& error) {
  return error.get_code() == ErrorCode::corrupt_data || error.get_code() == ErrorCode::io_failure;
}

// The log can be archived past a snapshot while a peer still fetches that snapshot. Without the history,
// such a peer would need a later snapshot, again and again.
Result<std::vector<SharedFrame>> read_committed_frames(const LogStore& store, const History& history,
                                                       LogIndex index) {
  auto frames = capture_error([&] { return store.read_frames(index, stored_read_bytes); });
  if (!std::holds_alternative<Error>(frames)) return frames;
  auto archived_frames = capture_error([&] { return history.read_frames(index); });
  const bool is_log_corrupt = is_read_failure(std::get<Error>(frames));
  const auto* archive_error = std::get_if<Error>(&archived_frames);
  if (archive_error == nullptr) return archived_frames;
  if (is_log_corrupt) return frames;
  // An archive's outage is not this leader's fault.
  if (archive_error->get_code() == ErrorCode::io_failure)
    return Error(ErrorCode::unavailable, archive_error->what());
  return archived_frames;
}

SharedBytes copy_without_blocks(const Frame& frame, std::span<const BlockReference> blocks) {
  size_t byte_count = frame.encoded.size();
  for (const BlockReference& block : blocks) byte_count -= block.size;
  Bytes rest;
  rest.reserve(byte_count);
  const uint8_t* next_byte = frame.encoded.data();
  for (const BlockReference& block : blocks) {
    rest.insert(rest.end(), next_byte, frame.batches.data() + block.offset);
    next_byte = frame.batches.data() + block.offset + block.size;
  }
  rest.insert(rest.end(), next_byte, frame.encoded.data() + frame.encoded.size());
  return SharedBytes(std::move(rest));
}

}  // namespace

FrameSender::FrameSender(Runtime& runtime, const Ledger& ledger, const Consensus& consensus,
                         Messenger& messenger, ProtocolLog& log, Leadership& leadership,
                         LogWriter& log_writer, const History& history, FrameLog& frame_log,
                         const BacklogMonitor& backlog_monitor)
    : Component(runtime),
      ledger_(ledger),
      consensus_(consensus),
      messenger_(messenger),
      log_(log),
      leadership_(leadership),
      log_writer_(log_writer),
      history_(history),
      frame_log_(frame_log),
      backlog_monitor_(backlog_monitor) {
  frame_log_.add_frame_observer(*this);
}

FrameSender::Subscription* FrameSender::find_subscription(ReplicaId peer, uint64_t id) {
  const auto entry = subscriptions_.find(peer);
  return entry != subscriptions_.end() && entry->second.id == id ? &entry->second : nullptr;
}

void FrameSender::handle_message(const Cause& cause, const Subscribe& message) {
  if (message.run_ends.empty()) throw_error(ErrorCode::invalid_argument, "the subscription describes no log");
  if (find_subscription(cause.sender, message.subscription_id) != nullptr) return;
  const EntryId peer_last_id = message.run_ends.back();
  EntryId common_id = consensus_.get_terms().find_common_entry(message.run_ends);
  if (peer_last_id.term == consensus_.get_last_id().term) {
    common_id = peer_last_id;  // It may be ahead within the term; then the stream waits for this log.
  } else if (peer_last_id.term > consensus_.get_last_id().term) {
    subscriptions_.erase(cause.sender);
    return messenger_.send_message(cause.sender, SubscriptionEnd{message.subscription_id});
  } else if (common_id != peer_last_id) {
    messenger_.send_message(cause.sender, describe_divergence(message.subscription_id, common_id));
  }
  subscriptions_[cause.sender] = {message.subscription_id, common_id.index + 1, {}, runtime_.get_time()};
}

Divergence FrameSender::describe_divergence(uint64_t subscription_id, EntryId common_id) const {
  Divergence divergence{subscription_id, common_id, consensus_.get_last_checkpoint().id,
                        log_.copy_certificate()};
  // A former leader adds the proof too, because the subscriber may not know that it has stepped down.
  const SharedElection election = log_.get_last_proposal().election;
  if (!election) return divergence;
  // Below the commit index the certificate releases the subscriber from its mark, without a proof.
  const Checkpoint elected_checkpoint = election->ballot.checkpoint;
  const LogIndex next_index = common_id.index + 1;
  if (next_index > consensus_.get_commit_id().index && next_index <= elected_checkpoint.id.index) {
    const MerkleTree& tree = ledger_.get_tree();
    divergence.next_leaf_hash = tree.get_node(0, next_index);
    divergence.inclusion_proof =
        build_inclusion_proof(tree.get_node_reader(), next_index, elected_checkpoint.get_tree_size());
  }
  return divergence;
}

void FrameSender::handle_message(const Cause& cause, const Progress& message) {
  Subscription* subscription = find_subscription(cause.sender, message.subscription_id);
  if (subscription == nullptr)
    return messenger_.send_message(cause.sender, SubscriptionEnd{message.subscription_id});
  subscription->window.acknowledge_through(message.last_index);
  subscription->last_message_time = runtime_.get_time();
}

void FrameSender::handle_message(const Cause& cause, const Unsubscribe& message) {
  if (find_subscription(cause.sender, message.subscription_id) != nullptr) subscriptions_.erase(cause.sender);
}

void FrameSender::handle_rollback(LogIndex /*last_index*/) {
  for (const auto& [peer, subscription] : std::exchange(subscriptions_, {})) {
    messenger_.send_message(peer, SubscriptionEnd{subscription.id});
  }
}

void FrameSender::handle_tick() {
  const Duration oldest_time =
      runtime_.get_time() - runtime_.options.election_timeout * timeouts::subscription;
  std::erase_if(subscriptions_,
                [&](const auto& entry) { return entry.second.last_message_time < oldest_time; });
}

void FrameSender::make_progress() {
  const LogIndex last_index = consensus_.get_last_id().index;
  for (auto& [peer, subscription] : subscriptions_) {
    // It would otherwise get those blocks twice as soon as it has caught up, and lag again.
    if (backlog_monitor_.is_lagging(peer)) subscription.inline_deadlines.clear();
    while (subscription.next_index <= last_index && subscription.window.has_capacity() &&
           !contains_replica(reading_peers_, peer)) {
      if (const LogFrame* frame = frame_log_.find_frame(subscription.next_index)) {
        // A subscriber that lags has not kept the blocks.
        const bool is_recent = runtime_.get_time() - frame->append_time <
                               runtime_.options.heartbeat_interval * min_significant_lag;
        const bool has_blocks = is_recent && consensus_.is_voter(peer) && !backlog_monitor_.is_lagging(peer);
        send_frame(peer, subscription, *frame->frame,
                   has_blocks ? frame->block_references : std::span<const BlockReference>());
      } else {
        read_stored_frames(peer, subscription);
      }
    }
  }
  compact_tails_.clear();
}

void FrameSender::send_frame(ReplicaId peer, Subscription& subscription, const Frame& frame,
                             std::span<const BlockReference> shared_blocks) {
  const LogIndex last_index = frame.header.get_last_id().index;
  subscription.window.add_frame(last_index, frame.encoded.size());
  subscription.next_index = last_index + 1;
  CompactFrame compact{subscription.id, frame.header.first_index};
  for (const BlockReference& block : shared_blocks) {
    const auto deadline = subscription.inline_deadlines.find(block.origin);
    if (deadline == subscription.inline_deadlines.end() || runtime_.get_time() >= deadline->second)
      compact.blocks.push_back(block);
  }
  if (compact.blocks.empty())
    return messenger_.send_message(peer, FrameDelivery{subscription.id, frame.encoded});

  compact.batches_offset = frame.batches.data() - frame.encoded.data();
  for (const BlockReference& block : compact.blocks) {
    subscription.requestable_bytes =
        std::min<uint64_t>(subscription.requestable_bytes + block.size, max_window_bytes);
  }
  if (compact.blocks.size() < shared_blocks.size()) {
    compact.tail = copy_without_blocks(frame, compact.blocks);
  } else {
    SharedBytes& tail = compact_tails_[frame.header.first_index];
    if (tail.empty()) tail = copy_without_blocks(frame, compact.blocks);
    compact.tail = tail;
  }
  messenger_.send_message(peer, std::move(compact));
}

void FrameSender::handle_message(const Cause& cause, const BlockRequest& message) {
  Subscription* subscription = find_subscription(cause.sender, message.subscription_id);
  const LogFrame* frame = frame_log_.find_frame(message.first_index);
  if (subscription == nullptr || frame == nullptr) return;
  const auto block = std::ranges::find(frame->block_references, message.digest, &BlockReference::digest);
  if (block == frame->block_references.end() || block->size > subscription->requestable_bytes) return;
  subscription->requestable_bytes -= block->size;
  if (message.is_origin_silent)
    subscription->inline_deadlines[block->origin] =
        runtime_.get_time() + runtime_.options.election_timeout * timeouts::inline_block_duration;
  const SharedBytes& batches = frame->frame->batches;
  messenger_.send_message(
      cause.sender,
      BlockDelivery{batches.share_slice(batches.get_view().subspan(block->offset, block->size))});
}

void FrameSender::read_stored_frames(ReplicaId peer, const Subscription& subscription) {
  reading_peers_ |= to_replica_set(peer);
  const LogStore& store = log_writer_.get_store();
  const History& history = history_;
  runtime_.submit_job(
      JobQueue::history,
      [this, &store, &history, peer, id = subscription.id, index = subscription.next_index]() -> Completion {
        return [this, peer, id, index, frames = read_committed_frames(store, history, index)] {
          reading_peers_ &= ~to_replica_set(peer);
          Subscription* current = find_subscription(peer, id);
          if (current != nullptr && current->next_index == index) send_stored_frames(peer, *current, frames);
        };
      });
}

// A lagging follower subscribes only to its leader, so it would never get past the damaged frame.
void FrameSender::hand_over_for_corruption() {
  if (!consensus_.is_leader() || runtime_.get_time() < next_handover_time_) return;
  next_handover_time_ =
      runtime_.get_time() + runtime_.options.election_timeout * timeouts::corruption_handover_interval;
  runtime_.environment.increment_counter("handover_for_corrupt_log");
  leadership_.hand_over_leadership(no_replica, [](const Result<ReplicaId>& /*result*/) {});
}

void FrameSender::send_stored_frames(ReplicaId peer, Subscription& subscription,
                                     const Result<std::vector<SharedFrame>>& frames) {
  if (const auto* error = std::get_if<Error>(&frames)) {
    spdlog::warn("cannot send index {} to {}: {}", subscription.next_index, format_replica_name(peer),
                 error->what());
    messenger_.send_message(peer, SubscriptionEnd{subscription.id});
    subscriptions_.erase(peer);
    if (is_read_failure(*error)) hand_over_for_corruption();
    return;
  }
  runtime_.environment.increment_counter("frames_sent_from_disk");
  for (const SharedFrame& frame : std::get<std::vector<SharedFrame>>(frames)) {
    // The disk may still hold uncommitted frames that a queued truncation removes.
    if (!subscription.window.has_capacity() || frame_log_.find_frame(subscription.next_index) != nullptr)
      break;
    send_frame(peer, subscription, *frame);
  }
}

}  // namespace lemark
