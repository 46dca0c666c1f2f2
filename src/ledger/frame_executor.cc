#include "ledger/frame_executor.h"

#include <algorithm>
#include <utility>

#include "common/codec.h"
#include "common/error.h"
#include "wire/snapshot_entry.h"

namespace lemark {
namespace {

// In transfers. Each stage reads what the previous one has prefetched. Longer distances, and prefetches in
// groups, were slower (journal/serial-time-of-a-payment.md).
constexpr size_t input_prefetch_distance = 6;
constexpr size_t recent_keys_prefetch_distance = 4;
constexpr size_t slot_prefetch_distance = 2;

TransferResult make_retry_result(LogIndex index) {
  return {Disposition::retry, {.detail = static_cast<int64_t>(index)}};
}

ExecutionResult make_duplicate_result(LogIndex original_index) {
  return {.outcome = Outcome::duplicate, .detail = static_cast<int64_t>(original_index)};
}

// Governors can activate the rules before format version 5, and a recovery from an old backup keeps them. See
// make_transfer_body.
void request_configuration_counts(const FrameInput& input, std::span<TransferResult> results) {
  auto next_result = results.begin();
  for (const SharedBatch& batch : input.batches) {
    for (const BatchItem& item : batch->items) {
      TransferResult& transfer = *next_result++;
      if (input.salt_key && batch->items.size() > 1 && transfer.disposition == Disposition::appended &&
          can_have_configuration_count(item.fields.operation, transfer.result.outcome))
        transfer.result.detail = 1;
    }
  }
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
  apply_version();
  end.configuration_state = apply_control_entries(end.configuration_state, input, state.tree);
  output_.time_report.is_step =
      has_version_5_ && input.time_report.is_step && input.ledger_time > end.time.ledger_time;
  end.time.advance_to(input.ledger_time, get_configuration().duplicate_window_seconds, input.version,
                      output_.time_report.is_step);
  for (const ControlEntry& entry : input.control_entries) inspect_control_entry(entry);
  imported_keys_ = end.key_import.apply_import(get_configuration(), input.version, input.control_entries,
                                               !input.batches.empty(), input.ledger_time);

  prepare_batches();
}

void FrameExecutor::apply_version() {
  FrameBoundary& end = changes_.end;
  const FormatVersion min_version = end.version_5_index != 0 ? format_version_5
                                    : end.has_version_4      ? format_version_4
                                                             : initial_format_version;
  if (input_.version < min_version) {
    throw_error(ErrorCode::invalid_argument, "a frame of version {} follows one of version {}",
                input_.version, min_version);
  }
  if (has_version_5_ && !end.key_import.is_complete())
    throw_error(ErrorCode::invalid_argument, "a frame of version 5 precedes the last key import");
  end.has_version_4 = has_version_4_;
  if (has_version_5_ && end.version_5_index == 0) end.version_5_index = output_.first_index;
}

void FrameExecutor::inspect_control_entry(const ControlEntry& entry) {
  if (entry.kind == EntryKind::governance) {
    const Proposal proposal = decode_value<SignedProposal>(entry.body).proposal;
    has_recovery_ |= proposal.find_resume_checkpoint() != nullptr;
    if (const auto* reset = std::get_if<TimeReset>(&proposal.recovery))
      changes_.end.time.apply_reset(reset->time);
    if (const auto* epoch = std::get_if<EpochStart>(&proposal.recovery))
      changes_.end.time.apply_recovery(epoch->first_term);
    else if (has_recovery_ && has_version_5_)
      changes_.end.time.apply_recovery(Term(UINT64_MAX));
    if (has_version_5_ && changes_.end.configuration_state->pending) check_resumed_members();
  }
  if (entry.kind != EntryKind::snapshot) return;
  if (const auto attestation = parse_snapshot_entry(entry.body)) {
    verify_snapshot_attestation(get_configuration(), *attestation);
  } else {
    changes_.end.marker_version = entry.body.empty() ? 1 : entry.body.front();
  }
}

void FrameExecutor::check_resumed_members() const {
  const OpenPaymentTable& payments = state_.tables.resident.get_table<OpenPayment>();
  for (const std::string_view member : list_resumed_members(
           get_configuration(), changes_.end.configuration_state->pending->next_configuration)) {
    if (payments.count_payments(member) > 0)
      throw_error(ErrorCode::invalid_argument, "the change resumes {}, which has open payments", member);
  }
}

void FrameExecutor::prepare_batches() {
  const SharedStoredReferences& stored = state_.stored_references;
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
  for (const KeySet set : all_key_sets) {
    for (const PermanentKey& key : imported_keys_[set])
      state_.tables.store_key(set, key, output_.first_index);
  }
  frame_state_.emplace(get_configuration(), state_.accounts, state_.tables, changes_.movements);
  output_.ends_with_checkpoint = input_.ends_with_checkpoint || output_.time_report.is_step;
  if (const Configuration& previous = state_.get_latest().configuration_state->configuration;
      previous.number != get_configuration().number)
    get_scheduler().apply_configuration(previous, get_configuration(), changes_.end.time.retention_horizon);
  if (has_recovery_) get_scheduler().pause_members(get_configuration());
  execute_transfers();
  if (!has_version_5_ && get_configuration().rules_version >= configuration_count_rules_version)
    request_configuration_counts(input_, output_.results);
  schedule_payments();
  if (output_.ends_with_checkpoint) ++output_.entry_count;

  if (output_.entry_count > 0) finish_frame();
  return std::move(output_);
}

void FrameExecutor::schedule_payments() {
  FrameBoundary& end = changes_.end;
  const bool has_control_entry = end.has_control_entry || !input_.control_entries.empty();
  end.has_control_entry = has_control_entry && !output_.ends_with_checkpoint;
  OpenPaymentTable& payments = state_.tables.resident.get_table<OpenPayment>();
  if (payments.count_payments() == 0) return;
  for (const Movement& movement : changes_.movements) payments.mark_account(movement.creditor);
  if (!output_.ends_with_checkpoint) return;
  state_.has_scheduler_backlog = true;
  if (has_control_entry || end.configuration_state->pending || input_.is_resume_checkpoint) return;
  if (has_version_5_) output_.time_report.clock_time = input_.time_report.clock_time;
  state_.scheduler_clock_time = output_.time_report.clock_time;
  auto [entries, has_backlog] =
      get_scheduler().run_scheduler(get_next_index(), input_.salt_key.value(), output_.time_report.clock_time,
                                    end.configuration_state->history);
  state_.has_scheduler_backlog = has_backlog;
  ++state_.scheduler_run_count;
  output_.entry_count += entries.size();
  output_.scheduled_entries = std::move(entries);
}

void FrameExecutor::finish_frame() {
  if (!input_.defers_leaves) append_leaves();
  if (has_version_4_) {
    get_guard().record_frame();
  } else {
    for (const auto& [key, offset] : lookup_->variants)
      state_.variants.add_variant(prepared_->transfers[offset].fields.member, key, output_.first_index);
  }
  FrameBoundary& end = changes_.end;
  // A pending configuration change needs tree nodes that a snapshot lacks, so it defers the point.
  if (output_.ends_with_checkpoint && !end.configuration_state->pending)
    changes_.manifest_version = std::exchange(end.marker_version, 0);
  changes_.is_snapshot_point = changes_.manifest_version != 0;
  // No earlier manifest holds the state of this version, whatever the marker asks for.
  if (changes_.is_snapshot_point && has_version_4_) changes_.manifest_version = input_.version;
  end.last_id = {input_.term, get_next_index() - 1};
  if (input_.version < format_version_4) end.key_import.target_index = end.last_id.index;
  if (changes_.is_snapshot_point) changes_.tables = state_.tables.capture_snapshot(end.last_id.index);
  end.account_count = state_.accounts.get_account_count();
  end.savepoints = state_.tables.get_savepoints();
  changes_.update_checksums();
  state_.uncommitted.push_back(std::move(changes_));
}

inline std::optional<uint64_t> FrameExecutor::find_first_stream_key(size_t offset) const {
  const PreparedBatch* batch = prepared_->transfers[offset].batch;
  if (!batch->stream || (offset > 0 && prepared_->transfers[offset - 1].batch == batch)) return std::nullopt;
  return get_first_slot_key(state_.tables.limits, lookup_->transfer_keys[offset].member_key.high,
                            batch->stream->stream_id);
}

void FrameExecutor::prefetch_input(size_t offset) const {
  if (offset >= prepared_->transfers.size()) return;
  prefetch_bytes(get_object_bytes(std::span(&prepared_->transfers[offset], 1)));
  prefetch_bytes(get_object_bytes(std::span(&lookup_->transfer_keys[offset], 1)));
}

void FrameExecutor::prefetch_recent_keys(size_t offset) const {
  if (offset >= prepared_->transfers.size()) return;
  if (const auto& keys = lookup_->transfer_keys[offset].resend_keys.recent_keys)
    prefetch_bytes({reinterpret_cast<const uint8_t*>(keys.get()), sizeof *keys});
}

[[gnu::flatten]] void FrameExecutor::prefetch_slots(size_t offset, PrefetchList& list) const {
  if (offset >= prepared_->transfers.size()) return;
  const OperationFields& fields = prepared_->transfers[offset].fields;
  const TransferKeys& keys = lookup_->transfer_keys[offset];
  references_.prefetch_slot(references_.hash_key(keys.reference_key), list);
  if (has_version_4_) get_guard().prefetch_slots(keys, list);
  state_.accounts.prefetch_slot(fields.debtor_account.hash, list);
  state_.accounts.prefetch_slot(fields.creditor_account.hash, list);
  if (const auto key = find_first_stream_key(offset))
    state_.tables.resident.get_table<StreamSlot>().prefetch_slot(*key, list);
}

[[gnu::flatten]] void FrameExecutor::prefetch_records(size_t offset, PrefetchList& list) const {
  if (offset >= prepared_->transfers.size()) return;
  const OperationFields& fields = prepared_->transfers[offset].fields;
  state_.accounts.prefetch_account(fields.debtor_account.hash, list);
  state_.accounts.prefetch_account(fields.creditor_account.hash, list);
  if (const auto key = find_first_stream_key(offset))
    state_.tables.resident.get_table<StreamSlot>().prefetch_record(*key, list);
}

void FrameExecutor::execute_transfers() {
  const std::span<const PreparedTransfer> transfers = prepared_->transfers;
  const std::span<const TransferKeys> keys = lookup_->transfer_keys;
  prefetch_bytes(get_object_bytes(lookup_->identity_keys));
  prefetch_bytes(get_object_bytes(prepared_->batches));
  prefetch_bytes(get_object_bytes(prepared_->texts));
  size_t batch_offset = 0;  // Of the current batch's first transfer.
  PrefetchList list;
  for (size_t offset = 0; offset < input_prefetch_distance; ++offset) prefetch_input(offset);
  for (size_t offset = 0; offset < slot_prefetch_distance; ++offset) prefetch_slots(offset, list);
  list.issue_prefetches();
  for (size_t offset = 0; offset < transfers.size(); ++offset) {
    prefetch_input(offset + input_prefetch_distance);
    prefetch_recent_keys(offset + recent_keys_prefetch_distance);
    prefetch_slots(offset + slot_prefetch_distance, list);
    prefetch_records(offset + 1, list);
    list.issue_prefetches();
    const PreparedBatch* batch = transfers[offset].batch;
    if (offset > 0 && batch != transfers[offset - 1].batch) batch_offset = offset;
    if (offset == batch_offset) is_batch_held_ = must_hold_batch(transfers.subspan(offset));
    output_.results.push_back(
        execute_transfer(transfers[offset], keys[offset], lookup_->identity_keys[offset]));
    if (batch != ordered_batch_ && (offset + 1 == transfers.size() || transfers[offset + 1].batch != batch))
      finish_skipped_batch(*batch, keys[offset], std::span(output_.results).subspan(batch_offset));
  }
}

// No later attempt of these transfers needs this position, so the successors need not wait for one.
void FrameExecutor::finish_skipped_batch(const PreparedBatch& batch, const TransferKeys& keys,
                                         std::span<TransferResult> results) {
  const auto is_conclusive = [](const TransferResult& result) {
    return result.disposition == Disposition::retry || result.disposition == Disposition::reference_used ||
           result.disposition == Disposition::search_required;
  };
  if (!batch.stream || !accepts_conditions() || !std::ranges::all_of(results, is_conclusive)) return;
  // Anybody can send an old batch again, so it must not evict a stream that is newer than its original.
  if (!try_advance_stream(*batch.stream, keys, /*max_evicted_index=*/results.front().result.detail)) return;
  results.front().result.debtor_sequence = batch.stream->sequence;
  output_.ends_with_checkpoint = true;
}

bool FrameExecutor::try_advance_stream(const StreamPosition& position, const TransferKeys& keys,
                                       LogIndex max_evicted_index) {
  ResidentTable<StreamSlot>& streams = state_.tables.resident.get_table<StreamSlot>();
  StreamSlot slot = find_stream_slot(streams, state_.tables.limits, keys.member_key.high, position.stream_id);
  if (!slot.precedes_batch(position) || (slot.sequence == 0 && slot.index > max_evicted_index)) return false;
  slot.sequence = position.sequence;
  slot.index = get_next_index();
  streams.store_record(slot);
  return true;
}

TransferResult FrameExecutor::execute_transfer(const PreparedTransfer& transfer, const TransferKeys& keys,
                                               const RecordKey& exact_key) {
  if (!transfer.batch->is_authorized) return {Disposition::unauthorized};
  const bool has_key = has_version_4_ && get_guard().is_reference_used(keys);
  const bool is_used = has_key && transfer.duplicate_of == 0;
  if (transfer.created_at < changes_.end.time.retention_horizon)
    return {is_used ? Disposition::reference_used : Disposition::too_old};
  const bool is_in_future =
      transfer.created_at > input_.ledger_time &&
      transfer.created_at - input_.ledger_time > static_cast<Timestamp>(max_clock_skew.count());
  // After a reset of ledger time, such a transfer can be the retry of an entry.
  if (is_in_future && !has_version_5_) return {Disposition::in_future};
  if (transfer.batch->has_conditions && !accepts_conditions()) return {Disposition::check_expired};

  const ReferenceRecord record = make_identity_record(transfer, keys, exact_key);
  const ReferenceRecord* previous = state_.find_record(*lookup_, record.key);
  const ReferenceRecord* original = is_retained(previous) ? previous : nullptr;
  if (original != nullptr && original->content_tag == record.content_tag)
    return make_retry_result(original->index);
  // The sender of any other transfer expects a retained reference to give a duplicate's entry.
  if (is_used && (original == nullptr || (transfer.is_checked && transfer.batch->has_conditions)))
    return {Disposition::reference_used};
  const bool is_duplicate = original != nullptr || transfer.duplicate_of != 0;
  if (const ReferenceRecord* conflict = is_duplicate ? find_conflict_record(transfer, keys) : nullptr)
    return make_retry_result(conflict->index);
  if (is_in_future) return {Disposition::in_future};
  if (!is_duplicate && is_check_expired(*transfer.batch)) return {Disposition::check_expired};
  if (!is_duplicate && has_disputed_deadline(transfer)) return {Disposition::in_future};
  if (has_version_4_) {
    if (const auto refusal = admit_transfer(transfer, keys, is_duplicate)) return {*refusal};
  }

  if (original != nullptr) return execute_duplicate(transfer, keys, *original);
  if (has_key) {
    // The identity record would hide the reference's first entry.
    store_conflict_record(transfer, keys);
  } else {
    store_identity_record(record, previous);
  }
  if (transfer.duplicate_of != 0) return append_transfer(make_duplicate_result(transfer.duplicate_of));
  // A hold has no original, and a permanent key does not say which entry has held a reference.
  if (has_version_4_ && (keys.is_hold || (!keys.has_identity() && get_guard().is_reference_held(keys))))
    return append_transfer(make_duplicate_result(0));
  if (get_guard().follows_resend(keys, *transfer.item, transfer.created_at, get_next_index(),
                                 get_window_length()))
    return append_transfer(make_duplicate_result(0));
  if (input_.ledger_time > transfer.deadline) return append_transfer({Outcome::deadline_passed});
  frame_state_->set_entry({get_next_index(), input_.ledger_time});
  if (transfer.has_options) {
    get_guard().forbid_reuse(keys, *transfer.item, get_next_index());
    return append_operation(keys, get_scheduler().enter_payment(transfer));
  }
  if (transfer.fields.operation == Operation::resume_payments)
    return append_transfer(get_scheduler().resume_member(transfer.fields));
  return append_operation(keys, execute_operation(*frame_state_, transfer.fields));
}

TransferResult FrameExecutor::append_operation(const TransferKeys& keys, const ExecutionResult& result) {
  if (result.outcome == Outcome::settled || result.outcome == Outcome::queued)
    get_guard().record_payment(keys, get_next_index(), input_.ledger_time, get_window_length());
  return append_transfer(result);
}

ReferenceRecord FrameExecutor::make_identity_record(const PreparedTransfer& transfer,
                                                    const TransferKeys& keys,
                                                    const RecordKey& exact_key) const {
  ReferenceRecord record{exact_key, transfer.content_tag, get_next_index(), transfer.created_at};
  // Another attempt that was checked before this entry has a check_time up to this ledger time.
  if (transfer.is_checked && transfer.batch->check_time)
    record.created_at = std::max(transfer.created_at, input_.ledger_time);
  // A frame below version 4 has stored its records under their exact spellings.
  if (has_version_4_ &&
      (exact_key == keys.reference_key || !is_retained(state_.find_record(*lookup_, exact_key)))) {
    record.key = keys.reference_key;
    record.content_tag = keys.content_tag;
  }
  return record;
}

std::optional<Disposition> FrameExecutor::admit_transfer(const PreparedTransfer& transfer,
                                                         const TransferKeys& keys, bool is_duplicate) {
  PaymentGuard guard = get_guard();
  if (guard.is_marker_refused(keys)) return Disposition::marker_refused;
  if (changes_.end.key_import.lacks_keys() && !is_duplicate &&
      guard.lacks_reconciliation(keys, *transfer.item))
    return Disposition::unreconciled;
  if (changes_.end.key_import.is_upgraded() && (guard.lacks_import(keys, transfer.item->condition) ||
                                                guard.may_repeat_lost_payment(keys, *transfer.item)))
    return Disposition::search_required;
  // Before the order, so that the search need not wait for another attempt.
  if (guard.is_search_required(keys, transfer.item->condition, get_next_index()))
    return Disposition::search_required;
  if (const auto& stream = transfer.batch->stream;
      stream && transfer.batch != ordered_batch_ && (is_batch_held_ || !try_advance_stream(*stream, keys))) {
    return Disposition::out_of_order;
  }
  ordered_batch_ = transfer.batch;
  guard.record_entry(keys, *transfer.item, get_next_index(), is_duplicate);
  if (keys.completes_reconciliation) guard.record_reconciliation(keys, input_.ledger_time);
  return std::nullopt;
}

bool FrameExecutor::has_disputed_deadline(const PreparedTransfer& transfer) const {
  return transfer.deadline < input_.clock_time && transfer.deadline >= input_.ledger_time;
}

// An entry of that batch would advance its stream, and so let successors pass a transfer that can still
// execute.
bool FrameExecutor::must_hold_batch(std::span<const PreparedTransfer> transfers) const {
  if (!has_version_5_ || input_.clock_time == 0) return false;
  for (const PreparedTransfer& transfer : transfers) {
    if (transfer.batch != transfers.front().batch) break;
    if (has_disputed_deadline(transfer)) return true;
  }
  return false;
}

void FrameExecutor::store_identity_record(const ReferenceRecord& record, const ReferenceRecord* previous) {
  // A reset of the ledger time can make the previous transfer executable again, and it must then be a retry.
  if (has_version_4_ && previous != nullptr &&
      previous->created_at >= changes_.end.time.get_final_horizon()) {
    ReferenceRecord displaced = *previous;
    displaced.key = compute_conflict_key(previous->key, previous->content_tag);
    references_.store_record(displaced);
  }
  references_.store_record(record);
}

const ReferenceRecord* FrameExecutor::find_conflict_record(const PreparedTransfer& transfer,
                                                           const TransferKeys& keys) const {
  if (has_version_4_) {
    const RecordKey key = compute_conflict_key(keys.reference_key, keys.content_tag);
    if (const ReferenceRecord* record = state_.find_record(*lookup_, key); is_retained(record)) return record;
  }
  if (keys.has_identity()) return nullptr;
  const ReferenceRecord* record =
      state_.find_record(*lookup_, get_conflict_key(transfer.item->transfer_digest));
  return is_retained(record) ? record : nullptr;
}

void FrameExecutor::store_conflict_record(const PreparedTransfer& transfer, const TransferKeys& keys) {
  const RecordKey key = has_version_4_ ? compute_conflict_key(keys.reference_key, keys.content_tag)
                                       : get_conflict_key(transfer.item->transfer_digest);
  references_.store_record({key, transfer.content_tag, get_next_index(), transfer.created_at});
}

TransferResult FrameExecutor::execute_duplicate(const PreparedTransfer& transfer, const TransferKeys& keys,
                                                ReferenceRecord original) {
  store_conflict_record(transfer, keys);
  // Without the extension, a retry of this transfer would execute once the original has expired.
  if (transfer.created_at > original.created_at) {
    // An origin of an earlier release judges a lookup by the extended time, and the leader must agree.
    if (input_.version >= guarded_format_version)
      state_.initial_retention_times.try_emplace(original.index, original.created_at);
    original.created_at = transfer.created_at;
    references_.store_record(original);
  }
  return append_transfer(make_duplicate_result(original.index));
}

TransferResult FrameExecutor::append_transfer(const ExecutionResult& result) {
  ++output_.entry_count;
  return {Disposition::appended, result};
}

bool FrameExecutor::is_retained(const ReferenceRecord* record) const {
  return record != nullptr && record->created_at >= changes_.end.time.retention_horizon;
}

// A check_time is a committed ledger time, so it is ahead only after a reset of that time.
bool FrameExecutor::is_check_expired(const PreparedBatch& batch) const {
  return batch.check_time &&
         (*batch.check_time < changes_.end.time.retention_horizon || *batch.check_time > input_.ledger_time);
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
                       .version = input.version,
                       .scheduled_entries = output.scheduled_entries,
                       .time_report = output.time_report};
  if (output.ends_with_checkpoint) content.proposal.emplace();
  return content;
}

}  // namespace lemark
