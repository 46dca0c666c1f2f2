#pragma once

// A production replica whose messages an attack rewrites, withholds or adds to. It has only its own key.

#include "adversary/bad_replica/hooks.h"
#include "common/codec.h"
#include "replica/components.h"
#include "simulation/random_source.h"

namespace lemark::adversary {

// The role in which an attack takes effect. A `source` serves a peer that has lost its data, and a
// `server` answers clients in any role.
enum class AttackRole : uint8_t { follower, relay, leader, source, server };

// What attacks remember between messages.
struct AttackState {
  struct UnsignedTail {
    uint64_t subscription_id = 0;
    FrameHeader next_header;
  };
  struct Branch {
    std::optional<MerkleTree> tree;
    std::map<LogIndex, SharedFrame> frames;  // From the first that differs from the replica's own log.
  };

  std::optional<SigningKey> own_key;  // Parsing it for each signature would make the replica fall behind.
  // Checkpoints that the replica has proposed besides those of its log, with their co-signatures so far.
  std::map<EntryId, CommitCertificate> forged_certificates;
  // The further logs of an equivocating leader in `branch_term`, by their number from 1.
  Term branch_term = 0;
  std::map<int, Branch> branches;
  ReplicaSet starved_peers = 0;  // They get no more frames in that term.
  bool is_abstaining = false;    // From votes and co-signatures after that term.
  std::map<ReplicaId, UnsignedTail> tails;
  std::optional<Checkpoint> first_elected_checkpoint;
  Bytes forged_manifest;
  std::vector<Envelope> recorded_messages;
  uint64_t heartbeat_count = 0;
};

// The replica's signer signs only checked steps, so an attack reads the key file.
SigningKey load_own_key(const ReplicaComponents& components);

// One message on its way out of or into the replica.
struct Interception {
  template <typename Message>
  Message* find_outgoing() {
    return is_outgoing ? std::get_if<Message>(&message) : nullptr;
  }
  template <typename Message>
  Message* find_incoming() {
    return is_outgoing ? nullptr : std::get_if<Message>(&message);
  }

  // Added messages bypass the attack.
  void send_envelope(ReplicaId receiver, Envelope envelope) const;
  void send_message(ReplicaId receiver, PeerMessage added_message) const;
  void broadcast_message(const PeerMessage& added_message) const;
  ReplicaId draw_peer() const;
  ReplicaSignature sign_statement(ByteView statement) const;
  ReplicaSignature cosign_checkpoint(const Checkpoint& checkpoint) const;
  Signature sign_proposal(const Checkpoint& checkpoint) const;
  // Sets or removes content.skip_attestation.
  void attest_skips(FrameContent& content) const;

  ReplicaComponents& components;
  simulation::RandomSource& random;
  AttackState& state;
  ReplicaId peer = 0;
  bool is_outgoing = false;
  PeerMessage message;  // Only the changes to an outgoing message take effect.
  bool is_withheld = false;
};

struct Attack {
  std::string_view name;
  AttackRole role;
  // Returns whether it has made an attempt.
  std::function<bool(Interception&)> intercept_message;
  // If set, it gets the callback of each batch that a client sends, and the batch is lost. For the role
  // `leader`, that applies only while the replica leads.
  std::function<void(const SubmitCallback&)> answer_batch;
  // If set, it gets the result of each read before the client does. Returns whether it has made an attempt.
  std::function<bool(ReadResult)> forge_answer;
  // If set, the answer to each SubmitProposal, and the proposal is lost.
  std::optional<Result<std::string>> proposal_answer;
  // If set, it may change each submission. If it returns true, the replica does not handle that.
  std::function<bool(ReplicaComponents&, Submission&)> intercept_submission;
};

std::vector<Attack> list_equivocation_attacks();
std::vector<Attack> list_frame_attacks();
std::vector<Attack> list_leader_attacks();
std::vector<Attack> list_liveness_attacks();
std::vector<Attack> list_message_attacks();
std::vector<Attack> list_origin_attacks();
std::vector<Attack> list_read_attacks();
std::vector<Attack> list_reference_attacks();
const std::vector<Attack>& get_attacks();
// Throws Error(invalid_argument).
const Attack& get_attack(std::string_view name);

// Appends the leaves of `content` to `tree`, and makes its header and its proposal agree with them.
SharedFrame seal_forged_frame(Interception& interception, FrameContent content, MerkleTree& tree);
// Under load, frames go out without their shared blocks, which an attack on a FrameDelivery would not see.
void send_whole_frames(Interception& interception);
// Removes the commit certificates from an outgoing message.
bool withhold_certificates(Interception& interception);
// As leader, postpones each checkpoint that only the scheduler needs.
bool omit_scheduler_runs(Interception& interception);
// Whether the message's peer is among the `count` other voters with the highest IDs.
bool is_among_highest_peers(const Interception& interception, int count);
// Half of the other voters.
int count_half_of_peers(const Interception& interception);
// Resigns and stands again after every `heartbeat_count` heartbeats to followers.
void repeat_election(Interception& interception, uint64_t heartbeat_count);
// Returns nothing if the replica's tree has been pruned beyond `tree_size`.
std::optional<MerkleTree> copy_tree_prefix(const ReplicaComponents& components, uint64_t tree_size);

// Counts each attempt as the event "attempted_<attack>". Replicas other than `id` are not affected.
class BadReplica {
 public:
  BadReplica(ReplicaId id, uint64_t seed) : id_(id), random_(seed) {}

  // Without an attack, the replica is correct.
  void set_attacks(std::vector<Attack> attacks) { attacks_ = std::move(attacks); }
  const AttackState& get_state() const { return state_; }

  ReplicaId get_id() const { return id_; }

  // If either returns true, the replica does not send or handle the message or batch.
  bool intercept_message(ReplicaComponents& components, ReplicaId peer, bool is_outgoing,
                         const PeerMessage& message);
  bool intercept_batch(ReplicaComponents& components, const SubmitCallback& callback);
  bool intercept_proposal(ReplicaComponents& components, const Callback<std::string>& callback);
  void forge_answer(ReplicaComponents& components, ReadResult result);
  bool intercept_submission(ReplicaComponents& components, Submission& submission);

 private:
  ReplicaId id_;
  simulation::RandomSource random_;
  std::vector<Attack> attacks_;
  AttackState state_;
};

// Applies `bad_replica` to each replica with its ID that this process starts from now on.
void install_bad_replica(std::shared_ptr<BadReplica> bad_replica);

}  // namespace lemark::adversary
