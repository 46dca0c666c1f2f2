// Clients submit through followers. Only a leader that ignores a majority of them is replaced.

#include "scenario/scripts/script.h"

namespace lemark::simulation {
namespace {

constexpr ReplicaSet forwarders = make_set({1, 2, 3, 4});

std::shared_ptr<const SubmitRecord> forward_batch(Script& script, ReplicaId follower,
                                                  const SharedBatch& batch) {
  return script.submit_batch(follower, batch, /*may_forward=*/true);
}

void require_no_election(Script& script) {
  LEMARK_REQUIRE(script.get_counter("leader_distrusted") == 0 && script.get_status(0).role == "leader" &&
                 script.get_step_count(0, Step::become_leader) == 1);
}

}  // namespace

LEMARK_SCENARIO(follower_answers_forwarded_batch_and_its_retry, 3) {
  script.start_cluster(5);
  const SharedBatch batch = script.make_batch(3);
  const auto original = forward_batch(script, 1, batch);
  script.wait_until([&] { return original->has_receipts(); });
  const auto retry = forward_batch(script, 2, batch);
  script.wait_until([&] { return retry->has_receipts(); });
  LEMARK_REQUIRE(get_first_leaf(*retry->final_update).id == get_first_leaf(*original->final_update).id);
  LEMARK_REQUIRE(script.read_settled_count(3) == 4);
}

// The client reaches only r1, which must involve the other followers.
LEMARK_SCENARIO(leader_that_ignores_forwarded_batch_is_replaced, 3) {
  script.start_cluster(5);
  script.drop_messages<BatchGroup, AddressedBatch>(all_replicas, make_set({0}));
  const SharedBatch batch = script.make_batch();
  const auto record = forward_batch(script, 1, batch);
  script.run_for(7s);
  LEMARK_REQUIRE(record->has_receipts() && script.get_status(0).role != "leader");
}

LEMARK_SCENARIO(leader_that_ignores_forwarded_batch_is_replaced_during_upgrade, 3) {
  script.start_replicas(5);
  for (ReplicaId replica = 0; replica < 5; ++replica)
    script.get_host(replica).set_outdated_peers(make_set({4}));
  script.elect_leader(0);
  script.commit_transfer();
  script.drop_messages<BatchGroup, AddressedBatch>(all_replicas, make_set({0}));
  const auto record = forward_batch(script, 1, script.make_batch());
  script.run_for(7s);
  LEMARK_REQUIRE(record->has_receipts() && script.get_status(0).role != "leader");
  script.commit_transfer(forwarders);
}

LEMARK_SCENARIO(full_queue_of_one_member_refuses_no_other_member, 2) {
  script.get_options().replica.max_member_queue_bytes = 1;
  script.start_cluster(3);
  for (int count = 0; count < 4; ++count) script.submit_batch(0, script.make_batch());
  const TestTransfer transfer{.created_at = script.get_cluster().get_context().get_wall_time(),
                              .debtor_account = "bank02",
                              .creditor_account = "bank01"};
  const auto record = script.submit_batch(0, make_test_batch("bank02", {transfer}));
  script.wait_until([&] { return record->final_update.has_value(); });
  LEMARK_REQUIRE(script.get_counter("write_refused_for_overload") > 0 && record->has_receipts());
}

LEMARK_SCENARIO(complaints_of_minority_cause_no_election, 2) {
  script.start_cluster(5);
  script.drop_messages<BatchGroup, AddressedBatch>(make_set({1, 2}));
  const auto record = forward_batch(script, 1, script.make_batch());
  forward_batch(script, 2, script.make_batch());
  script.wait_until([&] { return record->final_update.has_value(); });
  LEMARK_REQUIRE(script.get_counter("complaint_sent") > 0 && !record->has_receipts());
  require_no_election(script);
}

// The member fills its queue on the leader, and sends each follower batches that create no entry.
LEMARK_SCENARIO(member_cannot_depose_correct_leader, 2) {
  script.get_options().replica.max_member_queue_bytes = 1;
  script.start_cluster(5);
  const SharedBatch retry = script.make_batch();
  script.commit_batch(retry);
  const Timestamp now = script.get_cluster().get_context().get_wall_time();
  const std::array batches{retry, make_test_batch("bank01", {{.reference = "expired", .created_at = 1}}),
                           make_test_batch("bank01", {{.reference = "future", .created_at = 2 * now}})};
  for (size_t round = 0; round < 300; ++round) {
    for (int count = 0; count < 4; ++count) {
      script.submit_batch(0, retry);
      script.submit_batch(0, script.make_batch());
    }
    for (const ReplicaId follower : list_replica_ids(forwarders))
      forward_batch(script, follower, batches.at(round % batches.size()));
    script.run_for(100ms);
  }
  LEMARK_REQUIRE(script.get_counter("write_refused_for_overload") > 0);
  LEMARK_REQUIRE(script.get_counter("complaint_sent") == 0);
  require_no_election(script);
}

// The disks are so slow that the leader's backlog takes over a minute.
LEMARK_SCENARIO(overload_causes_no_complaint, 2) {
  script.get_options().latencies.disk_job = 200ms;
  script.get_options().replica.election_timeout = 500ms;
  script.get_options().replica.max_uncommitted_entry_count = 1;
  script.get_options().replica.frame_target_bytes = 1;
  script.start_cluster(5);
  std::vector<std::shared_ptr<const SubmitRecord>> records;
  for (int count = 0; count < 800; ++count) records.push_back(script.submit_batch(0, script.make_batch()));
  for (const ReplicaId follower : list_replica_ids(forwarders)) {
    for (int count = 0; count < 50; ++count) forward_batch(script, follower, script.make_batch());
  }
  script.run_for(60s);
  LEMARK_REQUIRE(!std::ranges::all_of(records, &SubmitRecord::has_receipts) &&
                 script.get_counter("forwarded_batch_answered") > 0);
  LEMARK_REQUIRE(script.get_counter("complaint_sent") == 0);
  require_no_election(script);
  script.run_for(200s);
}

// The leader has space, but refuses writes because a majority has none.
LEMARK_SCENARIO(full_disks_cause_no_election, 2) {
  script.start_cluster(5);
  const uint64_t min_bytes = script.get_options().replica.min_available_disk_bytes;
  for (const ReplicaId replica : {2, 3, 4}) script.get_host(replica).limit_available_bytes(min_bytes - 1);
  script.run_for(2s);
  for (int round = 0; round < 30; ++round) {
    for (const ReplicaId follower : list_replica_ids(forwarders))
      forward_batch(script, follower, script.make_batch());
    script.run_for(1s);
  }
  LEMARK_REQUIRE(script.get_counter("write_refused_for_full_disk") > 0 && script.read_settled_count(0) == 1);
  require_no_election(script);
}

// Each client cancels its batch after 300 ms. The leader restarts the stream, where cancelled batches are
// dropped, so that no batch reaches the complaint timeout.
LEMARK_SCENARIO(leader_that_ignores_cancelled_batches_is_replaced, 2) {
  script.start_cluster(5);
  script.drop_messages<AddressedBatch>(all_replicas, make_set({0}));
  script.hold_messages<BatchGroup>(all_replicas, make_set({0}));
  for (int round = 0; round < 30; ++round) {
    const auto record = forward_batch(script, 1, script.make_batch());
    script.run_for(300ms);
    record->cancel_request();
    for (const Packet& packet : script.get_network().take_held_packets()) {
      const auto group = std::get<BatchGroup>(decode_envelope(packet.bytes).message);
      script.forge_message(0, packet.sender, GroupRequest{group.stream_id});
    }
  }
  LEMARK_REQUIRE(script.get_counter("leader_ignored_clients") > 0 && script.get_status(0).role != "leader");
}

// The leader gets only the oldest batch, every 2 s.
LEMARK_SCENARIO(leader_that_orders_one_batch_per_timeout_is_replaced, 2) {
  script.start_cluster(5);
  script.drop_messages<BatchGroup, AddressedBatch>(all_replicas, make_set({0}));
  std::vector<SharedBatch> batches(30);
  std::shared_ptr<const SubmitRecord> last_record;
  for (SharedBatch& batch : batches) {
    batch = script.make_batch();
    for (const ReplicaId follower : list_replica_ids(forwarders))
      last_record = forward_batch(script, follower, batch);
  }
  for (const SharedBatch& batch : std::span(batches).first(10)) {
    script.run_for(2s);
    script.submit_batch(0, batch);
  }
  LEMARK_REQUIRE(script.get_counter("leader_ignored_clients") > 0 && last_record->has_receipts());
}

// Otherwise each follower would store the replays in the log, and use up its own allowance of skipped bytes.
LEMARK_SCENARIO(follower_passes_on_few_batches_of_peer, 1) {
  script.start_cluster(5);
  const SharedBatch batch = script.make_batch();
  script.commit_batch(batch);
  const LogIndex last_index = script.get_status(0).last_index;
  for (int count = 0; count < 50; ++count) {
    script.forge_message(4, 1, AddressedBatch{.leader = 0, .tail = batch->encoded});
    script.run_for(20ms);
  }
  LEMARK_REQUIRE(script.get_status(0).last_index == last_index + 2);
}

}  // namespace lemark::simulation
