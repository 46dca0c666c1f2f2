#include "ledger/netting.h"

#include <algorithm>
#include <set>

namespace lemark {
namespace {

using Candidates = std::vector<NettingCandidate>;
// Returns the offset of the candidate to drop.
using DropRule = size_t (*)(const Candidates& candidates, WideAmount deficit_minor);

size_t select_last(const Candidates& candidates, WideAmount /*deficit_minor*/) {
  return candidates.size() - 1;
}

// The smallest normal candidate that covers the deficit, or else the largest normal one, or else the last.
// Of equal amounts, the latest is dropped.
size_t select_by_amount(const Candidates& candidates, WideAmount deficit_minor) {
  size_t selected = candidates.size() - 1;
  for (size_t offset = selected; offset-- > 0 && candidates[offset].is_normal;) {
    const uint64_t amount_minor = candidates[offset].amount_minor;
    const uint64_t selected_minor = candidates[selected].amount_minor;
    if (selected_minor >= deficit_minor ? amount_minor >= deficit_minor && amount_minor < selected_minor
                                        : amount_minor > selected_minor)
      selected = offset;
  }
  return selected;
}

// Assumes that all candidates settle, and drops some until no paying account is in deficit. Appends the rest
// to `settled_keys`, and leaves the dropped ones and the new funds in `accounts`.
void run_round(std::vector<NettingAccount>& accounts, DropRule select_candidate,
               std::vector<RecordKey>& settled_keys) {
  std::vector<Candidates> retained(accounts.size());
  std::set<size_t> unchecked_accounts;
  for (size_t debtor = 0; debtor < accounts.size(); ++debtor) {
    retained[debtor] = accounts[debtor].candidates;
    unchecked_accounts.insert(debtor);
    for (const NettingCandidate& candidate : retained[debtor]) {
      accounts[debtor].available_minor -= candidate.amount_minor;
      accounts[candidate.creditor].available_minor += candidate.amount_minor;
    }
  }
  while (!unchecked_accounts.empty()) {
    const size_t debtor = *unchecked_accounts.begin();
    Candidates& candidates = retained[debtor];
    if (candidates.empty() || accounts[debtor].available_minor >= 0) {
      unchecked_accounts.erase(debtor);
      continue;
    }
    const auto dropped = candidates.begin() + static_cast<ptrdiff_t>(select_candidate(
                                                  candidates, -accounts[debtor].available_minor));
    accounts[debtor].available_minor += dropped->amount_minor;
    accounts[dropped->creditor].available_minor -= dropped->amount_minor;
    if (accounts[dropped->creditor].available_minor < 0) unchecked_accounts.insert(dropped->creditor);
    candidates.erase(dropped);
  }
  for (size_t debtor = 0; debtor < accounts.size(); ++debtor) {
    Candidates remaining;
    auto next_retained = retained[debtor].begin();
    for (const NettingCandidate& candidate : accounts[debtor].candidates) {
      if (next_retained != retained[debtor].end() && next_retained->key == candidate.key) {
        settled_keys.push_back((next_retained++)->key);
      } else {
        remaining.push_back(candidate);
      }
    }
    accounts[debtor].candidates = std::move(remaining);
  }
}

}  // namespace

std::vector<RecordKey> select_netted_payments(std::vector<NettingAccount> accounts) {
  std::vector<RecordKey> settled_keys;
  run_round(accounts, select_last, settled_keys);
  run_round(accounts, select_by_amount, settled_keys);
  return settled_keys;
}

}  // namespace lemark
