#include "ledger/ledger.h"

#include "common/error.h"
#include "ledger/frame_executor.h"

namespace lemark {
namespace {

void undo_last_frame(LedgerState& state) {
  const FrameChanges changes = std::move(state.uncommitted.back());
  state.uncommitted.pop_back();
  const FrameBoundary& previous = state.get_latest();

  for (auto movement = changes.movements.rbegin(); movement != changes.movements.rend(); ++movement) {
    state.accounts.revert_movement(*movement);
  }
  state.accounts.truncate_to(previous.account_count);
  if (changes.end.configuration_state != previous.configuration_state) {
    apply_configuration_to_accounts(previous.configuration_state->configuration, state.accounts);
  }
  const auto& replaced = changes.replaced_records;
  for (auto record = replaced.rbegin(); record != replaced.rend(); ++record) {
    state.references.store_record(state.references.hash_key(record->key), *record);
  }
  state.references.truncate_to(previous.record_count);
}

void commit_first_frame(LedgerState& state) {
  FrameChanges& changes = state.uncommitted.front();
  for (const Movement& movement : changes.movements) {
    apply_movement(movement, state.accounts.get_account(movement.debtor).committed,
                   state.accounts.get_account(movement.creditor).committed);
  }
  state.committed = std::move(changes.end);
  state.uncommitted.pop_front();
}

}  // namespace

Ledger::Ledger(const Configuration& genesis, uint64_t hash_seed)
    : state_(std::make_unique<LedgerState>(hash_seed)) {
  state_->tree.append_leaf_hash(hash_leaf(encode_genesis_leaf(compute_configuration_digest(genesis))));
  apply_configuration_to_accounts(genesis, state_->accounts);
  state_->committed.configuration_state = make_configuration_state(ConfigurationHistory(genesis));
  state_->committed.account_count = state_->accounts.get_account_count();
}

Ledger::Ledger(Ledger&&) noexcept = default;
Ledger& Ledger::operator=(Ledger&&) noexcept = default;
Ledger::~Ledger() = default;

FrameOutput Ledger::execute_frame(const FrameInput& input) {
  return FrameExecutor(*state_, input).execute_entries();
}

void Ledger::roll_back_to(LogIndex last_index) {
  while (!state_->uncommitted.empty() && state_->get_latest().last_index > last_index) {
    undo_last_frame(*state_);
  }
  LEMARK_CHECK(state_->get_latest().last_index == last_index,
               "last_index {} does not end a frame at or above commit_index {}", last_index,
               state_->committed.last_index);
  state_->tree.truncate_to(last_index + 1);
}

void Ledger::commit_through(LogIndex commit_index) {
  while (!state_->uncommitted.empty() && state_->committed.last_index < commit_index) {
    commit_first_frame(*state_);
  }
  LEMARK_CHECK(state_->committed.last_index == commit_index,
               "commit_index {} does not end a frame; the nearest frame ends at {}", commit_index,
               state_->committed.last_index);
}

void Ledger::prune_tree_below(uint64_t tree_size) {
  LEMARK_CHECK(tree_size <= state_->committed.last_index + 1, "tree_size {} exceeds commit_index {} + 1",
               tree_size, state_->committed.last_index);
  // The configuration entry will embed the inclusion proof of the pending governance entry.
  if (const auto& pending = state_->committed.configuration_state->pending)
    tree_size = std::min(tree_size, pending->index);
  if (tree_size > state_->tree.get_base_size()) state_->tree.prune_below(tree_size);
}

const MerkleTree& Ledger::get_tree() const { return state_->tree; }

Timestamp Ledger::get_time() const { return state_->get_latest().ledger_time; }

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

std::optional<LogIndex> Ledger::find_reference(std::string_view member, std::string_view reference) const {
  const RecordKey key = compute_identity_key(member, reference);
  const ReferenceRecord* record = state_->references.find_record(state_->references.hash_key(key), key);
  if (record == nullptr || record->created_at < state_->committed.retention_horizon) return std::nullopt;
  return record->index;
}

Timestamp Ledger::get_committed_time() const { return state_->committed.ledger_time; }

Timestamp Ledger::get_committed_retention_horizon() const { return state_->committed.retention_horizon; }

std::optional<AccountState> Ledger::find_committed_account(std::string_view name,
                                                           std::string_view currency) const {
  const AccountId id = state_->accounts.find_account(name, currency);
  if (id >= state_->committed.account_count) return std::nullopt;
  const AccountBalance& balance = state_->accounts.get_account(id).committed;
  return AccountState{balance.balance_minor,
                      get_debit_cap(state_->committed.configuration_state->configuration, name, currency),
                      balance.sequence};
}

}  // namespace lemark
