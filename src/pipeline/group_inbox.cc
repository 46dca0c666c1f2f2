#include "pipeline/group_inbox.h"

#include "liveness/link_monitor.h"

namespace lemark {
namespace {

// A new stream repeats a window whose first copy may still be queued.
constexpr size_t max_origin_bytes = 2 * (origin_window_bytes + max_batch_bytes);
constexpr size_t max_group_count = 4096;
// Bounds the memory of decompressed groups.
constexpr size_t max_started_group_count = 8;
// A bad origin can send old batches, which are stored again with skip marks. This bounds that waste.
// With the default max_uncommitted_bytes, an origin may waste 8 MiB a second.
constexpr Duration skipped_allowance_interval = std::chrono::seconds(32);
constexpr Duration max_skipped_burst_duration = std::chrono::seconds(3);

QueuedGroup verify_group(const Configuration& configuration, SignatureCache& signatures, ReplicaId sender,
                         const BatchGroup& message) {
  QueuedGroup group{sender, decompress_block(message.tail.get_view()), message.lookup_indexes,
                    message.submission_ids};
  for (const SharedBatch& batch : group.batches) group.byte_count += batch->encoded.size();
  if (group.batches.empty() || group.batches.size() != group.lookup_indexes.size() ||
      group.byte_count > max_frame_batch_bytes ||
      message.tail.size() > group.byte_count + group.byte_count / 8 + 64) {
    throw_error(ErrorCode::invalid_argument, "the group states {} batches in {} bytes, and has {} in {}",
                group.lookup_indexes.size(), message.tail.size(), group.batches.size(), group.byte_count);
  }
  if (message.is_shared) {
    group.shared_block = message.tail;
    group.block_digest = compute_sha256({message.tail.get_view()});
  }
  for (auto offset = std::ssize(group.batches) - 1; offset >= 0; --offset) {
    if (!is_batch_authorized(configuration, *group.batches[offset])) group.remove_batch(offset);
  }
  signatures.verify_signatures(group.batches);
  return group;
}

}  // namespace

void GroupInbox::handle_message(const Cause& cause, const BatchGroup& message) {
  if (message.lookup_indexes.size() > max_group_batch_count)
    throw_error(ErrorCode::invalid_argument, "the group has {} batches", message.lookup_indexes.size());
  if (!proposer_.accepts_batches()) return;
  // A delayed group of an earlier term would overtake the groups that the end of that term has dropped.
  if (!is_stream_of_term(message.stream_id, consensus_.get_term())) return;
  Stream& stream = streams_[cause.sender];
  if (message.sequence == 0 && std::exchange(stream.id, message.stream_id) != message.stream_id)
    stream.next_sequence = 0;
  const uint64_t expected_sequence = message.stream_id == stream.id ? stream.next_sequence : 0;
  if (message.sequence < expected_sequence) return;

  const bool is_disk_full = !leadership_.has_disk_space();
  // Its batches may have been abandoned in transit. The origin sends the others again.
  const bool is_late = get_monotonic_milliseconds(runtime_.environment) > message.deadline_milliseconds;
  if (message.sequence > expected_sequence || is_late || is_disk_full ||
      stream.compressed_bytes >= max_origin_bytes || stream.groups.size() >= max_group_count) {
    runtime_.environment.increment_counter(is_disk_full ? "write_refused_for_full_disk"
                                                        : "batch_group_dropped");
    if (runtime_.get_time() < stream.next_request_time) return;
    stream.next_request_time = runtime_.get_time() + runtime_.options.heartbeat_interval / 2;
    return messenger_.send_message(cause.sender,
                                   GroupRequest{message.stream_id, expected_sequence, is_disk_full});
  }
  ++stream.next_sequence;
  if (message.tail.empty()) return;
  stream.compressed_bytes += message.tail.size();
  stream.groups.push_back(
      std::make_shared<ReceivedGroup>(ReceivedGroup{cause, message, runtime_.get_time()}));
}

bool GroupInbox::may_start_verification(ReplicaId origin, Stream& stream) {
  if (stream.started_group_count == std::min(stream.groups.size(), max_started_group_count)) return false;
  const Duration now = runtime_.get_time();
  const uint64_t wasted_bytes = proposer_.take_skipped_bytes(origin) + std::exchange(stream.dropped_bytes, 0);
  stream.repayment_time =
      std::max(stream.repayment_time, now) +
      Duration(wasted_bytes * skipped_allowance_interval.count() / runtime_.options.max_uncommitted_bytes);
  const bool is_throttled = stream.repayment_time - now > max_skipped_burst_duration;
  if (!std::exchange(stream.is_throttled, is_throttled) && is_throttled)
    runtime_.environment.increment_counter("origin_throttled");
  return !is_throttled && proposer_.get_queued_bytes(origin) < max_origin_bytes;
}

Duration GroupInbox::get_verification_duration() const {
  Duration start_time = runtime_.get_time();
  for (const auto& [origin, stream] : streams_) {
    if (stream.groups.empty()) continue;
    start_time = std::min(start_time, stream.groups.front()->verification_start_time.value_or(start_time));
  }
  return runtime_.get_time() - start_time;
}

void GroupInbox::start_verification(const std::shared_ptr<ReceivedGroup>& group) {
  group->verification_start_time = runtime_.get_time();
  runtime_.submit_job(
      JobQueue::pool, [this, group, configuration = ledger_.get_configuration()]() -> Completion {
        auto result = capture_error([&] {
          return verify_group(*configuration, runtime_.batch_signatures, group->cause.sender, group->message);
        });
        return [group, result = std::move(result)]() mutable { group->verified = std::move(result); };
      });
}

void GroupInbox::queue_batches(Stream& stream, ReceivedGroup& group) {
  if (const auto* error = std::get_if<Error>(&*group.verified)) {
    // A few bytes can cost milliseconds of decompression and hashing.
    stream.repayment_time =
        std::max(stream.repayment_time, runtime_.get_time()) + runtime_.options.heartbeat_interval;
    return messenger_.reject_message(group.cause, BatchGroup::name, *error);
  }
  runtime_.record_stage("group_verification", group.arrival_time);
  auto& queued = std::get<QueuedGroup>(*group.verified);
  // A stale batch that reaches a frame makes the proposer prepare that frame again.
  queued.remove_stale_batches(ledger_);
  stream.dropped_bytes += queued.removed_bytes;
  if (!queued.batches.empty()) proposer_.enqueue_group(std::move(queued));
}

void GroupInbox::make_progress() {
  // The proposer has dropped the groups that these streams count as delivered.
  if (!proposer_.accepts_batches()) return streams_.clear();
  for (auto& [origin, stream] : streams_) {
    for (; !stream.groups.empty() && stream.groups.front()->verified; stream.groups.pop_front()) {
      --stream.started_group_count;
      stream.compressed_bytes -= stream.groups.front()->message.tail.size();
      queue_batches(stream, *stream.groups.front());
    }
    while (may_start_verification(origin, stream))
      start_verification(stream.groups[stream.started_group_count++]);
  }
}

}  // namespace lemark
