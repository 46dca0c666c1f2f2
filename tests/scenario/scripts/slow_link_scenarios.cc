// Links that need longer for one message than any timeout, or that carry little more than the load.

#include "scenario/scripts/script.h"

namespace lemark::simulation {
namespace {

constexpr size_t load_payload_bytes = 4000;
constexpr Duration load_interval = 10ms;
constexpr uint64_t load_bytes_per_second = 420'000;

Duration get_time(Script& script) { return script.get_cluster().get_context().get_time(); }

// The payloads do not compress.
SharedBatch make_random_batch(Script& script, size_t transfer_count, size_t payload_bytes = 50'000) {
  SimulationContext& context = script.get_cluster().get_context();
  std::vector<TestTransfer> transfers(transfer_count);
  for (TestTransfer& transfer : transfers) {
    transfer.reference = std::to_string(context.get_random().draw_number());
    transfer.created_at = context.get_wall_time();
    transfer.amount_minor = 1;
    transfer.payload.resize(payload_bytes);
    for (char& byte : transfer.payload) byte = static_cast<char>(context.get_random().draw_number());
  }
  return make_test_batch("bank01", transfers);
}

bool run_until(Script& script, Duration timeout, const std::function<bool()>& condition) {
  return script.get_cluster().get_context().run_until(condition, timeout);
}

void start_direct_cluster(Script& script, size_t replica_count) {
  script.get_options().replica.topology = Topology::direct;
  script.start_cluster(replica_count);
}

// Commits a batch of 1 MB through `origin`, and requires that r0 stays the leader and nothing is repeated.
void commit_large_batch(Script& script, ReplicaId origin) {
  const Term term = script.get_status(0).term;
  const auto record = script.submit_batch(origin, make_random_batch(script, 20), /*may_forward=*/true);
  LEMARK_REQUIRE(run_until(script, 30s, [&] { return record->has_receipts(); }));
  LEMARK_REQUIRE(script.get_status(0).term == term);
  LEMARK_REQUIRE(script.get_counter("subscription_stalled") + script.get_counter("leader_distrusted") +
                     script.get_counter("complaint_sent") ==
                 0);
}

// Returns the uplink of r0.
Bottleneck& limit_all_uplinks(Script& script, uint64_t bytes_per_second) {
  for (const ReplicaId replica : list_replica_ids(script.get_cluster().get_replicas() & ~make_set({0})))
    script.get_network().add_bottleneck(make_set({replica}), all_replicas, bytes_per_second);
  return script.get_network().add_bottleneck(make_set({0}), all_replicas, bytes_per_second);
}

// r0 sends a frame slowly to `receivers`, although every other link is fast.
void require_replacement_of_slow_leader(Script& script, ReplicaSet receivers, uint64_t bytes_per_second) {
  Bottleneck& uplink = script.get_network().add_bottleneck(make_set({0}), receivers, bytes_per_second);
  script.submit_batch(0, make_random_batch(script, 20));
  LEMARK_REQUIRE(
      run_until(script, 6s, [&] { return script.get_cluster().find_leader(~make_set({0})) != no_replica; }));
  uplink.set_rate(1'000'000'000);
}

// The leader r0 claims slow links from all, and ignores `batch`.
void require_receipts_despite_false_notices(Script& script, const SharedBatch& batch, Duration timeout) {
  script.drop_messages<BatchGroup, AddressedBatch>(all_replicas, make_set({0}));
  const Duration deadline = get_time(script) + timeout;
  const auto record = script.submit_batch(1, batch, /*may_forward=*/true);
  while (!record->has_receipts()) {
    LEMARK_REQUIRE(get_time(script) < deadline);
    for (const ReplicaId peer : {1, 2})
      script.forge_message(0, peer, BacklogNotice{.slow_senders = all_replicas});
    script.run_for(100ms);
  }
}

void start_cluster_with_blocks(Script& script) {
  script.get_options().replica.min_sharing_bytes_per_second = 0;
  start_direct_cluster(script, 7);
}

// The origins are r1 and r2.
void run_load(Script& script, Duration duration) {
  for (int64_t number = 0; number < duration / load_interval; ++number) {
    script.submit_batch(1 + get_time(script) / load_interval % 2,
                        make_random_batch(script, 1, load_payload_bytes),
                        /*may_forward=*/true);
    script.run_for(load_interval);
  }
}

// Cuts `replicas` off for 2 s, and requires that they catch up under the load and then stay up to date.
void require_catch_up_under_load(Script& script, ReplicaSet replicas) {
  run_load(script, 1s);
  script.crash_replicas(replicas, CrashKind::kill);
  run_load(script, 2s);
  script.start_processes(replicas);
  run_load(script, 10s);
  for (int count = 0; count < 10; ++count) {
    run_load(script, 500ms);
    for (const ReplicaId replica : list_replica_ids(replicas))
      LEMARK_REQUIRE(script.get_status(replica).commit_index + 30 > script.get_status(1).commit_index);
  }
}

void start_snapshot_cluster(Script& script, uint64_t catch_up_entry_count) {
  ReplicaOptions& options = script.get_options().replica;
  options.snapshots = {.interval_entry_count = 4000, .catch_up_entry_count = catch_up_entry_count};
  start_direct_cluster(script, 3);
}

void wait_for_certified_snapshot(Script& script) {
  script.wait_until([&] { return script.get_counter("snapshot_certified") > 0; });
  script.run_for(1s);
}

}  // namespace

// The frame needs 15 s, which exceeds the commit timeouts of the leader and of the followers.
LEMARK_SCENARIO(large_frame_commits_over_slow_uplinks, 2) {
  start_direct_cluster(script, 7);
  const Bottleneck& uplink = limit_all_uplinks(script, 400'000);
  commit_large_batch(script, 0);
  LEMARK_REQUIRE(uplink.get_enqueued_bytes() < 6'500'000);
}

// Each frame needs 50 s. With seed 2, the downlinks are slow instead.
LEMARK_SCENARIO(repeated_large_frames_on_slow_links_depose_no_leader, 2) {
  start_direct_cluster(script, 3);
  const Term term = script.get_status(0).term;
  std::vector<Bottleneck*> links;
  for (const ReplicaSet replica : {make_set({0}), make_set({1}), make_set({2})}) {
    links.push_back(script.get_options().seed == 1
                        ? &script.get_network().add_bottleneck(replica, all_replicas, 40'000)
                        : &script.get_network().add_bottleneck(all_replicas, replica, 20'000));
  }
  for (int count = 0; count < 3; ++count) {
    const auto large = script.submit_batch(0, make_random_batch(script, 20));
    script.run_for(1s);
    const auto first_small = script.submit_batch(1, script.make_batch(), /*may_forward=*/true);
    const auto second_small = script.submit_batch(2, script.make_batch(), /*may_forward=*/true);
    LEMARK_REQUIRE(run_until(script, 70s, [&] {
      return large->has_receipts() && first_small->has_receipts() && second_small->has_receipts();
    }));
  }
  LEMARK_REQUIRE(script.get_status(0).term == term && script.get_counter("complaint_sent") == 0);
  LEMARK_REQUIRE(script.get_counter("broadcast_probe_sent") > 0 &&
                 script.get_counter("subscription_stalled") == 0);
  for (Bottleneck* link : links) link->set_rate(1'000'000'000);
}

// As on a full link that drops packets, the frame pauses for 1.5 s at a time.
LEMARK_SCENARIO(pauses_within_a_slow_frame_cause_no_second_copy, 2) {
  start_direct_cluster(script, 3);
  Bottleneck& uplink = limit_all_uplinks(script, 400'000);
  const auto record = script.submit_batch(0, make_random_batch(script, 20));
  for (int count = 0; count < 3; ++count) {
    script.run_for(1s);
    uplink.set_rate(1365);
    script.run_for(1500ms);
    uplink.set_rate(400'000);
  }
  LEMARK_REQUIRE(run_until(script, 3s, [&] { return record->has_receipts(); }));
  LEMARK_REQUIRE(script.get_counter("subscription_stalled") + script.get_counter("complaint_sent") == 0);
}

// Each upload needs 50 s.
LEMARK_SCENARIO(long_uploads_of_all_origins_depose_no_leader, 2) {
  start_direct_cluster(script, 3);
  std::vector<std::shared_ptr<const SubmitRecord>> records;
  for (const ReplicaId origin : {1, 2}) {
    script.get_network().add_bottleneck(make_set({origin}), all_replicas, 20'000);
    records.push_back(script.submit_batch(origin, make_random_batch(script, 20), /*may_forward=*/true));
  }
  LEMARK_REQUIRE(
      run_until(script, 60s, [&] { return std::ranges::all_of(records, &SubmitRecord::has_receipts); }));
  LEMARK_REQUIRE(script.get_counter("complaint_sent") == 0);
}

LEMARK_SCENARIO(leader_that_imitates_a_slow_link_is_replaced_within_six_seconds, 3) {
  start_direct_cluster(script, 7);
  require_replacement_of_slow_leader(script, all_replicas, 400'000);
}

// The three slow followers are no majority, but every majority needs one.
LEMARK_SCENARIO(leader_that_trickles_to_a_blocking_minority_is_replaced, 2) {
  start_direct_cluster(script, 7);
  script.crash_replicas(make_set({6}));
  require_replacement_of_slow_leader(script, make_set({3, 4, 5}), 200'000);
}

// r6 alone has a fast uplink, or makes its probes look fast.
LEMARK_SCENARIO(one_fast_follower_deposes_no_leader, 2) {
  start_direct_cluster(script, 7);
  for (ReplicaId replica = 0; replica < 6; ++replica)
    script.get_network().add_bottleneck(make_set({replica}), all_replicas, 400'000);
  commit_large_batch(script, 0);
}

// r0 is as fast as any replica, but sends only frames that no subscription asked for.
LEMARK_SCENARIO(leader_that_fills_its_uplink_with_useless_messages_is_replaced, 1) {
  start_direct_cluster(script, 3);
  Bottleneck& uplink = limit_all_uplinks(script, 8'000'000);
  const Stamp stamp = script.get_cluster().get_trace_monitor().get_last_stamp(0);
  auto [bytes, tail] = encode_envelope({stamp, FrameDelivery{.tail = SharedBytes(Bytes(1'000'000))}});
  bytes.insert(bytes.end(), tail.data(), tail.data() + tail.size());
  const SharedBytes message(std::move(bytes));
  for (int count = 0; count < 100; ++count) {
    for (const ReplicaId peer : {1, 2}) uplink.enqueue_packet({0, peer, Channel::frames, message});
  }
  script.submit_batch(0, script.make_batch());
  LEMARK_REQUIRE(run_until(script, 15s, [&] {
    return script.get_cluster().find_leader(make_set({1, 2})) != no_replica;
  }));
  uplink.set_rate(1'000'000'000);
}

LEMARK_SCENARIO(origin_sends_large_batch_once_over_slow_links, 2) {
  start_direct_cluster(script, 3);
  const Bottleneck& origin_uplink = script.get_network().add_bottleneck(make_set({1}), all_replicas, 100'000);
  for (const ReplicaId replica : {0, 2})
    script.get_network().add_bottleneck(make_set({replica}), all_replicas, 200'000);
  commit_large_batch(script, 1);
  // Each follower has broadcast one probe.
  LEMARK_REQUIRE(script.get_counter("broadcast_probe_sent") == 2);
  LEMARK_REQUIRE(origin_uplink.get_enqueued_bytes() < 1'100'000 + 2 * (64 << 10));
}

// Each group is small and arrives quickly, but waits for seconds behind the earlier ones.
LEMARK_SCENARIO(long_queues_on_the_uplinks_of_all_origins_depose_no_leader, 2) {
  start_direct_cluster(script, 3);
  Bottleneck& first_uplink = script.get_network().add_bottleneck(make_set({1}), all_replicas, 40'000);
  Bottleneck& second_uplink = script.get_network().add_bottleneck(make_set({2}), all_replicas, 40'000);
  for (int count = 0; count < 700; ++count) {
    for (const ReplicaId origin : {1, 2})
      script.submit_batch(origin, make_random_batch(script, 1, 400), /*may_forward=*/true);
    script.run_for(5ms);
  }
  script.run_for(20s);
  LEMARK_REQUIRE(script.get_counter("leader_ignored_clients") == 0);
  for (Bottleneck* uplink : {&first_uplink, &second_uplink}) uplink->set_rate(1'000'000'000);
}

LEMARK_SCENARIO(shared_block_commits_over_slow_links, 2) {
  start_cluster_with_blocks(script);
  limit_all_uplinks(script, 600'000);
  commit_large_batch(script, 1);
}

// r1 has the frame at once, and must not conclude that the leader withholds the commit.
LEMARK_SCENARIO(commit_waits_for_the_only_slow_voter_of_a_majority, 2) {
  start_direct_cluster(script, 5);
  script.crash_replicas(make_set({3, 4}));
  script.get_network().add_bottleneck(all_replicas, make_set({2}), 80'000);
  commit_large_batch(script, 0);
}

LEMARK_SCENARIO(leader_that_trickles_few_bytes_is_replaced_like_a_mute_one, 2) {
  start_direct_cluster(script, 3);
  Bottleneck& uplink = script.get_network().add_bottleneck(make_set({0}), all_replicas, 1000);
  script.submit_batch(0, make_random_batch(script, 20));
  LEMARK_REQUIRE(run_until(script, 5s, [&] {
    return script.get_cluster().find_leader(make_set({1, 2})) != no_replica;
  }));
  uplink.set_rate(1'000'000'000);
}

// Each frame arrives within 3 s and commits, so only the sum of the delays shows the fault.
LEMARK_SCENARIO(leader_that_trickles_one_frame_after_another_is_replaced, 2) {
  start_direct_cluster(script, 3);
  const Term term = script.get_status(0).term;
  Bottleneck& uplink = script.get_network().add_bottleneck(make_set({0}), all_replicas, 50'000);
  const Duration start_time = get_time(script);
  int commit_count = 0;
  for (; script.get_status(1).term == term; ++commit_count) {
    const auto record = script.submit_batch(0, make_random_batch(script, 1));
    run_until(script, 3s, [&] { return record->final_update || script.get_status(1).term != term; });
    LEMARK_REQUIRE(get_time(script) - start_time < 8s);
  }
  LEMARK_REQUIRE(commit_count > 1);
  script.wait_until([&] { return script.get_cluster().find_leader(make_set({1, 2})) != no_replica; });
  uplink.set_rate(1'000'000'000);
}

// The ledger is idle, and r1 sends every peer one frame after another, each for 5 s.
LEMARK_SCENARIO(follower_that_trickles_to_all_peers_deposes_no_leader, 2) {
  start_direct_cluster(script, 5);
  Bottleneck& uplink = script.get_network().add_bottleneck(make_set({1}), all_replicas, 200'000);
  const Stamp stamp = script.get_cluster().get_trace_monitor().get_last_stamp(1);
  auto [message, tail] = encode_envelope({stamp, FrameDelivery{.tail = SharedBytes(Bytes(250'000))}});
  message.insert(message.end(), tail.data(), tail.data() + tail.size());
  for (int count = 0; count < 12; ++count) {
    for (const ReplicaId peer : {0, 2, 3, 4})
      uplink.enqueue_packet({1, peer, Channel::frames, SharedBytes(Bytes(message))});
  }
  script.run_for(55s);
  LEMARK_REQUIRE(script.get_counter("complaint_sent") == 0 && script.get_status(0).role == "leader");
  uplink.set_rate(1'000'000'000);
}

// After each slow frame of 4 s, small ones commit promptly for 10 s.
LEMARK_SCENARIO(leader_that_alternates_trickling_and_commits_is_replaced, 2) {
  start_direct_cluster(script, 3);
  const Term term = script.get_status(0).term;
  Bottleneck& uplink = script.get_network().add_bottleneck(make_set({0}), all_replicas, 50'000);
  const auto has_term_ended = [&] { return script.get_status(1).term != term; };
  for (int round = 0; !has_term_ended(); ++round) {
    LEMARK_REQUIRE(round < 4);
    const auto record = script.submit_batch(0, make_random_batch(script, 2));
    run_until(script, 20s, [&] { return record->final_update || has_term_ended(); });
    for (int count = 0; count < 20 && !has_term_ended(); ++count) {
      script.submit_batch(0, script.make_batch());
      script.run_for(500ms);
    }
  }
  uplink.set_rate(1'000'000'000);
}

LEMARK_SCENARIO(false_backlog_notice_does_not_delay_complaints_about_a_small_batch, 2) {
  start_direct_cluster(script, 3);
  require_receipts_despite_false_notices(script, script.make_batch(), 8s);
}

LEMARK_SCENARIO(false_backlog_notice_delays_complaints_about_a_large_batch_within_the_limit, 2) {
  start_direct_cluster(script, 3);
  require_receipts_despite_false_notices(script, make_random_batch(script, 2), 8s);
}

// The frames of the first subscription occupy the link for 8 s.
LEMARK_SCENARIO(follower_waits_behind_the_frames_of_its_earlier_subscription, 2) {
  start_direct_cluster(script, 3);
  script.crash_replicas(make_set({2}));
  for (int count = 0; count < 400; ++count) script.commit_batch(make_random_batch(script, 1, 2000));
  const Bottleneck& link = script.get_network().add_bottleneck(all_replicas, make_set({2}), 120'000);
  script.start_processes(make_set({2}));
  script.wait_until([&] { return link.get_enqueued_bytes() > 800'000; });
  script.get_host(2).post_call([](Replica& replica) { replica.handle_disconnect(0); });
  LEMARK_REQUIRE(run_until(
      script, 25s, [&] { return script.get_status(2).commit_index == script.get_status(0).commit_index; }));
  LEMARK_REQUIRE(script.get_counter("subscription_stalled") == 0);
}

LEMARK_SCENARIO(follower_with_little_spare_bandwidth_catches_up_under_load, 2) {
  start_cluster_with_blocks(script);
  script.get_network().add_bottleneck(all_replicas, make_set({6}), load_bytes_per_second * 8 / 5);
  require_catch_up_under_load(script, make_set({6}));
}

LEMARK_SCENARIO(site_catches_up_under_load_although_the_leader_has_a_slow_uplink, 2) {
  start_cluster_with_blocks(script);
  script.get_network().add_bottleneck(make_set({0}), all_replicas, load_bytes_per_second * 5 / 2);
  require_catch_up_under_load(script, make_set({4, 5, 6}));
}

// From the leader, which is its first source, the lag of r4 would shrink at each check, and last for 20 s.
LEMARK_SCENARIO(follower_leaves_the_leader_once_others_have_caught_up_from_peers, 2) {
  start_cluster_with_blocks(script);
  script.get_network().add_bottleneck(make_set({0}), make_set({4}), load_bytes_per_second * 6 / 5);
  script.get_network().add_bottleneck(make_set({0}), make_set({5, 6}), load_bytes_per_second);
  require_catch_up_under_load(script, make_set({4, 5, 6}));
}

// r1 is the first source of r6. It then sends its frames slowly, and claims to lag.
LEMARK_SCENARIO(follower_leaves_a_source_that_claims_to_lag, 2) {
  start_cluster_with_blocks(script);
  script.crash_replicas(make_set({5, 6}), CrashKind::kill);
  run_load(script, 2s);
  script.get_network().add_bottleneck(make_set({0}), make_set({5, 6}), load_bytes_per_second * 2);
  Bottleneck& link =
      script.get_network().add_bottleneck(make_set({1}), make_set({6}), load_bytes_per_second / 4);
  script.start_processes(make_set({5, 6}));
  run_load(script, 1s);
  for (int count = 0; count < 35; ++count) {
    script.forge_message(1, 6, BacklogNotice{.is_lagging = true});
    run_load(script, 100ms);
  }
  LEMARK_REQUIRE(script.get_status(6).commit_index + 30 > script.get_status(0).commit_index);
  link.set_rate(1'000'000'000);
}

// The first source of r5 is the leader, and that of r6 is r1.
LEMARK_SCENARIO(lagging_followers_leave_sources_that_send_too_slowly, 2) {
  start_cluster_with_blocks(script);
  script.crash_replicas(make_set({5, 6}), CrashKind::kill);
  run_load(script, 2s);
  script.get_network().add_bottleneck(make_set({0, 1}), make_set({6}), load_bytes_per_second / 2);
  script.get_network().add_bottleneck(make_set({0}), make_set({5}), load_bytes_per_second / 2);
  script.start_processes(make_set({5, 6}));
  ReplicaSet caught_up_replicas = 0;
  for (int count = 0; count < 700; ++count) {
    run_load(script, load_interval);
    for (const ReplicaId replica : {5, 6}) {
      if (script.get_status(replica).commit_index + 30 > script.get_status(1).commit_index)
        caught_up_replicas |= to_replica_set(replica);
    }
  }
  LEMARK_REQUIRE(caught_up_replicas == make_set({5, 6}));
}

LEMARK_SCENARIO(snapshot_arrives_over_a_slow_link_without_repeated_chunks, 2) {
  start_snapshot_cluster(script, /*catch_up_entry_count=*/100);
  script.crash_replicas(make_set({2}));
  for (int count = 0; count < 5; ++count) script.commit_batch(script.make_batch(1000));
  wait_for_certified_snapshot(script);
  script.get_network().add_bottleneck(all_replicas, make_set({2}), 30'000);
  script.drop_messages<Subscribe>(make_set({2}));
  script.start_processes(make_set({2}));
  LEMARK_REQUIRE(run_until(script, 30s, [&] { return script.get_status(2).commit_index >= 4000; }));
  std::set<std::pair<PieceId, uint64_t>> requested_chunks;
  for (const Packet& packet : script.get_network().get_sent_packets()) {
    if (!is_message<ChunkRequest>(packet)) continue;
    const auto request = std::get<ChunkRequest>(decode_envelope(packet.bytes).message);
    LEMARK_REQUIRE(requested_chunks.emplace(request.piece, request.offset).second);
  }
  LEMARK_REQUIRE(!requested_chunks.empty() && script.get_counter("snapshot_transfer_failed") == 0);
}

// Without payloads, the pieces that a snapshot changes are larger than the frames that it skips. The link
// has 1.5 or 2 times the bandwidth of the log.
LEMARK_SCENARIO(catch_up_ends_on_any_link_that_is_faster_than_the_log, 2) {
  script.get_options().replica.snapshots = {.interval_entry_count = 300, .catch_up_entry_count = 500};
  start_direct_cluster(script, 3);
  const auto run_small_load = [&](Duration duration) {
    for (int64_t number = 0; number < duration / 50ms; ++number) {
      script.submit_batch(0, script.make_batch(20));
      script.run_for(50ms);
    }
  };
  Bottleneck& link = script.get_network().add_bottleneck(all_replicas, make_set({2}), 1'000'000'000);
  run_small_load(2s);
  const uint64_t log_bytes_per_second = link.get_enqueued_bytes() / 2;
  script.crash_replicas(make_set({2}), CrashKind::kill);
  run_small_load(2s);
  link.set_rate(log_bytes_per_second * (3 + script.get_options().seed % 2) / 2);
  script.start_processes(make_set({2}));
  for (int second = 0; script.get_status(2).commit_index + 200 < script.get_status(0).commit_index;
       ++second) {
    require_condition(second < 120, "r2 is still behind after {} snapshots",
                      script.get_counter("snapshot_installed"));
    run_small_load(1s);
  }
  LEMARK_REQUIRE(script.get_counter("snapshot_installed") <= 1);
  link.set_rate(1'000'000'000);
}

LEMARK_SCENARIO(follower_leaves_a_relay_with_a_slow_link, 2) {
  script.start_cluster(5);
  script.crash_replicas(make_set({2, 3}));
  script.run_for(4s);
  script.get_network().add_bottleneck(make_set({1}), make_set({4}), 30'000);
  const auto record = script.submit_batch(0, make_random_batch(script, 20));
  LEMARK_REQUIRE(run_until(script, 3s, [&] { return record->has_receipts(); }));
}

// r4 leaves its relay r1 once, and then waits for the frame, which needs 10 s per copy.
LEMARK_SCENARIO(follower_with_a_slow_downlink_does_not_alternate_between_relay_and_leader, 2) {
  script.start_cluster(5);
  script.crash_replicas(make_set({2, 3}));
  script.run_for(4s);
  const Bottleneck& link = script.get_network().add_bottleneck(all_replicas, make_set({4}), 100'000);
  for (const Duration timeout : {25s, 12s}) {
    const auto record = script.submit_batch(0, make_random_batch(script, 20));
    LEMARK_REQUIRE(run_until(script, timeout, [&] { return record->has_receipts(); }));
  }
  LEMARK_REQUIRE(link.get_enqueued_bytes() < 3'300'000);
}

LEMARK_SCENARIO(origin_bypasses_its_slow_link_to_the_leader, 2) {
  start_direct_cluster(script, 3);
  script.get_network().add_bottleneck(make_set({1}), make_set({0}), 20'000);
  const auto record = script.submit_batch(1, make_random_batch(script, 20), /*may_forward=*/true);
  LEMARK_REQUIRE(run_until(script, 3s, [&] { return record->has_receipts(); }));
}

// The group needs at least 66 s, and its copies arrive later still.
LEMARK_SCENARIO(abandoned_batch_expires_in_transit, 2) {
  start_direct_cluster(script, 3);
  for (const ReplicaId peer : {0, 2})
    script.get_network().add_bottleneck(make_set({1}), make_set({peer}), 15'000);
  script.drop_messages<Complaint>(all_replicas);
  const SharedBatch batch = make_random_batch(script, 20);
  const auto record = script.submit_batch(1, batch, /*may_forward=*/true);
  script.run_for(2s);
  record->cancel_request();
  script.run_for(150s);
  LEMARK_REQUIRE(script.get_status(0).commit_index < 20);
}

// The uplink carries the batches once in 15 s, and to every peer in 90 s.
LEMARK_SCENARIO(origin_with_a_slow_uplink_stops_sharing_blocks, 2) {
  script.get_options().replica.min_sharing_bytes_per_second = ReplicaOptions().min_sharing_bytes_per_second;
  script.start_cluster(7);
  script.get_network().add_bottleneck(make_set({2}), all_replicas, 500'000);
  std::vector<std::shared_ptr<const SubmitRecord>> records(250);
  for (auto& record : records)
    record = script.submit_batch(2, make_random_batch(script, 1, 30'000), /*may_forward=*/true);
  LEMARK_REQUIRE(
      run_until(script, 60s, [&] { return std::ranges::all_of(records, &SubmitRecord::has_receipts); }));
  LEMARK_REQUIRE(script.get_counter("leader_ignored_clients") == 0);
}

// r1 is the preferred source of r2, because it does not lead.
LEMARK_SCENARIO(snapshot_transfer_leaves_a_slow_source_for_a_fast_one, 2) {
  start_snapshot_cluster(script, /*catch_up_entry_count=*/100);
  script.crash_replicas(make_set({2}));
  for (int count = 0; count < 5; ++count) script.commit_batch(script.make_batch(1000));
  wait_for_certified_snapshot(script);
  script.get_network().add_bottleneck(make_set({1}), make_set({2}), 10'000);
  script.drop_messages<Subscribe>(make_set({2}));
  script.start_processes(make_set({2}));
  LEMARK_REQUIRE(run_until(script, 5s, [&] { return script.get_status(2).commit_index >= 4000; }));
}

// r0 is the first peer of the backfill.
LEMARK_SCENARIO(backfill_leaves_a_slow_peer_for_a_fast_one, 2) {
  start_snapshot_cluster(script, /*catch_up_entry_count=*/100);
  script.crash_replicas(make_set({2}));
  script.commit_batch(make_random_batch(script, 20));
  for (int count = 0; count < 5; ++count) script.commit_batch(script.make_batch(1000));
  wait_for_certified_snapshot(script);
  script.get_network().add_bottleneck(make_set({0}), make_set({2}), 50'000);
  script.drop_messages<Subscribe>(make_set({2}));
  script.start_processes(make_set({2}));
  script.wait_until([&] { return script.get_status(2).history.missing_entry_count > 0; });
  script.clear_message_rules();
  LEMARK_REQUIRE(
      run_until(script, 8s, [&] { return script.get_status(2).history.missing_entry_count == 0; }));
}

// Each frame has a retry, and version 3, in which nothing signs that. r0 is the source of r3, and r1, which
// replies every 700 ms, is its next peer.
LEMARK_SCENARIO(backfill_asks_a_slow_peer_last_for_confirmations, 2) {
  script.get_options().replica.history.segment_entry_count = 16;
  script.get_options().replica.snapshots = {.interval_entry_count = 4000, .catch_up_entry_count = 100};
  script.get_options().replica.topology = Topology::direct;
  script.start_replicas(4);
  for (const ReplicaId replica : {0, 1, 2, 3})
    script.get_host(replica).set_outdated_peers(make_set({2}), guarded_format_version);
  script.elect_leader(0);
  script.commit_transfer();
  script.wait_until_converged();
  script.crash_replicas(make_set({3}));
  for (int count = 0; count < 200; ++count) {
    const TestTransfer transfer{.reference = std::to_string(count),
                                .created_at = script.get_cluster().get_context().get_wall_time()};
    script.commit_batch(make_test_batch("bank01", {transfer, transfer}));
  }
  wait_for_certified_snapshot(script);
  script.drop_messages<Subscribe>(make_set({3}));
  script.start_processes(make_set({3}));
  script.wait_until([&] { return script.get_status(3).history.missing_entry_count > 0; });
  script.clear_message_rules();
  script.hold_messages<HistoryReply>(make_set({1}));
  size_t slow_reply_count = 0;
  for (int round = 0; script.get_status(3).history.missing_entry_count > 0; ++round) {
    LEMARK_REQUIRE(round < 30);
    script.run_for(700ms);
    for (const Packet& packet : script.get_network().take_held_packets()) {
      ++slow_reply_count;
      script.forge_message(1, 3, decode_envelope(packet.bytes).message);
    }
  }
  require_condition(slow_reply_count > 0 && slow_reply_count <= 10, "r1 was asked {} times",
                    slow_reply_count);
}

// As under heavy packet loss, no connection lasts long enough for a message of over 20 KB.
LEMARK_SCENARIO(snapshot_arrives_although_large_chunks_are_always_cut_off, 2) {
  start_snapshot_cluster(script, /*catch_up_entry_count=*/100);
  script.crash_replicas(make_set({2}));
  for (int count = 0; count < 5; ++count) script.commit_batch(script.make_batch(1000));
  wait_for_certified_snapshot(script);
  script.get_network().add_bottleneck(all_replicas, make_set({2}), 200'000);
  script.get_network().set_filter([](const Packet& packet) {
    const bool is_lost = is_message<Subscribe>(packet) ? packet.sender == 2 : packet.bytes.size() > 20'000;
    return is_lost ? FilterAction::drop : FilterAction::deliver;
  });
  script.start_processes(make_set({2}));
  LEMARK_REQUIRE(run_until(script, 60s, [&] { return script.get_status(2).commit_index >= 4000; }));
  LEMARK_REQUIRE(script.get_counter("snapshot_transfer_failed") > 0);
  script.get_network().set_filter(nullptr);
}

// As under heavy packet loss, the link is silent for 3 s after every 8 chunks, which are less than a piece.
LEMARK_SCENARIO(snapshot_arrives_over_a_link_that_is_often_silent, 3) {
  script.get_options().replica.snapshots = {.interval_entry_count = 4000, .catch_up_entry_count = 100};
  script.get_options().replica.snapshots.chunk_bytes = 4 << 10;
  start_direct_cluster(script, 3);
  script.crash_replicas(make_set({2}));
  for (int count = 0; count < 5; ++count) script.commit_batch(script.make_batch(1000));
  wait_for_certified_snapshot(script);
  SimulationContext& context = script.get_cluster().get_context();
  script.get_network().set_filter(
      [&context, chunk_count = 0, end_time = Duration()](const Packet& packet) mutable {
        if (is_message<Subscribe>(packet) && packet.sender == 2) return FilterAction::drop;
        if (!is_message<SnapshotChunk>(packet)) return FilterAction::deliver;
        if (context.get_time() < end_time) return FilterAction::drop;
        if (++chunk_count % 8 == 0) end_time = context.get_time() + 3s;
        return FilterAction::deliver;
      });
  script.start_processes(make_set({2}));
  LEMARK_REQUIRE(run_until(script, 120s, [&] { return script.get_counter("snapshot_installed") > 0; }));
  script.get_network().set_filter(nullptr);
}

LEMARK_SCENARIO(follower_fetches_no_snapshot_while_its_next_frame_arrives, 2) {
  start_snapshot_cluster(script, /*catch_up_entry_count=*/1'000'000);
  script.get_network().add_bottleneck(all_replicas, make_set({2}), 100'000);
  script.commit_batch(make_random_batch(script, 20));
  for (int count = 0; count < 5; ++count) script.commit_batch(script.make_batch(1000));
  wait_for_certified_snapshot(script);
  script.wait_until_converged();
  LEMARK_REQUIRE(script.get_counter("snapshot_piece_fetched") == 0);
}

// One reply needs 20 s, which exceeds the longest timeout of a request.
LEMARK_SCENARIO(history_is_backfilled_over_a_slow_link, 2) {
  start_snapshot_cluster(script, /*catch_up_entry_count=*/100);
  script.crash_replicas(make_set({2}));
  script.commit_batch(make_random_batch(script, 20));
  for (int count = 0; count < 5; ++count) script.commit_batch(script.make_batch(1000));
  wait_for_certified_snapshot(script);
  script.get_network().add_bottleneck(all_replicas, make_set({2}), 50'000);
  script.drop_messages<Subscribe>(make_set({2}));
  script.start_processes(make_set({2}));
  script.wait_until([&] { return script.get_status(2).history.missing_entry_count > 0; });
  script.clear_message_rules();
  LEMARK_REQUIRE(
      run_until(script, 40s, [&] { return script.get_status(2).history.missing_entry_count == 0; }));
}

}  // namespace lemark::simulation
