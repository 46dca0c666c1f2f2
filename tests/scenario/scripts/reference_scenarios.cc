// Retries, conflicting references, the duplicate window and ledger time.

#include "scenario/scripts/script.h"

namespace lemark::simulation {
namespace {

constexpr Duration duplicate_window = 10s;

void start_cluster(Script& script) {
  script.get_options().replica.genesis.duplicate_window_seconds = duplicate_window / 1s;
  script.get_options().replica.frame_cache_bytes = 1;
  script.get_options().replica.log.segment_bytes = 4 << 10;
  script.get_options().replica.history.segment_entry_count = 32;
  script.start_cluster(3);
}

SharedBatch make_batch(Script& script, std::string reference, uint64_t amount_minor = 1) {
  return make_test_batch("bank01", {{.reference = std::move(reference),
                                     .created_at = script.get_cluster().get_context().get_wall_time(),
                                     .amount_minor = amount_minor}});
}

// Advances committed ledger time past the window of all earlier transfers, over several segments.
void pass_duplicate_window(Script& script) {
  script.run_for(duplicate_window + 1s);
  for (int count = 0; count < 20; ++count) script.commit_batch(script.make_batch(20));
}

Outcome get_outcome(const SubmitUpdate& update) {
  return std::get<TransferBody>(get_first_leaf(update).body).result.outcome;
}

}  // namespace

// The original is pending on a leader that dies, and the retry is part of another batch.
LEMARK_SCENARIO(rebatched_retry_gets_original_receipt, 5) {
  start_cluster(script);
  const TestTransfer transfer{.created_at = script.get_cluster().get_context().get_wall_time(),
                              .amount_minor = 1};
  TestTransfer other = transfer;
  other.reference = "other";
  script.drop_messages<CoSignature>(all_replicas, make_set({0}));
  const EntryId id = script.append_batch(0, make_test_batch("bank01", {transfer}));
  script.run_for(20ms);
  script.crash_replicas(make_set({0}));
  const SubmitUpdate update = script.commit_batch(make_test_batch("bank01", {other, transfer, transfer}));
  LEMARK_REQUIRE(std::ranges::count_if(update.receipts, [&](const ReceiptRun& run) {
                   return run.receipts.first_index == id.index;
                 }) == 2);
  LEMARK_REQUIRE(script.read_settled_count(1) == 3);
}

// If the reference were forgotten with the original, a retry of the rejected transfer would settle.
LEMARK_SCENARIO(conflicting_transfer_extends_retention, 2) {
  start_cluster(script);
  script.commit_batch(make_batch(script, "invoice"));
  script.run_for(duplicate_window * 3 / 4);
  const SharedBatch conflict = make_batch(script, "invoice", 500);
  const SubmitUpdate rejection = script.commit_batch(conflict);
  LEMARK_REQUIRE(get_outcome(rejection) == Outcome::duplicate);
  script.run_for(duplicate_window / 2);
  script.commit_transfer();
  LEMARK_REQUIRE(get_first_leaf(script.commit_batch(conflict)).id == get_first_leaf(rejection).id);
}

// A tool that has only the reference finds the original, and with it the created_at to reuse.
LEMARK_SCENARIO(old_transfer_gets_receipt_from_history_or_expires, 2) {
  start_cluster(script);
  const SharedBatch settled = make_batch(script, "settled");
  const SharedBatch unsent = make_batch(script, "unsent");
  const EntryId id = get_first_leaf(script.commit_batch(settled)).id;
  pass_duplicate_window(script);
  LEMARK_REQUIRE(get_first_leaf(script.commit_batch(settled)).id == id);
  LEMARK_REQUIRE(script.read_status(1, ReferenceKey{"bank01", "settled"}) == TransferStatus::committed);
  LEMARK_REQUIRE(script.commit_batch(unsent).expired_offsets.size() == 1);
  LEMARK_REQUIRE(script.read_status(1, get_reference_key(unsent)) == TransferStatus::expired);
}

// Together they have more transfers than the queue of the history holds.
LEMARK_SCENARIO(many_old_batches_are_answered_without_overload, 1) {
  start_cluster(script);
  std::vector<SharedBatch> batches(20);
  for (SharedBatch& batch : batches) batch = script.make_batch(1000);
  pass_duplicate_window(script);
  script.get_host(0).get_lanes().set_stalled(Lane::history, true);
  std::vector<std::shared_ptr<const SubmitRecord>> records;
  records.reserve(batches.size());
  for (const SharedBatch& batch : batches) records.push_back(script.submit_batch(0, batch));
  script.run_for(200ms);
  script.get_host(0).clear_faults();
  for (const auto& record : records) {
    script.wait_until([&] { return record->final_update.has_value(); });
    LEMARK_REQUIRE(record->final_update->expired_offsets.size() == 1000);
  }
}

// The leader's ledger time passes the window in an entry that never commits. A successor with slower
// clocks then settles the transfer.
LEMARK_SCENARIO(expired_needs_committed_time, 3) {
  start_cluster(script);
  const SharedBatch batch = make_batch(script, "late");
  script.run_for(duplicate_window + 1s);
  script.get_network().isolate_group(make_set({0}));
  script.append_batch(0, script.make_batch());
  const auto record = script.submit_batch(0, batch);
  script.wait_until([&] { return record->final_update.has_value(); });
  LEMARK_REQUIRE(record->final_update->expired_offsets.empty());
}

// The host edits one file after another under the running leader, among them every index.
LEMARK_SCENARIO(edited_history_never_yields_expired, 30) {
  start_cluster(script);
  const SharedBatch batch = make_batch(script, "settled");
  script.commit_batch(batch);
  pass_duplicate_window(script);
  script.commit_batch(batch);
  script.run_for(1s);
  SimulatedHost& host = script.get_host(0);
  const std::filesystem::path& directory = host.get_options().data_directory;
  const DirectoryImage original = host.get_disk().copy_directory(directory);
  RandomSource& random = script.get_cluster().get_context().get_random();
  for (const auto& [path, file] : original.files) {
    if (file.prefix.empty() || random.draw_percent(50)) continue;
    host.get_disk().corrupt_byte(directory / path, random.draw_in_range(0, file.prefix.size() - 1));
    LEMARK_REQUIRE(script.read_status(0, get_reference_key(batch)).value_or(TransferStatus::committed) ==
                   TransferStatus::committed);
  }
  script.crash_replicas(make_set({0}));
  host.restore_data_directory(original);
}

LEMARK_SCENARIO(unreadable_history_is_unavailable, 2) {
  start_cluster(script);
  const SharedBatch batch = make_batch(script, "settled");
  script.commit_batch(batch);
  pass_duplicate_window(script);
  script.wait_until([&] { return script.get_status(0).history.sealed_segment_count > 0; });
  script.get_host(0).get_disk().set_failure_rates({.read = 1});
  const auto record = script.submit_batch(0, batch);
  script.wait_until([&] { return record->final_update.has_value(); });
  LEMARK_REQUIRE(record->final_update->expired_offsets.empty() && record->final_update->error);
  LEMARK_REQUIRE(record->final_update->error->get_code() == ErrorCode::unavailable);
}

LEMARK_SCENARIO(leader_clock_does_not_advance_ledger_time, 3) {
  start_cluster(script);
  script.get_host(0).set_wall_clock_offset(240h);
  script.run_for(200ms);
  const SubmitUpdate update = script.commit_batch(script.make_batch());
  LEMARK_REQUIRE(get_first_leaf(update).ledger_time <= script.get_cluster().get_context().get_wall_time());
}

// The jump falls between the followers' clock reports and the next frame.
LEMARK_SCENARIO(leader_monotonic_clock_does_not_advance_ledger_time, 5) {
  start_cluster(script);
  const SharedBatch batch = script.make_batch();
  script.get_host(0).advance_monotonic_clock(240h);
  script.get_host(0).post_call(
      [&](Replica& leader) { leader.submit_batch(batch, [](const SubmitUpdate&) {}); });
  script.run_for(50ms);
  LEMARK_REQUIRE(script.get_status(0).commit_index == script.get_status(0).last_index);
  LEMARK_REQUIRE(script.read_status(0, get_reference_key(batch)) == TransferStatus::committed);
}

}  // namespace lemark::simulation
