// Snapshots, backfill and archives.

#include "common/text.h"
#include "scenario/scripts/script.h"
#include "snapshot/snapshot_store.h"
#include "storage/log_file.h"
#include "testing/test_batch.h"

namespace lemark::simulation {
namespace {

void start_cluster_with_snapshots(Script& script, size_t replica_count = 3) {
  ReplicaOptions& options = script.get_options().replica;
  options.snapshots = {.interval_entry_count = 400, .catch_up_entry_count = 100, .chunk_bytes = 1024};
  options.history.segment_entry_count = 128;
  options.history.local_retention_bytes = 0;
  options.history.catalog_page_entry_count = 4;
  options.log.segment_bytes = 8 << 10;
  options.frame_cache_bytes = 1;
  script.start_cluster(replica_count);
}

// Commits enough transfers for several snapshots and segments.
void grow_ledger(Script& script, ReplicaSet replicas = all_replicas) {
  for (int count = 0; count < 20; ++count) script.commit_batch(script.make_batch(40), replicas);
  script.run_for(1s);
}

// Restarts r2 far behind. It gets no frames, so only a snapshot can bring it up to date.
void start_lagging_replica(Script& script) {
  script.crash_replicas(make_set({2}));
  grow_ledger(script);
  script.drop_messages<FrameDelivery>(all_replicas, make_set({2}));
  script.start_processes(make_set({2}));
}

// Edits every kilobyte of one piece of each run in the certified snapshot.
void corrupt_runs(Script& script, ReplicaId replica, PieceId RunDescriptor::*piece) {
  SimulatedHost& host = script.get_host(replica);
  host.mark_data_corrupted();
  const std::filesystem::path directory = host.get_options().data_directory / "snapshots";
  const auto certified = SnapshotStore(host.get_disk(), directory).read_certified(host.get_options().genesis);
  for (const RunDescriptor& run : certified.value().snapshot->manifest.references.runs) {
    for (uint64_t offset = 0; offset < (run.*piece).size; offset += 1024) {
      host.get_disk().corrupt_byte(directory / "pieces" / to_hex((run.*piece).digest), offset);
    }
  }
}

}  // namespace

// hashicorp/raft issue 697 and NuRaft issue 407. The former leader has a co-signed tail that is longer than
// the snapshot.
LEMARK_SCENARIO(snapshot_replaces_divergent_tail_once, 3) {
  start_cluster_with_snapshots(script);
  script.get_network().isolate_group(make_set({0}));
  const EntryId id = script.append_batch(0, script.make_batch(1000));
  grow_ledger(script, make_set({1, 2}));
  script.heal_network();
  script.drop_messages<FrameDelivery, Divergence>(all_replicas, make_set({0}));
  script.wait_for_step(0, Step::install_snapshot);
  script.heal_network();
  script.wait_until_converged();
  LEMARK_REQUIRE(script.get_step_count(0, Step::install_snapshot) == 1);
  LEMARK_REQUIRE(script.read_status(0, id) == TransferStatus::invalid && script.read_settled_count(0) == 801);
}

// NuRaft issue 407. Frames beyond the snapshot become available while it loads.
LEMARK_SCENARIO(frames_do_not_race_with_snapshot_install, 3) {
  start_cluster_with_snapshots(script);
  start_lagging_replica(script);
  script.wait_until([&] { return script.get_counter("snapshot_piece_fetched") > 0; });
  script.get_host(2).get_queues().set_stalled(JobQueue::snapshot, true);
  script.heal_network();
  const EntryId id = script.commit_transfer();
  script.run_for(1s);
  script.get_host(2).clear_faults();
  script.wait_until_converged();
  LEMARK_REQUIRE(script.get_step_count(2, Step::install_snapshot) <= 1);
  LEMARK_REQUIRE(script.read_status(2, id) == TransferStatus::committed &&
                 script.read_settled_count(2) == 802);
}

LEMARK_SCENARIO(snapshot_is_not_fetched_into_the_reserve, 4) {
  start_cluster_with_snapshots(script);
  start_lagging_replica(script);
  if (script.get_options().seed % 2 == 0) {
    // The reserve is reached during the transfer.
    script.wait_until([&] { return script.get_counter("snapshot_piece_fetched") > 0; });
    script.drop_messages<SnapshotChunk>(all_replicas, make_set({2}));
  }
  script.get_host(2).limit_available_bytes(1 << 20);
  script.run_for(1s);
  script.heal_network();
  script.drop_messages<FrameDelivery>(all_replicas, make_set({2}));
  script.run_for(5s);
  LEMARK_REQUIRE(script.get_step_count(2, Step::install_snapshot) == 0);
  script.get_host(2).clear_faults();
  script.wait_for_step(2, Step::install_snapshot);
  script.heal_network();
  script.wait_until_converged();
}

LEMARK_SCENARIO(abandoned_pieces_do_not_block_the_next_download, 2) {
  start_cluster_with_snapshots(script);
  script.crash_replicas(make_set({2}));
  grow_ledger(script);
  SimulatedHost& host = script.get_host(2);
  const uint64_t reserve_bytes = host.get_options().min_available_disk_bytes;
  host.limit_available_bytes(reserve_bytes + (1 << 20));
  PieceStore(host.get_disk(), host.get_options().data_directory / "snapshots/pieces")
      .write_piece(Bytes(2 << 20, 1));
  script.drop_messages<FrameDelivery>(all_replicas, make_set({2}));
  script.start_processes(make_set({2}));
  script.wait_for_step(2, Step::install_snapshot);
}

// The snapshot drops the segment that could not be sealed, so no later attempt clears the error.
LEMARK_SCENARIO(snapshot_clears_a_sealing_error, 5) {
  start_cluster_with_snapshots(script);
  SimulatedHost& host = script.get_host(2);
  host.get_queues().set_stalled(JobQueue::history, true);
  script.commit_batch(script.make_batch(200));
  script.commit_transfer();
  script.run_for(1s);
  host.limit_available_bytes(0);
  host.get_queues().set_stalled(JobQueue::history, false);
  script.drop_messages<FrameDelivery, SnapshotAnnouncement>(all_replicas, make_set({2}));
  script.commit_batch(script.make_batch(700), make_set({0, 1}));
  script.run_for(2s);
  const auto failure_count = script.get_counter("segment_seal_failed");
  script.heal_network();
  script.drop_messages<FrameDelivery>(all_replicas, make_set({2}));
  script.wait_until([&] { return script.get_counter("segment_seal_failed") > failure_count; });
  host.clear_faults();
  script.wait_for_step(2, Step::install_snapshot);
  script.heal_network();
  script.wait_until_converged();
}

LEMARK_SCENARIO(power_loss_at_any_step_of_snapshot_transfer, 30) {
  start_cluster_with_snapshots(script);
  start_lagging_replica(script);
  script.wait_until([&] { return script.get_counter("snapshot_piece_fetched") > 0; });
  script.get_host(2).crash_at_disk_call(script.get_options().seed - 1, CrashKind::power_loss);
  script.run_for(1s);
  script.crash_replicas(make_set({2}));
  script.start_processes(make_set({2}));
  script.wait_until([&] { return script.get_step_count(2, Step::install_snapshot) > 0; });
  script.heal_network();
  script.wait_until_converged();
  LEMARK_REQUIRE(script.read_settled_count(2) == 801);
}

// Pieces that arrived before a crash do not travel again.
LEMARK_SCENARIO(snapshot_transfer_resumes_with_missing_pieces, 3) {
  start_cluster_with_snapshots(script);
  start_lagging_replica(script);
  script.wait_until([&] { return script.get_counter("snapshot_piece_fetched") >= 2; });
  script.hold_messages<ChunkRequest>(all_replicas);
  script.run_for(100ms);
  script.crash_replicas(make_set({2}), CrashKind::kill);
  script.clear_message_rules();
  script.drop_messages<FrameDelivery>(all_replicas, make_set({2}));
  script.start_processes(make_set({2}));
  script.wait_until([&] { return script.get_counter("snapshot_installed") > 0; });
  const uint64_t resumed_piece_count = script.get_counter("snapshot_piece_fetched");

  script.crash_replicas(make_set({2}));
  script.get_host(2).restore_data_directory({});
  script.start_processes(make_set({2}));
  script.wait_until([&] { return script.get_counter("snapshot_installed") > 1; });
  LEMARK_REQUIRE(script.get_counter("snapshot_piece_fetched") == 2 * resumed_piece_count);
}

// CCF issue 4557. No peer supplies history, so the old receipt can only come from the replica's own files.
LEMARK_SCENARIO(snapshot_install_keeps_committed_history, 3) {
  start_cluster_with_snapshots(script);
  const EntryId id = script.commit_transfer();
  grow_ledger(script);
  script.drop_messages<HistoryReply>(all_replicas);
  start_lagging_replica(script);
  script.wait_until([&] { return script.get_counter("snapshot_installed") > 0; });
  script.clear_message_rules();
  script.drop_messages<HistoryReply>(all_replicas);
  script.commit_transfer();
  script.run_for(1s);
  LEMARK_REQUIRE(script.read_status(2, id) == TransferStatus::committed);
}

LEMARK_SCENARIO(replica_votes_after_snapshot_and_is_healthy_after_backfill, 3) {
  start_cluster_with_snapshots(script);
  const EntryId id = script.commit_transfer();
  script.crash_replicas(make_set({2}));
  script.get_host(2).restore_data_directory({});
  const uint64_t cosignature_count = script.get_step_count(2, Step::cosign_checkpoint);
  start_lagging_replica(script);
  LEMARK_REQUIRE(!script.read_settled_count(2));
  script.wait_until([&] { return script.get_counter("snapshot_installed") > 0; });
  LEMARK_REQUIRE(script.get_step_count(2, Step::cosign_checkpoint) == cosignature_count);

  script.clear_message_rules();
  script.drop_messages<HistoryReply>(all_replicas);
  script.crash_replicas(make_set({1}));
  script.commit_transfer();
  script.run_for(2s);
  LEMARK_REQUIRE(!script.get_status(2).is_healthy && !script.read_status(2, id));
  script.heal_network();
  script.wait_until_converged(make_set({0, 2}));
  LEMARK_REQUIRE(script.read_status(2, id) == TransferStatus::committed);
}

LEMARK_SCENARIO(edited_snapshot_is_not_installed, 3) {
  start_cluster_with_snapshots(script);
  script.hold_messages<SnapshotChunk>(all_replicas);
  start_lagging_replica(script);
  while (script.get_counter("snapshot_transfer_failed") == 0) {
    for (const Packet& packet : script.wait_for_held_packets()) {
      auto chunk = std::get<SnapshotChunk>(decode_envelope(packet.bytes).message);
      Bytes content = to_bytes(chunk.tail.get_view());
      // Odd seeds edit the manifest, and even ones a later piece.
      if (script.get_options().seed % 2 == 1 || script.get_counter("snapshot_piece_fetched") > 0)
        content.back() ^= 1;
      chunk.tail = SharedBytes(std::move(content));
      script.forge_message(packet.sender, packet.receiver, chunk);
    }
    LEMARK_REQUIRE(script.get_counter("snapshot_installed") == 0);
  }
}

LEMARK_SCENARIO(snapshot_without_certificate_is_not_installed, 3) {
  start_cluster_with_snapshots(script);
  script.hold_messages<SnapshotOffer>(all_replicas);
  start_lagging_replica(script);
  const Packet packet = script.wait_for_held_packets().front();
  auto offer = std::get<SnapshotOffer>(decode_envelope(packet.bytes).message);
  offer.proof.certificate =
      make_test_certificate(offer.proof.certificate.checkpoint, to_replica_set(packet.sender));
  script.forge_message(packet.sender, 2, offer);
  script.run_for(100ms);
  LEMARK_REQUIRE(script.get_counter("snapshot_transfer_failed") == 1 &&
                 script.get_counter("snapshot_piece_fetched") == 0);
}

// Each replica computes the digest itself, so the leader alone certifies no snapshot.
LEMARK_SCENARIO(snapshot_needs_digests_of_majority, 2) {
  start_cluster_with_snapshots(script);
  for (const ReplicaId replica : {1, 2})
    script.get_host(replica).get_queues().set_stalled(JobQueue::snapshot, true);
  script.commit_batch(script.make_batch(400));
  script.run_for(2s);
  LEMARK_REQUIRE(script.get_counter("snapshot_built") == 1 && script.get_counter("snapshot_certified") == 0);
  script.get_host(1).clear_faults();
  script.wait_until([&] { return script.get_counter("snapshot_certified") == 2; });
}

// etcd issue 6753.
LEMARK_SCENARIO(slow_snapshot_causes_no_election, 2) {
  start_cluster_with_snapshots(script);
  const Term term = script.get_status(0).term;
  for (const ReplicaId replica : {0, 1, 2})
    script.get_host(replica).get_queues().set_stalled(JobQueue::snapshot, true);
  for (int count = 0; count < 3; ++count) grow_ledger(script);
  LEMARK_REQUIRE(script.get_status(0).role == "leader" && script.get_status(0).term == term);
}

LEMARK_SCENARIO(local_segment_is_deleted_only_after_two_archives_verify_it, 2) {
  script.get_options().has_archives = true;
  start_cluster_with_snapshots(script);
  const EntryId id = script.commit_transfer();
  SimulatedFileSystem& second_archive = script.get_cluster().get_archive_disk(1);
  // Writes succeed, but nothing can be read back.
  second_archive.set_failure_rates({.read = 1});
  grow_ledger(script);
  script.run_for(10s);
  LEMARK_REQUIRE(script.get_status(0).history.sealed_segment_count > 0);
  LEMARK_REQUIRE(script.get_status(0).history.evicted_segment_count == 0);
  second_archive.set_failure_rates({});
  script.wait_until([&] {
    const HistoryStatus history = script.get_status(0).history;
    return history.evicted_segment_count == history.sealed_segment_count;
  });
  script.get_cluster().get_archive_disk(0).restore_directory(archive_directory, {});
  LEMARK_REQUIRE(script.read_status(0, id) == TransferStatus::committed);
}

// The references are in the snapshot's sorted runs. Odd seeds edit the leader's, and even ones a follower's.
LEMARK_SCENARIO(edited_reference_run_settles_nothing_twice, 10) {
  start_cluster_with_snapshots(script);
  const SharedBatch batch = script.make_batch(400);
  const EntryId id = get_first_leaf(script.commit_batch(batch)).id;
  grow_ledger(script);
  const ReplicaId replica = script.get_options().seed % 2 == 1 ? 0 : 2;
  corrupt_runs(script, replica, &RunDescriptor::records);
  LEMARK_REQUIRE(get_first_leaf(script.commit_batch(batch)).id == id);
  // From the fourth snapshot on, compactions read these runs.
  for (int count = 0; count < 3; ++count) grow_ledger(script);
  script.wait_until_converged();
  LEMARK_REQUIRE(script.get_counter("snapshot_run_repaired") > 0);
  LEMARK_REQUIRE(script.get_counter("fault.stop_on_disk_failure") == 0);
  LEMARK_REQUIRE(script.read_settled_count(replica) == 3601);
}

LEMARK_SCENARIO(read_of_edited_reference_run_is_refused_until_repair, 3) {
  start_cluster_with_snapshots(script);
  const SharedBatch batch = script.make_batch();
  script.commit_batch(batch);
  grow_ledger(script);
  corrupt_runs(script, 2, &RunDescriptor::records);
  script.drop_messages<SnapshotChunk>(all_replicas);
  LEMARK_REQUIRE(!script.read_status(2, get_reference_key(batch)) && !script.get_status(2).is_healthy);
  script.heal_network();
  script.wait_until_converged();
  LEMARK_REQUIRE(script.read_status(2, get_reference_key(batch)) == TransferStatus::committed);
}

LEMARK_SCENARIO(edited_filter_is_repaired_after_restart, 3) {
  start_cluster_with_snapshots(script);
  const SharedBatch batch = script.make_batch();
  script.commit_batch(batch);
  grow_ledger(script);
  script.commit_transfer();
  script.crash_replicas(make_set({2}));
  corrupt_runs(script, 2, &RunDescriptor::filter);
  script.start_processes(make_set({2}));
  script.wait_until([&] { return script.get_counter("snapshot_run_repaired") > 0; });
  script.wait_until_converged();
  LEMARK_REQUIRE(script.get_counter("stored_snapshot_invalid") == 0);
  LEMARK_REQUIRE(script.read_status(2, get_reference_key(batch)) == TransferStatus::committed);
}

// Returns the remaining log files.
std::vector<LogIndex> remove_snapshot_and_first_log_file(SimulatedHost& host) {
  const std::filesystem::path directory = host.get_options().data_directory;
  host.mark_data_corrupted();
  host.get_disk().remove_file(directory / "snapshots/certified");
  if (const auto path = directory / "log" / format_log_file_name(1); host.get_disk().has_path(path))
    host.get_disk().remove_file(path);
  return list_log_files(host.get_disk(), directory / "log");
}

// With seed 1 a peer sends its snapshot. With seed 2 none does, but the leader can replace the log.
LEMARK_SCENARIO(replay_waits_for_a_snapshot_only_while_the_log_is_needed, 2) {
  start_cluster_with_snapshots(script);
  grow_ledger(script);
  script.wait_until_converged();
  script.crash_replicas(all_replicas);
  SimulatedHost& host = script.get_host(2);
  const std::filesystem::path directory = host.get_options().data_directory;
  const std::vector<LogIndex> log_files = remove_snapshot_and_first_log_file(host);
  script.start_processes(make_set({2}));
  script.run_for(20s);
  LEMARK_REQUIRE(list_log_files(host.get_disk(), directory / "log") == log_files);

  const bool has_snapshot_source = script.get_options().seed == 1;
  if (!has_snapshot_source) script.drop_messages<SnapshotAnnouncement>(all_replicas);
  script.start_processes(make_set({0, 1}));
  script.wait_until_converged();
  LEMARK_REQUIRE(script.get_counter("snapshot_installed") == (has_snapshot_source ? 1 : 0));
  if (has_snapshot_source)
    LEMARK_REQUIRE(list_log_files(host.get_disk(), directory / "log").back() >= log_files.back());
}

// r0 cannot win an election, and its pre-vote requests claim all that r2 has co-signed.
LEMARK_SCENARIO(crashed_peer_does_not_end_the_wait_for_a_snapshot, 1) {
  start_cluster_with_snapshots(script);
  grow_ledger(script);
  script.wait_until_converged();
  script.crash_replicas(all_replicas);
  const std::vector<LogIndex> log_files = remove_snapshot_and_first_log_file(script.get_host(2));
  script.drop_messages<SnapshotAnnouncement>(all_replicas);
  script.start_processes(make_set({0, 2}));
  script.run_for(script.get_host(2).get_options().election_timeout * 5);
  script.crash_replicas(make_set({0}));
  script.run_for(script.get_host(2).get_options().election_timeout * 40);
  LEMARK_REQUIRE(list_log_files(script.get_host(2).get_disk(),
                                script.get_host(2).get_options().data_directory / "log") == log_files);
  script.start_processes(make_set({0, 1}));
  script.wait_until_converged();
}

// Until the first snapshot is certified, no peer announces one.
LEMARK_SCENARIO(run_is_repaired_without_an_announcement, 3) {
  start_cluster_with_snapshots(script);
  script.drop_messages<SnapshotAnnouncement, SnapshotOffer>(all_replicas);
  const SharedBatch batch = script.make_batch();
  script.commit_batch(batch);
  grow_ledger(script);
  corrupt_runs(script, 2, &RunDescriptor::records);
  LEMARK_REQUIRE(!script.read_status(2, get_reference_key(batch)));
  script.wait_until([&] { return script.get_counter("snapshot_run_repaired") > 0; });
  LEMARK_REQUIRE(script.read_status(2, get_reference_key(batch)) == TransferStatus::committed);
}

// The log after the snapshot holds a retry, whose replay reads the run.
LEMARK_SCENARIO(edited_run_that_the_replay_needs_is_repaired, 3) {
  start_cluster_with_snapshots(script);
  const TestTransfer original{.created_at = script.make_batch()->items[0].fields.created_at};
  const EntryId id = get_first_leaf(script.commit_batch(make_test_batch("bank01", {original}))).id;
  grow_ledger(script);
  const SharedBatch batch =
      make_test_batch("bank01", {original, {.reference = "other", .created_at = original.created_at}});
  script.commit_batch(batch);
  script.wait_until_converged();
  script.crash_replicas(make_set({2}), CrashKind::kill);
  script.get_host(2).mark_damaged();
  corrupt_runs(script, 2, &RunDescriptor::records);
  script.start_processes(make_set({2}));
  LEMARK_REQUIRE(script.get_counter("replay_aborted_by_damaged_run") == 1);
  script.start_processes(make_set({2}));  // lemarkd reloads itself.
  script.wait_until_converged();
  LEMARK_REQUIRE(script.get_counter("fault.stop_on_disk_failure") == 1);
  LEMARK_REQUIRE(!script.get_host(2).get_disk().has_path(script.get_host(2).get_options().data_directory /
                                                         "log/damaged"));
  script.crash_replicas(make_set({1}));
  LEMARK_REQUIRE(get_first_leaf(script.commit_batch(make_test_batch("bank01", {original}))).id == id);
  script.commit_batch(batch);
  script.commit_transfer();
}

// The log after the snapshot holds a retry, and does not reach back to genesis. Seed 1 damages every piece.
LEMARK_SCENARIO(any_damaged_pieces_cost_at_most_one_reload, 40) {
  start_cluster_with_snapshots(script);
  const Timestamp created_at = script.make_batch()->items[0].fields.created_at;
  std::vector<TestTransfer> transfers;
  for (int count = 0; count < 3; ++count) {
    transfers.push_back({.reference = std::to_string(count), .created_at = created_at});
    script.commit_batch(make_test_batch("bank01", {transfers.back()}));
    grow_ledger(script);
  }
  transfers.push_back({.reference = "other", .created_at = created_at});
  const SharedBatch retries = make_test_batch("bank01", transfers);
  const EntryId id = get_first_leaf(script.commit_batch(retries)).id;
  script.wait_until_converged();
  script.crash_replicas(make_set({2}), CrashKind::kill);

  SimulatedHost& host = script.get_host(2);
  host.mark_data_corrupted();
  SimulatedFileSystem& disk = host.get_disk();
  const std::filesystem::path directory = host.get_options().data_directory;
  disk.remove_file(directory / "log" / format_log_file_name(1));
  RandomSource random(script.get_options().seed);
  const uint64_t damage_period = 1 + (script.get_options().seed - 1) % 5;
  for (const std::string& name : disk.list_directory(directory / "snapshots/pieces")) {
    if (random.draw_number() % damage_period != 0) continue;
    const std::filesystem::path path = directory / "snapshots/pieces" / name;
    const auto file = disk.open_file(path, OpenMode::read_write);
    const uint64_t offset = random.draw_number() % file->get_size();
    switch (random.draw_number() % 5) {
      case 0:
        disk.remove_file(path);
        break;
      case 1:
      case 2:
        file->truncate_to(offset);
        break;
      default:
        disk.corrupt_byte(path, offset);
    }
  }

  script.start_processes(make_set({2}));
  script.start_processes(
      make_set({2}));  // lemarkd reloads itself if the first start has found a damaged run.
  script.wait_until_converged();
  LEMARK_REQUIRE(host.is_running() && script.get_counter("replay_aborted_by_damaged_run") <= 1);
  script.crash_replicas(make_set({1}));
  LEMARK_REQUIRE(get_first_leaf(script.commit_batch(retries)).id == id);
  grow_ledger(script, make_set({0, 2}));
}

// r2 is killed with a full build queue, so the last commit of its replay builds a snapshot. Only the
// compaction in that build reads the runs.
LEMARK_SCENARIO(edited_run_that_a_build_in_the_replay_needs_is_repaired, 3) {
  start_cluster_with_snapshots(script);
  const SharedBatch batch = script.make_batch();
  const EntryId id = get_first_leaf(script.commit_batch(batch)).id;
  const auto commit_snapshot_points = [&](int point_count) {
    for (; point_count > 0; --point_count) {
      script.commit_batch(script.make_batch(400));
      script.run_for(1s);
    }
  };
  commit_snapshot_points(3);
  script.get_host(2).get_queues().set_stalled(JobQueue::snapshot, true);
  commit_snapshot_points(4);
  script.crash_replicas(make_set({2}), CrashKind::kill);
  script.get_host(2).mark_damaged();
  corrupt_runs(script, 2, &RunDescriptor::records);
  script.start_processes(make_set({2}));
  LEMARK_REQUIRE(script.get_counter("fault.stop_on_disk_failure") == 1);
  LEMARK_REQUIRE(script.get_counter("replay_aborted_by_damaged_run") == 1);
  script.start_processes(make_set({2}));  // lemarkd reloads itself.
  script.wait_until_converged();
  LEMARK_REQUIRE(script.get_counter("fault.stop_on_disk_failure") == 1);
  LEMARK_REQUIRE(script.read_status(2, get_reference_key(batch)) == TransferStatus::committed);
  script.crash_replicas(make_set({1}));
  LEMARK_REQUIRE(get_first_leaf(script.commit_batch(batch)).id == id);
  script.commit_transfer();
}

LEMARK_SCENARIO(leader_that_cannot_repair_its_runs_resigns, 3) {
  start_cluster_with_snapshots(script);
  const SharedBatch batch = script.make_batch();
  const EntryId id = get_first_leaf(script.commit_batch(batch)).id;
  grow_ledger(script);
  corrupt_runs(script, 0, &RunDescriptor::records);
  script.drop_messages<SnapshotChunk>(all_replicas);
  LEMARK_REQUIRE(get_first_leaf(script.commit_batch(batch)).id == id);
  LEMARK_REQUIRE(script.get_counter("leader_resigned_for_repair") > 0 && script.get_host(0).is_running());
}

// r2 finds the damage in its compaction, after the peers have compacted and deleted their copies.
LEMARK_SCENARIO(later_snapshot_replaces_run_that_no_peer_has, 3) {
  start_cluster_with_snapshots(script);
  // The eleventh snapshot is the first to delete a run.
  for (int count = 0; count < 5; ++count) grow_ledger(script);
  corrupt_runs(script, 2, &RunDescriptor::records);
  script.drop_messages<SnapshotOffer, SnapshotChunk>(all_replicas);
  while (script.get_status(2).is_healthy) {
    script.commit_batch(script.make_batch(400));
    script.run_for(1s);
  }
  for (int count = 0; count < 2; ++count) {
    script.commit_batch(script.make_batch(400));
    script.run_for(1s);
  }
  script.heal_network();
  script.wait_until_converged();
  LEMARK_REQUIRE(script.get_counter("snapshot_build_replaced") + script.get_counter("snapshot_installed") ==
                 1);
  // Its digests still agree with those of the others.
  script.crash_replicas(make_set({1}));
  const uint64_t certified_count = script.get_counter("snapshot_certified");
  grow_ledger(script);
  LEMARK_REQUIRE(script.get_counter("snapshot_certified") > certified_count);
}

// The eleventh snapshot deletes the first run. Its point is in r2's log, but each certificate that r2 gets
// follows a frame that needs a damaged run. With even seeds r2 has restarted, and must still check its
// replayed frames.
LEMARK_SCENARIO(repair_uses_snapshot_that_is_uncommitted_in_own_log, 6) {
  start_cluster_with_snapshots(script);
  const Timestamp created_at = script.make_batch()->items[0].fields.created_at;
  // So many that the tenth snapshot still has some of them in that run.
  std::vector<TestTransfer> transfers(64, {.created_at = created_at});
  for (size_t index = 0; index < transfers.size(); ++index)
    transfers[index].reference = std::to_string(index);
  const SharedBatch originals = make_test_batch("bank01", transfers);
  const EntryId id = get_first_leaf(script.commit_batch(originals)).id;
  for (int count = 0; count < 10; ++count) {
    script.commit_batch(script.make_batch(400));
    script.run_for(1s);
  }
  script.drop_messages<CoSignature>(all_replicas, make_set({1, 2}));
  script.hold_messages<CoSignature>(all_replicas);
  script.append_batch(0, script.make_batch(400));
  const std::vector<Packet> cosignatures = script.wait_for_held_packets();
  script.append_batch(0, script.make_batch());
  for (const Packet& packet : cosignatures) script.get_network().inject_packet(packet);
  script.run_for(20ms);
  corrupt_runs(script, 2, &RunDescriptor::records);
  transfers.push_back({.reference = "other", .created_at = created_at});
  script.append_batch(0, make_test_batch("bank01", transfers));
  script.heal_network();
  script.drop_messages<SnapshotRequest, ChunkRequest, CoSignature>(make_set({2}));
  script.drop_messages<CoSignature>(all_replicas, make_set({2}));
  script.run_for(2s);
  if (script.get_options().seed % 2 == 0) {
    script.crash_replicas(make_set({2}), CrashKind::kill);
    corrupt_runs(script, 2, &RunDescriptor::filter);
    script.heal_network();
    script.drop_messages<FrameDelivery>(all_replicas, make_set({2}));
    script.start_processes(make_set({2}));
    script.run_for(1s);
  }
  script.heal_network();
  script.wait_until_converged();
  LEMARK_REQUIRE(script.get_counter("snapshot_references_substituted") > 0);
  LEMARK_REQUIRE(script.get_counter("fault.stop_on_disk_failure") == 0);
  script.crash_replicas(make_set({1}));
  LEMARK_REQUIRE(get_first_leaf(script.commit_batch(originals)).id == id);
  LEMARK_REQUIRE(script.read_settled_count(2) == 65 * 100 + 11 * 400 + 2);
}

// The replay has assumed that the references of the uncommitted frame are new.
LEMARK_SCENARIO(replayed_tail_is_not_cosigned_before_its_references_are_checked, 3) {
  start_cluster_with_snapshots(script);
  grow_ledger(script);
  script.crash_replicas(make_set({1}));
  script.drop_messages<CoSignature>(all_replicas);
  const EntryId id = script.append_batch(0, script.make_batch());
  script.wait_for_step(2, Step::cosign_checkpoint);
  script.crash_replicas(make_set({2}), CrashKind::kill);
  const uint64_t cosignature_count = script.get_step_count(2, Step::cosign_checkpoint);
  script.heal_network();
  script.start_processes(make_set({2}));
  script.get_host(2).get_queues().set_stalled(JobQueue::history, true);
  script.run_for(200ms);
  LEMARK_REQUIRE(script.get_step_count(2, Step::cosign_checkpoint) == cosignature_count);
  script.get_host(2).clear_faults();
  script.wait_until_converged(make_set({0, 2}));
  script.commit_transfer();
  LEMARK_REQUIRE(script.read_status(2, id) == TransferStatus::committed);
}

// The host appends a frame that executes a transfer again, whose reference is only in a run.
LEMARK_SCENARIO(forged_tail_that_repeats_a_stored_reference_stops_replica, 3) {
  start_cluster_with_snapshots(script);
  const Timestamp created_at = script.make_batch()->items[0].fields.created_at;
  const std::vector batches{
      make_test_batch("bank01", {{.created_at = created_at, .creditor_account = "none"}})};
  const Leaf original = get_first_leaf(script.commit_batch(batches[0]));
  grow_ledger(script);
  script.crash_replicas(make_set({2}), CrashKind::kill);
  SimulatedHost& host = script.get_host(2);
  host.mark_damaged();
  host.mark_data_corrupted();
  {
    LogStore log(host.get_disk(), host.get_options().data_directory / "log", host.get_options().log);
    FrameHeader last;
    log.replay_records(1, [&](const LogRecord& record) {
      if (const auto* frame = std::get_if<SharedFrame>(&record)) last = (*frame)->header;
      return true;
    });
    const std::vector<TransferResult> results{{.result = {.outcome = Outcome::unknown_account}}};
    log.append_record(
        encode_frame({.header = {last.term, last.term, last.get_last_id().index + 1, 1, last.ledger_time},
                      .results = SharedBytes(encode_results(results)),
                      .batches = compress_batches(batches),
                      .salt_key = SaltKey{},
                      .version = max_format_version}));
    log.sync_records();
  }
  // The validator also rejects the acceptance of a frame that no leader has appended.
  script.get_cluster().get_trace_monitor().excuse_replica(2);
  script.get_network().isolate_group(make_set({2}));
  script.start_processes(make_set({2}));
  script.run_for(100ms);
  LEMARK_REQUIRE(!host.is_running() && script.get_counter("stored_frame_invalid") == 0);
  host.restore_data_directory({});
  LEMARK_REQUIRE(get_first_leaf(script.commit_batch(batches[0], make_set({0, 1}))).id == original.id);
}

// All senders but the source are silent, so the source sends their pieces too.
LEMARK_SCENARIO(snapshot_pieces_come_from_several_followers, 5) {
  start_cluster_with_snapshots(script, 5);
  script.crash_replicas(make_set({4}));
  grow_ledger(script);
  script.drop_messages<FrameDelivery>(all_replicas, make_set({4}));
  script.hold_messages<ChunkRequest>(make_set({4}));
  script.start_processes(make_set({4}));
  ReplicaId source = no_replica;
  ReplicaSet receivers = 0;
  while (script.get_counter("snapshot_installed") == 0) {
    script.run_for(10ms);
    for (const Packet& packet : script.get_network().take_held_packets()) {
      if (source == no_replica) source = packet.receiver;
      receivers |= to_replica_set(packet.receiver);
      if (packet.receiver != source) continue;
      script.forge_message(4, source, std::get<ChunkRequest>(decode_envelope(packet.bytes).message));
    }
  }
  LEMARK_REQUIRE(std::popcount(receivers) > 1 && script.get_counter("snapshot_transfer_failed") == 0);
}

// The sources archive their logs past the snapshot during its transfer, and offer no later one.
LEMARK_SCENARIO(frames_after_snapshot_come_from_archived_history, 2) {
  script.get_options().has_archives = true;
  start_cluster_with_snapshots(script);
  start_lagging_replica(script);
  script.wait_until([&] { return script.get_counter("snapshot_installed") == 1; });
  script.drop_messages<SnapshotAnnouncement, SnapshotOffer>(all_replicas, make_set({2}));
  grow_ledger(script);
  script.run_for(5s);
  script.clear_message_rules();
  script.drop_messages<SnapshotAnnouncement, SnapshotOffer>(all_replicas, make_set({2}));
  script.wait_until_converged();
}

// Without its stored snapshot, a replica builds snapshots while it replays. No simulated write waits for
// space, so this one fails.
LEMARK_SCENARIO(full_disk_during_replay_stops_replica, 2) {
  start_cluster_with_snapshots(script);
  for (int count = 0; count < 4; ++count) grow_ledger(script);
  script.crash_replicas(make_set({2}));
  SimulatedHost& host = script.get_host(2);
  host.get_disk().remove_directory(host.get_options().data_directory / "snapshots");
  host.limit_available_bytes(20 << 10);
  script.start_processes(make_set({2}));
  LEMARK_REQUIRE(script.get_counter("stored_certificate_invalid") == 0);
  LEMARK_REQUIRE(!host.is_running());
}

// r4 holds only a snapshot: no certificate, and no tree below it. It stands, and r3 is further behind.
LEMARK_SCENARIO(candidate_with_only_a_snapshot_sends_valid_evidence, 3) {
  start_cluster_with_snapshots(script, 5);
  script.crash_replicas(make_set({3, 4}));
  grow_ledger(script);
  script.drop_messages<FrameDelivery>(all_replicas, make_set({3, 4}));
  script.drop_messages<Heartbeat, SnapshotOffer>(all_replicas, make_set({3}));
  script.start_processes(make_set({3, 4}));
  script.vouch_for_signers(make_set({3, 4}));
  script.wait_for_step(4, Step::install_snapshot);
  script.get_network().isolate_group(make_set({3, 4}));
  script.hold_messages<VoteRequest, VoteReply>(make_set({3}));
  // r4 stands only once the later checkpoints that its peers have reported no longer hold it back.
  script.run_for(5s);
  // A pre-vote binds nobody, so the grant of r0 stands for one that was delayed.
  for (int count = 0; count < 100 && script.get_status(4).role != "candidate"; ++count) {
    script.run_for(10ms);
    script.forge_message(0, 4, PreVoteReply{script.get_status(4).term + 1, true});
  }
  script.wait_for_held_packets();
  LEMARK_REQUIRE(script.get_step_count(3, Step::reject_message) == 0);
}

// The origin never sees the frames with its batches, and the ledger stays busy.
LEMARK_SCENARIO(origin_answers_batches_that_snapshot_covers, 2) {
  start_cluster_with_snapshots(script);
  script.drop_messages<FrameDelivery>(all_replicas, make_set({2}));
  std::vector<std::shared_ptr<const SubmitRecord>> records(20);
  for (auto& record : records) record = script.submit_batch(2, script.make_batch(), /*may_forward=*/true);
  for (int count = 0; count < 500 && script.get_step_count(2, Step::install_snapshot) == 0; ++count) {
    script.commit_batch(script.make_batch(40), make_set({0, 1}));
    script.run_for(20ms);
  }
  script.heal_network();
  for (int count = 0; count < 30; ++count) {
    script.commit_transfer();
    script.run_for(100ms);
  }
  LEMARK_REQUIRE(script.get_step_count(2, Step::install_snapshot) > 0);
  for (const auto& record : records) LEMARK_REQUIRE(record->final_update);
}

LEMARK_SCENARIO(id_of_earlier_term_stays_committed_after_snapshot, 1) {
  start_cluster_with_snapshots(script);
  const EntryId id = script.commit_transfer();
  script.crash_replicas(all_replicas);
  script.start_processes(all_replicas);
  script.vouch_for_signers(all_replicas);
  start_lagging_replica(script);
  script.vouch_for_signers(make_set({2}));
  script.wait_for_step(2, Step::install_snapshot);
  LEMARK_REQUIRE(std::get<StatusAnswer>(query_status(script.get_cluster(), 2, {id})).status ==
                 TransferStatus::committed);
}

}  // namespace lemark::simulation
