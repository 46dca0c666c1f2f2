#include "api/account_list.h"

#include "ledger/ledger_state.h"

namespace lemark {

AccountsAnswer Ledger::list_committed_accounts(const AccountsQuery& query) const {
  // Bounds the time of one page on the replica thread.
  constexpr uint64_t max_scanned_account_count = 16'384;
  const FrameBoundary& committed = state_->committed;
  committed.verify_checksum();
  AccountsAnswer answer{.next_position = query.first_position, .commit_index = committed.last_id.index};
  for (uint64_t& position = answer.next_position;
       position < committed.account_count && position - query.first_position < max_scanned_account_count &&
       answer.accounts.size() < query.max_count;
       ++position) {
    const auto id = static_cast<AccountId>(position);
    state_->accounts.verify_account(id);
    const Account& account = state_->accounts.get_account(id);
    if (get_account_owner(account.get_name()) == query.member)
      answer.accounts.push_back(
          {position, std::string(account.get_name()), std::string(account.get_currency())});
  }
  answer.has_more = answer.next_position < committed.account_count;
  return answer;
}

}  // namespace lemark
