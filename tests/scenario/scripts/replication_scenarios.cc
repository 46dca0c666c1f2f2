#include "scenario/scripts/script.h"

namespace lemark::simulation {

// Leaves r0 and r1 with a co-signed transfer of the first term that the new leader r2 lacks, and r0 down.
// r1 is still cut off. Returns the transfer's ID.
static EntryId create_divergent_follower(Script& script, const SharedBatch& batch) {
  script.get_network().isolate_group(make_set({0, 1}));
  const EntryId id = script.append_batch(0, batch);
  script.wait_for_step(1, Step::cosign_checkpoint);
  script.crash_replicas(make_set({0}));
  script.elect_leader(2);
  return id;
}

// CCF issue 5326. Only co-signatures count toward a commit, whatever indexes the other replies report.
LEMARK_SCENARIO(replies_without_cosignature_commit_nothing, 3) {
  script.start_cluster(3);
  script.drop_messages<CoSignature>(all_replicas);
  // The first heartbeat replies report entries that the followers hold, but have not co-signed.
  for (const ReplicaId follower : {1, 2})
    script.get_host(follower).get_queues().set_stalled(JobQueue::signer, true);
  const EntryId id = script.append_batch(0, script.make_batch());
  script.run_for(2 * script.get_options().replica.heartbeat_interval);
  for (const ReplicaId follower : {1, 2})
    script.get_host(follower).get_queues().set_stalled(JobQueue::signer, false);
  script.run_for(1s);
  LEMARK_REQUIRE(script.get_status(1).durable_index > id.index &&
                 script.get_status(0).commit_index < id.index);
  script.heal_network();
  script.wait_until([&] { return script.get_status(0).commit_index > id.index; });
}

// The followers commit without the leader, which lacks only their co-signatures and cannot sign itself.
LEMARK_SCENARIO(leader_that_missed_cosignatures_learns_the_certificate, 3) {
  script.start_cluster(3);
  script.get_host(0).get_queues().set_stalled(JobQueue::signer, true);
  script.drop_messages<CoSignature>(all_replicas, make_set({0}));
  const EntryId id = script.append_batch(0, script.make_batch());
  script.wait_until([&] {
    return script.get_status(1).commit_index > id.index && script.get_status(2).commit_index > id.index;
  });
  script.clear_message_rules();
  script.run_for(4 * script.get_options().replica.heartbeat_interval);
  LEMARK_REQUIRE(script.get_status(0).commit_index > id.index && script.get_status(0).term == id.term);
  script.get_host(0).get_queues().set_stalled(JobQueue::signer, false);
}

// CCF issue 6016. A stale resend must not truncate entries that do not conflict.
LEMARK_SCENARIO(stale_resend_truncates_nothing, 3) {
  script.start_cluster(5);
  script.drop_messages<CoSignature>(all_replicas);
  script.hold_messages<FrameDelivery>(make_set({0}), make_set({1}));
  script.append_batch(0, script.make_batch());
  const Packet first_frame = script.wait_for_held_packets().front();
  script.get_network().inject_packet(first_frame);
  script.clear_message_rules();
  script.drop_messages<CoSignature>(all_replicas);
  script.run_for(20ms);
  const EntryId second_id = script.append_batch(0, script.make_batch());
  script.run_for(20ms);
  script.get_network().inject_packet(first_frame);
  script.run_for(20ms);
  LEMARK_REQUIRE(script.get_status(1).durable_index > second_id.index);
  LEMARK_REQUIRE(script.get_step_count(1, Step::truncate_log) == 0);
}

// CCF issues 6016 and 8172. A follower has a stale checkpoint at the very index that the new leader
// commits. It must neither acknowledge that index nor commit its own entries.
LEMARK_SCENARIO(follower_with_stale_suffix_neither_cosigns_nor_commits_it, 5) {
  script.start_cluster(5);
  const EntryId id = create_divergent_follower(script, script.make_batch());
  script.wait_until_converged(make_set({2, 3, 4}));
  LEMARK_REQUIRE(script.get_status(2).commit_index == script.get_status(1).last_checkpoint_index);
  const uint64_t cosignature_count = script.get_step_count(1, Step::cosign_checkpoint);
  script.heal_network();
  script.drop_messages<Divergence>(all_replicas);
  script.run_for(100ms);
  script.commit_transfer();
  script.run_for(500ms);
  LEMARK_REQUIRE(script.get_status(1).leader == 2 && script.get_status(1).commit_index < id.index);
  LEMARK_REQUIRE(script.get_step_count(1, Step::cosign_checkpoint) == cosignature_count);
  script.heal_network();
  script.wait_until_converged(~make_set({0}));
  LEMARK_REQUIRE(script.read_status(1, id) == TransferStatus::invalid);
}

// CCF issue 7620. A follower acknowledges an unsigned tail after a co-signed checkpoint, and then drops the
// tail because it subscribes again. It must keep the checkpoint, and get the tail again.
LEMARK_SCENARIO(dropped_unsigned_tail_is_sent_again, 3) {
  script.get_options().replica.checkpoint_interval = 1s;
  script.get_options().replica.frame_target_bytes = 1;
  script.start_cluster(3);
  script.run_for(1s);
  script.crash_replicas(make_set({2}));
  script.drop_messages<CoSignature>(all_replicas);
  script.append_batch(0, script.make_batch());
  const EntryId id = script.append_batch(0, script.make_batch());
  script.run_for(100ms);
  LEMARK_REQUIRE(script.get_status(1).last_index == id.index &&
                 script.get_status(1).last_checkpoint_index < id.index);
  script.get_host(1).post_call([](Replica& follower) { follower.handle_disconnect(0); });
  script.wait_for_step(1, Step::truncate_log);
  LEMARK_REQUIRE(script.get_status(1).last_index == id.index - 1);
  script.heal_network();
  script.wait_until_converged(make_set({0, 1}));
  LEMARK_REQUIRE(script.read_status(1, id) == TransferStatus::committed);
}

static void require_no_receipt_while_stalled(Script& script, JobQueue queue) {
  script.start_cluster(3);
  script.get_host(1).get_queues().set_stalled(queue, true);
  script.get_host(2).get_queues().set_stalled(queue, true);
  const auto record = script.submit_batch(0, script.make_batch());
  script.run_for(500ms);
  LEMARK_REQUIRE(!record->pending.empty() && !record->final_update);
  script.get_host(1).clear_faults();
  script.wait_until([&] { return record->has_receipts(); });
  script.crash_replicas(all_replicas);
  script.start_processes(make_set({1, 2}));
  script.vouch_for_signers(make_set({1, 2}));
  script.wait_until_converged(make_set({1, 2}));
  LEMARK_REQUIRE(script.read_status(2, record->pending.front().first_id) == TransferStatus::committed);
}

// etcd issue 14370, and Jepsen's analysis of NATS 2.12.1.
LEMARK_SCENARIO(receipt_waits_for_log_sync, 5) { require_no_receipt_while_stalled(script, JobQueue::log); }

LEMARK_SCENARIO(receipt_waits_for_signer_sync, 5) {
  require_no_receipt_while_stalled(script, JobQueue::signer);
}

// The sync of a longer, divergent tail completes after a truncation. It must not make the replacement
// entries count as durable.
LEMARK_SCENARIO(late_sync_does_not_cover_replacement_entries, 5) {
  script.start_cluster(5);
  script.get_network().isolate_group(make_set({0, 1}));
  JobQueues& queues = script.get_host(1).get_queues();
  queues.set_completions_held(JobQueue::log, true);
  const EntryId id = script.append_batch(0, script.make_batch(10));
  script.run_for(20ms);
  script.crash_replicas(make_set({0}));
  script.elect_leader(2);
  script.heal_network();
  script.wait_for_step(1, Step::truncate_log);
  script.run_for(50ms);
  LEMARK_REQUIRE(script.get_status(1).last_index == id.index + 1);
  queues.set_stalled(JobQueue::log, true);
  queues.set_completions_held(JobQueue::log, false);
  script.run_for(50ms);
  LEMARK_REQUIRE(script.get_status(1).durable_index < id.index);
}

// The replica lowers its mark durably before it truncates, so after a power loss at any file call it can
// vote at once. Here it has to, because no certificate of the new term exists without it.
LEMARK_SCENARIO(mark_is_lowered_before_truncation, 12) {
  script.start_cluster(5);
  create_divergent_follower(script, script.make_batch());
  script.crash_replicas(make_set({4}));
  script.heal_network();
  script.wait_for_step(1, Step::lower_mark);
  script.get_host(1).crash_at_disk_call(script.get_options().seed - 1, CrashKind::power_loss);
  script.run_for(100ms);
  script.crash_replicas(make_set({1}));
  script.start_processes(make_set({1}));
  script.vouch_for_signers(make_set({1}));
  LEMARK_REQUIRE(script.get_status(1).role == "follower");
  script.commit_transfer();
}

// A rollback restores balances and references, so the retry is a new transfer and settles once.
LEMARK_SCENARIO(rolled_back_transfer_settles_under_another_id, 5) {
  script.start_cluster(5);
  const SharedBatch batch = script.make_batch();
  const EntryId id = create_divergent_follower(script, batch);
  script.heal_network();
  script.wait_until_converged(~make_set({0}));
  LEMARK_REQUIRE(script.read_status(1, id) == TransferStatus::invalid);
  LEMARK_REQUIRE(script.read_status(1, get_reference_key(batch)) == TransferStatus::unknown);
  LEMARK_REQUIRE(get_first_leaf(script.commit_batch(batch)).id.term > id.term);
  LEMARK_REQUIRE(script.read_status(1, get_reference_key(batch)) == TransferStatus::committed);
  LEMARK_REQUIRE(script.read_status(1, id) == TransferStatus::invalid);
  LEMARK_REQUIRE(script.read_settled_count(1) == 2);
}

// CCF issue 8293. A batch waits in the pipeline of a leader that loses its term and later leads again.
LEMARK_SCENARIO(refused_batch_does_not_enter_later_term, 3) {
  script.start_cluster(3);
  script.get_host(0).get_queues().set_stalled(JobQueue::pool, true);
  const SharedBatch batch = script.make_batch();
  const auto record = script.submit_batch(0, batch);
  script.get_network().isolate_group(make_set({0}));
  script.wait_until([&] { return record->final_update.has_value(); });
  LEMARK_REQUIRE(record->final_update->error && record->pending.empty());
  script.heal_network();
  script.wait_until_converged();
  const ReplicaId leader = script.get_cluster().find_leader();
  script.get_host(leader).post_call(
      [](Replica& replica) { replica.hand_over_leadership(0, [](const auto&) {}); });
  script.wait_until([&] { return script.get_status(0).role == "leader"; });
  script.get_host(0).clear_faults();
  script.commit_transfer();
  LEMARK_REQUIRE(script.read_status(0, get_reference_key(batch)) == TransferStatus::unknown);
}

// TigerBeetle issue 2739. r1 is the relay for r4, and a majority then needs r4.
LEMARK_SCENARIO(dead_replicas_do_not_delay_commits, 5) {
  script.start_cluster(5);
  script.crash_replicas(make_set({1, 2}));
  script.run_for(500ms);
  for (int count = 0; count < 20; ++count) {
    const auto record = script.submit_batch(0, script.make_batch(100));
    script.run_for(25ms);
    LEMARK_REQUIRE(record->has_receipts());
  }
}

// TigerBeetle issue 2635. A replica that runs half of the time catches up while writes continue.
LEMARK_SCENARIO(slow_replica_catches_up_under_load, 2) {
  script.get_options().replica.frame_cache_bytes = 8 << 10;
  script.start_cluster(3);
  script.crash_replicas(make_set({2}));
  for (int count = 0; count < 100; ++count) script.commit_batch(script.make_batch(10));
  script.start_processes(make_set({2}));
  EntryId previous_id;
  for (int count = 0; script.get_status(2).commit_index <= previous_id.index || count < 2; ++count) {
    LEMARK_REQUIRE(count < 30);
    script.get_host(2).set_paused(true);
    previous_id = script.commit_transfer();
    script.run_for(20ms);
    script.get_host(2).set_paused(false);
    script.run_for(20ms);
  }
}

// r4 takes its relay r1 for the successor, and every subscription to r1 ends at once.
LEMARK_SCENARIO(refused_subscription_to_former_relay_is_not_repeated_at_once, 3) {
  script.start_cluster(7);
  script.wait_until([&] { return script.get_counter("subscribed_to_relay") > 0; });
  script.hold_messages<Subscribe>(make_set({4}), make_set({1}));
  script.drop_messages<Heartbeat>(all_replicas, make_set({4}));
  script.run_for(5ms);
  script.forge_message(0, 4, Handover{script.get_status(0).term, 1});
  size_t subscription_count = 0;
  for (int round = 0; round < 100; ++round) {
    script.get_host(4).post_call([](Replica& replica) { replica.handle_disconnect(1); });
    script.run_for(1ms);
    subscription_count += script.get_network().take_held_packets().size();
  }
  LEMARK_REQUIRE(subscription_count > 0 && subscription_count <= 10);
  script.crash_replicas(make_set({4}));  // Otherwise it would ignore the leader for the rest of the term.
}

}  // namespace lemark::simulation
