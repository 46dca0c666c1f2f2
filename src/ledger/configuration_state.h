#pragma once

// The part of the ledger's state that control entries change.

#include <memory>

#include "ledger/account_table.h"
#include "receipt/receipt.h"
#include "wire/frame.h"

namespace lemark {

struct FrameInput;

// The latest execution rules that this program implements.
constexpr uint32_t max_rules_version = 3;

// A change between its governance entry and its configuration entry. Meanwhile, checkpoints need
// majorities of both configurations' voters, and no transfer executes.
struct PendingChange {
  Configuration next_configuration;
  LogIndex index = 0;  // Of the governance entry.
  Bytes leaf;

  static auto tie_fields(auto& self) { return std::tie(self.next_configuration, self.index, self.leaf); }
};

// Immutable once shared. Rollback restores an earlier value, and a snapshot stores its encoding.
struct ConfigurationState {
  Configuration configuration;  // The latest of `history`.
  ConfigurationHistory history;
  std::optional<PendingChange> pending;
  // The keys that suspended members have frozen, which no link shows. Only a manifest of version 3 encodes
  // them.
  std::vector<PublicKey> frozen_keys;

  bool has_frozen_key(const PublicKey& key) const { return std::ranges::count(frozen_keys, key) > 0; }
  static auto tie_fields(auto& self) { return std::tie(self.configuration, self.history, self.pending); }
};
using SharedConfigurationState = std::shared_ptr<const ConfigurationState>;

SharedConfigurationState make_configuration_state(ConfigurationHistory history,
                                                  std::vector<PublicKey> frozen_keys = {});

// Throws an Error unless the links of `state`, which is untrusted, prove all of it from `genesis`.
void verify_configuration_state(const Configuration& genesis, const ConfigurationState& state);

// Throws an Error unless a governance entry with `signed_proposal` can follow `state`.
void validate_governance(const ConfigurationState& state, const SignedProposal& signed_proposal);

// Returns the state after the control entries of `input`, which is `state` itself if they do not change it.
// `tree` holds the entries before the frame. Throws Error(invalid_argument) if the frame is invalid.
SharedConfigurationState apply_control_entries(const SharedConfigurationState& state, const FrameInput& input,
                                               const MerkleTree& tree);

// The members that are active in `next`, but not in `previous`. The views point into `next`.
std::vector<std::string_view> list_resumed_members(const Configuration& previous, const Configuration& next);

// The debit cap of account (name, currency), which is 0 unless it is a settlement account.
uint64_t get_debit_cap(const Configuration& configuration, std::string_view name, std::string_view currency);

// True if `batch` is signed with the current key of a member that is not suspended, and the
// configuration's rules_version has each of its operations.
bool is_batch_authorized(const Configuration& configuration, const SignedBatch& batch);

}  // namespace lemark
