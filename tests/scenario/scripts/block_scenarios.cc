// Origins send their blocks to every voter, and the leader's frames name them by digest.

#include "common/codec.h"
#include "scenario/scripts/script.h"

namespace lemark::simulation {
namespace {

void start_sharing_cluster(Script& script) {
  script.get_options().replica.min_sharing_bytes_per_second = 0;
  script.start_cluster(7);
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

// Returns a block whose batch has an invalid signature.
SharedBytes forge_block(Script& script) {
  const SharedBatch batch = script.make_batch();
  Bytes encoded = to_bytes(batch->encoded.get_view());
  *std::ranges::search(encoded, batch->signature).begin() ^= 1;
  return compress_batches(std::vector{parse_batch(SharedBytes(std::move(encoded)))});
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
    const std::vector<TestTransfer> transfers(
        30, {.reference = std::to_string(count), .payload = std::string(max_payload_bytes, 'x')});
    script.forge_message(6, 2,
                         BlockDelivery{compress_batches(std::vector{make_test_batch("bank01", transfers)})});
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

}  // namespace lemark::simulation
