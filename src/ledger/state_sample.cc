// The views of the ledger that the trace checks use.

#include "ledger/state_sample.h"

#include <xxhash.h>

#include "ledger/ledger_state.h"

namespace lemark {
namespace {

// Replicas of different releases compare these digests, so the sample and its hash must never change.
uint64_t extend_digest(uint64_t digest, const std::array<uint64_t, 4>& words) {
  return XXH3_64bits_withSeed(words.data(), sizeof words, digest);
}

uint64_t compute_digest(const LedgerState& state, const FrameBoundary& boundary, const StateSample& sample,
                        const auto& read_account) {
  uint64_t digest = extend_digest(
      boundary.last_id.index, {boundary.time.ledger_time, boundary.time.retention_horizon,
                               boundary.account_count, boundary.configuration_state->configuration.number});
  for (const AccountId id : sample.accounts) {
    if (id == no_account) continue;
    state.accounts.verify_account(id);
    const AccountState account = read_account(state.accounts.get_account(id));
    digest = extend_digest(digest, {id, static_cast<uint64_t>(account.balance_minor), account.debit_cap_minor,
                                    account.sequence});
  }
  return digest;
}

}  // namespace

StateSample sample_executed_state(const LedgerState& state) {
  const FrameChanges& changes = state.uncommitted.back();
  const uint64_t selector = extend_digest(changes.end.last_id.index, {});
  StateSample sample;
  if (changes.end.account_count > 0) sample.accounts[0] = selector % changes.end.account_count;
  if (!changes.movements.empty()) {
    const Movement& movement = changes.movements[selector % changes.movements.size()];
    sample.accounts[1] = movement.debtor;
    sample.accounts[2] = movement.creditor;
  }
  sample.executed_digest = compute_digest(state, changes.end, sample, [](const Account& account) {
    return AccountState{account.current.balance_minor, account.debit_cap_minor, account.current.sequence};
  });
  return sample;
}

StateReport Ledger::report_committed_state() const {
  state_->committed.verify_checksum();
  const StateSample& sample = state_->committed.sample;
  const auto read_account = [this](const Account& account) {
    return find_committed_account(account.get_name(), account.get_currency()).value_or(AccountState{});
  };
  return {state_->committed.last_id.index, sample.executed_digest,
          compute_digest(*state_, state_->committed, sample, read_account)};
}

Timestamp Ledger::report_committed_horizon() const { return state_->committed.time.get_expiry_horizon(); }

bool Ledger::has_committed_account(LogIndex commit_index, std::string_view name, std::string_view currency,
                                   const std::optional<AccountState>& expected) const {
  const FrameBoundary& committed = state_->committed;
  if (commit_index != committed.last_id.index) return false;
  const AccountId id = state_->accounts.find_account(name, currency);
  if (id >= committed.account_count) return !expected;
  const AccountBalance& balance = state_->accounts.get_account(id).committed;
  return expected && expected->balance_minor == balance.balance_minor &&
         expected->sequence == balance.sequence &&
         expected->debit_cap_minor ==
             get_debit_cap(committed.configuration_state->configuration, name, currency);
}

std::optional<LogIndex> Ledger::find_use_in_memory(std::string_view member, std::string_view reference,
                                                   LogIndex max_index) const {
  const RecordKey key = compute_identity_key(member, reference);
  const ReferenceRecord* record = state_->find_record({}, key, max_index);
  return record != nullptr ? std::optional(record->index) : std::nullopt;
}

bool Ledger::has_retained_use_in_memory(std::string_view member, std::string_view reference,
                                        LogIndex max_index) const {
  const ReferenceRecord* record = state_->find_record({}, compute_identity_key(member, reference), max_index);
  return record != nullptr && record->created_at >= state_->committed.time.retention_horizon;
}

}  // namespace lemark
