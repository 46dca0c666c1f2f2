// A leader that commits entries, but delays batches or omits other work, is replaced. A correct one is not.

#include "scenario/scripts/script.h"
#include "simulation/reconfiguration.h"

namespace lemark::simulation {
namespace {

constexpr ReplicaSet five_replicas = 0b11111;
constexpr ReplicaSet followers = make_set({1, 2, 3, 4});

// r0 commits a batch of its own clients in each step. Returns the number of steps until `is_done`.
int run_own_load(Script& script, int max_step_count, const std::function<bool()>& is_done,
                 size_t transfer_count = 1) {
  int step_count = 0;
  for (; step_count < max_step_count && !is_done(); ++step_count) {
    script.submit_batch(0, script.make_batch(transfer_count), /*may_forward=*/true);
    script.run_for(100ms);
  }
  return step_count;
}

bool has_other_leader(Script& script) { return script.get_cluster().find_leader(followers) != no_replica; }

// Returns whether r1 has the new configuration after at most `duration`.
bool submit_to_followers(Script& script, const Proposal& proposal, Duration duration) {
  const auto is_applied = [&] {
    return script.get_status(1).configuration_number == proposal.configuration.number;
  };
  run_own_load(script, static_cast<int>(duration / 100ms), [&] {
    for (const ReplicaId follower : list_replica_ids(followers))
      script.get_cluster().submit_proposal(follower, proposal, [](const Result<std::string>& /*link*/) {});
    return is_applied();
  });
  return is_applied();
}

Proposal make_unchanged_proposal(Script& script) {
  return make_replica_proposal(script.get_cluster(), five_replicas, 0);
}

// Returns the promotion of r5, which has caught up.
Proposal start_cluster_with_learner(Script& script) {
  script.start_cluster(5);
  const ReplicaSet learner = make_set({5});
  LEMARK_REQUIRE(
      submit_to_followers(script, make_replica_proposal(script.get_cluster(), five_replicas, learner), 3s));
  script.wait_until_converged();
  return make_replica_proposal(script.get_cluster(), five_replicas | learner, 0);
}

}  // namespace

LEMARK_SCENARIO(leader_that_commits_only_its_own_batches_is_replaced_like_an_idle_one, 3) {
  script.start_cluster(5);
  script.drop_messages<BatchGroup, AddressedBatch>(all_replicas, make_set({0}));
  const auto record = script.submit_batch(1, script.make_batch(), /*may_forward=*/true);
  run_own_load(script, 70, [&] { return record->has_receipts(); });
  LEMARK_REQUIRE(record->has_receipts() && has_other_leader(script));
}

// Each frame is small and arrives quickly, but the batch of r1 waits for seconds behind them.
LEMARK_SCENARIO(leader_with_a_long_queue_on_its_uplink_stays, 2) {
  script.get_options().replica.topology = Topology::direct;
  script.start_cluster(5);
  Bottleneck& uplink = script.get_network().add_bottleneck(make_set({0}), all_replicas, 200'000);
  for (int count = 0; count < 1500; ++count) {
    script.submit_batch(0, script.make_batch(8));
    script.run_for(2ms);
  }
  const auto record = script.submit_batch(1, script.make_batch(), /*may_forward=*/true);
  script.run_for(30s);
  LEMARK_REQUIRE(record->has_receipts() && script.get_counter("leader_ignored_clients") == 0);
  uplink.set_rate(1'000'000'000);
}

LEMARK_SCENARIO(proposal_that_only_followers_get_deposes_no_leader, 3) {
  script.start_cluster(5);
  LEMARK_REQUIRE(submit_to_followers(script, make_unchanged_proposal(script), 3s));
  script.run_for(30s);
  LEMARK_REQUIRE(script.get_counter("complaint_sent") == 0 && script.get_status(0).role == "leader");
}

LEMARK_SCENARIO(abandoned_proposal_is_not_forwarded, 2) {
  script.start_cluster(5);
  LEMARK_REQUIRE(!submit_to_followers(script, make_unchanged_proposal(script), 300ms));
  script.run_for(30s);
  LEMARK_REQUIRE(script.get_counter("complaint_sent") + script.get_counter("proposal_forwarded") == 0);
}

LEMARK_SCENARIO(leader_that_omits_a_proposal_is_replaced, 3) {
  script.start_cluster(5);
  script.drop_messages<ForwardedProposal>(all_replicas, make_set({0}));
  LEMARK_REQUIRE(submit_to_followers(script, make_unchanged_proposal(script), 10s));
}

LEMARK_SCENARIO(abandoned_proposal_does_not_protect_a_leader_that_omits_another, 2) {
  script.start_cluster(5);
  script.drop_messages<ForwardedProposal>(all_replicas, make_set({0}));
  Proposal abandoned_proposal = make_unchanged_proposal(script);
  ++abandoned_proposal.configuration.duplicate_window_seconds;
  LEMARK_REQUIRE(!submit_to_followers(script, abandoned_proposal, 100ms));
  LEMARK_REQUIRE(submit_to_followers(script, make_unchanged_proposal(script), 10s));
}

LEMARK_SCENARIO(leader_that_omits_its_own_demotion_is_replaced, 3) {
  script.start_cluster(5);
  script.drop_messages<ForwardedProposal>(all_replicas, make_set({0}));
  const Proposal proposal = make_replica_proposal(script.get_cluster(), followers, make_set({0}));
  LEMARK_REQUIRE(submit_to_followers(script, proposal, 10s));
}

// r2 gets no frames. With seed 2, it also complains, as it does if its own clients wait.
LEMARK_SCENARIO(abandoned_demotion_that_had_to_wait_deposes_no_leader, 2) {
  script.start_cluster(3);
  script.drop_messages<FrameDelivery, CompactFrame>(all_replicas, make_set({2}));
  run_own_load(script, 10, [] { return false; });
  const Proposal proposal = make_replica_proposal(script.get_cluster(), make_set({1, 2}), make_set({0}));
  const Term term = script.get_status(0).term;
  run_own_load(script, 80, [&] {
    for (const ReplicaId replica : {0, 1, 2})
      script.get_cluster().submit_proposal(replica, proposal, [](const Result<std::string>& /*link*/) {});
    if (script.get_options().seed == 2) script.forge_message(2, 1, Complaint{term});
    return false;
  });
  script.clear_message_rules();
  script.run_for(25s);
  LEMARK_REQUIRE(script.get_counter("leader_ignored_clients") == 0 && script.get_status(0).term == term);
  LEMARK_REQUIRE(script.get_status(0).configuration_number == 0);
}

// A round trip is six heartbeats. With seed 2, the change is a promotion.
LEMARK_SCENARIO(long_round_trips_postpone_no_change_of_voters, 2) {
  script.get_options().replica.election_timeout = 1s;
  script.start_cluster(5);
  const bool is_promotion = script.get_options().seed == 2;
  const Proposal demotion =
      make_replica_proposal(script.get_cluster(), make_set({0, 1, 2, 3}), make_set({4}));
  if (is_promotion) LEMARK_REQUIRE(submit_to_followers(script, demotion, 10s));
  script.get_network().set_round_trip(five_replicas, five_replicas, 240ms);
  run_own_load(script, 30, [] { return false; });
  const Proposal proposal = is_promotion ? make_unchanged_proposal(script) : demotion;
  const auto is_applied = [&] {
    return script.get_status(0).configuration_number == proposal.configuration.number;
  };
  run_own_load(script, 30, [&] {
    script.get_cluster().submit_proposal(0, proposal, [](const Result<std::string>& /*link*/) {});
    return is_applied();
  });
  LEMARK_REQUIRE(is_applied() && script.get_status(0).role == "leader");
}

// Each checkpoint of r0 commits slowly, so no follower can tell that the demotion need not wait.
LEMARK_SCENARIO(leader_that_keeps_followers_busy_cannot_omit_its_demotion, 2) {
  script.start_cluster(5);
  script.drop_messages<ForwardedProposal>(all_replicas, make_set({0}));
  for (const ReplicaId replica : list_replica_ids(five_replicas))
    script.get_host(replica).get_queues().set_sync_delay(300ms);
  run_own_load(script, 20, [] { return false; });
  const Proposal proposal = make_replica_proposal(script.get_cluster(), followers, make_set({0}));
  LEMARK_REQUIRE(!submit_to_followers(script, proposal, 35s) && script.get_counter("complaint_sent") == 0);
  LEMARK_REQUIRE(submit_to_followers(script, proposal, 30s));
}

LEMARK_SCENARIO(leader_that_waits_for_a_learner_stays, 2) {
  script.start_cluster(5);
  const ReplicaSet learner = make_set({5});
  LEMARK_REQUIRE(
      submit_to_followers(script, make_replica_proposal(script.get_cluster(), five_replicas, learner), 3s));
  script.drop_messages<Subscribe, HeartbeatReply>(learner);
  script.drop_messages<FrameDelivery>(all_replicas, learner);
  const Proposal promotion = make_replica_proposal(script.get_cluster(), five_replicas | learner, 0);
  LEMARK_REQUIRE(!submit_to_followers(script, promotion, 25s) && script.get_counter("complaint_sent") == 0);
}

LEMARK_SCENARIO(leader_that_omits_a_nonce_is_replaced, 2) {
  script.start_cluster(5);
  script.drop_messages<NonceRequest, ForwardedNonce>(all_replicas, make_set({0}));
  script.crash_replicas(make_set({4}));
  script.start_processes(make_set({4}));
  run_own_load(script, 80, [&] { return script.get_status(4).is_healthy; });
  LEMARK_REQUIRE(script.get_status(4).is_healthy && has_other_leader(script));
}

// r4 tells the leader other nonces than the followers, as fast as the leader takes them.
LEMARK_SCENARIO(bad_nonce_requester_deposes_no_leader, 2) {
  script.start_cluster(5);
  for (uint64_t number = 1; number < 500; ++number) {
    for (const ReplicaId peer : {0, 1, 2, 3}) script.forge_message(4, peer, NonceRequest{number * 4 + peer});
    script.run_for(20ms);
  }
  LEMARK_REQUIRE(script.get_counter("complaint_sent") == 0);
  LEMARK_REQUIRE(script.get_step_count(0, Step::append_nonce) < 120);
}

// r0 gets the proposal from no client, and ignores the followers' copies.
LEMARK_SCENARIO(leader_that_omits_a_promotion_is_replaced, 2) {
  const Proposal promotion = start_cluster_with_learner(script);
  script.drop_messages<ForwardedProposal>(all_replicas, make_set({0}));
  LEMARK_REQUIRE(submit_to_followers(script, promotion, 8s) && has_other_leader(script));
}

// The learner looks ready to the followers, but answers no leader.
LEMARK_SCENARIO(bad_learner_deposes_only_one_leader, 2) {
  const Proposal promotion = start_cluster_with_learner(script);
  const Term term = script.get_status(0).term;
  script.drop_messages<HeartbeatReply>(make_set({5}));
  LEMARK_REQUIRE(!submit_to_followers(script, promotion, 25s) && script.get_status(0).term == term + 1);
}

LEMARK_SCENARIO(leader_that_waits_for_a_backfill_stays, 2) {
  script.get_options().replica.snapshots = {.interval_entry_count = 300, .catch_up_entry_count = 100};
  script.start_cluster(5);
  run_own_load(
      script, 30, [] { return false; }, 20);
  const ReplicaSet learner = make_set({5});
  script.drop_messages<HistoryRequest, Subscribe>(learner);
  LEMARK_REQUIRE(
      submit_to_followers(script, make_replica_proposal(script.get_cluster(), five_replicas, learner), 3s));
  run_own_load(
      script, 300, [&] { return script.get_status(5).history.missing_entry_count > 0; }, 20);
  script.clear_message_rules();
  script.drop_messages<HistoryRequest>(learner);
  const Proposal promotion = make_replica_proposal(script.get_cluster(), five_replicas | learner, 0);
  LEMARK_REQUIRE(!submit_to_followers(script, promotion, 12s) && script.get_counter("complaint_sent") == 0);
  LEMARK_REQUIRE(script.get_status(5).commit_index + 30 > script.get_status(0).commit_index);
}

LEMARK_SCENARIO(leader_that_cannot_build_snapshots_hands_over, 2) {
  script.get_options().replica.snapshots.interval_entry_count = 300;
  script.start_cluster(5);
  script.get_host(0).get_queues().set_stalled(JobQueue::snapshot, true);
  run_own_load(
      script, 100, [&] { return has_other_leader(script); }, 20);
  LEMARK_REQUIRE(has_other_leader(script) && script.get_counter("complaint_sent") == 0);
}

LEMARK_SCENARIO(leader_stays_while_no_replica_can_build_snapshots, 2) {
  script.get_options().replica.snapshots.interval_entry_count = 300;
  script.start_cluster(5);
  for (const ReplicaId replica : list_replica_ids(five_replicas))
    script.get_host(replica).get_queues().set_stalled(JobQueue::snapshot, true);
  run_own_load(
      script, 300, [&] { return has_other_leader(script); }, 20);
  LEMARK_REQUIRE(!has_other_leader(script) && script.get_counter("complaint_sent") == 0);
}

LEMARK_SCENARIO(leader_with_a_starved_pool_hands_over, 3) {
  script.start_cluster(5);
  script.run_for(1s);
  script.get_host(0).get_queues().set_stalled(JobQueue::pool, true);
  const auto record = script.submit_batch(script.get_options().seed % 2, script.make_batch(), true);
  script.run_for(4s);
  LEMARK_REQUIRE(has_other_leader(script) && script.get_counter("complaint_sent") == 0);
  script.get_host(0).get_queues().resume_all();
  script.wait_until([&] { return record->final_update.has_value(); });
}

// r2 has just led, so it is in its backoff, and r1 is the only other follower.
LEMARK_SCENARIO(successor_in_its_backoff_is_preferred_to_a_draining_one, 3) {
  script.start_cluster(3);
  for (const ReplicaId leader : {2, 0}) {
    script.get_host(script.get_cluster().find_leader()).post_call([leader](Replica& replica) {
      replica.hand_over_leadership(leader, [](const Result<ReplicaId>& /*result*/) {});
    });
    script.run_for(1s);
    LEMARK_REQUIRE(script.get_status(leader).role == "leader");
  }
  script.get_host(1).post_call([](Replica& replica) { replica.set_draining(true); });
  script.run_for(1s);
  script.get_host(0).post_call([](Replica& replica) {
    replica.hand_over_leadership(no_replica, [](const Result<ReplicaId>& /*result*/) {});
  });
  script.run_for(1s);
  LEMARK_REQUIRE(script.get_step_count(1, Step::become_leader) == 0 && script.get_status(2).role == "leader");
}

LEMARK_SCENARIO(leader_that_cannot_read_its_log_hands_over, 2) {
  script.get_options().replica.frame_cache_bytes = 1;
  script.get_options().replica.log.segment_bytes = 4096;
  script.start_cluster(3);
  for (int count = 0; count < 30; ++count) script.commit_transfer();
  script.crash_replicas(make_set({2}));
  script.get_host(2).restore_data_directory({});
  SimulatedHost& leader = script.get_host(0);
  leader.mark_data_corrupted();
  leader.get_disk().set_failure_rates({.read = 1});
  script.drop_messages<Subscribe>(make_set({2}), make_set({1}));
  script.start_processes(make_set({2}));
  script.wait_until([&] { return script.get_status(1).role == "leader"; });
  LEMARK_REQUIRE(script.get_counter("handover_for_corrupt_log") == 1);
}

}  // namespace lemark::simulation
