#include "scenario/scripts/three_sites.h"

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

LEMARK_SCENARIO(first_read_on_bare_majority_does_not_wait, 3) {
  script.start_cluster(7);
  script.crash_replicas(make_set({4, 5, 6}));
  for (int count = 0; count < 3; ++count) {
    script.run_for(2s);
    const Duration start_time = script.get_cluster().get_context().get_time();
    LEMARK_REQUIRE(script.read_settled_count(1) == 1);
    require_latency_at_most(script.get_cluster().get_context().get_time() - start_time, 10ms);
  }
}

// Reads at the far site overlap each other and writes. With an even seed, the leader's site is lost first.
LEMARK_SCENARIO(concurrent_reads_take_one_round_trip, 6) {
  start_three_sites(script, 0);
  const bool is_site_lost = script.get_options().seed % 2 == 0;
  if (is_site_lost) script.crash_replicas(site_a);
  script.run_for(2s);
  const auto send_read = [&](ReplicaId replica, const std::function<void()>& record_success) {
    script.submit_batch(3, script.make_batch(), /*may_forward=*/true);
    script.get_cluster().read_balance(replica, {"bank02", "EUR"},
                                      [record_success](const Result<BalanceAnswer>& result) {
                                        if (std::holds_alternative<BalanceAnswer>(result)) record_success();
                                      });
  };
  require_latency_at_most(measure_max_latency(script, site_c, 500ms, 700us, send_read),
                          is_site_lost ? 25ms : 18ms);
  LEMARK_REQUIRE(script.get_step_count(5, Step::resume_barrier) > 0);
}

// Under load, co-signatures start the barriers. A read does not depend on them once the load has ended.
LEMARK_SCENARIO(barriers_start_with_cosignatures_under_load, 2) {
  start_three_sites(script, 0);
  const auto send_read = [&](ReplicaId replica, const std::function<void()>& record_success) {
    script.get_cluster().read_balance(replica, {"bank02", "EUR"},
                                      [record_success](const Result<BalanceAnswer>& result) {
                                        if (std::holds_alternative<BalanceAnswer>(result)) record_success();
                                      });
  };
  const auto run_load = [&](Duration duration) {
    for (Duration time{}; time < duration; time += 500us) {
      script.submit_batch(0, script.make_batch(8));
      send_read(5, [] {});
      script.run_for(500us);
    }
  };
  const auto count_steps = [&] {
    return std::pair(script.get_step_count(5, Step::start_barrier),
                     script.get_step_count(5, Step::cosign_checkpoint));
  };
  run_load(150ms);
  const auto [initial_barrier_count, initial_cosignature_count] = count_steps();
  run_load(150ms);
  const auto [barrier_count, cosignature_count] = count_steps();
  LEMARK_REQUIRE(barrier_count > initial_barrier_count);
  // An overdue co-signature allows one more. Reads arrive six times as often.
  LEMARK_REQUIRE(barrier_count - initial_barrier_count <=
                 (cosignature_count - initial_cosignature_count) * 5 / 4);
  require_latency_at_most(measure_max_latency(script, make_set({5}), 100ms, 1ms, send_read), 35ms);
}

// The replies to the first barrier predate the second transfer, and must not serve the second read.
LEMARK_SCENARIO(replies_to_earlier_barrier_serve_no_later_read, 3) {
  script.start_cluster(3);
  script.drop_messages<FrameDelivery>(all_replicas, make_set({2}));
  script.hold_messages<BarrierReply>(all_replicas);
  const auto balances = std::make_shared<std::vector<int64_t>>();
  const auto start_read = [&] {
    script.get_cluster().read_balance(2, {"bank02", "EUR"}, [balances](const Result<BalanceAnswer>& result) {
      const auto* answer = std::get_if<BalanceAnswer>(&result);
      balances->push_back(answer != nullptr ? answer->balance_minor : -1);
    });
    script.run_for(10ms);
  };
  start_read();
  const std::vector<Packet> first_replies = script.wait_for_held_packets();
  script.commit_transfer();
  start_read();
  for (const Packet& packet : first_replies) script.get_network().inject_packet(packet);
  script.run_for(200ms);
  LEMARK_REQUIRE(*balances == std::vector<int64_t>{1});
  script.heal_network();
  script.wait_until([&] { return balances->size() == 2; });
  LEMARK_REQUIRE(balances->back() == 2);
}

// A page that reaches the commit index could claim to be the end of the feed, so it needs a barrier.
LEMARK_SCENARIO(isolated_replica_answers_only_final_pages, 1) {
  script.start_cluster(3);
  const LogIndex commit_index = script.get_status(2).commit_index;
  script.get_network().isolate_group(make_set({2}));
  script.commit_transfer(make_set({0, 1}));
  for (const LogIndex last_index : {commit_index - 1, commit_index}) {
    std::optional<Result<WatchAnswer>> result;
    script.get_cluster().read_feed(2, {.member = "bank02", .last_index = last_index},
                                   [&](Result<WatchAnswer> answer) { result = std::move(answer); });
    script.wait_until([&] { return result.has_value(); });
    const auto* answer = std::get_if<WatchAnswer>(&*result);
    LEMARK_REQUIRE(last_index < commit_index ? answer != nullptr && answer->ranges.size() == 1
                                             : answer == nullptr);
  }
}

LEMARK_SCENARIO(status_of_recent_reference_needs_no_job, 2) {
  script.get_options().replica.snapshots.interval_entry_count = 200;
  script.start_cluster(3);
  script.commit_batch(script.make_batch(250));
  script.run_for(5s);
  const SharedBatch batch = script.make_batch();
  script.commit_batch(batch);
  script.wait_until_converged();
  script.get_host(1).get_queues().set_stalled(JobQueue::history, true);
  ReferenceKey key = get_reference_key(batch);
  LEMARK_REQUIRE(script.read_status(1, key) == TransferStatus::committed);
  key.created_at.reset();
  LEMARK_REQUIRE(script.read_status(1, key) == TransferStatus::committed);
}

// r0 has dropped a checkpoint that it co-signed, and gets no later one.
LEMARK_SCENARIO(replica_with_lowered_mark_answers_barrier, 1) {
  script.start_cluster(3);
  script.get_network().isolate_group(make_set({0}));
  script.append_batch(0, script.make_batch());
  script.drop_messages<CoSignature, FrameDelivery>(all_replicas);
  script.elect_leader(1);
  script.get_network().unblock_links(all_replicas, all_replicas);
  script.wait_for_step(0, Step::lower_mark);
  script.get_cluster().read_balance(1, {"bank02", "EUR"}, [](const auto&) {});
  script.wait_for_step(0, Step::answer_barrier);
}

LEMARK_SCENARIO(long_election_timeout_fails_no_read_of_a_bare_majority, 2) {
  ReplicaOptions& options = script.get_options().replica;
  options.election_timeout = 3 * options.read_timeout;
  script.start_cluster(5);
  script.crash_replicas(make_set({3, 4}), CrashKind::kill);
  LEMARK_REQUIRE(script.read_settled_count(0) == 1);
}

}  // namespace lemark::simulation
