// Reads that do not return, from the local disk or from an archive.

#include "scenario/scripts/script.h"
#include "simulation/simulated_archive.h"

namespace lemark::simulation {
namespace {

// Returns a batch whose reference is in a snapshot, and whose receipt is only in the archives.
SharedBatch start_cluster_with_old_batch(Script& script) {
  script.get_options().has_archives = true;
  ReplicaOptions& options = script.get_options().replica;
  options.snapshots.interval_entry_count = 400;
  options.history.segment_entry_count = 128;
  options.history.local_retention_bytes = 0;
  options.frame_cache_bytes = 1;
  script.start_cluster(3);
  SharedBatch old_batch = script.make_batch();
  script.commit_batch(old_batch);
  for (int count = 0; count < 12; ++count) script.commit_batch(script.make_batch(40));
  script.run_for(5s);
  LEMARK_REQUIRE(script.get_counter("snapshot_certified") >= 3);
  LEMARK_REQUIRE(script.get_status(0).history.evicted_segment_count > 0);
  return old_batch;
}

}  // namespace

LEMARK_SCENARIO(hung_read_on_the_leader_stops_writes_for_under_a_second, 5) {
  const SharedBatch old_batch = start_cluster_with_old_batch(script);
  const SimulationContext& context = script.get_cluster().get_context();
  const Duration start_time = context.get_time();
  script.get_host(0).hang_disk_reads();
  const auto retry = script.submit_batch(0, old_batch);
  script.wait_until([&] { return retry->final_update.has_value(); });
  script.commit_transfer();
  LEMARK_REQUIRE(context.get_time() - start_time < 1s);
  LEMARK_REQUIRE(script.get_counter("leader_resigned_for_hung_read") == 1);
}

LEMARK_SCENARIO(lookup_behind_a_hung_read_fails_and_the_replica_is_unhealthy, 3) {
  const ReferenceKey key = get_reference_key(start_cluster_with_old_batch(script));
  script.get_host(1).hang_disk_reads();
  std::vector<Result<StatusAnswer>> results;
  script.get_cluster().read_status(1, {.key = key, .include_receipt = true},
                                   [&](auto result) { results.push_back(std::move(result)); });
  script.run_for(1s);
  LEMARK_REQUIRE(results.size() == 1 && std::holds_alternative<Error>(results.front()));
  LEMARK_REQUIRE(!script.get_status(1).is_healthy);
  script.get_host(1).clear_faults();
  LEMARK_REQUIRE(script.read_status(1, key) == TransferStatus::committed && results.size() == 1);
}

// A snapshot replaces the stored references between the lookup of a status query and its answer.
LEMARK_SCENARIO(replica_thread_does_not_repeat_a_stale_lookup, 3) {
  const ReferenceKey key = get_reference_key(start_cluster_with_old_batch(script));
  SimulatedHost& host = script.get_host(1);
  host.get_queues().set_completions_held(JobQueue::history, true);
  std::optional<Result<StatusAnswer>> answer;
  script.get_cluster().read_status(1, {.key = ReferenceKey{key.member, key.reference}},
                                   [&](auto result) { answer = std::move(result); });
  const uint64_t built_count = script.get_counter("snapshot_built");
  while (script.get_counter("snapshot_built") < built_count + 6) script.commit_batch(script.make_batch(40));
  host.get_queues().set_stalled(JobQueue::history, true);
  host.get_queues().set_completions_held(JobQueue::history, false);
  script.run_for(200ms);
  LEMARK_REQUIRE(!answer);
  host.clear_faults();
  script.wait_until([&] { return answer.has_value(); });
  LEMARK_REQUIRE(std::get<StatusAnswer>(*answer).status == TransferStatus::committed);
}

LEMARK_SCENARIO(backlog_of_one_members_lookups_delays_no_feed, 2) {
  const ReferenceKey key = get_reference_key(start_cluster_with_old_batch(script));
  constexpr size_t lookup_count = 3000;
  size_t answered_count = 0;
  script.get_host(1).get_queues().set_stalled(JobQueue::history, true);
  for (size_t count = 0; count < lookup_count; ++count) {
    script.get_cluster().read_status(1, {.key = key, .include_receipt = true},
                                     [&](const auto&) { ++answered_count; });
  }
  script.run_for(50ms);
  std::optional<size_t> answered_count_at_feed;
  script.get_cluster().read_feed(1, {.member = "bank02"}, [&](const Result<WatchAnswer>& result) {
    LEMARK_REQUIRE(result.index() == 0);
    answered_count_at_feed = answered_count;
  });
  script.run_for(50ms);
  script.get_host(1).clear_faults();
  script.run_for(15ms);
  LEMARK_REQUIRE(answered_count_at_feed && *answered_count_at_feed < lookup_count / 4);
  script.wait_until([&] { return answered_count == lookup_count; });
}

LEMARK_SCENARIO(hung_archive_stops_no_lookup_and_no_backfill, 4) {
  const ReferenceKey key = get_reference_key(start_cluster_with_old_batch(script));
  for (const ReplicaId replica : {0, 1, 2}) {
    const auto& archives = script.get_host(replica).get_options().history.archives;
    dynamic_cast<SimulatedArchive&>(*archives.at(script.get_options().seed % 2)).set_hung(true);
  }
  script.crash_replicas(make_set({2}));
  script.get_host(2).restore_data_directory({});
  script.start_processes(make_set({2}));
  script.commit_transfer();
  script.wait_until_converged();
  for (const ReplicaId replica : {0, 1, 2})
    LEMARK_REQUIRE(script.read_status(replica, key) == TransferStatus::committed);
  LEMARK_REQUIRE(script.get_status(2).history.evicted_segment_count == 0);
}

}  // namespace lemark::simulation
