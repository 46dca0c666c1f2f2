// Open payments expire and net by the correct time, also while ledger time lags behind it.

#include "scenario/scripts/script.h"

namespace lemark::simulation {
namespace {

Timestamp compute_wall_time(Script& script, Duration offset) {
  return script.get_cluster().get_context().get_wall_time() + offset.count();
}

// bank01 and bank02 have no debit cap.
void start_queue_cluster(Script& script) {
  Configuration& genesis = script.get_options().replica.genesis;
  genesis.rules_version = queue_rules_version;
  genesis.duplicate_window_seconds = 30;
  for (const size_t index : {0, 1}) {
    for (DebitCap& cap : genesis.members.at(index).debit_caps) cap.amount_minor = 0;
  }
  script.start_cluster(3);
}

void open_payment(Script& script, const std::string& debtor, std::string creditor, Duration lifetime) {
  const TestTransfer transfer{
      .reference = "payment",
      .created_at = compute_wall_time(script, 0s),
      .debtor_account = debtor,
      .creditor_account = std::move(creditor),
      .amount_minor = 100,
      .condition = {
          .is_checked = true, .deadline = compute_wall_time(script, lifetime), .options = PaymentOptions{}}};
  const SharedBatch batch = make_stream_batch(debtor, {transfer}, std::nullopt);
  script.get_cluster().get_checker().record_condition(batch);
  LEMARK_REQUIRE(is_opening_event(get_first_leaf(script.commit_batch(batch))));
}

void fund_first_member(Script& script, std::string reference, Timestamp created_at) {
  const TestTransfer transfer{.reference = std::move(reference),
                              .created_at = created_at,
                              .debtor_account = "bank03",
                              .creditor_account = "bank01",
                              .amount_minor = 100};
  LEMARK_REQUIRE(
      is_settled_transfer(get_first_leaf(script.commit_batch(make_test_batch("bank03", {transfer})))));
}

void step_back_most_clocks(Script& script) {
  for (const ReplicaId replica : {1, 2}) script.get_host(replica).set_wall_clock_offset(-1h);
  script.run_for(1s);
}

}  // namespace

LEMARK_SCENARIO(payment_that_expires_during_a_long_outage_is_not_funded_by_an_old_transfer, 3) {
  start_queue_cluster(script);
  open_payment(script, "bank01", "bank02", 6s);
  const Timestamp outage_time = compute_wall_time(script, 0s);
  script.crash_replicas(all_replicas);
  script.run_for(20s);
  script.start_processes(make_set({0, 1, 2}));
  script.vouch_for_signers(make_set({0, 1, 2}));
  fund_first_member(script, "old", outage_time);
  script.run_for(3s);
  LEMARK_REQUIRE(script.read_settled_count(0) == 0);
  fund_first_member(script, "current", compute_wall_time(script, 0s));
  script.wait_until([&] { return script.get_status(0).open_payment_count == 0; });
  LEMARK_REQUIRE(script.read_settled_count(0) == 0);
}

LEMARK_SCENARIO(quiet_ledger_expires_a_payment_after_most_clocks_step_back, 3) {
  start_queue_cluster(script);
  open_payment(script, "bank01", "bank02", 20s);
  step_back_most_clocks(script);
  script.run_for(17s);
  LEMARK_REQUIRE(script.get_status(0).open_payment_count == 1);
  script.run_for(5s);
  LEMARK_REQUIRE(script.get_status(0).open_payment_count == 0 && script.read_settled_count(0) == 0);
}

LEMARK_SCENARIO(quiet_ledger_nets_a_cycle_after_most_clocks_step_back, 3) {
  start_queue_cluster(script);
  step_back_most_clocks(script);
  script.run_for(1s - Duration(compute_wall_time(script, 0s)) % 1s);
  open_payment(script, "bank01", "bank02", 1h);
  open_payment(script, "bank02", "bank01", 1h);
  script.run_for(3s);
  LEMARK_REQUIRE(script.get_status(0).open_payment_count == 0);
}

}  // namespace lemark::simulation
