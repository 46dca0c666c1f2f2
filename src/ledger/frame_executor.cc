#include "ledger/frame_executor.h"

#include <algorithm>
#include <utility>

#include "common/error.h"
#include "wire/snapshot_entry.h"

namespace lemark {
namespace {

// Prefetches are issued back to back for this many transfers, so that their page walks overlap.
constexpr size_t prefetch_group_size = 32;
constexpr size_t field_prefetch_distance = 8;

Timestamp compute_window_start(Timestamp ledger_time, uint64_t window_seconds) {
  constexpr uint64_t microseconds_per_second = 1'000'000;
  if (window_seconds > ledger_time / microseconds_per_second) return 0;
  return ledger_time - window_seconds * microseconds_per_second;
}

TransferResult make_retry_result(LogIndex index) {
  return {Disposition::retry, {.detail = static_cast<int64_t>(index)}};
}

}  // namespace

FrameExecutor::FrameExecutor(LedgerState& state, const FrameInput& input)
    : state_(state), input_(input), changes_{state.get_latest()}, output_{state.tree.get_size()} {
  FrameBoundary& end = changes_.end;
  end.verify_checksum();
  if (input.ledger_time < end.ledger_time) {
    throw_error(ErrorCode::invalid_argument, "ledger_time {} precedes the previous frame's {}",
                input.ledger_time, end.ledger_time);
  }
  end.configuration_state = apply_control_entries(end.configuration_state, input, state.tree);
  for (const ControlEntry& entry : input.control_entries) inspect_control_entry(entry);
  end.ledger_time = input.ledger_time;
  end.retention_horizon =
      std::max(end.retention_horizon,
               compute_window_start(input.ledger_time, get_configuration().duplicate_window_seconds));

  size_t transfer_count = 0;
  for (const SharedBatch& batch : input.batches) transfer_count += batch->items.size();
  transfers_.reserve(transfer_count);
  for (size_t offset = 0; offset < input.batches.size(); ++offset) prepare_batch(offset);
}

void FrameExecutor::inspect_control_entry(const ControlEntry& entry) {
  if (entry.kind != EntryKind::snapshot) return;
  if (const auto attestation = parse_snapshot_entry(entry.body)) {
    verify_snapshot_attestation(get_configuration(), *attestation);
  } else {
    changes_.end.has_snapshot_marker = true;
  }
}

void FrameExecutor::prepare_batch(size_t batch_offset) {
  const SignedBatch& batch = *input_.batches[batch_offset];
  const SharedStoredReferences& stored = state_.references.get_stored_references();
  const bool has_lookup = !input_.lookups.empty() && input_.lookups[batch_offset].source == stored;
  const BatchLookup& lookup = has_lookup ? input_.lookups[batch_offset]
                                         : repeated_lookups_.emplace_back(look_up_batch(stored, batch));
  const bool is_authorized = is_batch_authorized(get_configuration(), batch);
  for (size_t offset = 0; offset < batch.items.size(); ++offset) {
    // Another core has parsed the batch, and a payload lies between the fields of two transfers.
    if (offset + field_prefetch_distance < batch.items.size()) {
      const TransferFields& later_fields = batch.items[offset + field_prefetch_distance].fields;
      prefetch_address(later_fields.debtor_account.data());
      prefetch_address(later_fields.currency.data());
    }
    const BatchItem& item = batch.items[offset];
    const TransferFields& fields = item.fields;
    const RecordKey& key = lookup.identity_keys[offset];
    transfers_.push_back({&batch,
                          &item,
                          is_authorized,
                          &lookup,
                          key,
                          state_.references.hash_key(key),
                          {state_.accounts.hash_account(fields.debtor_account, fields.currency),
                           state_.accounts.hash_account(fields.creditor_account, fields.currency)}});
  }
}

FrameOutput FrameExecutor::execute_entries() {
  const size_t max_entry_count = input_.control_entries.size() + transfers_.size() + 1;
  if (input_.stated_nodes == nullptr)
    output_.leaves.reserve(max_entry_count, max_entry_count * typical_leaf_bytes);
  output_.results.reserve(transfers_.size());
  changes_.movements.reserve(transfers_.size());

  for (const ControlEntry& entry : input_.control_entries) append_entry(entry.kind, ByteView(entry.body));
  if (changes_.end.configuration_state != state_.get_latest().configuration_state) {
    state_.get_latest().verify_configuration();
    changes_.end.configuration_checksum = compute_configuration_checksum(*changes_.end.configuration_state);
    state_.accounts.apply_configuration(get_configuration());
  }
  execute_transfers();
  if (input_.ends_with_checkpoint) append_entry(EntryKind::checkpoint, ByteView());

  if (output_.entry_count > 0) finish_frame();
  return std::move(output_);
}

void FrameExecutor::finish_frame() {
  if (input_.stated_nodes != nullptr) state_.tree.append_range(*input_.stated_nodes);
  FrameBoundary& end = changes_.end;
  // A pending configuration change needs tree nodes that a snapshot lacks, so it defers the point.
  changes_.is_snapshot_point = input_.ends_with_checkpoint && !end.configuration_state->pending &&
                               std::exchange(end.has_snapshot_marker, false);
  if (changes_.is_snapshot_point) state_.references.add_table();
  end.last_id = {input_.term, get_next_index() - 1};
  end.account_count = state_.accounts.get_account_count();
  end.record_count = state_.references.get_newest_table().get_records().size();
  changes_.update_checksums();
  state_.uncommitted.push_back(std::move(changes_));
}

void FrameExecutor::execute_transfers() {
  for (size_t offset = 0; offset < transfers_.size(); offset += prefetch_group_size) {
    const auto group =
        std::span(transfers_).subspan(offset, std::min(prefetch_group_size, transfers_.size() - offset));
    for (const PreparedTransfer& transfer : group) {
      state_.references.prefetch_slot(transfer.identity_hash);
      state_.accounts.prefetch_slot(transfer.account_hashes.debtor);
      state_.accounts.prefetch_slot(transfer.account_hashes.creditor);
    }
    for (const PreparedTransfer& transfer : group) {
      state_.accounts.prefetch_account(transfer.account_hashes.debtor);
      state_.accounts.prefetch_account(transfer.account_hashes.creditor);
    }
    for (const PreparedTransfer& transfer : group) output_.results.push_back(execute_transfer(transfer));
  }
}

TransferResult FrameExecutor::execute_transfer(const PreparedTransfer& transfer) {
  const TransferFields& fields = transfer.item->fields;
  if (!transfer.is_authorized) return {Disposition::unauthorized};
  if (fields.created_at < changes_.end.retention_horizon) return {Disposition::too_old};
  if (fields.created_at > input_.ledger_time &&
      fields.created_at - input_.ledger_time > static_cast<Timestamp>(max_clock_skew.count())) {
    return {Disposition::in_future};
  }

  const uint64_t content_tag = get_content_tag(transfer.item->transfer_digest);
  const ReferenceRecord* original =
      state_.references.find_record(*transfer.lookup, transfer.identity_hash, transfer.identity_key);
  if (is_retained(original)) {
    if (original->content_tag == content_tag) return make_retry_result(original->index);
    return execute_duplicate(transfer, *original);
  }
  const ReferenceRecord record{transfer.identity_key, content_tag, get_next_index(), fields.created_at};
  if (original == nullptr) {
    state_.references.get_newest_table().insert_record(transfer.identity_hash, record);
  } else {
    store_record(transfer.identity_hash, record);
  }
  return append_transfer(transfer, execute_operation(get_configuration(), fields, transfer.account_hashes,
                                                     state_.accounts, changes_.movements));
}

TransferResult FrameExecutor::execute_duplicate(const PreparedTransfer& transfer, ReferenceRecord original) {
  const BatchItem& item = *transfer.item;
  const RecordKey key = get_conflict_key(item.transfer_digest);
  const uint64_t hash = state_.references.hash_key(key);
  if (const ReferenceRecord* conflict = state_.references.find_record(*transfer.lookup, hash, key);
      is_retained(conflict)) {
    return make_retry_result(conflict->index);
  }
  store_record(hash, {key, get_content_tag(item.transfer_digest), get_next_index(), item.fields.created_at});
  // Without the extension, a retry of this transfer would execute once the original has expired.
  if (item.fields.created_at > original.created_at) {
    original.created_at = item.fields.created_at;
    store_record(transfer.identity_hash, original);
  }
  return append_transfer(transfer,
                         {.outcome = Outcome::duplicate, .detail = static_cast<int64_t>(original.index)});
}

TransferResult FrameExecutor::append_transfer(const PreparedTransfer& transfer,
                                              const ExecutionResult& result) {
  append_entry(EntryKind::transfer, make_transfer_body(*transfer.batch, *transfer.item, result,
                                                       input_.salt_key, get_next_index()));
  return {Disposition::appended, result};
}

bool FrameExecutor::is_retained(const ReferenceRecord* record) const {
  return record != nullptr && record->created_at >= changes_.end.retention_horizon;
}

void FrameExecutor::store_record(uint64_t hash, const ReferenceRecord& record) {
  if (const auto replaced = state_.references.get_newest_table().store_record(hash, record)) {
    changes_.replaced_records.push_back(*replaced);
  }
}

void FrameExecutor::append_entry(EntryKind kind, const std::variant<ByteView, TransferBody>& body) {
  if (input_.stated_nodes == nullptr) {
    state_.tree.append_leaf_hash(
        hash_leaf(output_.leaves.append({kind, {input_.term, get_next_index()}, input_.ledger_time, body})));
  }
  ++output_.entry_count;
}

}  // namespace lemark
