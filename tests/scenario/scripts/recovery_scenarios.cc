// Stale disks, lost signer state, restarts and disk failures.

#include "scenario/scripts/script.h"
#include "signer/signer.h"

namespace lemark::simulation {

void require_group_is_silent(Script& script, ReplicaSet group) {
  const SharedBatch batch = script.make_batch();
  for (const ReplicaId replica : list_replica_ids(group)) {
    const auto record = script.submit_batch(replica, batch);
    LEMARK_REQUIRE(!script.read_settled_count(replica));
    script.run_for(2s);
    LEMARK_REQUIRE(!record->has_receipts());
  }
  LEMARK_REQUIRE(script.get_cluster().find_leader(group) == no_replica);
}

enum class DataDamage : uint8_t { emptied, rolled_back };

// TigerBeetle issue 2767 and NuRaft issue 185. A transfer commits on exactly four of seven. One of the
// four forgets it, and is partitioned with the three that never had it.
static void partition_damaged_signer(Script& script, DataDamage damage, bool restores_signer_copy) {
  script.start_cluster(7);
  SimulatedHost& host = script.get_host(3);
  const DirectoryImage data_copy = host.get_disk().copy_directory(host.get_options().data_directory);
  const DirectoryImage signer_copy = host.get_disk().copy_directory(host.get_options().signer_directory);
  script.get_network().isolate_group(make_set({4, 5, 6}));
  const EntryId id = script.commit_transfer();
  LEMARK_REQUIRE(script.get_cluster().get_checker().get_certified_index(3) > id.index);

  script.crash_replicas(make_set({3}));
  host.restore_data_directory(damage == DataDamage::rolled_back ? data_copy : DirectoryImage{});
  if (restores_signer_copy) host.restore_signer_directory(signer_copy);
  const ReplicaSet group = make_set({3, 4, 5, 6});
  script.heal_network();
  script.get_network().isolate_group(group);
  script.start_processes(group);
  script.vouch_for_signers(group);
  require_group_is_silent(script, group);
  LEMARK_REQUIRE(script.get_status(3).role == "recovering" && !script.read_status(3, id));

  script.heal_network();
  script.wait_until_converged();
  for (const ReplicaId replica : list_replica_ids(group)) {
    LEMARK_REQUIRE(script.read_status(replica, id) == TransferStatus::committed);
  }
}

LEMARK_SCENARIO(emptied_disk_forms_no_majority, 2) {
  partition_damaged_signer(script, DataDamage::emptied, false);
}

LEMARK_SCENARIO(rolled_back_disk_forms_no_majority, 2) {
  partition_damaged_signer(script, DataDamage::rolled_back, false);
}

LEMARK_SCENARIO(emptied_disk_with_signer_copy_forms_no_majority, 2) {
  partition_damaged_signer(script, DataDamage::emptied, true);
}

LEMARK_SCENARIO(rolled_back_disk_with_signer_copy_forms_no_majority, 2) {
  partition_damaged_signer(script, DataDamage::rolled_back, true);
}

// Each seed selects another of the 35 sets of four. The power fails with a transfer in flight.
LEMARK_SCENARIO(any_four_resume_after_power_loss_and_three_do_not, 35) {
  std::vector<ReplicaSet> majorities;
  for (ReplicaSet set = 0; set < 128; ++set) {
    if (std::popcount(set) == 4) majorities.push_back(set);
  }
  const ReplicaSet majority = majorities.at(script.get_options().seed - 1);
  script.start_cluster(7);
  const EntryId id = script.commit_transfer();
  script.submit_batch(0, script.make_batch());
  script.run_for(script.get_cluster().get_context().get_random().draw_duration(0us, 10ms));
  script.crash_replicas(all_replicas);

  const ReplicaSet minority = majority & (majority - 1);
  script.start_processes(minority);
  script.run_for(10ms);
  script.vouch_for_signers(minority);
  require_group_is_silent(script, minority);
  script.start_processes(majority);
  script.vouch_for_signers(majority);
  script.commit_transfer();
  for (const ReplicaId replica : list_replica_ids(majority)) {
    LEMARK_REQUIRE(script.read_status(replica, id) == TransferStatus::committed);
  }
}

// No leader can exist until r1 has recovered, so it must pull from a follower.
LEMARK_SCENARIO(recovering_replica_pulls_from_follower, 5) {
  script.start_cluster(3);
  script.crash_replicas(all_replicas);
  script.get_host(1).restore_data_directory({});
  script.start_processes(make_set({1, 2}));
  script.vouch_for_signers(make_set({1, 2}));
  LEMARK_REQUIRE(script.get_status(1).role == "recovering");
  script.commit_transfer();
  LEMARK_REQUIRE(script.get_counter("subscribed_without_leader") > 0);
}

// r1 votes for r2 and forgets it, while its vote is still in flight. No peer can tell it about that vote,
// so it stays silent until the others have certified its nonce.
LEMARK_SCENARIO(lost_signer_waits_for_certified_nonce, 5) {
  script.start_cluster(3);
  script.get_network().isolate_group(make_set({0}));
  script.drop_messages<PreVoteRequest>(make_set({0, 1}));
  script.hold_messages<VoteReply>(make_set({1}));
  const Packet vote = script.wait_for_held_packets().front();
  script.get_host(2).set_paused(true);
  script.crash_replicas(make_set({1}));
  script.get_host(1).remove_signer_state();
  script.heal_network();
  script.get_network().isolate_group(make_set({2}));
  script.start_processes(make_set({1}));
  require_group_is_silent(script, make_set({0, 1}));

  script.get_network().inject_packet(vote);
  script.run_for(1ms);
  script.get_host(2).set_paused(false);
  script.run_for(2s);
  LEMARK_REQUIRE(script.get_status(1).role == "recovering");
  script.heal_network();
  script.wait_for_step(1, Step::restore_signer);
}

// The nonce is in the log, but only the leader co-signs it.
LEMARK_SCENARIO(uncertified_nonce_restores_nothing, 3) {
  script.start_cluster(3);
  script.crash_replicas(make_set({1}));
  script.get_host(1).remove_signer_state();
  script.drop_messages<CoSignature, CertificateNotice>(make_set({2}));
  script.start_processes(make_set({1}));
  script.wait_for_step(1, Step::find_nonce);
  script.run_for(2s);
  LEMARK_REQUIRE(script.get_status(1).role == "recovering");
}

// Missing state on a new cluster is lost state too.
LEMARK_SCENARIO(first_start_is_never_inferred, 3) {
  script.start_replicas(3);
  script.crash_replicas(make_set({1, 2}));
  script.get_host(1).remove_signer_state();
  script.start_processes(make_set({1}));
  script.vouch_for_signers(make_set({1}));
  require_group_is_silent(script, make_set({0, 1}));
  LEMARK_REQUIRE(script.get_status(1).role == "recovering");
  script.start_processes(make_set({2}));
  script.vouch_for_signers(make_set({2}));
}

// An operator initializes a new machine with the old key.
LEMARK_SCENARIO(unused_signer_state_is_lost_once_peer_shows_certificate, 3) {
  script.start_cluster(3);
  script.crash_replicas(make_set({1}));
  SimulatedHost& host = script.get_host(1);
  host.restore_data_directory({});
  host.restore_signer_directory({});
  script.get_cluster().get_trace_monitor().discard_trace(1);
  Signer::initialize_directory(host.get_disk(), host.get_options().signer_directory, make_replica_key(1));
  script.start_processes(make_set({1}));
  script.wait_for_step(1, Step::restore_signer);
}

// etcd issues 14098, 6368 and 13766. The power fails at each file call of a replica in turn, while it
// appends frames and starts segments. It must restart at once, and with the others' state.
LEMARK_SCENARIO(power_loss_at_any_file_call_leaves_usable_log, 40) {
  script.get_options().replica.log.segment_bytes = 4 << 10;
  script.start_cluster(3);
  script.crash_replicas(make_set({2}));
  script.get_host(1).crash_at_disk_call(script.get_options().seed - 1, CrashKind::power_loss);
  int64_t settled_count = 1;
  for (; script.get_host(1).is_running(); settled_count += 100) {
    script.append_batch(0, script.make_batch(100));
    script.run_for(20ms);
  }
  script.start_processes(make_set({1}));
  script.vouch_for_signers(make_set({1}));
  LEMARK_REQUIRE(script.get_status(1).role == "follower");
  script.wait_until_converged(make_set({0, 1}));
  LEMARK_REQUIRE(script.read_settled_count(1) == settled_count);
}

LEMARK_SCENARIO(corrupt_data_is_repaired_from_peers, 20) {
  script.start_cluster(3);
  for (int count = 0; count < 10; ++count) script.commit_batch(script.make_batch(10));
  script.wait_until_converged();
  script.crash_replicas(make_set({1}));
  script.get_host(1).corrupt_data_byte();
  script.crash_replicas(make_set({0}));
  script.start_processes(make_set({1}));
  script.vouch_for_signers(make_set({1}));
  script.commit_transfer();
  LEMARK_REQUIRE(script.read_settled_count(1) == 102);
}

// The frame is damaged under the running leader, in a part of the log that no sealed segment covers yet.
LEMARK_SCENARIO(leader_with_corrupt_frame_hands_over, 3) {
  script.get_options().replica.frame_cache_bytes = 1;
  script.start_cluster(3);
  script.commit_transfer();
  SimulatedHost& leader = script.get_host(0);
  leader.mark_data_corrupted();
  const std::filesystem::path directory = leader.get_options().data_directory / "log";
  const DirectoryImage log = leader.get_disk().copy_directory(directory);
  leader.get_disk().corrupt_byte(directory / log.files.begin()->first, 400);
  script.crash_replicas(make_set({2}));
  script.get_host(2).restore_data_directory({});
  script.drop_messages<Subscribe>(make_set({2}), make_set({1}));
  script.start_processes(make_set({2}));
  script.wait_until([&] { return script.get_status(1).role == "leader"; });
  LEMARK_REQUIRE(script.get_counter("handover_for_corrupt_log") == 1);
}

LEMARK_SCENARIO(failed_sync_stops_replica, 5) {
  script.start_cluster(3);
  script.crash_replicas(make_set({2}));
  script.get_host(1).get_disk().set_failure_rates({.sync = 1});
  const auto record = script.submit_batch(0, script.make_batch());
  script.run_for(500ms);
  LEMARK_REQUIRE(!script.get_host(1).is_running() && !record->has_receipts());
}

LEMARK_SCENARIO(full_disks_refuse_writes_but_serve_reads_and_elect, 3) {
  script.start_cluster(3);
  const uint64_t min_available_bytes = script.get_options().replica.min_available_disk_bytes;
  for (const ReplicaId replica : {0, 1, 2})
    script.get_host(replica).limit_available_bytes(min_available_bytes / 4);
  script.run_for(1s);
  const ReplicaId first_leader = script.get_cluster().find_leader();
  const auto record = script.submit_batch(first_leader, script.make_batch());
  script.wait_until([&] { return record->final_update.has_value(); });
  LEMARK_REQUIRE(record->final_update->error &&
                 record->final_update->error->get_code() == ErrorCode::unavailable);
  script.crash_replicas(to_replica_set(first_leader));
  const ReplicaId leader = wait_for_leader(script.get_cluster(), all_replicas);
  LEMARK_REQUIRE(script.read_settled_count(leader) == 1);
}

// With seed 1, the two replicas that are down have reported free space in the leader's term. With seed 2,
// they have never replied in it.
LEMARK_SCENARIO(filling_disk_in_bare_majority_stops_no_read, 2) {
  script.start_cluster(5);
  script.crash_replicas(make_set({3, 4}), CrashKind::kill);
  const ReplicaId leader = script.get_options().seed == 1 ? 0 : 1;
  if (leader != 0) {
    script.crash_replicas(make_set({0}), CrashKind::kill);
    script.start_processes(make_set({0}));
    script.elect_leader(leader);
  }
  const uint64_t min_available_bytes = script.get_options().replica.min_available_disk_bytes;
  for (const uint64_t available_bytes : {min_available_bytes - 1, min_available_bytes / 4}) {
    script.get_host(2).limit_available_bytes(available_bytes);
    script.run_for(2s);
    const auto record = script.submit_batch(leader, script.make_batch());
    script.run_for(1s);
    for (const ReplicaId replica : {0, 1, 2}) LEMARK_REQUIRE(script.read_settled_count(replica) == 1);
    LEMARK_REQUIRE(record->final_update && record->final_update->error);
  }
  script.start_processes(make_set({3}));
  script.commit_transfer();
}

LEMARK_SCENARIO(replica_that_lags_for_full_disk_names_it_in_its_health, 2) {
  script.start_cluster(3);
  script.get_host(2).limit_available_bytes(script.get_options().replica.min_available_disk_bytes / 4);
  script.run_for(1s);
  script.commit_transfer(make_set({0, 1}));
  script.run_for(script.get_options().replica.read_timeout + 1s);
  LEMARK_REQUIRE(script.get_status(2).health_detail.ends_with("disk is nearly full"));
}

// The leader appends a frame just before the third of five disks fills. With seed 2, r2 has only its
// preallocated log segment. With seed 3, the frame needs a new segment.
LEMARK_SCENARIO(suddenly_full_majority_stops_no_read, 3) {
  const uint64_t seed = script.get_options().seed;
  if (seed > 1) script.get_options().replica.log.segment_bytes = seed == 2 ? 2 << 20 : 4 << 10;
  const int64_t transfer_count = seed == 3 ? 1000 : 1;
  script.start_cluster(5);
  const Term term = script.get_status(0).term;
  const uint64_t available_bytes = script.get_options().replica.min_available_disk_bytes / 4;
  for (const ReplicaId replica : {3, 4}) script.get_host(replica).limit_available_bytes(available_bytes);
  script.run_for(1s);
  script.commit_transfer(make_set({0, 1, 2}));
  script.drop_messages<FrameDelivery>(all_replicas, make_set({2}));
  script.append_batch(0, script.make_batch(transfer_count));
  script.get_host(2).limit_available_bytes(available_bytes);
  if (seed == 2) {
    for (const ReplicaId replica : {2, 3, 4}) script.get_host(replica).limit_available_bytes(0);
  }
  script.run_for(500ms);
  script.clear_message_rules();
  script.run_for(1s);
  for (const ReplicaId replica : {0, 1, 2})
    LEMARK_REQUIRE(script.read_settled_count(replica) == 2 + transfer_count);
  const auto record = script.submit_batch(0, script.make_batch());
  script.run_for(10s);
  LEMARK_REQUIRE(record->final_update && record->final_update->error && script.get_status(0).term == term);
}

// r2 may have completed a certificate of the frame, which the full disks cannot store.
LEMARK_SCENARIO(leader_stays_and_names_the_disks_that_cannot_store_a_frame, 2) {
  script.start_cluster(5);
  const Term term = script.get_status(0).term;
  for (const ReplicaId replica : {3, 4}) script.get_host(replica).limit_available_bytes(0);
  script.run_for(1s);
  script.crash_replicas(make_set({2}), CrashKind::kill);
  const auto record = script.submit_batch(0, script.make_batch());
  script.run_for(20s);
  LEMARK_REQUIRE(script.get_status(0).role == "leader" && script.get_status(0).term == term);
  LEMARK_REQUIRE(script.get_status(1).health_detail.ends_with("nearly full disks of r3 r4"));
  script.get_host(3).clear_faults();
  script.wait_until([&] { return record->has_receipts(); });
}

// A rollback in place keeps the file's identity, so after a reboot only a certificate reveals it.
LEMARK_SCENARIO(signer_behind_its_own_cosignature_is_lost, 3) {
  script.start_cluster(3);
  script.crash_replicas(make_set({2}));
  SimulatedFileSystem& disk = script.get_host(1).get_disk();
  const std::filesystem::path path = script.get_host(1).get_options().signer_directory / "state";
  const Bytes old_state = read_file(disk, path);
  script.commit_transfer();
  script.run_for(200ms);
  script.crash_replicas(make_set({1}), CrashKind::kill);
  script.get_host(1).mark_damaged();
  script.get_host(1).erase_volatile_record();
  disk.open_file(path, OpenMode::read_write)->write_at(0, old_state);
  script.get_cluster().get_trace_monitor().discard_trace(1);
  script.start_processes(make_set({1}));
  script.wait_until([&] { return script.get_counter("signer_behind_own_signature") == 1; });
  script.vouch_for_signers(make_set({1}));
  LEMARK_REQUIRE(!script.read_settled_count(1) && script.get_status(1).role == "recovering");
  script.start_processes(make_set({2}));
  script.vouch_for_signers(make_set({2}));
}

}  // namespace lemark::simulation
