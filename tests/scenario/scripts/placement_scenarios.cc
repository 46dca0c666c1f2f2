#include "scenario/scripts/three_sites.h"
#include "testing/test_batch.h"
#include "testing/test_genesis.h"

namespace lemark::simulation {
namespace {

// An origin refuses batches while it lags.
void submit_with_retries(Script& script, ReplicaId origin, const SharedBatch& batch,
                         const std::function<void()>& record_success) {
  const auto handle_update = [=, &script](const SubmitUpdate& update) {
    if (!update.is_final) return;
    if (!update.error) return record_success();
    script.get_cluster().get_context().schedule_event(
        10ms, [=, &script] { submit_with_retries(script, origin, batch, record_success); });
  };
  script.get_cluster().submit_batch(origin, batch, handle_update, /*may_forward=*/true);
}

Duration measure_max_write_latency(Script& script, ReplicaSet origins, Duration duration) {
  return measure_max_latency(script, origins, duration, 5ms,
                             [&](ReplicaId origin, const auto& record_success) {
                               submit_with_retries(script, origin, script.make_batch(), record_success);
                             });
}

bool is_leader_in(Script& script, ReplicaSet replicas) {
  return contains_replica(replicas, script.get_cluster().find_leader());
}

uint64_t count_automatic_handovers(Script& script) {
  return script.get_counter("handover_for_placement") + script.get_counter("handover_for_slow_leader");
}

void hand_over_leadership(Script& script, ReplicaId target) {
  script.get_host(script.get_cluster().find_leader()).post_call([target](Replica& replica) {
    replica.hand_over_leadership(target, [](const Result<ReplicaId>& /*result*/) {});
  });
}

// Lets `replica` run for only 20 ms of every 100 ms.
void starve_processor(Script& script, ReplicaId replica, Duration duration) {
  SimulationContext& context = script.get_cluster().get_context();
  for (Duration delay = context.get_random().draw_duration(0ms, 20ms); delay < duration; delay += 100ms) {
    context.schedule_event(delay, [&script, replica] { script.get_host(replica).set_paused(true); });
    context.schedule_event(delay + 80ms, [&script, replica] { script.get_host(replica).set_paused(false); });
  }
}

// r0 leads, and `inject_fault` runs under load.
void check_longest_wait(Script& script, ReplicaSet origins, Duration limit,
                        std::function<void()> inject_fault) {
  start_three_sites(script, 0);
  script.run_for(1s);
  SimulationContext& context = script.get_cluster().get_context();
  context.schedule_event(context.get_random().draw_duration(50ms, 250ms), std::move(inject_fault));
  require_latency_at_most(measure_max_write_latency(script, origins, 800ms), limit);
  LEMARK_REQUIRE(is_leader_in(script, (origins & site_a) != 0 ? make_set({1, 2}) : origins));
  LEMARK_REQUIRE(count_automatic_handovers(script) == 0);
}

// r0 leads. By the seed, `inject_fault` gets r0 or a follower.
void check_slow_replica(Script& script, const std::function<void(ReplicaId)>& inject_fault) {
  start_three_sites(script, 0);
  script.run_for(1s);
  const ReplicaId slow_replica = std::array<ReplicaId, 3>{0, 1, 3}.at(script.get_options().seed % 3);
  const ReplicaSet origins = all_sites & ~to_replica_set(slow_replica);
  inject_fault(slow_replica);
  measure_max_write_latency(script, origins, 900ms);
  require_latency_at_most(measure_max_write_latency(script, origins, 1500ms), 100ms);
  // A leader with bad links may find only a far successor, which hands over again.
  LEMARK_REQUIRE(count_automatic_handovers(script) <= (slow_replica == 0 ? 2 : 0));
}

// r0 leads. Each frame's execution takes 1 ms, and twice that on `slow_replicas`.
void start_with_slow_machines(Script& script, ReplicaSet slow_replicas, Duration scheduling_delay) {
  start_three_sites(script, 0);
  for (const ReplicaId replica : list_replica_ids(all_sites)) {
    script.get_host(replica).set_measured_load(contains_replica(slow_replicas, replica) ? 2ms : 1ms,
                                               scheduling_delay);
  }
}

}  // namespace

LEMARK_SCENARIO(leadership_moves_to_best_site_once, 7) {
  const auto first_leader = static_cast<ReplicaId>(script.get_options().seed % 7);
  start_three_sites(script, first_leader);
  require_latency_at_most(measure_max_write_latency(script, all_sites, 2500ms), 100ms);
  LEMARK_REQUIRE(is_leader_in(script, site_a));
  script.run_for(15s);
  LEMARK_REQUIRE(count_automatic_handovers(script) == (contains_replica(site_a, first_leader) ? 0 : 1));
}

LEMARK_SCENARIO(leadership_moves_to_best_of_three_replicas, 2) {
  script.start_cluster(3);
  script.get_network().set_round_trip(make_set({2}), make_set({0}), 10ms);
  script.get_network().set_round_trip(make_set({2}), make_set({1}), 10ms);
  script.get_network().set_round_trip(make_set({0}), make_set({1}), 20ms);
  script.run_for(6s);
  LEMARK_REQUIRE(is_leader_in(script, make_set({2})) && count_automatic_handovers(script) == 1);
}

LEMARK_SCENARIO(leadership_stays_among_equally_placed_replicas, 2) {
  script.get_options().network.max_latency = 3ms;
  script.start_cluster(7);
  script.run_for(30s);
  LEMARK_REQUIRE(count_automatic_handovers(script) == 0);
}

LEMARK_SCENARIO(leadership_avoids_draining_slow_and_lagging_replicas, 3) {
  start_three_sites(script, 5);
  script.get_host(0).post_call([](Replica& replica) { replica.set_draining(true); });
  script.get_host(1).get_queues().set_sync_delay(40ms);
  script.drop_messages<FrameDelivery>(all_replicas, make_set({2}));
  measure_max_write_latency(script, site_b | site_c, 3s);
  LEMARK_REQUIRE(count_automatic_handovers(script) == 0);
  script.get_host(0).post_call([](Replica& replica) { replica.set_draining(false); });
  script.run_for(3s);
  LEMARK_REQUIRE(is_leader_in(script, make_set({0})));
}

LEMARK_SCENARIO(sixty_four_voters_elect_commit_and_fail_over, 1) {
  script.start_replicas(64);
  const SimulationContext& context = script.get_cluster().get_context();
  const ReplicaId leader = wait_for_leader(script.get_cluster(), all_replicas);
  script.commit_transfer();
  LEMARK_REQUIRE(context.get_time() < 2s);
  const Term term = script.get_status(leader).term;
  script.run_for(300ms);
  const Duration start_time = context.get_time();
  script.get_network().isolate_group(to_replica_set(leader));
  LEMARK_REQUIRE(script.commit_transfer(~to_replica_set(leader)).term == term + 1);
  require_latency_at_most(context.get_time() - start_time, 500ms);
}

LEMARK_SCENARIO(leadership_stays_at_target_of_operator, 2) {
  start_three_sites(script, 0);
  script.run_for(200ms);
  hand_over_leadership(script, 6);
  script.run_for(30s);
  LEMARK_REQUIRE(is_leader_in(script, make_set({6})));
  script.crash_replicas(make_set({6}));
  script.run_for(3s);
  LEMARK_REQUIRE(is_leader_in(script, site_a));
}

// The bad replica claims to be far from each current leader, and next to all others.
LEMARK_SCENARIO(false_link_reports_cause_at_most_one_handover, 2) {
  start_three_sites(script, 0);
  const ReplicaId bad_replica = script.get_options().seed % 2 == 0 ? 2 : 6;
  script.drop_messages<LinkProbe>(to_replica_set(bad_replica));
  for (int round = 0; round < 300; ++round) {
    LinkReport report{.can_lead = true};
    const auto peers = list_replica_ids(all_sites & ~to_replica_set(bad_replica));
    for (const ReplicaId peer : peers) {
      const uint32_t microseconds = peer == script.get_cluster().find_leader() ? 200'000 : 0;
      report.links.push_back({peer, microseconds, microseconds});
    }
    for (const ReplicaId peer : peers) script.forge_message(bad_replica, peer, LinkProbe{0, report});
    script.run_for(100ms);
  }
  LEMARK_REQUIRE(count_automatic_handovers(script) <= 1 && is_leader_in(script, make_set({0, 1})));
}

// By its links, r1 would be the successor.
LEMARK_SCENARIO(saturated_leader_hands_over_to_a_faster_machine, 3) {
  start_with_slow_machines(script, make_set({0, 1}), 4ms);
  require_latency_at_most(measure_max_write_latency(script, all_sites, 2500ms), 100ms);
  LEMARK_REQUIRE(is_leader_in(script, make_set({2})) && count_automatic_handovers(script) == 1);
}

// By the seed, all machines are equal, the leader has no backlog, or only two followers are faster.
LEMARK_SCENARIO(leader_stays_unless_its_machine_limits_the_ledger, 3) {
  const size_t variant = script.get_options().seed % 3;
  const std::array slow_replicas = {all_sites, make_set({0}), all_sites & ~make_set({1, 2})};
  start_with_slow_machines(script, slow_replicas.at(variant), variant == 1 ? 1ms : 4ms);
  measure_max_write_latency(script, all_sites, 2500ms);
  LEMARK_REQUIRE(count_automatic_handovers(script) == 0);
}

LEMARK_SCENARIO(killed_leader_delays_writes_briefly, 10) {
  check_longest_wait(script, all_sites & ~make_set({0}), 500ms,
                     [&] { script.crash_replicas(make_set({0}), CrashKind::kill); });
}

LEMARK_SCENARIO(paused_leader_delays_writes_briefly, 10) {
  check_longest_wait(script, all_sites & ~make_set({0}), 500ms, [&] { script.get_host(0).set_paused(true); });
}

LEMARK_SCENARIO(isolated_leader_delays_writes_briefly, 10) {
  check_longest_wait(script, all_sites & ~make_set({0}), 500ms,
                     [&] { script.get_network().isolate_group(make_set({0})); });
}

LEMARK_SCENARIO(lost_site_delays_writes_briefly, 20) {
  check_longest_wait(script, site_b | site_c, 500ms, [&] { script.get_network().isolate_group(site_a); });
}

// Each commit needs r6, whose messages are late. The origin's 16 MB/s exceed its usual window at that
// latency.
LEMARK_SCENARIO(slow_survivor_of_a_lost_site_causes_no_backlog, 1) {
  start_three_sites(script, 3);
  script.crash_replicas(site_a, CrashKind::kill);
  script.run_for(1s);
  script.get_network().set_retransmissions(make_set({6}), 20, 70ms);
  size_t batch_count = 0;
  const auto submit_batch = [&](ReplicaId origin, const auto& record_success) {
    const std::string member = format_member_name(++batch_count % 2);
    const SharedBatch batch =
        make_test_batch(member, {{.reference = fmt::format("large-{}", batch_count),
                                  .created_at = script.get_cluster().get_context().get_wall_time(),
                                  .debtor_account = member,
                                  .payload = std::string(size_t{32} << 10, 'x')}});
    submit_with_retries(script, origin, batch, record_success);
  };
  require_latency_at_most(measure_max_latency(script, make_set({4}), 2s, 2ms, submit_batch), 400ms);
}

LEMARK_SCENARIO(handover_delays_writes_briefly, 10) {
  check_longest_wait(script, all_sites, 100ms, [&] { hand_over_leadership(script, no_replica); });
}

LEMARK_SCENARIO(slow_syncs_of_one_replica_do_not_set_latency, 6) {
  check_slow_replica(script, [&](ReplicaId replica) {
    script.get_host(replica).get_queues().set_sync_delay(script.get_options().seed % 2 == 0 ? 40ms : 300ms);
  });
}

LEMARK_SCENARIO(starved_replica_does_not_set_latency, 6) {
  check_slow_replica(script, [&](ReplicaId replica) { starve_processor(script, replica, 3s); });
}

LEMARK_SCENARIO(packet_loss_of_one_replica_does_not_set_latency, 6) {
  check_slow_replica(script, [&](ReplicaId replica) {
    const Duration delay = script.get_options().seed % 2 == 0 ? 20ms : 200ms;
    script.get_network().set_retransmissions(to_replica_set(replica), 2, delay);
  });
}

LEMARK_SCENARIO(one_way_links_of_one_replica_do_not_set_latency, 6) {
  check_slow_replica(script, [&](ReplicaId replica) {
    const ReplicaSet senders =
        script.get_options().seed % 2 == 0 ? to_replica_set(replica) : ~to_replica_set(replica);
    script.get_network().block_links(senders, ~senders);
  });
}

LEMARK_SCENARIO(starvation_of_all_replicas_causes_no_election, 3) {
  start_three_sites(script, 0);
  script.run_for(1s);
  const Term term = script.get_status(0).term;
  for (const ReplicaId replica : list_replica_ids(all_sites)) starve_processor(script, replica, 5s);
  measure_max_write_latency(script, all_sites, 6s);
  LEMARK_REQUIRE(script.get_status(0).term == term);
}

LEMARK_SCENARIO(single_pause_of_leader_causes_no_handover, 5) {
  start_three_sites(script, 0);
  script.run_for(1s);
  script.get_host(0).set_paused(true);
  script.run_for(200ms);
  script.get_host(0).set_paused(false);
  script.run_for(3s);
  LEMARK_REQUIRE(is_leader_in(script, make_set({0})));
}

}  // namespace lemark::simulation
