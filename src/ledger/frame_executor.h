#pragma once

#include "ledger/ledger_state.h"
#include "ledger/operations.h"

namespace lemark {

// Executes one frame on `state`. The constructor does everything that can throw, and changes nothing.
class FrameExecutor {
 public:
  FrameExecutor(LedgerState& state, const FrameInput& input);

  // Call once.
  FrameOutput execute_entries();

 private:
  const Configuration& get_configuration() const { return changes_.end.configuration_state->configuration; }
  void inspect_control_entry(const ControlEntry& entry);
  void prepare_batches();
  void finish_frame();
  void execute_transfers();
  TransferResult execute_transfer(const PreparedTransfer& transfer, const RecordKey& identity_key,
                                  uint64_t identity_hash);
  TransferResult execute_duplicate(const PreparedTransfer& transfer, ReferenceRecord original);
  TransferResult append_transfer(const ExecutionResult& result);
  bool is_retained(const ReferenceRecord* record) const;
  bool is_check_expired(const PreparedTransfer& transfer) const;
  void store_record(uint64_t hash, const ReferenceRecord& record);
  void append_leaves();
  LogIndex get_next_index() const { return output_.first_index + output_.entry_count; }

  LedgerState& state_;
  const FrameInput& input_;
  const BatchLookup* lookup_ = input_.lookup;
  BatchLookup repeated_lookup_;
  SharedPreparedTransfers prepared_ = input_.prepared;
  KeyLists imported_keys_;
  FrameChanges changes_;
  FrameOutput output_;
};

}  // namespace lemark
