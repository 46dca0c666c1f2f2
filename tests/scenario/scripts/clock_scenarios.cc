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

void require_settlement_at(Script& script, Duration clock_offset) {
  const Timestamp start_time = get_wall_time(script) + clock_offset.count();
  const SubmitUpdate update = script.commit_batch(make_member_batch(script, "bank01", clock_offset));
  const Leaf leaf = get_first_leaf(update);
  LEMARK_REQUIRE(is_settled_transfer(leaf));
  LEMARK_REQUIRE(leaf.ledger_time + max_clock_skew.count() >= start_time);
  LEMARK_REQUIRE(leaf.ledger_time <= get_wall_time(script) + (clock_offset + max_clock_skew).count());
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

LEMARK_SCENARIO(lagging_follower_is_unhealthy, 2) {
  script.start_cluster(3);
  script.drop_messages<FrameDelivery>(all_replicas, make_set({2}));
  script.commit_transfer();
  script.run_for(script.get_options().replica.read_timeout + 200ms);
  LEMARK_REQUIRE(script.get_status(2).health_detail.ends_with("entries behind"));
  LEMARK_REQUIRE(script.get_status(0).is_healthy && script.get_status(1).is_healthy);
}

}  // namespace lemark::simulation
