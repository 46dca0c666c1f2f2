// A format version activates once every replica announces it, and then stays active.

#include "scenario/scripts/script.h"

namespace lemark::simulation {

LEMARK_SCENARIO(format_version_waits_for_the_last_replica, 3) {
  script.start_replicas(5);
  for (ReplicaId replica = 0; replica < 5; ++replica)
    script.get_host(replica).set_outdated_peers(make_set({4}));
  script.elect_leader(0);
  script.commit_transfer();
  LEMARK_REQUIRE(script.get_status(0).format_version == initial_format_version);
  const SharedBatch salted_batch = script.make_batch(2);
  const auto refusal = script.submit_batch(0, salted_batch);
  script.wait_until([&] { return refusal->final_update.has_value(); });
  LEMARK_REQUIRE(refusal->pending.empty() &&
                 refusal->final_update->error->get_code() == ErrorCode::unavailable);

  script.get_host(0).set_outdated_peers(0);
  const SubmitUpdate update = script.commit_batch(salted_batch);
  LEMARK_REQUIRE(std::get<TransferBody>(get_first_leaf(update).body).result.detail != 0);

  // r1 never hears the announcement of r4, so it can learn the version only from its log.
  script.wait_until_converged();
  script.crash_replicas(all_replicas);
  script.start_processes(make_set({1, 2, 3}));
  script.vouch_for_signers(make_set({1, 2, 3}));
  script.elect_leader(1);
  script.commit_batch(script.make_batch(2), make_set({1, 2, 3}));
  LEMARK_REQUIRE(script.get_status(1).format_version == max_format_version);
}

// Only the leader has not heard the announcement of r2.
LEMARK_SCENARIO(follower_keeps_the_initial_version_as_long_as_its_leader, 2) {
  script.start_replicas(3);
  for (ReplicaId replica = 0; replica < 3; ++replica)
    script.get_host(replica).set_outdated_peers(make_set({2}));
  script.elect_leader(0);
  script.commit_transfer();
  script.wait_until_converged();
  script.get_host(1).set_outdated_peers(0);
  script.run_for(1s);
  LEMARK_REQUIRE(script.get_status(1).format_version == initial_format_version);
  const auto record = script.submit_batch(1, script.make_batch(), /*may_forward=*/true);
  script.run_for(500ms);
  LEMARK_REQUIRE(record->has_receipts());

  script.get_host(0).set_outdated_peers(0);
  script.wait_until([&] { return script.get_status(1).format_version == max_format_version; });
}

// The leader r0 and the follower r2 read only version 1. The origin passes the batch on before r0 gets it.
LEMARK_SCENARIO(replica_of_initial_version_gets_no_conditional_batch, 2) {
  script.start_replicas(5);
  for (ReplicaId replica = 0; replica < 5; ++replica)
    script.get_host(replica).set_outdated_peers(make_set({0, 2}));
  script.elect_leader(0);
  script.commit_transfer();
  script.wait_until_converged();
  script.drop_messages<ForwardedBatch, ConditionalBatch>(all_replicas, make_set({0}));
  const auto last_update = std::make_shared<SubmitUpdate>();
  script.get_cluster().submit_batch(
      1, script.make_batch(), [=](SubmitUpdate update) { *last_update = std::move(update); },
      /*may_forward=*/true, /*lookup_index=*/script.get_status(1).commit_index);
  script.run_for(3s);
  script.clear_message_rules();
  script.wait_until([&] { return last_update->is_final; });
  LEMARK_REQUIRE(!last_update->receipts.empty());
  ReplicaSet receivers = 0;
  for (const Packet& packet : script.get_network().get_sent_packets()) {
    if (is_message<ConditionalBatch>(packet)) receivers |= to_replica_set(packet.receiver);
  }
  LEMARK_REQUIRE(receivers == make_set({3, 4}));
}

}  // namespace lemark::simulation
