#include "protocol/peer_throttle.h"

#include <spdlog/spdlog.h>

#include "runtime/timeouts.h"

namespace lemark {
namespace {

using namespace std::chrono_literals;

constexpr int inverse_share = 5;
constexpr Duration max_burst_cost = 100ms;
constexpr Duration message_cost = 3us;
// A message that can cause several signature checks, a proof, or a read of the disk.
constexpr Duration expensive_message_cost = 500us;
constexpr size_t decoded_bytes_per_microsecond = 200;

// Frames and chunks are limited by their windows, and their bytes are not copied.
template <typename Message>
Duration estimate_cost(const Message& message, size_t encoded_bytes) {
  if constexpr (requires { message.tail; }) encoded_bytes -= message.tail.size();
  constexpr bool is_expensive =
      std::is_same_v<Message, VoteRequest> || std::is_same_v<Message, UnconfirmedVoteRequest> ||
      std::is_same_v<Message, Subscribe> || std::is_same_v<Message, SnapshotRequest> ||
      std::is_same_v<Message, BranchRequest> || std::is_same_v<Message, BranchReply> ||
      std::is_same_v<Message, KeyImportSignature>;
  return (is_expensive ? expensive_message_cost : message_cost) +
         Duration(encoded_bytes / decoded_bytes_per_microsecond);
}

}  // namespace

void PeerThrottle::charge_message(ReplicaId peer, const PeerMessage& message, size_t encoded_bytes) {
  charge_cost(peer,
              std::visit([=](const auto& body) { return estimate_cost(body, encoded_bytes); }, message));
}

void PeerThrottle::charge_rejection(ReplicaId peer) { charge_cost(peer, expensive_message_cost); }

// After a pause, all of a correct peer's waiting messages may name the configuration. The peer has one
// election timeout to supply it, and gets no further one while `latest_number` is unchanged.
void PeerThrottle::charge_unknown_configuration(ReplicaId peer, uint64_t latest_number) {
  Peer& state = peers_.at(peer);
  if (std::exchange(state.missing_number, latest_number + 1) != latest_number + 1)
    state.configuration_deadline = runtime_.get_time() + runtime_.options.election_timeout;
  if (runtime_.get_time() >= state.configuration_deadline) charge_rejection(peer);
}

void PeerThrottle::charge_cost(ReplicaId peer, Duration cost) {
  Peer& state = peers_.at(peer);
  const Duration now = runtime_.get_time();
  state.repayment_time = std::max(state.repayment_time, now) + cost * inverse_share;
  const bool exceeds_share = state.repayment_time - now > max_burst_cost * inverse_share;
  if (!exceeds_share || is_throttled(peer)) return;
  const Duration election_timeout = runtime_.options.election_timeout;
  state.throttle_duration =
      now < state.resume_time + state.throttle_duration
          ? std::min(2 * state.throttle_duration, election_timeout * timeouts::max_throttle_duration)
          : election_timeout * timeouts::min_throttle_duration;
  state.resume_time = now + state.throttle_duration;
  runtime_.environment.increment_counter("peer_throttled");
  spdlog::warn("ignoring {} for {} ms, because it floods this replica with messages",
               format_replica_name(peer), state.throttle_duration / 1ms);
}

}  // namespace lemark
