// Slow is not dead: transfers, reads, elections and handovers proceed at the pace of the quorum's disks.

#include "scenario/scripts/three_sites.h"

namespace lemark::simulation {
namespace {

struct SlowSyncLoad {
  Duration sync_duration;
  ReplicaSet origins = all_sites;
  size_t transfer_count = 4;
  Duration interval = 50ms;
};

Duration get_seed_sync_duration(Script& script) {
  return std::array<Duration, 3>{3s, 100ms, 1500ms}.at((script.get_options().seed - 1) % 3);
}

void delay_syncs(Script& script, ReplicaSet replicas, Duration delay) {
  for (const ReplicaId replica : list_replica_ids(replicas))
    script.get_host(replica).get_queues().set_sync_delay(delay);
}

// Sends a batch and a read in each interval, without any retry.
void require_service_within_six_syncs(Script& script, const SlowSyncLoad& load) {
  const ReplicaId observer = list_replica_ids(load.origins).front();
  const Term term = script.get_status(observer).term;
  const auto send_requests = [&](ReplicaId replica, const std::function<void()>& finish) {
    const auto count_answer = [finish, answer_count = std::make_shared<int>()] {
      if (++*answer_count == 2) finish();
    };
    const SubmitCallback handle_update = [=](const SubmitUpdate& update) {
      require_condition(!update.error, "r{} refused a batch: {}", replica,
                        update.error ? update.error->what() : "");
      if (update.is_final) count_answer();
    };
    script.get_cluster().submit_batch(replica, script.make_batch(load.transfer_count), handle_update,
                                      /*may_forward=*/true);
    script.get_cluster().read_balance(replica, {"bank02", "EUR"}, [=](const Result<BalanceAnswer>& result) {
      require_condition(result.index() == 0, "r{} refused a read", replica);
      count_answer();
    });
  };
  const Duration latency =
      measure_max_latency(script, load.origins, 1s + load.sync_duration * 5, load.interval, send_requests);
  require_latency_at_most(latency, load.sync_duration * 6 + 500ms);
  LEMARK_REQUIRE(script.get_status(observer).term == term && script.get_counter("complaint_sent") == 0);
}

void run_for_three_syncs(Script& script, Duration sync_duration) {
  for (int count = 0; count < 6; ++count) {
    script.submit_batch(1, script.make_batch(), /*may_forward=*/true);
    script.run_for(sync_duration / 2);
  }
}

}  // namespace

LEMARK_SCENARIO(slow_syncs_of_all_replicas_stop_no_transfer_or_read, 3) {
  start_three_sites(script, 0);
  delay_syncs(script, all_sites, get_seed_sync_duration(script));
  require_service_within_six_syncs(script, {get_seed_sync_duration(script)});
}

// The three fast voters are always ahead of the commit, and every barrier waits for one of them.
LEMARK_SCENARIO(slow_syncs_of_a_majority_stop_no_transfer_or_read, 3) {
  start_three_sites(script, 0);
  delay_syncs(script, site_b | site_c, get_seed_sync_duration(script));
  require_service_within_six_syncs(script, {get_seed_sync_duration(script)});
}

// From seed 4 on, the slow replica is the leader.
LEMARK_SCENARIO(slow_syncs_of_a_needed_replica_stop_no_transfer_or_read, 6) {
  start_three_sites(script, 3);
  script.crash_replicas(site_a);
  script.run_for(500ms);
  delay_syncs(script, script.get_options().seed < 4 ? make_set({5}) : make_set({3}),
              get_seed_sync_duration(script));
  require_service_within_six_syncs(script, {get_seed_sync_duration(script), site_b | site_c});
}

LEMARK_SCENARIO(slow_syncs_limit_no_rate_of_2000_transfers_per_second, 1) {
  start_three_sites(script, 0);
  delay_syncs(script, all_sites, 1s);
  require_service_within_six_syncs(script, {.sync_duration = 1s, .transfer_count = 100});
}

LEMARK_SCENARIO(failover_with_slow_syncs_takes_one_election, 6) {
  const Duration sync_duration = get_seed_sync_duration(script);
  start_three_sites(script, 0);
  delay_syncs(script, all_sites, sync_duration);
  run_for_three_syncs(script, sync_duration);
  const Term term = script.get_status(1).term;
  script.crash_replicas(make_set({0}));
  const auto has_leader = [&] { return script.get_cluster().find_leader() != no_replica; };
  LEMARK_REQUIRE(script.get_cluster().get_context().run_until(has_leader, sync_duration * 4 + 500ms));
  LEMARK_REQUIRE(script.get_status(script.get_cluster().find_leader()).term == term + 1);
}

// No sync has been measured yet, so the first election can split.
LEMARK_SCENARIO(election_succeeds_although_every_sync_takes_seconds, 3) {
  script.start_cluster(7);
  delay_syncs(script, all_sites, 2500ms);
  script.crash_replicas(make_set({0}));
  const auto has_leader = [&] { return script.get_cluster().find_leader() != no_replica; };
  LEMARK_REQUIRE(script.get_cluster().get_context().run_until(has_leader, 15s));
}

LEMARK_SCENARIO(handover_completes_with_slow_syncs, 3) {
  const Duration sync_duration = get_seed_sync_duration(script);
  start_three_sites(script, 0);
  delay_syncs(script, all_sites, sync_duration);
  run_for_three_syncs(script, sync_duration);
  const auto result = std::make_shared<std::optional<Result<ReplicaId>>>();
  script.get_host(0).post_call([=](Replica& replica) {
    replica.hand_over_leadership(2, [=](Result<ReplicaId> answer) { *result = std::move(answer); });
  });
  script.wait_until([&] { return result->has_value(); });
  LEMARK_REQUIRE((*result)->index() == 0 && std::get<ReplicaId>(**result) == 2);
}

// With seed 1, site_b and r5 drain. With seed 2, their disks are below the reserve. They still co-sign.
LEMARK_SCENARIO(leader_with_hung_disk_hands_over_although_a_minority_cannot_lead, 2) {
  start_three_sites(script, 0);
  for (const ReplicaId replica : {3, 4, 5}) {
    SimulatedHost& host = script.get_host(replica);
    if (script.get_options().seed == 1) {
      host.post_call([](Replica& process) { process.set_draining(true); });
    } else {
      host.limit_available_bytes(script.get_options().replica.min_available_disk_bytes * 3 / 4);
    }
  }
  script.run_for(1s);
  script.get_host(0).get_queues().set_stalled(JobQueue::log, true);
  script.commit_transfer();
  script.run_for(1s);
  LEMARK_REQUIRE(script.get_cluster().find_leader(make_set({1, 2, 6})) != no_replica);
}

LEMARK_SCENARIO(hung_signer_of_an_unneeded_voter_delays_no_failover, 3) {
  start_three_sites(script, 0);
  script.get_host(6).get_queues().set_stalled(JobQueue::signer, true);
  for (const ReplicaId replica : {4, 5})
    script.get_host(replica).post_call([](Replica& process) { process.set_draining(true); });
  script.get_host(0).post_call([](Replica& process) { process.hand_over_leadership(1, [](const auto&) {}); });
  script.run_for(2s);
  script.crash_replicas(make_set({1}));
  script.run_for(500ms);
  LEMARK_REQUIRE(script.get_cluster().find_leader() != no_replica);
}

// All disks have hung for 15 s. With seed 2, the ledger is idle afterwards, so no sync shows that they are
// fast.
LEMARK_SCENARIO(failed_successor_after_hung_disks_pauses_writes_briefly, 2) {
  script.start_cluster(3);
  for (const ReplicaId replica : {0, 1, 2})
    script.get_host(replica).get_queues().set_stalled(JobQueue::signer, true);
  script.submit_batch(0, script.make_batch());
  script.run_for(15s);
  for (const ReplicaId replica : {0, 1, 2}) script.get_host(replica).clear_faults();
  for (int count = 0; count < 5; ++count) {
    if (script.get_options().seed == 1) script.commit_transfer();
    script.run_for(50ms);
  }
  script.get_host(1).set_paused(true);
  script.submit_batch(0, script.make_batch());
  script.wait_for_step(0, Step::append_frame);
  script.get_host(0).post_call([](Replica& process) { process.hand_over_leadership(1, [](const auto&) {}); });
  script.run_for(10ms);
  const auto record = script.submit_batch(0, script.make_batch());
  script.run_for(100ms);
  LEMARK_REQUIRE(!record->final_update);
  script.run_for(700ms);
  LEMARK_REQUIRE(record->has_receipts());
}

// Five of seven or three of three return, so the quorum of unconfirmed replicas needs the slow disk.
LEMARK_SCENARIO(slow_disk_that_rebooted_replicas_need_stops_no_commit, 4) {
  const bool is_small = script.get_options().seed % 2 == 0;
  script.start_cluster(is_small ? 3 : 7);
  script.crash_replicas(all_replicas, CrashKind::power_loss);
  script.start_processes(is_small ? make_set({0, 1, 2}) : make_set({0, 1, 2, 3, 4}));
  delay_syncs(script, make_set({2}), 4s);
  script.run_for(40s);
  LEMARK_REQUIRE(script.read_settled_count(0) == 1);
}

LEMARK_SCENARIO(false_storage_notices_delay_no_failover, 3) {
  start_three_sites(script, 0);
  const Duration deadline = script.get_cluster().get_context().get_time() + 500ms;
  script.get_network().isolate_group(make_set({0}));
  while (script.get_cluster().find_leader(all_sites & ~make_set({0})) == no_replica) {
    LEMARK_REQUIRE(script.get_cluster().get_context().get_time() < deadline);
    for (const ReplicaId peer : {1, 2, 3, 4, 5})
      script.forge_message(6, peer, StorageNotice{UINT32_MAX, /*is_saving_vote=*/true, /*is_full=*/true});
    script.run_for(20ms);
  }
}

}  // namespace lemark::simulation
