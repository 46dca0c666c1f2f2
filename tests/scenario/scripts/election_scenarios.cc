#include "scenario/scripts/script.h"

namespace lemark::simulation {

// Figure 8 of the Raft paper; CCF issue 3971. A new leader copies an entry of an older term to a majority.
// It must not commit, because a replica with a later term can still win and erase it.
LEMARK_SCENARIO(older_term_entry_does_not_commit_by_replication, 5) {
  script.start_cluster(3);
  script.get_network().isolate_group(make_set({0}));
  const EntryId id = script.append_batch(0, script.make_batch());
  script.run_for(20ms);
  script.crash_replicas(make_set({0}));
  script.drop_messages<FrameDelivery>(make_set({2}));
  script.elect_leader(2);
  script.run_for(20ms);
  script.crash_replicas(make_set({2}));

  script.heal_network();
  script.start_processes(make_set({0}));
  script.vouch_for_signers(make_set({0}));
  script.hold_messages<FrameDelivery>(make_set({0}));
  script.elect_leader(0);
  script.run_for(20ms);
  for (const Packet& packet : script.wait_for_held_packets()) {
    if (find_delivered_frame(packet)->header.term == id.term) script.get_network().inject_packet(packet);
  }
  script.wait_until([&] { return script.get_status(1).durable_index > id.index; });
  script.run_for(100ms);
  LEMARK_REQUIRE(script.get_status(0).commit_index < id.index);

  script.crash_replicas(make_set({0}));
  script.start_processes(make_set({2}));
  script.vouch_for_signers(make_set({2}));
  script.elect_leader(2);
  script.wait_until_converged(make_set({1, 2}));
  LEMARK_REQUIRE(script.read_status(1, id) == TransferStatus::invalid);
}

// Makes r1 and r2 candidates of one term, and returns their vote requests, which nobody has received.
static std::vector<Packet> start_rival_candidates(Script& script) {
  script.start_cluster(5);
  script.crash_replicas(make_set({0}));
  script.get_network().block_links(make_set({1, 2}), make_set({1, 2}));
  script.drop_messages<PreVoteRequest>(make_set({3, 4}));
  script.hold_messages<VoteRequest>(all_replicas);
  script.wait_until([&] {
    const ReplicaStatus first = script.get_status(1);
    const ReplicaStatus second = script.get_status(2);
    return first.role == "candidate" && second.role == "candidate" && first.term == second.term;
  });
  script.drop_messages<PreVoteRequest>(all_replicas);
  script.get_network().take_held_packets();
  script.run_for(60ms);
  return script.wait_for_held_packets();
}

static void deliver_packets(Script& script, const std::vector<Packet>& packets, ReplicaId sender,
                            ReplicaSet receivers) {
  for (const Packet& packet : packets) {
    if (packet.sender == sender && contains_replica(receivers, packet.receiver)) {
      script.get_network().inject_packet(packet);
    }
  }
  script.run_for(20ms);
}

// CCF issue 8094. A leader steps down within its term, and then gets its rival's delayed request.
LEMARK_SCENARIO(vote_survives_step_down, 5) {
  const std::vector<Packet> requests = start_rival_candidates(script);
  deliver_packets(script, requests, 1, make_set({3, 4}));
  LEMARK_REQUIRE(script.get_status(1).role == "leader");
  script.get_network().isolate_group(make_set({1}));
  script.wait_for_step(1, Step::step_down);
  const uint64_t vote_count = script.get_step_count(1, Step::grant_vote);
  deliver_packets(script, requests, 2, make_set({1}));
  LEMARK_REQUIRE(script.get_step_count(1, Step::grant_vote) == vote_count);
}

LEMARK_SCENARIO(vote_survives_power_loss, 5) {
  const std::vector<Packet> requests = start_rival_candidates(script);
  script.drop_messages<Heartbeat>(all_replicas);
  deliver_packets(script, requests, 1, make_set({3, 4}));
  LEMARK_REQUIRE(script.get_status(1).role == "leader");
  script.drop_messages<CheckpointReply>(all_replicas);
  script.crash_replicas(make_set({3, 4}));
  script.start_processes(make_set({3, 4}));
  script.vouch_for_signers(make_set({3, 4}));
  script.wait_until([&] { return script.get_counter("signer_vouched_for") == 2; });
  script.forge_empty_checkpoint_replies(make_set({3, 4}));
  deliver_packets(script, requests, 2, make_set({3, 4}));
  LEMARK_REQUIRE(script.get_status(2).role == "candidate");
}

LEMARK_SCENARIO(vote_waits_for_signer_sync, 5) {
  const std::vector<Packet> requests = start_rival_candidates(script);
  script.get_host(3).get_queues().set_stalled(JobQueue::signer, true);
  deliver_packets(script, requests, 1, make_set({3, 4}));
  LEMARK_REQUIRE(script.get_status(1).role == "candidate");
  script.get_host(3).clear_faults();
  script.wait_for_step(1, Step::become_leader);
}

LEMARK_SCENARIO(candidate_without_committed_entry_loses, 5) {
  script.start_cluster(3);
  script.get_network().isolate_group(make_set({2}));
  const EntryId id = script.commit_transfer();
  script.crash_replicas(make_set({0}));
  script.heal_network();
  script.drop_messages<PreVoteRequest>(make_set({1}));
  script.run_for(5s);
  LEMARK_REQUIRE(script.get_cluster().find_leader() == no_replica);
  script.heal_network();
  script.wait_until_converged(make_set({1, 2}));
  LEMARK_REQUIRE(script.read_status(2, id) == TransferStatus::committed);
}

LEMARK_SCENARIO(new_leader_drops_unsigned_tail, 3) {
  script.get_options().replica.checkpoint_interval = 1s;
  script.get_options().replica.frame_target_bytes = 1;
  script.start_cluster(3);
  script.commit_transfer();
  const EntryId id = script.append_batch(0, script.make_batch());
  script.wait_until([&] { return script.get_status(1).last_index == id.index; });
  script.crash_replicas(make_set({0}));
  script.elect_leader(1);
  script.wait_until_converged(make_set({1, 2}));
  LEMARK_REQUIRE(script.read_status(1, id) == TransferStatus::invalid);
  script.start_processes(make_set({0}));
  script.vouch_for_signers(make_set({0}));
}

// CCF issue 2803. A former leader holds a checkpoint that only it has co-signed.
LEMARK_SCENARIO(former_leader_with_unshared_signature_follows_successor, 5) {
  script.start_cluster(3);
  script.get_network().isolate_group(make_set({0}));
  const EntryId id = script.append_batch(0, script.make_batch());
  script.wait_for_step(0, Step::cosign_checkpoint);
  script.elect_leader(1);
  script.crash_replicas(make_set({2}));
  script.heal_network();
  script.wait_until_converged(make_set({0, 1}));
  script.commit_transfer();
  LEMARK_REQUIRE(script.read_status(0, id) != TransferStatus::pending);
}

LEMARK_SCENARIO(isolated_follower_does_not_disturb_leader, 3) {
  script.start_cluster(3);
  const Term term = script.get_status(0).term;
  script.get_network().isolate_group(make_set({2}));
  script.run_for(5s);
  script.heal_network();
  script.wait_until_converged();
  LEMARK_REQUIRE(script.get_status(0).role == "leader" && script.get_status(0).term == term);
}

LEMARK_SCENARIO(leader_that_receives_nothing_is_replaced, 3) {
  script.start_cluster(5);
  script.get_network().block_links(all_replicas, make_set({0}));
  script.commit_transfer(~make_set({0}));
  LEMARK_REQUIRE(script.get_status(0).role == "follower");
}

LEMARK_SCENARIO(leadership_transfer_loses_no_pending_transfer, 5) {
  script.start_cluster(5);
  const EntryId id = script.append_batch(0, script.make_batch(100));
  script.get_host(0).post_call(
      [](Replica& leader) { leader.hand_over_leadership(3, [](const Result<ReplicaId>&) {}); });
  script.run_for(100ms);
  LEMARK_REQUIRE(script.get_status(3).role == "leader");
  LEMARK_REQUIRE(script.read_status(3, id) == TransferStatus::committed);
}

LEMARK_SCENARIO(leadership_transfer_to_lagging_follower_is_refused_at_once, 3) {
  script.get_options().replica.max_uncommitted_entry_count = 100;
  script.start_cluster(5);
  script.drop_messages<FrameDelivery>(all_replicas, make_set({3}));
  script.commit_batch(script.make_batch(500));
  std::optional<Result<ReplicaId>> result;
  script.get_host(0).post_call([&](Replica& leader) {
    leader.hand_over_leadership(3, [&](Result<ReplicaId> answer) { result = std::move(answer); });
  });
  script.run_for(5ms);
  LEMARK_REQUIRE(result && std::holds_alternative<Error>(*result));
  LEMARK_REQUIRE(std::string_view(std::get<Error>(*result).what()).find("entries behind") !=
                 std::string_view::npos);
}

// etcd issue 15247.
LEMARK_SCENARIO(leader_with_stalled_disk_hands_over, 5) {
  script.start_cluster(3);
  script.get_host(0).get_queues().set_stalled(JobQueue::log, true);
  script.commit_transfer();
  script.wait_until([&] { return script.get_cluster().find_leader(make_set({1, 2})) != no_replica; });
  LEMARK_REQUIRE(script.get_counter("handover_for_stalled_disk") > 0);
}

// The path is: the last commit (2 one-way delays), the handover (1), the votes (2) and the first commit (2).
LEMARK_SCENARIO(handover_takes_seven_message_delays, 5) {
  constexpr Duration message_delay = 10ms;
  script.get_options().network = {.min_latency = message_delay, .max_latency = message_delay};
  script.get_options().latencies = {.disk_job = 200us, .cpu_job = 50us, .completion = 10us};
  script.get_options().replica.topology = Topology::direct;
  script.start_cluster(7);
  SimulationContext& context = script.get_cluster().get_context();
  const auto last_batch = script.submit_batch(0, script.make_batch());
  script.wait_for_step(0, Step::append_frame);
  const Duration start_time = context.get_time();
  script.get_host(0).post_call([](Replica& replica) { replica.hand_over_leadership(1, [](const auto&) {}); });
  script.wait_for_step(1, Step::start_election);
  const auto first_batch = script.submit_batch(1, script.make_batch());
  script.wait_until([&] { return first_batch->final_update.has_value(); });
  LEMARK_REQUIRE(last_batch->has_receipts() && first_batch->has_receipts());
  LEMARK_REQUIRE(context.get_time() - start_time < 8 * message_delay);
}

LEMARK_SCENARIO(vote_request_that_overtakes_handover_is_answered, 3) {
  script.start_cluster(5);
  script.hold_messages<Handover>(make_set({0}), make_set({2, 3, 4}));
  script.get_host(0).post_call([](Replica& replica) { replica.hand_over_leadership(1, [](const auto&) {}); });
  script.wait_for_step(1, Step::send_vote);
  script.run_for(2ms);
  script.drop_messages<VoteRequest>(all_replicas);
  for (const Packet& packet : script.wait_for_held_packets()) script.get_network().inject_packet(packet);
  script.wait_for_step(1, Step::become_leader);
}

// Under overload, the completion of a sync waits behind the clients' batches.
LEMARK_SCENARIO(late_completion_of_sync_causes_no_handover, 2) {
  script.start_cluster(3);
  script.get_host(0).get_queues().set_completions_held(JobQueue::log, true);
  script.commit_transfer();
  script.run_for(2s);
  LEMARK_REQUIRE(script.get_counter("handover_for_stalled_disk") == 0 &&
                 script.get_status(0).role == "leader");
}

// r2 votes in a later term while it saves its first vote, and loses power once a vote has left.
LEMARK_SCENARIO(later_vote_needs_its_own_signer_sync, 3) {
  script.start_cluster(3);
  script.get_host(2).get_queues().set_stalled(JobQueue::signer, true);
  script.drop_messages<PreVoteRequest>(make_set({2}));
  script.crash_replicas(make_set({0}));
  script.wait_for_step(2, Step::grant_vote);
  script.wait_for_step(2, Step::grant_vote);
  script.get_host(2).clear_faults();
  script.wait_for_step(2, Step::send_vote);
  const Term term = script.get_status(2).term;
  script.crash_replicas(make_set({2}));
  script.start_processes(make_set({2}));
  LEMARK_REQUIRE(script.get_status(2).term == term);
}

LEMARK_SCENARIO(former_leader_needs_new_votes, 1) {
  script.start_cluster(3);
  script.get_network().isolate_group(make_set({0}));
  script.elect_leader(1);
  script.heal_network();
  script.wait_until_converged();
  script.drop_messages<VoteReply>(all_replicas);
  script.drop_messages<PreVoteRequest>(make_set({2}));
  script.crash_replicas(make_set({1}));
  script.wait_for_step(0, Step::start_election);
  script.run_for(100ms);
  LEMARK_REQUIRE(script.get_status(0).role == "candidate");
}

// Nothing has committed, and r2 learns of its leader before its first tick.
LEMARK_SCENARIO(starting_follower_does_not_complain_before_the_commit_timeout, 3) {
  script.start_replicas(3);
  script.drop_messages<PreVoteRequest>(all_replicas);
  script.run_for(30s);
  script.clear_message_rules();
  script.drop_messages<CoSignature>(all_replicas);
  script.elect_leader(0);
  script.wait_until([&] { return script.get_status(2).durable_index > 0; });
  script.hold_messages<Heartbeat>(make_set({0}), make_set({2}));
  const Packet heartbeat = script.wait_for_held_packets().back();
  script.crash_replicas(make_set({2}), CrashKind::kill);
  script.start_processes(make_set({2}));
  script.get_network().inject_packet(heartbeat);
  script.run_for(200ms);
  LEMARK_REQUIRE(script.get_status(2).commit_index == 0);
  LEMARK_REQUIRE(script.get_counter("commit_stalled") + script.get_counter("complaint_sent") == 0);
}

}  // namespace lemark::simulation
