#pragma once

// A frame is the unit of replication and storage. Its entries are, in order: the control entries,
// the transfers that execution did not skip, and with a proposal, the scheduled entries and the checkpoint.

#include <memory>
#include <optional>
#include <vector>

#include "common/parallel_loop.h"
#include "receipt/checkpoint.h"
#include "receipt/leaf_salt.h"
#include "receipt/time_report.h"

namespace lemark {

constexpr size_t max_frame_batch_bytes = size_t{4} << 20;  // Uncompressed.
// The limit on an encoded frame without a configuration entry.
constexpr size_t max_regular_frame_bytes = size_t{8} << 20;
// A configuration entry has its governance entry in base64, and nothing settles until it commits.
constexpr size_t max_frame_bytes = size_t{11} << 20;
static_assert(max_frame_bytes > max_regular_frame_bytes / 3 * 4 + (size_t{256} << 10));

struct FrameHeader {
  Term term = 0;
  Term previous_term = 0;  // The term of entry first_index - 1.
  LogIndex first_index = 0;
  uint32_t entry_count = 0;  // At least 1.
  Timestamp ledger_time = 0;

  EntryId get_previous_id() const { return {previous_term, first_index - 1}; }
  EntryId get_last_id() const { return {term, first_index + entry_count - 1}; }
  static auto tie_fields(auto& self) {
    return std::tie(self.term, self.previous_term, self.first_index, self.entry_count, self.ledger_time);
  }
};

// An entry other than a transfer or a checkpoint. `body` is the body of its leaf, except for a key import.
struct ControlEntry {
  EntryKind kind = EntryKind::term_start;
  Bytes body;

  static auto tie_fields(auto& self) { return std::tie(self.kind, self.body); }
};

// A checkpoint with its leader's signature, which never counts in a certificate.
struct CheckpointProposal {
  Checkpoint checkpoint;
  Signature signature{};

  static auto tie_fields(auto& self) { return std::tie(self.checkpoint, self.signature); }
};

// What execution did with one transfer of a stored batch. Only `appended` creates an entry.
enum class Disposition : uint8_t {
  appended = 0,
  retry = 1,          // The same transfer is at index result.detail.
  too_old = 2,        // created_at precedes the duplicate window.
  in_future = 3,      // created_at exceeds ledger time by more than the allowed clock skew.
  unauthorized = 4,   // The batch's key is not the current key of an active member.
  check_expired = 5,  // The batch's check_time is outside the duplicate window.
  // Only frames of version 4 have the rest.
  reference_used = 6,   // The reference is permanent, and an earlier entry has used it.
  search_required = 7,  // The payment may repeat one that its sender has not compared it with.
  out_of_order = 8,     // The batch does not follow the last one of its stream.
  marker_refused = 9,   // A marker of release 1.2.0, after its member's first payment with an identity.
  unreconciled = 10,    // Its reference may be among the lost keys, which its member has not replaced yet.
};
constexpr Disposition max_disposition = Disposition::unreconciled;

struct TransferResult {
  Disposition disposition = Disposition::appended;
  ExecutionResult result;

  bool operator==(const TransferResult&) const = default;
};

// A batch without an entry can still advance its stream. The debtor_sequence of its first result, which is
// otherwise 0 for a skipped transfer, then has the batch's sequence.
inline bool is_stream_advance(const TransferResult& first_result) {
  return first_result.disposition != Disposition::appended && first_result.result.debtor_sequence != 0;
}

// Chosen by the origin that has admitted a batch, and kept by every copy. It tells apart the submissions of
// one signed batch at several origins, and affects only is_replay.
using SubmissionId = uint32_t;
constexpr SubmissionId no_submission_id = 0;

// What a replica signs about its clock.
struct ClockStatement {
  Term term = 0;
  uint64_t configuration_number = 0;
  Timestamp wall_time = 0;
};
Bytes encode_clock_statement(std::string_view origin, const ClockStatement& statement);

// A ClockStatement for the term of a frame, and the configuration before it.
struct ClockReading {
  ReplicaId replica = 0;
  Timestamp wall_time = 0;
  Signature signature{};

  static auto tie_fields(auto& self) { return std::tie(self.replica, self.wall_time, self.signature); }
};

// No leaf covers a skipped transfer, so a host could alter its batch or its result in the history that it
// serves. From version 4 on, the leader therefore signs them.
struct SkipAttestation {
  Timestamp clock_time = 0;  // See FrameInput::clock_time.
  Signature signature{};

  static auto tie_fields(auto& self) { return std::tie(self.clock_time, self.signature); }
};

struct FrameContent {
  FrameHeader header;
  std::vector<ControlEntry> control_entries;
  std::optional<CheckpointProposal> proposal;
  SharedBytes results;  // encode_results of every transfer of every batch.
  SharedBytes batches;  // compress_batches.
  // The leader's latest, for an earlier checkpoint. It lets a reader of the log commit as it goes.
  std::optional<CommitCertificate> certificate;
  std::optional<SaltKey> salt_key;  // Present exactly from version 2 on.
  FormatVersion version = initial_format_version;
  std::vector<SubmissionId> submission_ids;  // Empty, or one per batch. Encoded from version 3 on.
  std::vector<ClockReading> clock_readings;  // Empty, or those of a majority. Encoded from version 4 on.
  std::optional<SkipAttestation> skip_attestation;  // Present exactly if needs_skip_attestation.
  // The encoded TransferBody of each final leaf that the scheduler has appended. Encoded from version 4 on.
  std::vector<SharedBytes> scheduled_entries;
  TimeReport time_report;  // Empty without a proposal. Encoded from version 5 on.

  FormatVersion get_version() const { return version; }
  // No leader has signed the checkpoint with which a disaster recovery ends the salvaged ledger.
  bool has_resume_checkpoint() const { return proposal && proposal->signature == Signature{}; }
  // The entries that no batch of the frame has caused.
  size_t count_unrequested_entries() const {
    return control_entries.size() + scheduled_entries.size() + (proposal ? 1 : 0);
  }
  Timestamp get_clock_time() const { return skip_attestation ? skip_attestation->clock_time : 0; }
  // The fields of every version.
  static auto tie_fields(auto& self) {
    return std::tie(self.header, self.control_entries, self.proposal, self.certificate, self.results,
                    self.batches);
  }
};

// An immutable frame with the bytes that are stored and sent.
struct Frame : FrameContent {
  SharedBytes encoded;
};
using SharedFrame = std::shared_ptr<const Frame>;

SharedFrame encode_frame(const FrameContent& content);
// encode_frame in two steps, of which the first copies the data. Only the value of the proposal may change
// between them.
Bytes encode_unsigned_frame(const FrameContent& content);
SharedFrame insert_proposal(Bytes encoded, const FrameContent& content);
// Checks the version, the limits and the consistency of the header. Does not decompress.
SharedFrame parse_frame(SharedBytes encoded);

// Both map an empty list to empty bytes. Neither checks a signature.
SharedBytes compress_batches(std::span<const SharedBatch> batches);
std::vector<SharedBatch> decompress_batches(const SharedBytes& compressed);

// Decompresses a frame's batches and verifies their members' signatures.
std::vector<SharedBatch> verify_frame_batches(std::string_view origin, const Frame& frame,
                                              const ParallelLoop& run_loop = run_serial_loop);

// In these three, `batches` are the frame's. The first is true for a frame of version 4 that skips a
// transfer.
bool needs_skip_attestation(const FrameContent& frame, std::span<const SharedBatch> batches);
// Returns what the frame's leader signs.
Bytes encode_skip_statement(std::string_view origin, const FrameContent& frame,
                            std::span<const SharedBatch> batches);
// Returns whether the frame has an attestation. Throws Error(bad_signature) unless it has one exactly if it
// needs one. The caller verifies the signature.
bool check_skip_attestation(const FrameContent& frame, std::span<const SharedBatch> batches);

Bytes encode_results(std::span<const TransferResult> results);
std::vector<TransferResult> decode_results(ByteView encoded);

// Rebuilds the leaves of a stored frame, without execution.
LeafList build_frame_leaves(const Frame& frame);
// The same, with the frame's decompressed batches.
LeafList build_frame_leaves(const FrameContent& frame, std::span<const SharedBatch> batches);
// The same, with its decoded results too.
LeafList build_frame_leaves(const FrameContent& frame, std::span<const SharedBatch> batches,
                            std::span<const TransferResult> results);

}  // namespace lemark
