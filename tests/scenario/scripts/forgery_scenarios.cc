// A bad replica uses its own key.

#include "common/codec.h"
#include "ledger/ledger.h"
#include "scenario/scripts/script.h"

namespace lemark::simulation {
namespace {

Signature sign_proposal(ReplicaId leader, const Checkpoint& checkpoint) {
  return make_replica_key(leader).sign_message(encode_proposal_statement(test_origin, checkpoint));
}

// Removes all message rules.
template <typename Message>
Message intercept_message(Script& script, ReplicaId sender, ReplicaId receiver) {
  script.hold_messages<Message>(to_replica_set(sender), to_replica_set(receiver));
  const Packet packet = script.wait_for_held_packets().front();
  script.clear_message_rules();
  return std::get<Message>(decode_envelope(packet.bytes).message);
}

// The tree through `checkpoint`, which is in the first term.
MerkleTree fetch_committed_tree(Script& script, EntryId checkpoint) {
  MerkleTree tree = Ledger(script.get_options().replica.genesis, 0).get_tree();
  for (LogIndex index = 1; index <= checkpoint.index; ++index) {
    const auto answer = query_status(script.get_cluster(), 1, {EntryId{checkpoint.term, index}, true});
    tree.append_leaf_hash(hash_leaf(std::get<StatusAnswer>(answer).receipt.value().leaves.get_leaf(0)));
  }
  return tree;
}

void require_rejection(Script& script, ReplicaId sender, ReplicaId receiver, PeerMessage message) {
  const uint64_t rejection_count = script.get_step_count(receiver, Step::reject_message);
  script.forge_message(sender, receiver, std::move(message));
  script.run_for(1ms);
  LEMARK_REQUIRE(script.get_step_count(receiver, Step::reject_message) == rejection_count + 1);
}

struct Equivocation {
  Checkpoint forged_checkpoint;
  Packet cosignature;  // From r1 to r2, for the other checkpoint with that ID.
};

// The leader r0 of three sends r2 another frame than r1. r2 cannot sync it, and no co-signature arrives.
Equivocation send_conflicting_frames(Script& script) {
  script.start_cluster(3);
  script.get_cluster().get_trace_monitor().excuse_replica(0);
  MerkleTree tree = fetch_committed_tree(script, {1, script.get_status(0).commit_index});
  script.get_host(2).get_queues().set_stalled(JobQueue::log, true);
  script.hold_messages<CoSignature>(make_set({1}), make_set({2}));
  script.drop_messages<CoSignature>(all_replicas);
  script.hold_messages<FrameDelivery>(make_set({0}), make_set({2}));
  script.submit_batch(0, script.make_batch());
  script.run_for(30ms);
  const std::vector<Packet> packets = script.wait_for_held_packets();
  const auto frame_packet = std::ranges::find_if(packets, is_message<FrameDelivery>);
  const auto cosignature_packet = std::ranges::find_if(packets, is_message<CoSignature>);
  LEMARK_REQUIRE(frame_packet != packets.end() && cosignature_packet != packets.end());

  auto delivery = std::get<FrameDelivery>(decode_envelope(frame_packet->bytes).message);
  FrameContent content = *parse_frame(delivery.tail);
  ++content.header.ledger_time;
  const LeafList leaves = build_frame_leaves(*encode_frame(content));
  for (size_t offset = 0; offset < leaves.size(); ++offset)
    tree.append_leaf_hash(hash_leaf(leaves.get_leaf(offset)));
  Checkpoint& checkpoint = content.proposal.value().checkpoint;
  checkpoint.root = compute_root(tree.get_node_reader(), tree.get_size());
  content.proposal->signature = sign_proposal(0, checkpoint);
  delivery.tail = encode_frame(content)->encoded;
  script.forge_message(0, 2, delivery);
  script.wait_until([&] { return script.get_status(2).last_index == checkpoint.id.index; });
  return {checkpoint, *cosignature_packet};
}

}  // namespace

// The leader marks a new transfer as a retry, and a retry as new.
LEMARK_SCENARIO(follower_checks_skip_marks, 3) {
  script.start_cluster(3);
  const TestTransfer original{.created_at = script.get_cluster().get_context().get_wall_time()};
  TestTransfer other = original;
  other.reference = "other";
  script.commit_batch(make_test_batch("bank01", {original}));
  script.wait_until_converged();
  script.submit_batch(0, make_test_batch("bank01", {original, other}));
  const auto delivery = intercept_message<FrameDelivery>(script, 0, 1);
  FrameContent content = *parse_frame(delivery.tail);
  std::vector<TransferResult> results = decode_results(content.results.get_view());
  std::swap(results.at(0), results.at(1));
  content.results = SharedBytes(encode_results(results));
  require_rejection(script, 0, 1, FrameDelivery{delivery.subscription_id, encode_frame(content)->encoded});
}

// The leader proposes before it syncs, so its proposal promises nothing.
LEMARK_SCENARIO(proposal_signature_does_not_count_in_certificate, 3) {
  script.start_cluster(3);
  script.submit_batch(0, script.make_batch());
  script.drop_messages<CoSignature>(all_replicas);
  const CheckpointProposal proposal =
      *parse_frame(intercept_message<FrameDelivery>(script, 0, 2).tail)->proposal;
  script.drop_messages<CoSignature>(all_replicas);
  script.run_for(20ms);
  CommitCertificate certificate = make_test_certificate(proposal.checkpoint, make_set({1}));
  certificate.signatures.insert(certificate.signatures.begin(), {0, proposal.signature});
  require_rejection(script, 0, 1, CertificateNotice{certificate});
  LEMARK_REQUIRE(script.get_status(1).commit_index < proposal.checkpoint.id.index);
}

// A candidate claims a later checkpoint of the voter's term: first one that no leader proposed, and then,
// as that term's leader, one that it signs but that does not extend the voter's.
LEMARK_SCENARIO(vote_request_must_prove_its_checkpoint, 3) {
  script.start_cluster(3);
  const auto heartbeat = intercept_message<Heartbeat>(script, 0, 1);
  script.get_network().isolate_group(make_set({1}));
  script.run_for(1s);
  const Checkpoint own = heartbeat.certificate->checkpoint;
  const Checkpoint forged{{own.id.term, own.id.index + 100}, hash_leaf(to_byte_view("forged"))};
  for (const ReplicaId candidate : {2, 0}) {
    const VoteEvidence evidence{.election = heartbeat.election,
                                .proposal_signature = sign_proposal(candidate, forged),
                                .anchor_index = own.id.index,
                                .consistency_proof = MerkleProof(7)};
    require_rejection(script, candidate, 1, VoteRequest{{own.id.term + 1, candidate, forged}, evidence});
  }
}

// r2 is elected with a co-signed transfer, and then starts its term before that transfer.
LEMARK_SCENARIO(term_start_must_follow_voted_checkpoint, 3) {
  script.start_cluster(3);
  const Checkpoint older = intercept_message<Heartbeat>(script, 0, 1).certificate->checkpoint;
  MerkleTree tree = fetch_committed_tree(script, older.id);
  script.get_network().isolate_group(make_set({1}));
  script.drop_messages<CoSignature>(all_replicas);
  script.append_batch(0, script.make_batch());
  script.run_for(20ms);
  script.crash_replicas(make_set({0}));
  script.heal_network();
  script.hold_messages<FrameDelivery>(make_set({2}));
  script.elect_leader(2);
  script.run_for(20ms);
  const auto delivery =
      std::get<FrameDelivery>(decode_envelope(script.wait_for_held_packets().back().bytes).message);

  FrameContent content = *parse_frame(delivery.tail);
  LEMARK_REQUIRE(content.control_entries.at(0).kind == EntryKind::term_start);
  content.header.first_index = older.id.index + 1;
  Checkpoint& checkpoint = content.proposal->checkpoint;
  checkpoint.id = content.header.get_last_id();
  content.certificate.reset();
  const LeafList leaves = build_frame_leaves(*encode_frame(content));
  for (size_t offset = 0; offset < leaves.size(); ++offset)
    tree.append_leaf_hash(hash_leaf(leaves.get_leaf(offset)));
  checkpoint.root = compute_root(tree.get_node_reader(), tree.get_size());
  content.proposal->signature = sign_proposal(2, checkpoint);
  require_rejection(script, 2, 1, FrameDelivery{delivery.subscription_id, encode_frame(content)->encoded});
}

// r1 holds a receipted transfer without its certificate. The new leader was elected with that transfer,
// and tells r1 to drop it.
LEMARK_SCENARIO(truncation_below_mark_needs_proof, 3) {
  script.start_cluster(3);
  const Checkpoint older = intercept_message<Heartbeat>(script, 0, 1).certificate->checkpoint;
  script.drop_messages<CertificateNotice, Heartbeat>(make_set({0}));
  script.drop_messages<CoSignature>(all_replicas, ~make_set({0}));
  const EntryId id = script.commit_transfer();
  script.run_for(20ms);
  script.crash_replicas(make_set({0}));
  script.hold_messages<Subscribe>(make_set({1}));
  script.elect_leader(2);
  const auto subscribe =
      std::get<Subscribe>(decode_envelope(script.wait_for_held_packets().back().bytes).message);
  const EntryId leader_checkpoint{script.get_status(2).term, script.get_status(2).last_checkpoint_index};
  require_rejection(script, 2, 1, Divergence{subscribe.subscription_id, older.id, leader_checkpoint});
  LEMARK_REQUIRE(script.get_status(1).durable_index > id.index &&
                 script.get_step_count(1, Step::lower_mark) == 0);
}

// Of the four signers of a receipt only r2 is left, without the certificate. The three others deny its
// checkpoint truthfully. r1 denies it although it has co-signed, and accuses the correct leader.
LEMARK_SCENARIO(one_accusation_abandons_no_checkpoint, 3) {
  script.start_cluster(7);
  script.get_network().isolate_group(make_set({0, 1, 2, 3}));
  script.drop_messages<CertificateNotice>(all_replicas);
  script.drop_messages<CoSignature>(all_replicas, ~make_set({0}));
  script.drop_messages<Heartbeat>(all_replicas, make_set({2}));
  const EntryId id = script.commit_transfer();
  script.crash_replicas(make_set({0, 1, 3}));
  script.run_for(20ms);
  script.heal_network();
  script.drop_messages<VoteReply>(all_replicas);
  script.hold_messages<BranchRequest>(make_set({2}), make_set({1}));
  script.run_for(3s);
  for (const ReplicaId witness : {4, 5, 6})
    LEMARK_REQUIRE(script.get_step_count(witness, Step::deny_checkpoint) > 0);
  const auto request =
      std::get<BranchRequest>(decode_envelope(script.wait_for_held_packets().back().bytes).message);
  script.forge_message(1, 2, BranchReply{{request.points.at(0).checkpoint}, 0});
  script.run_for(1s);
  LEMARK_REQUIRE(script.get_status(2).durable_index > id.index);
}

// r2 replaces its checkpoint by the other one with that ID, for which it then gets a single co-signature.
LEMARK_SCENARIO(cosignatures_of_two_branches_form_no_certificate, 3) {
  const auto [checkpoint, cosignature] = send_conflicting_frames(script);
  const CommitCertificate forged = make_test_certificate(checkpoint, make_set({0}));
  script.forge_message(0, 2, CoSignature{checkpoint.id, forged.signatures.front().signature});
  script.crash_replicas(make_set({0}), CrashKind::kill);
  script.start_processes(make_set({0}));
  script.elect_leader(1);
  script.wait_until([&, index = checkpoint.id.index] { return script.get_status(2).last_index > index; });
  script.get_network().inject_packet(cosignature);
  script.run_for(1ms);
  LEMARK_REQUIRE(script.get_status(2).commit_index < checkpoint.id.index);
}

// The leader can cause any number of co-signatures of r1 that do not verify on the branch of r2.
LEMARK_SCENARIO(cosigner_of_other_branch_is_not_throttled, 1) {
  const Packet cosignature = send_conflicting_frames(script).cosignature;
  for (int count = 0; count < 500; ++count) script.get_network().inject_packet(cosignature);
  script.run_for(1ms);
  LEMARK_REQUIRE(script.get_counter("peer_throttled") == 0);
  script.crash_replicas(make_set({2}));
}

}  // namespace lemark::simulation
