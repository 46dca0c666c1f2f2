#pragma once

#include <memory>
#include <optional>

#include "api/open_payments.h"
#include "ledger/configuration_state.h"
#include "ledger/ledger_delta.h"
#include "ledger/prepared_transfers.h"
#include "ledger/state_sample.h"
#include "ledger/stored_references.h"
#include "receipt/merkle.h"
#include "wire/frame.h"

namespace lemark {

// In a lookup_index: only a use in another spelling makes the batch stale. To a replica that does not know
// the flag, such an index is never stale.
constexpr LogIndex variants_only_flag = LogIndex{1} << 63;
constexpr bool is_full_lookup(std::optional<LogIndex> lookup_index) {
  return lookup_index && *lookup_index < variants_only_flag;
}

struct FrameInput {
  Term term = 0;
  Timestamp ledger_time = 0;  // At least Ledger::get_time().
  std::span<const ControlEntry> control_entries;
  std::span<const SharedBatch> batches;  // Signatures are already verified.
  bool ends_with_checkpoint = false;
  std::optional<SaltKey> salt_key;
  // The look_up_batches and prepare_transfers of `batches`. Execution repeats one that is null or stale.
  const BatchLookup* lookup = nullptr;
  SharedPreparedTransfers prepared;
  // If set, no leaf is encoded, and the tree lacks the frame's entries until append_nodes.
  bool defers_leaves = false;
  FormatVersion version = initial_format_version;  // From version 2 on, `salt_key` is required.
  // The leader's latest estimate of the present, if ledger_time may lag. A transfer whose deadline lies
  // between the two is skipped: it may be late, but its entry could not say so.
  Timestamp clock_time = 0;
  // The frame ends the ledger that a disaster recovery has salvaged. The scheduler does not run in it, since
  // the lost entries may have cancelled any open payment.
  bool is_resume_checkpoint = false;
  TimeReport time_report;  // Frames below version 5 ignore it.
};

struct FrameOutput {
  Term previous_term = 0;
  LogIndex first_index = 0;
  size_t entry_count = 0;               // If it is 0, nothing changed.
  LeafList leaves;                      // Empty with FrameInput::defers_leaves.
  std::vector<TransferResult> results;  // One per transfer of every batch.
  // Also set without FrameInput::ends_with_checkpoint if a result is_stream_advance, or for a step.
  bool ends_with_checkpoint = false;
  std::vector<SharedBytes> scheduled_entries;  // As in FrameContent.
  TimeReport time_report;                      // The parts of the input's that have an effect.
};

// The executed frame without its results, batches and certificate. Its proposal, if it has one, is zeroed.
FrameContent make_frame_content(const FrameInput& input, const FrameOutput& output);

struct AccountState {
  int64_t balance_minor = 0;
  uint64_t debit_cap_minor = 0;
  uint64_t sequence = 0;
};

struct SchedulerStatus {
  size_t open_payment_count = 0;
  bool has_backlog = false;  // A hint that the next run has entries.
  uint64_t run_count = 0;    // Since this Ledger was constructed.
  Timestamp clock_time = 0;  // Of the last run's TimeReport.
};

struct LedgerState;

// The deterministic state machine: accounts, references, configuration and the Merkle tree.
// A snapshot point is the first checkpoint entry after a snapshot marker (wire/snapshot_entry.h).
// It reads no clock and is not thread-safe. Frames above the commit index can be rolled back.
// The state carries checksums, and any method that meets a corrupt value throws MemoryCorruption.
class Ledger {
 public:
  // Starts with the genesis entry. `hash_seed` keys the hash tables and affects no result.
  Ledger(const Configuration& genesis, uint64_t hash_seed);
  // Starts at a snapshot. Restore each of its accounts, table pieces and sealed segments, then call
  // finish_restore.
  Ledger(const LedgerSummary& summary, SharedStoredReferences references, uint64_t hash_seed);
  Ledger(Ledger&&) noexcept;
  Ledger& operator=(Ledger&&) noexcept;
  ~Ledger();

  void restore_account(std::string_view name, std::string_view currency, AccountBalance balance);
  void restore_table_piece(ByteView piece);
  // Takes each result of decode_sealed_segment, oldest first. Its hash seed is that of the ledger.
  void restore_sealed_segment(RecordTable<RecentUse> segment);
  void finish_restore();
  // For tests. Call it before the first execute_frame, with the same value on every replica.
  void set_limits(const ExecutionLimits& limits);

  // Throws Error(invalid_argument) if a control entry, the time or the version is invalid, and the errors of
  // StoredReferences. It then changes nothing.
  FrameOutput execute_frame(const FrameInput& input);
  // Adds the nodes of the oldest frame whose leaves are deferred. Until then, that frame cannot commit,
  // find_reference ignores it, and later frames must defer their leaves and have no control entries.
  void append_nodes(const HashedRange& nodes);
  // Both take the last index of a frame, at or above the commit index.
  void roll_back_to(LogIndex last_index);
  void commit_through(LogIndex commit_index);
  // Frees the tree nodes below `tree_size`, which is at most the commit index + 1.
  void prune_tree_below(uint64_t tree_size);
  // Checks a bounded part of the state, and with consecutive values of `step_number` all of it, apart from
  // the tree and the stored references.
  void scrub_memory(uint64_t step_number) const;

  // Returns what changed up to each snapshot point that has committed since the last call.
  std::vector<LedgerDelta> take_deltas();
  // `references` holds the records of every delta through the oldest one that is still in memory.
  void replace_stored_references(SharedStoredReferences references);
  // Uses the references of the executed snapshot point at `snapshot_index` for lookups, until the next
  // replace_stored_references or a rollback below it. They lack the records that have expired by then, so
  // find_reference throws Error(corrupt_data) until that point commits.
  void substitute_stored_references(SharedStoredReferences references, LogIndex snapshot_index);
  // Null before the first snapshot.
  const SharedStoredReferences& get_stored_references() const;

  // These include uncommitted entries.
  const MerkleTree& get_tree() const;
  const LedgerTime& get_time_state() const;
  Timestamp get_time() const;
  Timestamp get_retention_horizon() const;
  std::shared_ptr<const Configuration> get_configuration() const;
  const SharedConfigurationState& get_configuration_state() const;
  const KeyImportProgress& get_key_import() const;
  // The first entry of format version 5, or 0.
  LogIndex get_version_5_index() const;
  PreparationBasis get_preparation_basis() const;
  SchedulerStatus get_scheduler_status() const;
  size_t count_open_payments(std::string_view member) const;
  // False if no entry has opened a payment of `member`.
  bool has_queued_payments(std::string_view member) const;
  // The index of the first entry with this identity, while the reference is retained.
  // It reads from disk unless `lookup` is a look_up_reference in the current stored references.
  std::optional<LogIndex> find_reference(std::string_view member, std::string_view reference,
                                         BatchLookup lookup = {}) const;
  // An entry through `max_index` that has stored `key`. Without one, the key may be in the stored references.
  std::optional<LogIndex> find_key_in_memory(KeySet set, const PermanentKey& key,
                                             LogIndex max_index = UINT64_MAX) const;
  // True if an entry within the matching horizon has the message key.
  bool has_recent_message(const PermanentKey& message_key) const;
  // If every transfer of `batch` has an entry through `last_index`, is retained, and is in memory or in
  // `lookup`, returns the results of executing it again.
  std::optional<std::vector<TransferResult>> find_originals(const SignedBatch& batch, LogIndex last_index,
                                                            const BatchLookup& lookup = {}) const;
  // Starts the cache miss of find_originals for `item`.
  void prefetch_original(const BatchItem& item) const;
  // The sequence of the last executed batch of a member's stream, or 0.
  uint64_t find_stream_sequence(std::string_view member, uint64_t stream_id) const;
  // True if an entry after `lookup_index` may have used a reference of `batch` with an earlier created_at.
  // That use leaves the duplicate window first, after which the batch's transfer would execute too.
  // A later duplicate does not change the result, or a dropped batch could execute after its successors.
  // Also true after has_variant_after. `identity_keys` are those of the batch, if the caller has them.
  bool is_lookup_stale(const SignedBatch& batch, LogIndex lookup_index,
                       std::span<const RecordKey> identity_keys = {}) const;
  // True if a frame after `index` has another spelling of the normalised `reference`.
  bool has_variant_after(std::string_view member, std::string_view reference, LogIndex index) const;
  // has_variant_after omits the frames through this index, which is at most get_stored_index.
  LogIndex get_variant_base_index() const;
  // Returns the newest record of `key`, expired or not, or nullptr. `lookup` is in the current stored
  // references.
  const ReferenceRecord* find_record(const RecordKey& key, const BatchLookup& lookup) const;
  // The tables in memory have the record of every entry after this one.
  LogIndex get_stored_index() const;
  // The permanent keys that have been stored since the last executed snapshot point.
  size_t count_new_keys() const;

  const SharedConfigurationState& get_committed_configuration_state() const;
  const LedgerTime& get_committed_time_state() const;
  const KeyImportProgress& get_committed_key_import() const;
  LogIndex get_committed_version_5_index() const;
  Timestamp get_committed_time() const;
  Timestamp get_committed_retention_horizon() const;
  std::optional<AccountState> find_committed_account(std::string_view name, std::string_view currency) const;
  // Omits the debit cap. Nothing unless the account exists now, and a recently committed frame ends at
  // `index`.
  std::optional<AccountState> find_earlier_account(std::string_view name, std::string_view currency,
                                                   LogIndex index) const;

  // Nothing unless the transfer is an open payment.
  std::optional<PaymentState> find_committed_payment_state(const TransferFields& fields) const;
  OpenPaymentsAnswer list_committed_payments(const OpenPaymentsQuery& query) const;

  // For the trace checks, which must not rely on the methods that answers use.
  StateReport report_committed_state() const;
  Timestamp report_committed_horizon() const;
  // `expected` is empty for an account that does not exist.
  bool has_committed_account(LogIndex commit_index, std::string_view name, std::string_view currency,
                             const std::optional<AccountState>& expected) const;
  // An entry at or before `max_index` that has used the reference, if the tables in memory hold one.
  std::optional<LogIndex> find_use_in_memory(std::string_view member, std::string_view reference,
                                             LogIndex max_index) const;
  // True if that use exists, and the committed duplicate window still retains it.
  bool has_retained_use_in_memory(std::string_view member, std::string_view reference,
                                  LogIndex max_index) const;

 private:
  std::unique_ptr<LedgerState> state_;
};

}  // namespace lemark
