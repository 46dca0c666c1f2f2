#include "adversary/bad_replica/bad_replica.h"

namespace lemark::adversary {
namespace {

constexpr size_t max_forged_certificate_count = 4096;

// Completes the certificates of forged checkpoints, so that a forgery which a majority co-signs does commit.
void collect_cosignature(Interception& interception) {
  const auto* cosignature = interception.find_incoming<CoSignature>();
  if (cosignature == nullptr) return;
  const auto forged = interception.state.forged_certificates.find(cosignature->checkpoint);
  if (forged == interception.state.forged_certificates.end()) return;
  CommitCertificate certificate = forged->second;
  certificate.signatures.push_back({interception.peer, cosignature->signature});
  const auto configuration = interception.components.configurations.get_latest();
  const std::string text = format_checkpoint_text(configuration->origin, certificate.checkpoint);
  const Result<ReplicaSet> result = capture_error(
      [&] { return verify_replica_signatures(*configuration, to_byte_view(text), certificate.signatures); });
  const auto* signers = std::get_if<ReplicaSet>(&result);
  if (signers == nullptr) return;

  interception.is_withheld = true;
  forged->second = certificate;
  if (!contains_majority(*signers, configuration->get_voters())) return;
  interception.components.runtime.environment.increment_counter("forged_checkpoint_certified");
  for (const ReplicaId signer : simulation::list_replica_ids(*signers)) {
    interception.send_message(signer, CertificateNotice{certificate});
  }
}

}  // namespace

void Interception::send_envelope(ReplicaId receiver, Envelope envelope) const {
  if (receiver == components.runtime.get_self()) return;
  const Channel channel = select_channel(envelope.message);
  EncodedEnvelope encoded = encode_envelope(std::move(envelope));
  components.runtime.environment.send_message(receiver, channel, std::move(encoded.head),
                                              std::move(encoded.tail), min_peer_protocol_version);
}

void Interception::send_message(ReplicaId receiver, PeerMessage added_message) const {
  send_envelope(receiver, {components.consensus.get_stamp(), std::move(added_message)});
}

void Interception::broadcast_message(const PeerMessage& added_message) const {
  for (const ReplicaRecord& replica : components.configurations.get_latest()->replicas) {
    send_message(replica.id, added_message);
  }
}

ReplicaId Interception::draw_peer() const {
  return random.draw_replica(components.configurations.get_latest()->get_replica_set() &
                             ~to_replica_set(components.runtime.get_self()));
}

SigningKey load_own_key(const ReplicaComponents& components) {
  const Runtime& runtime = components.runtime;
  return Signer::load_key(runtime.environment.get_file_system(), runtime.options.signer_directory);
}

ReplicaSignature Interception::sign_statement(ByteView statement) const {
  if (!state.own_key) state.own_key = load_own_key(components);
  return {components.runtime.get_self(), state.own_key->sign_message(statement)};
}

ReplicaSignature Interception::cosign_checkpoint(const Checkpoint& checkpoint) const {
  return sign_statement(to_byte_view(format_checkpoint_text(components.runtime.get_origin(), checkpoint)));
}

Signature Interception::sign_proposal(const Checkpoint& checkpoint) const {
  return sign_statement(encode_proposal_statement(components.runtime.get_origin(), checkpoint)).signature;
}

void Interception::attest_skips(FrameContent& content) const {
  const std::vector<SharedBatch> batches = decompress_batches(content.batches);
  content.skip_attestation.reset();
  if (!needs_skip_attestation(content, batches)) return;
  const Bytes statement = encode_skip_statement(components.runtime.get_origin(), content, batches);
  content.skip_attestation = {.signature = sign_statement(statement).signature};
}

const std::vector<Attack>& get_attacks() {
  static const std::vector<Attack> all_attacks = [] {
    std::vector<Attack> attacks;
    for (const auto& group :
         {list_equivocation_attacks(), list_frame_attacks(), list_leader_attacks(), list_liveness_attacks(),
          list_message_attacks(), list_origin_attacks(), list_read_attacks(), list_reference_attacks()}) {
      attacks.insert(attacks.end(), group.begin(), group.end());
    }
    return attacks;
  }();
  return all_attacks;
}

const Attack& get_attack(std::string_view name) {
  const auto attack = std::ranges::find(get_attacks(), name, &Attack::name);
  if (attack == get_attacks().end()) throw_error(ErrorCode::invalid_argument, "no attack is named {}", name);
  return *attack;
}

void send_whole_frames(Interception& interception) {
  for (auto& [peer, subscription] : interception.components.frame_sender.subscriptions_) {
    for (const ReplicaRecord& origin : interception.components.configurations.get_latest()->replicas)
      subscription.inline_deadlines[origin.id] = Duration::max();
  }
}

bool withhold_certificates(Interception& interception) {
  if (auto* heartbeat = interception.find_outgoing<Heartbeat>()) heartbeat->certificate.reset();
  if (auto* request = interception.find_outgoing<VoteRequest>()) request->evidence.certificate.reset();
  if (auto* reply = interception.find_outgoing<BranchReply>()) reply->certificate.reset();
  if (auto* delivery = interception.find_outgoing<FrameDelivery>()) {
    FrameContent content = *parse_frame(delivery->tail);
    content.certificate.reset();
    delivery->tail = encode_frame(content)->encoded;
  }
  return interception.is_withheld = interception.find_outgoing<CertificateNotice>() != nullptr;
}

bool is_among_highest_peers(const Interception& interception, int count) {
  const ReplicaComponents& components = interception.components;
  const ReplicaSet peers =
      components.configurations.get_latest()->get_voters() & ~to_replica_set(components.runtime.get_self());
  return std::popcount(peers >> interception.peer) <= count;
}

int count_half_of_peers(const Interception& interception) {
  return std::popcount(interception.components.configurations.get_latest()->get_voters()) / 2;
}

void repeat_election(Interception& interception, uint64_t heartbeat_count) {
  if (interception.find_outgoing<Heartbeat>() == nullptr) return;
  if (++interception.state.heartbeat_count % heartbeat_count != 0) return;
  ReplicaComponents& components = interception.components;
  components.runtime.schedule_callback({}, [&components] {
    if (!components.consensus.is_leader()) return;
    components.consensus.step_down();
    components.messenger.broadcast_message(
        Handover{components.consensus.get_term(), components.runtime.get_self()});
    components.election.start_election();
  });
}

std::optional<MerkleTree> copy_tree_prefix(const ReplicaComponents& components, uint64_t tree_size) {
  const MerkleTree& tree = components.ledger.get_tree();
  if (tree_size < tree.get_base_size() || tree_size > tree.get_size()) return std::nullopt;
  return MerkleTree(build_frontier(tree.get_node_reader(), tree_size));
}

SharedFrame seal_forged_frame(Interception& interception, FrameContent content, MerkleTree& tree) {
  const std::vector<TransferResult> results = decode_results(content.results.get_view());
  content.header.entry_count =
      content.control_entries.size() + (content.proposal ? 1 : 0) +
      std::ranges::count(results, Disposition::appended, &TransferResult::disposition);
  interception.attest_skips(content);
  const LeafList leaves = build_frame_leaves(*encode_frame(content));
  for (size_t offset = 0; offset < leaves.size(); ++offset) {
    tree.append_leaf_hash(hash_leaf(leaves.get_leaf(offset)));
  }
  if (!content.proposal) return encode_frame(content);

  Checkpoint& checkpoint = content.proposal->checkpoint;
  checkpoint.id = content.header.get_last_id();
  checkpoint.root = compute_root(tree.get_node_reader(), tree.get_size());
  content.proposal->signature = interception.sign_proposal(checkpoint);
  auto& certificates = interception.state.forged_certificates;
  if (certificates.size() == max_forged_certificate_count) certificates.erase(certificates.begin());
  certificates.try_emplace(checkpoint.id,
                           CommitCertificate{checkpoint, {interception.cosign_checkpoint(checkpoint)}});
  return encode_frame(content);
}

bool BadReplica::intercept_message(ReplicaComponents& components, ReplicaId peer, bool is_outgoing,
                                   const PeerMessage& message) {
  if (components.runtime.get_self() != id_ || attacks_.empty()) return false;
  Interception interception{components, random_, state_, peer, is_outgoing, message};
  collect_cosignature(interception);
  for (const Attack& attack : attacks_) {
    if (interception.is_withheld) break;
    if (!attack.intercept_message(interception)) continue;
    components.runtime.environment.increment_counter(fmt::format("attempted_{}", attack.name));
  }
  if (is_outgoing && !interception.is_withheld) interception.send_message(peer, interception.message);
  return is_outgoing || interception.is_withheld;
}

bool BadReplica::intercept_batch(ReplicaComponents& components, const SubmitCallback& callback) {
  const auto attack =
      std::ranges::find_if(attacks_, [](const Attack& entry) { return entry.answer_batch != nullptr; });
  if (components.runtime.get_self() != id_ || attack == attacks_.end() ||
      (attack->role == AttackRole::leader && !components.consensus.is_leader()))
    return false;
  components.runtime.environment.increment_counter(fmt::format("attempted_{}", attack->name));
  attack->answer_batch(callback);
  return true;
}

bool BadReplica::intercept_proposal(ReplicaComponents& components, const Callback<std::string>& callback) {
  for (const Attack& attack : attacks_) {
    if (!attack.proposal_answer) continue;
    components.runtime.environment.increment_counter(fmt::format("attempted_{}", attack.name));
    callback(*attack.proposal_answer);
    return true;
  }
  return false;
}

void BadReplica::forge_answer(ReplicaComponents& components, ReadResult result) {
  for (const Attack& attack : attacks_) {
    if (attack.forge_answer && attack.forge_answer(result))
      components.runtime.environment.increment_counter(fmt::format("attempted_{}", attack.name));
  }
}

bool BadReplica::intercept_submission(ReplicaComponents& components, Submission& submission) {
  return std::ranges::any_of(attacks_, [&](const Attack& attack) {
    if (!attack.intercept_submission) return false;
    components.runtime.environment.increment_counter(fmt::format("attempted_{}", attack.name));
    return attack.intercept_submission(components, submission);
  });
}

}  // namespace lemark::adversary
