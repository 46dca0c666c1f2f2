#include "ledger/configuration_state.h"

#include <set>

#include "common/error.h"

namespace lemark {

SharedConfigurationState apply_control_entry(const SharedConfigurationState& state, const ControlEntry& entry,
                                             EntryId id) {
  switch (entry.kind) {
    case EntryKind::term_start:
    case EntryKind::nonce:
      return state;
    default:
      throw_error(ErrorCode::invalid_argument, "control entry {} has the unsupported kind {}",
                  format_transaction_id(id), static_cast<int>(entry.kind));
  }
}

void apply_configuration_to_accounts(const Configuration& configuration, AccountTable& accounts) {
  std::set<std::string_view> active_members;
  for (const MemberRecord& member : configuration.members) {
    if (!member.is_suspended) active_members.insert(member.name);
  }
  for (AccountId id = 0; id < accounts.get_account_count(); ++id) {
    accounts.get_account(id).debit_cap_minor = 0;
    accounts.get_account(id).is_blocked =
        !active_members.contains(get_account_owner(accounts.get_account(id).get_name()));
  }
  for (const MemberRecord& member : configuration.members) {
    for (const DebitCap& cap : member.debit_caps) {
      AccountId id = accounts.find_account(member.name, cap.currency);
      if (id == no_account) id = accounts.add_account(member.name, cap.currency);
      accounts.get_account(id).debit_cap_minor = cap.amount_minor;
      accounts.get_account(id).is_blocked = member.is_suspended;
    }
  }
}

uint64_t get_debit_cap(const Configuration& configuration, std::string_view name, std::string_view currency) {
  const MemberRecord* member = configuration.find_member(name);
  if (member == nullptr) return 0;
  for (const DebitCap& cap : member->debit_caps) {
    if (cap.currency == currency) return cap.amount_minor;
  }
  return 0;
}

bool is_batch_authorized(const Configuration& configuration, const SignedBatch& batch) {
  const MemberRecord* member = configuration.find_member(batch.member);
  return member != nullptr && !member->is_suspended && member->public_key == batch.public_key;
}

}  // namespace lemark
