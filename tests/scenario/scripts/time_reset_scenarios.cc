// Governors move back a ledger time that is far in the future.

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

}  // namespace

LEMARK_SCENARIO(time_reset_resumes_payments_and_repeats_none, 3) {
  script.get_options().replica.snapshots.interval_entry_count = 60;
  script.start_cluster(3);
  const SharedBatch earlier = script.make_batch();
  script.commit_batch(earlier);
  const SharedBatch future = step_all_clocks(script, one_year);
  const SharedBatch expired = script.make_batch();
  for (int count = 0; count < 10; ++count) {
    LEMARK_REQUIRE(script.commit_batch(expired).expired_offsets.size() == 1);
    script.run_for(1s);
  }
  LEMARK_REQUIRE(!script.get_status(0).is_healthy && script.get_counter("snapshot_certified") > 0);

  LEMARK_REQUIRE(std::holds_alternative<Error>(reset_time(script, 1s)));
  LEMARK_REQUIRE(std::holds_alternative<std::string>(reset_time(script, 8s)));
  script.run_for(8s);
  script.crash_replicas(all_replicas);
  script.start_processes(all_replicas);
  LEMARK_REQUIRE(get_first_leaf(script.commit_batch(script.make_batch())).ledger_time <=
                 get_time_after(script, 5s));
  LEMARK_REQUIRE(script.commit_batch(earlier).receipts.front().is_replay);
  LEMARK_REQUIRE(script.commit_batch(expired).expired_offsets.size() == 1);
  LEMARK_REQUIRE(script.read_status(1, get_reference_key(future)) == TransferStatus::committed);
  LEMARK_REQUIRE(script.read_settled_count(1) == 4);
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

LEMARK_SCENARIO(time_reset_is_refused_below_forgotten_transfer, 2) {
  script.start_cluster(3);
  step_all_clocks(script, 40s);
  step_all_clocks(script, one_year);
  const Result<std::string> refusal = reset_time(script, 8s);
  LEMARK_REQUIRE(std::string_view(std::get<Error>(refusal).what()).find("would pay again") !=
                 std::string_view::npos);
  LEMARK_REQUIRE(script.get_status(0).configuration_number == 0);
  LEMARK_REQUIRE(std::holds_alternative<std::string>(reset_time(script, 40s)));
  script.run_for(40s);
}

// With seed 2, the leader omits the reset.
LEMARK_SCENARIO(followers_pass_on_only_a_safe_time_reset, 2) {
  script.start_cluster(3);
  const bool is_omitted = script.get_options().seed == 2;
  if (is_omitted) script.drop_messages<ForwardedProposal>(all_replicas, make_set({0}));
  step_all_clocks(script, 60s);
  step_all_clocks(script, one_year);
  LEMARK_REQUIRE(!submit_reset_to_followers(script, 30s) && script.get_counter("proposal_forwarded") == 0);
  LEMARK_REQUIRE(submit_reset_to_followers(script, 60s));
  LEMARK_REQUIRE((script.get_counter("complaint_sent") > 0) == is_omitted);
  script.run_for(60s);
}

// The leader's clock is ahead by less than max_clock_skew, so only the followers find the reset timely.
LEMARK_SCENARIO(leader_that_refuses_a_late_time_reset_stays, 2) {
  script.start_cluster(3);
  script.commit_batch(script.make_batch());
  script.get_host(0).set_wall_clock_offset(4500ms);
  LEMARK_REQUIRE(!submit_reset_to_followers(script, 9s));
  LEMARK_REQUIRE(script.get_counter("complaint_sent") == 0 && script.get_status(0).role == "leader");
}

}  // namespace lemark::simulation
