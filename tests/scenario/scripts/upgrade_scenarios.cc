// A format version activates once every replica announces it, and then stays active.

#include "scenario/scripts/script.h"

namespace lemark::simulation {
namespace {

// r1 has forwarded a batch to the leader r0.
void forward_at_initial_version(Script& script) {
  script.start_replicas(3);
  for (const ReplicaId replica : {0, 1, 2}) script.get_host(replica).set_outdated_peers(make_set({2}));
  script.elect_leader(0);
  script.commit_transfer();
  script.wait_until_converged();
  const auto record = script.submit_batch(1, script.make_batch(), /*may_forward=*/true);
  script.wait_until([&] { return record->has_receipts(); });
  LEMARK_REQUIRE(script.get_status(1).format_version == initial_format_version);
}

std::shared_ptr<const SubmitRecord> submit_lost_batch(Script& script) {
  script.drop_messages<BatchGroup, ForwardedBatch>(make_set({1}));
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

// With even seeds, the batch is lost before the upgrade ends.
LEMARK_SCENARIO(origin_keeps_the_order_after_an_upgrade_within_one_term, 4) {
  forward_at_initial_version(script);
  auto first = script.get_options().seed % 2 == 0 ? submit_lost_batch(script) : nullptr;
  for (const ReplicaId replica : {0, 1, 2}) script.get_host(replica).set_outdated_peers(0);
  script.wait_until([&] { return script.get_status(1).format_version == max_format_version; });
  if (!first) first = submit_lost_batch(script);
  require_order_after(script, *first);
  LEMARK_REQUIRE(first->has_receipts());
}

// tests/known_issues runs it.
LEMARK_SCENARIO(DISABLED_origin_keeps_the_order_at_the_initial_version, 1) {
  forward_at_initial_version(script);
  require_order_after(script, *submit_lost_batch(script));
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
