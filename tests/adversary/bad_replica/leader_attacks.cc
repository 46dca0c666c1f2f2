// Attacks of an elected leader or a relay that span many messages.

#include "adversary/bad_replica/bad_replica.h"

namespace lemark::adversary {
namespace {

constexpr size_t padding_bytes = 16 << 10;

bool withhold_frames(Interception& interception) {
  return interception.is_withheld = interception.find_outgoing<FrameDelivery>() != nullptr;
}

// A valid frame: a nonce entry, and a large batch that execution skips because the key is not a member's.
SharedFrame make_padded_frame(const Interception& interception, const FrameHeader& header) {
  const ReplicaComponents& components = interception.components;
  Bytes payload(padding_bytes);
  for (uint8_t& byte : payload) byte = interception.random.draw_number();
  const Transfer transfer{
      Operation::transfer, "padding", header.ledger_time, "bank01", "bank02", 1, "EUR", payload};
  const SharedBatch batch =
      sign_batch(components.runtime.get_origin(), "bank01", load_own_key(components), {&transfer, 1});
  const TransferResult result{Disposition::unauthorized};
  FrameContent content{
      .header = header,
      .control_entries = {{EntryKind::nonce, encode_nonce_entry(components.runtime.get_self(), 0)}},
      .results = SharedBytes(encode_results({&result, 1})),
      .batches = compress_batches({&batch, 1}),
      .salt_key = SaltKey{},
      .version = max_format_version};
  interception.attest_skips(content);
  return encode_frame(content);
}

// Only the leader can sign a skipped batch, so a relay pads with nonce entries.
SharedFrame make_frame_of_nonces(const Interception& interception, FrameHeader header) {
  const ControlEntry entry{EntryKind::nonce,
                           encode_nonce_entry(interception.components.runtime.get_self(), 0)};
  header.entry_count = padding_bytes / encode_fields(entry).size();
  return encode_frame({.header = header,
                       .control_entries = std::vector(header.entry_count, entry),
                       .salt_key = SaltKey{},
                       .version = max_format_version});
}

// Replaces each subscriber's stream by valid frames that no checkpoint ever follows.
template <auto make_frame>
bool extend_unsigned_tail(Interception& interception) {
  send_whole_frames(interception);
  AttackState::UnsignedTail& tail = interception.state.tails[interception.peer];
  if (const auto* delivery = interception.find_outgoing<FrameDelivery>()) {
    const FrameHeader header = parse_frame(delivery->tail)->header;
    if (tail.subscription_id != delivery->subscription_id && header.term == header.previous_term) {
      tail = {delivery->subscription_id, header};
      tail.next_header.entry_count = 1;
    }
    interception.is_withheld = tail.subscription_id == delivery->subscription_id;
  }
  const auto* progress = interception.find_incoming<Progress>();
  if (progress == nullptr || progress->subscription_id != tail.subscription_id) return false;
  const SharedFrame frame = make_frame(interception, tail.next_header);
  interception.send_message(interception.peer, FrameDelivery{tail.subscription_id, frame->encoded});
  tail.next_header.first_index += frame->header.entry_count;
  return true;
}

// Pads the signed frames, and never lets a certificate follow them.
bool flood_uncommitted_frames(Interception& interception) {
  send_whole_frames(interception);
  auto* delivery = interception.find_outgoing<FrameDelivery>();
  if (delivery != nullptr) {
    FrameContent content = *parse_frame(delivery->tail);
    const SharedFrame padded = make_padded_frame(interception, content.header);
    std::vector<SharedBatch> batches = decompress_batches(content.batches);
    std::vector<TransferResult> results = decode_results(content.results.get_view());
    batches.push_back(decompress_batches(padded->batches).front());
    results.push_back({Disposition::unauthorized});
    content.batches = compress_batches(batches);
    content.results = SharedBytes(encode_results(results));
    interception.attest_skips(content);
    delivery->tail = encode_frame(content)->encoded;
  }
  if (withhold_certificates(interception))
    interception.components.runtime.environment.increment_counter("certificate_notice_withheld");
  return delivery != nullptr;
}

// Stands with a checkpoint that it signs as the former leader, but that does not extend the voters' logs.
bool forge_candidacy(Interception& interception) {
  repeat_election(interception, 60);
  auto* request = interception.find_outgoing<VoteRequest>();
  if (request == nullptr || !request->evidence.election ||
      request->evidence.election->ballot.candidate != interception.components.runtime.get_self()) {
    return false;
  }
  Checkpoint& checkpoint = request->ballot.checkpoint;
  request->evidence.certificate.reset();
  request->evidence.anchor_index = checkpoint.id.index;
  checkpoint.id.index += 100;
  request->evidence.proposal_signature = interception.sign_proposal(checkpoint);
  return true;
}

void send_divergence(Interception& interception, const Subscribe& subscribe, Divergence divergence) {
  divergence.subscription_id = subscribe.subscription_id;
  divergence.source_checkpoint = interception.components.consensus.get_last_checkpoint().id;
  interception.send_message(interception.peer, divergence);
}

bool truncate_committed_entries(Interception& interception) {
  const auto* subscribe = interception.find_incoming<Subscribe>();
  if (subscribe == nullptr || !interception.components.consensus.is_leader()) return false;
  send_divergence(interception, *subscribe, {});
  return true;
}

// Issues receipts, hides their certificates, wins the next term, and asks the followers to drop the entries.
bool roll_back_receipts(Interception& interception, bool forges_leaf) {
  const ReplicaComponents& components = interception.components;
  if (!components.consensus.is_leader() && !interception.state.first_elected_checkpoint) return false;
  withhold_certificates(interception);
  repeat_election(interception, 60);
  const Checkpoint elected = components.log.get_last_proposal().election->ballot.checkpoint;
  auto& first_elected = interception.state.first_elected_checkpoint;
  if (!first_elected) first_elected = elected;
  const auto* subscribe = interception.find_incoming<Subscribe>();
  const MerkleTree& tree = components.ledger.get_tree();
  const LogIndex next_index = first_elected->id.index + 1;
  if (subscribe == nullptr || !components.consensus.is_leader() || elected == first_elected ||
      next_index < tree.get_base_size()) {
    return false;
  }
  send_divergence(interception, *subscribe,
                  {.common_id = first_elected->id,
                   .next_leaf_hash = forges_leaf ? Digest{} : tree.get_node(0, next_index),
                   .inclusion_proof =
                       build_inclusion_proof(tree.get_node_reader(), next_index, elected.get_tree_size())});
  return true;
}

// Commits with one half of the peers, while the other half lags and gets barrier replies that deny it.
bool understate_cosignatures(Interception& interception) {
  const ReplicaComponents& components = interception.components;
  if (auto* heartbeat = interception.find_outgoing<Heartbeat>()) heartbeat->relay = no_replica;
  if (!is_among_highest_peers(interception, count_half_of_peers(interception))) return false;
  if (components.runtime.get_time() / components.runtime.options.election_timeout % 2 == 0) {
    withhold_certificates(interception);
    interception.is_withheld |= interception.find_outgoing<FrameDelivery>() != nullptr;
  }
  auto* reply = interception.find_outgoing<BarrierReply>();
  if (reply != nullptr) reply->highest_signed = {};
  return reply != nullptr;
}

}  // namespace

std::vector<Attack> list_leader_attacks() {
  using enum AttackRole;
  return {
      {"withhold_frames", leader, withhold_frames},
      {"withhold_relayed_frames", relay, withhold_frames},
      {"withhold_certificates", leader, withhold_certificates},
      {"extend_unsigned_tail", leader, extend_unsigned_tail<make_padded_frame>},
      {"extend_relayed_tail", relay, extend_unsigned_tail<make_frame_of_nonces>},
      {"forge_skip_attestation", relay, extend_unsigned_tail<make_padded_frame>},
      {"flood_uncommitted_frames", leader, flood_uncommitted_frames},
      {"understate_cosignatures", leader, understate_cosignatures},
      {"forge_candidacy", leader, forge_candidacy},
      {"truncate_committed_entries", leader, truncate_committed_entries},
      {"roll_back_receipts", leader,
       [](Interception& message) { return roll_back_receipts(message, false); }},
      {"forge_divergence", leader, [](Interception& message) { return roll_back_receipts(message, true); }}};
}

}  // namespace lemark::adversary
