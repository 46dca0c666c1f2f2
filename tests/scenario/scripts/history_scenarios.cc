// Sealing, archiving and backfill under a full disk, crashes and a lying peer.

#include "common/codec.h"
#include "history/certified_catalog.h"
#include "scenario/scripts/script.h"

namespace lemark::simulation {
namespace {

constexpr uint64_t disk_reserve_bytes = 256 << 10;

void start_history_cluster(Script& script, bool has_archives, FormatVersion version = max_format_version) {
  script.get_options().has_archives = has_archives;
  ReplicaOptions& options = script.get_options().replica;
  options.snapshots = {.interval_entry_count = 400, .catch_up_entry_count = 100};
  options.history.segment_entry_count = 128;
  options.log.segment_bytes = 8 << 10;
  options.min_available_disk_bytes = disk_reserve_bytes;
  if (version == max_format_version) return script.start_cluster(3);
  script.start_replicas(3);
  for (const ReplicaId replica : {0, 1, 2})
    script.get_host(replica).set_outdated_peers(make_set({2}), version);
  script.elect_leader(0);
  script.commit_transfer();
  script.wait_until_converged();
}

void commit_batches(Script& script, int batch_count) {
  for (int count = 0; count < batch_count; ++count) script.commit_batch(script.make_batch(40));
}

void set_archives_down(Script& script, bool is_down) {
  const double rate = is_down ? 1 : 0;
  for (const size_t archive_index : {0, 1}) {
    script.get_cluster().get_archive_disk(archive_index).set_failure_rates({rate, rate, rate});
  }
}

// After the outage, each disk grows by `key_bytes` per transfer.
void fill_disks_and_resume(Script& script, FormatVersion version, uint64_t key_bytes) {
  script.get_options().replica.frame_cache_bytes = 1;
  script.get_options().replica.genesis.duplicate_window_seconds = 2;  // Retained references also take space.
  start_history_cluster(script, true, version);
  set_archives_down(script, true);
  const EntryId id = script.commit_transfer();
  for (const ReplicaId replica : {0, 1, 2}) {
    script.get_host(replica).limit_available_bytes(3 * disk_reserve_bytes);
  }
  while (script.get_counter("write_refused_for_full_disk") == 0) {
    // A leader whose disk fills first hands over.
    script.wait_until([&] { return script.get_cluster().find_leader() != no_replica; });
    const auto record = script.submit_batch(script.get_cluster().find_leader(), script.make_batch(100));
    script.wait_until([&] { return record->final_update.has_value(); });
    script.run_for(20ms);
  }
  script.run_for(5s);
  for (const ReplicaId replica : {0, 1, 2}) {
    LEMARK_REQUIRE(script.get_step_count(replica, Step::restart) == 1);
    LEMARK_REQUIRE(script.get_status(replica).history.evicted_segment_count == 0);
    LEMARK_REQUIRE(script.read_status(replica, id) == TransferStatus::committed);
  }

  // The disks stay small, so these transfers fit only because segments are evicted.
  set_archives_down(script, false);
  script.wait_until_converged();
  for (int count = 0; count < 60; ++count) {
    for (const ReplicaId replica : {0, 1, 2}) {
      SimulatedHost& host = script.get_host(replica);
      host.limit_available_bytes(host.get_disk().get_available_bytes("/") + 300 * key_bytes);
    }
    script.commit_batch(script.make_batch(300));
    script.run_for(200ms);
  }
  script.wait_until_converged();
  LEMARK_REQUIRE(script.get_status(0).history.evicted_segment_count > 60);
  LEMARK_REQUIRE(script.read_status(0, id) == TransferStatus::committed);
}

}  // namespace

LEMARK_SCENARIO(full_disk_with_archives_down_refuses_writes_and_resumes, 2) {
  fill_disks_and_resume(script, guarded_format_version, 0);
}

// A permanent key takes 14 bytes, in the certified snapshot and in the next one.
LEMARK_SCENARIO(full_disk_with_archives_down_needs_further_space_only_for_keys, 2) {
  fill_disks_and_resume(script, format_version_4, 28);
}

LEMARK_SCENARIO(full_disk_with_archives_down_needs_no_further_space_in_the_latest_format, 2) {
  fill_disks_and_resume(script, max_format_version, 28);
}

LEMARK_SCENARIO(snapshot_triggers_no_further_snapshot, 3) {
  script.get_options().replica.snapshots.interval_entry_count = 1;
  script.start_cluster(3);
  script.run_for(1s);
  const uint64_t snapshot_count = script.get_counter("snapshot_built");
  script.run_for(5s);
  LEMARK_REQUIRE(snapshot_count > 0 && script.get_counter("snapshot_built") == snapshot_count);
}

// All replicas crash at the same call, so the final audit cannot rely on an untouched copy.
LEMARK_SCENARIO(crash_at_any_step_of_seal_and_eviction, 60) {
  script.get_options().replica.history.local_retention_bytes = 0;
  start_history_cluster(script, true);
  const uint64_t seed = script.get_options().seed;
  for (const ReplicaId replica : {0, 1, 2}) {
    script.get_host(replica).get_queues().set_stalled(JobQueue::maintenance, true);
  }
  commit_batches(script, 12);
  script.run_for(1s);
  for (const ReplicaId replica : {0, 1, 2}) {
    script.get_host(replica).get_queues().set_stalled(JobQueue::maintenance, false);
    script.get_host(replica).crash_at_disk_call(seed - 1,
                                                seed % 2 == 0 ? CrashKind::kill : CrashKind::power_loss);
  }
  script.run_for(2s);
  LEMARK_REQUIRE(!script.get_host(0).is_running());
}

// r0 first offers a catalog whose segments have no creation times, so that searches would skip them.
LEMARK_SCENARIO(lagging_replica_adopts_only_a_certified_catalog, 8) {
  HistoryOptions& options = script.get_options().replica.history;
  options.local_retention_bytes = 0;
  options.catalog_page_entry_count = 4;
  options.scrub_interval = 200ms;
  start_history_cluster(script, true);
  const EntryId id = script.commit_transfer();
  script.crash_replicas(make_set({2}));
  commit_batches(script, 120);
  script.run_for(10s);
  script.drop_messages<FrameDelivery, SnapshotOffer>(all_replicas, make_set({2}));
  script.hold_messages<CatalogOffer>(make_set({0}));
  script.drop_messages<CatalogOffer>(make_set({1}));
  script.start_processes(make_set({2}));
  const auto offer =
      std::get<CatalogOffer>(decode_envelope(script.wait_for_held_packets().at(0).bytes).message);
  CertifiedCatalog catalog = parse_certified_catalog(offer.tail.get_view());
  for (CatalogEntry& entry : catalog.root.segments) entry.record.created_at = {};
  script.forge_message(0, 2, CatalogOffer{SharedBytes(encode_certified_catalog(catalog))});
  script.wait_until([&] { return script.get_counter("rejected_catalog_offer_bad_signature") > 0; });

  // The genuine catalog arrives before the snapshot in even seeds, and after it in odd ones.
  const bool is_catalog_first = script.get_options().seed % 2 == 0;
  script.clear_message_rules();
  script.drop_messages<FrameDelivery, SnapshotOffer>(all_replicas, make_set({2}));
  script.hold_messages<CatalogOffer>(all_replicas, make_set({2}));
  const std::vector<Packet> offers = script.wait_for_held_packets();
  const auto release_offers = [&] {
    for (const Packet& packet : offers) script.get_network().inject_packet(packet);
  };
  if (is_catalog_first) release_offers();
  script.run_for(20ms);
  LEMARK_REQUIRE(script.get_counter("snapshot_installed") == 0);
  script.clear_message_rules();
  script.drop_messages<FrameDelivery>(all_replicas, make_set({2}));
  if (!is_catalog_first) script.drop_messages<CatalogOffer>(all_replicas, make_set({2}));
  script.wait_until([&] { return script.get_counter("snapshot_installed") > 0; });
  script.clear_message_rules();
  if (!is_catalog_first) {
    LEMARK_REQUIRE(script.get_counter("catalog_adopted") == 0);
    release_offers();
  }
  script.wait_until_converged();
  LEMARK_REQUIRE(script.get_status(2).history.sealed_segment_count > 30);
  script.wait_until([&] { return script.get_counter("catalog_adopted") > 0; });
  LEMARK_REQUIRE(script.get_counter("segment_backfilled") <= 2);
  LEMARK_REQUIRE(script.read_status(2, id) == TransferStatus::committed);
}

// r2 has been down since `id` committed. It backfills from r0, whose host edits the frames, while r1 is
// silent.
static void require_rejected_backfill(Script& script, EntryId id,
                                      const std::function<void(FrameContent&)>& edit_frame) {
  script.run_for(1s);
  script.drop_messages<FrameDelivery>(all_replicas, make_set({2}));
  script.start_processes(make_set({2}));
  script.wait_until([&] { return script.get_counter("snapshot_installed") > 0; });
  script.clear_message_rules();
  script.hold_messages<HistoryReply>(make_set({0}));
  script.drop_messages<HistoryReply>(make_set({1}));
  while (script.get_counter("history_source_rejected") == 0) {
    for (const Packet& packet : script.wait_for_held_packets()) {
      auto reply = std::get<HistoryReply>(decode_envelope(packet.bytes).message);
      Bytes edited;
      for (const SharedFrame& frame : parse_frames(reply.tail)) {
        FrameContent content = *frame;
        edit_frame(content);
        ByteWriter(edited).write_fields(encode_frame(content)->encoded);
      }
      reply.tail = SharedBytes(std::move(edited));
      script.forge_message(0, 2, reply);
    }
  }
  LEMARK_REQUIRE(script.get_counter("segment_backfilled") == 0 && !script.get_status(2).is_healthy);
  script.clear_message_rules();
  script.wait_until_converged();
  LEMARK_REQUIRE(script.read_status(2, id) == TransferStatus::committed);
}

LEMARK_SCENARIO(backfill_rejects_edited_frames, 2) {
  start_history_cluster(script, false);
  const EntryId id = script.commit_transfer();
  script.crash_replicas(make_set({2}));
  commit_batches(script, 20);
  require_rejected_backfill(script, id, [](FrameContent& content) { ++content.header.ledger_time; });
}

// Each batch ends with a retry. Seeds 1 and 2 use version 3, in which no leader signs that. Seed 5 declares
// the frames of version 4 to be such frames.
LEMARK_SCENARIO(backfill_rejects_edited_retries, 5) {
  const uint64_t seed = script.get_options().seed;
  start_history_cluster(script, false, seed <= 2 ? guarded_format_version : format_version_4);
  const EntryId id = script.commit_transfer();
  script.crash_replicas(make_set({2}));
  for (int batch_number = 0; batch_number < 20; ++batch_number) {
    std::vector<TestTransfer> transfers;
    for (int count = 0; count < 40; ++count) {
      transfers.push_back({.reference = fmt::format("retry-{}-{}", batch_number, count),
                           .created_at = script.get_cluster().get_context().get_wall_time(),
                           .amount_minor = 1});
    }
    transfers.push_back(transfers.back());
    script.commit_batch(make_test_batch("bank01", transfers));
  }
  require_rejected_backfill(script, id, [seed](FrameContent& content) {
    if (seed == 5) {
      content.version = guarded_format_version;
      return;
    }
    std::vector<TransferResult> results = decode_results(content.results.get_view());
    if (results.empty() || results.back().disposition != Disposition::retry) return;
    --results.back().result.detail;
    if (seed % 2 == 0) results.back() = {Disposition::too_old};
    content.results = SharedBytes(encode_results(results));
  });
}

}  // namespace lemark::simulation
