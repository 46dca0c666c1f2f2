#include "ledger/ledger.h"

#include <utility>

#include "api/reference.h"
#include "common/codec.h"
#include "ledger/frame_executor.h"

namespace lemark {
namespace {

void record_opened_account(LedgerState& state, AccountId id) {
  state.accounts.verify_account(id);
  const Account& account = state.accounts.get_account(id);
  Bytes& names = state.open_delta.opened_accounts;
  const size_t offset = names.size();
  ByteWriter(names).write_fields(AccountName{account.get_name(), account.get_currency()});
  state.open_delta.checksum += sum_bytes(ByteView(names).subspan(offset));
}

void undo_last_frame(LedgerState& state) {
  FrameChanges changes = std::move(state.uncommitted.back());
  changes.verify_checksums();
  state.uncommitted.pop_back();
  const FrameBoundary& previous = state.get_latest();

  FrameState(changes.end.configuration_state->configuration, state.accounts, state.tables, changes.movements)
      .roll_back_to({.account_count = previous.account_count, .tables = previous.savepoints});
  if (changes.end.configuration_state != previous.configuration_state) {
    previous.verify_configuration();
    state.accounts.apply_configuration(previous.configuration_state->configuration);
    state.tables.resident.get_table<OpenPayment>().mark_all_accounts();
  }
}

void close_delta(LedgerState& state, uint8_t manifest_version, TableSnapshot tables) {
  const FrameBoundary& end = state.committed;
  end.verify_configuration();
  LedgerDelta delta = std::exchange(state.open_delta, {});
  delta.summary = {end.last_id, build_frontier(state.tree.get_node_reader(), end.last_id.index + 1), end.time,
                   *end.configuration_state,
                   end.configuration_state->frozen_keys.empty()
                       ? manifest_version
                       : std::max(manifest_version, frozen_keys_manifest_version)};
  delta.summary.key_import = end.key_import;
  delta.summary.version_5_index = end.version_5_index;
  delta.tables = std::move(tables);
  state.table_start_indexes.push_back(end.last_id.index);
  state.closed_deltas.push_back(std::move(delta));
}

void commit_first_frame(LedgerState& state) {
  FrameChanges& changes = state.uncommitted.front();
  changes.verify_checksums();
  constexpr size_t prefetch_distance = 12;
  const std::span<const Movement> movements = changes.movements;
  for (size_t offset = 0; offset < movements.size(); ++offset) {
    if (offset + prefetch_distance < movements.size())
      state.accounts.prefetch_movement(movements[offset + prefetch_distance]);
    state.accounts.commit_movement(movements[offset]);
  }
  state.recent_movements.add_frame(state.committed.last_id.index, changes.end.last_id.index, movements);
  state.open_delta.checksum += changes.movement_checksum;
  if (!changes.movements.empty()) state.open_delta.movements.push_back(std::move(changes.movements));
  for (size_t id = state.committed.account_count; id < changes.end.account_count; ++id) {
    record_opened_account(state, id);
  }
  state.committed = std::move(changes.end);
  state.tables.commit_through(state.committed.savepoints, state.committed.last_id.index);
  if (changes.is_snapshot_point) close_delta(state, changes.manifest_version, std::move(changes.tables));
  state.uncommitted.pop_front();
}

const ReferenceRecord* find_committed_record(const LedgerState& state, const BatchLookup& lookup,
                                             const RecordKey& key) {
  const LogIndex commit_index = state.committed.last_id.index;
  const ReferenceRecord* replaced = state.tables.references.find_replaced_record(key, commit_index);
  return replaced != nullptr ? replaced : state.find_record(lookup, key, commit_index);
}

std::optional<LogIndex> find_retained_use(const LedgerState& state, const BatchLookup& lookup,
                                          const RecordKey& key) {
  const ReferenceRecord* record = state.find_record(lookup, key);
  const auto is_retained = [&](const ReferenceRecord* candidate) {
    return candidate != nullptr && candidate->created_at >= state.committed.time.retention_horizon;
  };
  // An uncommitted frame may have reused the reference, at a ledger time after the original's window.
  if (record != nullptr && record->index > state.committed.last_id.index) {
    if (const ReferenceRecord* original = find_committed_record(state, lookup, key); is_retained(original))
      return original->index;
  }
  return is_retained(record) && record->index < state.tree.get_size() ? std::optional(record->index)
                                                                      : std::nullopt;
}

Timestamp get_initial_retention_time(const LedgerState& state, const ReferenceRecord& record) {
  const auto entry = state.initial_retention_times.find(record.index);
  return entry != state.initial_retention_times.end() ? entry->second : record.created_at;
}

}  // namespace

Ledger::Ledger(const Configuration& genesis, uint64_t hash_seed)
    : state_(std::make_unique<LedgerState>(hash_seed, nullptr)) {
  state_->tree.append_leaf_hash(hash_leaf(encode_genesis_leaf(compute_configuration_digest(genesis))));
  state_->committed.configuration_state = make_configuration_state(ConfigurationHistory(genesis));
  finish_restore();
  for (AccountId id = 0; id < state_->committed.account_count; ++id) {
    record_opened_account(*state_, id);
  }
}

Ledger::Ledger(const LedgerSummary& summary, SharedStoredReferences references, uint64_t hash_seed)
    : state_(std::make_unique<LedgerState>(hash_seed, std::move(references))) {
  state_->tree = MerkleTree(summary.frontier);
  state_->table_start_indexes = {summary.last_id.index};
  state_->variants = RecentVariants(summary.last_id.index);
  state_->committed = {summary.last_id, summary.time,
                       std::make_shared<const ConfigurationState>(summary.configuration_state)};
  state_->committed.key_import = summary.manifest_version >= permanent_keys_manifest_version
                                     ? summary.key_import
                                     : KeyImportProgress{.target_index = summary.last_id.index};
  state_->committed.has_version_4 = summary.manifest_version >= format_version_4;
  state_->committed.version_5_index = summary.version_5_index;
}

void Ledger::restore_account(std::string_view name, std::string_view currency, AccountBalance balance) {
  state_->accounts.append_unindexed_account(name, currency, balance);
}

void Ledger::restore_table_piece(ByteView piece) { state_->tables.restore_piece(piece); }

void Ledger::restore_sealed_segment(RecordTable<RecentUse> segment) {
  state_->tables.recent_uses.insert_sealed_segment(std::move(segment));
}

void Ledger::set_limits(const ExecutionLimits& limits) { state_->tables.limits = limits; }

void Ledger::finish_restore() {
  state_->committed.savepoints = state_->tables.get_savepoints();
  state_->tables.commit_through(state_->committed.savepoints, state_->committed.last_id.index);
  state_->accounts.index_all_accounts();
  state_->accounts.apply_configuration(*get_configuration());
  state_->committed.account_count = state_->accounts.get_account_count();
  state_->committed.configuration_checksum = compute_configuration_checksum(*get_configuration_state());
  state_->committed.update_checksum();
}

void Ledger::scrub_memory(uint64_t step_number) const {
  const FrameBoundary& boundary = step_number % 2 == 0 ? state_->committed : state_->get_latest();
  boundary.verify_checksum();
  boundary.verify_configuration();
  state_->accounts.scrub_memory(step_number);
  state_->tables.scrub_memory(step_number);
}

Ledger::Ledger(Ledger&&) noexcept = default;
Ledger& Ledger::operator=(Ledger&&) noexcept = default;
Ledger::~Ledger() = default;

FrameOutput Ledger::execute_frame(const FrameInput& input) {
  FrameOutput output = FrameExecutor(*state_, input).execute_entries();
  if (output.ends_with_checkpoint) state_->uncommitted.back().end.sample = sample_executed_state(*state_);
  return output;
}

void Ledger::append_nodes(const HashedRange& nodes) { state_->tree.append_range(nodes); }

PreparationBasis Ledger::get_preparation_basis() const {
  return {get_configuration_state(), state_->accounts.get_hash_seed()};
}

void Ledger::roll_back_to(LogIndex last_index) {
  while (!state_->uncommitted.empty() && state_->get_latest().last_id.index > last_index) {
    undo_last_frame(*state_);
  }
  LEMARK_CHECK(state_->get_latest().last_id.index == last_index,
               "last_index {} does not end a frame at or above commit_index {}", last_index,
               state_->committed.last_id.index);
  state_->variants.remove_after(last_index);
  auto& initial_times = state_->initial_retention_times;
  initial_times.erase(initial_times.upper_bound(last_index), initial_times.end());
  state_->tree.truncate_to(std::min(last_index + 1, state_->tree.get_size()));
  if (last_index < state_->substituted_index) {
    state_->substituted_index = 0;
    state_->stored_references = std::exchange(state_->original_references, nullptr);
  }
}

void Ledger::commit_through(LogIndex commit_index) {
  while (!state_->uncommitted.empty() && state_->committed.last_id.index < commit_index) {
    commit_first_frame(*state_);
  }
  LEMARK_CHECK(state_->committed.last_id.index == commit_index,
               "commit_index {} does not end a frame; the nearest frame ends at {}", commit_index,
               state_->committed.last_id.index);
}

void Ledger::prune_tree_below(uint64_t tree_size) {
  LEMARK_CHECK(tree_size <= state_->committed.last_id.index + 1, "tree_size {} exceeds commit_index {} + 1",
               tree_size, state_->committed.last_id.index);
  // The configuration entry will embed the inclusion proof of the pending governance entry.
  if (const auto& pending = state_->committed.configuration_state->pending)
    tree_size = std::min(tree_size, pending->index);
  if (tree_size > state_->tree.get_base_size()) state_->tree.prune_below(tree_size);
}

std::vector<LedgerDelta> Ledger::take_deltas() { return std::exchange(state_->closed_deltas, {}); }

void Ledger::replace_stored_references(SharedStoredReferences references) {
  state_->substituted_index = 0;
  state_->original_references = nullptr;
  state_->stored_references = std::move(references);
  state_->tables.remove_stored_segments();
  // A batch that waits across one snapshot still needs the variants before it.
  state_->variants.remove_through(get_stored_index());
  state_->table_start_indexes.pop_front();
  auto& initial_times = state_->initial_retention_times;
  initial_times.erase(initial_times.begin(), initial_times.upper_bound(get_stored_index()));
}

void Ledger::substitute_stored_references(SharedStoredReferences references, LogIndex snapshot_index) {
  if (std::exchange(state_->substituted_index, snapshot_index) == 0) {
    state_->original_references = get_stored_references();
  }
  state_->stored_references = std::move(references);
}

const SharedStoredReferences& Ledger::get_stored_references() const { return state_->stored_references; }

const KeyImportProgress& Ledger::get_key_import() const { return state_->get_latest().key_import; }

const KeyImportProgress& Ledger::get_committed_key_import() const { return state_->committed.key_import; }

LogIndex Ledger::get_version_5_index() const { return state_->get_latest().version_5_index; }

LogIndex Ledger::get_committed_version_5_index() const { return state_->committed.version_5_index; }

const MerkleTree& Ledger::get_tree() const { return state_->tree; }

const LedgerTime& Ledger::get_time_state() const { return state_->get_latest().time; }

Timestamp Ledger::get_time() const { return get_time_state().ledger_time; }

Timestamp Ledger::get_retention_horizon() const { return get_time_state().retention_horizon; }

std::shared_ptr<const Configuration> Ledger::get_configuration() const {
  const SharedConfigurationState& state = state_->get_latest().configuration_state;
  return {state, &state->configuration};
}

const SharedConfigurationState& Ledger::get_configuration_state() const {
  return state_->get_latest().configuration_state;
}

const SharedConfigurationState& Ledger::get_committed_configuration_state() const {
  return state_->committed.configuration_state;
}

std::optional<std::vector<TransferResult>> Ledger::find_originals(const SignedBatch& batch,
                                                                  LogIndex last_index,
                                                                  const BatchLookup& lookup) const {
  std::vector<TransferResult> results;
  for (const BatchItem& item : batch.items) {
    const RecordKey key = compute_identity_key(item.fields.member, item.fields.reference);
    const ReferenceRecord* record = state_->find_record(lookup, key);
    if (record == nullptr || record->index > last_index ||
        item.fields.created_at < state_->committed.time.retention_horizon ||
        record->content_tag !=
            (item.condition.identity ? compute_content_tag(item) : get_content_tag(item.transfer_digest))) {
      return std::nullopt;
    }
    results.push_back({Disposition::retry, {.detail = static_cast<int64_t>(record->index)}});
  }
  return results;
}

void Ledger::prefetch_original(const BatchItem& item) const {
  const StateTable<ReferenceRecord>& references = state_->tables.references;
  references.prefetch_slot(
      references.hash_key(compute_identity_key(item.fields.member, item.fields.reference)));
}

uint64_t Ledger::find_stream_sequence(std::string_view member, uint64_t stream_id) const {
  LedgerTables& tables = state_->tables;
  return find_stream_slot(tables.resident.get_table<StreamSlot>(), tables.limits,
                          compute_permanent_member_key(member).high, stream_id)
      .sequence;
}

// The tables in memory keep expired records, and the stored references do not.
bool Ledger::is_lookup_stale(const SignedBatch& batch, LogIndex lookup_index,
                             std::span<const RecordKey> identity_keys) const {
  const auto has_later_variant = [&](const BatchItem& item) {
    return has_variant_after(batch.member, item.fields.reference, lookup_index & ~variants_only_flag);
  };
  if (state_->variants.has_member(batch.member) && std::ranges::any_of(batch.items, has_later_variant))
    return true;
  if (!is_full_lookup(lookup_index)) return (lookup_index & ~variants_only_flag) < get_variant_base_index();
  if (lookup_index < get_stored_index()) return true;
  const BatchLookup empty_lookup;
  for (size_t offset = 0; offset < batch.items.size(); ++offset) {
    constexpr size_t prefetch_distance = 8;
    if (offset + prefetch_distance < identity_keys.size())
      state_->tables.references.prefetch_slot(
          state_->tables.references.hash_key(identity_keys[offset + prefetch_distance]));
    const TransferFields& fields = batch.items[offset].fields;
    const auto has_later_use = [&](const RecordKey& key) {
      const ReferenceRecord* record = find_record(key, empty_lookup);
      return record != nullptr && record->index > lookup_index &&
             get_initial_retention_time(*state_, *record) < fields.created_at;
    };
    if (has_later_use(identity_keys.empty() ? compute_identity_key(fields.member, fields.reference)
                                            : identity_keys[offset]) ||
        (state_->get_latest().has_version_4 && !is_normalized_reference(fields.reference) &&
         has_later_use(compute_identity_key(fields.member, normalize_reference(fields.reference)))))
      return true;
  }
  return false;
}

bool Ledger::has_variant_after(std::string_view member, std::string_view reference, LogIndex index) const {
  return state_->variants.has_variant_after(member, reference, index);
}

LogIndex Ledger::get_variant_base_index() const { return state_->variants.get_base_index(); }

const ReferenceRecord* Ledger::find_record(const RecordKey& key, const BatchLookup& lookup) const {
  return state_->find_record(lookup, key);
}

size_t Ledger::count_new_keys() const {
  const PerKeySet<StateTable<KeyRecord>>& keys = state_->tables.keys;
  return keys.names.get_segment(0).get_records().size() + keys.flags.get_segment(0).get_records().size();
}

LogIndex Ledger::get_stored_index() const { return state_->table_start_indexes.front(); }

std::optional<LogIndex> Ledger::find_reference(std::string_view member, std::string_view reference,
                                               BatchLookup lookup) const {
  state_->committed.verify_checksum();
  if (state_->committed.last_id.index < state_->substituted_index) {
    throw_error(ErrorCode::corrupt_data, "the stored references are those of the uncommitted index {}",
                state_->substituted_index);
  }
  if (lookup.identity_keys.empty() || lookup.source != get_stored_references()) {
    lookup = look_up_reference(get_stored_references(), member, reference);
  }
  for (const RecordKey& key : lookup.identity_keys) {
    if (const auto index = find_retained_use(*state_, lookup, key)) return index;
  }
  return std::nullopt;
}

std::optional<LogIndex> Ledger::find_key_in_memory(KeySet set, const PermanentKey& key,
                                                   LogIndex max_index) const {
  const KeyRecord* record = state_->tables.find_key(set, key, max_index);
  return record != nullptr ? std::optional(record->index) : std::nullopt;
}

bool Ledger::has_recent_message(const PermanentKey& message_key) const {
  const MatchingHorizon horizon = state_->tables.get_matching_horizon();
  const LogIndex start_index = horizon.get_start_index(state_->get_latest().last_id.index);
  return horizon.find_last_use_after(message_key.high, start_index) != nullptr;
}

const LedgerTime& Ledger::get_committed_time_state() const {
  state_->committed.verify_checksum();
  return state_->committed.time;
}

Timestamp Ledger::get_committed_time() const { return get_committed_time_state().ledger_time; }

Timestamp Ledger::get_committed_retention_horizon() const {
  return get_committed_time_state().retention_horizon;
}

std::optional<AccountState> Ledger::find_committed_account(std::string_view name,
                                                           std::string_view currency) const {
  const AccountId id = state_->accounts.find_account(name, currency);
  const FrameBoundary& committed = state_->committed;
  committed.verify_checksum();
  if (id >= committed.account_count) return std::nullopt;
  const Account& account = state_->accounts.get_account(id);
  const uint64_t debit_cap_minor =
      get_debit_cap(committed.configuration_state->configuration, name, currency);
  // The two differ while a change of the cap is uncommitted.
  if (debit_cap_minor != account.debit_cap_minor) committed.verify_configuration();
  return AccountState{account.committed.balance_minor, debit_cap_minor, account.committed.sequence};
}

std::optional<AccountState> Ledger::find_earlier_account(std::string_view name, std::string_view currency,
                                                         LogIndex index) const {
  const AccountId id = state_->accounts.find_account(name, currency);
  if (id >= state_->committed.account_count) return std::nullopt;
  const std::optional<AccountBalance> balance = state_->recent_movements.find_balance(
      id, state_->accounts.get_account(id).committed, state_->committed.last_id.index, index);
  if (!balance) return std::nullopt;
  return AccountState{.balance_minor = balance->balance_minor, .sequence = balance->sequence};
}

}  // namespace lemark
