// Governors move back a ledger time that is far in the future.

#include <random>

#include "scenario/scripts/script.h"

namespace lemark::simulation {
namespace {

constexpr Duration one_year = std::chrono::days(365);

Timestamp get_time_after(Script& script, Duration offset) {
  return script.get_cluster().get_context().get_wall_time() + offset.count();
}

// The clocks of all replicas and of the member are ahead for one transfer, which is returned.
SharedBatch step_all_clocks(Script& script, Duration offset) {
  script.run_for(11s);
  for (const ReplicaId replica : {0, 1, 2}) script.get_host(replica).set_wall_clock_offset(offset);
  script.run_for(1s);
  const Timestamp created_at = get_time_after(script, offset);
  SharedBatch batch = make_test_batch(
      "bank01", {{.reference = std::to_string(created_at), .created_at = created_at, .amount_minor = 1}});
  LEMARK_REQUIRE(!script.commit_batch(batch).receipts.empty());
  for (const ReplicaId replica : {0, 1, 2}) script.get_host(replica).set_wall_clock_offset({});
  script.run_for(1s);
  return batch;
}

Result<std::string> reset_time(Script& script, Duration offset) {
  Proposal proposal = start_proposal(script.get_cluster().get_configurations().get_latest());
  proposal.recovery = TimeReset{get_time_after(script, offset)};
  std::optional<Result<std::string>> result;
  script.get_cluster().submit_proposal(0, proposal,
                                       [&](Result<std::string> answer) { result = std::move(answer); });
  script.wait_until([&] { return result.has_value(); });
  return *result;
}

// Returns whether r1 has the new configuration within 12 s.
bool submit_reset_to_followers(Script& script, Duration offset) {
  Proposal proposal = start_proposal(script.get_cluster().get_configurations().get_latest());
  proposal.recovery = TimeReset{get_time_after(script, offset)};
  const auto is_applied = [&] {
    return script.get_status(1).configuration_number == proposal.configuration.number;
  };
  for (int round = 0; round < 120 && !is_applied(); ++round) {
    for (const ReplicaId follower : {1, 2})
      script.get_cluster().submit_proposal(follower, proposal, [](const Result<std::string>& /*link*/) {});
    script.run_for(100ms);
  }
  return is_applied();
}

SubmitUpdate wait_for_final_update(Script& script, ReplicaId replica, const SharedBatch& batch) {
  const auto record = script.submit_batch(replica, batch, /*may_forward=*/true);
  script.wait_until([&] { return record->final_update.has_value(); });
  return *record->final_update;
}

bool is_undecided(const SubmitUpdate& update) {
  return update.error && update.expired_offsets.empty() && update.receipts.empty();
}

// Remembers the first final answer for a batch of one transfer, and checks every later one against it.
struct AnsweredBatch {
  SharedBatch batch;
  std::optional<LogIndex> index;
  bool is_expired = false;
  bool is_status_expired = false;

  void check_answers(Script& script, ReplicaId replica) {
    const std::optional<TransferStatus> status = script.read_status(replica, get_reference_key(batch));
    LEMARK_REQUIRE(!status || !is_status_expired || status == TransferStatus::expired);
    is_status_expired |= status == TransferStatus::expired;
    const SubmitUpdate update = wait_for_final_update(script, replica, batch);
    is_expired |= is_status_expired || !update.expired_offsets.empty();
    if (!update.receipts.empty()) {
      const LogIndex receipt_index = get_first_leaf(update).id.index;
      LEMARK_REQUIRE(index.value_or(receipt_index) == receipt_index);
      index = receipt_index;
    }
    LEMARK_REQUIRE(!index || !is_expired);
  }
};

}  // namespace

LEMARK_SCENARIO(time_reset_resumes_payments_and_repeats_none, 3) {
  script.get_options().replica.snapshots.interval_entry_count = 60;
  script.start_cluster(3);
  const SharedBatch earlier = script.make_batch();
  script.commit_batch(earlier);
  const SharedBatch future = step_all_clocks(script, one_year);
  const SharedBatch refused = script.make_batch();
  for (int count = 0; count < 10; ++count) {
    LEMARK_REQUIRE(is_undecided(wait_for_final_update(script, 0, refused)));
    script.run_for(1s);
  }
  LEMARK_REQUIRE(!script.get_status(0).is_healthy && script.get_counter("snapshot_certified") > 0);

  LEMARK_REQUIRE(std::holds_alternative<std::string>(reset_time(script, 8s)));
  script.run_for(8s);
  script.crash_replicas(all_replicas);
  script.start_processes(all_replicas);
  LEMARK_REQUIRE(get_first_leaf(script.commit_batch(script.make_batch())).ledger_time <=
                 get_time_after(script, 5s));
  LEMARK_REQUIRE(script.commit_batch(earlier).receipts.front().is_replay);
  LEMARK_REQUIRE(!script.commit_batch(refused).receipts.at(0).is_replay);
  LEMARK_REQUIRE(script.commit_batch(refused).receipts.at(0).is_replay);
  LEMARK_REQUIRE(script.read_status(1, get_reference_key(future)) == TransferStatus::committed);
  LEMARK_REQUIRE(script.read_settled_count(1) == 5);
}

// With an even seed, r1 is down from before the step until the reset has committed.
LEMARK_SCENARIO(start_before_reset_time_admits_no_future_transfer, 6) {
  script.start_cluster(3);
  const bool is_absent = script.get_options().seed % 2 == 0;
  if (is_absent) script.crash_replicas(make_set({1}));
  step_all_clocks(script, one_year);
  LEMARK_REQUIRE(std::holds_alternative<std::string>(reset_time(script, 50s)));
  if (!is_absent) script.crash_replicas(make_set({1}));
  script.start_processes(make_set({1}));
  script.run_for(51s);
  script.crash_replicas(make_set({0}));
  script.elect_leader(1);
  script.commit_transfer();
  const auto record =
      script.submit_batch(1, make_test_batch("bank01", {{.created_at = get_time_after(script, 40s)}}));
  script.run_for(1s);
  LEMARK_REQUIRE(script.get_status(1).ledger_time <= get_time_after(script, 5s));
  LEMARK_REQUIRE(record->final_update && !record->has_receipts());
}

// The transfer is dated after the time that governors then reset ledger time to.
LEMARK_SCENARIO(transfer_that_a_reset_can_revive_is_not_expired, 2) {
  script.start_cluster(3);
  step_all_clocks(script, one_year);
  const SharedBatch batch = make_test_batch("bank01", {{.created_at = get_time_after(script, 20s)}});
  const auto record = script.submit_batch(0, batch);
  script.wait_until([&] { return record->final_update.has_value(); });
  LEMARK_REQUIRE(record->final_update->expired_offsets.empty() && record->final_update->error);
  LEMARK_REQUIRE(script.read_status(1, get_reference_key(batch)) == std::nullopt);
  LEMARK_REQUIRE(std::holds_alternative<std::string>(reset_time(script, 8s)));
  script.run_for(20s);
  LEMARK_REQUIRE(is_settled_transfer(get_first_leaf(script.commit_batch(batch))));
}

// The transfer leaves the duplicate window, and snapshots follow, before the reset returns it there.
LEMARK_SCENARIO(time_reset_below_an_executed_transfer_repeats_nothing, 2) {
  script.get_options().replica.snapshots.interval_entry_count = 10;
  script.start_cluster(3);
  const SharedBatch batch = step_all_clocks(script, 90s);
  step_all_clocks(script, one_year);
  while (script.get_counter("snapshot_certified") < 6) wait_for_final_update(script, 0, script.make_batch());
  LEMARK_REQUIRE(std::holds_alternative<std::string>(reset_time(script, 0s)));
  script.run_for(90s);
  script.crash_replicas(all_replicas);
  script.start_processes(all_replicas);
  LEMARK_REQUIRE(script.commit_batch(batch).receipts.front().is_replay);
  LEMARK_REQUIRE(script.read_settled_count(1) == 3);
}

// With seed 2, the leader omits the reset.
LEMARK_SCENARIO(followers_pass_on_a_time_reset_whose_time_has_passed, 2) {
  script.start_cluster(3);
  const bool is_omitted = script.get_options().seed == 2;
  if (is_omitted) script.drop_messages<ForwardedProposal>(all_replicas, make_set({0}));
  step_all_clocks(script, one_year);
  LEMARK_REQUIRE(submit_reset_to_followers(script, -1h));
  LEMARK_REQUIRE((script.get_counter("complaint_sent") > 0) == is_omitted);
  LEMARK_REQUIRE(is_settled_transfer(get_first_leaf(script.commit_batch(script.make_batch()))));
}

LEMARK_SCENARIO(transfer_expires_on_an_idle_ledger, 1) {
  script.get_options().replica.genesis.duplicate_window_seconds = 3;
  script.start_cluster(3);
  script.commit_transfer();
  script.run_for(70s);
  const SharedBatch batch = script.make_batch();
  script.run_for(34s);
  LEMARK_REQUIRE(script.read_status(1, get_reference_key(batch)) == TransferStatus::expired);
}

// References are reused, and any batch may be withheld, or sent again at any later time.
LEMARK_SCENARIO(random_clock_steps_and_resets_change_no_final_answer, 8) {
  script.get_options().replica.genesis.duplicate_window_seconds = 20;
  script.get_options().replica.snapshots.interval_entry_count = 20;
  script.start_cluster(3);
  std::mt19937_64 random(script.get_options().seed);
  const auto draw_duration = [&](std::initializer_list<Duration> values) {
    return values.begin()[random() % values.size()];
  };
  std::vector<AnsweredBatch> batches;
  Duration offset{};
  for (int step = 0; step < 60; ++step) {
    const std::string reference = fmt::format("invoice-{}", random() % 12);
    const Timestamp created_at = get_time_after(script, offset + draw_duration({0s, 0s, -3s, -1h, 15s}));
    batches.push_back(
        {make_test_batch("bank01", {{.reference = reference, .created_at = created_at, .amount_minor = 1}})});
    if (random() % 4 != 0) batches.back().check_answers(script, random() % 3);
    for (int count = 0; count < 3; ++count)
      batches[random() % batches.size()].check_answers(script, random() % 3);

    const uint64_t action = random() % 10;
    if (action < 3) {
      offset = action == 0 ? draw_duration({20s, 90s, 1h, one_year}) : 0s;
      for (const ReplicaId replica : {0, 1, 2}) script.get_host(replica).set_wall_clock_offset(offset);
    } else if (action < 5) {
      Proposal proposal = start_proposal(script.get_cluster().get_configurations().get_latest());
      proposal.recovery = TimeReset{get_time_after(script, draw_duration({-one_year, -30s, 0s, 8s}))};
      for (const ReplicaId replica : {0, 1, 2})
        script.get_cluster().submit_proposal(replica, proposal, [](const Result<std::string>& /*link*/) {});
    } else if (action == 5) {
      script.crash_replicas(all_replicas);
      script.start_processes(all_replicas);
    }
    script.run_for(draw_duration({1s, 2s, 5s}));
  }
  for (AnsweredBatch& batch : batches) batch.check_answers(script, 0);
  LEMARK_REQUIRE(script.get_status(0).configuration_number > 0);
  LEMARK_REQUIRE(std::ranges::any_of(batches, &AnsweredBatch::is_expired));
  LEMARK_REQUIRE(std::ranges::any_of(batches, [](const auto& batch) { return batch.index.has_value(); }));

  // The final audit needs healthy replicas, which a ledger time that is still ahead precludes.
  for (const ReplicaId replica : {0, 1, 2}) script.get_host(replica).set_wall_clock_offset({});
  LEMARK_REQUIRE(submit_reset_to_followers(script, 0s));
  // No reset undoes a step that is small enough to be confirmed, so the clocks must catch up.
  script.run_for(1s);
  const Timestamp wall_time = get_time_after(script, 0s);
  const Duration remainder(std::max(script.get_status(1).ledger_time, wall_time) - wall_time);
  script.run_for(remainder);
}

}  // namespace lemark::simulation
