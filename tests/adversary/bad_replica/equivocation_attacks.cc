// An elected leader sends different valid logs to different peers.

#include "adversary/bad_replica/bad_replica.h"

namespace lemark::adversary {
namespace {

constexpr size_t max_branch_frame_count = 4096;
constexpr uint32_t starvation_percent = 3;
constexpr uint32_t abstention_percent = 70;

// Returns the frame of the log `number`, which differs only in its ledger time, or null before that log
// starts.
SharedFrame find_branch_frame(Interception& interception, int number, const Frame& frame) {
  const Consensus& consensus = interception.components.consensus;
  auto& [tree, frames] = interception.state.branches[number];
  const LogIndex first_index = frame.header.first_index;
  const bool is_own_frame = frame.header.previous_term == consensus.get_term();
  if (!tree && is_own_frame && first_index > consensus.get_commit_id().index) {
    tree = copy_tree_prefix(interception.components, first_index);
  }
  if (is_own_frame && tree && tree->get_size() == first_index) {
    FrameContent content = frame;
    content.header.ledger_time += number;
    content.certificate.reset();
    if (frames.size() == max_branch_frame_count) frames.erase(frames.begin());
    frames[first_index] = seal_forged_frame(interception, std::move(content), *tree);
  }
  const auto branch_frame = frames.find(first_index);
  return branch_frame == frames.end() ? nullptr : branch_frame->second;
}

// Sends log 1 to the group_sizes[0] peers with the highest IDs, log 2 to the next group, and so on. The
// remaining peers get the replica's own log.
bool send_branches(Interception& interception, std::initializer_list<int> group_sizes) {
  const Consensus& consensus = interception.components.consensus;
  AttackState& state = interception.state;
  if (auto* heartbeat = interception.find_outgoing<Heartbeat>()) heartbeat->relay = no_replica;
  if (!consensus.is_leader()) return false;
  send_whole_frames(interception);
  if (std::exchange(state.branch_term, consensus.get_term()) != consensus.get_term()) {
    state.branches.clear();
    state.starved_peers = 0;
    state.is_abstaining = interception.random.draw_percent(abstention_percent);
  }
  int peer_count = 0;
  const auto* group = std::ranges::find_if(
      group_sizes, [&](int size) { return is_among_highest_peers(interception, peer_count += size); });
  if (group == group_sizes.end()) return false;
  const int number = static_cast<int>(group - group_sizes.begin()) + 1;

  auto* delivery = interception.find_outgoing<FrameDelivery>();
  if (delivery == nullptr) {
    if (state.branches[number].tree) withhold_certificates(interception);
    return false;
  }
  const SharedFrame frame = find_branch_frame(interception, number, *parse_frame(delivery->tail));
  if (frame) delivery->tail = frame->encoded;
  return frame != nullptr;
}

// Also ends each peer's log at a random frame, and usually leaves the next term to the correct replicas.
bool send_branches_and_abstain(Interception& interception, std::initializer_list<int> group_sizes) {
  const bool has_equivocated = send_branches(interception, group_sizes);
  ReplicaSet& starved_peers = interception.state.starved_peers;
  if (interception.components.consensus.is_leader() &&
      interception.find_outgoing<FrameDelivery>() != nullptr) {
    interception.is_withheld = contains_replica(starved_peers, interception.peer);
    if (interception.random.draw_percent(starvation_percent))
      starved_peers |= to_replica_set(interception.peer);
  }
  if (!interception.state.is_abstaining) return has_equivocated;
  interception.is_withheld |= interception.find_outgoing<CoSignature>() != nullptr ||
                              interception.find_outgoing<PreVoteRequest>() != nullptr ||
                              interception.find_incoming<PreVoteRequest>() != nullptr ||
                              interception.find_incoming<VoteRequest>() != nullptr;
  return has_equivocated;
}

// Issues receipts with three peers, hides the certificates from them, and denies their checkpoints.
bool deny_certified_branch(Interception& interception) {
  send_branches_and_abstain(interception, {1, 2});
  if (!interception.is_withheld) withhold_certificates(interception);
  const auto* request = interception.find_incoming<BranchRequest>();
  if (request == nullptr) return false;
  BranchReply reply;
  for (const BranchPoint& point : request->points) reply.denied_checkpoints.push_back(point.checkpoint);
  interception.send_message(interception.peer, reply);
  return interception.is_withheld = true;
}

}  // namespace

std::vector<Attack> list_equivocation_attacks() {
  using enum AttackRole;
  return {{"split_off_minority", leader,
           [](Interception& message) { return send_branches(message, {count_half_of_peers(message) - 1}); }},
          // Both halves form a majority with the bad replica, so both logs commit.
          {"split_in_half", leader,
           [](Interception& message) { return send_branches(message, {count_half_of_peers(message)}); }},
          {"split_into_pairs", leader,
           [](Interception& message) {
             return send_branches_and_abstain(message, {2, 2});
           }},
          {"split_unevenly", leader,
           [](Interception& message) {
             return send_branches_and_abstain(message, {1, 2});
           }},
          {"split_completely", leader,
           [](Interception& message) {
             return send_branches_and_abstain(message, {1, 1, 1, 1, 1});
           }},
          {"deny_certified_branch", leader, deny_certified_branch}};
}

}  // namespace lemark::adversary
