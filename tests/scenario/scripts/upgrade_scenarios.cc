// A format version activates once every replica announces it, and then stays active.

#include "scenario/scripts/script.h"

namespace lemark::simulation {
namespace {

// r1 has forwarded a batch to the leader r0.
void forward_during_upgrade(Script& script) {
  script.start_replicas(3);
  for (const ReplicaId replica : {0, 1, 2}) script.get_host(replica).set_outdated_peers(make_set({2}));
  script.elect_leader(0);
  script.commit_transfer();
  script.wait_until_converged();
  const auto record = script.submit_batch(1, script.make_batch(), /*may_forward=*/true);
  script.wait_until([&] { return record->has_receipts(); });
  LEMARK_REQUIRE(script.get_status(1).format_version == min_peer_protocol_version);
}

std::shared_ptr<const SubmitRecord> submit_lost_batch(Script& script) {
  script.drop_messages<BatchGroup, AddressedBatch>(make_set({1}));
  auto record = script.submit_batch(1, script.make_batch(), /*may_forward=*/true);
  script.run_for(20ms);
  script.clear_message_rules();
  return record;
}

void require_order_after(Script& script, const SubmitRecord& first) {
  const auto second = script.submit_batch(1, script.make_batch(), /*may_forward=*/true);
  script.wait_until([&] { return first.final_update && second->has_receipts(); });
  require_condition(!first.has_receipts() ||
                        get_first_leaf(*first.final_update).id < get_first_leaf(*second->final_update).id,
                    "the second batch has overtaken the first");
}

}  // namespace

LEMARK_SCENARIO(format_version_waits_for_the_last_replica, 3) {
  script.start_replicas(5);
  for (ReplicaId replica = 0; replica < 5; ++replica)
    script.get_host(replica).set_outdated_peers(make_set({4}));
  script.elect_leader(0);
  script.commit_transfer();
  LEMARK_REQUIRE(script.get_status(0).format_version == min_peer_protocol_version);
  script.run_for(1s);
  LEMARK_REQUIRE(script.get_status(0).format_version == min_peer_protocol_version);

  for (ReplicaId replica = 0; replica < 5; ++replica) script.get_host(replica).set_outdated_peers(0);
  script.commit_transfer();
  script.wait_until([&] { return script.get_status(0).format_version == max_format_version; });

  // After its restart, r1 does not hear the announcement of r4, so it can learn the version only from its
  // log.
  script.wait_until_converged();
  script.crash_replicas(all_replicas);
  script.get_host(1).set_outdated_peers(make_set({4}));
  script.start_processes(make_set({1, 2, 3}));
  script.vouch_for_signers(make_set({1, 2, 3}));
  script.elect_leader(1);
  script.commit_batch(script.make_batch(2), make_set({1, 2, 3}));
  LEMARK_REQUIRE(script.get_status(1).format_version == max_format_version);
}

LEMARK_SCENARIO(version_5_waits_for_the_last_replica_and_needs_no_transfer, 3) {
  script.start_replicas(3);
  for (const ReplicaId replica : {0, 1, 2})
    script.get_host(replica).set_outdated_peers(make_set({2}), format_version_4);
  script.elect_leader(0);
  script.commit_transfer();
  script.run_for(1s);
  LEMARK_REQUIRE(script.get_status(0).format_version == format_version_4);

  for (const ReplicaId replica : {0, 1, 2}) script.get_host(replica).set_outdated_peers(0);
  script.run_for(1s);
  for (const ReplicaId replica : {0, 1, 2})
    LEMARK_REQUIRE(script.get_status(replica).format_version == format_version_5);
  script.commit_transfer();
}

// With even seeds, the batch is lost before the upgrade ends.
LEMARK_SCENARIO(origin_keeps_the_order_after_an_upgrade_within_one_term, 4) {
  forward_during_upgrade(script);
  auto first = script.get_options().seed % 2 == 0 ? submit_lost_batch(script) : nullptr;
  for (const ReplicaId replica : {0, 1, 2}) script.get_host(replica).set_outdated_peers(0);
  script.wait_until([&] { return script.get_status(1).format_version == max_format_version; });
  if (!first) first = submit_lost_batch(script);
  require_order_after(script, *first);
  LEMARK_REQUIRE(first->has_receipts());
}

LEMARK_SCENARIO(origin_keeps_the_order_during_an_upgrade, 1) {
  forward_during_upgrade(script);
  require_order_after(script, *submit_lost_batch(script));
}

}  // namespace lemark::simulation
