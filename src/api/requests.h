#pragma once

// The requests and answers that clients and replicas exchange, independent of the transport.

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "common/error.h"
#include "receipt/receipt.h"

namespace lemark {

template <typename Value>
using Callback = std::function<void(Result<Value>)>;

enum class TransferStatus : uint8_t {
  unknown,
  pending,
  committed,
  invalid,  // Only by transaction ID.
  expired,  // Only by reference.
};

// Transfers [first_offset, first_offset + count) of a batch have the IDs from first_id on.
struct PendingRun {
  uint32_t first_offset = 0;
  uint32_t count = 0;
  EntryId first_id;
  bool is_replay = false;  // As in ReceiptRun.
};

// What consecutive leaves hold besides their indexes and the content of their batch.
struct CompactLeaves {
  Term term = 0;
  Timestamp ledger_time = 0;
  std::vector<ExecutionResult> results;
};

// The transfers from first_offset on have the receipts in `receipts`, in order.
struct ReceiptRun {
  uint32_t first_offset = 0;
  ReceiptRange receipts;
  std::optional<CompactLeaves> compact_leaves;  // Only between processes, instead of receipts.leaves.
  bool is_replay = false;                       // An earlier submission has executed the transfers.

  size_t get_count() const {
    return compact_leaves ? compact_leaves->results.size() : receipts.leaves.size();
  }
};

// What the origin confirms about a transfer's normalised reference before it orders the batch.
enum class ReferenceCheck : uint8_t {
  none,
  spellings,  // The duplicate window has no other spelling of it.
  any_age,    // The member has never used any spelling of it, except for exactly this transfer.
};

// A transfer whose ReferenceCheck the origin cannot confirm.
struct UsedReference {
  uint32_t offset = 0;
  std::string spelling;  // Empty for the transfer's own.
};

// Why execution has created no entry for a transfer of a batch of version 4.
enum class SkipReason : uint8_t {
  reference_used = 1,   // The reference is permanent, and has an entry.
  search_required = 2,  // The transfer needs a searched_id, or a later one.
  out_of_order = 3,     // The batch's position does not continue its stream.
};

struct SkippedTransfer {
  uint32_t offset = 0;
  SkipReason reason = SkipReason::reference_used;

  bool operator==(const SkippedTransfer&) const = default;
};

// A batch gets at most one update with `pending`, and then one with is_final. After that, a transfer
// that has no receipt, and is neither expired nor skipped, is unresolved, and `error` says why.
struct SubmitUpdate {
  std::vector<PendingRun> pending;
  std::vector<ReceiptRun> receipts;
  std::vector<uint32_t> expired_offsets;
  std::optional<Error> error;
  ReplicaId leader_hint = no_replica;
  bool is_final = false;
  // The batch was refused, because a reference may have been used after the request's lookup_index.
  bool is_lookup_stale = false;
  std::vector<UsedReference> used_references;  // These transfers have not executed.
  std::vector<SkippedTransfer> skipped_transfers;
};
using SubmitCallback = std::function<void(SubmitUpdate)>;

// In every query, the replica also waits until its commit index reaches min_commit_index.
struct BalanceQuery {
  std::string account;
  std::string currency;
  LogIndex min_commit_index = 0;
  LogIndex earlier_index = 0;  // Unless it is 0, the commit index for BalanceAnswer::earlier.
};

struct EarlierBalance {
  int64_t balance_minor = 0;
  uint64_t sequence = 0;

  bool operator==(const EarlierBalance&) const = default;
};

struct BalanceAnswer {
  int64_t balance_minor = 0;
  uint64_t debit_cap_minor = 0;
  uint64_t sequence = 0;
  LogIndex commit_index = 0;
  // The account at earlier_index, if that is recent. The library uses it to confirm answers, and returns
  // none.
  std::optional<EarlierBalance> earlier;
};

struct ReferenceKey {
  std::string member;
  std::string reference;
  std::optional<Timestamp> created_at;  // Names one use of the reference, and permits `expired`.
  std::optional<uint32_t> created_day;  // UTC days since the Unix epoch. The first use on that date.
};

struct StatusQuery {
  std::variant<EntryId, ReferenceKey> key;
  bool include_receipt = false;
  LogIndex min_commit_index = 0;
  // An unused reference may be reported without a barrier, as of the answer's commit_index.
  bool allow_stale_absence = false;
  bool any_spelling = false;  // A reference also matches the others with the same normalize_reference.
  std::string caller_name;    // Set by the server. Callers take turns in reads of the history.
  // For a reference without a time: its first committed entry in any spelling, even a rejected duplicate.
  bool first_use = false;
};

struct StatusAnswer {
  TransferStatus status = TransferStatus::unknown;
  std::optional<EntryId> id;
  std::optional<ReceiptRange> receipt;  // One leaf. The server checks that the caller may read it.
  LogIndex commit_index = 0;
  // Of an uncommitted use of the same spelling, for a query by reference alone, or 0. It is not sent.
  LogIndex pending_reuse_index = 0;
  // Only for an open payment. It is `pending` by reference, with the ID and receipt of its opening event.
  std::optional<PaymentState> payment_state;
};

// Only the tree sizes of the checkpoints are sent. Without them, the query asks only for the certificate.
struct ConsistencyQuery {
  std::optional<Checkpoint> old_checkpoint;
  std::optional<Checkpoint> new_checkpoint;
  LogIndex min_commit_index = 0;
  std::string caller_name;  // As in StatusQuery.
};

struct ConsistencyAnswer {
  MerkleProof proof;
  CommitCertificate certificate;  // The latest one.
  LogIndex commit_index = 0;      // That of `certificate`.
};

struct HistoryStatus {
  uint64_t sealed_segment_count = 0;
  uint64_t unarchived_segment_count = 0;  // Not yet verified in the archives.
  uint64_t evicted_segment_count = 0;     // Only in the archives.
  uint64_t damaged_segment_count = 0;
  uint64_t single_copy_segment_count = 0;  // Adopted from the only archive, and still to be copied.
  uint64_t missing_entry_count = 0;        // Still to be backfilled.
  uint64_t lost_entry_count = 0;           // Governors have signed their loss, and no source has them.
  uint64_t unscanned_entry_count = 0;      // Their spellings are still to be learned.
  LogIndex certified_index = 0;            // A new replica adopts the entries through it.
  uint64_t local_bytes = 0;                // Of the sealed segments on the local disk.
  std::string archive_error;               // The latest failure, until a step succeeds.

  bool lacks_entries() const { return missing_entry_count > 0 || damaged_segment_count > 0; }
};

// Several reads in one call.
constexpr size_t max_read_query_count = 256;
// The unanswered queries of one Read stream.
constexpr size_t max_open_query_count = 1024;
using ReadQuery = std::variant<BalanceQuery, StatusQuery>;
using ReadAnswer = std::variant<BalanceAnswer, StatusAnswer, Error>;

struct ReplicaStatus {
  ReplicaId id = 0;
  std::string role;  // leader, follower, candidate, learner or recovering.
  Term term = 0;
  ReplicaId leader = no_replica;
  LogIndex last_index = 0;
  LogIndex last_checkpoint_index = 0;
  LogIndex durable_index = 0;
  LogIndex commit_index = 0;
  uint64_t configuration_number = 0;
  FormatVersion format_version = initial_format_version;  // The latest that every replica reads.
  bool is_upgraded = false;                               // The ledger began before format version 4.
  uint64_t unimported_entry_count = 0;                    // The entries whose keys version 4 still waits for.
  uint64_t trace_event_count = 0;                         // Since the process started.
  Timestamp ledger_time = 0;
  bool is_healthy = false;
  std::string health_detail;  // Why the replica is not healthy, or else a warning.
  HistoryStatus history;
  uint64_t open_payment_count = 0;  // Of all members, with the uncommitted ones. It is not sent.
  Duration queue_delay{};           // The recent mean wait of the batches that it is the origin of.
};

}  // namespace lemark
