#include "scenario/scripts/script.h"

namespace lemark::simulation {

// Only the dead leader knew the certificate behind a receipt. r1 co-signed it, so no replica may answer
// from its older commit index.
LEMARK_SCENARIO(read_waits_for_highest_cosigned_checkpoint, 5) {
  script.start_cluster(3);
  script.get_network().isolate_group(make_set({2}));
  script.drop_messages<CertificateNotice, Heartbeat, PreVoteRequest>(all_replicas);
  script.drop_messages<CoSignature>(all_replicas, ~make_set({0}));
  const EntryId id = script.commit_transfer();
  script.crash_replicas(make_set({0}));
  script.get_network().unblock_links(all_replicas, all_replicas);
  for (const ReplicaId replica : {1, 2}) {
    LEMARK_REQUIRE(script.get_status(replica).commit_index < id.index);
    LEMARK_REQUIRE(!script.read_settled_count(replica) && !script.read_status(replica, id));
  }
  script.heal_network();
  LEMARK_REQUIRE(script.read_settled_count(2) == 2);
}

// etcd issue 20418. A paused leader resumes with a read and the delayed replies to an earlier barrier.
LEMARK_SCENARIO(paused_leader_serves_no_stale_read, 5) {
  script.start_cluster(3);
  script.hold_messages<BarrierReply>(all_replicas);
  LEMARK_REQUIRE(!script.read_settled_count(0));
  const std::vector<Packet> old_replies = script.wait_for_held_packets();
  script.heal_network();
  script.get_host(0).set_paused(true);
  script.get_network().isolate_group(make_set({0}));
  script.commit_transfer(make_set({1, 2}));

  const auto answer = std::make_shared<std::optional<Result<BalanceAnswer>>>();
  script.get_cluster().read_balance(0, {"bank02", "EUR"},
                                    [answer](Result<BalanceAnswer> result) { *answer = std::move(result); });
  script.run_for(5ms);
  script.get_host(0).set_paused(false);
  script.run_for(1ms);
  for (const Packet& packet : old_replies) script.get_network().inject_packet(packet);
  script.wait_until([&] { return answer->has_value(); });
  LEMARK_REQUIRE(std::holds_alternative<Error>(answer->value()));
}

// CCF issue 3952. A new leader answers no read until it has committed its predecessor's entries.
LEMARK_SCENARIO(own_write_is_visible_across_election, 5) {
  script.start_cluster(3);
  script.drop_messages<CertificateNotice, Heartbeat>(make_set({0}));
  script.drop_messages<CoSignature>(all_replicas, ~make_set({0}));
  const EntryId id = script.commit_transfer();
  script.run_for(20ms);
  script.crash_replicas(make_set({0}));
  script.drop_messages<CoSignature>(all_replicas);
  script.elect_leader(1);
  LEMARK_REQUIRE(!script.read_status(1, id));
  script.heal_network();
  LEMARK_REQUIRE(script.read_status(1, id) == TransferStatus::committed);
}

// Without a majority a replica repeats final statuses, and gives no other.
LEMARK_SCENARIO(minority_reports_only_final_statuses, 3) {
  script.start_cluster(3);
  const EntryId committed_id = script.commit_transfer();
  script.get_network().isolate_group(make_set({0}));
  const EntryId pending_id = script.append_batch(0, script.make_batch());
  const EntryId unknown_id = script.commit_transfer(make_set({1, 2}));
  LEMARK_REQUIRE(script.read_status(0, committed_id) == TransferStatus::committed);
  LEMARK_REQUIRE(!script.read_status(0, pending_id) && !script.read_status(0, unknown_id));
}

// An ID beyond the commit index is invalid as soon as a later term has committed.
LEMARK_SCENARIO(later_term_at_lower_index_invalidates_id, 3) {
  script.start_cluster(3);
  script.get_network().isolate_group(make_set({0}));
  const EntryId first_id = script.append_batch(0, script.make_batch(100));
  script.commit_transfer(make_set({1, 2}));
  const EntryId last_id{first_id.term, first_id.index + 99};
  LEMARK_REQUIRE(script.get_status(1).commit_index < last_id.index);
  LEMARK_REQUIRE(script.read_status(1, last_id) == TransferStatus::invalid);
}

// CCF issues 2248 and 3343. The checker verifies every receipt that the reads return.
LEMARK_SCENARIO(old_receipt_verifies_after_growth_and_elections, 2) {
  script.get_options().replica.frame_cache_bytes = 4 << 10;
  script.get_options().replica.log.segment_bytes = 4 << 10;
  script.start_cluster(3);
  const EntryId id = script.commit_transfer();
  for (size_t transfer_count = 1; transfer_count <= max_batch_transfer_count; transfer_count *= 2) {
    script.commit_batch(script.make_batch(transfer_count));
    script.crash_replicas(all_replicas);
    script.start_processes(all_replicas);
    script.wait_until_converged();
    for (const ReplicaId replica : {0, 1, 2})
      LEMARK_REQUIRE(script.read_status(replica, id) == TransferStatus::committed);
  }
}

// r0 to r3 commit. r3 then denies its co-signature to r4, which lags like r5 and r6. The barrier has a
// majority, but must wait for the three correct signers, whose replies arrive later.
LEMARK_SCENARIO(false_barrier_reply_causes_no_stale_read, 3) {
  script.start_cluster(7);
  script.get_cluster().get_trace_monitor().excuse_replica(3);
  script.drop_messages<FrameDelivery>(all_replicas, make_set({4, 5, 6}));
  script.hold_messages<BarrierReply>(make_set({0, 1, 2, 3}));
  script.commit_transfer();
  const auto answer = std::make_shared<std::optional<Result<BalanceAnswer>>>();
  script.get_cluster().read_balance(4, {"bank02", "EUR"},
                                    [answer](Result<BalanceAnswer> result) { *answer = std::move(result); });
  script.run_for(10ms);
  const std::vector<Packet> replies = script.wait_for_held_packets();
  const uint64_t nonce = std::get<BarrierReply>(decode_envelope(replies.front().bytes).message).nonce;
  script.forge_message(3, 4, BarrierReply{nonce});
  script.run_for(100ms);
  for (const Packet& packet : replies) script.get_network().inject_packet(packet);
  script.run_for(500ms);
  LEMARK_REQUIRE(!answer->has_value());
  script.heal_network();
  script.wait_until([&] { return answer->has_value(); });
  LEMARK_REQUIRE(std::get<BalanceAnswer>(answer->value()).balance_minor == 2);
}

// With three of seven down, no further voter can reply. Only the first of a series of reads waits for one.
LEMARK_SCENARIO(reads_on_bare_majority_wait_only_once, 3) {
  script.start_cluster(7);
  script.crash_replicas(make_set({4, 5, 6}));
  LEMARK_REQUIRE(script.read_settled_count(1) == 1);
  const SimulationContext& context = script.get_cluster().get_context();
  const Duration start_time = context.get_time();
  for (int count = 0; count < 10; ++count) LEMARK_REQUIRE(script.read_settled_count(1) == 1);
  LEMARK_REQUIRE(context.get_time() - start_time < 50ms);
}

}  // namespace lemark::simulation
