#include "ledger/frame_executor.h"

#include <algorithm>
#include <utility>

#include "common/codec.h"
#include "common/error.h"
#include "wire/snapshot_entry.h"

namespace lemark {
namespace {

// Prefetches are issued back to back for this many transfers, so that their page walks overlap.
constexpr size_t prefetch_group_size = 32;

TransferResult make_retry_result(LogIndex index) {
  return {Disposition::retry, {.detail = static_cast<int64_t>(index)}};
}

}  // namespace

FrameExecutor::FrameExecutor(LedgerState& state, const FrameInput& input)
    : state_(state),
      input_(input),
      changes_{state.get_latest()},
      output_{state.get_latest().last_id.term, state.get_latest().last_id.index + 1} {
  LEMARK_CHECK(
      state.tree.get_size() == output_.first_index || (input.defers_leaves && input.control_entries.empty()),
      "the frame at index {} needs the whole tree, which has size {}", output_.first_index,
      state.tree.get_size());
  FrameBoundary& end = changes_.end;
  end.verify_checksum();
  end.configuration_state = apply_control_entries(end.configuration_state, input, state.tree);
  end.time.advance_to(input.ledger_time, get_configuration().duplicate_window_seconds, input.version);
  for (const ControlEntry& entry : input.control_entries) inspect_control_entry(entry);
  imported_keys_ = end.key_import.apply_import(get_configuration(), input.version, input.control_entries,
                                               !input.batches.empty());

  prepare_batches();
}

void FrameExecutor::inspect_control_entry(const ControlEntry& entry) {
  if (entry.kind == EntryKind::governance) {
    const Proposal proposal = decode_value<SignedProposal>(entry.body).proposal;
    if (const auto* reset = std::get_if<TimeReset>(&proposal.recovery))
      changes_.end.time.apply_reset(reset->time);
  }
  if (entry.kind != EntryKind::snapshot) return;
  if (const auto attestation = parse_snapshot_entry(entry.body)) {
    verify_snapshot_attestation(get_configuration(), *attestation);
  } else {
    changes_.end.marker_version = entry.body.empty() ? 1 : entry.body.front();
  }
}

void FrameExecutor::prepare_batches() {
  const SharedStoredReferences& stored = state_.references.get_stored_references();
  if (lookup_ == nullptr || lookup_->source != stored) {
    repeated_lookup_ = look_up_batches(stored, input_.batches);
    lookup_ = &repeated_lookup_;
  }
  const PreparationBasis basis{changes_.end.configuration_state, state_.accounts.get_hash_seed()};
  if (!prepared_ || prepared_->basis != basis) prepared_ = prepare_transfers(basis, input_.batches);
  LEMARK_CHECK(lookup_->identity_keys.size() == prepared_->transfers.size(),
               "the lookup has {} keys for {} transfers", lookup_->identity_keys.size(),
               prepared_->transfers.size());
}

FrameOutput FrameExecutor::execute_entries() {
  output_.results.reserve(prepared_->transfers.size());
  changes_.movements.reserve(prepared_->transfers.size());
  output_.entry_count = input_.control_entries.size();
  if (changes_.end.configuration_state != state_.get_latest().configuration_state) {
    state_.get_latest().verify_configuration();
    changes_.end.configuration_checksum = compute_configuration_checksum(*changes_.end.configuration_state);
    state_.accounts.apply_configuration(get_configuration());
  }
  execute_transfers();
  if (input_.ends_with_checkpoint) ++output_.entry_count;

  if (output_.entry_count > 0) finish_frame();
  return std::move(output_);
}

void FrameExecutor::finish_frame() {
  if (!input_.defers_leaves) append_leaves();
  for (const auto& [key, offset] : lookup_->variants)
    state_.variants.add_variant(prepared_->transfers[offset].fields.member, key, output_.first_index);
  FrameBoundary& end = changes_.end;
  // A pending configuration change needs tree nodes that a snapshot lacks, so it defers the point.
  if (input_.ends_with_checkpoint && !end.configuration_state->pending)
    changes_.manifest_version = std::exchange(end.marker_version, 0);
  changes_.is_snapshot_point = changes_.manifest_version != 0;
  if (changes_.is_snapshot_point) state_.references.add_table();
  end.last_id = {input_.term, get_next_index() - 1};
  if (input_.version < format_version_4) end.key_import.target_index = end.last_id.index;
  end.account_count = state_.accounts.get_account_count();
  end.record_count = state_.references.get_newest_table().get_records().size();
  changes_.update_checksums();
  state_.uncommitted.push_back(std::move(changes_));
}

void FrameExecutor::execute_transfers() {
  const std::span<const PreparedTransfer> transfers = prepared_->transfers;
  const std::span<const RecordKey> keys = lookup_->identity_keys;
  prefetch_bytes(get_object_bytes(keys));
  prefetch_bytes(get_object_bytes(prepared_->texts));
  std::array<uint64_t, prefetch_group_size> key_hashes{};
  for (size_t begin = 0; begin < transfers.size(); begin += prefetch_group_size) {
    const size_t end = std::min(begin + prefetch_group_size, transfers.size());
    prefetch_bytes(
        get_object_bytes(transfers.subspan(end, std::min(prefetch_group_size, transfers.size() - end))));
    for (size_t offset = begin; offset < end; ++offset) {
      const OperationFields& fields = transfers[offset].fields;
      key_hashes[offset - begin] = state_.references.hash_key(keys[offset]);
      state_.references.prefetch_slot(key_hashes[offset - begin]);
      state_.accounts.prefetch_slot(fields.debtor_hash);
      state_.accounts.prefetch_slot(fields.creditor_hash);
    }
    for (size_t offset = begin; offset < end; ++offset) {
      state_.accounts.prefetch_account(transfers[offset].fields.debtor_hash);
      state_.accounts.prefetch_account(transfers[offset].fields.creditor_hash);
    }
    for (size_t offset = begin; offset < end; ++offset) {
      output_.results.push_back(
          execute_transfer(transfers[offset], keys[offset], key_hashes[offset - begin]));
    }
  }
}

TransferResult FrameExecutor::execute_transfer(const PreparedTransfer& transfer,
                                               const RecordKey& identity_key, uint64_t identity_hash) {
  if (!transfer.is_authorized) return {Disposition::unauthorized};
  if (transfer.created_at < changes_.end.time.retention_horizon) return {Disposition::too_old};
  if (transfer.created_at > input_.ledger_time &&
      transfer.created_at - input_.ledger_time > static_cast<Timestamp>(max_clock_skew.count())) {
    return {Disposition::in_future};
  }

  const ReferenceRecord* original = state_.references.find_record(*lookup_, identity_hash, identity_key);
  if (is_retained(original)) {
    if (original->content_tag == transfer.content_tag) return make_retry_result(original->index);
    return execute_duplicate(transfer, *original);
  }
  if (is_check_expired(transfer)) return {Disposition::check_expired};
  // Another attempt that was checked before this entry has a check_time up to this ledger time.
  const Timestamp retention_time =
      transfer.is_checked ? std::max(transfer.created_at, input_.ledger_time) : transfer.created_at;
  const ReferenceRecord record{identity_key, transfer.content_tag, get_next_index(), retention_time};
  if (original == nullptr) {
    state_.references.get_newest_table().insert_record(identity_hash, record);
  } else {
    store_record(identity_hash, record);
  }
  return append_transfer(
      execute_operation(get_configuration(), transfer.fields, state_.accounts, changes_.movements));
}

TransferResult FrameExecutor::execute_duplicate(const PreparedTransfer& transfer, ReferenceRecord original) {
  const RecordKey key = get_conflict_key(transfer.item->transfer_digest);
  const uint64_t hash = state_.references.hash_key(key);
  if (const ReferenceRecord* conflict = state_.references.find_record(*lookup_, hash, key);
      is_retained(conflict)) {
    return make_retry_result(conflict->index);
  }
  store_record(hash, {key, transfer.content_tag, get_next_index(), transfer.created_at});
  // Without the extension, a retry of this transfer would execute once the original has expired.
  if (transfer.created_at > original.created_at) {
    // An origin of an earlier release judges a lookup by the extended time, and the leader must agree.
    if (input_.version >= guarded_format_version)
      state_.initial_retention_times.try_emplace(original.index, original.created_at);
    original.created_at = transfer.created_at;
    store_record(state_.references.hash_key(original.key), original);
  }
  return append_transfer({.outcome = Outcome::duplicate, .detail = static_cast<int64_t>(original.index)});
}

TransferResult FrameExecutor::append_transfer(const ExecutionResult& result) {
  ++output_.entry_count;
  return {Disposition::appended, result};
}

bool FrameExecutor::is_retained(const ReferenceRecord* record) const {
  return record != nullptr && record->created_at >= changes_.end.time.retention_horizon;
}

// A check_time is a committed ledger time, so it is ahead only after a reset of that time.
bool FrameExecutor::is_check_expired(const PreparedTransfer& transfer) const {
  return transfer.check_time && (*transfer.check_time < changes_.end.time.retention_horizon ||
                                 *transfer.check_time > input_.ledger_time);
}

void FrameExecutor::store_record(uint64_t hash, const ReferenceRecord& record) {
  if (const auto replaced = state_.references.get_newest_table().store_record(hash, record)) {
    changes_.replaced_records.push_back(*replaced);
  }
}

void FrameExecutor::append_leaves() {
  output_.leaves = build_frame_leaves(make_frame_content(input_, output_), input_.batches, output_.results);
  for (size_t offset = 0; offset < output_.leaves.size(); ++offset) {
    state_.tree.append_leaf_hash(hash_leaf(output_.leaves.get_leaf(offset)));
  }
}

FrameContent make_frame_content(const FrameInput& input, const FrameOutput& output) {
  FrameContent content{.header = {input.term, output.previous_term, output.first_index,
                                  static_cast<uint32_t>(output.entry_count), input.ledger_time},
                       .control_entries = {input.control_entries.begin(), input.control_entries.end()},
                       .salt_key = input.salt_key,
                       .version = input.version};
  if (input.ends_with_checkpoint) content.proposal.emplace();
  return content;
}

}  // namespace lemark
