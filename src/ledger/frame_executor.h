#pragma once

#include "ledger/frame_state.h"
#include "ledger/ledger_state.h"
#include "ledger/payment_guard.h"
#include "ledger/payment_scheduler.h"

namespace lemark {

// Executes one frame on `state`. The constructor does everything that can throw, and changes nothing.
class FrameExecutor {
 public:
  FrameExecutor(LedgerState& state, const FrameInput& input);

  // Call once.
  FrameOutput execute_entries();

 private:
  const Configuration& get_configuration() const { return changes_.end.configuration_state->configuration; }
  void apply_version();
  void inspect_control_entry(const ControlEntry& entry);
  // Throws if the pending change resumes a member whose open payments the scheduler has yet to reject.
  void check_resumed_members() const;
  void prepare_batches();
  void finish_frame();
  void execute_transfers();
  // These take the offset of a transfer in the frame. Only the first of a batch has a stream key.
  std::optional<uint64_t> find_first_stream_key(size_t offset) const;
  // These ignore an offset beyond the frame.
  void prefetch_input(size_t offset) const;
  void prefetch_recent_keys(size_t offset) const;
  void prefetch_slots(size_t offset, PrefetchList& list) const;
  void prefetch_records(size_t offset, PrefetchList& list) const;
  // `results` are those of `batch`, which has created no entry.
  void finish_skipped_batch(const PreparedBatch& batch, const TransferKeys& keys,
                            std::span<TransferResult> results);
  // Returns false, and changes nothing, if `position` does not continue its stream, or would evict one that
  // was used after `max_evicted_index`.
  bool try_advance_stream(const StreamPosition& position, const TransferKeys& keys,
                          LogIndex max_evicted_index = UINT64_MAX);
  // `exact_key` is the identity key of the reference as it is spelled.
  TransferResult execute_transfer(const PreparedTransfer& transfer, const TransferKeys& keys,
                                  const RecordKey& exact_key);
  ReferenceRecord make_identity_record(const PreparedTransfer& transfer, const TransferKeys& keys,
                                       const RecordKey& exact_key) const;
  // Returns the reason if a rule of version 4 skips the transfer. Otherwise records its entry for those
  // rules.
  std::optional<Disposition> admit_transfer(const PreparedTransfer& transfer, const TransferKeys& keys,
                                            bool is_duplicate);
  void store_identity_record(const ReferenceRecord& record, const ReferenceRecord* previous);
  // Returns nullptr unless the record is retained.
  const ReferenceRecord* find_conflict_record(const PreparedTransfer& transfer,
                                              const TransferKeys& keys) const;
  void store_conflict_record(const PreparedTransfer& transfer, const TransferKeys& keys);
  TransferResult execute_duplicate(const PreparedTransfer& transfer, const TransferKeys& keys,
                                   ReferenceRecord original);
  TransferResult append_operation(const TransferKeys& keys, const ExecutionResult& result);
  TransferResult append_transfer(const ExecutionResult& result);
  // The deadline has passed at the leader's clock_time, but not at the frame's ledger time.
  bool has_disputed_deadline(const PreparedTransfer& transfer) const;
  // For the batch with which `transfers` begins.
  bool must_hold_batch(std::span<const PreparedTransfer> transfers) const;
  bool is_retained(const ReferenceRecord* record) const;
  bool is_check_expired(const PreparedBatch& batch) const;
  bool accepts_conditions() const { return has_version_4_ && changes_.end.key_import.is_complete(); }
  Timestamp get_window_length() const {
    return std::chrono::microseconds(std::chrono::seconds(get_configuration().duplicate_window_seconds))
        .count();
  }
  PaymentGuard get_guard() const {
    return {state_.tables,
            lookup_->stored_keys,
            {output_.previous_term, output_.first_index - 1},
            input_.term,
            has_version_5_};
  }
  PaymentScheduler get_scheduler() {
    return {frame_state_.value(),       state_.accounts, state_.tables,     changes_.replaced_queues,
            changes_.end.time.finality, input_.term,     input_.ledger_time};
  }
  // Notes what the frame has changed for the open payments, and runs the scheduler if that is due.
  void schedule_payments();
  void append_leaves();
  LogIndex get_next_index() const { return output_.first_index + output_.entry_count; }

  LedgerState& state_;
  StateTable<ReferenceRecord>& references_ = state_.tables.references;
  const FrameInput& input_;
  const bool has_version_4_ = input_.version >= format_version_4;
  const bool has_version_5_ = input_.version >= format_version_5;
  const BatchLookup* lookup_ = input_.lookup;
  BatchLookup repeated_lookup_;
  SharedPreparedTransfers prepared_ = input_.prepared;
  KeyLists imported_keys_;
  bool has_recovery_ = false;
  FrameChanges changes_;
  FrameOutput output_;
  std::optional<FrameState> frame_state_;         // Set once the frame's configuration is known.
  bool is_batch_held_ = false;                    // must_hold_batch of the current batch.
  const PreparedBatch* ordered_batch_ = nullptr;  // The last batch with an entry, whose order is checked.
};

}  // namespace lemark
