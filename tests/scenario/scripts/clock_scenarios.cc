// Steps of the replicas' clocks, and what health says about them.

#include "ledger/ledger.h"
#include "scenario/scripts/script.h"

namespace lemark::simulation {
namespace {

constexpr Duration year = std::chrono::days(365);
constexpr Duration month = std::chrono::days(30);

void set_clock_offsets(Script& script, ReplicaSet replicas, Duration offset) {
  for (const ReplicaId replica : list_replica_ids(replicas & script.get_cluster().get_replicas()))
    script.get_host(replica).set_wall_clock_offset(offset);
}

Timestamp get_wall_time(Script& script) { return script.get_cluster().get_context().get_wall_time(); }

SharedBatch make_member_batch(Script& script, const std::string& member, Duration clock_offset) {
  const Timestamp created_at = get_wall_time(script) + clock_offset.count();
  return make_test_batch(member, {{.reference = std::to_string(created_at),
                                   .created_at = created_at,
                                   .debtor_account = member,
                                   .creditor_account = member == "bank01" ? "bank02" : "bank01",
                                   .amount_minor = 1}});
}

bool try_settle_transfer(Script& script, ReplicaId replica, const std::string& member,
                         Duration clock_offset) {
  const auto record = script.submit_batch(replica, make_member_batch(script, member, clock_offset));
  script.wait_until([&] { return record->final_update.has_value(); });
  return record->has_receipts();
}

void require_settlement_at(Script& script, Duration clock_offset) {
  const Timestamp start_time = get_wall_time(script) + clock_offset.count();
  const SubmitUpdate update = script.commit_batch(make_member_batch(script, "bank01", clock_offset));
  const Leaf leaf = get_first_leaf(update);
  LEMARK_REQUIRE(is_settled_transfer(leaf));
  LEMARK_REQUIRE(leaf.ledger_time + max_clock_skew.count() >= start_time);
  LEMARK_REQUIRE(leaf.ledger_time <= get_wall_time(script) + (clock_offset + max_clock_skew).count());
}

// r0 leads, r1 has a slow clock, and r2 is down.
void start_ledger_without_time(Script& script) {
  script.start_replicas(3);
  script.crash_replicas(make_set({2}), CrashKind::kill);
  set_clock_offsets(script, make_set({1}), -month);
  script.elect_leader(0);
  script.wait_until([&] { return script.get_status(0).commit_index > 0; });
  LEMARK_REQUIRE(script.get_status(0).ledger_time == 0);
}

}  // namespace

LEMARK_SCENARIO(clock_step_on_majority_expires_nothing, 3) {
  script.start_cluster(5);
  for (const ReplicaSet replicas : {make_set({0, 1, 2}), make_set({2, 3, 4}), all_replicas}) {
    set_clock_offsets(script, replicas, year);
    for (const ReplicaId replica : list_replica_ids(replicas & script.get_cluster().get_replicas()))
      script.get_host(replica).advance_monotonic_clock(year);
    script.run_for(1s);
    require_settlement_at(script, {});
    set_clock_offsets(script, all_replicas, {});
    script.run_for(1s);
    require_settlement_at(script, {});
  }
}

LEMARK_SCENARIO(start_with_wrong_clocks_expires_nothing, 3) {
  script.start_cluster(3);
  script.crash_replicas(all_replicas);
  set_clock_offsets(script, all_replicas, year);
  script.start_processes(all_replicas);
  require_settlement_at(script, {});
  set_clock_offsets(script, all_replicas, {});
  require_settlement_at(script, {});
}

LEMARK_SCENARIO(clock_step_before_the_first_commit_expires_nothing, 3) {
  script.start_replicas(3);
  script.drop_messages<CoSignature>(all_replicas);
  script.elect_leader(0);
  script.wait_for_step(1, Step::cosign_checkpoint);
  script.crash_replicas(all_replicas, CrashKind::kill);
  set_clock_offsets(script, all_replicas, year);
  script.start_processes(all_replicas);
  script.run_for(3s);
  LEMARK_REQUIRE(script.get_status(0).commit_index == 0 && script.get_status(0).last_index > 1);
  set_clock_offsets(script, all_replicas, {});
  script.clear_message_rules();
  require_settlement_at(script, {});
}

// A slow clock in a bare majority leaves the first commit without a time. Then all clocks step, forward with
// the odd seeds. From seed 3 on the replicas also restart, so that none has measured the step.
LEMARK_SCENARIO(clock_step_does_not_set_first_ledger_time, 4) {
  const uint64_t seed = script.get_options().seed;
  start_ledger_without_time(script);
  set_clock_offsets(script, all_replicas, seed % 2 == 1 ? year : -year);
  if (seed >= 3) script.crash_replicas(all_replicas, CrashKind::kill);
  script.start_processes(all_replicas);
  if (seed >= 3) script.elect_leader(0);
  script.run_for(1s);
  LEMARK_REQUIRE(!try_settle_transfer(script, 0, "bank02", {}));
  LEMARK_REQUIRE(script.get_status(0).ledger_time == 0);
  set_clock_offsets(script, all_replicas, {});
  require_settlement_at(script, {});
}

LEMARK_SCENARIO(clock_step_before_first_election_does_not_set_ledger_time, 2) {
  script.start_replicas(3);
  set_clock_offsets(script, all_replicas, script.get_options().seed == 1 ? year : -year);
  script.elect_leader(0);
  script.run_for(1s);
  LEMARK_REQUIRE(script.get_status(0).commit_index > 0 && script.get_status(0).ledger_time == 0);
  set_clock_offsets(script, all_replicas, {});
  require_settlement_at(script, {});
}

// The transfer is older than the duplicate window with seed 2, and must get a final answer too.
LEMARK_SCENARIO(delayed_transfer_sets_first_ledger_time, 2) {
  const bool is_expired = script.get_options().seed == 2;
  if (is_expired) script.get_options().replica.genesis.duplicate_window_seconds = 2;
  start_ledger_without_time(script);
  script.start_processes(all_replicas);
  const SubmitUpdate update =
      script.commit_batch(make_member_batch(script, "bank01", is_expired ? Duration(-20s) : Duration(-24h)));
  LEMARK_REQUIRE(update.receipts.empty() == is_expired);
  require_settlement_at(script, {});
  set_clock_offsets(script, all_replicas, {});
}

// The leader has selected the first time itself, and the clocks step before that has committed.
LEMARK_SCENARIO(uncommitted_first_ledger_time_limits_clock_step, 2) {
  script.start_replicas(3);
  script.drop_messages<CoSignature>(all_replicas);
  script.elect_leader(0);
  set_clock_offsets(script, all_replicas, year);
  script.run_for(2 * script.get_options().replica.heartbeat_interval);
  script.append_batch(0, make_member_batch(script, "bank01", {}));
  LEMARK_REQUIRE(script.get_status(0).commit_index == 0);
  LEMARK_REQUIRE(script.get_status(0).ledger_time <= get_wall_time(script));
  set_clock_offsets(script, all_replicas, {});
  script.clear_message_rules();
  require_settlement_at(script, {});
}

LEMARK_SCENARIO(one_member_does_not_confirm_clock_step, 3) {
  script.start_cluster(3);
  script.commit_batch(make_member_batch(script, "bank02", {}));
  set_clock_offsets(script, all_replicas, year);
  script.run_for(1s);
  const auto record = script.submit_batch(0, make_member_batch(script, "bank03", year));
  script.wait_until([&] { return record->final_update.has_value(); });
  LEMARK_REQUIRE(!record->has_receipts());
  require_settlement_at(script, {});
  set_clock_offsets(script, all_replicas, {});
  require_settlement_at(script, {});
}

// The ledger starts a month in the past, so the right time is a month later.
LEMARK_SCENARIO(cluster_resumes_after_month_without_power, 3) {
  script.start_replicas(3);
  script.crash_replicas(all_replicas);
  set_clock_offsets(script, all_replicas, -month);
  script.start_processes(all_replicas);
  require_settlement_at(script, -month);
  script.crash_replicas(all_replicas);
  set_clock_offsets(script, all_replicas, {});
  script.start_processes(all_replicas);
  require_settlement_at(script, {});
}

LEMARK_SCENARIO(backward_clock_step_on_majority_stops_no_transfer, 2) {
  script.start_cluster(3);
  set_clock_offsets(script, make_set({0, 1}), -year);
  script.run_for(10s);
  require_settlement_at(script, {});
  LEMARK_REQUIRE(script.get_status(0).health_detail.starts_with("ledger time is"));
  LEMARK_REQUIRE(script.get_status(2).is_healthy);
  set_clock_offsets(script, all_replicas, {});
  script.run_for(1s);
  require_settlement_at(script, {});
}

LEMARK_SCENARIO(backward_clock_step_under_load_keeps_ledger_time_current, 2) {
  script.start_cluster(5);
  set_clock_offsets(script, make_set({0, 1, 2}), -month);
  for (int round = 0; round < 6; ++round) {
    for (int count = 0; count < 1000; ++count) {
      script.submit_batch(script.get_cluster().find_leader(), make_member_batch(script, "bank02", {}));
      script.run_for(5ms);
    }
    require_settlement_at(script, {});
    if (round != 2) continue;
    // The next leader has started during the step.
    script.crash_replicas(make_set({1}));
    script.start_processes(make_set({1}));
    script.run_for(1s);
    require_settlement_at(script, {});
    script.run_for(100ms);
    script.crash_replicas(make_set({0}));
    script.elect_leader(1);
  }
  set_clock_offsets(script, all_replicas, {});
}

// With seed 2, the idle period is longer than the step.
LEMARK_SCENARIO(old_transfer_during_backward_clock_step_stops_no_later_one, 2) {
  script.start_cluster(3);
  set_clock_offsets(script, make_set({0, 1}), script.get_options().seed == 1 ? -month : Duration(-20s));
  const SharedBatch stored = make_member_batch(script, "bank02", {});
  script.run_for(45s);
  LEMARK_REQUIRE(is_settled_transfer(get_first_leaf(script.commit_batch(stored))));
  script.run_for(1s);
  const auto record = script.submit_batch(0, make_member_batch(script, "bank01", {}));
  script.run_for(1s);
  LEMARK_REQUIRE(record->has_receipts());
  set_clock_offsets(script, all_replicas, {});
}

// The first batch that the new leader gets is that of the one member whose clock has stepped too.
LEMARK_SCENARIO(new_leader_does_not_follow_one_member_during_clock_step, 3) {
  script.start_cluster(7);
  require_settlement_at(script, {});
  set_clock_offsets(script, make_set({0, 1, 2, 3, 4}), month);
  for (int round = 0; round < 30; ++round) {
    require_settlement_at(script, {});
    script.submit_batch(1, make_member_batch(script, "bank03", month), /*may_forward=*/true);
    script.run_for(1s);
  }
  LEMARK_REQUIRE(script.get_counter("complaint_sent") == 0);
  script.crash_replicas(make_set({0}));
  script.elect_leader(1);
  script.run_for(15s);
  const auto record = script.submit_batch(1, make_member_batch(script, "bank03", month));
  script.wait_until([&] { return record->final_update.has_value(); });
  LEMARK_REQUIRE(!record->has_receipts());
  require_settlement_at(script, {});
  set_clock_offsets(script, all_replicas, {});
}

// The new leader's clock is right, and no member has paid for longer than the activity timeout.
LEMARK_SCENARIO(idle_members_still_outvote_one_member_during_clock_step, 2) {
  script.start_cluster(5);
  require_settlement_at(script, {});
  set_clock_offsets(script, make_set({1, 2, 3}), month);
  script.run_for(15s);
  script.crash_replicas(make_set({0}));
  script.elect_leader(4);
  script.run_for(1s);
  const auto record = script.submit_batch(4, make_member_batch(script, "bank03", month));
  script.wait_until([&] { return record->final_update.has_value(); });
  LEMARK_REQUIRE(!record->has_receipts());
  require_settlement_at(script, {});
  set_clock_offsets(script, all_replicas, {});
}

// No replica has seen a member since its start. With seed 2, the leader's clock steps too.
LEMARK_SCENARIO(first_member_after_restart_does_not_confirm_clock_step, 2) {
  script.start_cluster(5);
  script.crash_replicas(all_replicas, CrashKind::kill);
  script.start_processes(all_replicas);
  script.elect_leader(0);
  script.run_for(1s);
  set_clock_offsets(script, script.get_options().seed == 1 ? make_set({1, 2, 3}) : make_set({0, 1, 2}),
                    month);
  script.run_for(1s);
  const auto record = script.submit_batch(0, make_member_batch(script, "bank03", month));
  script.wait_until([&] { return record->final_update.has_value(); });
  LEMARK_REQUIRE(!record->has_receipts());
  require_settlement_at(script, {});
  set_clock_offsets(script, all_replicas, {});
}

// Two voters return with the clocks that they had at the shutdown. With seed 2, one of them is elected.
LEMARK_SCENARIO(only_member_resumes_ledger_with_two_slow_voters, 2) {
  script.start_replicas(5);
  script.crash_replicas(all_replicas);
  set_clock_offsets(script, all_replicas, -month);
  script.start_processes(all_replicas);
  require_settlement_at(script, -month);
  script.wait_until_converged();
  script.crash_replicas(all_replicas);
  set_clock_offsets(script, make_set({0, 1, 2}), {});
  script.start_processes(all_replicas);
  const bool is_leader_slow = script.get_options().seed == 2;
  script.elect_leader(is_leader_slow ? 4 : 0);
  script.run_for(1s);
  std::shared_ptr<const SubmitRecord> record;
  for (int round = 0; round < (is_leader_slow ? 50 : 1); ++round) {
    record = script.submit_batch(1, make_member_batch(script, "bank01", {}), /*may_forward=*/true);
    script.run_for(1s);
  }
  LEMARK_REQUIRE(record->has_receipts());
  set_clock_offsets(script, all_replicas, {});
}

LEMARK_SCENARIO(only_member_after_restart_does_not_raise_its_own_limit, 1) {
  script.get_options().replica.genesis.duplicate_window_seconds = std::chrono::days(5) / 1s;
  script.start_cluster(5);
  script.crash_replicas(all_replicas, CrashKind::kill);
  script.start_processes(all_replicas);
  script.elect_leader(0);
  script.run_for(1s);
  set_clock_offsets(script, make_set({1, 2, 3, 4}), month);
  script.run_for(1s);
  for (const int day_count : {2, 4})
    LEMARK_REQUIRE(!try_settle_transfer(script, 0, "bank03", std::chrono::days(day_count)));
  require_settlement_at(script, {});
  set_clock_offsets(script, all_replicas, {});
}

LEMARK_SCENARIO(slow_leader_accepts_only_member_of_idle_ledger, 1) {
  script.start_cluster(3);
  script.run_for(30s);
  script.crash_replicas(make_set({0, 1}), CrashKind::kill);
  set_clock_offsets(script, make_set({1}), -month);
  script.start_processes(make_set({0, 1}));
  script.elect_leader(1);
  script.run_for(1s);
  const auto record = script.submit_batch(1, make_member_batch(script, "bank01", {}));
  script.wait_until([&] { return record->final_update.has_value(); });
  LEMARK_REQUIRE(record->has_receipts());
  set_clock_offsets(script, all_replicas, {});
}

// To the replicas, this correction equals the step in first_member_after_restart_does_not_confirm_clock_step.
// With seed 1, a second member decides. With seed 2, the remaining clocks are corrected.
LEMARK_SCENARIO(ledger_resumes_after_most_slow_clocks_are_corrected, 2) {
  script.start_replicas(5);
  script.crash_replicas(all_replicas);
  set_clock_offsets(script, all_replicas, -month);
  script.start_processes(all_replicas);
  require_settlement_at(script, -month);
  script.crash_replicas(all_replicas);
  script.start_processes(all_replicas);
  script.elect_leader(0);
  script.run_for(1s);
  set_clock_offsets(script, make_set({0, 1, 2}), {});
  script.run_for(1s);
  LEMARK_REQUIRE(!try_settle_transfer(script, 0, "bank01", {}));
  const bool has_second_member = script.get_options().seed == 1;
  if (!has_second_member) set_clock_offsets(script, all_replicas, {});
  script.run_for(1s);
  LEMARK_REQUIRE(try_settle_transfer(script, 0, has_second_member ? "bank02" : "bank01", {}));
  LEMARK_REQUIRE(try_settle_transfer(script, 0, "bank01", {}));
  set_clock_offsets(script, all_replicas, {});
}

// The leader's clock has stepped, and only that of r2 has not.
LEMARK_SCENARIO(one_stepped_member_of_idle_ledger_expires_no_other_transfer, 2) {
  script.start_cluster(3);
  require_settlement_at(script, {});
  set_clock_offsets(script, make_set({0, 1}), month);
  script.run_for(11s);
  LEMARK_REQUIRE(!try_settle_transfer(script, 0, "bank03", month));
  require_settlement_at(script, {});
  set_clock_offsets(script, all_replicas, {});
}

LEMARK_SCENARIO(future_transfer_is_refused_after_followed_step_is_corrected, 2) {
  script.start_cluster(3);
  set_clock_offsets(script, all_replicas, 15s);
  script.run_for(11s);
  LEMARK_REQUIRE(try_settle_transfer(script, 0, "bank03", 15s));
  set_clock_offsets(script, all_replicas, {});
  script.run_for(15s);
  require_settlement_at(script, {});
  LEMARK_REQUIRE(!try_settle_transfer(script, 0, "bank03", 15s));
  require_settlement_at(script, {});
}

// The transfer is dated at the start of a gap that ledger time does not show yet. With seed 1 the processes
// are paused, with seed 2 the hosts are suspended, and with seed 3 they are off for over half the duplicate
// window.
LEMARK_SCENARIO(transfer_does_not_settle_after_its_deadline, 3) {
  const uint64_t seed = script.get_options().seed;
  const Duration gap = seed == 3 ? month : Duration(65s);
  const Duration offset = seed == 1 ? Duration::zero() : -gap;
  script.start_replicas(3);
  script.crash_replicas(all_replicas);
  set_clock_offsets(script, all_replicas, offset);
  script.start_processes(all_replicas);
  require_settlement_at(script, offset);
  const ReplicaId leader = script.get_cluster().find_leader();
  const Timestamp created_at = get_wall_time(script) + offset.count();
  const SharedBatch batch = make_test_batch(
      "bank02", {{.reference = "instant",
                  .created_at = created_at,
                  .debtor_account = "bank02",
                  .creditor_account = "bank01",
                  .amount_minor = 1,
                  .condition = {.is_checked = true, .deadline = created_at + Duration(7s).count()}}});
  if (seed == 1) {
    for (const ReplicaId replica : {0, 1, 2}) script.get_host(replica).set_paused(true);
    script.run_for(gap);
    for (const ReplicaId replica : {0, 1, 2}) script.get_host(replica).set_paused(false);
  } else {
    if (seed == 3) script.crash_replicas(all_replicas);
    set_clock_offsets(script, all_replicas, {});
    if (seed == 3) script.start_processes(all_replicas);
    script.run_for(1s);
  }
  std::shared_ptr<const SubmitRecord> record;
  for (int round = 0; round < 10 && !(record && record->has_receipts()); ++round) {
    record = script.submit_batch(leader, batch, /*may_forward=*/true);
    script.run_for(1s);
  }
  LEMARK_REQUIRE(record->has_receipts());
  const Leaf leaf = get_first_leaf(record->final_update.value());
  LEMARK_REQUIRE(std::get<TransferBody>(leaf.body).result.outcome == Outcome::deadline_passed);
  script.run_for(11s);
  require_settlement_at(script, {});
}

// Each created_at of bank03 is less than half the window after the previous one. The leader's clock is right
// with seed 1. With seed 2 it has stepped, with seed 3 the leader has also started since, and with seed 4 all
// other clocks have stepped too.
LEMARK_SCENARIO(postdated_transfers_do_not_raise_their_own_limit, 4) {
  const uint64_t seed = script.get_options().seed;
  script.get_options().replica.genesis.duplicate_window_seconds = std::chrono::days(5) / 1s;
  script.start_cluster(7);
  const ReplicaId leader = seed == 1 ? 0 : 1;
  set_clock_offsets(script, seed == 4 ? all_replicas : make_set({1, 2, 3, 4, 5}), month);
  if (seed >= 3) {
    script.crash_replicas(make_set({1}), CrashKind::kill);
    script.start_processes(make_set({1}));
  }
  script.run_for(1s);
  if (leader != 0) {
    script.crash_replicas(make_set({0}), CrashKind::kill);
    script.start_processes(make_set({0}));
    script.elect_leader(leader);
  }
  script.run_for(1s);
  const auto is_settled = [&](const std::string& member, Duration clock_offset) {
    return try_settle_transfer(script, leader, member, clock_offset);
  };
  for (const int day_count : {2, 4, 6}) {
    LEMARK_REQUIRE(is_settled("bank01", {}) && is_settled("bank02", {}));
    LEMARK_REQUIRE(!is_settled("bank03", std::chrono::days(day_count)));
  }
  set_clock_offsets(script, all_replicas, {});
  script.run_for(1s);
  LEMARK_REQUIRE(is_settled("bank01", {}));
}

// The hosts are suspended for a month, while the idle members' times stay old. The first transfer afterwards
// is two days old, so the clocks then look like a step.
LEMARK_SCENARIO(old_transfer_after_suspension_stops_no_current_one, 2) {
  script.start_replicas(3);
  script.crash_replicas(all_replicas);
  set_clock_offsets(script, all_replicas, -month);
  script.start_processes(all_replicas);
  for (const char* member : {"bank02", "bank03"})
    script.commit_batch(make_member_batch(script, member, -month));
  script.run_for(11s);
  set_clock_offsets(script, all_replicas, {});
  script.run_for(1s);
  script.commit_batch(make_member_batch(script, "bank01", -std::chrono::days(2)));
  script.run_for(1s);
  const auto record = script.submit_batch(1, make_member_batch(script, "bank01", {}), /*may_forward=*/true);
  script.wait_until([&] { return record->final_update.has_value(); });
  LEMARK_REQUIRE(record->has_receipts());
}

// With seed 1, the idle member's last transfer is three days old. With seed 2, the hosts are suspended for a
// month.
LEMARK_SCENARIO(idle_member_does_not_block_time_after_long_pause, 2) {
  const bool is_suspended = script.get_options().seed == 2;
  script.start_replicas(3);
  script.crash_replicas(all_replicas);
  const Duration offset = is_suspended ? -month : Duration::zero();
  set_clock_offsets(script, all_replicas, offset);
  script.start_processes(all_replicas);
  script.commit_batch(make_member_batch(script, "bank02", is_suspended ? offset : -std::chrono::days(3)));
  for (const ReplicaId replica : {0, 1, 2}) script.get_host(replica).set_paused(true);
  script.run_for(65s);
  set_clock_offsets(script, all_replicas, {});
  for (const ReplicaId replica : {0, 1, 2}) script.get_host(replica).set_paused(false);
  script.run_for(is_suspended ? 11s : 1s);
  const auto record = script.submit_batch(1, make_member_batch(script, "bank01", {}), /*may_forward=*/true);
  script.wait_until([&] { return record->final_update.has_value(); });
  LEMARK_REQUIRE(record->has_receipts());
}

// One voter returns with the clock that it had at the shutdown. With seed 2, it is elected.
LEMARK_SCENARIO(one_slow_voter_does_not_block_time_after_outage, 2) {
  script.start_replicas(3);
  script.crash_replicas(all_replicas);
  set_clock_offsets(script, all_replicas, -month);
  script.start_processes(all_replicas);
  require_settlement_at(script, -month);
  script.crash_replicas(all_replicas);
  set_clock_offsets(script, make_set({0, 1}), {});
  script.start_processes(all_replicas);
  script.elect_leader(script.get_options().seed == 2 ? 2 : 0);
  script.commit_batch(make_member_batch(script, "bank02", -month));
  std::shared_ptr<const SubmitRecord> record;
  for (int round = 0; round < 40; ++round) {
    record = script.submit_batch(1, make_member_batch(script, "bank01", {}), /*may_forward=*/true);
    script.run_for(1s);
  }
  LEMARK_REQUIRE(record->has_receipts());
  set_clock_offsets(script, all_replicas, {});
}

// r1 does not know for how long the ledger was idle before its start.
LEMARK_SCENARIO(leader_that_started_during_backward_clock_step_is_replaced, 2) {
  script.start_cluster(5);
  set_clock_offsets(script, make_set({1, 2, 3}), -month);
  script.run_for(60s);
  script.crash_replicas(make_set({1}));
  script.start_processes(make_set({1}));
  script.run_for(1s);
  script.crash_replicas(make_set({0}));
  script.elect_leader(1);
  std::shared_ptr<const SubmitRecord> record;
  for (int round = 0; round < 25; ++round) {
    record = script.submit_batch(2, make_member_batch(script, "bank01", {}), /*may_forward=*/true);
    script.run_for(1s);
  }
  LEMARK_REQUIRE(record->has_receipts());
  set_clock_offsets(script, all_replicas, {});
}

// The leader still counts the clock of r2, which could have co-signed a frame with the later time.
LEMARK_SCENARIO(short_clock_step_and_crash_stop_no_transfer, 3) {
  script.start_cluster(5);
  set_clock_offsets(script, make_set({0, 1, 2}), 55s);
  script.run_for(1s);
  script.crash_replicas(make_set({2}));
  const auto record = script.submit_batch(0, make_member_batch(script, "bank01", {}));
  script.run_for(1s);
  LEMARK_REQUIRE(record->has_receipts());
  set_clock_offsets(script, all_replicas, {});
}

// The only active member has stepped too, and the leader still counts r1's clock.
LEMARK_SCENARIO(confirmed_clock_step_and_crash_stop_no_transfer, 1) {
  script.start_cluster(3);
  set_clock_offsets(script, make_set({0, 1}), 1h);
  script.run_for(11s);
  script.crash_replicas(make_set({1}));
  script.submit_batch(0, make_member_batch(script, "bank03", 1h));
  script.run_for(100ms);
  for (int round = 0; round < 30; ++round) {
    const auto record = script.submit_batch(0, make_member_batch(script, "bank01", {}), /*may_forward=*/true);
    script.run_for(1s);
    if (record->has_receipts()) return;
  }
  require_condition(false, "no transfer has settled for {} s", 30);
}

// The batch reaches the leader before any peer has reported its clock again.
LEMARK_SCENARIO(transfer_after_pause_is_not_in_the_future, 3) {
  script.start_cluster(3);
  for (const ReplicaId replica : {0, 1, 2}) script.get_host(replica).set_paused(true);
  script.run_for(8s);
  const auto record = script.submit_batch(0, make_member_batch(script, "bank01", {}));
  script.get_host(0).set_paused(false);
  script.run_for(20ms);
  for (const ReplicaId replica : {1, 2}) script.get_host(replica).set_paused(false);
  script.wait_until([&] { return record->final_update.has_value(); });
  LEMARK_REQUIRE(record->has_receipts());
}

LEMARK_SCENARIO(lagging_follower_is_unhealthy, 2) {
  script.start_cluster(3);
  script.drop_messages<FrameDelivery>(all_replicas, make_set({2}));
  script.commit_transfer();
  script.run_for(script.get_options().replica.read_timeout + 200ms);
  LEMARK_REQUIRE(script.get_status(2).health_detail.ends_with("entries behind"));
  LEMARK_REQUIRE(script.get_status(0).is_healthy && script.get_status(1).is_healthy);
}

}  // namespace lemark::simulation
