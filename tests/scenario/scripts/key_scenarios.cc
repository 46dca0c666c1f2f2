// Permanent keys: their import after an upgrade, and their pieces in snapshots.

#include "common/text.h"
#include "scenario/scripts/script.h"
#include "snapshot/snapshot_store.h"
#include "testing/test_batch.h"

namespace lemark::simulation {
namespace {

constexpr size_t uuid_batch_count = 20;
constexpr size_t uuid_batch_size = 40;
constexpr auto short_duplicate_window = 60s;

SharedBatch make_uuid_batch(Script& script, size_t batch_index) {
  std::vector<TestTransfer> transfers(uuid_batch_size);
  for (size_t offset = 0; offset < transfers.size(); ++offset) {
    transfers[offset] = {.reference = fmt::format("{:08x}-0000-4000-8000-{:012x}", batch_index, offset),
                         .created_at = script.get_cluster().get_context().get_wall_time(),
                         .amount_minor = 1};
  }
  return make_test_batch("bank01", transfers);
}

void announce_outdated_replicas(Script& script, ReplicaSet outdated_replicas) {
  for (const ReplicaId replica : {0, 1, 2}) script.get_host(replica).set_outdated_peers(outdated_replicas);
}

void start_with_small_snapshots(Script& script, ReplicaSet outdated_replicas) {
  script.get_options().has_archives = true;
  ReplicaOptions& options = script.get_options().replica;
  options.genesis.duplicate_window_seconds = short_duplicate_window.count();
  options.snapshots = {.interval_entry_count = 100, .catch_up_entry_count = 10, .chunk_bytes = 1024};
  options.history.segment_entry_count = 128;
  options.history.local_retention_bytes = 0;
  options.log.segment_bytes = 8 << 10;
  script.start_replicas(3);
  announce_outdated_replicas(script, outdated_replicas);
  script.elect_leader(0);
}

void pay_uuid_batches(Script& script) {
  for (size_t index = 0; index < uuid_batch_count; ++index)
    script.commit_batch(make_uuid_batch(script, index));
  script.run_for(2s);
}

void start_version_3_ledger(Script& script) {
  start_with_small_snapshots(script, make_set({2}));
  pay_uuid_batches(script);
  const ReplicaStatus status = script.get_status(0);
  LEMARK_REQUIRE(status.format_version == guarded_format_version &&
                 status.unimported_entry_count == status.commit_index);
}

void wait_for_version_4(Script& script) {
  for (const ReplicaId replica : {0, 1, 2}) {
    script.wait_until([&] { return script.get_status(replica).format_version == max_format_version; });
    LEMARK_REQUIRE(script.get_status(replica).unimported_entry_count == 0);
  }
}

// The resends come after the duplicate window and without a check, so only the permanent keys stop them.
void require_no_second_payment(Script& script, ReplicaId leader) {
  script.run_for(short_duplicate_window + 1s);
  if (script.get_status(leader).role != "leader") {
    script.crash_replicas(to_replica_set(script.get_status(leader).leader), CrashKind::kill);
    script.elect_leader(leader);
  }
  for (size_t index = 0; index < uuid_batch_count; ++index) {
    const auto record = script.submit_batch(leader, make_uuid_batch(script, index));
    script.wait_until([&] { return record->final_update.has_value(); });
  }
  script.commit_batch(make_uuid_batch(script, uuid_batch_count), to_replica_set(leader));
  LEMARK_REQUIRE(script.read_settled_count(leader) == int64_t{(uuid_batch_count + 1) * uuid_batch_size});
}

void corrupt_key_runs(Script& script, ReplicaId replica) {
  SimulatedHost& host = script.get_host(replica);
  host.mark_data_corrupted();
  const std::filesystem::path directory = host.get_options().data_directory / "snapshots";
  const auto certified = SnapshotStore(host.get_disk(), directory).read_certified(host.get_options().genesis);
  for (const KeyRunDescriptor& run : *certified.value().snapshot->manifest.keys.runs)
    host.get_disk().corrupt_byte(directory / "pieces" / to_hex(run.piece.id.digest), 20);
}

}  // namespace

LEMARK_SCENARIO(key_import_survives_elections_and_power_losses, 12) {
  start_version_3_ledger(script);
  announce_outdated_replicas(script, 0);
  const uint64_t seed = script.get_options().seed;
  script.wait_until([&] { return script.get_counter("key_import_appended") > (seed - 1) / 2; });
  LEMARK_REQUIRE(script.get_status(0).format_version == guarded_format_version);
  const ReplicaSet victims = seed % 2 == 0 ? make_set({0}) : make_set({0, 1, 2});
  script.crash_replicas(victims);
  script.run_for(1s);
  script.start_processes(victims);
  script.vouch_for_signers(victims);
  wait_for_version_4(script);
  LEMARK_REQUIRE(script.get_status(0).is_upgraded);
  require_no_second_payment(script, seed % 3);
}

LEMARK_SCENARIO(replica_that_missed_the_key_import_fetches_the_keys, 2) {
  start_version_3_ledger(script);
  script.crash_replicas(make_set({2}), CrashKind::kill);
  announce_outdated_replicas(script, 0);
  script.run_for(5s);
  script.drop_messages<FrameDelivery>(all_replicas, make_set({2}));
  script.start_processes(make_set({2}));
  script.wait_until([&] { return script.get_counter("snapshot_installed") > 0; });
  script.heal_network();
  wait_for_version_4(script);
  require_no_second_payment(script, 2);
}

LEMARK_SCENARIO(key_import_moves_to_a_leader_that_can_read, 2) {
  start_version_3_ledger(script);
  script.get_host(0).get_queues().set_stalled(JobQueue::history, true);
  announce_outdated_replicas(script, 0);
  wait_for_version_4(script);
  LEMARK_REQUIRE(script.get_status(0).role != "leader");
}

// r1 is silent, and r2 signs other keys.
LEMARK_SCENARIO(key_import_waits_for_equal_signatures_of_a_majority, 2) {
  start_version_3_ledger(script);
  script.drop_messages<KeyImportRequest>(all_replicas);
  announce_outdated_replicas(script, 0);
  script.run_for(1s);
  script.forge_message(
      2, 0,
      KeyImportSignature{{}, make_replica_key(2).sign_message(encode_key_import_statement(test_origin, {}))});
  script.run_for(1s);
  script.commit_transfer();
  LEMARK_REQUIRE(script.get_counter("key_import_appended") == 0);
  script.heal_network();
  wait_for_version_4(script);
}

LEMARK_SCENARIO(key_import_waits_while_ledger_time_is_ahead_of_a_majority, 2) {
  start_version_3_ledger(script);
  for (const ReplicaId replica : {1, 2}) script.get_host(replica).set_wall_clock_offset(-30s);
  announce_outdated_replicas(script, 0);
  script.run_for(15s);
  LEMARK_REQUIRE(script.get_counter("key_import_appended") == 0);
  script.run_for(15s);
  wait_for_version_4(script);
}

LEMARK_SCENARIO(leader_with_edited_key_runs_pays_no_resend, 3) {
  script.get_options().replica.history.scrub_interval = 1h;
  start_with_small_snapshots(script, 0);
  pay_uuid_batches(script);
  corrupt_key_runs(script, 0);
  require_no_second_payment(script, 0);
  LEMARK_REQUIRE(script.get_counter("snapshot_run_repaired") > 0);
}

LEMARK_SCENARIO(scrub_repairs_an_edited_key_run, 2) {
  script.get_options().replica.history.scrub_interval = 1s;
  start_with_small_snapshots(script, 0);
  pay_uuid_batches(script);
  corrupt_key_runs(script, 1);
  script.wait_until([&] { return script.get_counter("snapshot_run_repaired") > 0; });
}

}  // namespace lemark::simulation
