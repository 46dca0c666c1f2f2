#pragma once

// Peer messages. A message is a version byte, the sender's trace stamp and a PeerMessage.

#include <variant>

#include "receipt/configuration_history.h"
#include "receipt/fork_proof.h"
#include "receipt/merkle.h"
#include "trace/event.h"
#include "wire/block.h"
#include "wire/catalog_messages.h"
#include "wire/election.h"
#include "wire/key_import_messages.h"
#include "wire/liveness_messages.h"
#include "wire/placement_messages.h"
#include "wire/snapshot_messages.h"

namespace lemark {

struct Heartbeat {
  static constexpr std::string_view name = "heartbeat";
  ElectionCertificate election;
  std::optional<CommitCertificate> certificate;
  LogIndex last_index = 0;
  ReplicaId relay = no_replica;  // The replica to subscribe to instead of the leader.

  static auto tie_fields(auto& self) {
    return std::tie(self.election, self.certificate, self.last_index, self.relay);
  }
};

// Nothing in it counts toward a commit. It informs check-quorum, ledger time, relays and handover.
struct HeartbeatReply {
  static constexpr std::string_view name = "heartbeat_reply";
  Term term = 0;
  Timestamp wall_time = 0;
  EntryId last_id;
  LogIndex durable_index = 0;
  bool is_recovering = false;
  bool has_disk_space = true;
  bool is_backfilling = false;
  bool is_backlogged = false;  // Frames arrive faster than it appends them.
  bool has_leader = false;     // It hears the leader of `term`.

  static auto tie_fields(auto& self) {
    return std::tie(self.term, self.wall_time, self.last_id, self.durable_index, self.is_recovering,
                    self.has_disk_space, self.is_backfilling, self.is_backlogged, self.has_leader);
  }
};

// The leader of `term` has stepped down, and `successor` should stand at once.
struct Handover {
  static constexpr std::string_view name = "handover";
  Term term = 0;
  ReplicaId successor = no_replica;

  static auto tie_fields(auto& self) { return std::tie(self.term, self.successor); }
};

struct PreVoteRequest {
  static constexpr std::string_view name = "pre_vote_request";
  Term term = 0;  // The term in which the sender would stand.
  EntryId checkpoint;

  static auto tie_fields(auto& self) { return std::tie(self.term, self.checkpoint); }
};

struct PreVoteReply {
  static constexpr std::string_view name = "pre_vote_reply";
  Term requested_term = 0;
  bool is_granted = false;
  Term term = 0;
  EntryId checkpoint;

  static auto tie_fields(auto& self) {
    return std::tie(self.requested_term, self.is_granted, self.term, self.checkpoint);
  }
};

// Shows one voter that a candidate's checkpoint is genuine and extends everything that the voter
// may have helped to commit. See protocol/vote_proofs.h.
struct VoteEvidence {
  std::optional<CommitCertificate> certificate;  // The candidate's latest.
  std::optional<ElectionCertificate> election;   // Of the checkpoint's term.
  Signature proposal_signature{};
  LogIndex anchor_index = 0;
  MerkleProof consistency_proof;  // From the anchor to the candidate's checkpoint.

  static auto tie_fields(auto& self) {
    return std::tie(self.certificate, self.election, self.proposal_signature, self.anchor_index,
                    self.consistency_proof);
  }
};

struct VoteRequest {
  static constexpr std::string_view name = "vote_request";
  Ballot ballot;
  VoteEvidence evidence;

  static auto tie_fields(auto& self) { return std::tie(self.ballot, self.evidence); }
};

struct VoteReply {
  static constexpr std::string_view name = "vote_reply";
  Term term = 0;
  std::optional<Signature> vote;
  EntryId checkpoint;  // The voter's last, which the evidence must cover.
  Timestamp wall_time = 0;

  static auto tie_fields(auto& self) {
    return std::tie(self.term, self.vote, self.checkpoint, self.wall_time);
  }
};

// Asks for every frame after the last entry that the two logs share.
struct Subscribe {
  static constexpr std::string_view name = "subscribe";
  uint64_t subscription_id = 0;
  std::vector<EntryId> run_ends;  // TermRuns::list_run_ends from the subscriber's commit index.

  static auto tie_fields(auto& self) { return std::tie(self.subscription_id, self.run_ends); }
};

// Opens the send window and keeps the subscription alive.
struct Progress {
  static constexpr std::string_view name = "progress";
  uint64_t subscription_id = 0;
  LogIndex last_index = 0;

  static auto tie_fields(auto& self) { return std::tie(self.subscription_id, self.last_index); }
};

struct Unsubscribe {
  static constexpr std::string_view name = "unsubscribe";
  uint64_t subscription_id = 0;

  static auto tie_fields(auto& self) { return std::tie(self.subscription_id); }
};

// The source cannot continue the subscription.
struct SubscriptionEnd {
  static constexpr std::string_view name = "subscription_end";
  uint64_t subscription_id = 0;

  static auto tie_fields(auto& self) { return std::tie(self.subscription_id); }
};

// The subscriber's entries after `common_id` are not in the source's log.
struct Divergence {
  static constexpr std::string_view name = "divergence";
  uint64_t subscription_id = 0;
  EntryId common_id;
  EntryId source_checkpoint;
  std::optional<CommitCertificate> certificate;
  // From a leader: the entry after common_id in the tree that it was elected with.
  Digest next_leaf_hash{};
  MerkleProof inclusion_proof;

  static auto tie_fields(auto& self) {
    return std::tie(self.subscription_id, self.common_id, self.source_checkpoint, self.certificate,
                    self.next_leaf_hash, self.inclusion_proof);
  }
};

struct FrameDelivery {
  static constexpr std::string_view name = "frame";
  uint64_t subscription_id = 0;
  SharedBytes tail;  // The encoded frame.

  static auto tie_fields(auto& self) { return std::tie(self.subscription_id, self.tail); }
};

struct CoSignature {
  static constexpr std::string_view name = "cosignature";
  EntryId checkpoint;
  Signature signature{};

  static auto tie_fields(auto& self) { return std::tie(self.checkpoint, self.signature); }
};

struct CertificateNotice {
  static constexpr std::string_view name = "certificate";
  CommitCertificate certificate;

  static auto tie_fields(auto& self) { return std::tie(self.certificate); }
};

struct BarrierRequest {
  static constexpr std::string_view name = "barrier_request";
  uint64_t nonce = 0;

  static auto tie_fields(auto& self) { return std::tie(self.nonce); }
};

struct BarrierReply {
  static constexpr std::string_view name = "barrier_reply";
  uint64_t nonce = 0;
  EntryId highest_signed;

  static auto tie_fields(auto& self) { return std::tie(self.nonce, self.highest_signed); }
};

// Asks the leader to append the nonce of a replica whose signer state is lost or unconfirmed.
struct NonceRequest {
  static constexpr std::string_view name = "nonce_request";
  uint64_t nonce = 0;

  static auto tie_fields(auto& self) { return std::tie(self.nonce); }
};

// Asks for committed frames from `index` on. With min_start_index, it asks instead for the tree frontier
// at the start of the segment that holds `index`, or at min_start_index if that is later.
struct HistoryRequest {
  static constexpr std::string_view name = "history_request";
  uint64_t request_id = 0;
  LogIndex index = 0;
  std::optional<LogIndex> min_start_index;

  static auto tie_fields(auto& self) { return std::tie(self.request_id, self.index, self.min_start_index); }
};

// Both `start` and `tail` are empty if the sender cannot answer.
struct HistoryReply {
  static constexpr std::string_view name = "history_reply";
  uint64_t request_id = 0;
  std::optional<MerkleFrontier> start;
  SharedBytes tail;  // Frames, each with a u32 length.

  static auto tie_fields(auto& self) { return std::tie(self.request_id, self.start, self.tail); }
};

// Asks for the links to configuration first_number and its successors. A peer that has none is silent.
struct ConfigurationRequest {
  static constexpr std::string_view name = "configuration_request";
  uint64_t first_number = 0;

  static auto tie_fields(auto& self) { return std::tie(self.first_number); }
};

struct ConfigurationReply {
  static constexpr std::string_view name = "configuration_reply";
  uint64_t first_number = 0;
  LinkPage page;

  static auto tie_fields(auto& self) { return std::tie(self.first_number, self.page); }
};

// A member's signed batch: for the leader to propose, or for a follower to forward because the leader has
// not. An abandoned batch must not execute later than its origin would have sent it, so the receiver passes
// it to `leader` only, and counts its age from `age_microseconds`.
struct AddressedBatch {
  static constexpr std::string_view name = "addressed_batch";
  ReplicaId leader = no_replica;
  uint64_t age_microseconds = 0;
  std::optional<LogIndex> lookup_index;
  SharedBytes tail;
  SubmissionId submission_id = no_submission_id;
  std::optional<uint64_t>
      send_time_milliseconds;  // On the receiver's monotonic clock, so that transit counts.

  static auto tie_fields(auto& self) {
    return std::tie(self.leader, self.age_microseconds, self.lookup_index, self.submission_id,
                    self.send_time_milliseconds, self.tail);
  }
};

// A stream's ID ends with the 32 low bits of the term that it is for.
constexpr uint64_t make_stream_id(uint64_t random_number, Term term) {
  return random_number << 32 | static_cast<uint32_t>(term.get_number());
}
constexpr bool is_stream_of_term(uint64_t stream_id, Term term) {
  return static_cast<uint32_t>(stream_id) == static_cast<uint32_t>(term.get_number());
}

constexpr size_t max_group_batch_count = 128;

// Members' batches that an origin sends to the leader. A stream's groups are numbered from 0.
struct BatchGroup {
  static constexpr std::string_view name = "batch_group";
  uint64_t stream_id = 0;
  uint64_t sequence = 0;
  std::vector<std::optional<LogIndex>> lookup_indexes;  // One per batch.
  bool is_shared = false;                               // The other voters get `tail` as a BlockDelivery.
  SharedBytes tail;                                     // compress_batches.
  // One per batch. encode_envelope writes them.
  std::vector<SubmissionId> submission_ids;
  // On the leader's monotonic clock. It drops a group that arrives later. Encoded only with submission_ids.
  uint64_t deadline_milliseconds = UINT64_MAX;

  static auto tie_fields(auto& self) {
    return std::tie(self.stream_id, self.sequence, self.lookup_indexes, self.is_shared, self.tail);
  }
};

// The leader has dropped the stream's groups from `next_sequence` on.
struct GroupRequest {
  static constexpr std::string_view name = "group_request";
  uint64_t stream_id = 0;
  uint64_t next_sequence = 0;
  bool is_disk_full = false;

  static auto tie_fields(auto& self) {
    return std::tie(self.stream_id, self.next_sequence, self.is_disk_full);
  }
};

// A block from its origin, from a relay in the receiver's site, or from a source that answers a BlockRequest.
struct BlockDelivery {
  static constexpr std::string_view name = "block";
  SharedBytes tail;
  bool should_relay = false;              // The receiver passes it to the other voters of its site.
  ReplicaId relayed_origin = no_replica;  // Set by that relay, and not proved.

  static auto tie_fields(auto& self) { return std::tie(self.should_relay, self.relayed_origin, self.tail); }
};

// A FrameDelivery without the blocks that the subscriber should have from their origins.
struct CompactFrame {
  static constexpr std::string_view name = "compact_frame";
  uint64_t subscription_id = 0;
  LogIndex first_index = 0;
  uint32_t batches_offset = 0;         // Of the frame's `batches` in its encoding.
  std::vector<BlockReference> blocks;  // In order.
  SharedBytes tail;                    // The rest of the encoding.

  static auto tie_fields(auto& self) {
    return std::tie(self.subscription_id, self.first_index, self.batches_offset, self.blocks, self.tail);
  }
};

// Asks the source of a CompactFrame for one of its blocks.
struct BlockRequest {
  static constexpr std::string_view name = "block_request";
  uint64_t subscription_id = 0;
  LogIndex first_index = 0;
  Digest digest{};
  bool is_origin_silent = false;  // The source should leave that origin's blocks in its frames for a while.

  static auto tie_fields(auto& self) {
    return std::tie(self.subscription_id, self.first_index, self.digest, self.is_origin_silent);
  }
};

// The leader of `term` does not commit a batch that the sender has forwarded.
struct Complaint {
  static constexpr std::string_view name = "complaint";
  Term term = 0;

  static auto tie_fields(auto& self) { return std::tie(self.term); }
};

// A checkpoint of the sender's log, with the replica that proposed it.
struct BranchPoint {
  Checkpoint checkpoint;
  ReplicaId leader = no_replica;

  static auto tie_fields(auto& self) { return std::tie(self.checkpoint, self.leader); }
};

// Asks which checkpoints the peer lacks, because they stay uncommitted. See protocol/branch_resolver.h.
struct BranchRequest {
  static constexpr std::string_view name = "branch_request";
  std::vector<BranchPoint> points;

  static auto tie_fields(auto& self) { return std::tie(self.points); }
};

struct BranchReply {
  static constexpr std::string_view name = "branch_reply";
  std::vector<Checkpoint> denied_checkpoints;
  ReplicaId equivocating_leader =
      no_replica;                   // It has proposed one of the requested points, and a conflicting one.
  std::vector<BranchPoint> points;  // The sender's own.
  std::optional<CommitCertificate> certificate;

  static auto tie_fields(auto& self) {
    return std::tie(self.denied_checkpoints, self.equivocating_leader, self.points, self.certificate);
  }
};

// The state of the sender's input, repeated while it differs from the default. It never affects safety.
struct BacklogNotice {
  static constexpr std::string_view name = "backlog_notice";
  ReplicaSet slow_senders = 0;  // Their messages on the frames channel arrive slowly.
  bool is_lagging = false;      // It lacks committed entries, and needs whole frames and no blocks.

  bool operator==(const BacklogNotice&) const = default;
  static auto tie_fields(auto& self) { return std::tie(self.slow_senders, self.is_lagging); }
};

// Measures the bulk channel. Either the probe or its reply has padding in `tail`.
struct BandwidthProbe {
  static constexpr std::string_view name = "bandwidth_probe";
  uint64_t nonce = 0;
  SharedBytes tail;

  static auto tie_fields(auto& self) { return std::tie(self.nonce, self.tail); }
};

struct BandwidthProbeReply {
  static constexpr std::string_view name = "bandwidth_probe_reply";
  uint64_t nonce = 0;
  SharedBytes tail;

  static auto tie_fields(auto& self) { return std::tie(self.nonce, self.tail); }
};

// The next four are for a replica whose signer state is unconfirmed. It counts only in a quorum that does not
// need it.

struct UnconfirmedPreVote {
  static constexpr std::string_view name = "unconfirmed_pre_vote";
  PreVoteReply reply;

  static auto tie_fields(auto& self) { return std::tie(self.reply); }
};

// The candidate may have forgotten that it has led the term. So a voter repeats no vote that it has granted
// to an earlier process, and answers with a QualifiedVote.
struct UnconfirmedVoteRequest {
  static constexpr std::string_view name = "unconfirmed_vote_request";
  VoteRequest request;

  static auto tie_fields(auto& self) { return std::tie(self.request); }
};

// A vote by or for an unconfirmed replica.
struct QualifiedVote {
  static constexpr std::string_view name = "qualified_vote";
  VoteReply reply;
  bool is_voter_unconfirmed = false;
  std::optional<uint64_t> candidate_incarnation;  // Of the process to which the vote was granted.

  static auto tie_fields(auto& self) {
    return std::tie(self.reply, self.is_voter_unconfirmed, self.candidate_incarnation);
  }
};

struct UnconfirmedCoSignature {
  static constexpr std::string_view name = "unconfirmed_cosignature";
  CoSignature cosignature;

  static auto tie_fields(auto& self) { return std::tie(self.cosignature); }
};

// A client's encoded SignedProposal, from a follower to the leader.
struct ForwardedProposal {
  static constexpr std::string_view name = "forwarded_proposal";
  SharedBytes tail;

  static auto tie_fields(auto& self) { return std::tie(self.tail); }
};

// Asks for the peer's last checkpoint. See protocol/checkpoint_survey.h.
struct CheckpointRequest {
  static constexpr std::string_view name = "checkpoint_request";
  static constexpr FormatVersion min_version = format_version_4;
  uint64_t round = 0;

  static auto tie_fields(auto& self) { return std::tie(self.round); }
};

struct CheckpointReply {
  static constexpr std::string_view name = "checkpoint_reply";
  static constexpr FormatVersion min_version = format_version_4;
  uint64_t round = 0;
  Checkpoint checkpoint;
  EntryId mark;                        // Ahead of `checkpoint` while the sender replays or fetches its log.
  bool is_requester_verified = false;  // By a quorum that has stayed connected to the sender.

  static auto tie_fields(auto& self) {
    return std::tie(self.round, self.checkpoint, self.mark, self.is_requester_verified);
  }
};

// The sender is still restoring its snapshot or replaying its log, and reads no message until it has
// finished.
struct ReplayNotice {
  static constexpr std::string_view name = "replay_notice";
  static constexpr FormatVersion min_version = format_version_4;
  EntryId mark;

  static auto tie_fields(auto& self) { return std::tie(self.mark); }
};

// See maintenance/fork_monitor.h.
struct ForkNotice {
  static constexpr std::string_view name = "fork_notice";
  static constexpr FormatVersion min_version = format_version_4;
  ForkProof proof;

  static auto tie_fields(auto& self) { return std::tie(self.proof); }
};

// Reserves the type tag of a message that no supported release sends.
template <size_t Tag>
struct RetiredMessage {
  static constexpr std::string_view name = "retired_message";
  SharedBytes tail;

  static auto tie_fields(auto& self) { return std::tie(self.tail); }
};

// The sender's signed ClockStatement, for a leader or a candidate.
struct ClockReport {
  static constexpr std::string_view name = "clock_report";
  static constexpr FormatVersion min_version = format_version_4;
  Timestamp wall_time = 0;
  Signature signature{};

  static auto tie_fields(auto& self) { return std::tie(self.wall_time, self.signature); }
};

// The position of an alternative is its type tag on the wire, so new ones go last. One that the previous
// release cannot read declares `static constexpr FormatVersion min_version`, and is then never delivered to
// it.
using PeerMessage = std::variant<
    Heartbeat, HeartbeatReply, Handover, PreVoteRequest, PreVoteReply, VoteRequest, VoteReply, Subscribe,
    Progress, Unsubscribe, SubscriptionEnd, Divergence, FrameDelivery, CoSignature, CertificateNotice,
    BarrierRequest, BarrierReply, NonceRequest, SnapshotSignature, SnapshotAnnouncement, SnapshotRequest,
    SnapshotOffer, ChunkRequest, SnapshotChunk, HistoryRequest, HistoryReply, ConfigurationRequest,
    ConfigurationReply, RetiredMessage<28>, Complaint, BranchRequest, BranchReply, RetiredMessage<32>,
    BatchGroup, GroupRequest, BlockDelivery, CompactFrame, BlockRequest, LinkProbe, LinkProbeReply,
    HandoverNotice, CatalogAnnouncement, CatalogRequest, CatalogOffer, CatalogProposal, CatalogSignature,
    AddressedBatch, BacklogNotice, UnconfirmedPreVote, UnconfirmedVoteRequest, QualifiedVote,
    UnconfirmedCoSignature, BandwidthProbe, BandwidthProbeReply, ForwardedProposal, KeyImportRequest,
    KeyImportSignature, ClockReport, CheckpointRequest, CheckpointReply, ForkNotice, ReplayNotice,
    StorageNotice, BroadcastProbe, ForwardedNonce, SignerNotice, ExecutionSpeedNotice>;

struct Envelope {
  Stamp stamp;
  PeerMessage message;

  static auto tie_fields(auto& self) { return std::tie(self.stamp, self.message); }
};

// The encoding is `head` followed by `tail`. A message's last field is not copied if it is named tail.
struct EncodedEnvelope {
  Bytes head;
  SharedBytes tail;
};

EncodedEnvelope encode_envelope(Envelope envelope);
// Throws Error(invalid_argument).
Envelope decode_envelope(const SharedBytes& encoded);

}  // namespace lemark
