// Any number of reverted replicas, as long as one that kept the entries answers in time.

#include "scenario/scripts/script.h"

namespace lemark::simulation {
namespace {

struct RevertedLedger {
  EntryId transfer_id;            // Only `holders` have it.
  CommitCertificate certificate;  // Of its receipt.
  ReplicaSet reverted = 0;
  ReplicaSet holders = 0;
  ReplicaSet lagging = make_set({4, 5, 6});
};

// r0 to r3 commit transfers, all seven stop, and the first `reverted_count` are reverted.
RevertedLedger revert_signers(Script& script, size_t reverted_count, bool includes_memory,
                              ReplicaSet outdated_peers) {
  script.start_replicas(7);
  for (ReplicaId replica = 0; replica < 7; ++replica)
    script.get_host(replica).set_outdated_peers(outdated_peers);
  script.commit_transfer();
  script.wait_until_converged();
  script.run_for(200ms);
  RevertedLedger ledger{.reverted = (ReplicaSet{1} << reverted_count) - 1};
  ledger.holders = make_set({0, 1, 2, 3}) & ~ledger.reverted;
  const CrashKind crash_kind = includes_memory ? CrashKind::kill : CrashKind::power_loss;
  script.crash_replicas(ledger.lagging, crash_kind);
  std::map<ReplicaId, DiskSnapshot> snapshots;
  for (const ReplicaId replica : list_replica_ids(ledger.reverted))
    snapshots[replica] = script.get_host(replica).take_disk_snapshot();
  const SubmitUpdate update = script.commit_batch(script.make_batch());
  ledger.transfer_id = get_first_leaf(update).id;
  ledger.certificate = *update.receipts.front().receipts.certificate;
  script.crash_replicas(all_replicas, crash_kind);
  // The specification allows one rollback, without the memory.
  if (reverted_count > 1 || includes_memory) script.get_cluster().get_trace_monitor().stop_validation();
  for (const auto& [replica, snapshot] : snapshots) {
    SimulatedHost& host = script.get_host(replica);
    includes_memory ? host.revert_disk_and_memory(snapshot) : host.revert_disk(snapshot);
  }
  return ledger;
}

// The checkers fail the scenario if any leader or receipt contradicts the transfer.
void require_transfer_survives(Script& script, const RevertedLedger& ledger) {
  script.run_for(12s);
  // Three replicas may have found their state stale, which leaves a bare majority.
  if (std::popcount(ledger.reverted) == 3) script.vouch_for_signers(all_replicas);
  script.commit_transfer();
  script.wait_until_converged();
  for (ReplicaId replica = 0; replica < 7; ++replica)
    LEMARK_REQUIRE(script.read_status(replica, ledger.transfer_id) == TransferStatus::committed);
}

// Each seed selects one to three reverted replicas, and one of the six orders of the three groups.
void restart_in_every_order(Script& script, bool includes_memory, ReplicaSet outdated_peers = 0) {
  const uint64_t seed = script.get_options().seed;
  const RevertedLedger ledger = revert_signers(script, 1 + seed % 3, includes_memory, outdated_peers);
  std::array groups = {ledger.reverted, ledger.holders, ledger.lagging};
  for (uint64_t count = 0; count < seed / 3; ++count) std::ranges::next_permutation(groups);
  for (const ReplicaSet group : groups) {
    script.start_processes(group);
    script.run_for(2s);
  }
  require_transfer_survives(script, ledger);
}

Duration measure_commit_duration(Script& script) {
  const Duration start_time = script.get_cluster().get_context().get_time();
  script.commit_transfer();
  return script.get_cluster().get_context().get_time() - start_time;
}

}  // namespace

LEMARK_SCENARIO(reverted_disks_lose_no_receipt_in_any_start_order, 18) {
  restart_in_every_order(script, /*includes_memory=*/false);
}

LEMARK_SCENARIO(reverted_memory_loses_no_receipt_in_any_start_order, 18) {
  restart_in_every_order(script, /*includes_memory=*/true);
}

// The holders announce the version of the previous release, so they are asked with pre-votes.
LEMARK_SCENARIO(reverted_disks_lose_no_receipt_during_an_upgrade, 18) {
  restart_in_every_order(script, /*includes_memory=*/false, make_set({1, 2, 3}));
}

LEMARK_SCENARIO(reverted_replicas_lose_no_receipt_at_random_start_times, 24) {
  const uint64_t seed = script.get_options().seed;
  const RevertedLedger ledger = revert_signers(script, 1 + seed % 3, /*includes_memory=*/seed % 2 == 0, 0);
  SimulationContext& context = script.get_cluster().get_context();
  for (ReplicaId replica = 0; replica < 7; ++replica) {
    context.schedule_event(context.get_random().draw_duration(0s, 4s),
                           [&script, replica] { script.get_host(replica).start_process(); });
  }
  require_transfer_survives(script, ledger);
}

// The timeout of the reverted replicas runs from each peer's first reply, and not from their own start.
LEMARK_SCENARIO(reverted_minority_that_starts_early_still_waits, 3) {
  const RevertedLedger ledger = revert_signers(script, 2, /*includes_memory=*/true, 0);
  script.start_processes(ledger.reverted);
  script.run_for(20s);
  script.start_processes(ledger.lagging);
  script.run_for(4s);
  script.start_processes(ledger.holders);
  require_transfer_survives(script, ledger);
}

// Each seed selects the number of reverted replicas, their memory, and whether a lagging voter stays silent.
LEMARK_SCENARIO(reverted_replicas_wait_for_a_long_replay, 8) {
  const uint64_t seed = script.get_options().seed;
  const bool has_silent_voter = seed % 2 == 0;
  const RevertedLedger ledger = revert_signers(script, 2 + seed / 2 % 2, /*includes_memory=*/seed % 8 < 4, 0);
  for (const ReplicaId replica : list_replica_ids(ledger.holders))
    script.get_host(replica).set_replay_duration(14s);
  script.start_processes(ledger.reverted | make_set({4, 5}));
  if (!has_silent_voter) script.start_processes(make_set({6}));
  script.run_for(2s);
  script.start_processes(ledger.holders);
  script.run_for(14s);
  LEMARK_REQUIRE(script.get_cluster().find_leader() == no_replica);
  script.run_for(7s);
  script.start_processes(make_set({6}));
  require_transfer_survives(script, ledger);
}

// The holders stay down until the survey has timed out.
LEMARK_SCENARIO(certificate_of_a_client_stops_reverted_replicas, 4) {
  const RevertedLedger ledger =
      revert_signers(script, 2, /*includes_memory=*/script.get_options().seed % 2 == 0, 0);
  script.start_processes(ledger.reverted | ledger.lagging);
  script.run_for(2s);
  for (const ReplicaId id : list_replica_ids(ledger.reverted)) {
    script.get_host(id).post_call(
        [&ledger](Replica& replica) { replica.exchange_fork_report("bank01", {ledger.certificate}); });
  }
  script.run_for(8s);
  LEMARK_REQUIRE(script.get_cluster().find_leader() == no_replica);
  script.start_processes(ledger.holders);
  require_transfer_survives(script, ledger);
}

// r0 has co-signed a checkpoint that nobody else has.
LEMARK_SCENARIO(long_replay_of_a_leader_delays_no_failover, 3) {
  script.start_cluster(3);
  script.run_for(200ms);
  script.drop_messages<FrameDelivery, CompactFrame>(make_set({0}));
  script.submit_batch(0, script.make_batch(1));
  script.run_for(50ms);
  script.drop_messages<PreVoteRequest>(all_replicas);
  script.crash_replicas(make_set({0}), CrashKind::kill);
  script.get_host(0).set_replay_duration(20s);
  script.start_processes(make_set({0}));
  script.run_for(1s);
  script.heal_network();
  script.run_for(2s);
  LEMARK_REQUIRE(script.get_cluster().find_leader() != no_replica);
}

LEMARK_SCENARIO(long_replay_without_further_entries_delays_a_restart_like_a_crash, 3) {
  script.start_cluster(3);
  script.run_for(200ms);
  script.crash_replicas(all_replicas, CrashKind::kill);
  script.get_host(2).set_replay_duration(10s);
  script.start_processes(all_replicas);
  script.run_for(6s);
  LEMARK_REQUIRE(measure_commit_duration(script) < 200ms);
}

// The limit is 2,048 election timeouts.
LEMARK_SCENARIO(false_replay_notice_delays_a_restart_once, 1) {
  script.start_cluster(3);
  script.crash_replicas(all_replicas, CrashKind::kill);
  script.drop_messages<PreVoteRequest, CheckpointReply>(make_set({2}));
  script.start_processes(all_replicas);
  const Duration timeout = script.get_options().replica.election_timeout;
  for (int count = 0; count < 2100; count += 10) {
    for (const ReplicaId receiver : {0, 1}) script.forge_message(2, receiver, ReplayNotice{{1000, 1000}});
    script.run_for(timeout * 10);
    const bool has_leader = script.get_cluster().find_leader() != no_replica;
    if (count < 2030 || count > 2050) LEMARK_REQUIRE(has_leader == (count > 2050));
  }
}

LEMARK_SCENARIO(failover_and_rolling_restart_wait_for_no_silent_voter, 5) {
  script.start_cluster(7);
  script.crash_replicas(make_set({5, 6}));
  for (const ReplicaId replica : {1, 2, 3, 4}) {
    script.crash_replicas(make_set({replica}), CrashKind::kill);
    script.start_processes(make_set({replica}));
    script.wait_until_converged(make_set({0, 1, 2, 3, 4}));
  }
  script.run_for(200ms);
  script.crash_replicas(make_set({0}), CrashKind::kill);
  LEMARK_REQUIRE(measure_commit_duration(script) < 1s);
  LEMARK_REQUIRE(script.get_counter("checkpoint_survey_timed_out") == 0);
}

// r2 claims a checkpoint that does not exist, and opens new connections all the time.
LEMARK_SCENARIO(false_checkpoint_delays_a_restart_once, 3) {
  script.start_cluster(3);
  script.crash_replicas(all_replicas, CrashKind::kill);
  script.drop_messages<PreVoteRequest>(make_set({2}));
  script.hold_messages<CheckpointReply>(make_set({2}));
  script.start_processes(all_replicas);
  for (int round = 0; round < 1200; ++round) {
    script.run_for(10ms);
    if (round % 20 == 0) script.get_network().reset_connections(2);
    for (const Packet& packet : script.get_network().take_held_packets()) {
      auto reply = std::get<CheckpointReply>(decode_envelope(packet.bytes).message);
      reply.mark = {1000, 1000};
      script.forge_message(2, packet.receiver, reply);
    }
    const bool has_leader = script.get_cluster().find_leader() != no_replica;
    if (round < 450 || round > 600) LEMARK_REQUIRE(has_leader == (round > 600));
  }
  LEMARK_REQUIRE(measure_commit_duration(script) < 200ms);
}

}  // namespace lemark::simulation
