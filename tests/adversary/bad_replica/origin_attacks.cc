// Attacks of an origin. It has no member's key, so most of them reuse the batches of the frames that it gets.

#include "adversary/bad_replica/bad_replica.h"
#include "common/compression.h"

namespace lemark::adversary {
namespace {

using Batches = std::vector<SharedBatch>;

// The blocks of one flood exceed the limit on a sender's unverified bytes.
constexpr int flood_block_count = 16;
constexpr size_t flood_block_bytes = size_t{1} << 20;

SharedBytes forge_batch(const ReplicaComponents& components) {
  const Transfer transfer{
      Operation::transfer, "forged", components.ledger.get_time(), "bank01", "bank02", 1, "EUR"};
  Bytes encoded =
      to_bytes(sign_batch(components.runtime.get_origin(), "bank01", load_own_key(components), {&transfer, 1})
                   ->encoded.get_view());
  const PublicKey own_key = load_own_key(components).get_public_key();
  const auto key_position = std::search(encoded.begin(), encoded.end(), own_key.begin(), own_key.end());
  std::ranges::copy(components.configurations.get_latest()->find_member("bank01")->public_key, key_position);
  return SharedBytes(std::move(encoded));
}

bool forward_forged_batch(Interception& interception) {
  if (interception.find_outgoing<HeartbeatReply>() == nullptr) return false;
  interception.send_message(interception.peer, AddressedBatch{.leader = interception.peer,
                                                              .tail = forge_batch(interception.components)});
  return true;
}

// Starts a new stream.
void send_group(const Interception& interception, size_t batch_count, SharedBytes block, bool is_shared) {
  const ReplicaId leader = interception.components.leader_monitor.get_leader();
  if (leader == no_replica) return;
  interception.send_message(
      leader, BatchGroup{make_stream_id(interception.random.draw_number(),
                                        interception.components.consensus.get_term()),
                         0, std::vector<std::optional<LogIndex>>(batch_count), is_shared, std::move(block)});
}

void send_batches(const Interception& interception, const Batches& batches, bool is_shared) {
  send_group(interception, batches.size(), compress_batches(batches), is_shared);
}

// Calls `send_messages` whenever the replica answers a heartbeat.
Attack make_periodic_attack(std::string_view name, AttackRole role, void (*send_messages)(Interception&)) {
  return {name, role, [send_messages](Interception& interception) {
            if (interception.find_outgoing<HeartbeatReply>() == nullptr) return false;
            send_messages(interception);
            return true;
          }};
}

// Calls `send_messages` with the batches of each whole frame that the replica gets.
Attack make_replay_attack(std::string_view name, AttackRole role,
                          void (*send_messages)(Interception&, const Batches&)) {
  return {name, role, [send_messages](Interception& interception) {
            const auto* delivery = interception.find_incoming<FrameDelivery>();
            if (delivery == nullptr) return false;
            const Batches batches = decompress_batches(parse_frame(delivery->tail)->batches);
            if (!batches.empty()) send_messages(interception, batches);
            return !batches.empty();
          }};
}

void forge_group(Interception& interception) {
  send_batches(interception, {parse_batch(forge_batch(interception.components))}, /*is_shared=*/false);
}

void forge_block(Interception& interception) {
  interception.broadcast_message(
      BlockDelivery{compress_batches(Batches{parse_batch(forge_batch(interception.components))})});
}

void share_empty_block(Interception& interception) {
  send_group(interception, 0, compress_bytes({}, /*level=*/1), /*is_shared=*/true);
}

void flood_with_blocks(Interception& interception) {
  if (++interception.state.heartbeat_count % 25 != 1) return;
  const BlockDelivery block{SharedBytes(Bytes(flood_block_bytes))};
  for (int count = 0; count < flood_block_count; ++count) interception.send_message(interception.peer, block);
}

// Fills a group with copies, which the leader drops or stores again.
void replay_groups(Interception& interception, const Batches& batches) {
  const size_t copy_count =
      std::clamp<size_t>(flood_block_bytes / batches.front()->encoded.size(), 1, max_group_batch_count);
  send_batches(interception, Batches(copy_count, batches.front()), /*is_shared=*/false);
}

void withhold_blocks(Interception& interception, const Batches& batches) {
  send_batches(interception, batches, /*is_shared=*/true);
}

void equivocate_on_blocks(Interception& interception, const Batches& batches) {
  send_batches(interception, {batches.front()}, /*is_shared=*/true);
  interception.broadcast_message(BlockDelivery{compress_batches(Batches(2, batches.front()))});
}

// Makes every follower wait for a batch that creates no entry, and complains.
void replay_through_followers(Interception& interception, const Batches& batches) {
  interception.broadcast_message(AddressedBatch{.leader = interception.components.leader_monitor.get_leader(),
                                                .lookup_index = 0,
                                                .tail = batches.front()->encoded});
  interception.broadcast_message(Complaint{interception.components.consensus.get_term()});
}

bool withhold_groups(Interception& interception) {
  return interception.is_withheld = interception.find_outgoing<BatchGroup>() != nullptr;
}

// No correct replica confirms this ID, and the batch is lost.
void report_false_pending(const SubmitCallback& callback) {
  callback({.pending = {{0, 1, {1, uint64_t{1} << 40}}}});
}

}  // namespace

std::vector<Attack> list_origin_attacks() {
  using enum AttackRole;
  return {{"forward_forged_batch", follower, forward_forged_batch},
          make_periodic_attack("forge_group", follower, forge_group),
          make_replay_attack("replay_groups", follower, replay_groups),
          make_periodic_attack("forge_block", relay, forge_block),
          make_periodic_attack("share_empty_block", relay, share_empty_block),
          make_periodic_attack("flood_with_blocks", relay, flood_with_blocks),
          make_replay_attack("withhold_blocks", relay, withhold_blocks),
          make_replay_attack("equivocate_on_blocks", relay, equivocate_on_blocks),
          make_replay_attack("replay_through_followers", relay, replay_through_followers),
          {"withhold_groups", relay, withhold_groups},
          {"report_false_pending", relay, [](Interception& /*interception*/) { return false; },
           report_false_pending}};
}

}  // namespace lemark::adversary
