#include "replica/snapshot_sender.h"

#include <spdlog/spdlog.h>

#include "replica/snapshot_keeper.h"

namespace lemark {
namespace {

// In election timeouts.
constexpr int lease_timeout = 30;

}  // namespace

void SnapshotSender::handle_message(const Cause& cause, const SnapshotRequest& message) {
  const std::optional<CertifiedSnapshot>& certified = context_.snapshot_keeper->get_certified();
  if (!certified) return context_.send_message(cause.sender, SnapshotChunk{message.transfer_id});
  Lease& lease = leases_[cause.sender];
  if (!lease.certified.snapshot || lease.transfer_id != message.transfer_id) {
    lease = {message.transfer_id, *certified, certified->snapshot->manifest.list_pieces()};
    lease.pieces.insert(certified->snapshot->id.manifest);
  }
  lease.last_request_time = context_.get_time();
  context_.send_message(cause.sender, SnapshotOffer{message.transfer_id, lease.certified.proof});
}

void SnapshotSender::handle_message(const Cause& cause, const ChunkRequest& message) {
  const auto lease = leases_.find(cause.sender);
  // After a repeated SnapshotRequest, the lease can be for a later snapshot than the one that the peer
  // fetches.
  if (lease == leases_.end() || lease->second.transfer_id != message.transfer_id ||
      !lease->second.pieces.contains(message.piece)) {
    return context_.send_message(cause.sender, SnapshotChunk{message.transfer_id});
  }
  if (message.size > max_chunk_bytes || message.offset > message.piece.size ||
      message.size > message.piece.size - message.offset) {
    throw_error(ErrorCode::invalid_argument, "{} bytes at offset {} are not a chunk of the offered snapshot",
                message.size, message.offset);
  }
  lease->second.last_request_time = context_.get_time();
  if (running_read_counts_.at(cause.sender) < max_requested_chunk_count) {
    read_chunk(cause.sender, message, lease->second.certified.snapshot);
  }
}

void SnapshotSender::read_chunk(ReplicaId peer, const ChunkRequest& request, SharedSnapshot snapshot) {
  ++running_read_counts_.at(peer);
  const PieceStore& pieces = context_.snapshot_keeper->get_store().get_pieces();
  context_.submit_job(
      Lane::history, [this, &pieces, peer, request, snapshot = std::move(snapshot)]() -> Completion {
        SnapshotChunk chunk{request.transfer_id, request.piece, request.offset};
        try {
          chunk.tail = SharedBytes(pieces.read_range(request.piece, request.offset, request.size));
        } catch (const Error& error) {
          spdlog::warn("cannot send the snapshot at index {} to {}: {}", snapshot->id.last_id.index,
                       format_replica_name(peer), error.what());
        }
        return [this, peer, chunk] {
          --running_read_counts_.at(peer);
          context_.send_message(peer, chunk);
        };
      });
}

void SnapshotSender::handle_tick() {
  const Duration now = context_.get_time();
  const LogIndex index = context_.snapshot_keeper->get_certified_index();
  if (now < next_announcement_time_ || index == 0) return;
  next_announcement_time_ = now + context_.options.election_timeout;
  context_.broadcast_message(SnapshotAnnouncement{index});
  std::erase_if(leases_, [&](const auto& entry) {
    return now - entry.second.last_request_time > context_.options.election_timeout * lease_timeout;
  });
}

}  // namespace lemark
