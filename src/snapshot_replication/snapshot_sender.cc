#include "snapshot_replication/snapshot_sender.h"

#include <spdlog/spdlog.h>

#include "runtime/timeouts.h"

namespace lemark {
namespace {

// A peer replaces all its requests for a piece at the first refusal, while the other reads still run.
constexpr size_t max_running_read_count = 2 * max_requested_chunk_count;

}  // namespace

void SnapshotSender::handle_message(const Cause& cause, const SnapshotRequest& message) {
  const std::optional<CertifiedSnapshot>& certified = snapshotter_.get_certified();
  if (!certified) return messenger_.send_message(cause.sender, SnapshotChunk{message.download_id});
  Lease& lease = leases_[cause.sender];
  if (!lease.certified.snapshot || lease.download_id != message.download_id) {
    lease = {message.download_id, *certified};
  }
  lease.last_request_time = runtime_.get_time();
  messenger_.send_message(cause.sender, SnapshotOffer{message.download_id, lease.certified.proof});
}

// A piece is named by its content, so a peer may read any that is on disk, with or without a lease.
void SnapshotSender::handle_message(const Cause& cause, const ChunkRequest& message) {
  if (message.size > max_chunk_bytes || message.offset > message.piece.size ||
      message.size > message.piece.size - message.offset) {
    throw_error(ErrorCode::invalid_argument, "{} bytes at offset {} are not a chunk of a piece of {} bytes",
                message.size, message.offset, message.piece.size);
  }
  const auto lease = leases_.find(cause.sender);
  if (lease != leases_.end() && lease->second.download_id == message.download_id) {
    lease->second.last_request_time = runtime_.get_time();
  }
  if (running_read_counts_.at(cause.sender) < max_running_read_count) read_chunk(cause.sender, message);
}

void SnapshotSender::read_chunk(ReplicaId peer, const ChunkRequest& request) {
  ++running_read_counts_.at(peer);
  const PieceStore& pieces = snapshotter_.get_store().get_pieces();
  runtime_.submit_job(JobQueue::history, [this, &pieces, peer, request]() -> Completion {
    SnapshotChunk chunk{request.download_id, request.piece, request.offset};
    try {
      chunk.tail = SharedBytes(pieces.read_range(request.piece, request.offset, request.size));
    } catch (const Error& error) {
      spdlog::debug("cannot send a chunk to {}: {}", format_replica_name(peer), error.what());
    }
    return [this, peer, chunk] {
      --running_read_counts_.at(peer);
      messenger_.send_message(peer, chunk);
    };
  });
}

void SnapshotSender::handle_tick() {
  const Duration now = runtime_.get_time();
  const LogIndex index = snapshotter_.get_certified_index();
  if (now < next_announcement_time_ || index == 0) return;
  next_announcement_time_ = now + runtime_.options.election_timeout;
  messenger_.broadcast_message(SnapshotAnnouncement{index});
  std::erase_if(leases_, [&](const auto& entry) {
    return now - entry.second.last_request_time >
           runtime_.options.election_timeout * timeouts::snapshot_lease;
  });
}

}  // namespace lemark
