// Origins send their blocks to every voter, and the leader's frames name them by digest.

#include "common/codec.h"
#include "common/compression.h"
#include "scenario/scripts/script.h"

namespace lemark::simulation {
namespace {

void start_sharing_cluster(Script& script) {
  script.get_options().replica.min_sharing_bytes_per_second = 0;
  script.start_cluster(7);
}

// Site 0 has the leader, r3 and r6; site 1 the origin r1 and r4; site 2 has r2 and r5.
void start_relaying_cluster(Script& script) {
  script.get_options().replica.relays_blocks = true;
  start_sharing_cluster(script);
  script.run_for(500ms);
}

void commit_through_origin(Script& script, const SharedBatch& batch) {
  const auto record = script.submit_batch(1, batch, /*may_forward=*/true);
  script.wait_until([&] { return record->has_receipts(); });
}

template <typename... Messages>
size_t count_sent_bytes(Script& script, ReplicaId sender) {
  size_t byte_count = 0;
  for (const Packet& packet : script.get_network().get_sent_packets()) {
    if (packet.sender == sender && is_message<Messages...>(packet)) byte_count += packet.bytes.size();
  }
  return byte_count;
}

void require_undisturbed_convergence(Script& script) {
  script.wait_until_converged();
  LEMARK_REQUIRE(script.get_counter("subscription_stalled") + script.get_counter("leader_distrusted") == 0);
}

// Returns a batch with an invalid signature.
SharedBatch forge_batch(Script& script) {
  const SharedBatch batch = script.make_batch();
  Bytes encoded = to_bytes(batch->encoded.get_view());
  *std::search(encoded.begin(), encoded.end(), batch->signature.begin(), batch->signature.end()) ^= 1;
  return parse_batch(SharedBytes(std::move(encoded)));
}

SharedBytes forge_block(Script& script) { return compress_batches(std::vector{forge_batch(script)}); }

// Returns a valid block of about 1 KB that decompresses to 1.8 MB.
SharedBytes make_compressible_block(int number, std::string_view member = "bank01") {
  const std::vector<TestTransfer> transfers(
      30, {.reference = std::to_string(number), .payload = std::string(max_payload_bytes, 'x')});
  return compress_batches(std::vector{make_test_batch(member, transfers)});
}

}  // namespace

LEMARK_SCENARIO(leader_and_relays_send_no_shared_block, 3) {
  start_sharing_cluster(script);
  commit_through_origin(script, script.make_batch(1000));
  require_undisturbed_convergence(script);
  LEMARK_REQUIRE(count_sent_bytes<BlockDelivery>(script, 1) > 0 &&
                 script.get_counter("block_requested") == 0);
  for (const ReplicaId source : {0, 1, 2}) LEMARK_REQUIRE(count_sent_bytes<CompactFrame>(script, source) > 0);
  // The logs hold whole frames.
  script.crash_replicas(all_replicas);
  script.start_processes(all_replicas);
  script.commit_transfer();
  LEMARK_REQUIRE(script.read_settled_count(script.get_cluster().find_leader()) == 1002);
}

LEMARK_SCENARIO(relaying_origin_sends_one_copy_per_site, 3) {
  start_relaying_cluster(script);
  for (int count = 0; count < 10; ++count) commit_through_origin(script, script.make_batch(100));
  require_undisturbed_convergence(script);
  LEMARK_REQUIRE(script.get_counter("block_relayed") == 20 && script.get_counter("block_requested") == 0);
  for (const ReplicaId relay : {2, 3, 5, 6})
    LEMARK_REQUIRE(count_sent_bytes<BlockDelivery>(script, relay) > 0);
}

LEMARK_SCENARIO(origin_avoids_silent_relay, 3) {
  start_relaying_cluster(script);
  script.get_network().isolate_group(make_set({5}));
  script.run_for(500ms);
  for (int count = 0; count < 10; ++count) commit_through_origin(script, script.make_batch());
  LEMARK_REQUIRE(script.get_counter("block_requested") == 0 && script.read_settled_count(2) == 11);
}

LEMARK_SCENARIO(forged_block_is_not_held_against_relay_or_its_other_origins, 2) {
  start_relaying_cluster(script);
  script.forge_message(6, 5, BlockDelivery{forge_block(script), /*should_relay=*/true});
  for (int count = 0; count < 4; ++count) commit_through_origin(script, script.make_batch());
  require_undisturbed_convergence(script);
  LEMARK_REQUIRE(script.get_step_count(2, Step::reject_message) == 0 &&
                 script.get_counter("block_relayed") == 9 && script.get_counter("block_requested") == 0);
}

LEMARK_SCENARIO(withholding_origin_costs_one_round_trip, 3) {
  start_sharing_cluster(script);
  script.drop_messages<BlockDelivery>(make_set({1}), ~make_set({4}));
  commit_through_origin(script, script.make_batch());
  script.wait_until_converged();
  const uint64_t request_count = script.get_counter("block_requested");
  for (int count = 0; count < 10; ++count) commit_through_origin(script, script.make_batch());
  require_undisturbed_convergence(script);
  LEMARK_REQUIRE(request_count > 0 && script.get_counter("block_requested") == request_count);
}

LEMARK_SCENARIO(forged_block_is_not_held_against_leader, 2) {
  start_sharing_cluster(script);
  script.forge_message(6, 2, BlockDelivery{forge_block(script)});
  commit_through_origin(script, script.make_batch());
  require_undisturbed_convergence(script);
  LEMARK_REQUIRE(script.get_counter("rejected_block_bad_signature") == 1);
}

LEMARK_SCENARIO(flood_of_blocks_evicts_no_other_origins_block, 1) {
  start_sharing_cluster(script);
  script.hold_messages<BatchGroup>(all_replicas);
  const auto record = script.submit_batch(1, script.make_batch(), /*may_forward=*/true);
  const Packet group = script.wait_for_held_packets().front();
  script.clear_message_rules();
  for (int count = 0; count < 24; ++count) {
    script.forge_message(6, 2, BlockDelivery{make_compressible_block(count)});
    script.run_for(1ms);
  }
  script.get_network().inject_packet(group);
  script.wait_until([&] { return record->has_receipts(); });
  require_undisturbed_convergence(script);
  LEMARK_REQUIRE(script.get_counter("block_dropped") > 0 && script.get_counter("block_requested") == 0);
}

// The leader appends a forged block of its own to one that the follower has verified.
LEMARK_SCENARIO(forged_block_beside_shared_block_is_refused, 2) {
  start_sharing_cluster(script);
  script.hold_messages<CompactFrame>(make_set({0}), make_set({2}));
  script.submit_batch(1, script.make_batch(), /*may_forward=*/true);
  auto frame = std::get<CompactFrame>(decode_envelope(script.wait_for_held_packets().front().bytes).message);
  const SharedBytes forged = forge_block(script);
  Bytes rest = to_bytes(frame.tail.get_view());
  rest.insert(rest.begin() + frame.batches_offset, forged.data(), forged.data() + forged.size());
  const Bytes length = encode_fields(static_cast<uint32_t>(frame.blocks.front().size + forged.size()));
  std::ranges::copy_backward(length, rest.begin() + frame.batches_offset);
  frame.tail = SharedBytes(std::move(rest));
  script.forge_message(0, 2, frame);
  script.run_for(50ms);
  LEMARK_REQUIRE(script.get_counter("rejected_frame_bad_signature") == 1);
}

// Followers refuse a reference to so small a block, and would hold it against the leader.
LEMARK_SCENARIO(block_without_batches_enters_no_frame, 2) {
  start_sharing_cluster(script);
  script.get_host(0).get_queues().set_stalled(JobQueue::pool, true);
  const SharedBytes empty_block = compress_bytes({}, /*level=*/1);
  for (uint64_t sequence = 0; sequence < 8; sequence += 2) {
    script.forge_message(6, 0, BatchGroup{1, sequence, {}, /*is_shared=*/true, empty_block});
    script.forge_message(6, 0,
                         BatchGroup{1,
                                    sequence + 1,
                                    {std::nullopt},
                                    /*is_shared=*/false,
                                    compress_batches(std::vector{script.make_batch()})});
  }
  script.get_host(0).clear_faults();
  script.run_for(50ms);
  require_undisturbed_convergence(script);
  LEMARK_REQUIRE(script.get_counter("rejected_batch_group_invalid") == 4 &&
                 script.read_settled_count(0) == 5);
}

// The groups reach no frame: they are malformed, have a stale lookup_index, or come from no member.
LEMARK_SCENARIO(origin_of_dropped_groups_is_throttled, 3) {
  start_sharing_cluster(script);
  const uint64_t seed = script.get_options().seed;
  script.commit_batch(make_test_batch("bank01", {{.reference = "0", .created_at = test_time - 1}}));
  BatchGroup group{.stream_id = 1, .tail = make_compressible_block(0, seed == 3 ? "stranger" : "bank01")};
  if (seed > 1) group.lookup_indexes = {0};
  for (; group.sequence < 100; ++group.sequence) script.forge_message(6, 0, group);
  script.run_for(50ms);
  LEMARK_REQUIRE(script.get_counter("origin_throttled") > 0 && script.read_settled_count(0) == 101);
}

// All of them arrive before the first is decompressed.
LEMARK_SCENARIO(queued_blocks_count_toward_memory_limit, 1) {
  start_sharing_cluster(script);
  for (int count = 0; count < 40; ++count)
    script.forge_message(6, 2, BlockDelivery{make_compressible_block(count)});
  script.run_for(50ms);
  LEMARK_REQUIRE(script.get_counter("block_dropped") >= 15);
}

LEMARK_SCENARIO(invalid_block_suspends_verification_for_its_sender, 1) {
  start_sharing_cluster(script);
  const BlockDelivery forged{forge_block(script)};
  for (int count = 0; count < 100; ++count) {
    script.forge_message(6, 2, forged);
    if (count >= 50) script.run_for(200us);
  }
  LEMARK_REQUIRE(script.get_counter("block_dropped") >= 90);
}

// The leader's earlier blocks are replies that the origin's copies have overtaken.
LEMARK_SCENARIO(backlogged_follower_accepts_requested_block, 2) {
  start_sharing_cluster(script);
  for (const int number : {0, 1}) script.forge_message(0, 2, BlockDelivery{make_compressible_block(number)});
  script.run_for(5ms);
  script.get_host(2).get_queues().set_stalled(JobQueue::pool, true);
  script.drop_messages<Heartbeat>(all_replicas, make_set({2}));
  script.commit_transfer();
  script.run_for(125ms);
  script.drop_messages<BlockDelivery>(make_set({1}), make_set({2}));
  commit_through_origin(script, script.make_batch());
  script.run_for(20ms);
  LEMARK_REQUIRE(script.get_counter("block_requested") > 0 && script.get_counter("block_dropped") == 0);
}

// The origin keeps the follower's pool busy with other blocks, any of which could be the withheld one.
LEMARK_SCENARIO(unverified_blocks_delay_request_only_briefly, 2) {
  start_sharing_cluster(script);
  for (const int number : {1, 2}) script.forge_message(1, 2, BlockDelivery{make_compressible_block(number)});
  script.run_for(5ms);
  script.get_host(2).get_queues().set_stalled(JobQueue::pool, true);
  script.forge_message(1, 2, BlockDelivery{make_compressible_block(0)});
  script.drop_messages<BlockDelivery>(make_set({1}), make_set({2}));
  commit_through_origin(script, script.make_batch());
  script.run_for(110ms);
  LEMARK_REQUIRE(count_sent_bytes<BlockRequest>(script, 2) > 0);
}

LEMARK_SCENARIO(origin_shares_blocks_only_above_its_rate_threshold, 2) {
  script.get_options().replica.min_sharing_bytes_per_second = 100'000;
  script.start_cluster(3);
  for (int count = 0; count < 50; ++count) commit_through_origin(script, script.make_batch());
  LEMARK_REQUIRE(count_sent_bytes<BlockDelivery>(script, 1) == 0);
  for (int count = 0; count < 50; ++count) commit_through_origin(script, script.make_batch(100));
  LEMARK_REQUIRE(count_sent_bytes<BlockDelivery>(script, 1) > 0);
}

LEMARK_SCENARIO(restarted_follower_catches_up_without_blocks, 2) {
  start_sharing_cluster(script);
  script.crash_replicas(make_set({6}));
  for (int count = 0; count < 5; ++count) commit_through_origin(script, script.make_batch());
  script.run_for(1s);
  script.start_processes(make_set({6}));
  require_undisturbed_convergence(script);
  LEMARK_REQUIRE(script.get_counter("block_requested") == 0 && script.read_settled_count(6) == 6);
}

// Every replica has refused the block once when the leader gets it again.
LEMARK_SCENARIO(repeated_forgery_never_commits, 1) {
  start_sharing_cluster(script);
  const SharedBytes forged = compress_batches(std::vector{script.make_batch(), forge_batch(script)});
  for (const ReplicaId follower : {1, 2, 3, 4, 5}) script.forge_message(6, follower, BlockDelivery{forged});
  for (const uint64_t sequence : {0, 1}) {
    script.forge_message(6, 0,
                         BatchGroup{1, sequence, {std::nullopt, std::nullopt}, /*is_shared=*/false, forged});
    script.run_for(200ms);
  }
  LEMARK_REQUIRE(script.read_settled_count(1) == 1);
}

// The simulator omits the server's check of a submitted batch, so the leader orders the forgery with legal
// steps.
LEMARK_SCENARIO(forgery_beside_shared_block_never_commits, 1) {
  script.get_options().replica.checkpoint_interval = 100ms;
  start_sharing_cluster(script);
  script.commit_transfer();
  const auto record = script.submit_batch(1, script.make_batch(), /*may_forward=*/true);
  script.submit_batch(0, forge_batch(script));
  script.run_for(150ms);
  script.get_network().isolate_group(make_set({0}));
  script.wait_until([&] { return record->has_receipts(); });
  LEMARK_REQUIRE(script.read_settled_count(1) == 3);
}

}  // namespace lemark::simulation
