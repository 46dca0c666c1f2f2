// Attacks that need no leadership. Those that add messages do so whenever the replica answers a heartbeat.

#include "adversary/bad_replica/bad_replica.h"
#include "receipt/receipt.h"
#include "simulation/snapshot_forgery.h"
#include "snapshot/manifest.h"

namespace lemark::adversary {
namespace {

constexpr std::string_view other_origin = "other.test/ledger";
constexpr size_t max_recorded_message_count = 4096;

// Broadcasts the message that `create_message` derives from the leader's heartbeat.
Attack make_injection(std::string_view name, PeerMessage (*create_message)(Interception&, const Heartbeat&)) {
  return {name, AttackRole::follower, [create_message](Interception& interception) {
            const auto* heartbeat = interception.find_incoming<Heartbeat>();
            if (heartbeat == nullptr || !heartbeat->certificate) return false;
            interception.broadcast_message(create_message(interception, *heartbeat));
            return true;
          }};
}

// Moves the leader's latest certificate to a checkpoint that does not exist.
CommitCertificate advance_certificate(const Heartbeat& heartbeat) {
  CommitCertificate certificate = *heartbeat.certificate;
  certificate.checkpoint.id.index += 1'000'000;
  return certificate;
}

PeerMessage alter_certificate(Interception& /*interception*/, const Heartbeat& heartbeat) {
  return CertificateNotice{advance_certificate(heartbeat)};
}

PeerMessage certify_alone(Interception& interception, const Heartbeat& heartbeat) {
  const Checkpoint checkpoint = advance_certificate(heartbeat).checkpoint;
  return CertificateNotice{{checkpoint, {interception.cosign_checkpoint(checkpoint)}}};
}

PeerMessage repeat_own_cosignature(Interception& interception, const Heartbeat& heartbeat) {
  CommitCertificate certificate = advance_certificate(heartbeat);
  std::ranges::fill(certificate.signatures, interception.cosign_checkpoint(certificate.checkpoint));
  return CertificateNotice{certificate};
}

PeerMessage impersonate_leader(Interception& /*interception*/, const Heartbeat& heartbeat) {
  return heartbeat;
}

PeerMessage impersonate_candidate(Interception& /*interception*/, const Heartbeat& heartbeat) {
  return VoteRequest{heartbeat.election.ballot};
}

PeerMessage lead_without_votes(Interception& interception, const Heartbeat& heartbeat) {
  const Ballot ballot{heartbeat.election.ballot.term + 1'000'000, interception.components.runtime.get_self(),
                      heartbeat.certificate->checkpoint};
  const Bytes statement = encode_vote_statement(interception.components.runtime.get_origin(), ballot);
  return Heartbeat{{ballot, {interception.sign_statement(statement)}}};
}

PeerMessage forge_configuration_link(Interception& interception, const Heartbeat& /*heartbeat*/) {
  const auto configuration = interception.components.configurations.get_latest();
  const Bytes body = encode_fields(SignedProposal{start_proposal(*configuration)});
  ReceiptRange range{.first_index = 1};
  const Digest leaf_hash = hash_leaf(range.leaves.append({EntryKind::governance, {1, 1}, 0, ByteView(body)}));
  range.range_proof = {Digest{}, Digest{}};
  const Checkpoint checkpoint{{1, 2}, hash_node(hash_node({}, leaf_hash), {}), configuration->number};
  range.certificate = std::make_shared<const CommitCertificate>(
      CommitCertificate{checkpoint, {interception.cosign_checkpoint(checkpoint)}});
  const std::string link = format_receipt(*configuration, range, 1);
  return ConfigurationReply{configuration->number + 1,
                            {{to_bytes(to_byte_view(link))}, configuration->number + 1}};
}

// These two sign the genuine statement, but for another cluster.
bool forge_cosignature(Interception& interception) {
  const auto* delivery = interception.find_incoming<FrameDelivery>();
  // The frames of an ended subscription are old, and peers drop a co-signature of those unverified.
  if (delivery == nullptr || !interception.components.frame_receiver.is_current({.sender = interception.peer},
                                                                                delivery->subscription_id))
    return false;
  const SharedFrame frame = parse_frame(delivery->tail);
  if (!frame->proposal) return false;
  const Checkpoint& checkpoint = frame->proposal->checkpoint;
  const std::string text = format_checkpoint_text(other_origin, checkpoint);
  interception.broadcast_message(
      CoSignature{checkpoint.id, interception.sign_statement(to_byte_view(text)).signature});
  return true;
}

bool forge_vote(Interception& interception) {
  const auto* request = interception.find_incoming<VoteRequest>();
  if (request == nullptr) return false;
  const Bytes statement = encode_vote_statement(other_origin, request->ballot);
  interception.send_message(
      interception.peer, VoteReply{request->ballot.term, interception.sign_statement(statement).signature});
  return true;
}

bool claim_absurd_term(Interception& interception) {
  if (auto* reply = interception.find_outgoing<PreVoteReply>())
    *reply = {reply->requested_term, false, Term(UINT64_MAX)};
  if (auto* reply = interception.find_outgoing<VoteReply>()) *reply = {Term(UINT64_MAX)};
  auto* reply = interception.find_outgoing<HeartbeatReply>();
  if (reply == nullptr) return false;
  reply->term = Term(UINT64_MAX);
  reply->has_leader = false;
  return true;
}

// Answers every election with a higher term, before the votes of the others are durable.
bool disrupt_elections(Interception& interception) {
  interception.is_withheld = interception.find_outgoing<PreVoteRequest>() != nullptr;
  const auto* request = interception.find_incoming<VoteRequest>();
  if (request == nullptr) return false;
  const Term term = request->ballot.term + 1;
  interception.send_message(interception.peer, VoteReply{term});
  interception.broadcast_message(VoteRequest{{term, interception.components.runtime.get_self()}});
  return true;
}

bool claim_absurd_index(Interception& interception) {
  if (auto* reply = interception.find_outgoing<BarrierReply>())
    reply->highest_signed = {Term(UINT64_MAX), UINT64_MAX};
  auto* reply = interception.find_outgoing<HeartbeatReply>();
  if (reply == nullptr) return false;
  reply->last_id.index = reply->durable_index = reply->wall_time = UINT64_MAX;
  const uint64_t id = interception.random.draw_number();
  interception.send_message(interception.draw_peer(), Subscribe{id, {{reply->term, UINT64_MAX}}});
  interception.broadcast_message(SnapshotAnnouncement{UINT64_MAX});
  interception.broadcast_message(HistoryRequest{id, UINT64_MAX, 0});
  interception.broadcast_message(HistoryRequest{id, UINT64_MAX});
  return true;
}

bool send_truncated_message(Interception& interception) {
  if (interception.find_outgoing<HeartbeatReply>() == nullptr) return false;
  Bytes encoded = encode_envelope({{}, interception.message}).head;
  encoded.resize(interception.random.draw_in_range(1, encoded.size() - 1));
  interception.components.runtime.environment.send_message(interception.draw_peer(), Channel::control,
                                                           encoded, {}, min_peer_protocol_version);
  return true;
}

// Records the messages of both directions, across terms and restarts, and returns one of them.
Envelope draw_recorded_message(Interception& interception) {
  std::vector<Envelope>& messages = interception.state.recorded_messages;
  const Envelope envelope{interception.components.consensus.get_stamp(), interception.message};
  if (messages.size() < max_recorded_message_count) messages.push_back(envelope);
  messages[interception.random.draw_in_range(0, messages.size() - 1)] = envelope;
  // Rare types are as likely as heartbeats.
  const size_t type = interception.random.draw_in_range(0, std::variant_size_v<PeerMessage> - 1);
  const size_t start = interception.random.draw_in_range(0, messages.size() - 1);
  for (size_t offset = 0; offset < messages.size(); ++offset) {
    const Envelope& candidate = messages[(start + offset) % messages.size()];
    if (candidate.message.index() == type) return candidate;
  }
  return messages[start];
}

// Only a heartbeat or its reply triggers an addition, so that answers to additions cannot multiply.
bool is_periodic_message(const Interception& interception) {
  return std::holds_alternative<Heartbeat>(interception.message) ||
         std::holds_alternative<HeartbeatReply>(interception.message);
}

bool replay_messages(Interception& interception) {
  const Envelope envelope = draw_recorded_message(interception);
  if (!is_periodic_message(interception)) return false;
  interception.send_envelope(interception.draw_peer(), envelope);
  return true;
}

using IntegerPointer = std::variant<uint32_t*, uint64_t*>;

template <typename Value>
void collect_integers(Value& value, std::vector<IntegerPointer>& integers) {
  const auto collect = [&](auto&... fields) { (collect_integers(fields, integers), ...); };
  if constexpr (std::is_same_v<Value, uint32_t> || std::is_same_v<Value, uint64_t>) {
    integers.push_back(&value);
  } else if constexpr (RecordField<Value>) {
    std::apply(collect, Value::tie_fields(value));
  } else if constexpr (requires { value.has_value(); }) {
    if (value) collect(*value);
  } else if constexpr (requires { value.index(); }) {
    std::visit(collect, value);
  } else if constexpr (std::is_same_v<Value, std::vector<EntryId>> ||
                       std::is_same_v<Value, std::vector<BlockReference>> ||
                       std::is_same_v<Value, decltype(BatchGroup::lookup_indexes)>) {
    std::ranges::for_each(value, collect);
  }
}

template <typename Value>
void randomize_integer(simulation::RandomSource& random, Value& value) {
  std::vector<IntegerPointer> integers;
  collect_integers(value, integers);
  const IntegerPointer target = random.draw_element(integers);
  uint64_t integer = std::visit([](const auto* pointer) -> uint64_t { return *pointer; }, target);
  const uint64_t distance = random.draw_log_uniform(1, 64);
  integer =
      random.draw_element(std::array<uint64_t, 8>{integer + distance, integer - distance, integer + 1,
                                                  integer - 1, 0, UINT64_MAX, uint64_t{1} << 62, INT64_MAX});
  std::visit([=]<typename Integer>(Integer* pointer) { *pointer = static_cast<Integer>(integer); }, target);
}

// Changes one integer of a message, of its stamp or of its frame.
bool randomize_fields(Interception& interception) {
  simulation::RandomSource& random = interception.random;
  if (Envelope recorded = draw_recorded_message(interception); is_periodic_message(interception)) {
    randomize_integer(random, recorded);
    interception.send_envelope(interception.draw_peer(), recorded);
  }
  if (!interception.is_outgoing || !random.draw_percent(10)) return false;
  Envelope envelope{interception.components.consensus.get_stamp(), interception.message};
  if (auto* delivery = std::get_if<FrameDelivery>(&envelope.message)) {
    FrameContent content = *parse_frame(delivery->tail);
    randomize_integer(random, content);
    if (content.proposal)
      content.proposal->signature = interception.sign_proposal(content.proposal->checkpoint);
    delivery->tail = encode_frame(content)->encoded;
  } else {
    randomize_integer(random, envelope);
  }
  interception.send_envelope(interception.peer, envelope);
  return interception.is_withheld = true;
}

bool alter_snapshot_piece(Interception& interception) {
  auto* chunk = interception.find_outgoing<SnapshotChunk>();
  const auto& certified = interception.components.snapshotter.get_certified();
  if (chunk == nullptr || chunk->tail.empty() || chunk->piece == certified->snapshot->id.manifest)
    return false;
  Bytes content = to_bytes(chunk->tail.get_view());
  content.back() ^= 1;
  chunk->tail = SharedBytes(std::move(content));
  return true;
}

// Offers a snapshot without reference records, whose transfers could then execute again.
bool forge_snapshot(Interception& interception) {
  Bytes& forged_manifest = interception.state.forged_manifest;
  const auto* request = interception.find_incoming<ChunkRequest>();
  if (request != nullptr && request->piece == compute_piece_id(forged_manifest)) {
    const SharedBytes content(to_bytes(ByteView(forged_manifest).subspan(request->offset, request->size)));
    interception.send_message(interception.peer,
                              SnapshotChunk{request->download_id, request->piece, request->offset, content});
    interception.is_withheld = true;
  }
  auto* offer = interception.find_outgoing<SnapshotOffer>();
  if (offer == nullptr) return false;
  Manifest manifest = interception.components.snapshotter.get_certified()->snapshot->manifest;
  manifest.references.runs.clear();
  forged_manifest = encode_manifest(manifest);
  simulation::replace_attested_manifest(offer->proof, compute_piece_id(forged_manifest));
  return true;
}

bool alter_history(Interception& interception) {
  auto* reply = interception.find_outgoing<HistoryReply>();
  if (reply == nullptr || reply->tail.empty()) return false;
  Bytes encoded;
  for (const SharedFrame& frame : parse_frames(reply->tail)) {
    FrameContent content = *frame;
    ++content.header.ledger_time;
    ByteWriter(encoded).write_fields(encode_frame(content)->encoded);
  }
  reply->tail = SharedBytes(std::move(encoded));
  return true;
}

}  // namespace

std::vector<Attack> list_message_attacks() {
  using enum AttackRole;
  return {make_injection("alter_certificate", alter_certificate),
          make_injection("certify_alone", certify_alone),
          make_injection("repeat_own_cosignature", repeat_own_cosignature),
          make_injection("impersonate_leader", impersonate_leader),
          make_injection("impersonate_candidate", impersonate_candidate),
          make_injection("lead_without_votes", lead_without_votes),
          make_injection("forge_configuration_link", forge_configuration_link),
          {"forge_cosignature", follower, forge_cosignature},
          {"forge_vote", follower, forge_vote},
          {"claim_absurd_term", follower, claim_absurd_term},
          {"disrupt_elections", follower, disrupt_elections},
          {"claim_absurd_index", follower, claim_absurd_index},
          {"send_truncated_message", follower, send_truncated_message},
          {"replay_messages", follower, replay_messages},
          {"randomize_fields", follower, randomize_fields},
          {"alter_snapshot_piece", source, alter_snapshot_piece},
          {"forge_snapshot", source, forge_snapshot},
          {"alter_history", source, alter_history}};
}

}  // namespace lemark::adversary
