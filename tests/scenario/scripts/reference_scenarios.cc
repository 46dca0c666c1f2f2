// Retries, conflicting references, the duplicate window and ledger time.

#include "ledger/ledger.h"
#include "scenario/scripts/script.h"

namespace lemark::simulation {
namespace {

constexpr Duration duplicate_window = 10s;

void start_reference_cluster(Script& script, ReplicaSet outdated_replicas = 0) {
  script.get_options().replica.genesis.duplicate_window_seconds = duplicate_window / 1s;
  script.get_options().replica.frame_cache_bytes = 1;
  script.get_options().replica.log.segment_bytes = 4 << 10;
  script.get_options().replica.history.segment_entry_count = 32;
  if (outdated_replicas == 0) return script.start_cluster(3);
  script.start_replicas(3);
  for (const ReplicaId replica : {0, 1, 2}) script.get_host(replica).set_outdated_peers(outdated_replicas);
  script.elect_leader(0);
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

ReferenceKey shift_time(ReferenceKey key, Duration offset) {
  key.created_at = key.created_at.value() + offset.count();
  return key;
}

std::optional<EntryId> read_committed_id(Script& script, ReplicaId replica, const ReferenceKey& key) {
  const Result<StatusAnswer> result = query_status(script.get_cluster(), replica, {key, true});
  const auto* answer = std::get_if<StatusAnswer>(&result);
  return answer != nullptr && answer->status == TransferStatus::committed ? answer->id : std::nullopt;
}

SubmitUpdate submit_after_lookup(Script& script, ReplicaId replica, const SharedBatch& batch,
                                 LogIndex lookup_index) {
  const auto last_update = std::make_shared<SubmitUpdate>();
  script.get_cluster().submit_batch(
      replica, batch, [=](SubmitUpdate update) { *last_update = std::move(update); }, /*may_forward=*/true,
      lookup_index);
  script.wait_until([&] { return last_update->is_final; });
  return *last_update;
}

// Two attempts find the reference unused. The second arrives after the first has left the window.
void check_late_attempt(Script& script, const std::function<void()>& advance_ledger) {
  start_reference_cluster(script);
  const SharedBatch first = make_batch(script, "invoice");
  script.run_for(duplicate_window * 3 / 4);
  const LogIndex lookup_index = script.get_status(0).commit_index;
  const SharedBatch second = make_batch(script, "invoice");
  LEMARK_REQUIRE(get_outcome(submit_after_lookup(script, 1, first, lookup_index)) == Outcome::settled);
  script.run_for(duplicate_window / 3);
  advance_ledger();
  for (const ReplicaId replica : {0, 1}) {
    const SubmitUpdate update = submit_after_lookup(script, replica, second, lookup_index);
    LEMARK_REQUIRE(update.is_lookup_stale && update.receipts.empty());
  }
  const auto settled_count = script.read_settled_count(1);
  LEMARK_REQUIRE(get_outcome(script.commit_batch(second)) == Outcome::settled);
  LEMARK_REQUIRE(script.read_settled_count(1) == settled_count.value() + 1);
}

auto start_reference_check(Script& script, ReplicaId replica, const std::string& reference) {
  const auto answer = std::make_shared<std::optional<Result<ReferenceAnswer>>>();
  script.get_host(replica).post_call([=](Replica& target) {
    target.check_references("bank01", {{{reference}}},
                            [=](Result<ReferenceAnswer> result) { *answer = std::move(result); });
  });
  return answer;
}

ReferenceAnswer check_reference(Script& script, ReplicaId replica, const std::string& reference) {
  const auto answer = start_reference_check(script, replica, reference);
  script.wait_until([&] { return answer->has_value(); });
  return std::get<ReferenceAnswer>(answer->value());
}

}  // namespace

LEMARK_SCENARIO(paused_replica_does_not_confirm_used_reference, 3) {
  start_reference_cluster(script);
  script.commit_batch(script.make_batch());
  script.run_for(1s);
  const ReferenceAnswer answer = check_reference(script, 2, "invoice");
  LEMARK_REQUIRE(answer.format_version == max_format_version && answer.used_references.empty());
  script.get_network().isolate_group(make_set({2}));
  script.get_host(2).set_paused(true);
  script.run_for(100ms);
  script.commit_batch(make_batch(script, "invoice"), make_set({0, 1}));
  script.run_for(2s);
  script.get_host(2).set_paused(false);
  const auto late_answer = start_reference_check(script, 2, "invoice");
  script.run_for(1s);
  LEMARK_REQUIRE(!late_answer->has_value());
  script.heal_network();
  script.wait_until([&] { return late_answer->has_value(); });
  LEMARK_REQUIRE(std::get<ReferenceAnswer>(late_answer->value()).used_references.size() == 1);
}

// The second round shows that finished checks no longer count.
LEMARK_SCENARIO(checks_that_wait_for_a_barrier_are_limited_per_member, 1) {
  constexpr size_t max_call_count = 256;
  start_reference_cluster(script);
  script.commit_batch(script.make_batch());
  ReferenceQuery query;
  for (int index = 0; index < 1024; ++index) query.items.push_back({std::to_string(index)});
  std::vector<std::string> members(max_call_count + 2, "bank01");
  members.back() = "bank02";
  for (int round = 0; round < 2; ++round) {
    script.drop_messages<BarrierReply>(all_replicas);
    script.run_for(2s);
    const auto results = std::make_shared<std::map<size_t, Result<ReferenceAnswer>>>();
    script.get_host(1).post_call([=](Replica& target) {
      for (size_t index = 0; index < members.size(); ++index) {
        target.check_references(members[index], query, [=](Result<ReferenceAnswer> result) {
          results->emplace(index, std::move(result));
        });
      }
    });
    script.run_for(100ms);
    LEMARK_REQUIRE(results->size() == 1 && results->contains(max_call_count));
    LEMARK_REQUIRE(std::get<Error>(results->at(max_call_count)).get_code() == ErrorCode::overloaded);
    script.clear_message_rules();
    script.wait_until([&] { return results->size() == members.size(); });
    LEMARK_REQUIRE(std::holds_alternative<ReferenceAnswer>(results->at(max_call_count - 1)));
  }
}

// A bad replica holds two attempts that were checked together, and sends the second at some later time,
// without reference_checks and lookup_index. Snapshots and a restart lie between the two.
LEMARK_SCENARIO(checked_attempts_pay_once_whenever_they_arrive, 10) {
  script.get_options().replica.snapshots = {.interval_entry_count = 50};
  start_reference_cluster(script);
  script.commit_batch(script.make_batch());
  SimulationContext& context = script.get_cluster().get_context();
  const ReferenceAnswer answer = check_reference(script, 1, "invoice");
  LEMARK_REQUIRE(answer.format_version == max_format_version && answer.used_references.empty());
  const auto sign_attempt = [&](Duration age) {
    return make_test_batch("bank01",
                           {{.reference = "invoice", .created_at = context.get_wall_time() - age.count()}},
                           {answer.check_time, {true}});
  };
  const SharedBatch first = sign_attempt(duplicate_window - 2s);
  const SharedBatch second = sign_attempt(-duplicate_window / 4);
  LEMARK_REQUIRE(get_outcome(script.commit_batch(first)) == Outcome::settled);
  script.run_for(3s);
  for (int count = 0; count < 10; ++count) script.commit_batch(script.make_batch(20));
  script.get_host(2).crash_process(CrashKind::kill);
  script.get_host(2).start_process();
  script.run_for(context.get_random().draw_duration(0s, duplicate_window));
  const auto settled_count = script.read_settled_count(1);
  const auto record = script.submit_batch(0, second);
  script.wait_until([&] { return record->final_update.has_value(); });
  LEMARK_REQUIRE(script.read_settled_count(1) == settled_count);
  pass_duplicate_window(script);
  LEMARK_REQUIRE(check_reference(script, 1, "invoice").used_references.size() == 1);
}

// The origin has checked the spellings before the original, which two snapshots have removed from the
// leader's memory.
LEMARK_SCENARIO(retry_from_lagging_origin_is_refused_after_variant_left_memory, 2) {
  script.get_options().replica.snapshots.interval_entry_count = 200;
  start_reference_cluster(script, make_set({2}));  // Frames of version 4 have no variants.
  const LogIndex lookup_index = script.get_status(0).commit_index | variants_only_flag;
  const SharedBatch retry = make_batch(script, "invoice");
  script.commit_batch(make_batch(script, "invoice "));
  for (int count = 0; count < 10; ++count) {
    script.commit_batch(script.make_batch(100));
    script.run_for(100ms);
  }
  for (const ReplicaId replica : {0, 1}) {
    const SubmitUpdate update = submit_after_lookup(script, replica, retry, lookup_index);
    LEMARK_REQUIRE(update.is_lookup_stale && update.receipts.empty());
  }
}

// A debt for these batches would hold the member's next ones until another snapshot makes them stale too.
LEMARK_SCENARIO(backlog_from_before_snapshot_delays_no_later_batch, 2) {
  script.get_options().replica.snapshots.interval_entry_count = 200;
  start_reference_cluster(script);
  const LogIndex lookup_index = script.get_status(0).commit_index;
  for (int count = 0; count < 10; ++count) {
    script.commit_batch(script.make_batch(100));
    script.run_for(100ms);
  }
  SimulationContext& context = script.get_cluster().get_context();
  const auto stale_count = std::make_shared<int>();
  constexpr int batch_count = 200;
  for (int number = 0; number < batch_count; ++number) {
    const TestTransfer transfer{.reference = std::to_string(number),
                                .created_at = context.get_wall_time(),
                                .payload = std::string(max_payload_bytes, 'x')};
    script.get_cluster().submit_batch(
        1, make_test_batch("bank01", {transfer}),
        [stale_count](const SubmitUpdate& update) { *stale_count += update.is_lookup_stale ? 1 : 0; },
        /*may_forward=*/true, lookup_index);
  }
  script.run_for(200ms);
  const auto record = script.submit_batch(1, script.make_batch(), /*may_forward=*/true);
  script.run_for(100ms);
  LEMARK_REQUIRE(*stale_count == batch_count && record->has_receipts());
}

LEMARK_SCENARIO(late_attempt_with_stale_lookup_is_refused, 3) {
  check_late_attempt(script, [] {});
}

LEMARK_SCENARIO(late_attempt_is_refused_after_snapshot_dropped_the_reference, 3) {
  script.get_options().replica.snapshots.interval_entry_count = 200;
  check_late_attempt(script, [&] {
    for (int count = 0; count < 5; ++count) {
      script.commit_batch(script.make_batch(100));
      script.run_for(300ms);
    }
  });
}

LEMARK_SCENARIO(stale_absence_needs_no_barrier_and_pays_once, 3) {
  start_reference_cluster(script);
  script.commit_batch(make_batch(script, "old"));
  pass_duplicate_window(script);
  script.commit_batch(make_batch(script, "retained"));
  script.run_for(100ms);
  script.get_network().isolate_group(make_set({2}));
  script.commit_batch(make_batch(script, "invoice"));
  const auto look_up_at_isolated_replica = [&](std::string reference, bool allow_stale_absence) {
    return query_status(
        script.get_cluster(), 2,
        {.key = ReferenceKey{"bank01", std::move(reference)}, .allow_stale_absence = allow_stale_absence});
  };
  const auto absence = std::get<StatusAnswer>(look_up_at_isolated_replica("invoice", true));
  LEMARK_REQUIRE(absence.status == TransferStatus::unknown);
  LEMARK_REQUIRE(std::holds_alternative<Error>(look_up_at_isolated_replica("invoice", false)));
  for (const char* reference : {"old", "retained"})
    LEMARK_REQUIRE(std::holds_alternative<Error>(look_up_at_isolated_replica(reference, true)));

  pass_duplicate_window(script);
  const SubmitUpdate update =
      submit_after_lookup(script, 1, make_batch(script, "invoice"), absence.commit_index);
  LEMARK_REQUIRE(update.is_lookup_stale && update.receipts.empty());
}

LEMARK_SCENARIO(only_repeated_transfers_are_flagged_as_replays, 2) {
  start_reference_cluster(script);
  const TestTransfer transfer{.created_at = script.get_cluster().get_context().get_wall_time(),
                              .amount_minor = 1};
  TestTransfer other = transfer;
  other.reference = "other";
  const SharedBatch batch = make_test_batch("bank01", {transfer, transfer, other});
  const SubmitUpdate update = script.commit_batch(batch);
  LEMARK_REQUIRE(update.receipts.size() == 3);
  for (const ReceiptRun& run : update.receipts) LEMARK_REQUIRE(run.is_replay == (run.first_offset == 1));
  pass_duplicate_window(script);
  LEMARK_REQUIRE(std::ranges::count_if(script.commit_batch(batch).receipts, &ReceiptRun::is_replay) == 3);
}

LEMARK_SCENARIO(status_with_another_time_is_final, 2) {
  start_reference_cluster(script);
  const SharedBatch batch = make_batch(script, "invoice");
  const ReferenceKey key = get_reference_key(batch);
  script.run_for(4s);
  script.commit_transfer();
  LEMARK_REQUIRE(script.read_status(1, shift_time(key, -8s)) == TransferStatus::expired);
  const EntryId id = get_first_leaf(script.commit_batch(batch)).id;
  for (int count = 0; count < 4; ++count) {
    LEMARK_REQUIRE(script.read_status(1, shift_time(key, -8s)) == TransferStatus::expired);
    for (const Duration offset : {-1s, 0s, 1s})
      LEMARK_REQUIRE(read_committed_id(script, 1, shift_time(key, offset)) == id);
    LEMARK_REQUIRE(script.read_status(1, shift_time(key, duplicate_window + 1s)) ==
                   (count < 2 ? TransferStatus::unknown : TransferStatus::expired));
    LEMARK_REQUIRE(script.read_status(1, ReferenceKey{"bank01", "invoice", {}, 1}) ==
                   TransferStatus::unknown);
    pass_duplicate_window(script);
  }
}

LEMARK_SCENARIO(reused_reference_is_never_stale_or_pending_again, 3) {
  start_reference_cluster(script);
  const ReferenceKey key{"bank01", "rent"};
  const SharedBatch first = make_batch(script, "rent");
  const EntryId first_id = get_first_leaf(script.commit_batch(first)).id;
  script.wait_until_converged();
  script.get_network().isolate_group(make_set({2}));
  script.run_for(duplicate_window + 1s);
  script.commit_transfer(make_set({0, 1}));

  const SharedBatch second = make_batch(script, "rent");
  LEMARK_REQUIRE(read_committed_id(script, 0, key) == first_id);
  script.get_host(0).get_queues().set_stalled(JobQueue::log, true);
  script.drop_messages<FrameDelivery>(make_set({0}));
  const EntryId second_id = script.append_batch(0, second);
  LEMARK_REQUIRE(read_committed_id(script, 0, key) == first_id);
  script.get_host(0).clear_faults();
  script.clear_message_rules();
  script.commit_batch(second, make_set({0, 1}));
  LEMARK_REQUIRE(read_committed_id(script, 1, key) == second_id);
  LEMARK_REQUIRE(!script.read_status(2, key) && !script.read_status(2, get_reference_key(second)));
  LEMARK_REQUIRE(read_committed_id(script, 2, get_reference_key(first)) == first_id);
}

// The original is pending on a leader that dies, and the retry is part of another batch.
LEMARK_SCENARIO(rebatched_retry_gets_original_receipt, 5) {
  start_reference_cluster(script);
  const TestTransfer transfer{.created_at = script.get_cluster().get_context().get_wall_time(),
                              .amount_minor = 1};
  TestTransfer other = transfer;
  other.reference = "other";
  script.drop_messages<CoSignature>(all_replicas);
  const EntryId id = script.append_batch(0, make_test_batch("bank01", {transfer}));
  script.run_for(20ms);
  script.crash_replicas(make_set({0}));
  script.clear_message_rules();
  const SubmitUpdate update = script.commit_batch(make_test_batch("bank01", {other, transfer, transfer}));
  LEMARK_REQUIRE(std::ranges::count_if(update.receipts, [&](const ReceiptRun& run) {
                   return run.receipts.first_index == id.index;
                 }) == 2);
  LEMARK_REQUIRE(script.read_settled_count(1) == 3);
}

// If the reference were forgotten with the original, a retry of the rejected transfer would settle.
LEMARK_SCENARIO(conflicting_transfer_extends_retention, 2) {
  start_reference_cluster(script);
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
  start_reference_cluster(script);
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
  start_reference_cluster(script);
  std::vector<SharedBatch> batches(20);
  for (SharedBatch& batch : batches) batch = script.make_batch(1000);
  pass_duplicate_window(script);
  script.get_host(0).get_queues().set_stalled(JobQueue::history, true);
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
  start_reference_cluster(script);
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
  start_reference_cluster(script);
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
  start_reference_cluster(script);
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
  start_reference_cluster(script);
  script.get_host(0).set_wall_clock_offset(240h);
  script.run_for(200ms);
  const SubmitUpdate update = script.commit_batch(script.make_batch());
  LEMARK_REQUIRE(get_first_leaf(update).ledger_time <= script.get_cluster().get_context().get_wall_time());
}

// The jump falls between the followers' clock reports and the next frame.
LEMARK_SCENARIO(leader_monotonic_clock_does_not_advance_ledger_time, 5) {
  start_reference_cluster(script);
  const SharedBatch batch = script.make_batch();
  script.get_host(0).advance_monotonic_clock(240h);
  script.get_host(0).post_call([&](Replica& leader) {
    leader.submit_batch({batch, [](const SubmitUpdate&) {}});
  });
  script.run_for(50ms);
  LEMARK_REQUIRE(script.get_status(0).commit_index == script.get_status(0).last_index);
  LEMARK_REQUIRE(script.read_status(0, get_reference_key(batch)) == TransferStatus::committed);
}

LEMARK_SCENARIO(status_expires_only_in_committed_time, 1) {
  start_reference_cluster(script);
  const ReferenceKey key = get_reference_key(make_batch(script, "late"));
  script.run_for(duplicate_window + 1s);
  script.drop_messages<FrameDelivery>(all_replicas);
  script.get_host(0).get_queues().set_stalled(JobQueue::log, true);
  script.append_batch(0, script.make_batch());
  LEMARK_REQUIRE(script.read_status(0, key) == TransferStatus::unknown);
}

}  // namespace lemark::simulation
