// Answers that depend on an earlier duplicate window, or on a reset of ledger time.

#include "scenario/scripts/script.h"

namespace lemark::simulation {
namespace {

constexpr Duration clock_offset = std::chrono::days(10);

Timestamp get_future_time(Script& script, Duration offset) {
  return script.get_cluster().get_context().get_wall_time() + offset.count();
}

// A created_at that has expired by correct clocks, a minute ago.
Timestamp get_expired_time(Script& script) {
  const std::chrono::seconds window(script.get_options().replica.genesis.duplicate_window_seconds);
  return get_future_time(script, -window - 60s);
}

SharedBatch make_dated_batch(std::string reference, Timestamp created_at) {
  return make_test_batch("bank01",
                         {{.reference = std::move(reference), .created_at = created_at, .amount_minor = 1}});
}

// A clock step can replace the leader.
void apply_proposal(Script& script, const std::function<void(Proposal&)>& edit_proposal) {
  for (int count = 0; script.get_status(0).configuration_number == 0; ++count) {
    LEMARK_REQUIRE(count < 30);
    Proposal proposal = start_proposal(script.get_cluster().get_configurations().get_latest());
    edit_proposal(proposal);
    bool is_answered = false;
    script.get_cluster().submit_proposal(count % 3, proposal,
                                         [&](const Result<std::string>&) { is_answered = true; });
    script.wait_until([&] { return is_answered; });
    script.run_for(100ms);
  }
}

// Returns the transfer that has executed while all clocks were ahead.
SharedBatch advance_ledger_time(Script& script) {
  script.run_for(11s);
  for (const ReplicaId replica : {0, 1, 2}) script.get_host(replica).set_wall_clock_offset(clock_offset);
  script.run_for(1s);
  SharedBatch batch = make_dated_batch("future", get_future_time(script, clock_offset));
  LEMARK_REQUIRE(!script.commit_batch(batch).receipts.empty());
  for (const ReplicaId replica : {0, 1, 2}) script.get_host(replica).set_wall_clock_offset({});
  script.run_for(1s);
  script.submit_batch(0, script.make_batch());
  script.run_for(10s);
  return batch;
}

void reset_ledger_time(Script& script) {
  apply_proposal(script,
                 [&](Proposal& proposal) { proposal.recovery = TimeReset{get_future_time(script, 8s)}; });
  script.run_for(9s);
}

}  // namespace

LEMARK_SCENARIO(status_finds_conflict_within_lengthened_window, 2) {
  script.get_options().replica.genesis.duplicate_window_seconds = 3;
  script.start_cluster(3);
  script.run_for(10s);
  const ReferenceKey expired_key{"bank01", "invoice", get_future_time(script, -5s)};
  script.commit_transfer();
  LEMARK_REQUIRE(script.read_status(1, expired_key) == TransferStatus::expired);
  apply_proposal(script, [](Proposal& proposal) { proposal.configuration.duplicate_window_seconds = 20; });
  script.commit_batch(make_dated_batch("invoice", get_future_time(script, 0s)));
  const ReferenceKey later_key{"bank01", "invoice", get_future_time(script, 10s)};
  LEMARK_REQUIRE(script.read_status(1, later_key) == TransferStatus::committed);
  LEMARK_REQUIRE(script.read_status(1, expired_key) == TransferStatus::expired);
}

// The old window lasts until the new leader's first frame, and no longer.
LEMARK_SCENARIO(status_uses_horizon_of_late_window_change, 2) {
  script.get_options().replica.genesis.duplicate_window_seconds = 3;
  script.start_cluster(3);
  script.drop_messages<FrameDelivery>(all_replicas);
  Proposal proposal = start_proposal(script.get_cluster().get_configurations().get_latest());
  proposal.configuration.duplicate_window_seconds = 1000;
  script.get_cluster().submit_proposal(0, proposal, [](const Result<std::string>&) {});
  script.run_for(50ms);
  script.crash_replicas(make_set({1, 2}), CrashKind::kill);
  script.run_for(80s);
  const ReferenceKey expired_key{"bank01", "invoice", get_future_time(script, -5s)};
  script.clear_message_rules();
  script.start_processes(make_set({1}));
  script.wait_until([&] { return script.get_status(1).configuration_number == 1; });
  script.run_for(1s);
  const ReferenceKey open_key{"bank01", "invoice", get_future_time(script, -2s)};
  script.run_for(91s);  // Confirmed time catches up with the outage.
  LEMARK_REQUIRE(script.read_status(1, expired_key) == TransferStatus::expired);
  script.run_for(10s);
  script.commit_batch(make_dated_batch("invoice", get_future_time(script, 0s)));
  LEMARK_REQUIRE(script.read_status(1, expired_key) == TransferStatus::expired);
  LEMARK_REQUIRE(script.read_status(1, open_key) == TransferStatus::committed);
}

LEMARK_SCENARIO(answers_stay_the_same_across_time_reset, 2) {
  script.get_options().replica.snapshots.interval_entry_count = 60;
  script.start_cluster(3);
  const SharedBatch future = advance_ledger_time(script);
  const ReferenceKey expired_key{"bank01", "invoice", get_expired_time(script)};
  const ReferenceKey recent_key{"bank01", "invoice", get_future_time(script, -40s)};
  LEMARK_REQUIRE(script.read_status(1, recent_key) == std::nullopt);
  LEMARK_REQUIRE(script.read_status(1, expired_key) == TransferStatus::expired);
  reset_ledger_time(script);
  LEMARK_REQUIRE(
      !script.commit_batch(make_dated_batch("invoice", get_future_time(script, 0s))).receipts.empty());
  LEMARK_REQUIRE(script.read_status(1, expired_key) == TransferStatus::expired);
  LEMARK_REQUIRE(script.read_status(1, recent_key) == TransferStatus::committed);

  for (int count = 0; count < 10; ++count) script.commit_batch(script.make_batch(20));
  script.run_for(5s);
  LEMARK_REQUIRE(script.get_counter("snapshot_certified") > 0);
  const auto retry = script.submit_batch(0, future, /*may_forward=*/true);
  script.wait_until([&] { return retry->final_update.has_value(); });
  LEMARK_REQUIRE(retry->has_receipts() && retry->final_update->receipts.front().is_replay);
}

// The followers get the leader's heartbeats but not the reset, until after its time.
LEMARK_SCENARIO(reset_that_commits_late_revives_no_expired_transfer, 2) {
  script.start_cluster(3);
  advance_ledger_time(script);
  const ReplicaId leader = script.get_cluster().find_leader();
  const ReferenceKey old_key{"bank01", "old", get_expired_time(script)};
  LEMARK_REQUIRE(script.read_status(leader, old_key) == TransferStatus::expired);
  script.drop_messages<FrameDelivery>(all_replicas);
  script.drop_messages<PreVoteRequest>(all_replicas & ~to_replica_set(leader));
  Proposal proposal = start_proposal(script.get_cluster().get_configurations().get_latest());
  proposal.recovery = TimeReset{get_future_time(script, 5100ms)};
  script.get_cluster().submit_proposal(leader, proposal, [](const Result<std::string>&) {});
  script.run_for(5200ms);
  const SharedBatch batch = make_dated_batch("invoice", get_future_time(script, 0s));
  // It executes only if the reset lowers the horizon below the proposed time.
  const SharedBatch earlier = make_dated_batch("earlier", get_future_time(script, -60s));
  for (const ReplicaId replica : {0, 1, 2}) {
    for (const SharedBatch& undecided : {batch, earlier})
      LEMARK_REQUIRE(script.read_status(replica, get_reference_key(undecided)) != TransferStatus::expired);
  }
  script.clear_message_rules();
  script.drop_messages<PreVoteRequest>(all_replicas & ~to_replica_set(leader));
  script.wait_until([&] { return script.get_status(leader).configuration_number == 1; });
  LEMARK_REQUIRE(!script.commit_batch(batch).receipts.empty());
  LEMARK_REQUIRE(!script.commit_batch(earlier).receipts.empty());
  LEMARK_REQUIRE(script.read_status(leader, old_key) == TransferStatus::expired);
}

// Trace validation fails the scenario if a replica confirms an absence after the lowered horizon.
LEMARK_SCENARIO(status_query_spans_time_reset, 5) {
  script.start_cluster(3);
  advance_ledger_time(script);
  const StatusQuery query{ReferenceKey{"bank01", "unused", get_future_time(script, std::chrono::days(1))}};
  const auto is_polling = std::make_shared<bool>(true);
  const auto poll_status = [&script, query, is_polling](const auto& self, ReplicaId replica) -> void {
    if (!*is_polling) return;
    script.get_cluster().read_status(replica, query,
                                     [self, replica](const Result<StatusAnswer>&) { self(self, replica); });
  };
  for (int count = 0; count < 48; ++count) {
    poll_status(poll_status, count % 3);
    script.run_for(100us);
  }
  apply_proposal(script,
                 [&](Proposal& proposal) { proposal.recovery = TimeReset{get_future_time(script, 8s)}; });
  script.run_for(100ms);
  *is_polling = false;
  script.run_for(9s);
}

}  // namespace lemark::simulation
