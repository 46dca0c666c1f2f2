#pragma once

// The part of the ledger's state that control entries change.

#include <memory>

#include "ledger/account_table.h"
#include "wire/frame.h"

namespace lemark {

// Immutable once shared. Rollback restores an earlier value, and a snapshot stores its encoding.
struct ConfigurationState {
  Configuration configuration;

  static auto tie_fields(auto& self) { return std::tie(self.configuration); }
};
using SharedConfigurationState = std::shared_ptr<const ConfigurationState>;

// Returns the state after `entry`, which is `state` itself if the entry does not change it.
// Throws Error(invalid_argument) if the entry is invalid.
SharedConfigurationState apply_control_entry(const SharedConfigurationState& state, const ControlEntry& entry,
                                             EntryId id);

// Creates missing settlement accounts, and derives every account's debit cap and blocked flag from
// `configuration`. It visits all accounts, so call it only when the configuration changes.
void apply_configuration_to_accounts(const Configuration& configuration, AccountTable& accounts);

// The debit cap of account (name, currency), which is 0 unless it is a settlement account.
uint64_t get_debit_cap(const Configuration& configuration, std::string_view name, std::string_view currency);

// True if `batch` is signed with the current key of a member that is not suspended.
bool is_batch_authorized(const Configuration& configuration, const SignedBatch& batch);

}  // namespace lemark
