#include "protocol/messenger.h"

#include <spdlog/spdlog.h>

#include "common/local_failure.h"

namespace lemark {
namespace {

template <typename... Messages>
bool holds_any(const PeerMessage& message) {
  return (std::holds_alternative<Messages>(message) || ...);
}

// The pre-votes of term 0 belong to CheckpointSurvey.
bool is_election_message(const PeerMessage& message) {
  if (const auto* request = std::get_if<PreVoteRequest>(&message)) return request->term != 0;
  if (const auto* reply = std::get_if<PreVoteReply>(&message)) return reply->requested_term != 0;
  return holds_any<UnconfirmedPreVote, VoteRequest, UnconfirmedVoteRequest, VoteReply, QualifiedVote>(
      message);
}

}  // namespace

// Messages that concern the position in a frame stream travel in order with its frames.
Channel select_channel(const PeerMessage& message) {
  if (holds_any<SnapshotChunk, HistoryReply, ConfigurationReply, CatalogOffer, AddressedBatch, BandwidthProbe,
                BandwidthProbeReply, BroadcastProbe, ForwardedProposal>(message))
    return Channel::bulk;
  return holds_any<FrameDelivery, Divergence, SubscriptionEnd, BatchGroup, BlockDelivery, CompactFrame>(
             message)
             ? Channel::frames
             : Channel::control;
}

FormatVersion Messenger::get_message_version(const PeerMessage& message) const {
  // These hold batches, frames or snapshots, whose versions are at most that of the log.
  if (holds_any<FrameDelivery, CompactFrame, BatchGroup, BlockDelivery, AddressedBatch, HistoryReply,
                SnapshotOffer, SnapshotChunk>(message))
    return std::max(runtime_.status.log.format_version, min_peer_protocol_version);
  return std::visit(
      []<typename Message>(const Message& /*body*/) -> FormatVersion {
        if constexpr (requires { Message::min_version; }) return Message::min_version;
        return min_peer_protocol_version;
      },
      message);
}

bool Messenger::is_connection_verified(ReplicaId peer) const {
  return runtime_.status.survey.verified_generations.at(peer) ==
         runtime_.environment.get_connection_generation(peer);
}

bool Messenger::is_message_blocked(ReplicaId peer, const PeerMessage& message) const {
  // A peer may need configurations in order to verify the proof.
  if (runtime_.status.fork.has_proof)
    return !holds_any<ForkNotice, ConfigurationRequest, ConfigurationReply>(message);
  if (holds_any<CoSignature, UnconfirmedCoSignature, BarrierReply>(message))
    return !is_connection_verified(peer) || !runtime_.status.survey.can_support_own_log;
  return (is_election_message(message) || holds_any<BranchReply>(message)) && !is_connection_verified(peer);
}

void Messenger::send_message(ReplicaId peer, PeerMessage message, Duration max_delay) {
  if (is_message_blocked(peer, message)) return;
  const Channel channel = select_channel(message);
  const FormatVersion version = get_message_version(message);
  EncodedEnvelope encoded = encode_envelope({consensus_.get_stamp(), std::move(message)});
  if (max_delay > Duration::zero() && version == min_peer_protocol_version)
    return runtime_.environment.defer_message(peer, std::move(encoded.head), max_delay);
  runtime_.environment.send_message(peer, channel, std::move(encoded.head), std::move(encoded.tail), version);
}

void Messenger::broadcast_message(const PeerMessage& message) {
  for (const ReplicaRecord& replica : configurations_.get_latest()->replicas) {
    if (replica.id != runtime_.get_self()) send_message(replica.id, message);
  }
}

void Messenger::receive_message(ReplicaId sender, const SharedBytes& encoded, const Handler& handle_message) {
  if (sender >= max_replica_count || sender == runtime_.get_self() || peer_throttle_.is_throttled(sender))
    return;
  Cause cause{.sender = sender};
  std::string_view message_name = "message";
  try {
    const Envelope envelope = decode_envelope(encoded);
    peer_throttle_.charge_message(sender, envelope.message, encoded.size());
    cause.stamp = envelope.stamp;
    consensus_.observe_stamp(envelope.stamp);
    if (!configurations_.has_replica(sender))
      return runtime_.environment.increment_counter("message_from_removed_replica");
    if (is_message_blocked(sender, envelope.message)) return;
    // As the leader, the previous release could continue such a log under rules that this one lacks.
    if (is_election_message(envelope.message) && runtime_.status.log.is_outdated(consensus_.get_last_id()) &&
        runtime_.environment.get_announced_version(sender) < format_version_4) {
      return runtime_.environment.increment_counter("election_message_from_previous_release");
    }
    message_name = std::visit([](const auto& body) { return body.name; }, envelope.message);
    handle_message(cause, envelope.message);
  } catch (const Error& error) {
    reject_message(cause, message_name, error);
  }
}

void Messenger::reject_message(const Cause& cause, std::string_view message_name, const Error& error) {
  // No message can cause this code, so the sender is not at fault.
  if (error.get_code() == ErrorCode::io_failure) throw LocalFailure(error);
  // The message names a configuration that this replica lacks, which is no fault of the sender.
  if (error.get_code() == ErrorCode::not_found && cause.sender != no_replica) {
    peer_throttle_.charge_unknown_configuration(cause.sender, configurations_.get_latest()->number);
    return request_configurations(cause.sender);
  }
  if (cause.sender != no_replica) peer_throttle_.charge_rejection(cause.sender);
  consensus_.reject_message(cause);
  const std::string_view reason = error.get_code() == ErrorCode::bad_signature       ? "bad_signature"
                                  : error.get_code() == ErrorCode::permission_denied ? "wrong_sender"
                                                                                     : "invalid";
  runtime_.environment.increment_counter(fmt::format("rejected_{}_{}", message_name, reason));
  if (runtime_.get_time() < next_rejection_log_time_) return;
  next_rejection_log_time_ = runtime_.get_time() + std::chrono::milliseconds(100);
  spdlog::warn("rejected {} from {}: {}", message_name, format_replica_name(cause.sender), error.what());
}

void Messenger::request_configurations(ReplicaId peer) {
  Duration& next_request_time = next_request_times_.at(peer);
  if (runtime_.get_time() < next_request_time) return;
  next_request_time = runtime_.get_time() + runtime_.options.heartbeat_interval;
  send_message(peer, ConfigurationRequest{configurations_.get_latest()->number + 1});
}

}  // namespace lemark
